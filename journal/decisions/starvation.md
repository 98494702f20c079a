# A starved host does less

Each host measures how long its engine waits for a core. If that stays over 100 ms, the host is *starved*: it puts off its timeouts, and begins less work. No message says that a host is starved, so liars have none to forge.

## The problem

[Overload nearly stopped confirmation](../bugs/starved-members.md). We counted each kind of input and its processor time, while `goodput.py` offered 150 bugs a second to 200 hosts on four cores.
Each member still replayed 12 to 15 candidates a second, as at the peak. But its turns took 0.7 to 1 s, while its timers allowed for a lag of 50 ms. The log stood still for 15 s.
The fleet read about 6,000 claims, 6,500 `Ask`s and 7,500 `Busy`s a second, all drawn by timeouts whose answers were waiting for a core.

## The design

One stall still counts as 50 ms at most. Each further slow turn can quadruple the lag, up to 1 s, and two seconds of rest undo that.

| Who | What it does as its lag grows |
|---|---|
| A member | Repeats less often, sends heartbeats up to 250 ms further apart, and lengthens each round's timeouts |
| A starved submitter | Puts off each timeout by eight times the excess. It seeks no more witnesses until those at work have had twice that |
| A starved host with an unconfirmed bug | Answers detectors with 429 before it replays their inputs, so a retry costs no replay. A bug counts for 10 s at most, and a storm's only once it is overdue |
| A starved witness or aggregator | Replays one input at a time in each lane, and rests for the excess after each |
| Any starved host | Runs replays for peers below its engine's priority, and pauses longer after junk |

Nothing that was accepted is dropped. A host with no bug of its own refuses none, and a server's report is never refused for this.

## What each part gained

Each cell is the bugs confirmed in a second, when offered 150, on four cores of a busy machine. Offered 15, the fleet confirmed 12 or 13. The rows ran in turn, and the branch `starve-trial` has the switches and counters.

| | Three runs |
|---|---|
| Before | 3, 5, 1 |
| **The design** | 13, 10, 13 |
| The trial, which also refuses after a replay | 0, 15, 12 |
| ... without any refusal | 12, 8, 11 |
| ... without the submitter's longer waits | 12, 10, 1 |
| ... without the witness's limit and rest | 12, 10, 7 |
| ... without the lower priorities | 10, 11, 14 |

No one part is most of the gain, and the differences between them are within the noise. We did not examine the runs that gave 0 and 1, nor measure the rounds' timeouts or the pause after junk alone.

These are three runs each, in turn, on four cores of an idle machine. The aim of 90% of the peak held in one.

| Offered | 20 | 35 | 250 | ... its datagrams a second | ... and its backlog ends after |
|---|---|---|---|---|---|
| aa2868e5 | 6, 16, 18 | 10, 15, 13 | 0, 2, 1 | 45,000 to 49,000 | Over 61 s |
| a69de380 | 15, 16, 12 | 10, 16, 15 | 15, 10, 10 | 32,000 to 35,000 | 16 to 24 s. The next bug then took 71 to 88 ms |

In `admission/starvation.rs`, only the members are slow. Each cell is the worst of six outbreaks after a cut, in virtual time.

| Messages that a member reads each second | Lag counts as 50 ms at most | As 1 s at most | ... and heartbeats slow down too |
|---|---|---|---|
| 600 | 0.36 s | 0.12 s | |
| 400 | 14.8 s, and rising | 5.9 s | 1.0 s, and 0.17 s from the third |
| 300 | | 25 s | 13 s |

`outside.py` ran 480 hosts on four cores. These are the times to confirm the twelve outbreaks that began after its last cut.

| | Each run |
|---|---|
| Before | 4.6 to 15.2 s; 32 to 54 s; 37 to 57 s |
| **The design** | 0.5 to 2.7 s; 1.7 to 5.3 s; **a third run stalled** |
| The trial, without the longer pause after junk | 2.0 to 4.3 s |
| The trial, with half the waits, and witnesses at their old priority | 5.1 to 8.3 s |

The run that stalled logged one entry in the 25 s after the cut, and 17 more in the next 11 s. We ended it after 140 s, with no result. It had no counters, and we do not know what else shared its cores.

**The price.** Just above capacity, more detectors get 429: about 50 of 180, where two of three earlier runs had 19 and 25. We saw no price with 2,000 hosts on 32 idle cores. In three runs each of aa2868e5 and a69de380, a lone bug's median confirmation took 92 to 96 and 91 to 97 ms. The worst of `thirty-bugs` took 1,031 to 1,114 and 814 to 1,181 ms.
A host that is starved while its peers are not takes up to 7 s longer to get past lying aggregators, and 14 s more to search for witnesses.

## Not kept, or not built

| Option | Why not |
|---|---|
| A starved member gives no leave to recruit while replays wait | Liars with real bugs could keep it so, and a lone detector behind lying aggregators would never get leave |
| Refuse a detection after its replay too | A server cannot send its report again |
| A witness rests twice as long | The members ran short of candidates, and `Ask`s rose to 5,400 a second |
| The pulse says that the committee is busy | It would also calm hosts that have cores to spare while the members have none. But liars with real bugs could keep it on. Not built |
| Drop stale datagrams unread | A claim took 5 µs of a member's step, and 4,800 a second took 4% of the members' engines, apart from reading them. Not built |
