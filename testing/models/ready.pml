/* A host that starts while a handover is under way (crates/protocol/host: RecoveryQuery::conclude, and
 * Startup::on_freshness with Membership::attestation_key for the height attestation).
 *
 * The old committee certifies its handover, and need not hear that it has. From then on the new
 * one may save blocks at any moment. Members lose their disks and recover without limit.
 *
 * Checked: a host that starts after that is never ready on the old committee's attestations, whether it
 * gathers a freshness certificate or, as member 0, makes a recovery query. The code is stricter: it
 * needs the freshness certificate of a member too.
 *
 * Only the precommits of the certifying round are shown: section 1 keeps those locks, and any
 * other vote can only hinder. Traitors sign, and then say whatever suits, so they are only
 * counted. A recovery query hears everyone at one moment, which is taken from recovery_query.pml.
 */
#define CORRECT (3 * F + 1 - TRAITORS)
#define QUORUM (2 * F + 1)

/* What a member's disk holds. Each stage includes those before it. */
#define NOTHING 0
#define DRAW 1 /* the block that names the nominees */
#define LOCK 2 /* its own precommit for the handover */
#define HANDOVER 3
#define HEIGHT(member) (disk[member] == LOCK -> DRAW : disk[member])

byte disk[CORRECT];
byte had[CORRECT]; /* while it has not recovered: what it lost */
bool sealed[CORRECT], calling[CORRECT], gave_attestation[CORRECT];
byte signers = TRAITORS, attestations = TRAITORS, faulty = TRAITORS;
bool closed;  /* 2f+1 have held the handover at once */
bool started; /* the host in question has, after the handover was certified */

hidden byte m, holders, level, idle;

/* Who has the handover, who has no more of the log than this member, and who also shows no vote. */
inline count() {
    holders = TRAITORS; level = TRAITORS; idle = TRAITORS;
    for (m : 0 .. CORRECT - 1) {
        holders = holders + (disk[m] == HANDOVER);
        level = level + (HEIGHT(m) <= HEIGHT(_pid));
#ifdef OWN_LOCK_IGNORED
        idle = idle + (m == _pid || disk[m] <= HEIGHT(_pid))
#else
        idle = idle + (disk[m] <= HEIGHT(_pid))
#endif
    }
}

#ifdef ATTESTATION_AFTER_PRECOMMIT
#define GIVES_ATTESTATION (disk[_pid] < HANDOVER)
#else
#define GIVES_ATTESTATION (disk[_pid] < LOCK)
#endif
#ifdef READY_WHEN_SURE
#define NO_HANDOVER true
#else
#define NO_HANDOVER (disk[_pid] == NOTHING || idle >= QUORUM)
#endif
#ifdef RECOVERED_ON_RECOVERY_QUERY
#define RECOVERED true
#else
#define RECOVERED (disk[_pid] >= had[_pid] && (!sealed[_pid] || (closed && disk[_pid] == HANDOVER)))
#endif

inline lose_all_but(stage) {
    faulty = faulty + (had[_pid] == NOTHING);
    had[_pid] = (disk[_pid] > had[_pid] -> disk[_pid] : had[_pid]);
    disk[_pid] = stage;
    calling[_pid] = true
}
#define MAY_LOSE (had[_pid] != NOTHING || faulty < F)

active [CORRECT] proctype Member() {
    do
    :: d_step { disk[_pid] == NOTHING; disk[_pid] = DRAW }
    :: d_step { disk[_pid] == DRAW && !calling[_pid]; /* precommits */
        disk[_pid] = LOCK; signers = signers + !sealed[_pid]; sealed[_pid] = true }
    :: d_step { disk[_pid] < HANDOVER && signers >= QUORUM;
        disk[_pid] = HANDOVER; count(); closed = closed || holders >= QUORUM }
    :: d_step { disk[_pid] > NOTHING && MAY_LOSE; lose_all_but(NOTHING) }
    :: d_step { disk[_pid] > DRAW && MAY_LOSE; lose_all_but(DRAW) }
    :: d_step { disk[_pid] > LOCK && sealed[_pid] && MAY_LOSE; lose_all_but(LOCK) }
    :: d_step { calling[_pid]; count(); calling[_pid] = level < QUORUM }
    :: d_step { had[_pid] != NOTHING && !calling[_pid] && RECOVERED; had[_pid] = NOTHING; faulty-- }

    :: d_step { _pid == 0 && !started && signers >= QUORUM; started = true }
    :: d_step { started && !calling[_pid] && !gave_attestation[_pid] && GIVES_ATTESTATION;
        gave_attestation[_pid] = true; attestations++; assert(attestations < QUORUM) }
    :: d_step { /* member 0 has restarted, with this disk */
        started && _pid == 0 && disk[0] < HANDOVER; count();
        assert(!(level >= QUORUM && NO_HANDOVER)) }
    od
}
