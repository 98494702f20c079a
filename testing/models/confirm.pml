/* Certificates of confirmation at one height (crates/protocol/committee/src/confirm.rs).
 *
 * Three correct members and a traitor, who proposes and seals every list, so two correct seals make
 * a certificate. A list is a set of two signatures, as a bit mask. Members come to hold signatures
 * in any order, take any certificate that can be made, and restart without limit.
 *
 * Checked:
 *   - every signature in a certificate is on the disks of f+1 correct members;
 *   - a certificate includes every certificate with a lower number;
 *   - whenever no correct member wants another certificate, all certificates with the highest number
 *     are complete. A host takes only the first, so this is what gets every signature to every host.
 *
 * To hold a signature is to have its voucher. voucher.pml shows that a certificate then rests on 2f+1 replays.
 *
 * Who proposed a list does not matter to these, so a member may seal any list that its rules allow.
 */
#define CORRECT 3
#define ALL 3
#define UNSEALED 4
#ifndef SEALS
#define SEALS 2
#endif

/* sealed[4 * number + list] has a bit for each correct member. */
byte sealed[4 * (NUMBERS + 1)];
byte held[CORRECT], on_disk[CORRECT], wanting;
#define COUNT(bits) ((bits & 1) + (bits >> 1 & 1) + (bits >> 2 & 1))
#define CERTIFIED(number, list) (COUNT(sealed[4 * (number) + (list)]) >= SEALS)
#define COPIES(one) (((on_disk[0] & one) > 0) + ((on_disk[1] & one) > 0) + ((on_disk[2] & one) > 0))
#define ME (1 << _pid)

hidden byte n, l, below, level, top;

inline check() {
    below = 0; top = ALL;
    for (n : 1 .. NUMBERS) {
        level = 0;
        for (l : 1 .. ALL) {
            if
            :: CERTIFIED(n, l) ->
                assert((l & below) == below);
                assert(!(l & 1) || COPIES(1) >= 2);
                assert(!(l & 2) || COPIES(2) >= 2);
                top = (level -> top & l : l);
                level = level | l
            :: else
            fi
        }
        below = below | level
    }
    assert(wanting || (top & below) == below);
#ifdef WITNESS
    assert(!(CERTIFIED(1, 1) && CERTIFIED(1, ALL) && CERTIFIED(2, ALL) && !wanting))
#else
    skip
#endif
}

inline hold(one) {
    held[_pid] = held[_pid] | one;
#ifndef SEAL_BEFORE_SYNC
    on_disk[_pid] = held[_pid];
#endif
    wanting = wanting | (common != UNSEALED || !(newest & one) -> ME : 0)
}

#ifdef LIST_MAY_SHRINK
#define HAS_REQUIRED(list) true
#else
#define HAS_REQUIRED(list) ((list & required) == required)
#endif
#define MAY_SEAL(list) (required && (list & held[_pid]) == list && HAS_REQUIRED(list))

inline seal(list) {
    sealed[4 * number + list] = sealed[4 * number + list] | ME;
    common = (common == UNSEALED -> list : common & list);
    check()
}

#ifdef RIVALS_IGNORED
#define COVERED(taken, list) (list)
#else
#define COVERED(taken, list) (taken == number && common != UNSEALED -> list & common : list)
#endif

inline take(taken, list) {
    wanting = wanting & ~ME | (held[_pid] & ~COVERED(taken, list) -> ME : 0);
    number = taken + 1; newest = list; required = 0; common = UNSEALED;
    check()
}

#define MAY_TAKE(taken, list) (taken >= number && taken <= NUMBERS && CERTIFIED(taken, list))
#define TAKE(taken, list) :: d_step { MAY_TAKE(taken, list); take(taken, list) }
#ifdef NUMBER_NOT_SYNCED
#define MAY_BEGIN true
#else
#define MAY_BEGIN (synced == number)
#endif

active [CORRECT] proctype Member() {
    /* `required` is zero until the member begins. */
    byte number = 1, synced = 1, required, newest, common = UNSEALED;
    do
    :: d_step { !(held[_pid] & 1); hold(1) }
    :: d_step { !(held[_pid] & 2); hold(2) }
    :: d_step { synced < number || on_disk[_pid] != held[_pid]; synced = number; on_disk[_pid] = held[_pid] }
    :: d_step { !required && held[_pid] && number <= NUMBERS && MAY_BEGIN;
        required = held[_pid]; wanting = wanting | ME }
    :: d_step { MAY_SEAL(1); seal(1) }
    :: d_step { MAY_SEAL(2); seal(2) }
    :: d_step { MAY_SEAL(ALL); seal(ALL) }
    TAKE(1, 1) TAKE(1, 2) TAKE(1, ALL)
    TAKE(2, 1) TAKE(2, 2) TAKE(2, ALL)
#if NUMBERS > 2
    TAKE(3, 1) TAKE(3, 2) TAKE(3, ALL)
#endif
    :: d_step { /* restarts, and forgets what it sealed */
        held[_pid] = on_disk[_pid]; number = synced; required = 0; newest = 0;
#ifdef RESTART_FORGETS_RIVALS
        common = UNSEALED;
#else
        common = 0;
#endif
        wanting = wanting & ~ME | (held[_pid] -> ME : 0) }
    od
}
