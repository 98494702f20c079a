# Liars that fit this protocol, and what they broke

Our test traitors each wrap a real, honest host, use its keys and change what it sends, so no lying code ships in the product.
Each kind of lie is adapted to this protocol, because a textbook attack by a leader does nothing to a round that has no leader.
These liars found several real faults, and the worst was that banning a host for lying could stop its later, true detections from ever being confirmed.

**The problem.** The attacks that scenarios name are those of a PBFT leader: stall, censor, propose to
half of the members. Most of our rounds have no leader, so taken literally those attacks would do nothing, and every run
would pass. Junk reports have the same trap: a liar that picks its accomplices at random ranks last.

| Option | Why not |
|---|---|
| Drop and delay packets at the socket | Such a liar cannot seal a second vote, or see which batch a ballot names |
| Branches inside the honest code | They would ship |
| **A wrapper around an honest host, with its keys** | Chosen. The host keeps the liar up to date, and the simulator runs the same liars |

Each attack was given a way to harm a leaderless round (`testing/liars/src/traitor/votes.rs`).
Colluders take the best-ranked liars on their own witness list, and forgers the best-ranked hosts of
all. Traitors share secret prevotes by message, not by file, so that they work across machines.

## What they found

All on real processes, 300 or 400 hosts, on a machine at a load of 70 to 500 on 32 cores. Trust the
counts more than the times.

| Attack | Before | Change | After |
|---|---|---|---|
| The flood moves round the fleet, so detectors are former liars (`junk/reformed`) | 19 of 37 detections **never** confirmed | See below | 39 of 39, the worst in 359 ms |
| Traitors name an invented bug one after another, and each restarts the wait for proofs (`traitors/fake`) | Median 960 ms, 12 of 39 late | The wait counts from entering the round | Median 459 ms, none late |
| A relay answers each pull with a new claim (`relays/false-height`) | 19,721 packets a host | A peer keeps its place in the race for 30 ms | 5,905: three liars took turns |
| | | One pull a page from a peer in 500 ms | 2,856 |
| Two aggregators say "held" first (`junk/mute`, 30% liars) | 8 of 60 detections waited over 250 ms | Two aggregators that ask for the input overrule them | 3 of 60 |
| Every member's disk is wiped (`disks/committee-wiped`) | The log came back, but the audit found no evidence for 51 entries | Six hosts, chosen by the signature's hash, copy each candidate. The detector has it too, but nobody can tell who that was | The audit passes |

Found by reading, and fixed without a run to show the harm: a recorded operator's request sent again
in a victim's name drew a page of the log to the victim; 4 MB of empty lists decoded to some 200 MB;
an oversized input passed for a local failure, and so went unpunished; false polkas were checked
without limit.

## Bans were the worst of it

We took a ten-minute ban to be harmless, since it only sends a host to the back of the queue. But in
a flood the back is never reached. A detector that once lied can still get a bug submitted by its aggregators, until they
have all lied too. It first showed as one 3.6 s outlier, which we put down to the busy machine.

| Option | Why not |
|---|---|
| No bans | A forger claims the best rank with every candidate, and each costs a check |
| Keep the order of rank among the banned | Forgers are first there too |
| Short bans for every lie | Junk that is still queued renews them long after the flood has ended |
| **A lie costs a sender its trusted rank only if the sender had that rank when it lied: 4 s for each lie** | Chosen. Colluders never had that rank, and their junk gets a tenth of a core at most anyway |

Forgers are now heard again now and then, so a member first checks one seal of the eleven, chosen
privately: 48 µs against 265 µs, at best of 500.

## What is left

- With too little CPU, a member's socket is one long queue. At 50,000 reports a second and 1,500 hosts
  on about 8 cores, a true candidate waited 500 to 850 ms in it. Rank cannot help a packet that is unread.
- Five bugs at once against f traitors has little slack on a busy machine. In two passes over the eight
  `traitors/` files at a load of 100 to 190, 23 and then 7 of 312 outbreaks took over 1 s, the worst 1,709 ms.
  One binary gave `stall` medians of 365 and 135 ms a minute apart, so this needs a quiet machine.
- A conviction did not outlast a handover at first. Members who keep their seats now keep their convictions.
- Fresh forgers cost a check each. 4,000 at once is a fifth of a second by the figure above; not run.
