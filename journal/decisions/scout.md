# A search keeps its trials ready, and a scout fills the cores that a round leaves idle

Each of a search's threads owns a rewinder, and prepares its next trial while the search thinks. When a round has fewer trials than cores, a copy of the search runs ahead on the expected outcomes, and the trials that it would ask for are played too. That takes a third to a half off the rounds, and changes no evidence; a trial still costs 3 to 7 ms, and no change here made it much cheaper.

## The problem

[At 40,000 hosts](../runs/real-path-at-forty-thousand.md) the search was two thirds of the time, and short ones had become slower. We saved 84 real reports of the six examples, and timed each trial with the example `search` of `cordon-replay`. `testing/bench/search/record.py` makes such reports.

- **nginx's shortest search had 20 rounds for 54 replays,** and half of those rounds had one or two trials. A third of each trial was getting it ready, which began only when it was asked for.
- **The first rewound trial came after 30 to 90 ms.** Each of the rewinders copied all the server's data into fresh huge pages.
- **memcached has no fixed wait.** Its worst bug needs two clients, so five serial replays fail before one succeeds. Its ten threads make the supervisor's looks at `/proc` a quarter of all the work.
- **OpenSSL's worst variants cut their hello into records of 33 bytes.** To drop each read and each pair took about 290 of 540 trials, and none could go.
- **A trial has no large part.** For OpenSSL, the server's own code is about a fifth, putting memory back a quarter, and the supervisor a fifth.

## The design

- **Players** are threads that last as long as the search. All searches together use eight at once. A host that refuses one a thread ends them, and the search goes on alone.
- **The scout** is a clone of the search at the start of its stage. It is fed the rounds so far, and then guesses: a merge holds, a stand-in can be levelled, and any other trial is refused. The search only finds those replays remembered. A guess has a short budget, and is forgotten if that runs out.
- **Likely framing is tried byte by byte at once,** and the rest in large groups, which are split four or eight ways. After a conflict, single parts that were spare are tried again in groups.
- **The last step** takes eight refusals at a time, and begins with those that lost a conflict. A change then outdates few trials.
- **A binary request that was read in 16 or more pieces is overwritten first.** Its pieces and lines are tried afterwards, when most are zeroes or equal.
- **The snapshot copies its pages once,** for all its rewinders. A server whose first replay forked gets none.
- **A replay's speed is its processor time.** By real time, a crowded host would have played one trial at a time.

## Measurements

Three variants of each bug, from a seed that nothing was tuned on. 694dc24a and 959ede70 ran in turn, three times, **on four cores of a machine with a load of 200 to 550,** where they are short of processor time and not of rounds. Each pair is the median and the worst report. The times are the best and the worst of the three runs' worst.

| | Rounds before | After | Replays before: mean, most | After | Worst ms before | After |
|---|---|---|---|---|---|---|
| OpenSSL | 46, 130 | 34, 54 | 469, 1,154 | 381, 842 | 2,557 to 3,404 | 1,505 to 2,982 |
| Redis | 23, 29 | 15, 23 | 83, 184 | 93, 187 | 676 to 1,133 | 539 to 797 |
| nginx-tls | 20, 31 | 13, 24 | 73, 176 | 77, 167 | 585 to 827 | 551 to 589 |
| gearmand | 15, 30 | 9, 21 | 44, 87 | 52, 91 | 460 to 593 | 403 to 491 |
| memcached | 14, 24 | 7, 17 | 28, 56 | 37, 64 | 380 to 599 | 378 to 540 |
| dnsmasq | 16, 36 | 9, 21 | 95, 287 | 73, 120 | 277 to 315 | 105 to 112 |

The rounds before include a few whose trials were all remembered, and those after leave out a round that only waited for a guess. So the gain in depth is somewhat less than those columns say. Processor time fell by a quarter for OpenSSL and a third for dnsmasq, and rose by up to a third for memcached. The evidence had 3,766 runs of three original bytes before, and 3,767 after.

On idle cores, 694dc24a and 2a90b382 then ran `examples/run trial NAME WORK --seed 5527 --variants 7 --legitimate 5 --sites 10` in turn, three times. Each trial had eight of 32 EPYC cores, and four ran at once. A cell has the three runs, in ms from the attack until all eight hosts were armed.

