# A transcript keeps other clients' requests from a shared connection

Ids: replay-11. Partly fixed.

**How it showed.** A proxy sends several clients' requests on one connection. Whatever the minimiser had not tried within 200 ms left the host, and so did a request that shared a read with the attack.

**Cause.** The faulting connection counted as the attacker's, so running out of time there did not stop the report. Reads were kept or dropped whole.

**Fix.** Every read must now be shown to be needed, or be overwritten, or nothing is reported. [The decision](../decisions/minimiser.md) has the options and the cost. The minimiser then tries without each line of the reads that remain.

**Still open.** That last step has 64 replays and 200 ms, and knows only lines. Only the server knows where a request ends, so a binary request that shares a read with the attack still leaves.

**Tests.** `other_requests_among_the_many_reads_of_an_attack_go`, `padding_of_many_different_reads_is_overwritten`, `a_request_goes_though_it_shares_a_read_with_the_attack` and the expected failure, in `minimising.rs` of `cordon-replay`.
