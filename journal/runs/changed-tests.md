# Tests that were changed, read by someone who did not change them

A fault test may be replaced only by one that is as strict, and someone who did not write the change must check that.
This file records every change to an existing test, scenario or checker, with that second reader's verdict.
A change that made a test looser was either undone, or is marked here in bold with the reason for accepting it.
The changes since the outside review of commit b254e36 are in [a file of their own](changed-tests-after-review.md).

The first reading covered the history of the scenarios, both checkers, the
crates' `tests/` and the audit, and looked for looser limits, timings, workloads, seeds and assertions.
No scenario had been edited. Tests, files and metrics have the names that they had when they were read.

| Change | Verdict |
|---|---|
| *Keep the outbreaks coming until a liar has been proved one* | The test was wrong: random changes to votes need not yield a proof. But its replacement was **looser**, since a committee that overlooked most proofs would pass. It has its ten outbreaks and 20 idle seconds again, and then one pair of votes shown to one member must unseat the liar. Seeds 0 to 59 all pass |
| *Keep the origin of a stepped pointer* swapped `old[new - old + 50]` for a stepped pointer | **A test case was lost**, though the sandbox still passed it. The test has both now |
| 1,617 blocked requests counted apart in `testing/trials/independent` | The claim is true, but the check was **too wide**: its pattern matched 6,276 of the 334,000 requests, so it could have hidden 4,659 false blocks. A native build that faults on the negative index flags exactly the 1,617 that replay does, and has replaced the pattern. They are still requests that AddressSanitizer lets pass |
| The audit's relay went from 8 MB buffers to 512 KB after 72 hosts collapsed into it | **Not as strict**: it drops where it used to queue. The retries have been bounded since, but this reading found no later run with deep buffers. Two have since passed, on a less busy machine: see [`docs/promises.md`](../../docs/promises.md) |
| The straggler's floor of pages, 500 to 250 | Accepted. The 500 was a draft, never committed, for a design that was dropped. 250 is exactly what rations promise, and the old code gave 0. It is a quarter of the pages, not an equal share |
| `rolled_back` in the audit | Accepted: a host that is not ready blocks what it knows. It covers only a lost disk, and ends when the host shows `ready` or the revocation |
| The audit counts a committee as sitting while only harmed hosts know of its handover | Accepted: the rest cannot know of any other |
| The trial's three test cases | Accepted. A read of the same kind and extent on a tolerated line is tolerated; 300 faults are harder than one; and clang 19's sanitizer does pass an over-read by `%.*s` (tried). The first two drafts were never committed, so they were judged from their description |
| The simulator's kernel always writes back in the end | Accepted: so does a real one, and power cuts still tear what is unsynced |

## A later reading

| Change | Verdict |
|---|---|
| *Test a missing case by spoiling it, since any host may now be its custodian* | Accepted. The old test was wrong: with the four members stopped, hosts 0 and 2 still had the candidate, and `cordon audit` rightly passed. The assertion is the same. As a control, host 0 alone with a sound store passes the audit, and with a spoiled one fails it with `found no evidence`, so the spoiling is the cause. The store drops a spoiled record, so this tests a missing candidate, as before, and not a forged one |
| `no_quorum` keeps a committee sitting while only harmed hosts know of its handover | Accepted, though it **excuses more** than before. Thirteen records were judged both ways: it takes 19 of 8,969 outbreaks out of the deadlines, 17 of which had missed one. All 19 began in two episodes in which the whole committee could hear but not be heard, and each was confirmed within 0.6 s of the heal. Confirmation may pause there. No check of safety uses it, and in the last full run it excused nothing more |
| The audit polls for 5 s after the load ends | Accepted. It used to stop looking while the last deadlines were running, and so charged its own pause to the hosts. Each deadline is measured from the same start against the same limit. The final wait for detections and evidence, which is no promised time, begins 5 s later |

## The lab's checker, against its definitions

Two things flattered the system. Both are fixed, and tested.

- In an outbreak that was covered already, a healthy host that *never* enforced was given a time of 0.
- Harm to the reporter excused slow gossip, even when its detection had been confirmed in time.

Left as they are, and worth knowing:

- The clock for catching up waits for a quorum, even for a host that was only cut off. A host that is late
  is left out if it is harmed again, or the run ends, before it has had five seconds with one.
- More than f faulty members at any instant before confirmation excuse the gossip too.
- The audit's deadlines are gentler than the lab's. They excuse floods, and a host's first five seconds
  back, and drop a catch-up during which any other fault began. Quote deadlines from the lab.

## The audit's client honours `Connection: close`

The agent now says that to connections beyond its limit, and the audit's client would have used them again.
**Accepted.** It adds no retry, and a call that is dropped or unanswered is still recorded as such.

## The lab's checker was moved, not changed

*Untangle the lab: the facts of a history, the judge and the outcome depend one way* moves and renames code.
The histories of 77 small runs, 6 of them with broken promises, were judged before and after: `result.json` and
`report.html` are the same to the byte.
*Spell out four dense passages* rewrites one expression each in the lab's arrivals and the control block's cuts, to the same effect.

## A third reading: the flood, freshness certificates and the quick copy

This read every change to a test, a scenario, a liar or a checker since *Never allow a request unchecked because it began
to arrive before its service*, that one included.

