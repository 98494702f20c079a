# Among many liars, correct hosts missed signatures

Ids: network-5. Partly fixed.

**How it showed.** Of 4,000 hosts in virtual time, 90% passed nothing on and answered each poll with "nothing is new". 45 of 408 correct hosts lacked a new
signature after 2 s, and 3 after two minutes. All said that they were ready. Reconnected hosts stayed behind in the same way.

**Cause.** A host learnt only from its neighbours and from eight polled peers. Only the committee has a bound on its liars, and gossip did not turn to it.

**Fix.** Each host [probes the committee](cut-off-host-allows.md) and pulls what the answers show, which catches it up after a cut. That alone was late when it probed several
traitors in a row. So f+1 members now also send each host a `Have`, from 0.3 to 0.8 s after a new signature or a handover (`gossip/src/sweep.rs`).

**Test.** `crates/protocol/host/tests/host/quiet_liars.rs`. The second fix, below, has its tests in `greedy_liars.rs` beside it, whose module `known_bugs` is expected to fail.

**Cost.** Each host gets f+1 more small datagrams for an outbreak. By calculation, each of 31 members sends 14,200 at 40,000 hosts, and at most 28,400 a second however many
[outbreaks](stream-draws-pulls.md) there are. That has not been measured at that size. After a handover, old and new members alike must first derive most of those link keys, which by
calculation takes about a second, so that sweep is slower.

**Liars could then shut a host out of the members' pages.** Ordinary hosts share one account at a member, and a request over its rate was dropped. So the pages went to whoever asked at the right moment.
In virtual time, every page was charged as 9 ms of reading, which is [the slowest that has been measured](costly-pulls.md), and each member got 1,000 requests a second from 100 liars. A host with no correct neighbour had not caught up on ten blocks after 20 s.

**The second fix.** A member now keeps such a request for 3 s, one for each host however often it asks, and answers them by lot (`host/src/serving/waiting_line.rs`). Certificates and gaps of up to 64 blocks have a line of their own.
That case now takes 4.2 s. Over 200 seeds it took 0.7 to 5.0 s, and a lot has no upper bound. Before the fix, 19 of 40 seeds took over 5 s. Among 2,000 liars who ask for a long log, a gap of ten blocks takes 2.5 s and a large certificate 4.0 s, and neither came within 5 s before. With one liar it takes 0.7 to 3.8 s, with or without the fix.

**Its cost.** No host sends more requests, and a member's rate is the same: the lines take at most half of it. An answer may come after its host has been served elsewhere, so members send up to twice as many pages in a mass catch-up.
In virtual time, a datacenter of 100 hosts caught up on seven slow pages in 0.7 to 1.0 s, against 0.8 to 1.0 s before. When nearly all of 1,200 hosts were behind, so that only members had the log, that took 2.5 to 4.2 s, against 2.2 to 2.6 s.
With pages of 2 ms it took 1.8 s against 1.6 s, with ten slow pages 4.9 s either way, and with fourteen 5.5 s against 5.2 s. With 2,400 hosts and seven it took 2.8 to 3.1 s, against 2.4 to 4.5 s.
If all of 40,000 hosts wait in both lines, those take about 10 MB by calculation.
A request costs one lookup in a map. When all the requests of a full line have expired, dropping them takes one step of some tens of milliseconds, by estimate.

**What remains.** An equal share of a bounded rate is small if many ask. 21 correct members draw 145 of the slowest pages a second, or half as many if liars fill both lines. So a host that needs such pages waits, for each one, at least 7 ms for each liar on average.
For one page, six hosts took 0.9 to 2.7 s among 100 liars, 1.1 to 6.4 s among 300, and 1.9 to 14 s among 1,000. Before the fix the same six took 0.7 to 3.0 s, 1.1 to 4.8 s, and 1.4 to over 20 s. The lot thus ends starvation, and does not shorten the usual wait.
Four such pages took 3.4 to 9.8 s among 100 liars in twelve runs, and always over 11 s before. The liars choose their line, so a short gap is safe only from those who ask for a long log.
To prefer hosts that have asked less was rejected, since liars who each ask only once would then all go first. Requests for modules and for a state transfer do not wait in line, and can still be crowded out.
Among 100 liars a member granted 1 of 200 requests for a module, and 2 before the fix. The lines at first [made that much easier](waiting-lines-take-the-reserve.md).

The runs over 200 seeds and most of the mass catch-ups had a first form of that last fix, which also doubled the cost while a line's turn was overdue. The runs of four pages and of modules gave the same results with both.

**Since then,** [the pulse](../decisions/pulse.md) has replaced the sweep and the probes, and keeps the same tests.

**A third line** now holds requests for modules and for state transfers, so liars who ask for pages no longer crowd those out. That expected failure is now a regression test, with the same limit.

**No design avoids the rest.** A liar's request is the same as that of a host which has lost its disk. If n hosts ask for different pages, and the members can read r a second, some host waits n/r, and the members cannot know which is the correct one.
`each_greedy_liar_costs_a_host_a_bounded_time_for_a_page` allows 5 s and 30 ms for each liar, which is about four times the mean of the lot.
It failed at first with 2,000 liars. Since the pulse, a host that has spent its polls comes round to each member only every 15.5 s, and a request waited for 3 s. It now waits for 16 s, at the price of more answers that come too late to be of use.
