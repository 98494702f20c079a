# A late pulse on a busy machine draws no more copies

A host whose own timer fires late gives its parent and its neighbours that much more time, and a first graft lasts only for the pulse that is late. A host floods a certificate to one neighbour, and to six only if the tree has lately failed nearby.
A stall of a machine then costs no further messages, where it tripled those of the next six seconds.

**The allowance, the grafts and the three widths are [superseded](leaves-only-listen.md).**

## The problem

We captured the datagrams of 600 hosts on four shared cores, during four lone signatures. After the second, a pulse was 200 ms late everywhere, because the hosts were waiting for cores. Each host then asked its neighbours to push to it, and they did for 5 s.
A host sent 32 pulses in 4 s where it usually sends 8, and four copies of the block where it usually sends one.

## What each change gained

These are counts in virtual time, from `relaying.rs` in the host's tests, with 1,200 hosts.

| | Without | With |
|---|---|---|
| The allowance for a late timer: messages to a host in the 6 s from a stall of 300 ms. They are 17 with no stall | 57 | 18 at most |
| The short first graft: further copies that one lost pulse brings | 20, reasoned | 2 |
| The calm flood: copies of a certificate for the median host | 7, reasoned | 2 |

**The allowance** needs no message and no new input. A timer that is 5 ms late or more has waited for a core, and no peer can bring that about. The wait is then longer by twice that delay again, up to 400 ms for each pulse.
We did not use the shell's measure of lag. It counts one stall as 50 ms at most, and is known only after the turn in which the timers have fired.

**The flood has three widths.** A fixed width of two took up to 648 ms where 30% of hosts fell silent, against 94 for six. And with 1% of datagrams lost, one spare copy leaves a host in 10,000 waiting for the next pulse.

| A host floods | If |
|---|---|
| One neighbour | It has seen no failure for 30 s |
| Six | It has asked for a graft or granted one in that time, or has had a copy from a neighbour that floods all 16. In the last case it also sends the certificate that it has already passed on |
| All 16 | Its parent's copy is missing |

A flood of six makes nobody else widen, so one dead branch does not widen a whole datacenter. The test in which 30% of 4,000 hosts fall silent just before an outbreak keeps its limit of 60 ms.
Without any flood a lone signature would cost three datagrams and not four, but nothing would notice a dead branch before the next pulse.

**A certificate no longer waits for a full socket.** An ordinary host put off its timers, and with them the check of a certificate that it had read, for up to 32 turns of 64 datagrams. That check now ends the turn in which the certificate is read.

**Junk can still overflow a member's main socket.** Nothing was built for that. A backlog of 100,000 reports is 9,000 datagrams at once for each member, and its socket holds an estimated 3,600.
A larger buffer would only put a true candidate behind more junk. The kernel would have to sort doubted senders into a socket of their own.

## Shorter gaps in a burst were undone

4a7e9a4e also spaced the first twelve certificates of a burst 120 ms apart, in place of 300. `thirty-bugs` then ran with 2,000 hosts on 32 idle EPYC cores, three times in turn with 0.3.0. Times are in ms.

| | d7b9108c | 4a7e9a4e |
|---|---|---|
| Confirmed, median | 425, 412, 649 | 574, 463, 437 |
| ... worst | 1,680, 1,526, 2,286 | 1,608, 1,195, 1,417 |
| Last host, median | 693, 714, 1,239 | 1,194, 889, 938 |
| ... worst | 2,187, 1,874, 3,093 | 2,259, 1,823, 2,115 |
| Every host's log, median | 982, 944, 1,539 | 1,550, 1,204, 1,216 |
| Late outbreaks of 150 | 26, 6, 42 | 10, 4, 13 |
| Processor time, s | 967, 783, 864 | 978, 752, 763 |
| Virtual cores' wait for their host, s | 7, 2, 53 | 16, 2, 2 |

Fewer outbreaks were late, but the time from confirmation to the last host rose from about 280 ms to between 430 and 620. The cores are full in that burst, so we suspected the further certificates, and put the gap back.

Three variants with the old gap then ran in turn on the same kind of machine, by the switches of the trial commit dc182406. Neither 0.3.0 nor the short gap was among them, and the commit also has light engines and other work since 4a7e9a4e.

| | **As it is** | With the old flood, grafts and waits | Without the priority for light engines |
|---|---|---|---|
| Confirmed, median | 351, 321, 340 | 352, 335, 385 | 310, 329, 320 |
| ... worst | 1,041, 642, 910 | 937, 1,019, 765 | 1,238, 875, 941 |
| Late outbreaks of 150 | 1, 0, 0 | 0, 1, 0 | 4, 0, 0 |
| Last host, median | 494, 439, 463 | 483, 468, 545 | 523, 552, 515 |
| ... worst | 1,360, 916, 1,080 | 1,192, 1,233, 1,124 | 1,840, 1,170, 1,286 |
| Entries that were ordered late | 14, 2, 4 | 5, 14, 1 | 13, 4, 5 |

The calm flood and the allowance make no difference here that three runs can show, and light engines gain about 60 ms at the median. So the short gap was most probably the harm.
A bug is now admitted after 80 ms and confirmed after 340, so the gap is the largest part of a burst. It can shrink only once a certificate is cheaper to check.

## A light engine waits at a high priority

Those changes did not shorten the tail on a starved core. We ran six outbreaks of `all-at-once` with 330 hosts, seven seats and an eightieth of its junk. 83 hosts shared one core, of which a real-time thread took 70%.
The last hosts had their packet after 0.2 s, and waited 0.7 to 1.2 s for the core. They waited at a niceness of -5, behind detectors and restarting hosts at -15.

Raising every engine [was tried before](full-cores.md#the-higher-priority-was-undone), and shut out the threads that serve calls. Now an engine waits at -15 only while it uses under 0.5% of a core, or 10 ms more in a burst.
Each cell is the median and the worst time to the last host in one run, in ms. The builds ran in turn, on cores that compilers were also using.

| | Each run |
|---|---|
| 0.3.0 | 886, 946; 778, 1,015 |
| The changes above | 698, 1,094; 829, 1,016; and **1,128, 14,458** |
| ... and a host that is catching up waits at -5 | 568, 979; 871, 1,174; 804, 939 |
| **... or a light engine waits at -15** (chosen) | 558, 1,439; 442, 648; 447, 758 |
| ... or both | 333, 629; 407, 770; 403, 988; 509, 1,230 |

With light engines first, the last host's own wait for a core was 0.12 to 0.23 s in the runs that we looked at. Lowering the hosts that are catching up gained nothing by itself, and would put their 5 s at risk, so it was not kept.
**The price** is paid by a member on the starved core, which now shares it with each wave of engines. The slowest confirmation of a run took 304 to 1,234 ms with light engines first, and 246 to 359 without.
An entry reached the first log after its second in four of those seven runs, and in none of the others but the one below. From 8,000 hosts a member's engine is in the real-time class where that is permitted, and should not pay it. That was not measured.

The run with 14,458 ms took 12.9 s to confirm one outbreak, with its cores half idle. The shared disk was very busy just then, but the run's files were lost, so we do not know the cause. The run with 1,439 ms spent 1,234 of them on one confirmation.
