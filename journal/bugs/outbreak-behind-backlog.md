# A new outbreak waits behind the backlog of a partition that has healed

Ids: outside-7. Partly fixed.

**How it shows.** Four hosts took 400 detections of 60 KB while half of the committee was cut off. After the cut, six outbreaks from other hosts were accepted,
and took up to 9.8 s to confirm. With 100 hosts the worst took 13.3 s. The members shared eight cores.

**Cause.** There seem to be three. A new reporter waited behind all that others had queued. A member that was cut off had to fetch and replay all that the others had admitted meanwhile,
before it could help to confirm anything. And after the cut, the detectors and their aggregators all send the backlog to every member, which fills the cores.

**Fixed so far.** The first two. Senders take turns ([network-6](liars-candidates-go-first.md)). Once its unconfirmed candidates would take another member 400 ms to catch up on, a member answers
`Busy` to their senders' further ones, so the backlog waits at its submitters. In virtual time the outbreak then takes 145 ms, and not 1.6 s. That can make a backlog slower to clear.
On real processes it still took up to 14.7 s. With a debug build on a very busy machine it took over 30 s, in both of two runs.
At 8f4cb389, on 22 cores, the four outbreaks that followed such a backlog in the promise check's `padded` were in time. In the audit's `31-seats`, 28 outbreaks behind 1,100 short exploits took up to 4.05 s.

The members' counters then showed two more causes. Those on the detectors' side of the cut admitted about 100 inputs each, all of which the rest had to copy before anything could be confirmed.
And a member received 140 to 230 MB for 24 MB of inputs, mostly as proofs, because it asked up to eight others again whenever an answer was 80 ms late.

- A member now reckons that another fetches 2 MB a second, and not 16, so it admits about 13 such inputs before it answers `Busy` to their senders.
- While the proofs of f+1 seats come late, a member waits longer by twice their lateness before it asks again (`pool/lateness.rs`). Traitors could exploit that together with one late correct member, which was [committee-23](feigned-lateness.md). The times below are from before that fix.

These are the seconds to confirm the six outbreaks, with 64 hosts on twelve cores of a busy machine. The later build had no link-time optimisation.

| | Run | The six outbreaks |
|---|---|---|
| Before | 1 | 4.31, 3.39, 1.38, 1.19, 0.93, 0.35 |
| | 2 | 4.40, 2.09, 1.40, 0.30, 0.64, 0.37 |
| After | 1 | 1.53, 0.55, 0.43, 0.39, 0.17, 0.27 |
| | 2 | 1.07, 0.18, 0.31, 0.28, 0.25, 0.32 |

Each of the later outbreaks was on every host within 2 s. In other runs, the first change alone left three or four of the six late, and the second alone left all six.

**What is left.** The first outbreak, half a second after the cut, still misses the 1 s for confirmation. The backlog keeps all twelve cores busy, and no member has measured any lateness by then. The cause is not proved.

**Cost.** A host with over 800 KB of detections waiting gets `Busy` sooner, and its backlog takes more certificates. For up to 2 s after an overload, a proof that is lost is asked for again later: by about 0.7 s, or by up to 4 s if its sources are kept busy with other proofs.

**Tried without success.** Members asked hosts with a backlog for only 4 MB of inputs a second, and aggregators offered theirs more slowly. In virtual time that cut the candidates sent in the two seconds
after the cut from 471 MB to 172 MB. On real processes it did not help, alone or together with the changes above: in two runs, seven of twelve outbreaks took 1 s or more.

**Large exploits wait longest.** In the promise check's `padded` at 1d176edf, a single detection of 4 MiB took 3.62 s to confirm behind such a backlog, 4.21 s to reach the last host, and 4.71 s to reach the last log.
One run at c3967474, before the changes above, had been almost in time, so we compared the two commits. Each ran `testing/audit/run promise padded` three times, on twelve cores.
The first two pairs ran side by side, and swapped their cores. The third ran in turn, while the machine's other cores were busy.

| | Slowest confirmation after the cut, s | The backlog is in the log after, s |
|---|---|---|
| c3967474 | 5.66, 4.21, 5.43 | 13.0, 13.8, 13.0 |
| 1d176edf | 2.48, 1.59, 2.07 | 14.6, 13.8, 11.4 |

So the changes did not make it worse, and all six runs missed the 1 s. Only two to eight outbreaks follow the cut in a run, and their times and sizes differ each time. That is why single runs vary so much.

**Two older misses that may have another cause.** At b3aef12, on an idle machine, [the audit's `31-seats`](../runs/final-audit.md#the-second-whole-run) took 1.07 s to confirm one signature, and 1.14 s to put another in the log.
They are listed here because that fleet still misses the same two deadlines behind a backlog, which would hide them. Nobody examined them, and some 200 later outbreaks at handovers did not repeat the first.
Its cause may have been [network-9](retry-debt.md), and that of the second [a stall of the audit](audit-stood-still.md). Both are fixed.
This bug should stay open until `31-seats` keeps its deadlines in `testing/audit/run full --seed 1`.

**With vouchers, and a core for each host,** the deadlines hold. In the simulator, with the same fleet and backlog and links of 1 Gbit/s, nine outbreaks from the moment of healing on took 69 to 186 ms to confirm. That run is too slow for CI, which has a smaller one.
With 64 real hosts on eight cores of a busy machine the case still fails. In one run all six were confirmed within 1 s, but three took 2.1 to 4.8 s to reach the last host.

**On far fewer cores** the delay becomes [a stall of a minute](starved-members.md).

**Test.** [`outbreak_behind_backlog.py`](../../testing/known-bugs/cases/deadlines/outbreak_behind_backlog.py). Run `testing/known-bugs/run outside-7`. The miss is now small, so a fast machine may not show it. The tests in virtual time are in
`crates/protocol/host/tests/host/admission/backlogs.rs`.
