# The minimiser searches in parallel rounds, and ends by trying all that stayed

Each round tries many groups of parts at once, and splits those that the fault needs. The last step tries every part that stayed against the evidence as it leaves. No limit on counts or time lets a part leave untried, except [up to three bytes in a row of a long request](bound-on-trials.md).

## The problem

A detector took 0.45 to 4.5 s to make evidence for Redis or OpenSSL, and the minimiser was 77 to 97% of the time from attack to armed. Its sweep was serial: each trial depended on the last, and guessing ahead wasted most of three cores. It also leaked. To end in time it gave up after 64 needed words, 128 binary replays or 32 needed bytes in a row. And it never tried a part again, so a password stayed if its user's name came later.

## The design

- **A round** has one trial for each group, against the same draft. Refused groups are split two, four or eight ways. The groups that were taken are merged, and the next round assumes that the merge holds while its first trial checks that. If it fails, a search of eight prefixes at a time keeps as many as it can.
- **No round depends on the number of cores.** The evidence is the same on any host, and a second search finds its trials remembered.
- **The last step** repeats each refusal that is older than the draft's last change, until a round changes nothing.
- **Some parts need no trial,** because they tell nothing more. A number that is the next line's length is one. A binary run that copies an earlier one is tried together with it. Copies count at only eight distances, since an attacker who could fill the input with needed guesses would otherwise keep any secret that was made of them.
- **Stand-ins are levelled.** A byte first becomes 0, 1 or `0`, whichever is nearest below it, and that gave away 0.7 bits of each random byte. Each stretch of them is then made all zeroes, or failing that all `0`. A made-up number likewise gets a letter first, unless the fault needs a number.
- **A fault that the latest evidence trips too** takes that evidence, unless it is an overrun. One use after free trips up to eleven names.
- **A trial gets one and a half times a witness's budget,** or four times what the draft took if that is more. A slower one could not become evidence. Long reads of one or two repeated bytes are not tried at all, if a witness would have time to spare.

## Options

| Option | Result |
|---|---|
| Keep the sweep, and guess ahead | The old design. Three guesses gave 1.8 times the speed, and five no more |
| Give each core a share of the places | A prototype. Five workers kept 3.3 cores busy, since needed bytes cluster. Rounds share out single trials instead |
| Merge in a step of its own | Reasoned: it doubles the rounds, and 200 ms has room for only about 40 |
| One stand-in for every byte | Reasoned. With zero, a string that must have no NUL costs a trial for each byte. With a letter, a count grows, and the replay may outgrow a witness's budget. Levelling costs 1 to 35 trials |
| Letters first for every word | Reasoned: a flood of 10,000 numbers that must be numbers would cost 10,000 trials |
| Copies at any distance, or any repeated four bytes | Rejected for the leak above |
| Count a distance from its first four equal bytes, and not from eight such matches | Built, and taken back. It saved 4% of OpenSSL's trials. But an attacker whose own bytes never repeat would then have the eight distances fall just where a guess had matched a secret |
| Join a request's binary reads into one before dropping any | Rejected: a spare message with a checksum could then be neither dropped nor overwritten. They are only played as one |
| Repeat a trial on other machines only to call it clean | Built first. A Redis trial had been four replays |

## Measurements

Milliseconds to minimise a real detector's recording, on four cores, with four variants of each planted bug from a seed that nothing was tuned on. Each is from one run. **The machine's load average was 100 to 900 on 32 cores, and other work ran on those four,** so the same run varied twofold. The counts of replays do not vary so. "Before" already has the last option above, and its builds have the older replay library.

| Server | Before: median, worst | After | Replays before: mean, most | After |
|---|---|---|---|---|
| OpenSSL | 1,383, 5,249 | 377, 1,011 | 282, 621 | 305, 585 |
| Redis | 873, 2,548 | 156, 554 | 95, 222 | 85, 194 |
| nginx-tls | 286, 609 | 243, 394 | 45, 115 | 73, 139 |
| gearmand | 86, 765 | 112, 352 | 35, 128 | 46, 87 |
| memcached | 106, 327 | 155, 329 | 15, 30 | 28, 55 |
| dnsmasq | 48, 62 | 60, 92 | 32, 45 | 53, 95 |

