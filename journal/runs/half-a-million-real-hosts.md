# 500,000 real hosts

## The questions

One machine holds about 5,000 hosts, and they all share one speed. So only a cluster can answer these:

1. Does `worldwide` work at all with real processes: 2,083 hosts to a machine, 48 sites, 340 ms and 1% loss? Where do such a machine's cores go? Twelve machines of 8 cores, with 25,000 hosts, are as crowded as the full size, so they answer that.
2. What do the changes that follow from that profile gain at 160,000 hosts, on 60 machines?
3. How long does one bug take to reach 500,000 hosts, on 240 machines, and why are the last ones last?

## The rehearsals

`worldwide` ran with `--hosts 25000` on two sets of twelve machines. A cell has the median and the worst of eight outbreaks, in ms, and each row is one run.
The first set lost 20 to 45% of its last machine's time to a hypervisor, and the second almost none. **The same program was three times slower to the last host on the first.**

| Set | Program | First host | 90% | 99% | Last host |
|---|---|---|---|---|---|
| First | 10f9e236 | 278, 415 | 691, 917 | 966, 1,986 | 2,265, 5,040 |
| | The same, with three machines being profiled | 223, 308 | 748, 979 | 1,483, 1,936 | 3,007, 4,591 |
| | The same again | 216, 254 | 552, 717 | 836, 1,382 | 1,507, 6,260 |
| | Engines in the batch class | 206, 239 | 638, 716 | 1,060, 1,083 | 2,503, 3,131 |
| | The whole lab 10 nicer | 202, 212 | 584, 602 | 846, 985 | 1,851, 1,943 |
| Second | 10f9e236's behaviour | 193, 199 | 437, 450 | 514, 539 | 605, 655 |
| | | 194, 208 | 440, 458 | 524, 674 | 638, 1,233 |
| | | 191, 200 | 425, 461 | 511, 610 | 614, 708 |
| | **A host yields after it has enforced** | 200, 219 | 431, 457 | 508, 527 | 585, 657 |
| | | 196, 206 | 404, 414 | 472, 486 | 520, 628 |
| | | 196, 209 | 426, 442 | 504, 509 | 560, 627 |
| Second, and one machine has three cores | 10f9e236's behaviour | 193, 199 | 433, 456 | 679, 785 | 846, 1,250 |
| | | 202, 215 | 496, 548 | 727, 1,324 | 1,129, 2,374 |
| | **A host yields** | 198, 204 | 431, 476 | 584, 861 | 652, 1,510 |
| | | 196, 201 | 427, 435 | 603, 681 | 664, 754 |

On the slowest machine the last host's voucher arrived after about 350 ms, and was read after 2,000. It waited behind the certificates and blocks of neighbours that enforced already.
So a host that has enforced a lone signature now waits at its usual priority for 1.5 s. The two ran in turn, as one program with a switch. **By itself that gains about 55 ms on even machines, and 190 or more beside a slow one.** It gains a host that has a machine to itself nothing.

Three guesses were wrong. The batch class, in which a waking engine does not interrupt another, changed nothing. With every engine in the real-time class the run did not end in time.
And the machines' tunnels did not wait behind the engines, since Linux gives each session a share of its own: a nicer lab left their waits as they were.

The log was late in every run, since two more rounds among members 340 ms apart take most of its second.