| | Worst bug before | After | Best bug before | After |
|---|---|---|---|---|
| OpenSSL | 966, 947, 946 | **1,315, 970, 1,121** | 266, 300, 294 | **342, 267, 345** |
| memcached | 433, 477, 429 | 337, 318, 396 | 99, 114, 88 | 89, 81, 98 |
| nginx-tls | 394, 371, 363 | 318, 247, 298 | 227, 237, 232 | 178, 159, 170 |
| gearmand | 293, 327, 586 | 281, 263, 375 | 79, 83, 69 | 83, 84, 90 |
| Redis | 370, 346, 414 | 309, 295, 289 | 127, 146, 130 | 103, 94, 88 |
| dnsmasq | 92, 90, 104 | 54, 42, 60 | 55, 60, 53 | 45, 41, 53 |

**OpenSSL's worst bug got slower,** and we have not found why. Its three middle bugs gained, by a tenth to a quarter. Every Redis trial failed in both versions, since [one variant ends a server](../bugs/stopped-attack-ends-worker.md). 2a90b382 lacks the later dropping of lines.

| Each change by itself, on the variants for tuning | Without | With |
|---|---|---|
| Players and the scout: rounds and replays of nginx's `long-password` | 20, 54 | 11, 59 |
| The same for Redis's `long-transaction` | 25, 175 | 12, 177 |
| Fragments later: trials that drop reads, for one `long-list` | About 290 | 29, and a few for lines |
| Framing, regrouping and the last step: OpenSSL's most rewound trials, apart from that variant | 521 | 386 |
| One copy of the pages: share of nginx's work that is faults on huge pages | 5.5% | 0 |

| Slow servers, one run on eight of 20 loaded cores | Replays | Seconds |
|---|---|---|
| sshd, before and behind its login | 68 to 77, 201 to 214 | 0.9 to 1.2, 4.4 to 5.3 |
| PostgreSQL, two attacks | 187, 167 | 4.2, 6.1 |
| A recursion in 840 KB, until it is signed | | 1.0 |

## What failed, or was not built

| Option | Result |
|---|---|
| Empty a rewinder's unused stretches, and not look at their pages | Built, and taken back. Reading the page map fell from 13.5% to 10.1%, and emptying cost 4.0%. The cost is in the pages that are there |
| Enlarge the agent's table of descriptors at its start | Kept, since a prototype lost 45 to 100 ms without it, and it costs 8 KB. We could not see a gain: the first trial came after 38 to 51 ms without, and 36 to 54 with |
| Take any byte that leads to a zero for a length | Only one in twenty was needed, and searches grew by up to 60% |
| Merge all the rest again after a conflict | Reasoned. Eight extensions may want the same made-up type, and each would cost a search of prefixes |
| Join text that is read a byte at a time | Built, and taken back. A tester showed that `P` and a card number then made one word, which stayed |
| Merge the small steps by hand | Reasoned. It gives about as few rounds, and changes the evidence |
| Predict needed bytes from an instrumented replay | Not built. Each still needs its trial, and the guess from framing is right six times in ten |
| A lower bound than 2,048 parts for a checksum | Rejected. A sample would then sometimes miss a short secret. So 2,000 such bytes at 0.1 s each still take 25 s of eight cores, where 0.3.0 gave up and leaked |

## Leaks

A tester found these, with victims' requests that the fault needs only for their number, or not at all.

- **A trial that outgrew 150 ms kept its word,** as when a stand-in makes a server miss its cache. A trial on whose word a part stays now has a second. The evidence is then too slow for a witness, and nothing is signed. A stand-in that costs over a second still keeps its word.
- Rows of short words, values of only 0 and 1, and a long word behind a needed first letter stayed. They are now overwritten.
- **Dropping fragments later lost the dropping of lines,** and a line with a checksum stayed. Lines are now tried after the fragments, and so is all that comes before each fragment, if six bytes in a row have stayed. Such a request can still stay if it is no line and has over two fragments, as when it lies between needed ones. One of the tester's three cases still shows that.

## What stands in the way

[A later entry](search-on-one-core.md) has what came of these.

- **A needed byte costs four to five trials,** and two is the least. OpenSSL's worst variants need 140 to 160, so their 800 trials are 350 ms of eight cores.
- **Starting the rewinders takes about 35 ms, and checking them 30 to 50,** on these cores. A detector could keep its rewinders ready, and the sample could be played as a guess.
- **The replays that first find the fault are serial,** and the patient search repeats the hasty one's. After a second, it also starts again at a lower priority.
- **A slow server repeats its prefix.** PostgreSQL's input takes 11 to 30 ms of a replay's 85, and the rest is forking its helpers. nginx's handshake is about 3 ms of its trial's 7. Only a snapshot behind the login or the handshake would remove those. A confined replay cannot make one, so it must be a part of start-up.