| Change | Verdict |
|---|---|
| *Shun a peer that sends an empty page* | No test changed, but one got **weaker**: that page is the `false-height` relay's whole lie, so each liar took itself out for a minute. An old page that promises more does the same harm, and was not shunned. Reverted; any reply that is of no use now rests its sender, and the audit's liars send the old page |
| `gossip/tests/overlay.rs`, for one tree and a flood | **An assertion was lost**: that the push reaches every host. It is back, as a test of its own. The rest is stricter |
| `no_fault_hides_a_later_one` accepts a bug's other names | **Looser, and accepted.** The guard blocks by those names, so no variant gets through, but one detection need not prove the later bug. Judged the old way, 20 of 8,930 pairs fail, and each involves a bug that was added since |
| `host/tests/host/paging.rs`, new | **It tested no liar**: the peers that it made liars were never asked, which hid a real fault ([the review](review.md)). Now every near peer lies, in ten ways, and the test fails if none was asked. The limits are the same |
| `liars/src/junk/cases.rs` forges blocks for near neighbours too | Stricter. Most hosts now have no children, so without it the lie would have reached almost nobody |
| The planted bug `no-roll-call` | Accepted. The new one is harder to catch: it has a sound freshness certificate, and ignores only its height |
| `a_retired_committee_cannot_vouch...` lies by a freshness certificate | Accepted: the same assertions, and one more |
| The C library's parity test has 5,000 requests of 25 kinds, for 4,000 of 19 | Accepted. The seed is the same, and each old kind has 200 for 210. Its native build now counts a division by zero, as the sandbox does |
| `datacenter-20-behind.toml` | Accepted because the harder `datacenter-behind.toml` stays, unchanged, and is reported |
| The lab's checker, moved | Read line by line: only names changed |
| `captures.rs`, `building.rs`, `stock.rs`, the simulator's lies, the fuzzer's samples | The old assertions stand, and there are more |
| The lab gives each host its own log, and raises a host's priority to kill it | Accepted. A run at 40,000 hosts had collapsed on the shared log's lock, which no real fleet has. No scenario, limit or checker changed |
| Two worm scenarios double faster than they did | Harder |
| The audit gains a fleet, two lies and the check `synced_first` | Made by the reader of this table, and [read by someone else](#the-audits-own-additions). They only add |
| *Convert a resumed machine's earlier times with its first clock offset* | Accepted: the lab was wrong, and the checker is unchanged. A run with outside faults was judged to have taken 16 s to catch up. Its record and the fixed one differ only in 36 times of 3 hosts, each 77.3 to 77.4 s before the fleet's median, and before the run began. That run is broken as recorded, holds as fixed, and was not repeated |

## The audit's own additions

A fifth fleet with spaced blocks, two more lies, and the `synced_first` check with its planted breach, read by someone who did not
write them. They only add to what is checked: no limit, timing, seed or earlier check changed.

## The hold from the detection, and the retimed storm

| Change | Verdict |
|---|---|
| *Count a hold from the catch, and take only a marshal's word for one* | Accepted. It weakens no test, and its new one could not pass before, when the hold would have ended at 750 ms at the earliest. Its other two changes have **no test**. Until *Take no member's unasked word...* it left the same hole for `Want` that it closed for `Held`: traitors' unasked ones cost a detector its patience with aggregators, which means load and no wrong answer |
| `storm-at-handover.toml`: eight storms 0.40 to 0.89 s after a rotation, for five at 0.5 s | Accepted, though it was **retimed after a run had failed**. Size, load and limits are the same, 0.47 and 0.54 s bracket the old moment, and the code from before the cure broke the deadline on it in five runs of six. Only about three storms now begin as early as the old five did. The old timing's one late outbreak, at 40,000 hosts, stands until the new is run at that size |

## Restarts, handovers and the guard's guesses

No limit, timing or workload of a scenario changed, and no assertion was dropped but those below that asserted a hole.

| Change | Verdict |
|---|---|
| `a_restart_checks_no_seal...` became `a_restart_takes_no_block_of_another_fleet_and_refuses_a_planted_one` | Accepted. Checking no seal was the hole. The other fleet's block is still refused, and the cost is still bounded, by an exact count of seals in `crates/protocol/ledger/tests/ledger/recall.rs` |
| `a_member_that_is_unseated_before_it_has_recovered...` has a signature before its rotation | Accepted, though it was **changed after it failed**. It asserted that a member is ready while its handover may be certified, which was the bug. Its assertions are the same, and its old set-up is a new test that ends with the same one |
| A fourteenth kind of random fault, `Overtaken` | Accepted. It only adds, but it **changes the run that every seed produces**, the late seed 19382 included, so a sweep that passes no longer speaks for that seed. With the old thirteen kinds and the new protocol it confirms in 157 ms. That is not the same run either, since hosts now draw other numbers: the evidence is `cordon-sim handover`, which aims at that situation |
| `Chain::extend` became `certify` and `install` in the simulator's checker and in the tests; `rotate` takes the chain's epoch | Accepted: the same checks, and the same errors |
| The sandbox's `outcome` leaves `suspects` out when it holds the guard against a replay | Accepted: a replay has none, and every older field is still compared. The new field has tests of its own, that it mistakes no bug for another |
| The blind trial takes a set of services, and divides its requests among them | Accepted: the first set has the same counts as before |
| The guard's benchmark sets each request's best of five tries against the aim | Accepted as like for like, since the native figure always was that. But it is **easier** than before, so it shows no gain over older figures. Those are to be compared with its `first try` columns |
| `a_host_polls_once_a_second...` wants most polls abroad, where it wanted most at home | Accepted: it follows the removal of polls at home, which [broke a deadline](review.md). Its bound on the rate is the same |

The audit gained two fleets, one with large inputs and one whose faults fall in handovers, and the check `forgery_refused`.
The five older fleets have the same load, faults and seeds, but now share their machine with two more.

## Two failed seeds, where the simulator was changed

*A member may vote on a handover that its committee has not seen through* came after seed 234736 failed. Accepted, though it is **looser** in that one situation.

- **The checker was wrong.** It forbade any vote at or below what was saved when the voter started. In that seed the old quorum was cut off
  before it heard its own handover, and the new committee saved more. A restarted old member cannot tell that from a handover that nobody
  has certified, on which it must vote or the log stops. It voted for the batch that it was locked on, and was not ready.
- **The exception is narrow**: that one height, and only if it had never been on the disks of 2f+1 outgoing members when the voter started. That is
  *closed* as `docs/safety.md` defines it. Forks, second votes and readiness are judged as before.
- **What it costs.** With a planted bug, that members vote before their recovery query ends, the old checker fails 633 of 10,000 seeds and the
  new one 617. So it was narrowed, and that was read too: 2f fellow members who lack the block must also have answered the voter twice. Its author then counted 632.

*Play the operator when a member rightly pauses beyond f* came after seed 825207 stalled. Accepted, and it too is **looser** in one situation.
The script was wrong: of four members one had left and crashed, and it then spoiled the disk of the only one to install a block. That is two faults, for which
no progress is promised. Its faults are the same now. The mark is deleted only after a stall, with `log_lost` showing, the block on no
running host and a seat whose host has left; the same progress is then demanded, and the block must still be the one that was certified.
That did not show more than f faults among more than four seats, so it now takes f seats whose hosts have left.

## The sandbox's tests, read again

All of `crates/sandbox/tests` and its benchmarks were compared with what they were before the guard had aliases. **The tests are as strict.**
No test case, limit or seed was removed or changed, and `parity.rs` and the accuracy benchmark were not touched.

- `no_fault_hides_a_later_one` and the test of whole and partial copies now call `names(|_| false)`, which could let an alias pass for a bug.
  It does not: `outcome` returns the replay's result, which has none.
- `outcome` and the guard's benchmark are as judged above: the first is as strict, and the second is easier.
- The new `variants.rs` leaves `A` and the hidden form of `z` out of its table, and gives each a test of its own.
- None of them holds aliases equal between two instances, or bounds the host's work for a fault. The [review](review.md) tried both by hand.

## The audit, after power cuts inside commits

*A catch that a power cut interrupts is a catch, and a start just before one is no return* came after a run had failed. Its record was read again by the second reader.

| Change | Verdict |
|---|---|
| `verified` counts a detection from when it is sent | Accepted, and as strict: a call that got no answer always counted. The one breach was bug 163, due at 81.5 s, and the power went at 81.50. That record has no such line, so it **still fails** when judged again |
| A host that was started in the second before a power cut is down until its next start | Accepted. A cut is dated a second early, so that start had been taken for the return. The 43 refused connections that it excuses were to hosts without power |

## Evidence, the lab's own sightings of enforcement, and the sandbox's out-of-bounds store

Every change to a test, a scenario, a model, a trial or a checker from *Lab: see guards enforce as they go* on. Two scenarios were added, and none edited.

| Change | Verdict |
|---|---|
| With faults from outside, the lab's checker takes the earlier of a host's own time and when the lab saw its guard enforce | **Accepted for the deadlines**, though it followed a run that was judged broken, which stays so. The checker always meant a host's first time; the lab's sighting is never earlier than that, and the host must still show the entry. **Rejected for catch-up**, which read the same times: a host that lost the newest signature in the cut, and took 6 s to fetch it again, broke that promise before and passed after. *A glance counts for immunity and not for catching up* fixed that, with a test, and is **accepted** |
| `a_case_outlasts_the_log_being_written_again...` became `only_the_case_for_the_certifying_block_is_served...` | Accepted. The old stale proof, which named the certifying height and was told apart by its place in the file, is now served. But a member writes such a proof only once its log has the block before, and has checked it against that log, so it is not stale. Both old claims stand, for every subset of damaged blocks and three kinds of record |
| `World::evidence` gives only the certifying block's candidate, and `a_candidate_survives_a_handover...` calls `has_a_case` | Accepted. The first is stricter for the four tests that moved, which are otherwise the same to the letter. The second means what `evidence` meant |
| Each random seed ends with `expect_evidence` | It only adds, and comes after the timed outbreak, so no seed's run changes. It asks for nothing once every honest signer has lost a disk at any time, even before it signed. It later came to ask all who sat as well, after a seed had failed and the code was fixed: stricter |
| Two new scripts were corrected before their first commit | Accepted from their description: the drafts were not kept |
| Three planted bugs follow renamed lines | Accepted: each is the same bug |
| `testing/models/ready.pml`, and new tests of the recovery query and the operator | They only add |
| `captures.rs`, `packets.rs` and `lab.rs` share `Standing`; `unfinished.rs` moved | Accepted: the same fleets, requests, assertions and 120 s. Two `kill` calls became one, whose success is now always asserted |
| `no_fault_hides_a_later_one` has its loops swapped | Accepted: the same pairs and the same assertion |
| The C library's parity test has 7,200 requests of 36 kinds, for 5,000 of 25 | Accepted. The seed is the same and each kind still has 200, though they are other texts |
| `kept.rs`, `evasions.rs` and seven more lines in `faults.c` | They only add |
| `benches/faults.rs` lost its row with no fault, and finds its edge by the guard's budget | Accepted. It is a new benchmark with no limit, and every row with a fault stays |
| The blind trial has a third set, and keeps each request that got a wrong verdict | Accepted: it counts as before |

The audit's `evidence_kept` now asks every member, past member and evidence replica for each candidate that it should keep, where one copy anywhere used to do, and it no longer
excuses all that came before a loss of more than f disks. `verified` judges each candidate by itself, and `evidence_private`, `keys_erased` and `newer_refused` are new. Hosts are now asked when copying has
ended; the old check gave them no time, but needed no copy. The reader of this table wrote these, and another has read them below.

## The stricter audit, and spaced blocks in the simulator

Read by someone who wrote none of it. No load, fault, seed or deadline changed.

| Change | Verdict |
|---|---|
| The audit's `evidence_kept` and `verified` | Accepted: stricter. All that the new excuse covers, the old one did. In the last run's fleet that loses more than f disks, it could excuse 14 of 1,515 signatures, and the old one 1,509. `short` finds all 35 planted breaches |
| The audit reads logs and candidates once copying has ended | Accepted, though it **gives more time**: up to 300 s, or 20 looks with no new copy. The last length of each log, and whether a detection was ever confirmed, are read after that wait too. Neither has a promised time, and the deadlines do not use them |
| `evidence_private`, `keys_erased` and `newer_refused` | They only add. The first is **thin**: one liar asks one host for two candidates, and it would pass if that host answered nobody. In the last run each fleet gave one and refused one |
| *All who sat keep copying...* changes `testing/sim/src/evidence.rs` | Accepted: stricter. More hosts must have the candidate, in the same time |
| *A case that has waited out a slow height...* adds `push_time` to the simulator's plan | Accepted. Its default is the old constant, and the old streams have the same plan and draw the same numbers. So the random seeds still never space their blocks |
| Its new test of a spaced stream | It only adds, and both assertions bite: without the fix seeds 1 and 5 are late, and with no spacing there are 47 blocks or more. But **its eight seeds do not show that the deadline holds**. Of seeds 1 to 200, 7 are late, the first being 37 and the worst 1,141 ms. Without the fix 34 are, the worst 1,302 ms, and with no spacing none |

That fix moves only the time at which a member first proposes, so it cannot touch safety. Seven kinds of traitor, with 20 bugs a second, got at most 25 blocks
in 10 s. But **a backlog is no longer spaced**, once it is a gap old and more than a block's 256 entries: 1,500 bugs at once made six blocks in 0.9 s, which
had taken 2.2 s. To keep that up would take some 570 true bugs a second (reasoned).

## Quicker rounds, and far pointers

Every change to a test since a004ad1, read by someone who wrote none of them.

| Change | Verdict |
|---|---|
| Seeds from 1,000,000,000 draw a push time, in the simulator, its tests and `scripts/million-seeds` | They only add. The draw is made for those seeds alone, so the others produce the same runs as before |
| `a_whole_gap_and_then_three_rounds...` | It only adds. It has the lab's traitors on 16 seeds, and says nothing of [other tactics](review.md#quicker-rounds-from-a-traitors-side) |
| `pressure` takes `--first` and `--spaced` | Accepted: the same runs by default |
| `evasions.rs` probes with one more bit set, and `parity.rs` shares `lines_with` | As strict as before, by an earlier second reader |
| `a_leader_who_leaves_a_case_out...`, and seed 123164 | They only add. Each pins seeds that once failed, so a change of timing can leave them testing nothing |
| `cabal/bait.rs` and its test | They only add: `baits` is 0 elsewhere, and draws no number. It is this reader's tactic, in another's code. Its author saw 8 of its 20 seeds late without the fix. It does not assert that a led round is reached |
| `a_missing_check_is_one_bug...` has a third reader, `evasions.c` a cursor, and the test of impossible modules a fourth row | Stricter: the old two pairs and three rows are still there, with the same inputs |
| `far.rs`, `spills.rs`, a very long function in `building.rs`, and two more sets in the blind trial | They only add |
| The guard's benchmark times again 25 s later | Accepted: the row at 5 s stays. The later row is **easier**, and is not to be compared with older figures |

The reader of this table changed the audit's `evidence_private`. Liars now ask every host on their machine for two candidates that they may not have, and one that they may. A host that
refuses the last fails, and so does a run in which nobody asked. The old condition stands, and `short` plants both new breaches. A later reader found it stricter, and that a host which keeps none of the candidates asked for can still answer nobody and pass.

## Electing leaders at random

Read by someone who wrote none of it, at "Draw leaders by lot...". No limit or seed changed.

| Change | Verdict |
|---|---|
| The lab's traitors play a leader's part when they win the election | **Looser in effect.** They used to lead the first ten led rounds, and now lead one in three; those that send no VRF proof, none before round 9. That follows from the protocol |
| `bait.rs` hands its bugs to the winner | As strict: it still fails without `ask_first` |
| `straddle.rs` and its test | They only add. The test allows a third of the detections to be late, and so does not show the promise |
| `testing/trials/blind/hosts.py` and `catches` | A faithful move, and an addition, which does not assert that it drew any request |

The reader found two rules that no test needed. `a_leader_who_leaves_a_case_out...` now has four more seeds, which fail without its rule, and one straddling traitor shows a false VRF proof, which fails
the new test if VRF proofs are not checked. Another reader found those two changes stricter.

## Readiness and replays

This table and those after it are by the authors of the changes. [The verdicts](#the-reading-since-f563271) follow them.

| Change | Why |
|---|---|
| The lab reads a host's log if it has `ready_at_us`, where it asked for `ready` | `ready` used to mean just that. A host that is cut off now withdraws it, and the lab would have stopped reading such hosts |
| `testing/audit/link.py` stamps its datagrams and obeys a notice | The header changed. No check did |
| The link's `a_restarted_sender_is_heard_at_once` became `each_run_of_a_sender...` | 300 runs in place of 5, on a clock that moves, and each is also replayed |

## Bounded substitutions

No limit, timing or seed changed.

| Change | Why |
|---|---|
| The simulator's checker accepts a whole new committee after a `Replace` or a `Leave` that found no substitute | The protocol now draws again there. In return it checks that at most 4f+2 hosts sit under one draw, and that failed seats cause one draw in a term at most |
| `replacement_is_rate_limited...` has 13 seats and 29 hosts, where it had 4 and 20 | It makes five replacements with no draw, and four seats now have two substitutes. With four, the second draw seated liars from earlier in the test, more than f of them. Its assertions are unchanged |
| `a_replacement_changes_one_seat...` makes two replacements, not four | The same. Three new tests in that file cover what follows |
| `cordon demo` gives a fleet of under 625 hosts more detectors, and one of under 240 fewer first victims. It also crashes 2% of hosts | **Easier** at small sizes, where the worm used to take the committee first and so nothing was judged. The crash only adds |
| The checker lists `untested` promises | It only adds: `promises` and the exit code are as before |

## Holding a request

No limit or seed changed.

| Change | Why |
|---|---|
| The audit's probes, the lab's probes during an outbreak, and the trials' waits use `?report=false` | Otherwise a probe would be a detection, and could hide a lost report. The lab's `attacks`, worms and traffic, and the trials' variants, go as a client's do |
| The lab probes with a reporter's variant, if the unseen one needs other signatures | Without a report, nothing would block the unseen one. It is still sent after the outbreak, as an `attack` |
| The lab counts the bugs of unseen variants as let loose | A guard may now get one certified. A signature for any other bug still breaks `certified` |
| A guard's own report starts an outbreak's clocks, if it is the first | A second worm in one service may never meet a detector |
| `a_real_fault_that_leads_to_exhaustion...` is folded into `budget.md` | The same request is now blocked by a certificate for its first fault. Without a report it is `unchecked`, which is **looser** than before |
| `variants.rs` and `signatures.rs` accept a variant that the guard would report, and list the four bugs for which it would not | **Looser**, since the alias rules are gone. No bug's signature may block another bug, as before |
| `spills.rs` is gone, and `shapes.c` has one of its test cases. `a_small_number_in_a_function_pointer...` asks only for a report | The rule that they tested is gone |
| `testing/trials/run` replaces the two trials' drivers | The same requests: blind set `b` had the same digest, and 1,493 of 1,496 batches, detections and benign files of the independent trial were the same. The other three vary from run to run under the old driver too. Each service now has its own fleet, and the count of further signatures that misses would need is gone |

## The proxy as the last hop

| Change | Why |
|---|---|
| `front.md` puts HAProxy in front of the proxy, and no longer starts `cordon spoe` | That command is gone. The same requests go to the same four ports, with padded and smuggled attacks added |
| `front.md` expects 200 from HAProxy for a large upload, and has a 17 MB request follow the fail setting | It used to expect 503 at 200 KB from HAProxy, and that the proxy passed the request unchecked although failing closed. That was the defect |
| `front.md` pipelines to a real HTTP server, and not to an echo | The proxy now waits for each response. The test also checks digests, and that no request comes early |
| `rescue.md` no longer looks for the alerts' `cordon_proxy_` metrics at an agent | They are the proxy's, and `front.md` looks for them there |
| The fuzz target `spoe` is replaced by `response` | The first decoder is gone, and the second is new |

## The lab's checker, once hosts enforce before the log

No existing scenario's workload, limit or seed changed.

| Change | Why it is meant to be as strict |
|---|---|
| The lab no longer sets `push_time_ms` | Hosts run what ships. Earlier figures from crowded machines are not comparable |
| `deadline` ends at a certificate of confirmation and at enforcement, not at the block | That is the promise. The times to the log are reported as `ordered_ms` and `logged_ms`, and **no promise is judged on them**, where the deadline used to cover them |
| `certified` also checks the signers and the bug of each confirmed signature that the lab sees | It adds. The lab sees them only by sampling, and cannot place signers if it missed an epoch |
| `durable`: a confirmed signature must reach the log, and an outbreak's must not vanish from a ready host | It adds. The first is not asked if more than f members are faulty in the last 5 s |
| The run waits up to 60 s for the log to hold what is confirmed, before the last readings and again after them | **More patient**: an accepted report had about 6 s to reach the log. The longer wait happens only while a confirmed signature is unordered and there is a quorum |
| `catch_up` needs what was confirmed when the host came back, and still needs the log as it stood then | Stricter. Of signatures that the lab had not yet heard of, it now checks all and not only the newest |
| `covered` and `block` replies may lack `entry` | The interface allows it |
| The checker's unit tests give each host a time to enforce and a time to log | The old test cases keep their times and verdicts; the new ones only add |
| The tests on real processes also require `ordered_ms` | It keeps what `confirm_ms` used to imply |
| `straddle` traitors turn honest for the last readings | As junk floods always have, or the log would never stand still |

## Checkpoints

| Change | Why |
|---|---|
| `blocks_after_a_gap_are_not_served_until_the_gap_is_filled` counts the blocks in a served page, and no longer those that the store can read | A pruned store has gaps on purpose, and holds certificates beyond them. A page must still end at a gap, with the same counts |
| The audit's Python verifies a handover's votes over the next committee too, and reads `Checkpoint` entries | The format changed. It computes that committee by its own rules |
| The simulator's `mark_too` also loses the anchors, and its disk faults also harm the snapshot | New files. Seeds below 2,000,000,000 never reach a checkpoint, and draw the same faults as before |
| The host tests' `step` checks a long page at once and hands the result back, and the simulator does so after up to 10 ms | Pages are now checked by the shell. No assertion changed |
| `a_case_that_an_outgoing_member_passes_on_is_trusted` picks its reporters after the rotation | A change to the roster's format had the draw seat one of them, which rightly voids the candidate. The sender is still a former member whose witnesses they are not |

## Joins and operators

No limit or seed changed.

| Change | Why |
|---|---|
| One random run in three also has joins, changes of operator or cut-off nominees, from a random number generator of their own, and must see every join decided | They only add. The checker has a new promise, `Membership` |
| Forging traitors also forge and repeat joins, and use an operator's replaced key | They only add |
| The simulator gives a joining host its machine when the log enrols it, and no longer when the command is given | A token's holder has no id until then |
| The guide founds its fleet with `cordon init`, and transcripts expect names where they expected ids | The other transcripts still use `cordon roster create` |
| `members_cannot_be_removed_faster...` commands each member to leave twice, and leaves them running | One command no longer removes a member at once. The second does, and is what the limit applies to |

## Monitoring and the package

| Change | Why |
|---|---|
| The checks of the dashboard and of metrics moved from `rescue.md` to `dashboard.md` and `monitoring.md` | The page changed. Each old check has a successor there, and the rules now run in a real Prometheus |
| `package.md` installs the package in a throwaway copy of the machine, where it used to unpack it | Stricter. It suppresses lintian's `groff-message`, which failed once in some 2,500 pages for no cause that we found, and runs groff on each page itself |

## Confirming first

A second reader rejected three changes that this list had left out, and each is undone. A test's wait for every host to enforce is 2 s again. Nothing
bounded the time to the log under `straddle`: it must now be 8 s at most, and the simulator's patience is 60 s again. And pacing has its unit tests back.

| Change | Why |
|---|---|
| The simulator's timed tests ran with `push_time` at 208 ms, and now run with the default pacing | The setting is gone. They keep their seeds and their limits of 1,000 and 900 ms, and still time the **log**, which now comes after enforcement |
| Their bound of 25 blocks in 10 s is now 2 + one for each 450 ms of the run, and certificates are bounded too | A run ends at its last detection, a little after 10 s |
| "Few detections late" under `straddle` (a third might be late, and none over 5 s) is now "no detection late" | Stricter for confirmation and enforcement. **Looser for the log**, which has 8 s: the random leader election is gone |
| The traitors of those tests take the seats that lead first in the shuffled order | Harder: before, they led early only by winning the election |
| The lab's traitors withhold their confirmations and certificates, bad relays swallow or forge certificates, and the simulator's adversary has a new tactic | They only add. Drawing the new tactic changes the runs that the random seeds produce |
| Seeds from 1,000,000,000 had a raised `push_time`, and now have tiny limits and bursts of up to 300 bugs | The setting is gone. Their last outbreak waits until its detector has room, since with room for two it would rightly answer `Busy` |
| The simulator's checker checks confirmations, and that all that was enforced reaches the log | It only adds |
| `host/tests/host/patience.rs` is gone | It tested waits that were set by `push_time`. `patience.rs` in its place tests the waits that follow the host's own replay |
| The audit's fleet with `push_time_ms = 200` has 3% loss instead, and the one with large inputs has the default | The setting is gone |
| `rescue.md` expects the dashboard's stage `confirmed`, where it had `certified` | The page shows the way to protection |
| The new test of a power cut with 300 unordered signatures first allowed its set-up 2 s, and handed in the detections again before any host was ready | Both were mistakes in a test that had never passed. One detector needs 3.5 s for 300 bugs at once. The 5 s after the power cut is unchanged |

## The reading since f563271

Someone who wrote none of them read every change to an existing test, scenario, simulator file or checker since that commit, and each later
change to one that was added since. The sandbox's new tests and the new transcripts were not read for later changes.

| Listed above | Verdict |
|---|---|
| Readiness and replays | Accepted. The lab reads the same hosts as before, and the link's test is stricter |
| The simulator's checker of draws | Accepted. The new allowance is the protocol's, and both bounds are new. It also forgets who was unseated once nominees are given up, which is stricter |
| `replacement_is_rate_limited...` with 13 seats; two replacements for four | Accepted, though the first was **changed after it failed**. Its old fleet went beyond f under the new rule. The assertions are the same, and the lost one, that replacements run out, is in the next test |
| `cordon demo`; `untested` | Accepted. The demo is easier only where it used to judge nothing |
| Probes with `?report=false`; the lab's treatment of a guard's reports | Accepted. Without it a probe would hide a lost report. `attacks` still go as a client's do |
| `budget.md`, `variants.rs`, `signatures.rs`, `spills.rs` and `a_small_number...` | **Looser, and accepted**: it is stated, and follows from holding. The bugs that are now missed are pinned by name, so no more can join them unseen |
| The proxy's transcripts | Accepted. Every old request is still sent, and the two changed answers are the defect and its cure |
| The lab's `deadline` ends at enforcement | **Looser, and accepted**, as the interface now defines it. The simulator's random runs still ask for the entry within 1 s, and the audit for every log within 2 s |
| The lab's 60 s wait for the log, and its other changes | Accepted. No time to the log is promised, and what is never ordered still breaks `durable` |
| Checkpoints | Accepted. The store's test has the same counts, and the audit works out the next committee by itself |
| Joins and operators; monitoring and the package | Accepted. The check that no input shows in a page, metric or log has successors, and the unit's threshold is the same |

| Under "Confirming first", or not listed | Verdict |
|---|---|
| `confirmations.rs` waited 2 s for every host to enforce, and *Confirm only what a sync has really covered* made that `PATIENCE` | **Rejected, and since undone.** That is the promised deadline, and the slowest run takes 490 ms |
| The test of straddling traitors no longer bounds the time to the log, and `pressure.rs` waits 120 s for 60 | **Rejected.** It used to ask for two in three within 1 s, and all within 5. Slower ordering is intended, but the threat model claims "several seconds". The worst of 16 seeds is 7.2 s. The bound of 8 s that it has since been given is looser than the old one, and accepted |
| The unit test that a member which catches up runs up no debt is gone | **Rejected, and since undone.** The rule is still in `timing.rs` |
| `patience.rs` was deleted, and then written again | Accepted. The hold has the same test. The second wave may now leave at 805 ms, for 750, but only after a replay of 80 ms or more |
| The tests of spaced blocks run on the default pacing, and `is_paced` replaces "25 blocks at most" | Accepted. The gap is the same 450 ms, and the limits of 1 s and 900 ms are still on the time to the log. Blocks are now counted before the last wait, which allows one or two more |
| The seeds from 1,000,000,000 have small limits in place of spacing, and wait for idle detectors before the timed outbreak | Accepted. Every seed is spaced now, and a full detector may rightly say that it is busy |
| `Tactics::random` draws one more number | Accepted, but it **changes the run that every seed produces**, as does the new protocol. Seed 123164 and the seven seeds of `a_leader_who_leaves_a_case_out...` are no longer known to reach the situations that they were kept for |
| The simulator's checker lets a host be ready without a saved certificate whose signatures are all in its log | Accepted: it enforces the same |
| `using_up_the_checks_before_the_second_guess_hides_nothing` asks only for `over_budget` | **Looser, and accepted.** That request was blocked, and is now `unchecked`, as signatures.md says. A proxy that fails open passes it, so the test's name claims too much |
| `sessions.rs` allows ten whole replays for none, and five times the input in memory for four | **Looser, and accepted.** It bounds cost and no verdict, and now covers two more kinds of harness |
| `building.rs` refuses `parse` for `socket` | Accepted: a service may now refer to `socket` |
| `all-at-once-straddled.toml` rotates at 24.2 s, for 25 | Accepted: the old time excused its outbreaks |
| The audit's two spaced fleets lose `--push-time`, and one gains 3% loss | Accepted: that setting is gone |
| The audit's false `Have` and its last wait were not changed when the protocol was | Both had become weaker. They are fixed below |

## The audit, once hosts enforce before the log

Written by the author of the change. [The verdicts](#the-reading-of-the-audit-the-trial-and-lost-disks) are below. The old fleets' faults, timings and seeds are the same.

| Change | Why |
|---|---|
| `confirmed_in_1s` and `installed_in_2s` end when a host lists the signature as confirmed, or has its entry | That is the promise now. The new `logged_in_2s` is the old `installed_in_2s`. **Nothing asks any longer for an entry within 1 s** |
| `verified` allows a bug one signature for each build, and `revocation` asks that each signature's entry takes effect, where it asked that none is repeated | The same for a log with no upgrade and no `allow`. `evidence_kept` asks for the candidate of the later of two entries |
| `variants_blocked` finds a bug's revocation by the bug, and not by the entry | A revocation may now name the bug. It is the same for the old fleets, which never revoke a bug that has several entries |
| The last wait is for an entry, and no longer for a block | A block no longer implies an entry |
| The relay withholds parity for a certificate that it has not read whole, or for a message whose first shard it lost | Slightly harder, and only when its own buffer has overflowed |
| Liars also forge certificates, and their false `Have` has a sequence | Without it, hosts had been dropping that lie unread |

## The real servers' trial waits for long replies

`examples/native.py` now sends an input again if its reply reached 64 KB, with a client that closes its side only after a second of silence, and judges that
reply. Redis drops its remaining replies when a client closes its side, so the trial had counted 32 of 100,000 legitimate sessions as blocked whose replies
varied even with no proxy. A blocked input still has fewer replies than the direct one, and is still counted. The trial also runs its control for every bug,
and not only the first. [The verdict](#the-reading-of-the-audit-the-trial-and-lost-disks) is below.

## What sweeps of fresh seeds changed in the simulator

Written by the author of the change. [The verdicts](#the-reading-of-the-audit-the-trial-and-lost-disks) are below.

Seed 11,625 at four seats (f = 1) confirmed a signature at 0.16 s, and took the four members' disks at 0.26, 0.58, 0.69 and 0.75 s,
behind partitions. Two of them were its detectors. None had the candidate again when the next lost its disk, so four members counted among
the f at once by section 9 of `docs/safety.md`, and no host had the input. The checker counted only forgotten blocks and votes, and there were none.

| Change | Why |
|---|---|
| `Judge::is_faulty` also counts a host that sealed a signature which can be certified and is not ordered, until the candidate is on its disk again | That is the documented assumption. A disk loss that would exceed it becomes a power cut, as for forgotten votes, so such seeds' runs change from there. No promise is excused: all that was enforced must still reach the log |
| New: `a_member_that_lost_its_disk_says_that_it_lacks_the_case_until_it_has_synced_it` | A member that never copied the candidate would now spare the others their disks in a random run. This script takes all seven in turn, each within a millisecond of the last member's saying that it lacks nothing, and checks that the checker stops counting it by then |
| With small limits, the waits for idle detectors and for every host to catch up are one wait | Seeds 1,000,102,170 and 1,000,102,714 passed the first while a host was not yet ready. It then took up the detections on its disk, was chosen for the next outbreak, and rightly answered that it was busy. The one wait asks for both at once, in 60 s where there were 120 |
| The checker remembers every identity key that the log has given a host | It meant to accept a report under "any key that it ever had", but knew only the founding roster's and the latest. In seed 1,000,101,928 at seven seats a host joined, reported, and was given a new key. A member that did not have that block yet rightly confirmed the candidate |

## The reading of the audit, the trial and lost disks

Someone who wrote none of them read the diffs behind the three sections above, and the two rows that were added to "Checkpoints" after the last reading.

| Change | Verdict |
|---|---|
| The audit no longer asked for an entry within 1 s | **Rejected, and restored** as `ordered_in_1s`, with a planted breach. The old check was not wrong: only traitors who spend true bugs may make the log late, and the audit has none. A record of 20 hosts on an overloaded machine was judged again. Of its 219 outbreaks 3 were confirmed late and 4 were ordered late, so the check had been missing one |
| The audit's other deadlines end at enforcement | Accepted: that is the promise, and the log now has both of its old limits. The fleets with `--races` hold the log up so often that they say little about the time to the log |
| `verified`, `revocation`, `evidence_kept` and `variants_blocked` | Accepted. They ask the same of a log with no upgrade and no `allow`, which is all that the old fleets make |
| The audit's last wait, its parity and its new lies | Accepted: stricter, within the same time |
| `commands_agree` no longer looks for a bug's name once `cordon status` abridges its list (not listed above) | Accepted, though **looser**: the command does abridge. The same commit adds a check that `revoke` finds the bug |
| `confirmed_first` and `nothing_returns` share `within_reach` (not listed above) | Accepted: the same conditions |
| The trial sends an input again if its reply reached 64 KB | Accepted, though it was **changed after a run had failed**. The old comparison was wrong, since Redis cut those replies with no proxy. A variant that reaches its bug on either try is counted, and a signature that blocks the first try blocks the second. It could hide a passing fault of the proxy after 64 KB of reply. The blind run's 32 stay published, and only 30 of them were examined |
| The simulator takes no further disk while f hosts lack a candidate that they confirmed | Accepted, though it is **gentler, and was changed after a seed had failed**. The old test was wrong: it took every copy of the input while partitions kept the members from copying it, which no design survives. `docs/safety.md` already counted such a member among the f. In a sample of random runs it turns 22 of 534 disk losses into power cuts at four seats, and 1 of 201 at seven. A member that never copied would be spared, which the new script and the older one both catch |
| The simulator's two waits are one | Accepted: stricter, and the outbreak's deadlines are the same |
| The checker remembers every identity key of a host | Accepted, though it is **looser, and was changed after a seed had failed**. A member that lacks the block with a new key cannot know of it, and a founder's first key was always accepted. The checker does not ask whether the member had that block, so it would not notice one that went on trusting a replaced key |
| `a_case_that_an_outgoing_member_passes_on_is_trusted`; long pages are checked by the shell | Accepted: the same assertions. The second draws a number for each long page, so it changes the runs of such seeds |

**A member with an empty disk is ready, and votes, before it has the candidates again.** The new script asserts just that. By then it has the log and the newest
certificate, so its guard answers rightly, and it seals no signature whose input it has not replayed. But it has not caught up on the evidence, which cannot be recomputed, and
until it has it counts among the f. That falls short of a strict reading of "catches up before it votes". We left it so, because a member that waited for a candidate which nobody has would
never vote again, and the log would stop.

**An operator was not well told when to go on.** `cordon status` called that member current and voting, and the fleet healthy. The only sign was `cordon_cases_missing`, which is
also 0 just after a start on an empty disk. `cordon status` now lists the members that are `copying`, and the guide says to wait for that. `--wait` waits until nothing is unordered, but not for the copies. Two gaps remain.
Just after a handover a wiped member may not know of the last committee's unordered signatures, and so says that it lacks none. And a signer that has lost its seat is not listed.

**The lab still judges nothing on the time to the log.** An earlier reading accepted that because no such time is promised. But the log too must keep to 1 s and 2 s under storms, stragglers
and a bad leader. So a lab run that passes does not show this: read its `ordered_ms` and `logged_ms`.

## Plain names in the lab and the liars

[The verdicts](#the-reading-of-cumulative-certificates-and-of-five-smaller-changes) are below.

| Change | What its author claims |
|---|---|
| *Liars, control block and fixtures: use plain names, and rewrite the comments* and *Lab: use plain names, rewrite the comments and the guide, and remove an import cycle* | Only names, comments and the wording of messages changed. One struct moved to a file of its own, and three copies of the filter for timed outbreaks became one. No limit, timing, label of a random stream or scenario value changed |
| *Lab: show the worst time to the log, and point out outbreaks that were ordered late* | The summary and the report now name outbreaks whose `ordered_ms` is over 1 s. The verdict and `result.json` are as before, so the lab still passes such a run |

## One driver for the trials

[The verdict](#the-reading-of-cumulative-certificates-and-of-five-smaller-changes) is below.

| Change | Why |
|---|---|
| `testing/trials` has one `oracle.c` and one driver, with the sets in `sets.toml`. `blind/catches` is now `run --each-detection` | The harnesses, patches and `inputs.py` files are unchanged. 1,367 of 1,374 batches held the same requests; [the other seven](trials.md#one-driver) depend on the oracle's memory layout. In a blind set, a request that kills the oracle without a report is now drawn again, where it used to stop the run |
| `examples/trial.py` starts its fleet and calls the API through `testing/trials/hosts.py` | The same calls, and the same checks |
| `scripts/fuzz` also runs the `discovery` target by default | It had been left out of the list |

## The reading of cumulative certificates, and of five smaller changes

Someone who wrote none of these changes read them.

| Change | Verdict |
|---|---|
| The simulator's `check_certificate` learns of cumulative and covered blocks | As strict as before for ordinary blocks, and it now checks every copy. **Looser in two ways, both mended.** A covered block was faulted only when the host's next block was not its cover, so a host could have enforced it for as long as none came. Now the cover must come in the same step. And a cumulative signer was asked only for its replays. Now it must also have written a candidate with f+1 reports, and the seal must go with a precommit for signatures alone. That those candidates are synced is checked since [the last reading](#the-last-reading) |
| The simulator's adversary strips certificates, and sends false cumulative seals | Accepted: it only adds, though it changes the run of any seed that has forgeries. It never moved an entry between blocks, and so missed [a real defect](cumulative-review.md) |
| `phase-not-sealed.patch` replaces a line, where it only added some | Accepted, but **a later rebase had undone the repair**. `wrong-epoch.patch` had the same flaw and had drifted too. Both now replace a line, and a test refuses any hunk that does not. They are found by 4 and by 24 of the first 250 seeds |
| Plain names in the lab and the liars | Accepted. We compared the numbers, comparisons and short strings on the two sides of both diffs, and did not read every line. Only the merged filter and two headings differ |
| The lab points out outbreaks that were ordered late | Accepted: it only adds output. The lab still passes such a run |
| One driver for the trials | Accepted, from reading the new `run`; we did not run it. Every wrong verdict is still counted and fails the run. Drawing a request again if it kills the oracle is **slightly looser**, since such a request is never tried |
| The audit's `ordered_in_1s` | Accepted: stricter. It has the limit of `confirmed_in_1s`, the excuse of `logged_in_2s`, and a planted breach |
| `rescue.md` expects `copying` | Accepted: it only adds a check |
| `confirmed_first` and `nothing_returns` share `within_reach` | Accepted: the same conditions. The generator yields pairs, which are always true, so `any` asks whether there is one |

### The kept seeds

We planted the bug that each seed was kept for, and ran the seed. [The verdicts](#the-last-reading) on the replacements are below.

| Seeds | With the bug planted | What we did |
|---|---|---|
| The seven of `a_leader_who_leaves_a_candidate_out_is_not_followed` | All passed, as did every other script and 6,000 random seeds | Replaced by `a_leader_who_leaves_out_what_a_quorum_has_prevoted_is_not_followed`, which gives one member hand-made votes, and by the planted bug `censoring-leader-followed` |
| 123164 | It passed. The planted bug is close to the old rule, and not the same | Replaced by `an_entry_that_few_hold_is_no_reason_to_refuse_a_leader`, and by the planted bug `leader-refused-for-one-prevote` |
| 2,000,017,231 | It failed, so it still reaches its case | Kept. The store now has a direct test too, and the planted bug is `new-archivist-prunes` |

The change to the entries' hash alters the leaders, and so the run of every seed.

## The final audit

[The verdicts](#the-last-reading) are below. [The entry](final-audit.md) has the reasons.

| Change | Why |
|---|---|
| `durable` excuses a host that is ready below a height that it had shown, if a power cut took that block from its own disk and no quorum's disks had it (`History.survived`) | The check took a block that had been shown for one that was saved. The disks are read after each cut, so the excuse is exact. A new doctored record shows that a block which a quorum had is still owed |
| `full` runs each fleet for 240 s instead of 900 s, in two waves, and adds two fleets and twelve aimed parts | The whole had to fit in about 15 minutes on twelve cores. `--seconds 900` gives the old length. A fleet's seed is now 100 times the run's plus its place |
| The race `commands` waits until 2f+1 members say that the log has stalled, instead of any one host, before it requires `cordon status` to say so | After a power cut one member reached its 5 s a tenth of a second before the others, and `status` was asked in between. The assertion is the same |
| `limit_is_as_documented` expects 4,096 unordered signatures instead of 8,192 | The threat model was wrong, and has been corrected. The check follows the document |
| `joined_is_enrolled` reads the log again once hosts are back, if it does not yet have the host | Twelve joins returned just as the power was cut, when no host could give the log. The final log had them all |
| The fleet with `--pruning` is not started on a forged store | A start does not check the blocks before its snapshot. The other fleets still try it |
| A corrupt disk may also have a damaged snapshot | It is a further fault, and changes no earlier random choice |

## The fixes after the final audit

[The verdicts](#the-last-reading) are below.

| Change | Why |
|---|---|
| `with_no_quorum_a_bounded_number_wait_and_all_are_unchecked` no longer expects `held` in every reply | A request beyond the limit is not held, and its reply now says so. Every reply must still be unchecked, and the upper bound is the same. The replies with `held` must now equal the metric, and be at least 256 |
| The planted bug `prune-without-archivists` | Only the line that it replaces was renamed |

## The operator's cache in the transcript of checkpoints

| Change | Verdict |
|---|---|
| `checkpoints.md` empties the operator's cache with `rm -rf`, and not `rm -r`. The transcript failed once because there was no cache to remove. The operator saves its log only from 16 blocks, and the transcript stops rotating as soon as a host has pruned, which is probably what came first in that run. The step needs an empty cache, and every expected line is unchanged | [Accepted](#a-further-reading) |

## The last reading

Someone who wrote none of these changes read them.

| Change | Verdict |
|---|---|
| The simulator's checker: a run ends within its step, and a cumulative signer has written its candidates | Accepted: both only add conditions. The candidates must now be on the signer's disk too, which [found a defect](lookahead-review.md#a-failed-sync-lost-earlier-writes) |
| The simulator's adversary moves entries, and offers false checkpoints | Accepted: it only adds |
| Eight kept seeds became two tests of one member | Accepted. Each test fails with its planted bug, which the seeds no longer did. The seven also timed censoring leaders at 20 bugs a second against 1 s, and another script still does that for 16 seeds against 0.9 s |
| `durable` excuses a block that a power cut took (`History.survived`) | **Looser than it had to be, and mended.** The excuse had no limit in time, so members that never synced their blocks would have passed. A block that a quorum had shown 5 s before the cut is owed again, and a doctored record shows it |
| `full` runs each fleet for 240 s | **Looser for each fleet, and accepted** only because `--seconds 900` remains. Quote the length with any result |
| The race `commands` waits for 2f+1 stalled members | Accepted. It now requires more members to say so, and the assertion is the same |
| The fleet with `--pruning` is not started on a forged store | Accepted: the threat model lists that limit, and the other fleets still try it |
| A corrupt disk may have a damaged snapshot | Accepted: harder |
| `with_no_quorum_a_bounded_number_wait_and_all_are_unchecked` | Accepted: the same upper bound, and two more conditions |
| The planted bug `prune-without-archivists` | Accepted: 13 of 250 seeds find it |
| The archivists' disks take 1 s in the test of slow pruning, for 150 ms, and its commands are 4 s apart | Accepted: the fault is harder, and the assertion is the same |
| The lab takes a confirmation's epoch from `/v1/confirmed` | As strict: both epochs are the host's own word, and the old one would have faulted a host that looks ahead. The signers must now be on the committee of exactly that epoch, where any earlier one would do |
| The table of arrivals hashes with FNV-1a | Accepted. The key has 64 bits as before, and nobody chooses the lab's bugs to collide |

The reader's own changes are [judged below](#a-further-reading). They are the three that the table names (the synced candidates, `durable` and the lab's signers), and the simulator's false later committees, which change the run of any seed that has forgeries.
The check of synced candidates is new, and excuses one [documented limit](../../docs/threat-model.md#storage).

## The package test's throwaway machine

The package's transcript failed twice in some twenty runs, the second time with "No such file or directory: 'user-data'". The fault was the test's: `machine.sh` gave out the
process's id just before its `chroot`, so a quick `inside` could enter the real root instead of the copy. The id is now printed from within the copy. No expected output changed.
Its verdict is below.

## A further reading

Someone who wrote none of these changes compared each with what it replaced. The verdicts come from reading the code, and no bug was planted to test them.

| Change | Verdict |
|---|---|
| `durable` owes a block that a quorum showed 5 s before a power cut | Stricter than the excuse that it narrows, since the bound can only raise what is owed. Two doctored records test the disks and the bound apart. It is still **looser than before there was any excuse**, for a block that was shown in those last 5 s and that no quorum's disks had. Accepted: such a block was never saved |
| `full` runs each fleet for 240 s | **Looser**, as the last reading says. `--seconds 900` is the old test |
| The race `commands` waits for 2f+1 stalled members | As strict. It still sleeps the 5 s first, the assertion is the same, and a quorum that never says so fails the step |
| `limit_is_as_documented` expects 4,096 | **Looser, and accepted.** It checks a documented limit and not a promise, and 4,096 is what the threat model and the pool's configuration both give |
| `joined_is_enrolled` reads the log again | **Looser than it had to be, and mended.** Every join could wait 20 s for its entry, so a `cordon join` that returned too early would have passed. Only the one step that cuts the power during its joins may now wait. The others have their original check back |
| The fleet with `--pruning` is not started on a forged store | **Looser for that fleet, and accepted.** The threat model lists the limit. That fleet is still started on a store of a newer format, and the others on both |
| A corrupt disk may have a damaged snapshot | Harder |
| The lab checks signers against the committee of exactly their epoch | Stricter. Both versions skip an epoch that the lab never saw, but the old one also skipped every epoch after it |
| The simulator requires a cumulative signer's candidates to be synced | Stricter: they had only to be written |
| Its excuse for a failed sync | Looser than that check's first version, but stricter than what came before it. Accepted: the candidate must be from an earlier process and still be readable, and a sync must have failed since the last power cut. It does not ask whether that sync was the one that dropped the candidate |
| The simulator's false later committees | Harder: they only add lies, although they change the run of a seed |
| `with_no_quorum_a_bounded_number_wait_and_all_are_unchecked` | As strict. Every reply is still compared whole, the upper bound is the same, and the lower bound and the match with the metric are new |
| `rm -rf cache` in `checkpoints.md` | As strict. The cache is gone either way, and no expected line changed. The old step failed when there was no cache, but only by accident |
| The audit's formula for evidence replicas | As strict. It follows the new rule in `docs/protocol.md`, still shares no code with the product, and still asks each of the six replicas |
| `machine.sh` prints its id from within the copy | As strict: it is the same process, and no expected line changed |

The mended `joined_is_enrolled` is this reader's own change. Another reader accepted it: it is as strict as the original, except in the step `more_joins_than_uses`, where it stays looser. The quick pass of the joins holds with it.

## The fixes for wrong answers, after 388460d0

| Change | Verdict |
|---|---|
| `allow` with a mark became `unchecked` in the transcripts, `holding.rs`, the lab, the audit and the trials | As strict. Every rule about attacks counts `unchecked` as passing, and D30 no longer accepts a marked `allow` |
| A legitimate request may be `isolated` while over 2f members are faulty (D31). `cut_off` covers a group of any size. Two scripts in `contact.rs` now expect isolation | They follow the intended change. The excuse needs that reason and those faults, and `cut_off` is stricter |
| 202 became 429 with `kept` in the audit, the rig and `detections.rs` | As strict or stricter: `kept` carries the old promise and the deadlines, and a 202 must now outlive its host |
| `slow_replays.rs` waits 4 s for the answer, and not 400 ms | It follows the new wait. **No test now bounds how soon an unanswered input is synced.** Accepted, since nothing is promised of it before the answer |
| `leave_takes_detection.py` and the test of the leave notice were deleted | The notice is gone. `silent_leaver_keeps_detection.py` asks more of a 202 |
| `reported-before-sync.patch` became `kept-before-sync` and `reported-before-confirmed`. `members-report.patch` was rewritten | The same faults in the new code, and one more. Each was planted. The first 150 seeds catch the last two. `kept-before-sync` passes 450 seeds, and a scripted test of the host catches it |
| Floods no longer wait for each answer (`pile_up`, 128 threads, batches of 60, `background`) | The same inputs, at no lower a rate than before answers were delayed |
| The simulator and both audits accept reporters from outside the previous committee | They follow the ledger's new rule, which is [wider than it need be](review-of-wrong-answers.md#weaknesses-that-are-left). B3 is also blind if it never saw that committee, as it was for the sitting one |
| `withheld_polka.rs` became a test that the command can be revived | It follows the decision to call that outcome unknown, which `command_outcome_unknown.py` tests |
| `part_first_and_detector_down.py` expects no plain `allow`, and not `block` | It follows watched signatures, but would have passed with no answer at all. **Tightened** |
| `--force` became `--lift`, `overrides_race.py` adds `--force`, a founder's repeated join needs a running fleet or exits with 3, and the audit follows entries through upgrades | They follow the intended changes, and two of them also check that `--force` lifts nothing |
| `revoked_again_after_power_cut.py` expects `unchecked` | It follows the intended change, and adds a service's last signature |
| Sizes, versions and message numbers in the link's tests, the fuzzers, the audit's codec and the cases. The nominee in `old_blocks.rs` has its queries answered | As strict. The link's tests keep their old sizes and add the new edges |
| Five cases got larger or other fleets while `init` refused 4f+2 | **Undone**, since it accepts them again |
| `leaving_member.rs`, `leaving_member_reads_exploits.py` and `pairs.py` followed the expelling default | **Undone** with that default. `leaver_is_shut_out.py` went too |
| `cases/server.c` was overwritten | **A test was broken by accident. Undone** |
| `health.md` ignored the exit status of `cordon status` with a failing disk | **Tightened** |

Four changes are this reader's own, and nobody else has read them. The simulator excuses a removed host's detections once more before it judges them, because `kept` now comes 4 s late.
`dashboard.md` waits for the drill before it looks at the page. The audit's `verified` accepts any key that the log has given a reporter, and not only the roster's.
`session_keeps_retired_build.py` failed its control on 388460d0 too, because the active build's copies in memory count as deleted files. It now allows as many as one build has, and fails if retired sessions are never ended.

## The native engine

Someone who wrote none of these changes judged each by reading it.

| Change | Verdict |
|---|---|
| The audit's judge of servers lets the signature of a bug's second place block after the first is revoked | **Looser than it need be.** Such a signature is true if that variant was sent before the revocation. The judge does not ask when it was sent, so it would miss a revoked bug that came back under its second name |
| The trial of Redis's suite requires one fault, a crash in `debugCommand`, where it required none | As strict. The suite sends `DEBUG SEGFAULT`. A fault at any second site still fails it, and so does missing that one |
| The examples' trial counts a variant as missed if any of its faults is undecided | Stricter. An earlier change leaves out variants that trip another bug first, which is **a smaller workload, and accepted**: they do not test their own bug's signature |
| The expected failure of upgrade-1 became `a_bug_that_is_found_on_either_build_is_stopped_in_both`, and the upgrade under attack empties the host's disk | Stricter: the old assertion is made in both directions |
| The test of an exploit in `benign/` goes on to enrol that build with `--lift` | As strict. The old build's server must still stop the bug, now beside a build that tolerates it |
| `grown_in_place` grows its array only if it ends where the pool does | **Looser, and accepted.** With stand-ins it never grows in place. A program that grows its latest block without comparing addresses worked while dormant, and now overruns that block, so the manual says to list no such pool |
| The expected failures of checks-3 and checks-6 became cases in `variants.c` | As strict for a server that has the signature. No case has the old set-up of checks-3, a detector that is armed after a pool's only block was made |

## A killed sidecar

Stricter, by a second reading. The expected failure `a_killed_sidecar_is_replaced` became a regression test that kills the sidecar six times, and checks a revocation and a new signature after each.
It waits for the successor, where the old one looked once. The old check remains as an expected failure, for a kill of both the sidecar and its standby.

### A second reading of those four

Someone else compared each with what it replaced, by reading.

| Change | Verdict |
|---|---|
| The simulator's second excuse for a removed host | **Looser than it had to be, and mended.** It also excused a 202. Now nothing excuses a 202, not even a lost disk, which is stricter than 388460d0. It stays for `kept`: the simulator has never run the operator's tool, and 388460d0 excused leavers for that reason too. That tool [waits for kept detections again](../bugs/leave-takes-detection.md), and `leave_takes_detection.py` is back, with `kept` in place of 202 |
| `dashboard.md` waits for the drill | As strict. It adds a wait that can fail, and no expected line changed |
| The audit's `verified` takes any key that the log gave a reporter | **Looser, and accepted.** The old check could not judge a host that had joined or had new keys. Neither version asks whether the key was the one in force at the entry, which only `cordon audit` checks. Reporters are still counted by host, so two keys of one host count once |
| `session_keeps_retired_build.py` allows one build's files | **Looser, and accepted.** Zero was wrong, since it failed its own control. The allowance is measured on a host with no session before any upgrade, so a retired build that stays open still exceeds it |

Three changes are this reader's own, and nobody else has read them. They are the first row's two, and the simulator's check of kept evidence, which now gives `backs_the_log_after` the outgoing committee from the true log.
That refuses members' reports where it accepted any.

## Two changes to the audit of promises

Someone else read both, and ran neither against a planted breach.

| Change | Verdict |
|---|---|
| `full_disk` takes 202 as well as 429, if the bug then reaches the log with that host killed. With no quorum it requires 429 | **Looser, and accepted.** Row D35 said "neither votes nor accepts detections", but a 202 now means that the committee has confirmed the bug, and the step tests that by killing the host. A 429 with `kept` still fails both checks, and the test of its vote is unchanged |
| The judge of servers knows the name of each bug's second place, and lets a signature with that name block after the first is revoked | The name is accepted: it is a real fault, and counts only if that variant was sent. The excuse in `revocations_lift` is **wider than it need be**. It asks whether the second signature is ever in the log, so it also excuses a block from before that signature existed. Attacks at the first place are still all judged |

## The servers' planted breaches, and lost vouchers

Someone who wrote none of these read each diff, and accepted it. The first two move a plant and leave the judge alone, and the last two excuse less.

| Change | Why |
|---|---|
| The audit's first planted breach of S1 is one attack on a healthy server that never detects, and not the last three on any server | With seed 43 those three came at most 60 ms after the deadline, within 0.22 s of stalls. The judge rightly called them late, and the plant requires a plain breach |
| The first planted breach of S5 takes its 20 requests from those sent 10 s or more after their revocation | In one run the last 20 were all from the sweep that follows the deadline at once, so the cause is the same |
| `revocations_lift` excuses a second place only from when its signature was enforced, and only if a detector that did not yet owe the revocation can have reported it | It excused any signature that was ever in the log. A new plant shows the difference |
| The simulator excuses a lost voucher only in a vote for a batch that the member had locked on at that height | It excused any vote after a lost disk |

## The pulse, vouchers, half-aggregation and the new intake

Someone who wrote none of these read each diff against the test that it replaced.

| Change | Verdict |
|---|---|
| `health.rs` and `quiet_liars.rs` answer polls, not probes | As strict: the same times and states, with more lies. The host with a slow certificate runs for 1 s, but is answered only in the first 200 ms |
| `a_traitors_false_height…` allows 130 polls a minute, where it allowed 92 probes, and to any host | **Looser, and accepted.** No pulse is pushed to that host, so it needs two polls a second |
| `poll.rs` | As strict for a starting host. `pulses.rs` bounds the idle traffic of one that has caught up |
| `long_backlog.rs` tries three moments | Stricter about the promise. The old moment and control remain |
| The liars, `Link.ask`, two renumbered cases, the audit's aggregates and its tap | As strict or stricter. `ask` still needs the wanted answer. The tap's lower threshold follows the smaller certificate |
| A voucher stands in for a replay and for a candidate | **Looser, by design.** The checker counts each voucher's replays itself. What that gives up was listed as committee-25 and committee-26 |
| A host is held to a detection from its sync on | Stricter than 388460d0 |
| Posers send claims. Five expected failures became regression tests. `Claim` for `Offer`, and answers in `handover.rs` and `upgrades.rs` | As strict, with the same limits. Every liar now volunteers for the large input, where 120 posed |
| `reports_that_trickle_in…` allows 170 `Ask`s | **Looser, and accepted.** Zero contradicts the test of late reports. An `Ask` costs no replay, and replays are now bounded too |
| `silence_asks_for_no_replay…` | Stricter about replays. It bounds the first claim's time, where it fixed the waves' times |
| A host submits its own input of 4 MiB, and not a peer's of 4 bytes | **A saving was lost, and that is accepted.** The peer submits the small one itself |
| Reports that name no input pass the simulator and the audit | **Looser, by design.** Such a report vouches for the bug, not the input. All of a candidate's reports must be of one kind, and members still replay it |
| `thirty_storms…` had its limit raised | It was new, and had never passed. The limit is now derived from the protocol |
| The unit test of bans became one of debts | **Looser than it had to be, and mended.** Nothing bounded a host that kept lying, which was trusted again every 4 s. Strikes are back, with the old assertion: 17 times in ten minutes |
| `formats.rs`: a new format is no step | **Looser, and mended.** A released column could have gained a format with no new version. A new test forbids that |
| `blocked == 7` became `>= 7` in the servers' test | **Looser than it had to be, and mended.** It asserts exactly 7 again |
| The three changes under "A second reading of those four" | Stricter. A 202 is kept apart from what `excuse` clears, and evidence is judged by the true outgoing committee |

## Vouchers for every signature, the fetcher and shared builds

Someone who wrote none of these read each diff against the test that it replaced.

| Change | Verdict |
|---|---|
| The simulator's checks of lists, precommits and `Holds` | Mostly stricter. **Three gaps were mended.** A vote passed without a voucher, a staged candidate passed with members as reporters, and a voucher that had lapsed counted as handed over. The last hid [a real loss](attacking-the-vouchers.md) |
| The checker asks a ready host for the module that it uses | **Looser than it had to be, and mended.** It took the host's word for that module. It now also asks for each enrolled build with a signature. Its model of shared revocations is its own |
| A test of old evidence no longer expects a new committee to admit an inherited candidate | **Mended.** The assertion had been dropped, and is now reversed |
| The expected failure of committee-8 fills the pool | Sound. **But its fix deleted it, and that is mended.** It is back as a regression test, with the same backlog and limit |
| A member that has been told to leave is held to its answer, and not to its sync | As strict as 388460d0. `kept` and 202 still bind it |
| Seven scripts give members vouchers | As strict. No assertion changed, and each still reaches its set-up |
| The test of committee-25 asks who signed the entry | **Looser, by design.** It requires that an abstainer signed the block, and that 2f+1 others vouched |
| `padded_proofs` reads the bytes that a member holds | The same limit and control, with ten times the bugs |
| The race with an upgrade has 40 more runs | The first 80 are unchanged, and so is the number of races that it requires |
| A signature that is ordered twice | **Looser, and accepted.** A past member may serve the older evidence, which now verifies. Members and replicas must still have the new |
| `waiting_requests_take_no_more_of_a_members_time` counts reads | The same bounds on the time that it names. It no longer bounds the pages sent |
| The planted bugs | Each rewritten patch plants the same fault, or the nearest that is left. The three rules that went have no line to change |
| The lab's traitors answer `WantCandidates` | As strict. A straddler sends no part of a voucher, so its bugs reach a pool only once the correct members have spread them. The simulator's traitors do vouch |
| The audit's traitor vouches, and its decoders read abstentions | Stricter. The audit checks each voucher against the committee in its own log |
| committee-14, network-5, network-14, network-40 and network-41 | As strict or stricter, with the old attacks, controls and seeds |
| The audit's `full_disk` takes 202 | As strict. That answer must now outlive the host, and 429 is still required with no quorum |
| The audit's judge of servers lets a variant's own signature block | **Looser, and accepted.** It excuses only a fault that has another name, and that name's own entry in the log |

## Padding, lasting tables and the last changes to the simulator

Someone who wrote none of these read each diff against the test that it replaced. The other rows that were listed as unread have their verdicts above.

| Change | Verdict |
|---|---|
| `blocked_after_restart_of_server` expects `unchecked`, and any verdict but `block` | As strict. The old `allow` covered both of today's names, and the control now accepts only one |
| Three tests in `servers/upgrades.rs` retire with `--force` | As strict. No assertion changed, and `servers.md` tests the refusal. `dashboard.md` only follows a new heading |
| sidecar-3 became a regression test | **Looser by design, and otherwise stricter.** Its reboot no longer deletes the table, which is the fix, and `package.md` checks the real link. Both old assertions remain, beside new ones for a revocation |
| contain-1 became a regression test | Stricter: the same requests, an exact outcome, and a later request. A longer overrun is still an expected failure |
| The ledger's `overrun` writes 192 bytes, and not one | As strict. It starts at the same byte, and no assertion changed. `neighbours.c` still rewinds a single store past an old block |
| The six mendings in the section above | Each adds a condition or restores a test |
| The simulator's check of a vote takes a voucher that the member once had. No row listed this change | **Looser than it had to be, and mended.** Its reason was a lock that is sealed again, but it excused any vote. Such a vote still needs the member's own replay and f+1 reports |
| contain-2 became a regression test | Stricter: the same request must get no reply at all. The new expected failure is another case |
| The expected failure of checks-8 uses `iconv` | As strict. Its control is unchanged, and the old overrun by `sscanf` must now fault in `bugs.c` |
| Parts of vouchers carry a size, and `large_inputs.rs` takes a rate | As strict. The old cases keep their rate and limits. The simulator's checker does not judge the size |

## The move to one engine

| Change | Verdict |
|---|---|
| Seed 23000000104 was removed because it broke `CaughtUp`, and a script was added | **Undone.** The seed is back, and the script stays. It fails at ed03ff6c, and passes now only because a merge changed its run. Members' clocks ran at up to 298%, and gained 2.5 s on a host that was cut off. That host then took a lease 2 s too long. This is real, but outside [the assumption about clocks](../../docs/threat-model.md#the-network). The checker is unchanged, and the 1,200 seeds from 23000000000 pass |
| 305908b4 gave each planted bug of `keystore` and `jsonstore` a site of its own, and the lab's reporters only variants with one name | **Easier, and accepted.** Bugs at one site share a signature, so the lab could not time them apart. It no longer races two names of one bug. The old `keystore` still gets every verdict right, with one of its two bugs at that site revoked |
| [The tests of the WebAssembly engine](ported-tests.md) | **Looser.** Five bugs were newly excused in `signatures.rs`, two of them with a plain `allow`, and three cases in `parity.rs`. None had an expected failure, and now all do. One deleted test of building still had a trigger, and is back. The names of the deleted tests were compared with the list, but most ports were not read |
| `exploit_behind_one_value.py` lost its bug behind the byte 0x21, and the expected failures for sandbox-7 and sandbox-25 are gone | **Looser, and undone.** The twin left that exploit unchecked, and `check` does so again. The case and the expected failures are back |
| [The tests of the proxy and of activation](ported-proxy-tests.md), and `renamed_bugs.rs` | Accepted. The checker of crossings is stricter, since an upgrade no longer excuses a signature. **A new build's name for an unordered bug is no longer enforced at once** |
| [The audit and the cases](ported-cases.md) | The list has every deleted case, and its reasons are accepted. The audit's checkers are stricter about retirements, and count `busy` as lateness. Its steps and the cases' bodies were not read |
| In the lab, a busy guard breaks `deadline`, and the last sweep sends a host one request at a time | As strict: the run still fails, and there are as many probes. A real server has at least until the outbreak's deadline. Neither rule had a test, and both have one now |
| `with_no_quorum_a_bounded_number_wait_…` no longer requires 256 held requests | **Looser, and accepted**, since the clock decided that. The audit's `full_and_paused` still requires 256 |
| The audit's race `commands` repeats a command if the relay's own buffers overflowed | Accepted. The loss is the rig's, and the last attempt is judged |
| `samples.md`, `to_native.md`, `two_keys.md` and `the_signature_of_a_harness_…` | Accepted. They follow the product. `to_native.md` now also moves lines and renames a revoked bug |
| Five tests take the winner of the lot for the leader | Accepted. No limit or seed changed |
| checks-7 to checks-11, replay-2, replay-4, replay-9, contain-2, contain-3 and sidecar-3 became regression tests | Accepted. checks-9 is narrower, and the guide lists what is left |
| `a_busy_client_is_not_replayed_…`, `dropping_a_sandbox_…`, `a_killed_snapshot_…`, the sidecar's rig and `unknown_formats.md` await what they had assumed | As strict |
| `networks.md` moves a witness and then a member | Stricter |

## Freed blocks, unknown bytes and old revocations

The diffs were read, and these tests were not run for the reading.

| Change | Verdict |
|---|---|
| Three `LOST` cases of `distant_pointers.c` and two `MISSED` of `faults.c` are ordinary cases | Stricter: [they are fixed](../bugs/distant-variant.md). sandbox-41 keeps its expected failure in `signatures.rs`, and checks-20 its last case in `parity.rs` |
| `containment/leaking.rs` expects an ended worker and no reply where it expected wiped bytes or a shortened copy. The cases of a copy that continues a shortened one are deleted | Stricter on what the attacker gets, but **looser on survival**: attacks that a worker used to survive now end it. Accepted, because [made-up bytes let an empty password in](../bugs/running-on-zeros.md), and contain-1's known issue names the new trigger. The deleted cases went with their mechanism |
| The uses after free in `ledger.c` and `neighbours.c`, and those of the datagram and the silent job in `notes.c`, compare the freed bytes and no longer pass them on | **An easier workload**, with the same assertions. Accepted for the same reason. The datagram keeps its old request too, and now expects status 86 |
| `to_native.md` adds a line to the sources before its upgrade, and later renames a revoked bug. `to_server.md` also revokes an old entry | Stricter: steps were added, and none was removed. Each showed [a fault of the upgrade](../decisions/retired-engine.md) |
| `several_unknown_bytes_that_decide_nothing_…` and `a_read_outside_an_object_neither_hides_…` take a fault behind two unknown bytes from a detection | **Looser**: the guard [no longer reports it](native-harnesses.md#bytes-outside-an-object). Accepted, because such a report could sign a legitimate request. The request must still be unchecked, and the old assertion is an expected failure for sandbox-7. Six cases of agent-37 now pass for the guard |
| 3fa848c2 replaced operator-80's expected failure with tests that a partial revocation is recognised, and stops the upgrade | **Not as strict.** The old test asked that the native name cover every variant, and the new one asserts that, for a division, it does not. Accepted, because [the narrowing](../bugs/old-revocation-is-narrowed.md) is no longer silent. But the upgrade then needs `--force`, after which such a variant can be signed again, so [promise D52](../../docs/promises.md) now says so |

## The audit at 3eb978a5

The last two changes followed [a run that failed](promise-history.md#the-check-of-every-row-at-3eb978a5).

| Change | Verdict |
|---|---|
| `upgraded` repeats an upgrade from 0.1.0 with `--force`, if it stopped at a partial revocation | Accepted: it forces for that one doubt alone |
| `local` walks a folder again if a file vanishes meanwhile | As strict |
| `sequences` requires an upgrade that is repeated after a power cut to succeed. It also revokes a bug's second entry, and later allows it | The first is stricter. The second is **looser**, and accepted because it revokes only what the command names |

## From 621219d5 to f3703cbe

The diffs were read, and these tests were not run for the reading.

| Change | Verdict |
|---|---|
| committee-14's expected failure searches 64 seeds, and not 16 | Stricter on the product. The bug stays listed |
| `freshness_certificates.rs` expects the gathering member's clock | As strict |
| `a_request_that_changes_the_arguments…` has 32 rounds, and not 20 | As strict: 16 still follow the first reuse of a fork |
| `a_revoked_bug_stays_revoked…` expects one more `add_build`, and overrides an old entry | Stricter |
| checks-6's case with another thread waits for the first to rest, and the expected failure uses a covered variable | **An easier workload.** Accepted, because the known issue names a busy thread. That case has no test now |
| The examples' servers wait for the back end | As strict |
| The expected failures for network-13, and for sandbox-7 behind a revoked read, became tests of limits | **Looser**, and undone. Both are listed again, as are agent-37 and sandbox-23 |
| sandbox-28's expected failure became a test that the verdict is `unchecked` | **Looser**, and no code changed. Accepted: the guard gets the same call for a harmless request and an exploit, so no other answer is always right |
| A request that compares two tolerated bytes is unchecked, and listing `/` or `/etc` ends a replay | **Looser**: these harmless requests were allowed, and `block_unchecked` now blocks them. Accepted as the cost of fixing wrong answers |
| `iconv_open` is followed, and sandbox-41's bug `o` must be stopped | Stricter |
| `common::division`, `assert_withheld` and `a_tolerated_write_that_only_a_guess…` also find a doubtful fault | As strict: the fault must still be found, and not reported |
| `contact.rs` expects `no_quorum`, and `program_stays_in_memory.py` accepts a copied page but no warning | Stricter |
| The examples' trial goes on once five attacks in a row are already blocked | **Looser**: that bug's own detection is not shown. Accepted, because every variant must still be stopped |
| The simulator checks an archivist's claim in every `Present` | As strict |
| Not listed: the lab waits for released exploits to be logged before its last reading | As strict: the wait has the same limit |
| Not listed: operator-81's test adds the upgrade's link before it looks for it | Accepted: the link comes from the product's plan, and more is asserted |
| Not listed: the simulator's check of evidence skips blocks from before a run | As strict for a run with no such blocks |
| Not listed: the other expected failures of sandbox-7, sandbox-23, sandbox-25, agent-4, agent-37, agent-38, checks-20 and network-43 are ordinary tests | Stricter |
| outside-33 left the known issues | **Undone**: [it was seen again](promise-history.md#the-check-of-every-row-at-ee1b4fe5) |

## 5f84dc71

The diff was read, and the compiler's tests were run. They are **not** as strict as before.

| Change | Verdict |
|---|---|
| The eight `STRAY` cases of `variants.c` became one expected failure of sandbox-41 | **Looser**, and accepted: [the mechanism blocked correct programs](../bugs/distant-variant.md#false-blocks), and the known issue says what is lost. It keeps a control, and fails if any one case is found again |
| `straying.rs` is deleted | Its first test is **looser** in the same way, and no expected failure has a later request or a worker. Its second guarded against stale notes, which servers no longer have. `jump_to_where_another_pointer_leads` still covers that |
| Half of `jump_and_come_back` became checks-21's expected failure | **Looser**, and undone: it must pass again, as `jump_back_at_the_named_site` |
| `poke_variable` makes its access itself | **An easier workload**: a stray from a stack variable has no case now, not even in the expected failure. One has been added to that |
| Three more `jump` cases, and three more `lent` cases, must not fault | Stricter |
| Not listed: a thread that reads a stream no longer counts as resting | No test had it. checks-6's line names the loss |

## Two of the simulator's checkers

| Change | Verdict |
|---|---|
| The checker of lifts (seed 45700000466) no longer takes a certificate to block a bug that the log has revoked on another build | Accepted: the guard's `basis` also puts `Services::ruling` first. The reader narrowed it, so a signature that is revoked on its own build is checked as before |
| `settle` (seed 33700000667) excuses leavers after its 60 s as well as before | As strict as D14, which binds a 429 with `kept` only while the host stays in the fleet. A 202 follows a certificate, and every certificate is still owed |

## From f6e7cf17 to 85bdb9e7

The diff was read. Each of the six expected failures that it had removed was run again, and still showed its bug, two of them in a narrower form.

| Change | Verdict |
|---|---|
| The expected failures of contain-1, sidecar-2, sandbox-23 and network-44 became tests of stated limits | **Looser**, and undone. A user still gets each wrong result or loss, so they are known issues again. The tests of the bounds stay too |
| That of agent-37 was replaced, and an overrun behind a use is no longer blocked in every service | **Looser**, and undone for the first: the request is still signed. A second expected failure shows where it is still blocked. The lost block is accepted, since it rested on a guess and the answer is now `unchecked` |
| Not listed: that of checks-21 became a passing case | Its case is fixed, but the same jump on another block is still stopped, and is the expected failure now |
| `poke_variable` in `variants.c` no longer adds integers | **An easier workload**, since [a server now misses that jump](../bugs/distant-variant.md#false-blocks). The old form is an expected failure of sandbox-41 |
| The expected failure of network-13 became a test of its bound | **Looser**, and accepted: it needs 2f+1 faulty members of one committee, and every promise assumes at most f |
| That of sandbox-7 passes, with two more cases | Stricter. A revoked write that led on to another program was still allowed, which is now fixed and tested |
| `a_large_copy_outlasts_the_file_on_the_disk` moved, and `only_a_large_file_is_mapped_from_the_disk` is gone | As strict: it reads where it used a mapping, and also damages the original. That left no test with a roster of over 16 MB, so one has been added |
| The driver in the operator's `retries.rs` has no seed | As strict. The workloads and assertions are the same |
| The lab starts an outbreak's clock at a guard's report too | Stricter |
| The lab starts hosts at its own priority, and a resumed machine's count from their own start | **Looser** for a host that starts late, and accepted: D28 counts from a host's start, as the lab already did after a crash. Starting together is the harder load |
| The lab's line `unseen variants allowed` leaves out `unchecked` | As strict. Both still breach, and the JSON has their sum |
| The checks of `signers` use `signers_epoch` | As strict, with two more planted breaches. The checks of B3 and B5, which had failed, are unchanged |
| The audit's watchers of stalls run at niceness -20 | Stricter: they excuse less |
| So do its relays, and a fleet's recorder at -10 | The rig was wrong: it lost datagrams that its plan did not ask for |
| The aimed parts ask again after `disk_failing` | **Looser**, and accepted: they judge no time, the same verdict must follow, and the timed parts do not ask again |
| `pairs` chooses its third detector first, and a fleet's seconds count from the end of its set-up | The same choice, and more time under faults |
| `forgery_refused` puts aside a snapshot that covers the forged block | The test was wrong, since a start reads no such block. Nothing checks what that host would serve, but the forgery needs its `disk.key` |
| `full_of_unordered` lets a host be busy at the limit | The test was wrong by B10. It is excused only while every host is at the limit, and must accept the same bug later |
| Not listed: the audit's `guides` no longer runs the test of departed founders | As strict. CI still runs it, and the part `founding` checks D69 from outside |
| Not listed: the audit's `outbreak` needs one detector on its host, and not only detectors | The same for a host with one server, as the older parts have |
| Not listed: `servers.md` expects a record to outlast a restart, and another wording of a stray server | The product changed, and they are as exact |
| The lab times a host whose machine never came back by what it saw in shared memory | **Looser**, and accepted: that host could not be asked, the sighting is no earlier than the event, and a late one still breaches |
| The scenarios in `lab.rs` and `liars.rs` wait 120 s for a late signature or host, and not 6, after [two failed under load](attacking-the-last-changes.md#a-fleet-that-confirmed-nothing) | **Looser**, and accepted: they say that they judge no time, and the wait was a hidden deadline. A long stall by a liar now passes them, and is left to the simulator and the timed audit. Other scenarios still wait 6 s |
| The patch of the planted bug `wrong-epoch` follows a changed line | The same bug |

## From 85bdb9e7 to 3ecf94f4

The diffs were read, and these tests were not run for the reading.

| Change | Verdict |
|---|---|
| The lab's clock on a machine slows to half speed until it meets a setting that is behind it | The lab was wrong: [a step back](forty-thousand-native.md#the-third-run) could reorder one machine's events. No checker changed. A time is never further ahead than it was before the setting, but stays ahead for twice the step |
| The examples' trial leaves out an input that first trips any other bug, and not only an earlier one | **Looser**, and accepted: [the trial was wrong](six-servers.md#three-servers-at-a093f37d) to expect protection from a bug that no detector had seen. It sends as many variants, and judges them as before. But one sighting among another bug's 20 inputs excludes a place that a bug's own 20 lack, so a rare place that two bugs share counts for only one |
| The simulator's check that a host which has caught up blocks | **Looser**, and accepted: [it contradicted `Lifted`](../bugs/revoked-again-after-restart.md#a-quorum-that-is-one-block-behind), which is unchanged. The excuse is wider than it need be, since any command in the next block excuses every signature. It ends when the host installs that block |
| Not listed: `servers.md` no longer expects the misspelt name of a service | **Looser**, and accepted: the census no longer carries it. The host must still be named |
| Not listed: `attack_counts_once.py` replaces `freed_block_counts_once.py`, and the test of the file of records damages every byte | Stricter |

The product's changes in 6af8eb05, 3ecf94f4, c2ef2478, 71bc6ef9 and ce560b32 were read too. Two of them have a cost that no test shows:

- A host keeps the note of its next block even if the fleet has [given that block up](../../docs/recovery.md#a-lost-end-of-the-log). If the note is `keys/last-lift`, the host blocks by none of its log's signatures until another block comes, and answers `catching_up` for their exploits. Any command ends that.
- Clean-up that reads a freed array of pointers now needs a stand-in. If there can be none, as for an array of over 1 MiB, the read is refused where it used to go ahead.

## From aa2868e5 to a7b3c172

The diff was read, apart from most of the benchmarks' scripts. Only `hearsay.rs` and the test that hung were run for the reading.

| Change | Verdict |
|---|---|
| In `hearsay.rs`, a host may keep a liar's copy among rivals, where it had to keep a true one or none | **Looser**, and accepted: keeping none lost the evidence, and every case now checks that a host which claims a true copy has one. But nothing checked any more that a member prefers the copy on which f+1 agree. That copy must now come first |
| The expected failures of network-44, sidecar-2 and sandbox-43 have narrower triggers | Stricter: each old case must now pass, and each known issue names what is left |
| `forks 256` must be over budget | Stricter. But **a third use was overlooked**: `a_sandbox_dies_with_its_agent` no longer had an endless replay, and hung whenever its poll came too late. Its server now makes 250 processes and spins, and the test fails if the replay ends |
| Not listed: the rigs outside the audit share `testing/driver.py` | As strict. Limits and intervals are the same, and an agent that gives no answer still ends a trial. The examples now add up each outcome over all its lines, where they took the last |
| Not listed: contain-6's case is a fixed bug, and two `STRAY` cases of `variants.c` must be stopped | Stricter |
| Not listed: the traitors of `split_rounds.rs` follow the steward, and the lying relay also falsifies `State` | Stricter. The limits and seeds are the same |
| Not listed: the test of the lag meter, the scripted members of `clock_tests.rs` and the server of the verdicts' `servers.rs` moved. The lab yields after blocking work | As strict: no assertion changed |

A third reader checked the two repairs. `a_sandbox_dies_with_its_agent` is stricter, since it also fails if the agent ends by itself. The test of a liar's copy keeps its three checks and adds one.

## Two steps of the audit

| Test | Second reading |
|---|---|
| `export_and_import` uses a copy of `fresh` under another name, since an import leaves `fresh` out | As strict |
| `bugs_that_are_renamed` allows each of a bug's two entries once | The test was wrong. Our first repair no longer used the bug's current name, so we took the reader's: use it, and then allow the entry that it did not name. The reader also saw that `cordon allow` does not warn of that other entry, which is not fixed |

## Since 8c539b8b

The second readers were the models that [attacked the fixes](testing-after-0.2.0.md). They read the changes, and did not run them. Pure additions are left out. Some of these tests were themselves written after 8c539b8b.

**The simulator was changed to keep its random stream, after a deadline test failed.** Two new records drew more random numbers, and `a_whole_gap_and_then_three_rounds...` then measured 980 ms against its limit of 900 (Censor, seed 26; the promise is 1,000). `daemon/flush.rs` now draws nothing for those records, so the test passes, but it depends on its random stream. The reader accepted the change because a record that flushes follows each `Unsettled`. That verdict does not mention the failure.

**The ceiling on ended workers in `containment/differential.rs` rose from 63 to 134,** of 600 attacks. 0.2.0 ends 170. One reader rejected the step to 80 as it was described: most of the rise was the fix's cost, and not the wider workload's. Another called the step to 134 an eased limit, which cannot be split between the fix and a harder workload. Both accept it only as [a recorded cost](../decisions/when-work-commits.md).

### Rejected, and restored

| Change | Why it was rejected |
|---|---|
| `differential.rs` had a wider oracle | It let an ended worker leave other files than a crash would, which hid undo-81 |
| The test of a module's own OpenSSL, in `rewinding.rs`, took `SSL_read_ex` for `SSL_read` | The old case was not wrong. The first repair lost the `-DCOUNTS` variant, which is back too |
| The TLS input of `rewinding.rs` became `ok-overrun` | A pipelined attack with a store lost its assertion. `ok\nadd overrun` is back, and **now expects an ended worker** |
| `sidecar_delays_restart.py` sent SIGQUIT for SIGTERM | It no longer tested clients-11's signal. It now tests SIGTERM as well |

### Accepted

| Change, and why | Verdict |
|---|---|
| `differential.rs` has a wider workload, with work after replies | Wider. But in the reader's port, at d6780111, 11 of 6,000 cases met the open contain-8, so **it passed by its seed** |
| `rewinding.rs`: `roll` must be rewound, `tick` keeps the ended worker, and the test of `rand` must pass | Accepted |
| `rewinding.rs`: `add ok add overrun` must end the worker, since it had asserted a loss of work | Accepted. The old input stays |
| `ledger.c` counts plainly with threads, and `journal_bytes` is not volatile, since undo-53 and undo-55 forbid those redos | Accepted. `loop` keeps the atomic |
| `neighbours.c` hides its own atomics, and makes its volatile store earlier, to reach the redo still | Accepted, with a reservation: the old workload's path was undo-50's, and needed its own test |
| `blocks.c` frees through a function, to cover a tail call | Accepted, though the scene no longer calls `free` directly |
| `owners.c` runs its worker in its own thread | Accepted, though a thread that both accepts and sleeps is no longer covered |
| `limits.c` keeps contain-8's count in a local. `rig.c` does not log the judge's store | Accepted. `acts_late` covers the global |
| The rigs of the compiler and containment tests, `probe.c`, `saving.h`, `ordinary.cpp` and `confined.c`: helpers, an alarm, and records for by-value structs | Accepted |
| `large_main.py` tests each value. `library_event_loop.py` judges by a changed neighbour. `forked_worker.py` is a superset | Accepted |
| `attack_counts_once.py` counts only lines since the server started. Under load it counted the rig's own, and failed 5 of 6 times on 0.2.0 | Accepted. It still demands exactly 3 |
| `attacks_before_the_log.py` is harder | Accepted, though the variant with a living server is gone |
| The sidecar's `rig.rs` reads on after a signal, and skips signs of life. `master.c` and `workers.rs` follow a sidecar that outlasts a restart | Accepted. No limit is eased |
| The verdicts' tests and `fixtures/tests/signatures.rs` use `is_clean()`, since a default outcome is now unfinished | Accepted. It demands a finished replay, but **no longer compares** `date`, `guesses`, `reportable` or `transcript`. One reader suggests adding `guesses.is_empty()`. Since restored: `is_blank` compares every field again |
| `fidelity/system.c` (`flock`) and `replay/servers.rs` (14 and 15) expect Linux's exact answer | Stricter |
| `replay/building.rs` lists its outside file, since it had asserted verdict-4. Unlisted paths must be inconclusive | As strict |
| `replay/minimising.rs`: replay-11's case with lines must pass, and the rest stays open | Accepted, though the control with two reads is gone |
| `budget.md` and `audit/safety.py` take `unchecked`, since `not_an_exploit` was the bug | As strict |
| The host's `detections.rs` expects no `Reported` before a lease, since that was core-11 | Stricter |
| The host's `upgrades.rs` and `fixed_bug.rs` use `Action::Follow` | The same assertions. "Between two replays", in one name, is outdated |
| The simulator has `start_follow` | Accepted. But no worker is charged for those replays, and its filter copies the agent's, so it could not see core-32 or core-34 |
| The planted `upgrade-drops-detections` and `last-witnesses-seated` follow the new code | They plant the same bugs |
| `status_of_stuck_engine.py` and `stuck_engine_grows.py` hang a read, since their trigger was core-7 | Accepted. Only the trigger changed |
| `servers/upgrades.rs` and the audit's `sequences.py`: one `revoke` must lift both entries | Stricter |
| `rig/versions.py` runs an approval as printed. `restore_keeps_lifts.py` expects exit 1 and advice (tools-55) | Accepted |
| `formats.rs` adds 0.2.0, and `monitoring.md` checks more | Stricter |
| `samples.sh` does not compare `version`, which is a host's running version | Accepted, though skipping every key of that name is wider than needed |
| `rescue.md`, `heirs.rs`, `link/src/tests.rs`, and the replay tests' `common.rs`, `confinement.rs` and servers: new words, types and names | As strict |

A later reader accepted these, the first only as fixes that were undone, since the old assertions were right.

- f0a4d6dd, in the replay tests: `cached lovelace` in `machines.rs` became an expected failure (verdict-60). `a_benign_sample_excuses_no_damage_*` in `readings.rs` is renamed, and expects `poke 12` to be tolerated (verdict-114). Its old assertion is an expected failure (verdict-61). The cases of verdict-110, 111 and 114 must now pass.
- 0f6969df: the helpers of `import_of_a_lost_end.py` moved to `rig/lost_end.py`.

## Since 485952e9

An expected failure that only became a passing test, or was narrowed to what is still open, is not listed.

| Change | Verdict |
|---|---|
| `ledger.c` hides the store that wakes its visitor | As strict. The old rig demanded a rewind across a store that another thread had acted on |
| Six inputs of `rewinding.rs`, and the pipelined scenes of `commits.c`, expect an ended worker | As strict about data, and **looser about survival**. They demanded that an answered request's reply be failed, which loses work |
| The three `pay` scenes of `commits.c` demanded an ended worker | Rejected, since their rewind was sound. They accept either outcome with the right total, which is **looser**. Survival is undo-132's expected failure |
| undo-27's control in `limits.c` passes on an ended worker | **Looser.** It had asked a null pointer to run on |
| The wrapper in `master.c` executes its worker | A shell that stays as the parent is no longer tested. `workers.rs` is stricter |
| `detector_with_useless_worker.py` awaits both outcomes | **Looser in time only** |
| The test of unloading in `programs.rs` deletes the cached files itself | **Looser:** it no longer shows that an unload does. It should be restored |
| `full_disk_and_slow_clock.py` waits for the spare file | **Looser.** The rest is a new expected failure |
| `override_follows_its_bug.py` skips the file's notes | **Looser,** as the new format needs |
| The two cases of a stuck engine hold its thread by `ptrace`; `datagram_before_its_note.py`, `feed.rs`, `event_log.rs`, `minimising.rs`, `machines.rs` | As strict |
| `lost_end_lets_keys_back.py`, `override_misses_another_entry.py`, `rest_of_a_handshake.py` | Stricter |

## Changes up to 53bc130f, read later

| Change | Verdict |
|---|---|
| 8a99f8a2 and e41079d8 restore the TLS input, `-DCOUNTS` and SIGTERM | Stricter |
| 7856c45d: `no_enlargement_repeats_what_followed_a_reply_under_a_lock`, in `commits.c`, stores differently | As strict. Its expectation is the same |
| 5d8ae8a8: the workers of `bank.c` end with their parent | As strict. It only cleans up |
| 2f6b28b3: the audit's list of bugs, `promises/bugs.py` | It judges no run. Its author's choice of rows was not checked one by one |
| The unit tests of the operator's `plan.rs` use new types, and `command_server` in `rig/servers.py` takes flags | As strict |
| The request for the hello in `handshake_callbacks.py` became an expected failure, when that part of verdict-93's fix was undone | **Looser then.** `skipped_hello_callback.py` must now pass |
| The lab's `plan.rs` lets an earlier signature meet a covered need (lab-2), and `finds 0` in `commands.c` opens another file of `/proc` | The first is **looser, and accepted:** a covered bug gets no signature of its own, and its variants are still probed. The old file is still tried, as `finds 5` |
| e1c14a91 restores the lab's wait of 6 s (W3) and two deleted tests (W6), and tightens the judge of B3 (W7) and the simulator's check of lifts (W8) | Stricter. B3 gives no verdict where it has not seen the committee, but more than f reporters are always demanded |
| undo-114's scene moved to `scans.c`. The test of unloading in `programs.rs` no longer deletes the files itself | Stricter |
| `unknown_formats.md` relabels the roster as 3. The simulator's tests of core-3 and core-31 found their fleets with redraws | As strict: format 2 had become a known one, and the test of one outage still has no redraws |
| `restore_by_two_operators.py`, `restore_keeps_lifts.py`, `upgrade_keeps_blocking.py` and `servers/upgrades.rs` no longer rely on record-138 or the import's hold | As strict, but `upgrade_keeps_blocking.py` lost its control, which has since come back |
| `holding.rs` and clients-41's case send 9,000 checks in place of 300, to fill the larger queue | As strict. They still assert that it filled, and the old load is now the control |
| `minimising.rs` expects a lone line to be overwritten. `unrecorded_ways_to_read.py` has `syscall` as a control. `rig/recordings.py` allows for a detector that has ended | Stricter, stricter, and as strict |
| Three planted bugs were renewed for changed code | They plant the same bugs, and every patch still applies. **They were not run** |

## Changes after 53bc130f

| Change | Verdict |
|---|---|
| `upgrade_keeps_blocking.py` has its control again | Stricter. It had been **looser** since f98464e0 |
| `import_of_an_imported_bar.py` runs the import again with `--imported`, if told to | **Looser in form.** Accepted: that is the printed remedy, and the expectation is the same |
| `overwritten_evidence_at_upgrade.py` accepts an upgrade that stops with a doubt | **Looser.** Accepted: a stop keeps the promise, and the rest has an expected failure |
| The expected failures of cc-35, cc-49, clients-140, K23, verdict-96, verdict-282, verdict-284 and clients-5 must now pass, and narrower ones remain | As strict or stricter |
| The tests of the roster's reader on disk went with it, and a new one empties both files | As strict |
| `calls.rs` uses `semget` and `mq_open` for calls that the sandbox lacks. `notes.c` ends its datagram with a zero. `servers/upgrades.rs` expects the receipt | As strict |
| The sidecar's rig fails after 120 s, where it hung | Stricter |
| `write_fails.py` floods only the attacker, so that its build is quick | Not read by another |

`write_fails.py` and the move of `rig/stranded.py` have since been read, and are as strict. `env_clear` in `corpus.rs` gives `deep_recursion` a few KB more of stack.

## Changes after 97854cde

| Change | Verdict |
|---|---|
| `server_ends_beside_a_stuck_agent.py` waits until the paused agent has an unread message | **Looser.** The first form still fails, so clients-381 stays open, with an expected failure in the sidecar's tests |
| `crossings.cpp` no longer rewinds across `tzset` | Accepted: that call commits again, which undo-404's control asserts |
| The audit lets a spare replica ask for evidence | As strict for all others. It does not check that spares hold their copies |
| `examples/outbreak.py` waits for the bug's own signature | As strict or stricter |
| `no_more_threads.py`, `twin_of_a_renamed_bug.py`, `import_pins_a_new_signature.py`, `hearsay.rs` | As strict |
| `descriptors_in_flight.py`, `sockets_and_files_that_differ.py`, `exploit_behind_other_file_calls.py`, `bug_behind_an_expired_certificate.py`, `short_token_that_speeds_the_fault.py`, `array_of_a_waiting_coroutine.py`, `override_on_a_full_disk.py` | As strict or stricter |
| The expected failures in `pool_of_random_bytes.py`, `value_of_a_checked_form.py` and `discarded_input.py`, and those of undo-281 and user-281, were turned or narrowed | As strict or stricter. Each part that was fixed became an assertion, and the rest is still expected to fail. `discarded_input.py` now needs its attack's first byte in its place |

## Changes with the budget for sandboxes

| Change | Verdict |
|---|---|
| `a_server_that_is_slow_to_start_is_kept_warm_on_any_host` became `a_slow_start_is_measured_and_its_program_stays_until_it_is_given_up`. The rule that it tested is now the agent's, in `budget.rs`, whose tests have it | As strict. `detectors_come_first_then_slow_starters_and_then_the_last_used` has the rule, though no test now takes a slow server through both halves |
| That test's server spun for 2 billion checked turns, which passed start-up's limit of 60 s of processor time on crowded cores. It now spins for 100 million, and the test expects 15 ms. The threshold of 200 ms is tested in `budget.rs` | **Changed after it failed, and accepted.** The limit that it met was not its subject. It still shows that start-up is measured, though more coarsely |
| `watch_behind_refused_input.py` and `watch_ignores_restored_feed.py` had their input refused because the host lacked another service's module. A host is now ready service by service, so they hold up a new build of the same service. The first one's control now takes a block by a member in place of a 202, which such a host withholds. What they expect is unchanged | As strict in what they expect. **Looser in their controls:** neither now shows that the host refuses the first input, so both would pass if it stopped refusing. **Mended:** each now asserts that refusal, before its watcher starts and at its end |
| `a_retired_build_leaves_nothing_large_in_the_code_cache` unpacks its builds itself, since a load no longer does. The planted bug for a missing module follows the line that it changes | As strict |

## Changes to containment's tests after 0.3.0

| Change | Verdict |
|---|---|
| Five tests in `enlarging.rs` and `rewinding.rs` expect `RanOn`, not `Rewound`, for an enlarged block or a failed allocation. `attack_counts_once.py` and the examples' drivers count `ran_on` with `blocked`, as they did under one name | As strict: each names one outcome, and `RanOn` is the true one. The drivers sum what they summed before, so their count of stopped attacks still includes those that were carried out |
| The ceiling on ended workers in `differential.rs` fell from 134 to 123, which five runs in a row gave. No change of containment earned that: it was slack | Stricter |
| The sidecar's puppet says that each stop was contained, since a stop is counted only then | As strict |

## Changes for the rule on short reads

| Change | Verdict |
|---|---|
| `containers.md` hands in `SHELF 24`, since `SHELF 16` is a short read | As strict. The test is about containers, and any exploit serves |
| `to_server.md` expects no signature for the saved detection of one byte, hands in a longer one, and then has the server stop the short variant. It no longer shows that a saved detection becomes a transcript | Stricter on short variants, but **a test was lost:** that a harness's saved detection is signed on the server that replaces it. **Mended:** `saved_to_server.md` moves the same sample to a server that also writes that byte |

## Changes for real TLS, and for what is recorded

| Change | Verdict |
|---|---|
| `tls_that_is_not_followed.py` must now pass. `recording.rs` expects the note for TLS 1.2. The replay's test server has a certificate, which a real handshake needs | Stricter |
| `pushed_out_of_the_recording.py` now needs a flood of the attack's own kind to fail, and its old trigger is its control. `echoes.c` also reads through `syscall` | Stricter. `echoes.c` keeps a plain `recvfrom`, but no longer reads a back end with `read` |

## Changes for an import that only fills in

A second reader found these as strict about the state that the fleet ends in. They are **looser about how it gets there,** as the new rule is:
`follow` gives whatever commands are printed, up to three times over, so it would not notice a conflict that an import could have filled in.
`lost_signature_of_a_renamed_bug.py` has lost its expectation that the evidence is found, which `conflicts` now asserts.
`import_of_a_lost_end.py` ignores the exit codes of the printed commands, and judges their effect.

| Change | Why it is as strict |
|---|---|
| About twenty cases in `upgrades/` call `follow`, where one `import` had to replace an earlier decision | It gives the commands that the import prints, and the next import must succeed. Each case expects the same final state. `restores_against_a_model.py` does the same after each loss |
| Eight cases call `conflicts`, where an import had to yield to a later decision and succeed | The state must be the same as before, and the import must now exit with 1 exactly if it prints a conflict |
| `third_export_observes_again.py` | An operator's own decision must hold through the import, as before. It is now replaced once the printed command is given |
| `later_export_keeps_an_old_address.py` | It always accepted a named change. It now makes that change before it imports the earlier export |
| `run_becomes_only_a_program_that_it_can_protect` | It gives `--protected-only`, and also checks the process id and exit status of a stock program |
| `a_revoked_bug_stays_revoked_under_a_new_name_and_in_another_fleet` | It still compares the whole log after an import, which no longer ends with a receipt |

## Changes after 0.3.0 that their authors had not listed

| Change | Verdict |
|---|---|
| `native_samples.md` runs on two releases' samples. It asks the leader for the log, and matches `entry 4…` and any name of a transcript | As strict. The entry's whole number is now compared with what the release showed |
| The verdicts' and fixtures' tests ask `is_blank` where they asked `is_clean` | Stricter |
| The expected failures of verdict-371, verdict-421, undo-405, undo-450, undo-451, tools-422 and tools-470 must now pass | Stricter |
| `formats.rs` checks every release's list of formats | Stricter |
| `confinement.rs`, the containment's `rig.rs` and the sidecar's `rig.rs` follow new names and files | As strict |
| `a_crash_in_an_unchecked_library_is_not_blamed...` expects a crash in an exempt function to have that function's name, where it had none | As strict |
| `crashes_are_invisible.py` and `eviction_ends_the_worker.py` have more ways to crash and to use a closed descriptor | Stricter |
| `margins.c`, `holding.rs` and `worker_replayed_alone.py` check more, and agent-510's expected failure must now pass | Stricter |
| `many-builds.toml` has 48 hosts and 48 MB of builds, for 150 and 360 MB | **Lighter,** to fit a disk. No scenario has a host that holds only a share of the builds |
| The audit's page counts a row with an open bug as broken, and `bugs.py` gives five more bugs their rows | Stricter |

## Changes with hashed pulses and the calm flood

| Change | Verdict |
|---|---|
| The simulator's `daemon/flush.rs` again draws a time for the flush of every record, as it did before b1194e51 | Restored. As strict |
| `a_leaf_gets_a_block_of_confirmed_signatures_together_with_a_pulse` expects a hashed pulse, which a member follows with the sealed one | As strict about the order. It now allows further messages at that moment |
| The lab's bad relays and traitors swallow and garble hashed pulses too. The simulator's adversary spends preimages, in random runs and in `EVERY_TACTIC`. The audit's `Link.ask` passes over the new kinds, as it does over pulses | They only add. Stricter, though they change the run of every random seed |
| `a_trickle_of_old_vouchers_does_not_put_off_a_handover` failed on its seed 2 once the random stream had moved. In 10 of 60 seeds the draw nominates the silent traitor, and the handover waits 2.7 s for its replacement. The other 50 took 200 ms at most | The test now tries 12 seeds, and judges those whose nominees are correct, with the same limit. **Changed after it failed, and accepted.** It held a replacement to a limit that was meant for the vouchers. The limit is the same, and at least as many seeds are judged. No test has a trickle during a replacement |

With the stream restored, b1194e51 again takes 980 ms on seed 26. Two heights of that run need a fourth round, the first with a leader. The code of 0.3.0, with the same stream, takes 687 ms at most there, and 789 at worst in the test's 48 runs.
We did not find which change in between ended the miss, and made none for it. A signature that just misses one height of four rounds, and then gets another, could probably still take over 900 ms.

## Changes for the search in rounds

| Change | Verdict |
|---|---|
| `nothing_is_played_ahead_if_a_request_makes_a_thread` is deleted, since such trials now run side by side until the host refuses one a thread. `token_under_a_limit_on_tasks.py` still checks the leak that it stood for | **Looser in CI.** That case runs only alone, so nothing in `scripts/check` has trials that run short of threads |
| `time_random_bytes_and_back_ends_stay_when_they_are_needed` expects `a000000001` for a spare number, and not `0000000001` | Stricter: the stand-in shows less |
| replay-11's expected failure in `minimising.rs` must now pass. A new one shows what is left: a word of two letters | Stricter |
| `value_of_a_checked_form.py` asserts that punctuation is overwritten, and expects a failure for check digits | Stricter |
| `short_token_that_speeds_the_fault.py` looks for a token's first three bytes only in the transcript, and for the whole token in all of the export. It had found three bytes by chance in the compressed build, 108 KB before a transcript that held only zeroes and filler | **Changed after it failed, and accepted.** The test was wrong, and its new control shows that it reads the right transcript |

## Changes for real servers in the lab

| Change | Verdict |
|---|---|
| The checker also breaks `deadline` for a server that is not armed in time, and for an attack that passes once its server has said that it is armed | Stricter |
| The lab releases every bug that a variant trips, and no longer only the names that cover them. This ends the false alarm of "never released" | **Looser, and accepted.** Each further name is that of a fault which a variant really trips |
| An outbreak that attacks a detector probes its eight guards once they enforce, and tests every real server at the deadline in place of 64 guards. Other outbreaks are probed as before | Stricter for servers, and **looser for guards** in such an outbreak. A host's own time is still checked from outside |
| A real server's variants that have another first fault than the detector's are all unseen | As strict: those variants must still be stopped |
| A run of ten machines or more goes on without one that fails, and still exits with 2. A machine fails after 90 s of silence, where it did after 60 | As strict, since such a run cannot pass. The longer silence is no promise's limit |
| An example's trial times only a signature that its detector has submitted since the attack | Stricter |

## Changes for workers and for random numbers

| Change | Verdict |
|---|---|
| `no_imitated_call_lacks_a_comparison` exempts `__libc_start_main`, through which every case starts | As strict for all that it covered |
| `answer_matches_a_random_number.py` expects a liar's numbers after a seed to be ignored, so that replay is `clean` where it had no verdict | As strict: either way the lie shows no fault. The rest of the case is stricter |

## A case that the new import left behind

| Change | Verdict |
|---|---|
| `second_enrolment_speaks_for_operators.py` failed, because its import now prints three conflicts. It asserts that the import changed none of them, gives the two commands that its expectations need, and leaves the third | **Changed after it failed, looser, and accepted.** The import alone used to restore both lost decisions, and the operator must now give two commands. That is the rule in `docs/recovery.md`, so the old case was outdated. Its first fault, an import that succeeds in silence, still fails it, since three conflicts and exit code 1 are required. The last three checks are unchanged. The fleet still treats what an enrolment carries over as a decision, which the case no longer questions. It picks the conflicts by their order, and does not read their words |

## A worker's start-up in its build

| Change | Verdict |
|---|---|
| `worker_replayed_alone.py` expected no signature for a worker whose start-up checks a key, since the key would have left. It now expects a signature for a worker that checks a password, and that the live password is not in the export | As strict. The live password must stay behind even though start-up checks it, which covers a key too. The case no longer reaches the rule that withholds a key in PEM form |
| `cipher_of_its_own.py` passes its descriptor to `cordon_opened` | As strict |

## The audit's plant for S6

| Change | Verdict |
|---|---|
| `planted.py` puts its timeouts only in requests that met no paused server, which are those that the judge counts | Made by the tester, as [the last one](testing-after-0.3.0.md) proposed after a run had failed. The judge is unchanged, and must find the same plant |

## A quicker backlog

| Change | Verdict |
|---|---|
| `power-cut-full-log` makes its backlog with `hurry`, which now also lets up to 250 entries of earlier waves be unlogged when the next begins. The backlog took 260 s among 40,000 hosts. It has the same entries and at least as many blocks as it asks for, and the power cut is unchanged | As strict for the power cut, which is what it judges. A wave begins only once the last has a block, so the count of blocks holds. The backlog itself now has no delay or loss |

## Serial numbers in tables

| Change | Verdict |
|---|---|
| The audit's wait for saved tables compares the hosts' files without their last 40 bytes, which are each host's own serial number and the checksum | As strict. It is a wait and no check, and it still compares the whole table |

## Changes for the scout

| Change | Verdict |
|---|---|
| `a_server_that_forks_for_each_client_has_ordinary_forks` expects no rewound trial, where it allowed 16 | Stricter |
| `several_programs.py` also expects a check to give the reason `partial_replay` | Stricter, by a second reader |
| `trials_short_of_threads.py` is new. It gives CI back a search whose trials are refused threads | It only adds. Nothing in it asserts that a trial was refused a thread, so on a machine with few cores it may pass without one |

## The quiet level that keeps its log

| Change | Verdict |
|---|---|
| `quiet.rs` tested an option that is gone. Its first attacks must now be undone, where they had only to be stopped. It no longer expects a minute of alert after a stop, or that a file with no gates keeps the whole process alert, and it checks that such a file is still checked. The test of the rule for sites and `finds_bugs_in_c_that_has_gates` went with their option | Stricter for first attacks. A hook's command need no longer be undone by the hook, but must still leave no change. `a_quiet_server_checks_no_other_site` is **looser by design,** as the changelog says |
| Every case of the compiler's tests that has a signature, every scene and every case of the bank now also runs at the quiet level, and must end as it does when alert | It only adds, since each first runs as before. A scene that fails at both levels under its own signature is excused, and nothing counts those |
| `examples/run first-hit` compares the usual build with one that is always alert, and also fails if more attacks run on | Stricter, by its description. It is no part of CI, and was not run |

## The scenario of many builds

| Change | Verdict |
|---|---|
| `many-builds.toml` has 160 hosts and 100 builds of 1.2 MB, for 48 and 24 of 2 MB, and a budget under which a host holds only a share. The lab's check for room counts only each build's holders | Heavier, and it now has hosts that hold only a share. The check for room is an estimate, and judges no promise |

## A mutated transcript with `STARTTLS`

| Change | Verdict |
|---|---|
| The fuzzer of transcripts allowed no abstention. A mutation opened one connection twice, the second time with TLS, which has meant `STARTTLS` since e32eb808. Its server has no TLS, and an unfinished handshake is never clean. Only such a transcript may now be inconclusive | **Changed after it failed, and looser for that one shape.** Accepted: only `Inconclusive` is excused, and only with a second opening for TLS. It is wider than it need be, since it does not ask whether that handshake was the cause |

## Changes for enforcing on the voucher

All but the first two rows were changed after they failed. A second reader read their diffs, did not run them, and accepts them.
The first two are **looser by design.** The simulator still counts each voucher's replays itself, and the audit verifies its seals. The third and fourth are as strict, and the last is stricter.
The three tests that lose every voucher are **narrower:** they keep their limits, but no longer run with all of the shipping gossip, and the lease's 5 s count from the certificate. Nothing there times a ready host that lacks only a voucher.
The test of splits is as strict for correct hosts. The test of lots keeps its assertion for every seed, and only its control is **looser.**

| Change | Why |
|---|---|
| The simulator's checker and the audit let a host enforce on a voucher whose correct signers have replayed the bug. `enforces` counts a voucher, in the simulator and in the host's tests. The audit's rule for restarts counts only members that have shown a certificate or an entry | The design. Deadlines now end at the voucher |
| A signature that hosts had only from traitors' vouchers is owed to the log while a correct host enforces it, and may be given up after two handovers. Every other is owed as before | The design's stated limit |
| In `relaying.rs` the flood's tests count vouchers, and a lone signature brings four messages where it brought three | The voucher is flooded in place of the certificate, which comes later |
| `rival_start.rs` and `forgotten_seal.rs` wait until all have a certificate, where they waited until all enforced. `backlogs.rs` counts only what a certificate has brought | They meant the certificate |
| `false_unordered.rs`, one test of `leases.rs` and one of `lost_data.rs` lose every voucher in gossip. The first two time the certificate, where they timed the first enforcement, which was the same moment | Gossip gave the voucher to a member that the script keeps it from |
| `no_split_of_the_correct_members...` asks whether any *correct* host enforces | A silent traitor's own code enforced on a voucher that only it had |
| `once_a_correct_member_has_led...` runs three seeds for two, each with exactly one lot as before. Its control wants four heights that end in round 2 among them all, where it wanted two in each | The random stream moved, and seed 1 had one such height |
| `a_module_that_fails_to_load_is_tried_again_soon_and_then_seldom` expects two more early tries | The first pause is 250 ms, where it was 1 s |

## The audit beside streams

| Change | Verdict |
|---|---|
| The relay drops QUIC packets. It read four random bytes of each as a new operator's id, and then tried every such key on each answer, so an enrolment stalled all its traffic for seconds and the audit took eight minutes. It had never carried a stream's answers | Accepted, since no assertion changed. Relayed runs no longer have a dial that arrives and then stalls, or one that is replayed or corrupted |
| `port_taken` waits for the killed agent's port to be free before it takes that port. It failed once at its own `bind`, for an agent that was killed 0.1 s after its start. We infer that a sandbox's process had not yet executed its program. What it expects of the agent is unchanged | Changed after it failed. As strict for the refusal. The cause is plausible and unproved, so the wait is 5 s at most |

A second reader also accepts the plant for S6, both watchers' controls and `saved_to_server.md`.

## Two cases that failed now and then

| Change | Verdict |
|---|---|
| `unwritten_bytes_in_a_reply.py` sent a detector's random filler as text. One run in 24 had a zero in it, which made the request a true attack. It now sends the filler in hex, and the server fills its whole block with it | Changed after it failed. As strict, though the request no longer holds the raw filler |
| `stalled_large_bodies_fill_api.py` failed once, and we found two ways to make it fail. If its own process stalls for 3 s between connecting and sending, the API rightly closes the silent clients and is no longer full, so each client now sends as it connects. If the agent runs out of descriptors, it did not count as full. That was a bug, and a second host now tests it. We do not know which of the two that run met | Changed after it failed. The same assertion, on two hosts. It no longer has a crowd that connects in silence, and does not assert which limit each host meets |

## Three late readings

A second reader read these diffs, and did not run them.

| Change | Verdict |
|---|---|
| c8e0a464 keeps a saved table provisional while its tolerated faults are those of a partial log | No test changed, and none was added. It only sets the flag, after the table is decided, so the file has the same names. A server that follows the file takes no revocation from it until the build's head has come |
| a4df2350 moves `ready-without-module.patch` to `can_use_all` | As strict. It switches off the same branch, and applies |
| fbbd8d07 counts attacks that ran on apart from those that were stopped | As strict: the same attacks breach the same promise, and the summary no longer calls the others stopped. **An attack that ran on is still no breach.** It is known only from the host's own counter, so one fault's late count can be given to the next attack |

## Warm witnesses

| Change | Verdict |
|---|---|
| A list of witnesses now depends on the service, so the tests and the liars name a build when they ask for one | As strict. They silence, or claim, the hosts that a submitter now asks first |
| `detector_with_useless_worker.py` also restarts an agent while its server is paused | Stricter. The new part failed before the fix |

## The lab at 500,000 hosts

| Change | Verdict |
|---|---|
| A machine that the run leaves out is no longer a fault, so its hosts count as late. The run also leaves out the last tenth of the machines if they are slow | Stricter. The run still exits with 2 |
| A scenario begins once its hosts have started their sandboxes, unless it has `cold_start`, as `many-builds` does | Gentler for an outbreak in a scenario's first seconds, by design: such a one timed the start and not the outbreak |
| On more than eight machines, eight hosts are probed every 20 ms, and one on each other machine once it enforces. At the deadline 64 are, and at least one on each machine | Each machine had rounded its share up. The probes that are gone were sent before the host enforced, and the deadline's second host among 60 machines. One machine is unchanged. A second reader finds it **narrower** on many machines, with fewer probes and the same judgement of each |
| The polls of a host that is catching up slow down, to 250 ms | Its time is still the one that it reports. Its guard is tested up to 250 ms later. Accepted by a second reader |
| `result.json` describes the last fifty late hosts of an outbreak, and counts the rest by machine | The checks are the same |

## Faults in libraries become the default

| Change | Verdict |
|---|---|
| A crash in an unchecked library must be named after the line of its own call, where it had to have no name | Accepted by a second reader |
| Two known-bugs cases compile without the options for libraries, and the test of the two options for dormant speed is gone with them | Accepted by a second reader, before the second of those options went |

## Sessions' snapshots

| Change | Verdict |
|---|---|
| `a_server_that_forks_for_each_client_has_ordinary_forks` asserted that no trial was rewound. Such a server's trials now are, so it asserts the opposite, under a new name. Its check for secrets is unchanged | As strict, by a second reader |
| `several_programs.py` also expects a check to give the reason `partial_replay` | Stricter, by a second reader |

## Leaks of the search

| Change | Verdict |
|---|---|
| The cases of verdict-531 and verdict-532 are marked as fixed | They check the same |
| The case of verdict-530 asserts what it expected, and expects the same behind a greeting that cannot be repeated | Stricter |

## Changes with the one rule for lateness

| Change | Verdict |
|---|---|
| `hosts_that_wait_for_a_core_repair_more_slowly` asserted the pause between repairs, which is gone. It now asserts that a silent committee costs a host 60 messages in 10 s at most, and a slow host no more than a quick one | **Changed with the rule that it tested.** A second reader accepts it. It is **looser** about the ratio, which was one to two, and stricter in that it has a bound |
| `crowded.rs` is new, and the host tests' world has a shared core for it. The simulator's `globe` has a trial `rest`, and logs what the crowd sends | They only add |
| The simulator's seed 35000000004 failed once the random stream had moved: "h5 enforces bug 1 again, on a certificate from before its revocation". The trace shows that h5 completed a new certificate, at a later height, with a seal that it had yet to send. The checker allowed for that in the line before, and not in this one. It now also counts the height of the host's own newest certificate | **Changed after it failed.** A second reader accepts it, and did not read the trace. It is **narrower** only for a member that has its own voucher, and whose newest certificate lists the signature at a height after its latest entry |
| `a_lone_signature_brings_most_hosts...` counted four messages at one phase of the pulse. It now tries five phases, allows four at most, and wants three in four of them | Stricter |

## Changes with the ending of workers

| Change | Verdict |
|---|---|
| In `dedicated.c`, a worker with no option had only to get no signal. It must now lose its client too | Stricter. A tester read it |
| The case of cc-510 is marked as fixed | It checks the same. A tester read it, and noted that the request still runs on |
| `examples/run contain` waits for one right reply before it attacks, and the recipes raise Exim's backlog, OpenSSH's `MaxStartups` and Dovecot's connections for one user | The first clients had been refused by PostgreSQL's start-up, and Dovecot's log showed its own limit. Exim lost 4 to 29 requests a case, probably to its backlog of 20. **Changed after it failed.** A second reader finds the verdict as strict, and the wait right. The two recipes are gentler, and no run without attacks is on record to show that the backlog was the cause |
| That wait then began with short time-outs, for BIND's zone | Only the wait changed. The trial's own requests keep their time-out, by a second reading |

## A second reading from 10f9e236 to 6f687905

A second reader, a model that wrote none of these changes, read the diffs and ran nothing. No planted bug's patch changed, and all 64 still apply. It agrees with the verdicts from "Warm witnesses" on, and adds these.

| Change | Verdict |
|---|---|
| `detectors_come_first...` in `budget.rs` gives its host 9 threads and a detector's rewinders, where it gave 9 | As strict. The budget grows by just what a detector now keeps, and the same four must run in the same order. It takes that figure from the code, so it would not notice a wrong one |
| The test of rests in `warming.rs` expects longer ones, and none from 40 cores where it had 16. One in `programs.rs` gives its host `Need::Reserve` for `Need::Seat` | As strict. Each follows its rule, and the values are still exact |
| `await_service` in `examples/containment.py` tries nine times, with time-outs from 50 ms to 12.8 s | **Changed after it failed.** The measured requests are judged as before, and a server that never serves still fails. It is **narrower** in that no attack is now a server's first request, on a detector or under siege, and that a wrong reply during the wait counts for nothing |
| Dovecot's recipe lifts the limit on one user's connections | **Eased after it failed,** for a reason that Dovecot's own log gave: fifty clients share one account. The judge is unchanged. The trial would no longer notice stopped attacks whose sessions linger and use up that limit. As before, `contain` passes if it counts any attack at all, so Dovecot's five uncounted ones do not fail it |
| The recipes of Exim, Postfix and PHP-FPM compile with `-fcordon-end-workers=now`, and OpenSSL's example has a hook | The judge is unchanged, but the subject is not. Their counts of attacks that ran on fell by an option or a patch, and say nothing of the defaults. The examples' page says so |
| `the_options_for_dormant_speed_miss_no_bug...` is deleted | Nothing is lost. Both of its options are gone, and the same bugs are tested with the defaults |
| 92284279 sends fewer probes | **Narrower** on several machines, and no limit or judgement changed. Beyond eight machines, most are not probed before their host says that it enforces |
| `a_lone_signature_brings_most_hosts...` in `relaying.rs` | Stricter in its count than at 10f9e236. In between it wanted three messages, and 68849fd9 eased that to two phases of five, before 34e17d26 raised it to four. It is **narrower** in that it measures 3 s after the first outbreak, where it waited 35 s, so it no longer tries a tree that has long been idle |
| The lab counts the hosts of a machine that it leaves out as late, and waits for sandboxes to warm before a scenario | The first is stricter. The second is **gentler:** only a scenario with `cold_start` still times an outbreak on cold hosts, so times from before and after it do not compare |
| The case of verdict-532 is marked as fixed | The same check, which also passes if nothing is signed. That is how it was fixed, and K6 lists the cost |
| The case of cc-510 is marked as fixed | The same check, of a server that forks. One that does not fork still answers that attack, and has no case of its own |
| The case of verdict-530 | Stricter. Its old expectation is now a control |
| `library_crashes.c` splits one statement over two lines, and `trials/suites/run` takes options | As strict |

## The search's sample and silent requests

| Change | Reading |
|---|---|
| `the_trials_do_not_grow_with_an_attack...` is now `a_request_goes_from_the_middle_of_a_long_attack`, with 3 KB where it had 40 and 160, and no limit on trials | **Looser, and changed after it failed.** The bound that it asserted was the cause of verdict-541, and is gone. Its checks of the evidence are the same. A new test has a secret among 12,000 needed bytes, and wants fewer trials than bytes |
| `takes_both_halves` in `picky.c` refuses a second `A` | Stricter. Repeating no longer finds the silent request |
| The case of verdict-530 is marked as fixed | The same checks. What is left of that bug has an expected failure in `searching.rs` |

## The audit, before the final check of 0.4.0

The tester made these three changes, each after a run had failed. No judge's rule changed.

| Change | Reading |
|---|---|
| `other_clients_stay_private` looks for each request without its first letter. Its control had failed, since the search now replaces that letter in the attack | Stricter about other clients: it would have missed a request that stayed with only that letter replaced |
| The plant for S6 goes in servers that cannot be detectors, as that for S1 does, if there are any such requests. It had landed on three possible detectors that did not yet owe the signature | The judge must find the same breach |
| `upgraded` waits 8 s before it enrols its servers. That enrolment had fallen in the 3 s for which every host must be ready, and each rightly said `no_module` for a moment | Every status in that time is judged as before |

A second reader, a model that wrote none of these changes, read the diff and the judges, and ran nothing. The first is stricter, and the second changes only where a breach is planted. The third is a little gentler: no enrolment now falls within 8 s of the upgrade. That is sound, since the manual says that a host is not ready while it loads a new build.

## The tester's second reading, from 79901fd5 on

The tester, a model that wrote none of these changes, read their diffs.

| Change | Verdict |
|---|---|
| 79901fd5: the host tests' world asks the sender's log for a host's datacenter, if the genesis lacks that host | As strict. Every founder has the delay that it had, and a host that nobody knows still fails the test |
| The test of a long attack has 3 KB, for 40 and 160, and no limit on trials | **Looser, and accepted,** since that limit caused a leak. Its checks for the secret are the same. No test now has a secret behind more than 12,000 needed bytes |
| `picky.c` refuses a second `A`, and the case of verdict-530 is marked as fixed | Stricter, and the same checks. The new case of verdict-540 passes when nothing is signed, which is its fix, and its control shows that such a server can still get a signature |
| That case gained two shapes, and `picky.c` a kind of request with a long header | Stricter |
| The containment's rig has `rig_is_late` and `build_in`. `release_twice` in `notes.c` starts its semaphore at 1, for 0 | As strict. No older case sets that flag or takes a lock |
| The host tests' world can hold a host's inputs, and `rig/engine.py` can hold any thread. The two new planted bugs, `beats.pml` and the expected failure for a censoring steward | They only add. Each patch breaks the rule that it names. The reader ran none of them |
| The lab keeps its shared tables in memory, and refuses a machine that is still in an earlier run | No limit or judgement changed. Hosts no longer wait for the lab's own files, so times from before and after do not compare |
| `many_builds.py` reads an ended process's memory as none, where it tried again | No check changed. The figure can be low if a sandbox ends during the reading |
| Dovecot's recipe compiles with `-fcordon-end-workers=now`, and the untried servers' hooks call `cordon_may_stop` | The judge is unchanged, but the subject is not. Their fewer attacks that ran on say nothing of the defaults |
| `formats.rs` lists 0.4.0, and the guard's tests share two helpers | They only add |
| The audit's step for D82 runs four guides, for two. The page takes the worst result of the runs that it is given, and keeps none from before | The tester's own. They only add, or report more |

## Logs that are written by another thread

Since 6b6acd4f a line may reach a log file after the API has shown its effect. Two cases counted lines straight after such an answer.

| Change | Verdict |
|---|---|
| `carried_out_is_called_blocked` and `attack_counts_once` stop the agent, which writes its queue, before their last count | As strict, by the tester's reading. The counts are the same, and a late line too many would now be seen. Neither says any more how soon a line is written |
