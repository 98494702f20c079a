# The simulator: check what members seal, and not only what hosts install

The simulator runs the real protocol code in virtual time, with crashes, disk faults, network faults and traitors that a seed chooses.
Its checker fails a run as soon as the votes that members have sealed could make two conflicting certificates, without waiting for two hosts to disagree.
That makes rare bugs show in far fewer runs, and we test the checker itself by planting bugs that it must find.

**The problem.** A fork needs a long run of bad luck, so a checker that waits for two hosts to install
different blocks almost never fires, even on broken code.

**The choice.** The checker records each vote that a correct member seals, and takes traitors to have
sealed everything. It fails a run as soon as a second certificate *could* be put together. It fails a run earlier
still if one member votes twice, against its lock, without a replay, or before the vote's own bytes
are durable on the simulated disk. No planted bug below had to get as far as a fork.

Each seed picks only a few of the 14 kinds of fault, and strikes after a random number of *events*, so
that faults land inside a commit. Ballots are repeated, which hides plain loss, so one kind of network condition
takes a link down for one step of one round. Seeds from 1,000,000,000 on also drew a push time of up to 250 ms, so that their blocks were spaced. (They now have [tiny limits](own-work.md) instead.)

    cargo run --profile sim -p cordon-sim -- sweep --seats 7 --seeds 2000
    cargo run --profile sim -p cordon-sim -- trace --seats 7 --seed 206
    cargo run --profile sim -p cordon-sim -- pressure
    cargo run --profile sim -p cordon-sim -- handover
    cargo run --profile sim -p cordon-sim -- straddle
    scripts/plant-bugs
    scripts/million-seeds

A seed reproduces its run only on the code that it ran on. Any change to the protocol changes the run that each seed produces.

## What it found

A *WAL record* is what a member writes to its write-ahead log for a height that is not in the log yet: a proof, a vote or a lock.

| Bug | How it showed | Fix |
|---|---|---|
| A power cut tore block h and kept a WAL record for h+1. Recovery kept the highest WAL records only, and forgot its lock at h | 1 seed in 15,000 | Keep the WAL records of every height not in the log |
| After a failed fsync and a restart, a vote was read from the page cache, "synced", and sealed | 8 in 15,000 | Write the recovered WAL records again |
| A detection got its 202 because two aggregators had acknowledged it, though they held it only in memory | 8 stalled runs in 15,000, with the next | Answer once it is synced or in the log |
| A nominee changed its identity, and members locked on an acceptance that others could no longer check | The log stopped for good | Drop such entries when the operator's command is installed |
| f traitors and one stale member made a restarted host ready | By script. 100,000 seeds had missed it | Readiness takes 2f+1 |
| New members asked only the signers for evidence, so copies were never passed on | By script | Ask the outgoing committee too |
| A restarted member waited for half of a small fleet's ordinary hosts | Most of 26 stalled runs in 20,000, with 7 seats | f+1 will do after 2 s |
| A half-connected committee raced through rounds, and searched them all at each step | One seed ran for minutes; now 4 s | Late rounds run their full time |
| A host nominated twice in one catch-up spun until its key was made | 8 in 623,100 | Clear the timer |
| A record torn one byte short was completed by the next one's first byte | The store's test at every byte | An end mark |
| A power cut tore a proof and kept the prevote after it, at two members. Both sealed it on restarting, and with a traitor made a polka that nobody could prove | The log stopped for good, in 1 seed of 469,800 | A prevote counts only if its proofs come before it on the disk |
| A lock was damaged, and its copy from a later start was read after later votes. They were sealed again out of order, and by our reading an older lock could have been taken for the last | 1 of those 469,800 | Sort the WAL records |
| A quorum that had precommitted a handover, and not heard its certificate, made restarted hosts ready | By script. Three million seeds had missed it | [restarts.md](restarts.md) |
| Witnesses reported while they sat, and nothing looked at their reports again when they left. In a small fleet the detection was never confirmed | 1 seed in 260,000 | Look at each handover |
| After the fix to readiness, a member waited for ever on a block that only abstentions had begun | 1 in 560,000 | It asks for a freshness certificate too |
| Early answers showed losses that were already fixed, and a new committee surveyed the fleet for 3 s | 1 of those 560,000 | No survey once ready |

