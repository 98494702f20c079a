# Leaves only listen

Spare copies come from the next branch of the tree, together with the parent's, so a leaf usually sends nothing and is woken once. A host's repair counts no time in which the host itself waited for a core.
That replaces the allowance, the pause of up to 1.5 s between repairs, and the wariness that made most hosts flood six neighbours.

## The problem

A traced leaf on a crowded machine got eight copies of one certificate. There were four causes, and only the first is about timers.

1. The waves of grafts and the first poll were due at fixed times, so a host that woke 300 ms late took them all in one turn. [The pause](crowded-machines.md) hid that, and also slowed the repairs that were needed.
2. Any graft, and any pull, made both hosts flood six neighbours for 30 s. With 1% loss or a few dead hosts, that was everybody.
3. A second late pulse made all the grafts of a wave last for 5 s.
4. A host that had pulled two blocks told all 16 neighbours its height, and they pulled too. In one second of a simulated burst among 50,000 hosts, that was 410,000 messages.

## What replaced them

| Question | Rule |
|---|---|
| When is a peer late? | The clock of every repair stands still while a timer is late. The first step also waits as long again, up to 400 ms, for the parent's turn |
| Who sends spare copies? | Each branch, to the next branch and its leaves. It sends to four such groups for 30 s after a child has asked for a pulse that it had long since sent, which lateness cannot cause |
| What does a late pulse cost? | A request to the parent and one uncle, and then to four more. Each is good for one pulse. A branch asks 80 ms before its leaves would |
| What does a dead parent cost? | One foster parent, after it has outrun the parent twice. The host renews that while it is awake for a pulse anyway |
| What if relays fall silent at an outbreak? | As before, a leaf with no copy from its parent floods 16, and they flood six. It now holds for that one message |

## What it gained

These are counts in virtual time. `crowded.rs` in the host's tests has 333 hosts on one core, for three lone signatures in 9 s. A branch goes first there, as in the agent. This is the first commit of the change, by itself.

| A turn takes, µs | 1 | 600 | 1,200 | 2,000 |
|---|---|---|---|---|
| Messages to a host, with none down | 37.3 | 37.3 | 37.5 | 37.7 |
| ... with a tenth down | 36.7 | 36.7 | 36.9 | 36.8 |

The old code ran only with one plain queue for the core. In the first column, where that makes no difference, it had 36.3 and 59.2.

**It depends on branches going first.** With one plain queue for the core, messages still rose to 47 at 600 µs and 83 at 2,000, as against 52 and 77 before. The last host then took 1.4 s at 2,000 µs, as against 1.0, because the old flood let leaves overtake their branch.

`cordon-sim globe --hosts 50000 --ring --signatures 100 --seed 1` has 340 ms between the farthest sites, 1% loss and 5% down, and a core for each host. Each column is one run.

| | Before | With this and [two checks](two-checks.md) |
|---|---|---|
| Last host of a lone bug, four times, ms | 257 to 269 | 256 to 273 |
| Vouchers that hosts send for one | 377,000 to 391,000 | 258,000 to 261,000 |
| Pulses in an idle second, where 95,000 are needed | 120,000 to 156,000 | 101,000 to 102,000 |
| Grafts in an idle second | 4,000 to 9,500 | 3,500 to 4,100 |
| Last host of 32 bugs in a second, ms | 733 | 674 |
| ... with traitors, junk and 30% bad relays | 536 | **907** |
| ... when half of the hosts fall silent | 980 | **1,187** |

**The last two rows got worse,** and are still within their 2 s. Under that attack 99.9% of the hosts took 494 ms, against 535, and a few probably waited for a pulse, since fewer copies reach a host whose branches all lie. The old code ran those two trials by themselves.
Loss alone explains 1,900 of the grafts, since each lost pulse is asked of two peers. In all, one pulse in fifty draws a request, so round trips of 340 ms hardly look like lateness. We did not run 500,000 simulated hosts again.
Half of the simulator's pulses are sealed, since it delivers a member's two forms in either order. That was so before, and a network that keeps their order does not do it.

## Options

| Option | Why not |
|---|---|
| Add the pause to the wait before a flood widens | Reasoned. It leaves the wariness, which needs no lateness at all |
| Have each branch also send every pulse to the next | Reasoned. It costs 6% more idle wake-ups, and pulses of different members need more ends of chains |
| A fixed two or three spare copies | Reasoned. With loss, 140 or 8 hosts of 500,000 would wait for the next pulse |
| Measure the wait by the socket's timestamps | Not needed. A late timer says the same, and costs no system call |

## What we had not foreseen

**The standing grafts also served hosts that had missed a handover,** whose tree is out of date. Two tests of looking ahead failed. Such a host now asks all its nearby hosts to foster it, and each gives it any certificate of the last 2 s.

`testing/bench/load/rolling.py` upgraded 216 hosts from 0.3.0 to 816a1960 on four loaded cores, and both programs' audits passed. The slowest old host enforced a bug after 658 ms once new hosts ran, and the slowest new one after 530.
