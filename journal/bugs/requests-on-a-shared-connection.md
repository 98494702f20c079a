# A transcript keeps other clients' requests from a shared connection

Ids: replay-11. Partly fixed.

**How it showed.** A proxy sends several clients' requests on one connection. Whatever the minimiser had not tried within 200 ms left the host, and so did a request that shared a read with the attack.

**Cause.** The faulting connection counted as the attacker's, so running out of time there did not stop the report. Reads were kept or dropped whole.

**Fix.** Every read must now be shown to be needed, or be overwritten, or nothing is reported. [The decision](../decisions/minimiser.md) has the options and the cost. The minimiser then tries without each line of the reads that remain, and [overwrites](counted-requests-leave-the-host.md) each word and each binary byte that the fault does not need. That clears a binary request before, after or inside an attack.

Overwriting then stopped after 0.4 s for one connection, and sent what it had not tried. Now only counts end a step. It has 60 s more, and nothing is reported if that runs out. Once an attack has used up the limit on needed words, each sender's words are tried again from the end.

Limits by count alone were built first. An attack of 1 KB with a checksum then took 45 s on a slow server. So a pass through binary data may still end after 0.4 s, but only once 32 bytes in a row have had to stay.

**Cost.** Attacks on slow servers are signed later. That case now takes 11 s, and Redis's five bugs [were late](overwriting-is-late.md).

**Still open.** Binary bytes are tried place by place for 128 replays from each end of the input. Between those, a byte is overwritten only if the fault needs its value nowhere, or if it is in a printable run of six or more. Trying every place would leave any compressed attack of a few kilobytes unsigned. A text's words of one or two letters stay too, as does a word of which the fault needs a part. So can words with 64 needed ones on each side of them, and binary data with a row of 32 needed bytes on each side.

**Tests.** `other_requests_among_the_many_reads_of_an_attack_go`, `padding_of_many_different_reads_is_overwritten`, `a_request_goes_though_it_shares_a_read_with_the_attack`, `a_request_that_is_no_line_goes_though_it_shares_a_read_with_the_attack` and the expected failure, in `minimising.rs` of `cordon-replay`. The case `secret_beside_a_slow_attack.py`.

**Since 0.4.0.** The limits on words, replays and rows are gone, and [each part that stays is tried against the final evidence](../decisions/search-in-rounds.md). Words of one or two letters still stay, as do three bytes in a row of a word or a long request. The expected failure now shows the first.
