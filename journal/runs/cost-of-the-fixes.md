# What the fixes after the review cost

With no faults, the median outbreak takes 6 to 48% longer than at b254e36. A fleet in the lab takes about 70% more processor time.
Two scenarios that used to hold no longer do: `disks/committee-wiped` [is a little late](../bugs/late-after-committee-is-wiped.md), and `thirty-bugs` [now misses its deadlines by seconds](../bugs/overload-does-not-end.md), because that work fills the cores that its 2,000 hosts share.

Each run had 2,000 hosts on an otherwise idle virtual machine of 32 EPYC cores, and the two commits ran in turn. The commands were `cordon bench` and `cordon lab run testing/scenarios/NAME.toml --hosts 2000`.
A cell has the worst time to confirm and the worst time to immunity, in ms. Semicolons separate runs, and bold marks a run that broke a promise. A star marks a series in which the hypervisor kept the cores waiting for over 100 s in all.

This is the last comparison with b254e36. Later fixes, to the sandbox, the committee, intake, catching up and `cordon upgrade`, are not in it.

| Scenario | b254e36 | cfe21155 |
|---|---|---|
| `cordon bench`, the median outbreak | 50, 132; 52, 166\*; 50, 135 | 52, 140\*; 61, 188; 63, 200\* |
| `cordon bench` | 56, 172; 60, 222\*; 61, 189 | 64, 155\*; 88, 241; 119, 315\* |
| `thirty-bugs`, the median outbreak | 181, 320; 243, 492\*; 211, 369 | 377, 962\*; 338, 956; 326, 758\* |
| `thirty-bugs` | 439, 575; 788, 1,166\*; 452, 657 | **3,851, 6,549**\*; **3,022, 4,375**; **4,372, 5,560**\* |
| Processor seconds for each pair of runs | 608; 701; 687 | 1,180; 1,232; 1,153 |

The fixes from c5de2795 to 12ccaa07 were compared separately, on a busier virtual machine of 32 cores, so these times do not compare with those above. They show no further cost with no faults. `thirty-bugs` was not run again.

| Scenario | c5de2795 | 12ccaa07 |
|---|---|---|
| `cordon bench` | 266, 751; 241, 646; 141, 320 | 136, 432; 84, 305; 72, 288 |

The rest were made as the fixes came in.

| Scenario | b254e36 | 8f4cb389 |
|---|---|---|
| `cordon bench` | 53, 160; 51, 138; 55, 139 | 58, 144; 67, 163\*; 54, 139 |
| `power-cut` | 50, 141 | 64, 155 |
| `storm-at-handover` | 116, 272 | 194, 564 |
| `split-20-a-second` | 443, 566 | 565, 759\* |
| `thirty-bugs` | 384, 575; 413, 603; 424, 645 | **1,150, 1,467**; **2,077, 3,109**\*; 701, 1,066 |
| Processor seconds for each series of three | 953; 1,274; 870 | 1,428; 1,882; 1,369 |

A later comparison, of 1c89e5a1, ran only `thirty-bugs`, three times on 32 cores and three on 24. It took a median of 1,198 processor seconds for each pair of runs, against 771. An idle host took 0.23% of a core, against 0.12%.
The median outbreak on 32 cores was confirmed in 211 to 236 ms, against 188 to 207. [The worst times](../bugs/overload-does-not-end.md) are in the bug's own file.

Two earlier comparisons had only some of the fixes.

| Scenario | b254e36 | 57674edc |
|---|---|---|
| `storm` | 176, 512\* | 213, 737\* |
| `standing-backlog` | 136, 246 | 172, 473 |
| `split-20-a-second` | 268, 376 | 228, 372 |
| `costly-storms` | 139, 264 | 226, 550 |
| `storm-at-handover` | 91, 209 | 223, 637 |
| `thirty-bugs` | 749, 1,019\*; 400, 578; 366, 567 | **2,543, 2,767**\*; 526, 755; 584, 1,070 |

| Scenario | b254e36 | 6482e29a |
|---|---|---|
| `cordon bench` | 52, 149; 57, 137; 59, 177\* | 58, 162\*; 52, 135; 58, 146\* |
| `thirty-bugs` | **1,427, 1,759** | **3,346, 5,061**\* |
| `power-cut` | 56, 142 | 59, 214\* |
| `cut-off` | 57, 136 | 57, 140 |
| `storm-at-handover` | 131, 282 | 224, 442 |
| `datacenter-10000-behind` | 53, 145 | 52, 143 |
| `standing-backlog` | 227, 359\* | 321, 756\* |
| `split-20-a-second` | 176, 610\* | 556, 824\* |

`datacenter-behind` held on both of those. `power-cut-full-log` was cut short on both by the limit that we gave it.

**A test that the probes disturbed.** The probes changed the simulator's random stream, and `a_whole_gap_and_then_three_rounds...` then took 904 ms, where it allows 900. The test was left alone.
The rounds without a leader now all have round 0's timeout, and the worst of 150 fresh seeds went from 836 to 778 ms.

Each bug's own file says what its fix cost in formats, messages, disk and availability.
