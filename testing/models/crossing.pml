/* One signature, confirmed while a block that ends its committee is being decided
 * (crates/protocol/committee/src/crossing.rs).
 *
 * Three correct members and a traitor, who casts every vote and seals every list, so two correct
 * members make a polka or a certificate. The batch ENDING lacks the signature, and ORDERING has it.
 * The next committee has a traitor too, who claims to hold the voucher. Members
 * restart without limit, and then remember their votes and their voucher, but not what they sealed.
 *
 * Checked in every state, if ENDING is decided: a certified signature is on the disks of f+1 correct
 * members of the next committee.
 *
 * Checked from every state, with the traitors silent from then on, so that all three members are needed:
 *   - the signature can be confirmed without any further vote, whoever is locked or has sealed what;
 *   - one more round with a correct leader decides the height.
 *
 * FREEZE is the simpler rule that Cordon does not use: a member precommits ENDING only if it has not
 * sealed the signature, and seals nothing while it is locked on it. It is safe, and fails both of those.
 *
 * Any batch may be proposed in any round, and a timeout may come at any moment.
 */
#define CORRECT 3
#define ENDING 1
#define ORDERING 2
#define COUNT(bits) ((bits & 1) + (bits >> 1 & 1) + (bits >> 2 & 1))
#define AT(round, batch) (2 * (round) + (batch) - 1)

/* Each of these has a bit for each correct member. Only the precommits for ENDING matter. */
byte prevotes[2 * ROUNDS], precommits[ROUNDS], seals;
/* How many correct members of the next committee have the candidate. */
byte copies;

byte round[CORRECT], step[CORRECT], lock[CORRECT], lock_round[CORRECT];
/* The candidate is on the disk; it was there at the last start; the member may seal it. */
bool held[CORRECT], restored[CORRECT], durable[CORRECT];
/* The member's lock is written, and that precommit is not sealed yet. */
bool unsealed[CORRECT];
bool is_over;
hidden byte i, r, best, best_round, is_decided;

#define POLKA(round, batch) ((round) < ROUNDS && COUNT(prevotes[AT(round, batch)]) >= 2)
#define POLKA_IN(from, to, batch) ((from <= 0 && to >= 0 && POLKA(0, batch)) || \
    (from <= 1 && to >= 1 && POLKA(1, batch)) || (from <= 2 && to >= 2 && POLKA(2, batch)))
#define IS_UNLOCKED(m, batch) \
    (!lock[m] || lock[m] == batch || POLKA_IN(lock_round[m] + 1, round[m], batch))

#ifndef ACKS
#define ACKS 2
#endif
#ifdef RESTART_FORGETS_SEALS
#define MAY_HAVE_SEALED(m) durable[m]
#else
#define MAY_HAVE_SEALED(m) (durable[m] || restored[m])
#endif

/* The rules. */
#define MAY_PRECOMMIT_ENDING(m) true
#define MAY_RELEASE(m) true
#if defined(FREEZE)
#undef MAY_PRECOMMIT_ENDING
#define MAY_PRECOMMIT_ENDING(m) (!MAY_HAVE_SEALED(m))
#undef MAY_RELEASE
#define MAY_RELEASE(m) (lock[m] != ENDING)
#else
#ifndef PRECOMMIT_WITHOUT_COPIES
#undef MAY_PRECOMMIT_ENDING
#define MAY_PRECOMMIT_ENDING(m) (!MAY_HAVE_SEALED(m) || copies >= ACKS)
#endif
#ifndef SEAL_WITHOUT_COPIES
#undef MAY_RELEASE
#define MAY_RELEASE(m) (lock[m] != ENDING || copies >= ACKS)
#endif
#endif

#define MAY_PREVOTE(m, batch) \
    (IS_UNLOCKED(m, batch) && (batch == ENDING || held[m]))
#define MAY_PRECOMMIT(m, batch) (batch == ORDERING || MAY_PRECOMMIT_ENDING(m))

inline check() {
    is_decided = false;
    for (r : 0 .. ROUNDS - 1) { is_decided = is_decided || COUNT(precommits[r]) >= 2 }
    assert(!is_decided || COUNT(seals) < 2 || copies >= 2);
#ifdef WITNESS
    assert(!is_decided || COUNT(seals) < 2)
#else
    skip
#endif
}

inline prevote(batch) {
    prevotes[AT(round[_pid], batch)] = prevotes[AT(round[_pid], batch)] | 1 << _pid;
    step[_pid] = 1
}

inline take_lock(batch) {
    lock[_pid] = batch; lock_round[_pid] = round[_pid]; unsealed[_pid] = batch == ENDING; step[_pid] = 2
}

#define IN_ROUND (!is_over && round[_pid] < ROUNDS)
#define PREVOTE(batch) :: d_step { IN_ROUND && step[_pid] == 0 && MAY_PREVOTE(_pid, batch); prevote(batch) }
#define LOCK(batch) :: d_step { IN_ROUND && step[_pid] < 2 && POLKA(round[_pid], batch) && \
    (batch == ENDING || held[_pid]); take_lock(batch) }

active [CORRECT] proctype Member() {
    do
    PREVOTE(ENDING) PREVOTE(ORDERING) LOCK(ENDING) LOCK(ORDERING)
    :: d_step { !is_over && unsealed[_pid] && MAY_PRECOMMIT(_pid, lock[_pid]);
        r = lock_round[_pid]; precommits[r] = precommits[r] | 1 << _pid;
        unsealed[_pid] = false; check() }
    :: d_step { IN_ROUND; round[_pid]++; step[_pid] = 0 }
    :: d_step { !is_over && !held[_pid]; held[_pid] = true }
    :: d_step { !is_over && held[_pid] && !durable[_pid] && MAY_RELEASE(_pid);
        durable[_pid] = true; restored[_pid] = false }
    :: d_step { !is_over && durable[_pid]; seals = seals | 1 << _pid; check() }
    :: d_step { !is_over && held[_pid] && copies < 2; copies++ }
    :: d_step { !is_over && held[_pid]; restored[_pid] = true; durable[_pid] = false } /* restarts */
    od
}

/* The traitors fall silent, and the candidate reaches every correct host that fetches it. */
active proctype Calm() {
    d_step {
        is_over = true; copies = 2; best = ORDERING; best_round = 0;
        for (i : 0 .. CORRECT - 1) { held[i] = true; round[i] = ROUNDS }
#ifndef SKIP_CONFIRMATION
        for (i : 0 .. CORRECT - 1) { assert(durable[i] || MAY_RELEASE(i)) }
#endif
#ifndef SKIP_DECISION
        /* The leader proposes the batch of the highest lock, whose polka its holder passes on. */
        for (i : 0 .. CORRECT - 1) {
            if
            :: lock[i] && lock_round[i] >= best_round -> best = lock[i]; best_round = lock_round[i]
            :: else
            fi
        }
        for (i : 0 .. CORRECT - 1) { assert(MAY_PREVOTE(i, best) && MAY_PRECOMMIT(i, best)) }
#endif
        /* The search need not tell these last states apart. */
        for (i : 0 .. CORRECT - 1) {
            step[i] = 0; lock[i] = 0; lock_round[i] = 0; durable[i] = 0; restored[i] = 0;
            unsealed[i] = 0
        }
        for (r : 0 .. ROUNDS - 1) { precommits[r] = 0 }
        seals = 0
    }
}