Our first fix dropped the unproved prevote when the member took its seat, and that was unsafe. The prevote stays on the disk, and
would count again if its proof were written later. A vote that one start leaves out must be left out at every start.

Two of the simulator's alarms were its own fault: its simulated operator restarted a host with new keys before the other members
had the command that changed those keys. That is a real way to stop a committee, so the operating guide now says when to restart.

**Found and not fixed.** Members who lose their disks can forget a first prevote and cast another. Then
round 0 can have two polkas, correct members can lock on both, and the height never ends. Nothing false is
installed. The seeds that showed it had two of four members forget at one height, which is beyond f, but by
argument one traitor and one forgetful member can do the same (`docs/safety.md`). A restarted member now
prevotes nil in its first round 0, which closes the hole and may cost a round after restarts. Our first fix left
the log's first block out, as too unlikely. Two of the next 520,000 seeds stalled just there, so a mark beside the
keys now tells a restart from the fleet's first start.

## The long run

`scripts/million-seeds`, on the commit "Keep a half-connected committee from racing through rounds", was
stopped after 32 minutes on up to 12 shared cores (15,500 s of CPU, so about 6.5 core-hours for the million).
It had run **669,800 seeds**: 623,100 with 4 seats, 33,500 with 7 and 13,200 with 31. That was 3.0 billion
steps, 6.7 million faults, 793,147 handovers and 5.5 million blocks, of which 1.2 million needed a later round.

No safety promise was broken. Twelve seeds failed, all with 4 seats:

- 8 spun on the second nomination. All eight pass with the fix.
- 3 (86504, 163463, 553146) stalled on two polkas, as above.
- 1 (435752) confirmed in 1,061 ms. A host restarted, was seated 68 ms after it was ready, and took 800 ms
  to take up its seat, while another seat was a traitor's. That is two faults of four.

**The whole million** ran on "Tell a restart from a fleet's first start...", in 19 minutes and 7 core-hours: 930,000
seeds with 4 seats, 50,000 with 7 and 20,000 with 31. That was 4.7 billion steps, 10.0 million faults, 1.18 million
handovers and 8.2 million blocks. No safety promise broke, and no height stalled. **One seed failed:**
663824 (4 seats) confirmed in 1,063 ms. The detection came just after a restart and just before a handover, and the new
members, whose keys were from before they restarted, answered busy until they had made a new recovery query. That query is quicker now.

**The million again.** A run on later code was stopped at 469,800 seeds, for the last two bugs in the table above. The first
million had missed both, so a clean million is no proof. With them fixed, on "Recall a member's notes in order...", the whole
million ran: 4.6 billion steps, 10.0 million faults, 1.18 million handovers and 8.5 million blocks. No safety promise broke, and no height
stalled. One seed failed: 19382 (31 seats) confirmed in 1,009 ms, at a handover. [restarts.md](restarts.md) has the cure.

**The next million** ran on "Survey the fleet only before a host is ready...", in 30 minutes of a busy machine: 5.5 billion steps, 10.0 million
faults, 1.69 million handovers and 10.1 million blocks. Two runs before it were stopped for the last three bugs in the table. The slowest timed confirmation
took 708 ms. **Two seeds failed, and for both we changed the simulator and not the protocol** ([a second reader](../runs/changed-tests.md) agreed):

- 234736: a stranded member voted on its own committee's handover after the next committee had saved blocks. The checker forbade that, but the
  member cannot tell it from a handover that nobody has certified, on which it must vote. It was not ready, and kept to its lock.
- 825207: one of four members had left, and another lost the only copy of a block. That is beyond f. It said `log_lost`, and waited
  for an operator that the script did not have.

Neither change alters the runs that the seeds produce, or can fail a seed that passed. The two slices were run again, and pass.