"After" had the lower load. A run of nearly the same code, in turn with "before", gave 452 and 1,262 for OpenSSL, 377 and 1,048 for Redis, and 368 and 594 for nginx-tls.

| Each change by itself | Without | With |
|---|---|---|
| Rounds, in ordinary forks: OpenSSL's median on the variants for tuning | 1,033 | 812 |
| The same for Redis | 332 | 172 |
| Rewinding: one OpenSSL variant of about 390 trials, twice | 1,361 and 1,188 | 819 and 771 |
| The budget and the padding: a recursion in 840 KB | 11,766, and 8,386 before rounds | 253 |
| Everything, for rsync's null pointer and overrun, which cannot rewind | 2,857 and 2,542 | 1,948 and 1,598 |

We also counted the runs of three original bytes that were left in all 112 pieces of evidence: 3,964 before, and 3,777 after. Three had a few more than before. Those were Redis's framing, and the number of a TLS group that must be equal in two places.

From the attack until seven other hosts' servers were armed, the worst bug took 909 ms for Redis, 1,934 for OpenSSL, 589 for gearmand, 566 for memcached and 148 for dnsmasq. That was one run of release builds, with the whole fleet on the same four busy cores. **The target of 300 ms is not met there, and we had no idle cores.**

### At 40,000 hosts, nginx got slower

Milliseconds until the evidence was ready, on eight cores that the detector shared with 278 hosts. Each cell has the median and the worst of that server's bugs, for two seeds.

| | 0.3.0 | e362cf47 |
|---|---|---|
| OpenSSL | 1,783 and 14,158; 1,471 and 9,182 | 492 and 1,174; 370 and 3,105 |
| Redis | 456 and 1,412; 1,365 and 2,295 | 209 and 387; 195 and 405 |
| nginx-tls | 180 and 839; 154 and 481 | **344 and 880; 445 and 532** |

We see four causes, and did not measure them apart there. nginx's searches have 60% more replays, for the last step, the levelling and the check in ordinary forks. A replay now has a real handshake, which took it from 9.1 to 12.3 ms. That commit played a search's first 24 trials in ordinary forks, which is a third of nginx's; a search with many words now forks its rewinders at once. And a round waits for its slowest trial on those crowded cores. The next step is to put the small steps for text into the same rounds.

## What stands in the way

[The scout's entry](scout.md) has what came of these.

- OpenSSL's worst variants need 500 to 600 trials of about 4 ms, and no part of a trial is over an eighth of it. On eight cores that is 300 ms by itself. In one search, a quarter of the trials followed merges that failed, as when two extensions get the same made-up type. To merge the rest again at once, and not try each anew, is the next step.
- A search has 20 to 40 rounds, and each waits for its slowest trial. On a busy host that is a time slice, and not a replay.
- rsync reads its greeting a byte at a time, and each byte is tried as a read and again as a byte: 300 trials for 60 bytes. It also forks, so it cannot rewind. PostgreSQL was not measured.

## A futile report no longer mutes its bug

The server dropped a name's reports during its search, and for three times as long afterwards. Now the sidecar marks a report as taken once its last client has been tried, and the server may report that name again. The agent tries each new report's last client, and holds back only its long search. A test of the sidecar checks the first half. The trial that found this can no longer run, since its first attack is now reproduced.

## What we guessed wrong

- We expected rounds to need more trials than the sweep, because of the last step. For OpenSSL and Redis they need about as many, since the guesses are gone and copies go together. For short searches they do need more, up to twice as many, so those are no faster.
- The first version took a printable length byte for part of the name behind it. gearmand's function name then differed from its copy in a line of text, and stayed, after 150 trials. It stayed in 0.3.0 too.
- A spare TLS hello stayed in one variant of the fresh seed, where the sweep had dropped it. It was needed only by a record that a later, optional step removed. Dropping now begins again after that step. Only the comparison with the old evidence showed this.
- Parallel trials drop fewer lines than serial ones, which see each other's results. That step now repeats.

## The cost

An attack that needs between 64 and 2,048 parts is slower than before if its server is slow, since the old search gave up on it and leaked. 600 words behind a checksum, at 10 ms of work each, took 10 s to be signed with an unoptimised build on the loaded machine.
