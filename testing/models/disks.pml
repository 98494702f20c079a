/* One height from end to end: votes, lost disks, recovery queries, and a member that turns traitor.
 *
 * Checked: no two batches get a certificate, however many disks are lost one after another, as
 * long as traitors and members not yet recovered never number more than f together.
 *
 * Four members, and voting as in rounds.pml. A recovery query is one step here; recovery_query.pml shows why it
 * may be. A restart with a whole disk changes nothing. An empty disk stands for every older one,
 * since a member that remembers less may do all that it could otherwise, and more.
 *
 * By default a member cannot tell that it has forgotten a vote, as when its keys are rolled back with
 * its data. With NOTE_KEPT it has the note of its last vote, and sits the height out. Disks are then
 * lost without any limit, beside a traitor. The way out that the code has beyond f is not modelled.
 */
#define F 1
#define N 4
#define QUORUM 3
#ifndef RECOVERY_QUERY
#define RECOVERY_QUERY QUORUM
#endif

/* Members are interchangeable, so each is one number and the array is kept sorted. */
int member[N];
#define me member[_pid]
#define NEXT (me & 7)      /* as in rounds.pml */
#define LOCK (me >> 3 & 7) /* as in rounds.pml */
#define MEMORY 63          /* both of those */
#define TRAITOR (1 << 6)
#define HOLDS (1 << 7)     /* has the block on its disk, and so votes no more */
#define CALLING (1 << 8)   /* has restarted, and has not finished its recovery query */
/* Facts that a member may not know, but in which the promise is stated. */
#define LOST_BLOCK (1 << 9)
#define LOST_VOTE (1 << 10) /* any but a round-0 prevote */
#define RELAPSED (1 << 11)  /* has voted since it lost a vote */
#define HAS_LOST (1 << 12)  /* for WITNESS only */
#define UNRECOVERED (CALLING | LOST_BLOCK | LOST_VOTE)
/* The votes that it has ever sent. Once a vote has a quorum, who cast it no longer matters. */
#define PREVOTE(round, batch) (1 << 13 + 2 * (round) + (batch))
#define PRECOMMIT(round, batch) (1 << 19 + 2 * (round) + (batch))
int polkas;
bool certified[2];

#define IS(m, bits) ((member[m] & (bits)) != 0)
#define COUNT(bits) (IS(0, bits) + IS(1, bits) + IS(2, bits) + IS(3, bits))
#define ENOUGH(bits) (COUNT((bits) | TRAITOR) >= QUORUM)
#define WITH_ME(bits) (COUNT(bits) + !IS(_pid, bits))
#ifdef NOTE_KEPT
#define ROOM_FOR_ME (!IS(_pid, TRAITOR))
#else
#define ROOM_FOR_ME (!IS(_pid, TRAITOR) && WITH_ME(TRAITOR | UNRECOVERED) <= F)
#endif
#ifdef ONLY_LOCKS_NOTED
#define FORGETS_A_VOTE (LOCK != 0)
#else
#define FORGETS_A_VOTE (NEXT > 1)
#endif

#define ROUND (NEXT / 2)
#define FREES(b, r) ((r) < ROUND && (r) > (LOCK - 1) / 2 && polkas & PREVOTE(r, b))
#define MAY_PREVOTE(b) (LOCK == 0 || (LOCK - 1) % 2 == b || FREES(b, 1))
#ifdef VOTE_BEFORE_RECOVERY_QUERY
#define VOTES (!IS(_pid, TRAITOR | HOLDS) && NEXT < 2 * ROUNDS)
#elif defined(NOTE_KEPT) && !defined(NOTE_IGNORED)
#define VOTES (!IS(_pid, TRAITOR | HOLDS | CALLING | LOST_VOTE) && NEXT < 2 * ROUNDS)
#else
#define VOTES (!IS(_pid, TRAITOR | HOLDS | CALLING) && NEXT < 2 * ROUNDS)
#endif
/* A traitor counts from the start of its term, since its key can seal votes for old heights. */
#if defined(TRAITOR_AFTER_RELAPSE)
#define MAY_TURN true
#elif defined(NO_TRAITOR)
#define MAY_TURN false
#else
#define MAY_TURN (WITH_ME(TRAITOR | RELAPSED) <= F)
#endif
#ifdef RECOVERED_ON_INSTALL /* without waiting for the others to hold the block */
#define CLOSED true
#elif defined(NOTE_KEPT) /* the note stays until the member votes at a later height */
#define CLOSED false
#else
#define CLOSED ENOUGH(HOLDS)
#endif

