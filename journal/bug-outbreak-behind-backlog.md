# A new outbreak waits behind the backlog of a partition that has healed

Ids: outside-7. Open.

**How it shows.** Four hosts took 400 detections of 60 KB while half of the committee was cut off. After the cut, six outbreaks from other hosts were accepted,
and took up to 9.8 s to confirm. With 100 hosts the worst took 13.3 s. The members shared eight cores.

**Cause.** There seem to be three. A new reporter waited behind all that others had queued. A member that was cut off had to fetch and replay all that the others had admitted meanwhile,
before it could help to confirm anything. And after the cut, the detectors and their aggregators all send the backlog to every member, which fills the cores.

**Fixed so far.** The first two. Senders take turns ([network-6](bug-liars-candidates-go-first.md)). Once its unconfirmed candidates would take another member 400 ms to catch up on, a member answers
`Busy` to their senders' further ones, so the backlog waits at its submitters. In virtual time the outbreak then takes 145 ms, and not 1.6 s. That can make a backlog slower to clear.
On real processes it still took up to 14.7 s. With a debug build on a very busy machine it took over 30 s, in both of two runs.
At 8f4cb389, on 22 cores, the four outbreaks that followed such a backlog in the promise check's `padded` were in time. In the audit's `31-seats`, 28 outbreaks behind 1,100 short exploits took up to 4.05 s.

**Tried without success.** Members asked hosts with a backlog for only 4 MB of inputs a second, and aggregators offered theirs more slowly. In virtual time that cut the candidates sent in the two seconds
after the cut from 471 MB to 172 MB. On real processes, in one run on a busy machine, outbreaks took 9 to 25 s, so it was left out. The third cause is therefore not proved, and the copying of candidates
between members is the next thing to measure.

**Test.** [`outbreak_behind_backlog.py`](../testing/known-bugs/cases/outbreak_behind_backlog.py). Run `testing/known-bugs/run outside-7`. The tests in virtual time are in
`crates/protocol/host/tests/host/admission/backlogs.rs`.
