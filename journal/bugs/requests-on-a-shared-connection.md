# A transcript keeps other clients' requests from a shared connection

Ids: replay-11. Partly fixed.

**How it showed.** A proxy sends several clients' requests on one connection. If an attack there needed over eight reads, every read between its first and its last left the host. So did whatever 24 replays had not reached.

**Fix.** The minimiser then goes on, and tries without each read, and each pair of neighbours, on up to four threads. A read that equals a needed one is not tried, since it gives away nothing more. In an agent this ends 200 ms after the search began, so it adds nothing to a search that is already slow.

| Option | Result |
|---|---|
| Try every read, however long it takes | Reasoned. The attacker chooses the number of reads, and the cost grows with its square |
| Report nothing unless every read is shown to be needed, as for other connections | Reasoned. Any attack that was sent in small pieces would get no signature |
| Drop reads in groups | Reasoned. A group that holds one needed read fails, and so says nothing of the others |
| **Try each, for a limited time** | Chosen. The first 24 replays still have no such limit, so a busy host gives away no more than before |

**Still open.** Among n reads of which one is not needed, only a replay that lacks just that one can find it. So any search needs n replays, and one with a deadline must either leak or lose the detection.
Reads are also kept or dropped whole, since only the server knows where a request ends.

**Tests.** `other_requests_among_the_many_reads_of_an_attack_go`, and the expected failure, in `minimising.rs` of `cordon-replay`.
