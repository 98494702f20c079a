/* How long pulses keep a host current (crates/protocol/gossip/src/pulse/).
 *
 * Four members, of whom one is a traitor, so a pulse has two beats and a clock takes two answers. Liars
 * record every beat and answer, and deliver each whenever they like. At some time two of the correct members
 * have an entry, which the host never gets. Nor does the third, which goes on beating.
 *
 * Checked: the host's lease ends at most LEASE after that time.
 *
 * Two members that are in doubt about a certificate count as having it, since their later beats vouch for nothing.
 * UNREACHED_BEAT_COUNTS and UNREACHED_PULSE_COUNTS therefore also stand for counting such beats.
 *
 * The fleet's clock is the true time, which the host cannot know, so its offset should be at least 0.
 * Clocks that differ or drift are left out: the code adds a fixed allowance for each.
 */
#define END 7
#define LEASE 2
#define NONE 99
#define MIN(a, b) (a < b -> a : b)
#define MAX(a, b) (a > b -> a : b)

short time_now, spread = NONE, asked = NONE, reading = NONE, correct = NONE, upper = NONE, matched, lease_end;

inline take_pulse() {
    select(beat : 0 .. time_now);
    select(lie : 0 .. END);
#ifdef ONE_BEAT
    beat = lie;
#elif !defined(UNREACHED_PULSE_COUNTS)
    if
    :: beat <= spread       /* A beat of one of the two. Every full pulse has one. */
#ifdef LAG_IGNORED
    :: true                 /* The third member's beat, */
#else
    :: beat = MIN(beat, matched)    /* which is dated back to the last such beat that it has reached. */
#endif
    fi;
#endif
#ifdef LATEST_BEAT_DATES
    beat = MAX(beat, lie);
#elif defined(ARRIVAL_DATES)
    beat = time_now;
#else
    beat = MIN(beat, lie);
#endif
    lease_end = MAX(lease_end, MIN(beat - upper, time_now) + LEASE);
    assert(lease_end <= spread + LEASE);
#ifdef WITNESS
    assert(lease_end < spread + LEASE);
#endif
}

active proctype Host() {
    short beat, lie;
    do
    :: d_step { time_now < END; time_now++ }
    :: d_step { spread == NONE; spread = time_now }
#ifdef UNREACHED_BEAT_COUNTS
    :: d_step { matched = time_now }
#else
    :: d_step { time_now <= spread; matched = time_now }
#endif
    :: d_step { asked = time_now; reading = NONE }
    :: d_step { asked != NONE && reading == NONE; reading = time_now }
#ifdef ANSWER_FROM_BEATS    /* A member that has restarted takes a late beat for the present, and answers with that. */
    :: atomic { asked != NONE && reading == NONE; select(reading : 0 .. time_now) }
#endif
#ifdef OFFSET_FROM_ANSWER
    :: d_step { reading != NONE; correct = reading - time_now }
#else
    :: d_step { reading != NONE; correct = reading - asked }
#endif
#ifdef ONE_ANSWER
    :: atomic { select(lie : 0 .. END); upper = lie - END / 2; lie = 0 }
#endif
    :: atomic { correct != NONE; select(lie : 0 .. END); upper = MAX(correct, lie - END / 2); lie = 0 }
    :: atomic { upper != NONE; take_pulse(); beat = 0; lie = 0 }
    od
}
