# The history of the audit's runs

[The promises page](../../docs/promises.md) gives the present status of each promise, and every earlier result of the independent audit is kept here.
This file holds the results from that page as it stood at commit 105d893, including the runs that missed a deadline or broke a check.
When a newer run replaces a result on that page, append the old result to this file.

Words such as "last" refer to the time of each run. A "case" is a candidate signature's input with its f+1 reports, which becomes the signature's evidence.
A number in parentheses, such as (8), refers to the list under [What is not kept](#what-is-not-kept).

## The first version's last run

The results are from `full --seconds 300 --seed 7`, run once at d853f66 (*Mend five ways for traitors to spoil the lot*), on 32 cores:
the load was 0.3 a core, and 0.4 at worst. **All 20 checks held in all seven fleets.** Those were 16 hosts with 4 seats and 1% loss,
72 with 31, 48 with 13 and large inputs, and four of 30 with 7: one plain, one that loses more than f disks, one whose blocks are spaced, and one
harmed at handovers. They made 11,291 signatures and 286 handovers, and had 542,000 calls. 30 faults began during a handover. No block took more than three rounds, so none had a leader.

A longer run, on earlier code, broke `evidence_kept` once (8), and runs on a busy machine have missed deadlines (1).

| Promise | Source | Check | Last result |
|---|---|---|---|
| Nothing is installed without 2f+1 seals of the committee that the log draws; commands carry an operator's | Requirements, protocol.md | `certified` | Held |
| Each signature is for a true exploit that was detected, once. Every case that any host gives has f+1 reports from outside the committee | Requirements, protocol.md | `verified` | Held |
| One gap-free log, and one committee an epoch, at every host and through every partition | Requirements | `one_log` | Held |
| A saved entry never changes or vanishes. A host with any disk catches up before it is ready or allows | Requirements, operating.md | `durable` | Held |
| A vote is on the disk before it is sealed, so a certified block is on 2f+1 disks | Requirements, safety.md | `synced_first` | Held. Only real power cuts test the sync: see below |
| A host refuses to start on a log that someone with its `disk.key` has forged | operating.md, protocol.md | `forgery_refused` | Held |
| ... or on a store that a newer version wrote | operating.md | `newer_refused` | Held |
| Each case is given by every member, all who sat when it was certified, and its evidence replicas. `cordon audit` passes | protocol.md, threat model | `evidence_kept` | Held: 387,407 copies were verified, and no case was lost (8) |
| An ordinary host is given only the cases that it keeps | protocol.md | `evidence_private` | Held |
| A term key is erased once its last committee has handed over | safety.md, threat model | `keys_erased` | Held |
| A host that has a signature blocks variants that no reporter saw | signatures.md | `variants_blocked` | Held |
| No legitimate request is blocked or reported, whatever ordinary hosts say. Nor is a tolerated fault, or a harmless request over budget | Requirements, signatures.md | `no_false_block` | Held, for 207,736 |
| A revocation that returned is saved, lifts the signature, and keeps it out | operating.md | `revocation` | Held for 185, with one exemption (5) |
| Each call gets a documented answer, busy with `Retry-After` included; no host dies | Requirements, API | `explicit_busy` | Held |
| An accepted detection survives a kill or a pause of the committee, and is confirmed with no one sending it again | API, operating.md | `progress` | Held |
| Confirmed within 1 s, from a single reporter | Requirements | `confirmed_in_1s` | Held in 3,013 outbreaks; worst **0.97 s**, for a large input just after a third of the hosts died, and 0.72 with blocks spaced. Not on a busy machine (1) |
| On every healthy host within 2 s | Requirements | `installed_in_2s` | Held; worst 0.97 s (1) |
| A host that returns is current within 5 s | Requirements | `caught_up_in_5s` | Held in 2,110 returns; worst 3.44 s (1) |
| A healthy host answers within 10 s | lab.md | `answered_in_10s` | Held |

Those figures are from before hosts enforced ahead of the log. The next section has the later runs.

### Confirmation before ordering, upgrades and draws

| Promise | Source | Check |
|---|---|---|
| A certificate of confirmation has 2f+1 seals of the committee that sat at its height, for signatures that were open there | Requirements, protocol.md | `confirmed_soundly` |
| No host enforces a signature before it has such a certificate, or on a forged one or a retired committee's | Requirements, safety.md | `confirmed_first` |
| Each certificate includes the earlier ones of its committee, less what the log has ordered | safety.md | `lists_grow` |
| A member syncs the case before it seals | safety.md | `cases_synced` |
| Whatever was confirmed reaches the log: through power cuts in a large block, lost disks and handovers, and on the next build if an upgrade overtook it | safety.md, operating.md | `reaches_the_log`, `progress` |
| Only a revocation lifts it. A host that restarts is ready only with what its own disk or a quorum had | safety.md | `never_lifted` |
| The gaps that safety.md admits close by themselves. The audit allows 5 s | safety.md | `gaps_close` |
| A host that returns enforces it within 5 s, though the log stands still | Requirements | `enforced_in_5s` |
| An old certificate brings nothing back, after a revocation or after `cordon allow` | safety.md | `nothing_returns` |
| `status` lists it and says `STALLED`, `explain` gives its fault, reporters and signers, `audit` counts it and passes, and `revoke` finds it | operating.md | `commands_agree` |
| An upgrade keeps every signature and every revocation | operating.md | `upgrades_carry`, `variants_blocked` |
| A revocation that returned holds on every later build, even if it raced the upgrade or was given before the signature had an entry | operating.md | `stays_revoked` |
| Whoever is cut off, all who sit come from one draw's 4f+2 candidates, and a term has two draws at most | safety.md, threat model | `seats_bounded`, `one_log` |
| Cuts cause no draw before its time. A rotation that is given up is reported, and `cordon rotate` mends it | safety.md, operating.md | `draws_paced`, `progress` |
| Some host has the entry within 1 s, and every healthy host within 2 s, unless the relay holds the log up. Traitors who spend true bugs may delay this, but the audit has none | Requirements | `ordered_in_1s`, `logged_in_2s` |

The last runs were at 5cbe563 (*Simulator: wait for idle detectors and ready hosts at once*), on twelve cores of a busy machine. **Every check of safety and progress
held in all six.** So did `enforced_in_5s` and `gaps_close`. **The deadlines held in one**, and have not been measured on an idle machine.

| Fleet, and seconds of faults asked for | Load a core | Outbreaks | Confirmed late | Reached a host late | Returns late | Worst, in s |
|---|---|---|---|---|---|---|
| 16 hosts, 1% loss, 90 | 2.2 | 125 | 0 | 0 | 0 | 0.28, 0.33, 0.43 |
| 12 hosts, `--races`, 90 | 2.2 | 66 | **6** | **1** | 0 | **2.08, 2.39**, 3.24 |
| 16 hosts, 1% loss, 120 | 6.8 | 185 | **21** | **9** | 0 | **2.94, 3.14**, 1.27 |
| 30 hosts, `--at-handover`, 120 | 6.8 | 130 | **20** | **17** | 0 | **3.48, 4.87**, 2.66 |
| 12 hosts, `--races`, 120 | 6.6 | 28 | 0 | 0 | **7** | 0.76, 0.92, **7.22** |
| 24 hosts, 1% loss, `--races`, 120 | 6.6 | 86 | **27** | **27** | 0 | **8.42, 10.83**, 3.68 |

- **An upgrade lifts a signature that it overtakes**, as safety.md admits. In one run of 200 s that let 27 probes through, for at most 0.3 s. They used `?report=false`, so none was held.
- **A flood can crawl on a starved machine.** At a load of 4 to 7, confirming 300 inputs of 60 KB, or 600 small ones, took over two minutes. At 2.2 each episode took 16 s or less.
  The relay was starved too, so how much of that is Cordon's is not known.
- **One run of 72 hosts with 31 seats broke `progress`**, at a load of 3 to 11. With the log held for five minutes, a wiped member had copied only 773 of 777 cases after two minutes. That is unexplained.
- **The checks find real bugs.** Seven of the patches in `testing/sim/planted` were built into the agent, and the faults of `short` with `--races` found each.
  One, `ready-without-certificate`, was missed until a race was added for it.

A deadline is excused only while more than f members or the reporter are down, cut off or catching up, and from the
start of a flood (1,100 bugs at one host) until 5 s after it. `complete` fails a run that tested nothing.
Evidence is checked at the end, once copying has finished or has stood still for 20 s. A case may be gone only if more than f members
lost their disks at once, all its signers had lost theirs, and its evidence replicas had not had ten seconds to copy it.

### Every long run since freshness certificates and the flood

Those whose worst load is over 1 shared their machine with compilers and simulators. They are in order, each of the code of its day.
Safety and progress held in all, but for the evidence in the second run of 480 s (8), as in three runs of the separate-machines mode on loopback addresses, whose deadlines were not checked.

| Run | Load a core: median, worst | Outbreaks | Confirmed late | Reached a host late | Returns late | Worst, in s |
|---|---|---|---|---|---|---|
| `full`, 240 s, four fleets | 0.9, 1.5 | 1,394 | **2** | 0 | 0 | **1.33**, 1.52, 3.33 |
| `full`, 300 s | 1.1, 1.9 | 2,088 | 0 | 0 | 0 | 0.64, 0.80, 3.25 |
| 40 hosts with 13 seats, 2% loss, `--beyond`, 420 s | 1.2, 1.9 | 564 | 0 | 0 | 0 | 0.49, 0.51, 3.33 |
| `full`, 480 s | 1.2, 2.8 | 3,431 | **127** | **92** | **34** | **9.0, 17.3, 12.9** |
| `full`, 600 s | 5.5, 6.6 | 4,043 | **683** | **578** | **70** | **never, never, 12.8** |
| Four machines with power cuts, 270 s | 0.7, 8.7 | 438 | 0 | 0 | 0 | 0.25, 0.29, 1.12 |
| `full`, 600 s | 0.3, 0.6 | 4,240 | 0 | 0 | 0 | 0.79, 1.05, 3.51 |
| `full`, 200 s, twice | 0.2, 0.4 | 2,918 | 0 | 0 | 0 | 0.69, 0.92, 3.36 |
| `full`, 200 s, with patience for slow witnesses | 0.3, 0.5 | 1,461 | 0 | 0 | 0 | 0.70, 0.71, 3.25 |
| `full`, 120 s | 0.2, 0.4 | 852 | 0 | 0 | 0 | 0.60, 0.61, 3.25 |
| `full`, 240 s, six fleets | 1.6, 3.0 | 2,120 | **67** | **38** | **9** | **4.6, 19.0, 7.2** |
| `--at-handover`, 120 s | 2.6, 3.0 | 195 | **5** | **4** | 0 | **3.0, 3.4**, 1.01 |
| `--at-handover` beside `--large`, 360 s | 0.9, 1.2 | 1,082 | 0 | 0 | 0 | 0.59, 0.69, 3.34 |
| `--large`, 200 s | 1.3, 1.4 | 295 | 0 | 0 | 0 | 0.52, 0.62, 1.01 |
| `full`, 480 s, which broke `evidence_kept` | 0.5, 0.7 | 4,902 | 0 | 0 | 0 | 0.77, 0.92, 3.37 |
| `full`, 120 s; the checker itself stalled for up to 2.2 s | 0.8, 1.7 | 1,210 | **35** | **26** | 0 | **7.9, 8.2**, 3.12 |
| `full`, 120 s, after the last change to the sandbox | 0.5, 0.6 | 1,288 | 0 | 0 | 0 | 0.60, 0.61, 3.27 |
| `full`, 300 s | 0.3, 0.4 | 3,027 | 0 | 0 | 0 | 0.63, 0.73, 3.28 |
| `full`, 120 s, and `--beyond`, 330 s: trials of the stricter checker | 1.8, 2.4 | | not checked | not checked | not checked | |
| `full`, 300 s, with the stricter checker | 0.6, 0.9 | 3,075 | 0 | 0 | 0 | 0.63, 0.74, 3.38 |
| `full`, 300 s | 0.2, 0.5 | 3,045 | 0 | 0 | 0 | 0.72, 0.73, 3.49 |
| `full`, 300 s, with a change to spacing that was removed. Four cases were lost, 5 s after a flood, with the whole committee's disks | 0.4, 0.5 | 3,019 | 0 | 0 | 0 | 0.61, 0.61, 3.37 |
| `full`, 300 s: the table above | 0.3, 0.4 | 3,013 | 0 | 0 | 0 | 0.97, 0.97, 3.44 |

At a load of 5.5 the slowest confirmation took 27 s, and one detection was lost with its reporter's disk after 2 s of waiting. That run
also failed `explicit_busy`: seven paused hosts got SIGHUP, in the second in which the shell that had started it ended.
With the runs on earlier code, the audit has run for about three and a half hours.

### What is not kept

1. **Deadlines need spare cores.** With more than about 1.5 runnable threads a core the fleet of 72 falls seconds behind, and the
   small ones miss now and then. The checker and its relay starve too, so how much of that is Cordon's is not known. The same
   seed that was late 127 times kept every deadline on the quiet machine, though on later code. The two misses in the first run are unexplained.
2. **Ten traitors who spend true bugs on every round** can delay the log by about 8 s, though not protection. The deadlines break for inputs of megabytes, and behind hundreds of true bugs: see
   [the threat model](../../docs/threat-model.md#what-is-not-defended). At 40,000 hosts they held, **except while most hosts caught up on 10,000 signatures at once**: see [benchmarks.md](benchmark-history.md#confirming-first).
3. **Catching up 10,000 certificates can take 5.3 s**, in virtual time, if every near peer drips true blocks at the right pace.
   And with half the fleet lying, a host that missed a block in a very short cut took 4.9 to 6.5 s to hear of it in 4 trials of 2,000.
4. **A host believes its own notes.** Whoever has held its `disk.key` cannot plant a block, but can forge a member's record of its votes.
   `keygen --renew` keeps that key. After a break-in, empty `data` and make every key anew.
5. A host that comes back on an old disk blocks by a revoked signature until it has caught up. The API allows that.
   And an outgoing member that restarts, and has not heard of its handover, may vote on that block again, though the next committee has saved more. It is not ready then.
6. **A guard reports faults by itself.** Once a service has a signature, a legitimate request that trips a real fault, other than a short over-read,
   is reported and blocked unless `benign/` has an example of it.
7. **One bug can need two detections**, and a real overrun that AddressSanitizer passes can be blocked: see [signatures.md](../../docs/signatures.md).
8. **`cordon audit` once found no case for an entry**, of 18,317, which another host still had. A host whose store was damaged
   lost sight of its cases, and never fetched them again. **That bug is fixed, but was not proved to be the cause of this miss**, whose record
   was not kept. A member that went from 30 cases to 10 now has 30. The runs since then held, the last with every copy checked, but so did most runs before the fix.
   More such faults [have been mended since](../decisions/evidence.md). A case is still lost if all its signers lose their disks before anyone has copied it.

What earlier runs found is in [the journal](../decisions/independent-audit.md), beside [the reviews](review.md).

## Runs on separate machines

**With real power loss** the audit has run three times, with 64 hosts and 13 seats on four virtual machines. The last two were at "Measure the guard's cost again", and each
cut the power of all four twelve times, with syncs slowed to about 30 ms. In every run, each disk that was read after a cut had every vote that its host had sealed.

| Run | Disks read, and those in the middle of a commit | Outbreaks | Worst to confirm, last host, return; s | Verdict |
|---|---|---|---|---|
| 1, on earlier code | 448, 0 | 438 | 0.25, 0.29, 1.12 | All held |
| 2 | 832, 30 | 359 | 0.76, 0.87, 1.71 | **`verified` and `explicit_busy` broke**, by [two faults in the checker](../decisions/independent-audit.md#real-power-cuts) |
| 3, with the checker mended, and the same seed and cuts | 832, 14 | 365 | 0.69, 0.86, 1.60 | All held |

## The last runs before the final audit

Six fleets ran at commit 5cbe563, on twelve cores of a busy machine. **Every check of safety and progress held in all six, but the deadlines held in only one.**
The audit has not measured the present design's deadlines on an idle machine.

| Fleet, and seconds of faults | Load a core | Outbreaks | Confirmed late | Reached a host late | Hosts that caught up late | Worst of those three times, s |
|---|---|---|---|---|---|---|
| 16 hosts, 1% loss, 90 | 2.2 | 125 | 0 | 0 | 0 | 0.28, 0.33, 0.43 |
| 12 hosts, `--races`, 90 | 2.2 | 66 | **6** | **1** | 0 | **2.08, 2.39**, 3.24 |
| 16 hosts, 1% loss, 120 | 6.8 | 185 | **21** | **9** | 0 | **2.94, 3.14**, 1.27 |
| 30 hosts, `--at-handover`, 120 | 6.8 | 130 | **20** | **17** | 0 | **3.48, 4.87**, 2.66 |
| 12 hosts, `--races`, 120 | 6.6 | 28 | 0 | 0 | **7** | 0.76, 0.92, **7.22** |
| 24 hosts, 1% loss, `--races`, 120 | 6.6 | 86 | **27** | **27** | 0 | **8.42, 10.83**, 3.68 |

**Another run, of 72 hosts with 31 members, failed `progress`** at a load of 3 to 11. With the log held up for five minutes, a member that had lost its disk had copied the evidence
for only 773 of 777 signatures after two minutes. [The final audit](final-audit.md#the-member-that-copied-773-of-777) explains it.

## The page as it stood at b254e36

These tables were replaced by the list of 98 rows. **Many of the promises that they call "Holds" were broken at that commit**: a review then found some 125 bugs.
They are kept for the mechanisms and the checks that they name.

### The core promises

| Promise | Mechanism | Checked by | Status |
|---|---|---|---|
| No host enforces a signature without the seals of 2f+1 committee members | Every host checks the certificate itself, against the committee that its own log names | Audit: `certified`, `confirmed_soundly`, `confirmed_first`, `forged_run_refused`. Lab: `certified` | Holds |
| Each correct signer has replayed the exploit itself, and f+1 other hosts have reported it | A member checks the reports and replays the input before it seals anything | Audit: `verified`, `covered_verified` and `members_verify_first`, which cannot see the replay itself. The simulator sees it. Lab: `traitors/fake`, `junk/` | Holds |
| All correct hosts see one log, with no gaps | Tendermint's locking rules, and each committee certifies its successor | Audit and lab: `one_log`. The simulator and the models | Holds |
| An entry that is on the disks of 2f+1 members never changes or vanishes | A member syncs a vote before it seals it, and catches up after every start before it votes | Audit: `durable`, `synced_first`. Lab: `durable`. The simulator and the models | Holds. Real power cuts were tested only on the first version |
| A real exploit is confirmed within 1 s | Confirmation has no leader and no timeout, and does not wait for the log | Audit: `confirmed_in_1s`. Lab: `deadline`. The simulator | Holds at 40,000 hosts (582 ms at worst). Also see [the exceptions](#where-the-deadlines-do-not-hold) |
| Every reachable correct host enforces it within 2 s | Gossip floods the certificate, and polls repair what the flood missed | Audit: `installed_in_2s`. Lab: `deadline`. The simulator | Holds at 40,000 hosts (1,928 ms at worst), **except while the whole fleet restarts with 10,000 signatures** (2,357 ms) |
| A host that reconnects catches up, in log order, within 5 s | It fetches the missing blocks, or a checkpoint, from its peers | Audit: `caught_up_in_5s`, `enforced_in_5s`. Lab: `catch_up` | **Broken at 40,000 hosts with a log of 10,000 signatures**: [up to 6.6 s, at 83 hosts to a core](benchmarks-before-the-pulse.md#catching-up). Holds there with a short log (2,850 ms at worst) |
| Under overload or a partition, Cordon answers "busy" or pauses, and never confirms a conflicting or unverified entry | Every queue is bounded, and nothing is certified without a quorum | Audit and lab: `explicit_busy`, `one_log`, `certified` | Holds. One overloaded run of the first version [broke `explicit_busy`](benchmarks-before-the-pulse.md#scaling) for an unknown reason |
| No liar can get a legitimate request blocked | A signature names a bug, and each guard replays the request itself | Audit and lab: `no_false_block` | Holds. A legitimate request that trips a real fault [can be blocked](../../docs/signatures.md#tolerated-faults) unless `benign/` has an example |

### What the documents also promise

#### Signatures and the guard

| Promise | Mechanism | Checked by | Status |
|---|---|---|---|
| One detection blocks the variants that nobody has seen | A bug is named after the object that it misuses. The guard reports any other fault, and holds that request | Audit and lab: `variants_blocked`. `testing/trials`, and real servers | Holds, except for [short over-reads](../../docs/signatures.md#faulting-reads) and requests that cannot be checked |
| The sandbox finds what AddressSanitizer finds | Every access is checked against the object that its pointer came from | `crates/sandbox/tests/parity.rs`, `crates/sandbox/tests/distant_pointers.rs` | Holds, with listed differences |
| A replay is deterministic, and a build is reproducible | WebAssembly with no clock or I/O, started from a fixed snapshot | `crates/sandbox/tests` | Holds |
| An exploit cannot leave the sandbox | Wasmtime | Nothing of ours. See [SECURITY.md](../../SECURITY.md) | Assumed |
| The server behind the proxy receives only the bytes that were checked | The proxy is the last hop, and holds each request until it has a verdict | Audit: `only_checked_bytes_pass`, `framing_is_unambiguous`, `no_attack_reaches_server`. `crates/tools/cordon/tests/transcripts` | Holds with `--fail closed`. `--request http-body` does not check the head |

#### Between confirmation and ordering

| Promise | Mechanism | Checked by | Status |
|---|---|---|---|
| An accepted detection is confirmed without being sent again | The detecting host saves it, and submits it until the log has it | Audit: `progress` | Holds. A host with hundreds of large detections and dead witnesses [can take over a minute](final-audit.md#what-it-found) |
| A confirmed signature reaches the log, through power cuts, lost disks, handovers and upgrades | Each signer syncs the evidence before it seals, and keeps submitting it | Audit: `candidates_synced`, `reaches_the_log`. The simulator | Holds |
| It is in some host's log within 1 s, and in every healthy host's within 2 s | The first rounds of consensus need no leader | Audit: `ordered_in_1s`, `logged_in_2s` | Holds, except against traitors who know many real bugs. They delay the log by about 8 s |
| A host needs only the newest certificate of confirmation | Each certificate includes the earlier ones of its committee, less what the log has ordered | Audit: `lists_grow`. `testing/models/confirm.pml` | Holds |
| Only a revocation lifts a signature | A host is ready only once it has the newest certificate that a quorum had | Audit: `never_lifted`, `gaps_close` | Holds, apart from [three short gaps](../../docs/safety.md#9-confirmation-before-ordering) that close by themselves. The gap at an upgrade once let 27 probes through, for at most 0.3 s |
| An old certificate cannot bring a revoked signature back | A certificate has no effect once a later block holds the signature | Audit: `nothing_returns`. `testing/models/revoke.pml` | Holds |

#### Disks, evidence and keys

| Promise | Mechanism | Checked by | Status |
|---|---|---|---|
| A host with an old, empty or damaged disk catches up before it votes or allows a request | A recovery query to the committee at every start | Audit and lab: `durable`. Lab: `disks/`. The simulator and the models | Holds. Until it has caught up, it may still block by a signature that has been revoked |
| A host refuses to start on a forged log, or on a store from a newer version | It checks the certificates in its own store, and the store's version | Audit: `forgery_refused`, `newer_refused` | Holds. Whoever has had a member's `disk.key` can forge its record of its own votes |
| A host whose disk is full or failing keeps guarding, and does not vote | A vote is sealed only after its sync succeeds | Audit: the part `limits`. `testing/sim/tests/scripts/disks.rs`, for the voting | Holds |
| The evidence for each signature is kept, and `cordon audit` can verify it | Every member and six evidence replicas keep a copy | Audit: `evidence_kept`. `testing/sim/tests/scripts/evidence.rs` | Holds, unless all the signers lose their disks before anyone has copied it |
| An ordinary host is given only the stored evidence that it must keep | Each host checks who is asking | Audit: `evidence_private` | Holds |
| A retired committee cannot offer another history | Correct members erase a term's key once it has handed over | Audit: `keys_erased`. Lab: `traitors/fork` | Holds |
| A new or wiped host accepts no false checkpoint, and pruning loses no entry | It follows certified handovers from a committee that it trusts. Archivists keep the whole log | `crates/protocol/host/tests/host/transfer.rs`, and the simulator. Audit: `pruned_safely`, `state_is_transferred` | Holds. No model covers it, and the audit offers no false checkpoint |

#### The committee and the network

| Promise | Mechanism | Checked by | Status |
|---|---|---|---|
| Cutting hosts off gains an attacker no seats beyond the odds that set-up prints | All who sit come from one draw of 4f+2 hosts, and a term has at most two draws | Audit: `seats_bounded`, `draws_paced`. `testing/sim/tests/scripts/capture.rs` | Holds |
| A dead or lying member is replaced, and f traitors cannot unseat a correct one | A replacement needs reconfiguration votes from 2f+1 members | Lab: `traitors/`. The simulator | Holds while the draw has substitutes left |
| Only the holder of a live token can join | A join is a log entry, which every host checks against the token | Audit: `only_live_tokens_admit`, `token_admits_its_uses`. `testing/sim/tests/scripts/membership.rs` | Holds |
| Forged packets are dropped, nothing is amplified, and no input causes a panic | Authenticated datagrams, and bounded decoders | Audit: `forgeries_dropped`, `accepted_once`, `nothing_amplified`. `crates/tools/cordon/tests/packets.rs`, `testing/fuzz` | Holds |
| Every API call gets a documented answer, and a healthy host answers within 10 s | Bounded queues, and `Retry-After` when busy | Audit: `explicit_busy`, `answered_in_10s` | Holds |
| A production build contains no code for lying | Liars are a separate crate, which only the lab and the simulator use | `crates/tools/cordon/tests/liars.rs` | Holds |

#### Operators' commands

| Promise | Mechanism | Checked by | Status |
|---|---|---|---|
| A command needs the seals of enough operators, and a viewer can give none | Every host checks the seals against the operators that the log names | Audit: `certified`, `commands_need_seals`, `old_key_is_shut_out`. `crates/tools/cordon/tests/transcripts/two_keys.md` | Holds |
| Once `cordon revoke` returns, the revocation is saved, and it holds on every later build | It is a log entry, and an upgrade carries it over | Audit: `revocation`, `stays_revoked` | Holds. Nothing measures how soon every host obeys it |
| An upgrade keeps every signature whose exploit still works | Each exploit is replayed and confirmed on the new build before that build is activated | Audit: `upgrades_carry` | Holds |
| `status`, `explain`, `audit` and `revoke` work on a signature that is not yet in the log | They also read the newest certificate of confirmation | Audit: `commands_agree` | Holds |
| An export can be proved again on a new fleet | `cordon import` submits each exploit as a new detection | `crates/tools/cordon/tests/transcripts/rescue.md` | Holds |
| No metric, log line, event or page shows a request or a captured input | They name only the service, the bug and its place in the source | `crates/tools/cordon/tests/transcripts/proxy.md`, for the logs. Audit: `secrets_are_private` | Holds for logs, metrics and commands. We know of no test that searches the dashboard's page for an input |

### Where the deadlines do not hold

The deadlines apply only while at most f members are faulty and the reporter can reach the committee. Within those conditions, these misses are known:

- **Many hosts catching up on a full log**, as the table above says.
- **A machine with no spare cores.** With more than about 1.5 runnable threads a core, the audit's fleets miss deadlines. The audit's own relay is starved too, so we do not know how much of that is Cordon's.
- **Inputs of several megabytes, or hundreds of real bugs at once.** See [the threat model](../../docs/threat-model.md#what-is-not-defended).
- **Catching up among liars.** In the first version's simulations, a host took 5.3 s to fetch 10,000 blocks when every near peer sent them as slowly as it could without being dropped.
  With half of the fleet lying, a host that had missed a block took 4.9 to 6.5 s to hear of it in 4 of 2,000 trials.

### The full audit at b3aef12 and 32a45b5

`full --seed 1` has run twice: at commit b3aef12 on an idle machine of 32 cores, and at 32a45b5 on twelve cores of a busy one, with a median of 1.0 to 2.5 runnable threads a core.
**Every promise of safety held in both runs, and some deadlines broke in both.** Of the 82 checks, 80 held on the idle machine, and 78 on the busy one. These are the numbers of late outbreaks, and the worst times:

| Check | Fleet | Idle machine | Busy machine |
|---|---|---|---|
| `confirmed_in_1s` | `31-seats` | 1, at 1.07 s | 4, up to 5.52 s |
| | `races-lossy` | none | 2, up to 2.36 s |
| `installed_in_2s` | `31-seats` | none | 1, at 5.81 s |
| | `races-lossy` | none | 3, up to 2.37 s |
| `ordered_in_1s` | `31-seats` | 2, up to 1.14 s | 17, up to 6.91 s |
| | `large-inputs` | none | 2, up to 1.03 s |
| `logged_in_2s` | `31-seats` | none | 6, up to 7.53 s |

The misses on the idle machine are not yet explained. On the busy one, those in `races-lossy` were stalls of the audit itself, but in `31-seats` a handover and the backlog of a flood really delayed outbreaks.
[The journal](final-audit.md#the-second-whole-run) has the details.

## The check of every row before 8f4cb389

At 95ba2828, 153cc392 and 55244904 the check ran in pieces, on a busy machine. It saw five rows breached: D10 in `sandbox`, D57 in `faults`, `rapid` and `liars` (outside-11),
and D1, D17 and D31 in `padded` (outside-7 and outside-13). B9 in `padded` and B13 in `31-seats` were late while the machine stalled.

These parts of `full --seed 7` had failed at b254e36. `proxy` was run again at 95ba2828. The three fleets were run at 6482e29a, all at once on eight cores, which was too few:
the audit's own loop stood still for up to 4 s. So their deadlines could not be judged.

| Part | Result |
|---|---|
| `proxy` | Every check held |
| `races` | Every check of safety held, `revocation` among them. Of 268 outbreaks, ten took over 1 s to confirm, and the worst 1.7 s. Four catch-ups took up to 6.1 s |
| `races-lossy` | `commands_agree` broke once, when `cordon status` could not read the current log and said so. The other checks of safety held. Half of the outbreaks were late, by up to 25 s |
| `31-seats` | `progress` broke, because hosts kept calling themselves isolated after a flood ([outside-13](../bugs/backlog-isolates-hosts.md)). The other checks of safety held. Most outbreaks were late, by up to 15 s |

## The check of every row at 8f4cb389

The check ran once at 8f4cb389, in seven minutes, with 22 cores for the parts that have deadlines. The other parts shared ten cores with a build. It saw no breach of 92 rows, and a breach of two.
It left out the four rows that need `--slow`. Later commits have not been checked, among them a change to the agent's send queue (83bfd48d).

| What it saw | Cause |
|---|---|
| D10, in `sandbox`: an exploit that carries the present time replays as `clean` | [sandbox-4](../bugs/silent-other-path.md) |
| D17, in `liars`: two signatures took 1.51 s and 1.76 s to reach a log, just as the next three leaders began to split their votes. Both were enforced in time | [committee-14](../bugs/split-rounds.md) |
| The part `races` was killed at its limit of seven minutes, during its last readings. **It has no verdict**, and counts for no row | The audit itself. It waited two minutes for a detection whose host had been wiped as it answered, because it recorded the answer after the fault. Every other bug that it asked about at the end was blocked, and all twelve hosts showed the same log |

`padded` saw no breach, but that says little about a backlog: only four outbreaks came after its cut. [The audit's `31-seats`](#the-long-runs-before-9fe8e970) did miss deadlines behind one, at the same commit.

## The check of every row at 9be58e08

The check ran once at 9be58e08, in under five minutes, on 32 idle cores. All 29 parts finished. It saw no breach of 91 rows, a breach of D17, and doubtful misses of B7 and D1. Every miss was of a deadline.
The four rows that need `--slow` were not checked again: D48, D69 and D82 last passed at c3967474, and D83 at 95ba2828.

| What it saw | Likely cause |
|---|---|
| D17, in `liars`: one signature took 1.08 s to reach a log, while the next leaders split their votes and an upgrade was under way. It was enforced in time | [committee-14](../bugs/split-rounds.md) |
| D17, in `padded`: an exploit of 1 MiB took 2.56 s to reach the first log, and 2.72 s to reach the last. It came 9 s after a cut had healed, while the cut's backlog was still being logged | [outside-7](../bugs/outbreak-behind-backlog.md) |
| B7 and D1, doubtful, in `padded`: four outbreaks took 1.07 to 1.71 s to confirm. The slowest was that same exploit. The others were of 4 bytes, 1 MiB and 4 MiB | The same backlog |
| D17, doubtful, in `padded`: eight more took 1.13 to 1.51 s to reach the first log. Three of them were of 4 bytes. All eight were in every log within 2 s | The same backlog |

The backlog was 400 detections of 60 KB, and took about 12 s to reach the log. Every miss in `padded` fell in that time. The judge calls most of them doubtful because the cores stalled.
But the stalls became several times as frequent when the cut healed, and fell off when the backlog was gone. So the fleet's own work probably caused them, and **these misses should be taken as real**. The record does not prove the cause.

`padded` did worse than in the one run at c3967474, where its only miss was a doubtful one of 1.03 s. [A later comparison](../bugs/outbreak-behind-backlog.md) showed that the program had not become slower.
D10 was breached in that run, by an exploit that carries the present time, and held in this one. [Part of that bug](../bugs/silent-other-path.md) is still open.

## The check of every row at 1d176edf

The check ran once at 1d176edf, in five minutes, on 32 idle cores. All 29 parts finished. It saw no breach of 90 rows, breaches of B7, D1 and D17, and a doubtful miss of B8. Every miss was of a deadline.
The four rows that need `--slow` were not part of that run.

| What it saw | Likely cause |
|---|---|
| D17, in `liars`: three signatures took 1.31 to 1.99 s to reach a log, and three more misses of up to 1.27 s were doubtful. The next leaders were splitting their votes. All six were enforced in time | [committee-14](../bugs/split-rounds.md) |
| B7, in `padded`: f+1 detections of 1 MiB took 1.62 s to confirm. Those of 4 MiB took 1.87 s, which was doubtful | [outside-7](../bugs/outbreak-behind-backlog.md) |
| B8, doubtful, in `padded`: the same two reached the last host after 2.10 and 2.00 s | The same |
| D1, in `padded`: two single detections of 4 MiB took 2.93 and 3.62 s to confirm, and 3.82 and 4.21 s to reach the last host. Two more misses were doubtful, and one of them was of 4 bytes | The same |
| D17, in `padded`: four signatures took 2.65 to 4.61 s to reach the first log, and the last log had the slowest after 4.71 s. Four more misses were doubtful | The same |

Every miss in `padded` was of an outbreak that began within 8 s after a cut had healed. The cut's backlog, 400 detections of 60 KB, took 13 s to reach the log. Before the cut, the slowest outbreak was confirmed in 0.25 s.
The fleet's own work probably caused the stalls that make some misses doubtful, so **those misses should be taken as real**.
This run of `padded` was worse than the last two, but [a comparison with c3967474](../bugs/outbreak-behind-backlog.md) shows that its runs vary widely, and that the program has not become slower.

## The long runs before 9fe8e970

`full --seed 2903` ran once at c3967474, on a machine that other work overloaded many times over. The audit's relays lost 65 million datagrams, so **this run cannot judge deadlines**, and every fleet missed some.
Of the other checks, all held in all 24 parts, but for these two.

| Check | What it saw |
|---|---|
| `evidence_kept`, in `31-seats`, `large-inputs` and `races-lossy` | Eight hosts did not give evidence that they owed. Four had not finished copying it when the audit's wait ran out, and had joined the committee 2 to 60 s before. Four had it, and left ten requests for one candidate unanswered. All eight had it on their disks at the end. In `31-seats`, `cordon audit` also failed, saying that it could not read the current log. The overload is the likely cause |
| `complete`, in `traitor` | [The audit's own fault](../bugs/audit-waited-and-hid-losses.md), which is fixed |

`races-lossy`, the smallest of those three, was run once more with the same seed at 1d176edf. **No evidence was lost.** Within 40 s of the load's end every host had all that it owed, and it then gave every copy: 45,186 in all.
Every deadline and every other check held, but `evidence_kept` still broke once. The closing `cordon audit` said that it could not read the current log, and named no missing evidence.
By then other work had overloaded the cores again, and the committee was handing over. The other two fleets have not been repeated.

These parts of `full --seed 7` had failed at b254e36. `31-seats` and `races-lossy` were run once each at 8f4cb389, one after the other, on 22 cores of their own. Other work used the machine's ten other cores and its disk.

| Part | Result |
|---|---|
| `31-seats` | **Every check of safety held, and five deadlines broke**, all in the 25 s after a flood of 1,100 bugs, which two rotations and a cut of the committee followed. Of 368 outbreaks, 28 took over 1 s to confirm, and the worst 4.05 s. The worst reached the last host in 4.43 s, and the last log in 8.10 s ([outside-7](../bugs/outbreak-behind-backlog.md)). **For about 6 s none of the 72 hosts was ready**, and four took 17 to 19 s to be ready after the cut ([outside-13](../bugs/backlog-isolates-hosts.md)). The other faults made nothing late |
| `races-lossy` | Every check held. Of 390 outbreaks, the worst was confirmed in 0.44 s, and on every host in 0.48 s. The worst of 205 catch-ups took 3.28 s. This fleet holds the log up on purpose, so it times no entries |
| `races` | At 6482e29a, on too few cores, every check of safety held. Its deadlines have yet to be judged on an idle machine |
| `proxy` | At 95ba2828, every check held |

So B7, B8, B9, D1 and D17 were breached in `31-seats` at 8f4cb389, and B15 with them. The symptoms are those of the two bugs, but the cause is not proved:
the audit's relay drops what it cannot forward in time, and did not then count it. Each fleet's `output` now gives that count.

## The long runs at 9fe8e970

`full --cores 32` ran once with each of the seeds 1, 7 and 4116, with the product code of 9fe8e970. **All three runs failed, nearly always on deadlines.**
They showed no lost data, false signature, fork or confirmed exploit that passed. Of the 72 parts, 71 reached a verdict.

All 24 parts of a seed ran at once, and each seed started while the last was still reading its evidence. That overloaded the 32 cores: the median load was 3 to 6 for each core, and the audit's relays lost 65 million datagrams.
So these runs cannot tell Cordon's delays from the machine's. **The misses still count, and no run shows that this code keeps the full audit's deadlines.** Each cell has the number of misses and the worst time.

| Check | Seed 1 | Seed 7 | Seed 4116 |
|---|---|---|---|
| Fleets that missed a deadline, of 11 | 4 | 11 | 11 |
| `confirmed_in_1s` (B7, D1) | 263; 19.4 s | 483; 12.3 s | 425; 14.1 s\* |
| `installed_in_2s` (B8) | 256; 19.8 s | 420; 14.5 s | 308; 18.0 s\* |
| `ordered_in_1s` (D17) | 274; 77.2 s | 531; 21.1 s | 499; 32.7 s\* |
| `logged_in_2s` (D17) | 259; 78.0 s | 451; 22.6 s | 360; 33.8 s\* |
| `caught_up_in_5s` (B9, D28) | 9; 11.1 s | 31; 13.4 s | 6; 53.7 s |
| `enforced_in_5s` (B9) | 4; 8.7 s | 5; 6.1 s | Held |

\* Two of these misses, in `hostile`, have no time, because their bugs were never confirmed. They were reported 5 and 7 s after a flood. Each got `busy` twice, and the audit's detector then gave up. Neither got 202.

- **The worst times were all in `31-seats` and `large-inputs`, after a flood of 1,100 bugs.** They have the symptoms of [outside-7](../bugs/outbreak-behind-backlog.md), [outside-13](../bugs/backlog-isolates-hosts.md)
  and [outside-23](../bugs/overload-does-not-end.md), but the cause is not proved. In `31-seats` with seed 1, outbreaks were late for two minutes after the flood, and **for 94 s none of the 72 hosts was ready**. With seed 7, none was for 28 s in all.
- **Many misses followed no flood, and their cause is unknown.** The overload is the likely one. With seed 4116, `31-seats` met no flood, and took up to 4.4 s to confirm and 11.9 s to reach every log.

Every other check held, but for these three.

| Check | What the record shows |
|---|---|
| `evidence_kept` (D37), in `races-lossy` with seed 7 | One host left ten requests for one candidate unanswered, so the audit did not ask it for its other 136. **No evidence was lost.** That host had all 136 on its disk, other hosts gave them, and it answered a later request. The cause is unknown. The same happened on an overloaded machine at c3967474 |
| `returned_is_saved` (D50), in `pairs` with seed 7 | It said that an `allow` had succeeded and was not in the log after a power cut. **The audit was wrong.** It asked for the log 11 ms after it had started the agents, before any of them answered. The block was on disk, and all ten hosts showed its entry 0.1 s later |
| `complete`, in `pairs` with seed 1 | **The part has no verdict, by the audit's own fault.** Since 795986b8, `pairs` has not started the hosts that its operation `join` enrols. Such hosts could not take the seat of a member that was leaving, so it left later than the audit expected. The part stopped in the 52nd of its 78 pairs, and its expectations had held until then. With every seed, the pairs with `join` show less than they should |

[Both faults of `pairs` have since been mended](../bugs/audit-pairs.md), and it then held with both seeds, on an idle machine.

## The check of every row at c5de2795

The check ran once, in ten minutes, on twelve cores of its own. Other work overloaded the machine's other cores. All 29 parts finished. It saw no breach of 93 rows, and a breach of D17. The four rows that need `--slow` were not checked.

| What it saw | Likely cause |
|---|---|
| D17, in `liars`: one signature took 1.07 s to reach a log, with no stall, while the next leaders were splitting their votes | [committee-14](../bugs/split-rounds.md) |
| D17, doubtful, in `padded`: four signatures took 1.11 to 1.47 s to reach a log, after a cut with a backlog | [outside-7](../bugs/outbreak-behind-backlog.md) |

## The check of every row at b1c092b3

The check ran once at b1c092b3, whose product code is that of 9fe8e970. It took under five minutes on 32 idle cores, and all 29 parts finished. The four rows that need `--slow` ran separately with the same program, and held.
In all, it saw no breach of 96 rows, a breach of D17, and doubtful misses of D1. Every miss was of a deadline, and all were in `padded`.

| What it saw | Likely cause |
|---|---|
| D17: exploits of 1 MiB and of 4 bytes took 3.00 and 2.29 s to reach the first log, and 3.14 and 2.37 s to reach the last. A third miss, of 2.26 and 2.40 s, was doubtful | [outside-7](../bugs/outbreak-behind-backlog.md) |
| D1, doubtful: the same two took 1.73 and 1.31 s to confirm | The same |

All three outbreaks began 5 to 10 s after a cut had healed, while its backlog of 400 large detections was still being logged. The fleet's own work probably caused the stalls that make some misses doubtful, so **those misses should be taken as real**.
`liars` missed no deadline this time, but [committee-14](../bugs/split-rounds.md) is still open, and [earlier runs](promise-history.md) showed it.

## The check of every row at 12ccaa07

The check ran once at 12ccaa07. It took eight and a half minutes on 32 cores, and all 29 parts finished. The machine was overloaded: the aimed parts measured a load of 1.2 a core, and every miss of a deadline came with a stall of 0.9 to 2.3 s.
It saw no breach of 85 rows, reported breaches of five (B6, D1, D17, D33 and D50), and had doubtful misses of four (B7, B8, B13 and D45). It showed no false signature, fork, lost entry or confirmed exploit that passed.
**The four rows that need `--slow` (D48, D69, D82 and D83) were not run**, and keep their results from 9fe8e970.

| What it saw | Likely cause |
|---|---|
| B6 and D33, in `commands`: "the log does not come back to a wiped committee" | **The check asked too early.** 0.3 s after all four members were wiped, all ten hosts blocked the old bug as entry 1, and a new one. Two members gave the old entry from `/v1/log`. The other two still answered 503 `catching_up`, which the step `lost_disks` takes for a missing log. It then wiped every host, so the record does not show those two becoming ready |
| D50, in `rapid`: `cordon allow` exited with 1, saying "that entry is not a revoked signature" | **The check was wrong, and the refusal was right.** The earlier `cordon revoke` of that bug had failed with "no host answers", but the check counts a bug as revoked whatever that command returns |
| D1 and D17, in `padded`: an exploit of 4 MiB took 2.12 s to confirm, 2.92 s to reach the first log and 3.37 s to reach the last host | [outside-20](../bugs/large-exploit-is-late.md) |
| D17, in `31-seats`: a signature took 2.68 s to reach the first log and 2.93 s to reach the last, near a cut and a departure | Not established. Perhaps [outside-27](../bugs/late-when-overloaded.md) |
| Doubtful, in `padded` (B7, B8 and D17): exploits of 1 and 4 MiB took up to 1.71 s to confirm, 2.19 s to reach every host and 3.28 s to reach every log | outside-20, and [outside-7](../bugs/outbreak-behind-backlog.md) after a cut |
| Doubtful, in `faults`, `liars`, `rapid` and `31-seats` (B13, D1, D17 and D45): up to 1.17 s to confirm, and 2.41 s to reach every log | outside-27, and perhaps [committee-14](../bugs/split-rounds.md) in `liars` |

We then [mended both faults of the check](../bugs/check-blamed-the-product.md), and ran `commands` and `rapid` once more with the same program, on an idle machine. Every row that they try held. The other parts were not repeated. The fleets' own work may have caused the stalls, so **the doubtful misses should be taken as real**.

## The check of every row at 3eb978a5

`promises --seed 206` ran once, on 32 cores, in nine minutes. **It failed: 89 rows held, six were breached, none was late, and five were not checked.**
Its fleets had 140,815 legitimate requests and 27,890 attacks on running servers. The judges found all their planted breaches.

| Part | What failed | Cause |
|---|---|---|
| `crossed` | D31: one legitimate check got 503 during an upgrade | The product: [outside-33](../bugs/newest-build-not-loaded.md), which is open. The part was not run again |
| `sequences` | D3, D14, D52, D54 and D56, by one observation: hosts allowed two bugs that its model held to be blocked | The test, as below |
| `local` | It stopped in its first step, so D47 was not checked | The test: an agent renamed a temporary file between the listing and the `stat` |

In `sequences`, one bug had an entry under each of two builds' names. The test revoked one, and ignored the command's warning about the other. A later rollback therefore stopped twice, with status 1, and asked for `--lift`.
The test ignored that too, because it came in a power cut, and expected the old build's verdicts. The fleet was still on the build that fixes those two bugs, so `allow` was right.

Both tests [were replaced](changed-tests.md#the-audit-at-3eb978a5), and the two parts ran once more with the same seed and program. All their 19 rows held, and the page gives those results.
Timing made that sequence differ from the first, but it met a bug with two entries twice. `local` also passed ten runs of ten on two cores.

No upgrade from 0.1.0 needed `--force`, so that path of the audit has not run. D48, D69 and D82 held at a3e54867.
There the trial of nginx held too, but that of Redis was stopped to free the cores, so D83 keeps its result from before the native engine.

## The check of every row at ee1b4fe5

`promises --seed 311` ran once, on 32 cores that other work shared. **It failed: of the page's rows, 84 held, eleven were breached, one was late, and four were not checked.** No part was run again with that seed.

| Part | What failed | Cause |
|---|---|---|
| `upkeep` | D31: one legitimate check got 503 during an upgrade, with no stall | It looks like [outside-33](../bugs/newest-build-not-loaded.md), which is open again |
| `upgraded` | B9: hosts had the log but said `no_module`, 5 s after the move to native builds. For the three that we traced, that lasted under a second | Probably the same, in a later upgrade |
| `faults`, `rapid`, `liars`, `31-seats` | B7, B8, B12, B13, B15, S1, D1, D17 and D45 missed deadlines, and B14 was late. One confirmation took 10 s | Not established. The four fleets ran together, and every breach came between their 51st and 77th seconds, amid stalls of the machine. But the stalls were too short to excuse them |

The run had further checks, which held: that no host is ready without a quorum, and that an override follows an upgrade and a rollback.
Gossip and the agent's priorities changed after this commit.

## The check of every row at 71f13541

`promises --seed 313` ran once, on 32 cores. **It failed: 88 rows held, two were breached, seven were late, and six were not checked.**
The breaches, of B3 and B5, were [one wrong field of `/v1/log`](../bugs/epoch-of-an-entry.md).

**The late rows had no excuse.** They were put down to stalls of up to 1.8 s, each on one core. But the watchers ran at niceness 0, and agents raise theirs as far as -20, so a watcher also waited for the fleet itself.
The watchers now run at -20. The three parts then ran once more, with the same seed, at a70a8a53. They ran one at a time, on eight cores that a compiler shared.

| Part | Worst stall | Result |
|---|---|---|
| `liars` | 0.07 s | Every row held, with B7, B8, B12 and D45 |
| `31-seats` | 0.06 s | B3 and B5 held, with 24 sightings of a voucher from the term before. **B7, B13, B15, D1 and D17 were breached**, mostly around handovers: up to 2.1 s to confirm, and 3.0 s to reach every log |
| `padded` | 0.12 s | **B7, D1 and D17 were breached**, and B8 was late: up to 2.8 s to confirm, mostly for inputs of 1 or 4 MiB |

In the last two the recorder, at niceness -10, waited for over a second, so their cores were full. That fits outside-27 and outside-20, but no run shows these two fleets on time.

The six other rows held. D85 has the new part `rolled`, which went from f6e7cf17 to a70a8a53. D69 has `founding`, and D86 `containers`. D83's trials ran on f6e7cf17 with two fixes to the API.

## The long runs after 71f13541

`full` ran once with each of the seeds 1, 7 and 9041, on eight cores that compilers shared. **All the runs failed, and every fleet that reached a verdict missed deadlines.** None showed lost data, a fork, a false signature or a confirmed exploit that passed.
With seed 1 the relays ran below the agents, and lost up to 7.7 million datagrams in a fleet. Four fleets were then too slow to meet many faults. With seed 7 the median confirmation took 0.27 to 0.41 s in the fleets of up to 30 hosts,
1.2 s with 48 hosts, and 6.6 s with 72.

| Seed | What else failed | Cause |
|---|---|---|
| 7 | `local`: `cordon audit` found no evidence for a true entry | **The product.** The step had flipped bits in the operator's unpacked build, whose files were checked only by size. Their dates are now checked too, and the copy is mended. A bit that rots on the disk still lasts until a reboot |
| 7 | `beyond-f`: a host started on a forged block | The audit forged a block that the snapshot covered |
| 7 | `limits`: a host said `busy` for two minutes | The audit had paused confirmation, and then B10 allows that |
| 7 | `pairs` crashed, and `races-lossy` made no call | The audit's own set-up |
| 1 | `transfer`: a revoked bug got `unchecked`, because a sync took over 1 s | The audit, which judges no time there, did not ask again |
| 1 | `31-seats` and `large-inputs`: after the first fault, two minutes did not make every host current. Both `races` fleets never held the log up | Not established. The overload is the likely cause, and seed 7 had none of these |

Each change to the audit is in [the list of changed tests](changed-tests.md). Seed 9041 ran after them, with the product of 0a870c6f. All 22 parts reached a verdict, and **only the eight checks of time failed**.
Its median confirmation took 0.22 to 0.55 s with up to 30 hosts, 2.2 s with 48, and 6.8 s with 72. Seeds 1 and 7 were not run again.

## The check of every row at 26d46591

`promises --no-slow --seed 8629` ran once, on 32 cores of an otherwise idle machine. Its own fleets raised the load average to 111. **It failed: 88 rows held, twelve were breached, two were late, and three were not checked.**
No part ran again. S11 and S12 are new, and held.

| Rows | Part | What the record shows |
|---|---|---|
| D3, D14, D52, D54, D56 | `sequences` | One event: [`cordon revoke` refused a bug that was in force](../bugs/revoke-by-name-refused.md). A power cut came meanwhile, so the audit took the refusal to mean that it was done, and expected `allow`. Any difference from its model counts against all five rows, and ends the step |
| D62 | `commands` | `cordon import` exited with 0 and imported nothing. It leaves out `fresh`, the service of drills, on purpose, and the step uses that service. **So no import was checked**, and the step needs another service |
| B9 | `upgraded` | During an upgrade from 0.1.0, a host still said `no_module` 6.2 s after its return. The cause is unknown |
| S6 | `faults` | One legitimate request took 1.60 s, with no stall of the machine. The cause is unknown |
| B14, D1, D17, D45 | `liars`, and D17 in `31-seats` too | Under bad leaders, up to 1.22 s to confirm, and 1.49 s to reach a log |
| B13, B15 (late) | `31-seats`, `liars` | 1.01 and 1.04 s to confirm |

## The method and the runs, as the page had them at 388460d0

### Rows that have changed

| Row | It said | Why it changed |
|---|---|---|
| Old D4 | "Once a service has a signature, a request that trips another fault is reported and held for at most 1 s, and is then blocked with `held` or marked `unchecked`." Short over-reads were an exception, and got a plain `allow` | No replay can tell a harmless over-read from an attack. Reporting reads let one legitimate request get traffic blocked on every host (agent-9), and the exception let attacks pass (sandbox-10). Now no faulting read gets a plain `allow`, and by default the guard reports none |
| Old D14 | 202 meant that the input was on its own host's disk, with an exception if that host was lost or removed. | 202 now waits for the confirmation, so the exception is gone ([agent-18](../bugs/leave-takes-detection.md)) |
| Old B3 | The reporters had to be outside the committee that ordered the entry. | Reports now stand across one handover, which may have seated their authors ([why](../decisions/room-for-failures.md)) |
| Old D30 | "A host that has heard from nobody for 5 s says `isolated` and is not ready, and it goes on blocking what it has and giving verdicts." A host that heard only liars, or hosts that were cut off with it, was an exception | A plain `allow` from such a host let confirmed attacks through `--fail closed` (outside-2). Now the operator's `--fail` decides, and the exception is gone |

### The check of every row

    cargo build --release
    testing/audit/run promises --write          # as root; about 20 minutes on eight idle cores
    testing/audit/run promises --write --slow   # also D48, D69, D82 and D83, which build the tests and fetch three servers' sources
    testing/audit/run page                      # only renew the open bugs, in a second

It prints the first breaches, and then a line for each row: `held`, `BROKEN`, `doubtful` or `not checked`, with the parts that tried it. It exits with 0 only if no row is broken or doubtful,
and every part finished. It judges real time, so it is not in `scripts/check`, and it needs cores that nothing else is using.
With `--spare-cores 0-7`, the parts that have no deadlines run on those cores while the others run on the rest. `--only PART...` runs some of the parts, and `testing/audit/run promise PART --only STEP` one step. `testing/audit/run check FOLDER` judges the record of a fleet under load again.

`--write` puts each row's result and the commit into this page, and a row keeps its last result if it was not checked, or if the part that breached it was not repeated. `testing/audit/run page FOLDER...` does the same for runs that have ended.
The open bugs are those whose `Ids:` line in the journal does not say `Fixed`, and [`bugs.py`](../../testing/audit/promises/bugs.py) says which rows each breaks. The command fails if an open bug is missing there.

The code is in [`testing/audit/promises/`](../../testing/audit/promises/), and shares none with Cordon. Every host is a real process. The check sees only what clients and operators can:
the API, the proxy, the commands and the logs. Each part has a network namespace of its own, in which `nft` makes the cuts. The lab founds the fleets, adds up to 80 ms between datacenters, and supplies [the liars](../../docs/lab.md#how-the-liars-lie), but its checker is not used.

**Eight fleets meet faults under load**, and every call and reply is recorded and then judged. Each second brings about two outbreaks, 200 calls to the guards, and 30 requests through two proxies,
some from clients that leave at once. Meanwhile an operator revokes, allows, observes, rotates, upgrades, rolls back, adds and removes hosts, and audits.

| Part | Hosts, seats | What it meets |
|---|---|---|
| `faults` | 24, 7 | Kills, SIGTERM, pauses, old and empty disks, cuts both ways and one way, the loss of a datacenter, of the quorum and of every host, storms and floods |
| `rapid` | 14, 4 | Most of those, about every five seconds, with a term of 7 s |
| `31-seats` | 56, 31 | A share of those of `faults`, with a term of 12 s |
| `liars` | 48, 10 | Three lying leaders with 100,000 reports pending, three traitors with true bugs, storms amid 20,000 junk reports a second, and four ordinary hosts in five lying in gossip |
| `padded` | 48, 31 | Exploits of up to 4 MiB, and the backlog of 400 large detections after a partition |
| `crossed` | 24, 7 | Traitors, lost disks and cuts of several hosts together, each during an upgrade, a rotation or a revocation. Also members whose writes fail one after another, before every host is killed |
| `upkeep` | 24, 7 | Rolling restarts of every host, f members and a tenth of the fleet that lose their disks during an upgrade, and commands that meet a storm while the next leaders are down |
| `disks` | 16, 7 | Every member loses its disk, one after another |

**Directed steps** try what a random run does not reach.

| Part | What it does |
|---|---|
| `deadlines` | Sends costly and large requests, kills 95% of 400 hosts, lets a busy server catch up, and times an outbreak while an upgrade carries 900 signatures over |
| `changes` | Aims outbreaks at activations and handovers, rolls an upgrade back while hosts are away, and removes a member while f are down |
| `sequences` | Gives random commands, among them upgrades and rollbacks that rename or fix bugs, new keys, moves and removals. Meanwhile hosts are away, cut off, lying or killed, and come back on old or empty disks. After each step, every host must give the verdicts that a model expects |
| `guard` | Pads attacks, fills a disk, sets overrides, restarts hosts after a revocation, and cuts hosts off alone and together |
| `commands` | Checks events, log lines, a failing webhook, metrics, `enrol`, `retire`, `drill`, export and import, a moved host, and the loss of every disk |
| `front_ends` | Resets and abandons connections to the proxy, fills it with idle ones, and tries `--fail open`, `cordon auth` and the detectors |
| `sandbox` | Compares replays with AddressSanitizer, submits correct requests as exploits, and tries to leave the sandbox |
| `documents`, `examples` | With `--slow`, run the project's own tests of the guides and of the real servers. These are the only results that are not independent |

The run also includes the parts of [the audit's](#the-independent-audit) `short`, which verify seals and disks. [`rows.py`](../../testing/audit/promises/rows.py) says which row each of their checks bears on.

**The judge is itself tested.** The part `faults` plants breaches in its own record, one at a time, and fails unless the judge finds each.
A deadline is excused only if more than f members were faulty, the reporter was down or cut off, or the reporter was told `busy`. A miss is `doubtful`, and not `held`, if the cores or the disk stood still for long enough to explain it.

A kill is `kill -9`, and not a real power cut. Each row has been tried only in the ways that are listed here, and a seed fixes the choice of faults but not their timing.

**Some rows are checked only in part.** For these, "no breach" says nothing about what the second column names.

| Row | What the check does not try |
|---|---|
| Part of B12 | A storm of 5,000 hosts. Its storms have under 60 |
| Part of D12 | Any way out of the sandbox but files, commands, and wild writes and calls |
| Part of D24 | Calls that are meant to weaken the guard. It sees only that no reply has an input, and that verdicts stay true amid ordinary calls |
| Part of D25 | Slow growth. It requires that no agent's memory passes 1 GiB in a run of a few minutes |
| Part of D40 | Replacing a member that lies, and traitors who try to unseat a correct one |
| Part of D43 | A retired committee that offers another history. It sees only that the old keys are gone. The lab's `traitors/fork` tries the rest |
| Part of D48 | The program itself. It reads the list of crates in a build for production |
| Part of D65 | Hundreds of joins at once. `cordon lab turnover` tries those |
| Part of D75 | The proxy's limits on memory and disk |
| Part of D83 | Nine tenths of the trials' usual inputs |

#### Its latest run

The check ran once at 12ccaa07. It took eight and a half minutes on 32 cores, and all 29 parts finished. The machine was overloaded: the aimed parts measured a load of 1.2 a core, and every miss of a deadline came with a stall of 0.9 to 2.3 s.
It saw no breach of 85 rows, reported breaches of five (B6, D1, D17, D33 and D50), and had doubtful misses of four (B7, B8, B13 and D45). It showed no false signature, fork, lost entry or confirmed exploit that passed.
**The four rows that need `--slow` (D48, D69, D82 and D83) were not run**, and keep their results from 9fe8e970.

| What it saw | Likely cause |
|---|---|
| B6 and D33, in `commands`: "the log does not come back to a wiped committee" | **The check asked too early.** 0.3 s after all four members were wiped, all ten hosts blocked the old bug as entry 1, and a new one. Two members gave the old entry from `/v1/log`. The other two still answered 503 `catching_up`, which the step `lost_disks` takes for a missing log. It then wiped every host, so the record does not show those two becoming ready |
| D50, in `rapid`: `cordon allow` exited with 1, saying "that entry is not a revoked signature" | **The check was wrong, and the refusal was right.** The earlier `cordon revoke` of that bug had failed with "no host answers", but the check counts a bug as revoked whatever that command returns |
| D1 and D17, in `padded`: an exploit of 4 MiB took 2.12 s to confirm, 2.92 s to reach the first log and 3.37 s to reach the last host | [outside-20](../bugs/large-exploit-is-late.md) |
| D17, in `31-seats`: a signature took 2.68 s to reach the first log and 2.93 s to reach the last, near a cut and a departure | Not established. Perhaps [outside-27](../bugs/late-when-overloaded.md) |
| Doubtful, in `padded` (B7, B8 and D17): exploits of 1 and 4 MiB took up to 1.71 s to confirm, 2.19 s to reach every host and 3.28 s to reach every log | outside-20, and [outside-7](../bugs/outbreak-behind-backlog.md) after a cut |
| Doubtful, in `faults`, `liars`, `rapid` and `31-seats` (B13, D1, D17 and D45): up to 1.17 s to confirm, and 2.41 s to reach every log | outside-27, and perhaps [committee-14](../bugs/split-rounds.md) in `liars` |

We then [mended both faults of the check](../bugs/check-blamed-the-product.md), and ran `commands` and `rapid` once more with the same program, on an idle machine. Every row that they try held. The other parts were not repeated. The fleets' own work may have caused the stalls, so **the doubtful misses should be taken as real**.

### The independent audit

[`testing/audit/`](../../testing/audit/) is written in Python, from the project's requirements and documents. It shares no code with Cordon or with the lab's checker,
and it knows the formats only from [protocol.md](../../docs/protocol.md).

    cargo build --release
    testing/audit/run short              # a quick pass, in about two minutes and without deadlines; scripts/check runs this
    testing/audit/run full --seed 1      # every part, in about 15 minutes on twelve idle cores; use four seeds for an hour

Both print one table, with a row for each check, and exit with 0 only if every check held. `--cordon` names another build of the program.
`full` checks deadlines, so on a busy machine add `--no-deadlines`. With more cores, `--cores 24` runs more parts at once. Run it as root, so that it can also act as another user.

Each part leaves its record in a folder of its own. The first line of the file `output` there is the command that repeats that part, and `testing/audit/run check FOLDER` checks its record again.
`testing/audit/run aimed PART --only STEP` repeats one step of an aimed part.

#### Its latest long runs

`full` ran once with seed 7 and then once with seed 1, with the program of c5de2795. **Both runs failed, mostly on deadlines.** All 48 parts reached a verdict. They showed no false signature, fork, lost entry or confirmed exploit that passed.

Each run had twelve cores to itself. Other work overloaded the machine's other twenty, and shared its disk. The hypervisor at times took up to 27% of the twelve. Seed 1 ran with `--cores 7`, so that fewer parts ran at once.
Each cell has the number of misses and the worst time.

| Check | Seed 7 | Seed 1 |
|---|---|---|
| Fleets that missed a deadline, of 11 | 6 | 4 |
| `confirmed_in_1s` (B7, D1) | 455; 15.1 s | 187; 13.8 s |
| `installed_in_2s` (B8) | 362; 17.5 s | 172; 13.8 s |
| `ordered_in_1s` (D17) | 409; 21.8 s | 175; 24.9 s |
| `logged_in_2s` (D17) | 340; 23.8 s | 157; 27.0 s |
| `caught_up_in_5s` (B9, D28) | 15; 5.8 s | 5; 18.3 s |
| Datagrams that the audit's relays lost | 13 million | 11 million |

- **Twelve of the 22 fleets kept every deadline.** They had 16 to 30 hosts, and ran while the cores had time to spare. Their worst outbreak was confirmed in 0.61 s and on every host in 0.92 s, and their worst catch-up took 3.39 s.
- **Eight of the other ten ran beside `31-seats`, or were that fleet, and nearly all their misses came while the twelve cores were 85 to 99% busy, or the disk stalled.** With seed 1, just three fleets filled the cores from a flood of 1,100 bugs in `31-seats`
  until about 80 s later. That is the symptom of [outside-7](../bugs/outbreak-behind-backlog.md) and [outside-23](../bugs/overload-does-not-end.md). With seed 7, all five fleets were also late together while the disk stalled for about 30 s, for an unknown reason.
  **So no run shows that `31-seats`, `large-inputs` or `races` keeps its deadlines.**
- **`hostile`, with seed 7, took up to 2.27 s to confirm four outbreaks**, 16 s after a flood began, while the hypervisor was taking a quarter of the cores.
- **`at-handover`, with seed 1, took up to 1.89 s to confirm and 2.61 s to log, on cores that were half idle.** Three of the seven nominees were killed just after they had accepted their seats, and the fleet waited until they were back.
  That is more than f of the next committee, for which [a handover waits by design](../../docs/safety.md). The audit excuses only the faults of members, so it counts these misses.

Every other check held, but for these. No host left a request for its evidence unanswered.

| Check | What the record shows |
|---|---|
| `evidence_kept` and `own_audit_passes` (B3, D37), in `holds` with seed 7 | **The evidence for 342 signatures was lost**, because [the audit emptied seven of eight disks without waiting for copies](../bugs/audit-did-not-wait-for-copies.md). With that wait mended, the part held with the same seed, and with seed 1 |
| `nothing_returns`, in `very-lossy` with seed 7 | A host that was catching up showed a `height` that its guard had not reached ([outside-29](../bugs/status-ahead-of-guard.md)). It rightly blocked the attack, but did not name the entry |

[The history](promise-history.md#the-long-runs-at-9fe8e970) has three earlier runs, which overlapped and so overloaded the machine.

The column "Latest check" above gives only the results of the check of every row.

#### What it covers

The audit runs real agents, and records every call and reply, every block and certificate, and what each disk holds. It then checks that record against each promise.

**Eleven fleets meet faults under load.** They have 12 to 72 agents behind the audit's own UDP relay, as six datacenters up to 80 ms apart.

- **Load.** Each second brings two new bugs, and 200 unseen variants and legitimate requests. An operator rotates the committee and revokes a signature about every ten seconds.
- **Liars.** f+2 ordinary hosts send 300 lies a second, such as false candidates, forged certificates and false log heights.
- **Faults.** About every seven seconds it kills, pauses or cuts off the next leaders, f or f+1 members, the committee, a datacenter, half of the fleet or all of it.
  Disks come back intact, torn, old, empty or corrupt.
- **Races.** In two fleets the relay drops chosen votes, so that signatures stay confirmed but unordered. The audit then aims power cuts, lost disks, handovers, upgrades and revocations at that moment.
- **A hostile network.** In one fleet the relay also replays, reorders, redirects and damages datagrams.
- **Checkpoints.** One fleet takes a checkpoint every six blocks, so that hosts return by state transfer.

**Thirteen aimed parts** each found a small fleet, and attack one kind of weakness. They are in [`testing/audit/aimed/`](../../testing/audit/aimed/), and check no deadlines.

| Part | What it does |
|---|---|
| `limits` | Fills a host's queue of detections, the unordered signatures and a disk, and then cuts the power |
| `pairs` | Starts each of the 78 pairs of twelve operations and faults at once, on the same signature, token or host |
| `traitor` | Plays one of four members with its real keys: rival certificates, false candidates, false cumulative seals and forged runs |
| `transfer` | Damages a pruned host's store, snapshot and anchors, cuts the power during a state transfer, and wipes the archivists in turn |
| `copying` | Wipes members while the log is held up, and waits for them to have all the evidence again |
| `joins` | Races joins for uses, names and addresses; replays and forges requests; withdraws, expires and fills tokens |
| `operators` | Replays commands, and uses the keys of viewers and of replaced or removed operators, with thresholds of one and two |
| `holds` | Hides a new fault behind others, and holds requests beyond the limit, without a quorum and through faults |
| `proxy` | Sends 8,000 connections with doubtful framing, and reads what the server got in nine ways that real servers do |
| `sessions` | Spreads an attack over messages, and over a restart, a lost disk, an upgrade and the arrival of its signature |
| `network` | Replays datagrams across restarts, looks for amplification, and answers a joining host from addresses that it has taken |
| `local` | Acts as another user of a host's machine, against its files, ports, API socket and caches |
| `stalls` | Kills a member, holds the log up and leaves too few hosts for a rotation, and reads what `cordon status` says |

**The audit checks itself.** `short` plants 81 breaches in its own records, one at a time, and fails unless its checker finds each one. An aimed step fails
`complete` if it could not reach the state that it attacks.

The audit excuses a late outbreak only while the reporter or more than f members are down, cut off or catching up, or during a flood of 1,100 bugs and for 5 s afterwards.
It excuses lost evidence only if more than f members lost their disks at once, all the signers had lost theirs, and the evidence replicas had had less than ten seconds to copy it.
It excuses no attack that a host allows after it has enforced the signature, whether across a restart, a handover or an upgrade, and no block by a signature whose revocation the host had shown.
It excuses a host that is ready with a shorter log than it had shown only after a power cut, and only if neither its own disk nor those of a quorum had the block.

#### What it does not cover

`short` and `full` leave these out. [The check of every row](#the-check-of-every-row) covers several traitors, storms, liars among most of the fleet, the detectors, `cordon auth`, `--fail open`, `retire` and `import`.

- More than one lying member, or one that sends different votes to different members, leads badly, or offers a false checkpoint.
- Large fleets, large storms, or a host that is surrounded by liars.
- The sandbox's accuracy and speed, the detectors, `cordon auth`, and `--fail open`.
- Founding a fleet with `cordon init`, renewing a host's keys, `cordon retire` and `cordon import`.
- Wrong clocks, and IPv6.
- On one machine, a power cut takes only the unsynced end of the store. What it does to other files needs separate machines.
- The audit sees that a signer had the evidence on its disk, and that a false candidate gets no seal. It cannot see the replay itself.
