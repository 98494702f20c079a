# The last few hosts

A host raises its scheduling priority while it checks the newest block, because on an overloaded machine Linux could make a few hosts wait most of a second in the middle of that check.
We tried the real-time scheduling class too, and dropped it because it was no better in the worst outbreak and needs more privilege.
The higher priority shortens the wait of the last hosts, but does not remove it on a machine that is short of CPU.

**The problem.** On a machine that was short of CPU, 99% of the hosts had a block at 1.4 s and the last at 3.3 s. We had put
that down to too little CPU, but a queue that is merely long does not end like that. The late hosts had nothing in common: they
were not detectors, or members, or just restarted.

To see it cheaply we ran `all-at-once` with 10,000 hosts on six machines of 8 cores, and left the junk at its full rate. Each machine
then has four times its share, like a slow one at 40,000. With the junk scaled down too there was no tail at all (worst 665 ms).

## What the scheduler's trace showed

Of twelve late hosts, eight had just run for 2.5 to 14 ms at a stretch, where a block takes one: the machine had stalled under them,
and the scheduler charged them for that time. Linux then made them wait, most of them in the middle of the check, until everyone
else had had as much. On a core that stays busy, that took 280 to 950 ms.

## What we tried

| | Last host minus the 99th percentile, mean of 8 outbreaks, ms | Last host: mean | Worst |
|---|---|---|---|
| As it was | 567 / 325 | 1,512 / 989 | **2,236** / 1,419 |
| **Check the newest block at a better niceness** | 129 / 196 | 912 / 1,023 | 1,106 / 1,263 |
| Check it in the real-time class, where nothing is billed | 137 / 147 | 793 / 821 | 1,253 / 1,321 |

That is `storm-at-handover` at 40,000 hosts, the three in turn, twice. The first run of the first row also had the worst machines
(39% stolen, against 16 to 26), so it flatters the others. On the six machines, where the first two ran in turn twice, the gap
between the 99th percentile and the last host of the slowest machine went from 185 ms to 119.

Real time is about 15% better on average and no better at the worst, which is the figure that the promise is about. It would also need a privilege that the
service file takes away, from a daemon that reads the network. "Try checking the newest block in the real-time class" has it, and the
next commit removes it.

We tried the two again in turn, twice, on `storm` cut to 8 outbreaks and with one machine losing 40% of its time. The worst were 1,067 and 935 ms
in real time, and 1,020 and 801 without.

**It is no cure.** Six runs of `storm-at-handover` before that trial had the better niceness too. Their worst were 1,300, 1,391, 1,605, 1,605, 1,780 and
**2,341, which is late**. That was on one machine, when the median machine had finished at 336. Nothing that we found makes up for 208 hosts to a core
on a machine that loses more than half its time.

**A hole.** At first any packet that claimed to hold the next block raised the priority. A review showed one liar making a host spend 1.9 of 5 s that way.
Now it must come from a peer whose block will be checked, and a forger is shunned for a minute.

## Less to wait behind

| Change | Why | Measured |
|---|---|---|
| A host that is polled sends its own poll early | Polls are most of an idle host's cost, and waking is most of a poll's | Idle CPU at 40,000 hosts is 0.039 to 0.050% of a core, where it was 0.051 to 0.056 on other machines |
| A block or two that only change seats are not announced | They have no deadline, and their announcements fell in the next outbreak | Not apart from the noise |
| A handover derives keys only for new neighbours, when the host is awake anyway | It woke each host three times to find that it had them all | The same |

**Polls that stay in the host's own datacenter** ("at home") were a mistake. "Poll mostly at home..." kept three in four inside the datacenter, which with early polls took idle CPU
from 0.070% of a core to 0.063 on six machines, and to 0.043 at 40,000. But a review cut a host off for 0.3 s in a datacenter of liars, in virtual time, with 2,000 seeds a row:

| Liars at home, and elsewhere | Polls anywhere: worst ms, late | Mostly at home |
|---|---|---|
| 20%, 20% | 2,600, 0 | 2,670, 0 |
| 90%, none | 2,140, 0 | 7,700, **13** |
| All, 20% | 3,630, 0 | 16,690, **142** |
| 50%, 50% | 6,490, **4** | 7,270, **9** |

A worm that takes one datacenter creates just that situation, so "Poll the whole fleet again..." removes it. For the same reason we do not poll every 1.5 s,
which might meet the idle aim of 0.03%: a host that was cut off too briefly to notice has only its polls. The last row shows that with half the fleet
lying, once a second is already too seldom.
