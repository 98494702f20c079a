/* One height, with no leader and no timing (crates/protocol/committee: rules.rs and agreement/).
 *
 * Checked: no two batches get a certificate, in any rounds.
 *
 * A member may propose either batch in any round, and leave a step whenever it likes, which
 * covers every rule in choice.rs, leaders.rs and pacemaker.rs. A vote that was ever sent can be seen by anyone at
 * any later time, or never. Traitors have cast every vote there is. Votes for nothing only move
 * timers, so they are steps skipped. Any correct member may forget its round-0 prevote, any
 * number of times: these are the members that have recovered from a lost disk.
 */
#ifndef TRAITORS
#define TRAITORS F
#endif
#ifndef QUORUM
#define QUORUM (2 * F + 1)
#endif
#define CORRECT (3 * F + 1 - TRAITORS)

/* Members are interchangeable, so each is one number and the array is kept sorted. */
short member[CORRECT];
#define PACK (next * 256 + lock * 4 + first)
hidden byte next;  /* the first step that it may still vote in: 2 * round, + 1 for a precommit */
hidden byte lock;  /* 0, or 1 + 2 * round + batch */
hidden byte first; /* a bit for each batch that it has ever prevoted in round 0 */
hidden byte i;
hidden short swap;

/* How many correct members cast each vote. Counting stops at a quorum. */
byte prevotes[2 * ROUNDS], precommits[2 * ROUNDS];
bool certified[2];
#define AT(round, batch) (2 * (round) + (batch))
#define ENOUGH(votes) (votes + TRAITORS >= QUORUM)
#define POLKA(round, batch) ENOUGH(prevotes[AT(round, batch)])

#define NEXT(m) (member[m] / 256)
#define LOCK(m) (member[m] / 4 % 64)
#define ROUND(m) (NEXT(m) / 2)
#define LOCK_ROUND(m) ((LOCK(m) - 1) / 2)

#ifdef SAME_ROUND_UNLOCKS /* Tendermint's line 29, as published */
#define LATER(m, r) ((r) >= LOCK_ROUND(m))
#else
#define LATER(m, r) ((r) > LOCK_ROUND(m))
#endif
#define FREES(m, b, r) ((r) < ROUND(m) && LATER(m, r) && POLKA(r, b))
#ifdef NO_LOCK
#define MAY_PREVOTE(m, b) true
#else
#define MAY_PREVOTE(m, b) (LOCK(m) == 0 || (LOCK(m) - 1) % 2 == b || FREES(m, b, 0) \
    || FREES(m, b, 1) || FREES(m, b, 2) || FREES(m, b, 3) || FREES(m, b, 4))
#endif

inline load(m) { next = NEXT(m); lock = LOCK(m); first = member[m] % 4 }

inline store(m) {
    member[m] = PACK;
    i = 1;
    do
    :: i >= CORRECT -> break
    :: i < CORRECT && member[i - 1] > member[i] ->
        swap = member[i]; member[i] = member[i - 1]; member[i - 1] = swap; i = 1
    :: else -> i++
    od;
    i = 0
}

inline count(votes) { votes = (ENOUGH(votes) -> votes : votes + 1) }

inline prevote(m, b) {
    NEXT(m) < 2 * ROUNDS && NEXT(m) % 2 == 0 && MAY_PREVOTE(m, b);
    load(m);
    if
    :: next == 0 && (first >> b & 1) -> skip /* the same vote again */
    :: else -> count(prevotes[AT(next / 2, b)])
    fi;
    first = (next == 0 -> first | 1 << b : 0);
    next++;
    store(m)
}

inline precommit(m, b) {
    NEXT(m) % 2 == 1 && POLKA(ROUND(m), b);
    load(m);
    count(precommits[AT(next / 2, b)]);
    certified[b] = certified[b] || ENOUGH(precommits[AT(next / 2, b)]);
    assert(!(certified[0] && certified[1]));
#ifdef WITNESS /* a member can change its lock for a batch that wins the last round */
    assert(!(next / 2 == ROUNDS - 1 && lock > 0 && (lock - 1) % 2 != b && certified[b]));
#endif
    lock = 1 + AT(next / 2, b);
    next++;
    first = 0;
    store(m)
}

active [CORRECT] proctype Place() {
    do
    :: d_step { prevote(_pid, 0) }
    :: d_step { prevote(_pid, 1) }
    :: d_step { precommit(_pid, 0) }
    :: d_step { precommit(_pid, 1) }
    :: d_step { /* gives up on a step */
        NEXT(_pid) < 2 * ROUNDS;
        load(_pid); next++; first = (next == 1 -> first : 0); store(_pid)
    }
#ifndef NOTHING_FORGOTTEN
    :: d_step { NEXT(_pid) == 1; load(_pid); next = 0; store(_pid) }
#endif
#ifdef RESTART_FORGETS_LOCK
    :: d_step { LOCK(_pid) > 0; load(_pid); lock = 0; store(_pid) }
#endif
#ifdef SEAL_BEFORE_SYNC /* a power cut takes a precommit that was sent already */
    :: d_step {
        LOCK(_pid) > 0 && NEXT(_pid) == 2 * LOCK_ROUND(_pid) + 2;
        load(_pid); next = next - 1; lock = 0;
        /* Taken back from the count, so that only a second, different vote can do harm. */
        i = LOCK(_pid) - 1;
        precommits[i] = (precommits[i] > 0 -> precommits[i] - 1 : 0);
        store(_pid)
    }
#endif
    od
}