hidden int i, vote, swap;

inline clear(bits) { for (i : 0 .. N - 1) { member[i] = member[i] & ~(bits) } }

inline update_totals() {
    for (vote : 0 .. 2 * ROUNDS - 1) {
        polkas = (ENOUGH(PREVOTE(0, vote)) -> polkas | PREVOTE(0, vote) : polkas);
        certified[vote % 2] = certified[vote % 2] || ENOUGH(PRECOMMIT(0, vote));
    }
    assert(!(certified[0] && certified[1]));
    for (vote : 0 .. 2 * ROUNDS - 1) { clear(polkas | certified[vote % 2] * PRECOMMIT(0, vote)) }
    for (i : 0 .. N - 1) {
        member[i] = member[i] & ~(IS(i, HOLDS) * (LOST_BLOCK | CLOSED * LOST_VOTE))
    }
#ifdef WITNESS /* every member loses a disk and recovers, one turns traitor, and a block is made */
    assert(!(COUNT(HAS_LOST) == N && !COUNT(UNRECOVERED) && COUNT(TRAITOR) && COUNT(HOLDS)));
#endif
    i = 1;
    do
    :: i >= N -> break
    :: i < N && member[i - 1] > member[i] ->
        swap = member[i]; member[i] = member[i - 1]; member[i - 1] = swap; i = 1
    :: else -> i++
    od;
    i = 0
}

inline cast(sent) { me = (me | sent | IS(_pid, LOST_VOTE) * RELAPSED) + 1; update_totals() }

inline prevote(b) { VOTES && NEXT % 2 == 0 && MAY_PREVOTE(b); cast(PREVOTE(ROUND, b)) }

inline precommit(b) {
    VOTES && NEXT % 2 == 1 && polkas & PREVOTE(ROUND, b);
    me = me & ~(7 << 3) | (1 + 2 * ROUND + b) << 3;
    cast(PRECOMMIT(ROUND, b))
}

inline restart() {
#ifdef WITNESS
    me = me | HAS_LOST;
#endif
    me = me & ~HOLDS | IS(_pid, HOLDS) * LOST_BLOCK | CALLING;
    update_totals()
}

active [N] proctype Place() {
    do
    :: d_step { prevote(0) }
    :: d_step { prevote(1) }
    :: d_step { precommit(0) }
    :: d_step { precommit(1) }
    :: d_step { VOTES; me++; update_totals() } /* gives up on a step */
    :: d_step { /* installs the block */
        !IS(_pid, TRAITOR | HOLDS) && (certified[0] || certified[1]);
        me = me | HOLDS;
        update_totals()
    }
    :: d_step { ROOM_FOR_ME; me = me & ~MEMORY | FORGETS_A_VOTE * LOST_VOTE; restart() }
    :: d_step { ROOM_FOR_ME && IS(_pid, HOLDS); restart() } /* loses the block alone */
    :: d_step { /* finishes its recovery query: enough members show no log longer than its own */
        IS(_pid, CALLING) && (IS(_pid, HOLDS) || N - COUNT(HOLDS) >= RECOVERY_QUERY);
        me = me & ~CALLING;
#ifdef RECOVERED_ON_RECOVERY_QUERY
        me = me & ~LOST_VOTE;
#endif
#ifdef RECOVERED_IF_IDLE /* 2f+1 answer that they have not voted */
        me = (N - COUNT(HOLDS | MEMORY) >= QUORUM -> me & ~LOST_VOTE : me);
#endif
        update_totals()
    }
    :: d_step { ROOM_FOR_ME && MAY_TURN; me = TRAITOR | me & HAS_LOST; update_totals() }
    od
}
