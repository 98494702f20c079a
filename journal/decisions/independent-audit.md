# An audit that shares nothing with the code

A second checker, the audit in `testing/audit/`, was written in Python from the requirements and `docs/` alone.
The lab's checker was written beside the protocol, with the same types, so it has the same blind spots.
The audit runs real hosts under load and faults, records what clients send and get back, and checks that record against each promise.

## Choices

- **Cutting the network.** Blackhole routes in a network namespace work, but need privileges that CI
  may lack, and give no delay where the kernel has no netem. A UDP relay at each roster address needs
  none, and a datagram's header names its sender. The price is that Python is then the narrowest link.
- **A roster of its own.** `lab up` gives hosts no address to put a relay at, and cannot span machines. So the
  audit derives keys from the seed and signs the roster by `protocol.md`. That found the page's one
  error: a term's key file holds the Ed25519 seed itself.
- **No link between machines.** Each works out the load and the faults from the seed and the clock.
- **Polling, not the hosts' own timestamps.** Times are up to 100 ms too long, and never too short.

## What was guessed wrong

- The relay first had 8 MB buffers and a process for 24 hosts. On a machine with six runnable threads a
  core, 72 hosts collapsed into it and never recovered, twice in two runs. Each host sent 5,000 packets a
  second for 70 unconfirmed detections, so the retries were at fault too, and were reported. The relay now
  drops early, as a switch does, and the flood grew from 150 bugs at one host to 1,100.
- The first revocation check failed a host that came back on an old disk and blocked by a revoked
  signature before it was ready. The API promises exactly that, so this one situation is exempt.
- Floods of 150 and 400 bugs never drew a busy reply, so the check of busy replies passed without being tested. A host
  holds up to 1,024 detections.

## What its runs found

| Fault | Change | Since then |
|---|---|---|
| One signature of 12,439 had only f reports from outside: a reporter took a seat 150 ms later, and its new committee certified the candidate | A candidate made for an earlier committee is no longer kept as evidence | None in 10,746. At that rate a run of this length could well miss it, so this does not show that it is gone |
| After a flood left hundreds of idle connections at one host, about 300 newer ones got no answer for 26 s | Idle connections are closed at the limit | Not seen in 8 floods. It had been seen only once |
| Retries of unconfirmed detections swamped the network for good, at 72 hosts behind a relay with 8 MB buffers | Retries are bounded. The relay's buffers were also cut to 512 KB | No collapse with 8 MB again (below) |

Two more have been fixed: detections that queued without limit, and a committee that unseated all its members after it was paused.

The command that had collapsed, `fleet --hosts 72 --committee 31 --seconds 100 --seed 13`, was run twice, side by side, with 8 MB
buffers: with a relay process for 12 hosts, as now, and for 24, as then. Both kept every promise but the deadlines, which that
command does not judge. Judged for those too, they confirmed 1 of 164 and 5 of 166 outbreaks late (worst 1.38 s), and kept the rest.
The load was 1.4 a core, against 6 at the collapse, and neither run had a flood.

**The evidence of revoked signatures was gradually lost**, because hosts copied only the candidates of signatures in force. Disks that
were lost one after another, never more than f members' at once, took every copy: 17 of 54 revoked signatures at 4 seats,
12 of 50 at 7, and none of 56 at 31. Nine more went in the fleet that loses more than f disks, where the check excuses them.
An earlier run had lost 11 candidates. That was put down to slow copying, and candidates are now copied 16 at a time, which did not
cure it: those 11 were all revoked too.

## Real power cuts

A kill keeps the page cache, and a vote that was lost shows from outside only if it leads to a fork. So the checker now reads each store
after a cut, before its host starts, and holds it against every certificate seen so far. It needs no help from the agent.

- **The cuts missed the commits.** They were planned on whole seconds, the load ticks every half second, and so all ten
  fell 0.2 s after a block. The count of disks that were cut in the middle of a commit, 0 of 448, showed it. Later runs spread them over the tick, and hit 30 and 14 such disks.
- **Ordinary hosts lost little**, 1.4 s of log at most, probably because the load has each save a detection every two seconds.
- Three hosts reported a lost disk after a cut. They had been wiped 15 s earlier, and the mark had never cleared. That is fixed.
- **A cut inside a call fooled the checker twice.** It noted a detection only with its answer, so one that a host had saved and later had certified looked as if nobody
  had made it. And the checker dates a cut a second early, so a host that another fault had started in that second seemed to be back before the power went, and to refuse 43
  calls. It now notes a detection before sending it, and dates the return from the cut itself. A second reader checked both against the record.

## Late at 72 hosts

Late confirmations there had been put down to empty disks or to the machine. One cause was real: after a flood, members back
from a cut fetched 32 proofs a trip, and new detections waited up to 8.5 s on a quiet machine. They now fetch a batch at once.
On the final code a quiet machine gave no miss in 1,487 outbreaks at 72 hosts, and shortly before it a machine with 5.5 threads a core gave 570 in 761.

## What its load never met

- **Large inputs.** All of its inputs were under 1.4 KB, so a detector's patience with slow aggregators and witnesses was never tried.
  In 200 s of `--large`, a build that counted them waited 200 times for aggregators and 20 for witnesses, on an input of 16 KB or more.
