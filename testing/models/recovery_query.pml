/* One member's recovery query, answer by answer (crates/protocol/host/src/recovery: query/ and answers.rs).
 *
 * 2f+1 members held a block. One of them, the caller, comes back without it. While it calls, the
 * others lose their disks and recover, without limit, but never more than f count at once.
 *
 * Checked: the caller cannot finish without the block, so it never votes at that height again.
 *
 * The f members that never had the block, and the traitors, always answer as suits the adversary,
 * so they are only counted. An answer that shows the block can only hinder, so it is lost. An
 * answer is to the latest call and arrives at once: any other would cover fewer calls.
 */
#ifndef RECOVERY_QUERY
#define RECOVERY_QUERY (2 * F + 1)
#endif
#define HOLDERS (2 * F - TRAITORS) /* correct, and not the caller */

byte calls = 1;
byte unrecovered = 1;
bool wiped[HOLDERS];
/* The caller's record of each: the calls from `since` up to but not including `until`. */
byte since[HOLDERS], until[HOLDERS];
bool same_run[HOLDERS];

hidden byte call, m, count;

inline try_to_finish() {
    for (call : 0 .. CALLS - 1) {
        count = 1 + F + TRAITORS;
        for (m : 0 .. HOLDERS - 1) {
#if defined(ONE_ANSWER_COUNTS)
            count = count + (until[m] > 0)
#elif defined(ANY_TWO_ANSWERS_COUNT)
            count = count + (since[m] < until[m])
#else
            count = count + (since[m] <= call && call < until[m])
#endif
        }
        assert(count < RECOVERY_QUERY)
    }
    call = 0
}

active [HOLDERS] proctype Holder() {
    d_step { try_to_finish() }
    do
    :: d_step { _pid == 0 && calls < CALLS; calls++ }
    :: d_step { !wiped[_pid] && TRAITORS + unrecovered < F;
        wiped[_pid] = true; same_run[_pid] = false; unrecovered++ }
    :: d_step { wiped[_pid]; wiped[_pid] = false; unrecovered-- }
    :: d_step { /* answers that it lacks the block */
        wiped[_pid];
#ifdef RUN_IGNORED
        same_run[_pid] = until[_pid] > 0;
#endif
        since[_pid] = (same_run[_pid] -> since[_pid] : calls);
        until[_pid] = calls;
        same_run[_pid] = true;
        try_to_finish()
    }
    od
}
