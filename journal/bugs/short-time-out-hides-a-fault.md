# A short time-out hides a fault at the end of the stream

Ids: verdict-266. Fixed.

**Found by** a reading of [the fix for `SO_RCVTIMEO`](connection-errors-not-replayed.md).

**How it showed.** A server reads to the end of the stream, and drops a client that is silent for a second. A raw exploit was clean.

**Cause.** Every reading of a raw request stayed for 1.7 s before it closed, so the time-out came first. Servers that wait in `poll` always had that gap, and obeying `SO_RCVTIMEO` added those that wait in `read`.

**Fix.** If the server hangs up with no reply during that time, the request is also tried with a client that closes at once. A server that first sends an error looks like one that is slow to answer, so it is tried that way only [if a read timed out](time-out-with-a-reply.md).

**Test.** `a_short_time_out_hides_no_fault_at_the_end_of_the_stream`.