- **Handovers.** One takes a fraction of a second in every ten, and 1 fault in 45 began inside one. With `--at-handover`, 37 of 51 did.
  The one [wrong answer at a handover](restarts.md) needs finer timing than a relay that cannot read votes has.

**The fleet that is harmed at handovers failed `cordon audit`**, for one signature of 3,017, whose candidate the checker did get from some host.
The record was not kept, so the cause is inferred. The store forgot a candidate that lay before the last handover in the file, and blocks that were fetched
again after damage put a handover behind every candidate. The archive still counted those as held, and never asked for them. With one byte of block 1
flipped, a seated member had 10 of its 30 candidates 8 s after a restart; with an empty disk it had all 30. The check asks only for one copy, so it seldom sees this:
four more runs of that fleet, of 400 s each, passed. Since *Keep a case when the log is written again* that member has all 30.

### After the fix

The store now keeps a candidate for good once its certifying block has been written, or if the archive checked it. The archive notes the epoch in
which each candidate was saved, and asks again if a later committee certifies the signature. `full --seconds 300 --seed 4` then ran once, and held every check,
for 11,238 signatures. The miss was one in 18,317, so that run could well have passed without the fix: the bug is not proved to be its cause.

A second reader found no way left for a restart or a handover to make the store forget a candidate that the archive counts as held. These gaps were found by reading, and not tried:

- The store can keep a stale candidate: when the certifying block is first read behind a gap, and when a signature is revoked, allowed and certified again.
  A member or evidence replica replaces it. Any other host serves it for good, and those who ask must check it, as they would a liar's.
- A signer that loses the certifying block, and also a block up to the handover before it, forgets its sound candidate. It copies it again only as a member or evidence replica.
- A candidate that rots while its host runs is not missed until the next start.

The first two were then reproduced and fixed: see [keeping evidence](evidence.md).

## Asking everyone for the evidence

One copy anywhere used to pass `evidence_kept`, which is why it seldom saw the bug above. It now asks every host that should keep a candidate, and verifies
each answer. Copying has no deadline, so the question was how long to wait. We tried it on a build whose sixth evidence replica never copies, with 12 hosts:

| It waits | That build |
|---|---|
| Until all have copied, for five minutes at most | **Passed.** Terms last 45 s, so each host took a seat in the end, and copied everything as a member |
| The same, but it stops after 20 looks that find no new copy | Failed, for 58 of 1,114 signatures |

That build also kept its old term keys, and `keys_erased` found 16. In a run with six losses of more than f disks, the old check excused nearly
all of 1,607 signatures, and the new one would excuse 20. None was lost.

Reading the same code as an attacker found [two faults in the copying](evidence.md#what-the-new-check-and-a-second-reader-then-found), and none in readiness at a handover.

The latest results are in [`docs/promises.md`](../../docs/promises.md).

## Aiming at the time between confirmation and ordering

The audit's relay now decrypts what it forwards, and drops chosen votes, so that the log stands still at a chosen moment while hosts go on
enforcing. Faults are then aimed at that moment. Random faults had hardly met it: it lasts a quarter of a second.

- **Dropping only precommits** for one block leaves every member locked on it. That makes a race certain: the handover or the activation
  must be ordered before a signature that is confirmed meanwhile. Nearly every try has reached its moment.
- **Certificates are read in the relay**, and not asked for. So the record has the time at which each first existed, and the checker can say that no
  ordinary host enforced a signature before then. The relay cannot use parity shards, so it withholds those of a message that it has not read whole.
- **Power cuts on one machine.** A preloaded library notes the size of the store at each sync, and a cut truncates it. In long runs, between one cut in twenty-five and one in four lost bytes.
- **A second fleet for `short`**, beside the first, so that the old faults, their seed and the run's length stay as they were.

Guessed wrong:

- Old certificates were first sent by an ordinary liar, and hosts did not always take them. They now come in a member's name, and the host's answer
  to a recovery query shows that it took each one.
- Bugs of different services were assumed to have different names. They often have the same, which misled the audit, and showed that
  `cordon revoke BUG` could lift the wrong service's signature.
- A wiped member seemed never to copy one candidate. It was the first entry of a signature that was certified twice, which has the later entry's candidate.

Two things in the audit had silently stopped working when the formats changed. Its liars' false `Have` lacked the new sequence, so hosts dropped it unread.
And its last wait ended when a bug was blocked, which no longer means that the log has it. Both are fixed.

**`cordon audit` failed on a sound fleet** in two of the first four long runs, with "found no evidence" for hundreds of entries whose evidence every host that should keep it was serving.
The logs had 580 inputs of 60 KB. It passed with the relay removed, and failed again whenever the hosts' answers were limited to 50 Mbit/s, or the hosts were paused
for 3 s. Earlier runs had far less evidence to fetch, and the operator's commands do not run in the simulator.
*Operator: fetch evidence over a congested link, and refuse a bug's name that two services share* fixes that and the shared name. With 200 large inputs the command then passed at
20 Mbit/s, and across the pause.

Seven planted bugs were built into the real agent, to see whether the new checks can fail on more than a doctored record. Six were found at once. A host that
is ready without the newest certificate was not, because gossip brings the certificate within milliseconds. The relay now keeps it from some wiped hosts for two seconds.
