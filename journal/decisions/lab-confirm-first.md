# The lab, once hosts enforce before the log

Since hosts [enforce a signature before the log has it](confirm-first.md), the lab times enforcement and the entry in the log separately. Hosts in the lab run the
default configuration, and each notes when the deciding packet reached its socket and how long it had waited for a core.
The strongest attack by committee members that we know, `straddle`, now runs on real processes too, where the traitors agree on their bugs and victims from the log alone.

All times here are from a shared machine with a load of 20 to 100 on 32 cores, in the dev profile. They are only a guide.

## Why a host was late

At 40,000 hosts one host once installed nothing for 1.7 s, and the record could not say whether the packet was late or the host was.

| Option | Verdict |
|---|---|
| The agent keeps the times and shows them in its API | Production would pay for a timestamp on every packet. Not built |
| Each host appends to a file | A write can wait for the filesystem's journal, on the path that is being measured. Not built |
| Each host samples `schedstat` whenever it wakes | It needs a history of samples in every host, and costs a system call for each packet. Not built |
| **The lab's hook reads packets with their timestamps, and fills one cell of a mapped table for each outbreak** | Kept. The host reads `schedstat` when it enforces or logs an outbreak's signature; the lab reads the starting value as the outbreak begins |

The first overloaded run showed its use. With 200 hosts and 50,000 junk reports a second on 12 busy cores, the last host took 2,109 ms.
Its packet had arrived at 200 ms, it read it at 2,098, and it had waited 2,123 ms for a core. The wait can exceed the whole time, because
the kernel adds a wait to its total only when the wait ends. The run still counts as a broken deadline.

## `straddle` without a shared controller

The simulator's traitors act as one. On real processes they sit on different machines, and a message between them would cost the trip that
the attack needs. So each derives the round's two bugs from the last of their bugs in the log, and the victims from a hash of the height and round.

Two versions, against the protocol in which hosts still waited for the block. 100 hosts, 31 seats, 39 outbreaks, one run each:

| Version | Heights that reached round 3, the first with a leader | Confirmed: median, worst (ms) |
|---|---|---|
| Prevote in round 0 as the height opens, and send the proof unasked | 22 of 63 | 443, 771 |
| **Open with a separate bug, prevote as the first correct member does, and prove only when asked** | 30 of 48 | 613, 913 |

We guessed that being early would be the stronger attack. It is weaker: the victims then name the bug in their own first prevote, everyone fetches it, and
round 1 agrees. Neither version splits every round, since the traitors cannot see votes before the network delivers them.

Against certificates of confirmation the same scenario gave 161 and 354 ms to confirm, and 586 and 5,732 ms to order. The worst was the first height, whose ten first
leaders were the traitors. In `all-at-once-straddled` the traitors take over the next leaders 100 ms before each outbreak and stop 3 s after it, so its times to the log mostly show when they stopped.

## What the rig's time goes on

With 40,000 hosts on 60 machines, one machine needed 2.7 s from its start until it had written its hosts' files. Judging a synthetic history of 40,000 hosts (1.2 million lines) took
about 10 s, most of it parsing, which now uses every core. The first machine (place 0) replays the liars' true bugs before the run starts; it used to do so while the scenario's clock ran.