**The first million to pass whole** ran on "All who sat keep copying what their committee certified...", and the script exited with 0. It took 46 minutes on 16 threads of a
busy machine: 5.8 billion steps, 10.0 million faults, 1.73 million handovers and 10.2 million blocks. The slowest timed confirmation took 741 ms. Each seed now ends with
[a check of the evidence](evidence.md). The run before it was stopped at 830,000 seeds, because that check had found a real bug in one. The same seeds were used again, after the fix.
They are no proof: the last million had missed [a wrong answer](restarts.md#a-third-way-which-the-model-found) that a small model showed at once.

**With leaders elected at random** ("Mend five ways for traitors to spoil the lot"), the million and 100,000 crowded seeds all passed. So had the code before it, which traitors could
[hold up for 21 s](leaders.md): random faults do not find an attack that takes a plan.

**Found and left.** A member that abstains names no entry. If a traitor gives its acceptance to that member alone, it is neither
proposed nor replaced until something else begins a block (reasoned). The sitting committee works on.

## Planted bugs

There are now 51, and [the last checks](../runs/last-checks.md) have the latest result. The first 21 were all found, and were again after "A member that has precommitted a block...". At "Simulator: narrow both allowances...", seeds that fail, of the first 250 with 4 seats:

| Bug | Seeds | Bug | Seeds |
|---|---|---|---|
| A quorum of 2f | 250 | A vote before its sync | 250 |
| Votes forgotten at a restart | 99 | A ballot never sent again | 66 |
| A detection confirmed before its sync | 43 | A replay ignored | 25 |
| A certificate of the last epoch | 22 | One reporter counted twice | 20 |
| Members as reporters | 19 | A vote before the recovery query | 10 |
| Ready below the attested height | 7 | A polka taken for a certificate | 6 |
| A reconfiguration vote with no quorum | 3 | A command that nobody signed | 3 |
| One signer in several seats | 1 | A lock forgotten at a restart | 1 |
| The page cache trusted | first at seed 615 | A freshness certificate with false seals | first at seed 1,902 |
| A height attestation after precommitting a handover | none of 5,000; a script | A member ready during a handover | none of 5,000; a script |
| Only the highest WAL records recovered | none of 5,000; a script | | |

The scripted test for that last bug took seven tries before it failed on the bug. Packets in flight, and then the peers' ballots, kept
handing the member the very block that the power cut had torn.

## Where deadlines break

31 members, 12 datacenters, 80 ms, and traitors in the leader's seat and the next nine. They give true bugs
to a few members at a time, while honest hosts detect two a second. Slowest confirmation in ms:

| | Silent | Stall | Slow | Censor | Partial | Equivocate | Hidden polkas at random |
|---|---|---|---|---|---|---|---|
| 20 bugs at once (4 seeds) | 315 | 206 | 237 | 278 | 479 | 217 | 191 |
| 2 a second for 60 s (4 seeds) | 244 | 156 | 245 | 310 | 600 | 245 | 310 |
| 20 a second for 5 s (2 seeds) | 361 | 205 | 598 | 283 | 596 | 273 | 430 |
| 200 | 407 | 356 | 983 | 451 | 430 | 375 | 360 |
| 1,000 | 687 | 353 | 929 | 364 | 591 | 399 | 369 |
| 2,000 | 687 | 460 | **1,008** | 563 | 838 | 434 | 447 |

Checking a seal takes no virtual time, so real machines will break sooner: slow traitors leave no room from
200 a second on.

`Partial` completes a polka in secret and shows it to one member just too late for the others. At first that
took 1,927 ms: two heights of four rounds, each round with two full timeouts. We looked for a rule for choosing a proposal
that this attack cannot split (follow only a polka that someone precommitted; follow the most prevotes; alternate) and
found an attack on each, on paper. What helped was to stop waiting for seats that have let a timeout run out:
777 ms on the same seeds. The attack was tuned to the old timing, so a better one may do worse to us.

## Cost

On a busy machine a seed takes about 15 ms of CPU with 4 seats, 33 ms with 7 and 0.4 s with 31. With 4 seats
over half is Ed25519, though each seal is checked once. Taking correct members' seals on trust would save
about a quarter, by estimate, and would hide a member that seals the wrong statement; we kept the checks.
