/* One signature, confirmed while a block that ends its committee or its build is being decided
 * (crates/protocol/committee/src/crossing.rs). Define HANDOVER or ACTIVATION.
 *
 * Three correct members and a traitor, who casts every vote and seals every list, so two correct
 * members make a polka or a certificate. The batch ENDING lacks the signature, and ORDERING has it.
 * The next committee has a traitor too, who claims to hold the voucher. The signature is sealed in
 * the list ALONE, or in the list PAIRED, which also has its counterpart on the staged build. Members
 * restart without limit, and then remember their votes and their voucher, but not what they sealed.
 *
 * Checked in every state, if ENDING is decided:
 *   - HANDOVER: a certified signature is on the disks of f+1 correct members of the next committee;
 *   - ACTIVATION: no certificate has the signature without its counterpart.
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
#define ALONE 1
#define PAIRED 2
#define COUNT(bits) ((bits & 1) + (bits >> 1 & 1) + (bits >> 2 & 1))
#define AT(round, batch) (2 * (round) + (batch) - 1)

/* Each of these has a bit for each correct member. Only the precommits for ENDING matter. */
byte prevotes[2 * ROUNDS], precommits[ROUNDS], seals[3];
/* How many correct members of the next committee have the candidate. */
byte copies;

byte round[CORRECT], step[CORRECT], lock[CORRECT], lock_round[CORRECT];
/* The candidate is on the disk; it was there at the last start; the member may seal it; only if PAIRED. */
bool held[CORRECT], restored[CORRECT], durable[CORRECT], needs_pair[CORRECT];
/* The member has voted for ENDING; its lock is written, and that precommit is not sealed yet. */
bool voted_ending[CORRECT], unsealed[CORRECT];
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
#define MAY_PREVOTE_ENDING(m) true
#define MAY_PRECOMMIT_ENDING(m) true
#define MAY_RELEASE(m) true
#define MUST_PAIR(m) false
#if defined(FREEZE)
#undef MAY_PRECOMMIT_ENDING
#define MAY_PRECOMMIT_ENDING(m) (!MAY_HAVE_SEALED(m))
#undef MAY_RELEASE
#define MAY_RELEASE(m) (lock[m] != ENDING)
#elif defined(HANDOVER)
#ifndef PRECOMMIT_WITHOUT_COPIES
#undef MAY_PRECOMMIT_ENDING
#define MAY_PRECOMMIT_ENDING(m) (!MAY_HAVE_SEALED(m) || copies >= ACKS)
#endif
#ifndef SEAL_WITHOUT_COPIES
#undef MAY_RELEASE
#define MAY_RELEASE(m) (lock[m] != ENDING || copies >= ACKS)
#endif
#else
#undef MAY_PREVOTE_ENDING
#if defined(NO_POLKA_EXCEPTION)
#define MAY_PREVOTE_ENDING(m) (!held[m])
#elif defined(EARLY_ACTIVATION)
#define MAY_PREVOTE_ENDING(m) true
#else
#define MAY_PREVOTE_ENDING(m) (!held[m] || POLKA_IN(0, round[m], ENDING))
#endif
#undef MUST_PAIR
#ifdef PAIRED_ONLY_IF_LOCKED
#define MUST_PAIR(m) (lock[m] == ENDING)
#else
#define MUST_PAIR(m) voted_ending[m]
#endif
#endif

#define MAY_PREVOTE(m, batch) \
    (IS_UNLOCKED(m, batch) && (batch == ENDING -> MAY_PREVOTE_ENDING(m) : held[m]))
#define MAY_PRECOMMIT(m, batch) (batch == ORDERING || MAY_PRECOMMIT_ENDING(m))

inline check() {
    is_decided = false;
    for (r : 0 .. ROUNDS - 1) { is_decided = is_decided || COUNT(precommits[r]) >= 2 }
#ifdef HANDOVER
    assert(!is_decided || COUNT(seals[ALONE]) < 2 || copies >= 2);
#else
    assert(!is_decided || COUNT(seals[ALONE]) < 2);
#endif
#ifdef WITNESS
    assert(!is_decided || (COUNT(seals[ALONE]) < 2 && COUNT(seals[PAIRED]) < 2))
#else
    skip
#endif
}

inline note_vote(batch) {
#ifdef ACTIVATION
    voted_ending[_pid] = voted_ending[_pid] || batch == ENDING
#else
    skip
#endif
}

inline prevote(batch) {
    prevotes[AT(round[_pid], batch)] = prevotes[AT(round[_pid], batch)] | 1 << _pid;
    note_vote(batch);
    step[_pid] = 1
}

inline take_lock(batch) {
    lock[_pid] = batch; lock_round[_pid] = round[_pid]; unsealed[_pid] = batch == ENDING; step[_pid] = 2;
    note_vote(batch)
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
        durable[_pid] = true; restored[_pid] = false; needs_pair[_pid] = MUST_PAIR(_pid) }
    :: d_step { !is_over && durable[_pid] && !needs_pair[_pid]; seals[ALONE] = seals[ALONE] | 1 << _pid; check() }
#ifdef HANDOVER
    :: d_step { !is_over && held[_pid] && copies < 2; copies++ }
#elif defined(WITNESS)
    :: d_step { !is_over && durable[_pid]; seals[PAIRED] = seals[PAIRED] | 1 << _pid; check() }
#endif
    :: d_step { !is_over && held[_pid]; /* restarts */
#ifdef RESTART_FORGETS_VOTES
        voted_ending[_pid] = false;
#endif
#ifdef HANDOVER
        restored[_pid] = true;
#endif
        durable[_pid] = false; needs_pair[_pid] = false }
    od
}

/* The traitors fall silent, and the candidate reaches every correct host that fetches it. */
active proctype Calm() {
    d_step {
        is_over = true; copies = 2; best = ORDERING; best_round = 0;
        for (i : 0 .. CORRECT - 1) { held[i] = true; round[i] = ROUNDS }
#ifndef SKIP_CONFIRMATION
        /* Every member will seal PAIRED, or under HANDOVER the one list that there is. */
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
            unsealed[i] = 0; needs_pair[i] = 0; voted_ending[i] = 0
        }
        for (r : 0 .. ROUNDS - 1) { precommits[r] = 0 }
        seals[ALONE] = 0
    }
}
