# The journal

The journal has one entry for each key decision. An entry opens with the decision in three sentences, and then gives the problem, the options
with their numbers, and what we guessed wrong. Entries are history: "now" in an entry means the time of writing, and
[the documents](../docs/architecture.md) say what is true today. An entry that a later one has overtaken is marked *superseded*, here and under its opening.

## Read these five first

1. [Confirm first, and order afterwards](confirm-first.md): why protection does not wait for consensus.
2. [Admission](admission.md): how 5,000 reports of one worm become a few, and why junk does not delay them.
3. [The flood](flood.md): how a signature reaches the last of 40,000 hosts.
4. [Holding a request](holding.md): how one detection blocks the variants of an exploit.
5. [Lost disks](lost-disks.md): what keeps the log safe when committee members forget their votes.

## Confirming and ordering signatures

- [Confirm first, and order afterwards](confirm-first.md): hosts enforce a signature once 2f+1 members have confirmed it, before the log has it.
- [Confirming first, measured](confirm-first-measured.md): that design against ordering first, and delivery against gossipsub.
- [Admission](admission.md): aggregators damp a storm of reports, and ranking sends junk to the back of the queue.
- [Pending reports](pending-reports.md): a backlog of junk does not slow confirmation, but a flood of new junk does.
- [A host's own work](own-work.md): no queue limit may drop work that a host has already accepted.
- [Certificates](certificates.md): 21 Ed25519 seals beat one aggregate BLS seal, because they are faster to check.
- [Half-aggregation](half-aggregation.md): a certificate of confirmation keeps one scalar for all its seals, so that it fits one datagram.
- [Abstention](abstention.md): a signature needs 2f+1 replays before any member commits to it. The rest seal on that voucher, and hosts check it.
- [View changes](view-changes.md): the first rounds of consensus have no leader. *Superseded in part.*
- [Spacing](spacing.md): gaps between blocks keep a stream of true bugs from overloading the fleet. *Superseded in part.*
- [Electing leaders at random](leaders.md): a secret election against traitors who lead in a row.

## Choosing the committee, and joining the fleet

- [Rotation](rotation.md): each committee is drawn with a hash chain that no host can influence.
- [Steering a committee](capture.md): a fixed list of substitutes stops an attacker from knocking out nominees until its own hosts sit.
- [Room for failures](room-for-failures.md): what a small fleet survives. Reports stand across a handover, and no handover seats the last witnesses.
- [Joining](joining.md): a new host joins with a token, and can find a fleet whose founders are all gone.
- [Real networks](real-networks.md): a peer is known by its key, and is answered at a new address once that has echoed a challenge.
- [The recovery key](recovery-key.md): it is an ordinary operator, in a folder of its own.
- [Sweeping the joined protocol](sweeps-after-the-merge.md): what failed once the pulse, vouchers and the new intake ran together, and three costs that one liar could raise.
- [Attacking the vouchers](attacking-the-vouchers.md): an old voucher could lose a confirmed signature, and a racy input could keep a true one out.

## Gossip and the network

- [The overlay](gossip-overlay.md): each host computes its neighbours from the roster, pushes to them, and pulls what it missed. *Superseded in part.*
- [Gossip on crowded machines](crowded-gossip.md): the first tuning of push against repair, with 208 hosts to a core. *Superseded in part.*
- [The flood](flood.md): sending each block to all near neighbours at once beats announcing it later.
- [The pulse](pulse.md): f+1 members' sealed progress spreads by gossip, and replaces probes, sweeps and idle polls.
- [The new protocol under load](load.md): its runs on real cores, and why one burst is the slowest. [The benchmarks before it](benchmarks-before-the-pulse.md) are kept too.
- [An outbreak's work, whatever the delay](bounded-work.md): where the CPU time goes, and seven ways in which delay made work.
- [The last few hosts](the-last-host.md): a host raises its priority while it checks the newest block.
- [The link](link.md): hosts exchange encrypted datagrams with parity, and open no connections. *Superseded in part.*
- [The size of a datagram](datagram-size.md): 1,200 bytes cross any tunnel, and a certificate is split evenly.
- [Replayed datagrams](replays.md): rising timestamps refuse a recorded datagram without a handshake.

## Restarts, disks and catching up

- [Lost disks](lost-disks.md): when a member that lost its disk stops counting as faulty.
- [Restarts](restarts.md): how a restarted host learns that it is current, and why it verifies its own log.
- [Evidence](evidence.md): which saved input and reports are a signature's evidence, and what can lose the last copy.
- [Two backlogs](backlogs.md): a host that is 10,000 certificates behind, and a committee with a thousand bugs pending.
- [Catching up](catching-up.md): a whole datacenter comes back at once. *Superseded in part.*
- [Catching up at 83 hosts to a core](cumulative-certificates.md): one certificate for thousands of signatures, and enforcing new ones meanwhile.
- [Tuning the catch-up and the restart](catch-up-tuning.md): a sixth less CPU for one and a tenth for the other, and what gained nothing.
- [Checkpoints](checkpoints.md): what a new host trusts in an old fleet, and who keeps the old blocks.
- [Formats](formats.md): everything stored or sent has a number, and samples of each release must keep opening.
- [One fetcher](one-fetcher.md): a window for each peer and a budget for timeouts, and modules that stream through the fleet.

## The sandbox and its signatures

- [Finding faults](finding-faults.md): each pointer carries the number of its object, and a program goes on after a fault. *Superseded in part.*
- [The top bytes of a pointer](top-bytes.md): a fault counts only if it also happens with the server's zeros there.
- [Offsets of 64 bits](far-pointers.md): a huge offset no longer turns a pointer into a pointer to another object.
- [Overruns that AddressSanitizer misses](far-overruns.md): why the guard blocks them all the same.
- [Naming a bug](naming-bugs.md): a bug is named after the object that it misuses. *Superseded in part.*
- [Holding a request](holding.md): the guard reports a new fault and holds the request, which replaced most naming rules.
- [The signature trials, run by run](signature-trials.md): each trial on real parsers found a miss when it was first run.
- [Runaway recursion](recursion.md): a recursion earns more steps as it goes deeper, so that a stack overflow is found.
- [Upgrades](upgrades.md): each known bug is proved again on a new build before that build is active.
- [Several builds at once](several-builds.md): a native service's builds share their signatures, so a rollout needs no activation.
- [Leaving the WebAssembly engine](retired-engine.md): an upgrade finds each old bug by its module's table of sites, and runs no old module.
- [The tests that went with the proxy and with activation](ported-proxy-tests.md): each with its port, or the reason why it has none.
- [The engine](engine.md): precompiled Wasmtime beats the wasmi interpreter.
- [Start up once](start-up.md): every replay begins from a snapshot of the service's start-up.
- [What the native engine and the protocol share](native-contract.md): the name of a bug, a transcript, and abstention.
- [Checks that sleep inside the real server](native-checks.md): a shadow that marks only watched objects covers them at every site, and misses the targets for speed.
- [Crashes, scopes, small variables and older pool blocks](closing-the-checks-gaps.md): four gaps in the checks are closed, by rules that no working program trips.
- [Older pool blocks, and variables of finished calls](annexes-and-gaps.md): every pool block has bounds even while dormant, and a watched call runs below a gap.
- [Harnesses in the native engine](native-harnesses.md): they still let more variants through than the twin does, so it stays the default.
- [One engine](one-engine.md): the samples are built on demand, and a witness starts its sandbox cold.
- [The tests of the WebAssembly engine](ported-tests.md): each with its port, or the reason why it has none.
- [Harnesses in the native engine](native-harnesses.md): the gate, at which they and the protected servers let no more variants through than the twin.
- [The heap of a protected server](native-heap.md): every block has its origin and size, and a named origin's addresses are not reused.
- [What an armed server costs, and where](native-speed.md): freed blocks cost more than the checks did, and Redis still misses its target.
- [Keys that survive the optimiser](native-keys.md): how a site has one name at every level of optimisation.
- [Room after an array on the stack](stack-room.md): an overrun that cannot be rewound no longer ends the worker.
- [Replaying the real server](native-replay.md): a snapshot of the owner's own program, confined without namespaces, in virtual time.
- [Starting thousands of sandboxes at once](cold-starts.md): namespaces that are made once, and no spare fork where none is needed.
- [Arming a running server](arming.md): a sidecar copies the signatures into sealed memory, so the server needs no thread, descriptor or privilege.
- [Choosing the detectors](choosing-detectors.md): one host in 32 by secret ticket, and a beacon so that there is at least one.
- [Containing a fault inside the server](containment.md): rewinding to the read, five narrower means, and an optional hook.
- [Blind bugs in whole servers](blind-servers.md): the first run stopped and contained 18 of 19, and blocked no legitimate request.
- [Six real servers, and four test suites](six-servers.md): what live attacks and fully armed test runs found.
- [Recording a server's input](recorder.md): a ring, and a second list that keeps a quiet connection's whole input.
- [Sessions in the sandbox](sessions-in-the-sandbox.md): a message costs the same to check however long its session is.

## Real programs

- [Real builds](real-builds.md): large programs, system calls, and calls through cast function pointers.
- [Memory pools](pools.md): a block from a declared pool allocator is an object of its own.
- [Three real servers](real-servers.md): nginx, Redis and OpenSSL, tested against the native servers and against ModSecurity.

## Guarding a server, and operating the fleet

- [In front of a server](front.md): the proxy is a separate process that forwards exactly the bytes that were checked. *Superseded in part.*
- [The check is the last hop](padding.md): the guard runs the whole request, so padding cannot hide an attack.
- [Sessions in the proxy](session-proxy.md): the proxy keeps a connection's history, and the agent only a cache of it.
- [The guard's threads](proxy-throughput.md): the agent starts more API threads under load.
- [A guard that cannot learn new signatures](blind-guards.md) stops reporting that it is ready, and survives a bad disk.
- [The operator is a peer](operator-as-peer.md): the command line verifies the log itself, and believes no host. *Superseded in part.*
- [An upgrade lifts no signature by itself](watched-signatures.md): one that looks fixed stays watched, and one in doubt must be named.
- [Observing one signature](observing-one-signature.md): on some hosts or all, while the rest are enforced.
- [Monitoring](monitoring.md): where events, descriptions of faults and times come from.
- [Saying whether servers are protected](servers-in-status.md): gaps beside health, and records of stopped attacks.
- [Failing open in nginx](nginx-fails-open.md): why the application is not a `backup` server.

## The code and its libraries

- [Making the code easy to inherit](easy-to-inherit.md): the layout and the vocabulary, and why the product grew when it was meant to shrink.
- [Dependencies](dependencies.md): `cargo-deny`, a maintained erasure code, one curve library, and why two Ed25519 libraries stay.

## Testing, and what it found

- [The audit and the cases, without the twin and the proxy](ported-cases.md): each one that was deleted or changed, and why.
- [The simulator](simulator.md): it checks what members seal, over millions of seeds, and must find planted bugs.
- [40,000 hosts in the simulator](forty-thousand-simulated.md): the deadlines with ten traitors, and up to 99% of the hosts silent.
- [Liars](liars.md): test traitors wrap an honest host, and showed that bans do harm.
- [Fuzzing](fuzzing.md): how fuzzed inputs get past the cryptography.
- [Timing 40,000 hosts](lab-measuring.md): each host notes its own time, and the lab reads it afterwards.
- [One scenario on many machines](lab-many-machines.md): how the lab's instances agree on faults and on clocks.
- [The first fleets](lab-first-runs.md): the first runs on real processes, and their misses. *Superseded.*
- [The lab, once hosts enforce before the log](lab-confirm-first.md): timing the two apart, and finding out why a host was late.
- [A hundred outbreaks](hundred-outbreaks.md): what broke in long runs at 40,000 hosts. *Superseded in part.*
- [The audit](independent-audit.md): a second checker in Python that shares nothing with the code.
- [The final audit](final-audit.md): aiming the audit at limits, races, the network, local users and the proxy, and what that found.
- [The fixes after the final audit](final-audit-fixes.md): a backlog behind dead witnesses, hosts that never pruned, and a revocation of the wrong entry.
- [Reviews from the attacker's side](review.md): what six reviews found, and what is still open. *Superseded in part.*
- [Reading it as a newcomer](read-through.md): three faults that the tests had missed, and the two commands on a bare system. *Superseded in part.*
- [A trial of the quick start](quickstart-trial.md): where a new user stumbled.
- [Trials by authors who had not seen the code](trials.md): every run of the blind and independent trials, and the cause of each miss.
- [The review of cumulative certificates](cumulative-review.md): two defects that a second reader found, and why no test had.
- [The review of looking ahead](lookahead-review.md): three ways for liars to hinder it, and a failed sync that lost earlier writes.
- [Trying to break the fixes for wrong answers](review-of-wrong-answers.md): two faults that those fixes brought in, and what held.
- [Using the native engine from its manual](review-of-native-engine.md): a stall, a leak, a missed attack and a crash, and what held.
- [Tests that were changed](changed-tests.md): every change to an existing test, with a second reader's verdict.
- [The last long checks](last-checks.md): the models, fresh seeds, the planted bugs and the fuzzers, with their commits.
- [The review's first reproductions, run again](first-reproductions.md): which of an outside review's scripts hold since the fixes, and which could not be run.

## Bugs

An outside review of commit b254e36 gave each of its findings an id, and bugs that were found later continue those numbers. Each file says how the bug showed, its cause, its fix, its test and the fix's cost.
See also [what the fixes cost together](cost-of-the-fixes.md), [what became of each suspicion](suspicions.md), and [the tests that the fixes changed](changed-tests-after-review.md).

### Open, or partly fixed

| Ids | Bug |
|---|---|
| agent-4 | [The guard went on reading a module from `data` after it had checked it](bug-mapped-module.md) |
| agent-37 | [A fault that only the sandbox's guess causes can still get a signature](bug-guesses-that-are-signed.md) |
| agent-38 | [A read error on a page of its own program killed the agent](bug-unreadable-program.md) |
| checks-6, checks-8, checks-9, checks-10 | [Faults that the checks inside a server miss](bug-native-checks-gaps.md) |
| checks-6, checks-8, checks-9, checks-10, checks-20 | [Faults that the checks inside a server miss](bug-native-checks-gaps.md) |
| committee-8 | [A backlog of signatures kept every other entry out of the log](bug-starved-commands.md) |
| committee-14 | [Traitors who lead in a row hold up the log for seconds](bug-split-rounds.md) |
| network-5 | [Among many liars, correct hosts missed signatures](bug-quiet-liars.md) |
| network-6 | [Liars' candidates go ahead of a real outbreak](bug-liars-candidates-go-first.md) |
| network-7 | [Silent hosts delayed or stopped an attack that f+1 correct hosts had reported](bug-silent-witnesses.md) |
| network-13 | [2f+1 members that keep their term keys can later make a host with an old disk ready](bug-kept-term-keys.md) |
| network-31 | [A member that restarted was never ready while nearly all ordinary hosts were down](bug-member-waits-for-ordinary-hosts.md) |
| network-43 | [Traitors keep an island ready, even after their term](bug-island.md) |
| network-42 | [A lone detector whose aggregators lie has no time for a second delay](bug-lying-aggregators-and-more.md) |
| outside-7 | [A new outbreak waits behind the backlog of a partition that has healed](bug-outbreak-behind-backlog.md) |
| outside-9, crowded-1 | [Hosts that share a core take far more than 5 s to catch up on 10,000 signatures](bug-crowded-catch-up.md) |
| outside-13 | [On saturated cores, a backlog of true bugs makes connected hosts call themselves isolated](bug-backlog-isolates-hosts.md) |
| outside-20 | [An exploit of megabytes that cannot be trimmed misses the deadlines](bug-large-exploit-is-late.md) |
| outside-23 | [Thirty bugs at once overload a crowded fleet, and it does not recover](bug-overload-does-not-end.md) |
| outside-27 | [Small fleets miss their deadlines on an overloaded machine](bug-late-when-overloaded.md) |
| outside-28 | [An outbreak is late just after the whole committee has lost its disks](bug-late-after-committee-is-wiped.md) |
| sandbox-7 | [An exploit could hide behind one particular value of a tolerated read](bug-exploit-behind-one-value.md) |
| sandbox-23 | [Some correct programs faulted in the sandbox, and some crashes were called clean](bug-unnoticed-differences.md) |
| agent-35, sandbox-25 | [The guard takes an unknown byte to stay the same between two reads](bug-byte-that-changes.md) |
| sandbox-28 | [A variant that needs an older server is unchecked, and not blocked](bug-exploit-for-an-older-server.md) |
| sandbox-41 | [A distant variant is not blocked](bug-distant-variant.md) |
| operator-81 | [The log does not link every entry through an upgrade of 0.1.0](bug-entry-before-old-upgrade.md) |
| network-44 | [A host can copy a liar's evidence of 0.1.0](bug-liars-old-evidence.md) |
| replay-4, replay-3 | [A live attack can take seconds to become a signature](bug-late-live-detections.md) |
| servers-2 | [The sandbox's clock hides an exploit from the guard](bug-exploit-behind-the-clock.md) |
| servers-4 | [State on the server hides an exploit from the guard](bug-exploit-behind-server-state.md) |
| servers-9 | [Random numbers hide an exploit from the guard](bug-exploit-behind-chance.md) |
| servers-10 | [A request that the server's state makes harmless is blocked](bug-blocked-for-want-of-state.md) |
| contain-1 | [A stopped attack ends its worker](bug-stopped-attack-ends-worker.md) |
| sidecar-2 | [A server whose sidecar was killed got no more signatures or revocations](bug-killed-sidecar.md) |

### Fixed

| Ids | Bug |
|---|---|
| agent-1 | [Lying ordinary hosts kept correct hosts from getting a module](bug-slow-false-module.md) |
| agent-2 | [A host that was catching up told a detector to drop an exploit](bug-stale-answer-to-detector.md) |
| agent-3 | [An upgrade turned a harmless read into a signature](bug-overtaken-harmless-read.md) |
| agent-5, proxy-2, agent-7, agent-13 | [Costly requests stopped a host from checking and from reporting](bug-costly-checks-stop-a-host.md) |
| agent-6, agent-14 | [A full log pipe stopped the engine, and a costly log line delayed its exit](bug-full-log-stops-engine.md) |
| agent-8 | [A host that was told to allow everything refused everything after a restart](bug-override-while-catching-up.md) |
| agent-9, sandbox-10 | [The guard turned a harmless read into a signature, and hid a short one](bug-guard-reports-harmless-read.md) |
| agent-10 | [A guard reported a request whose signature was overridden](bug-override-reports.md) |
| agent-11, operator-24, agent-22 | [An upgrade silently ended `cordon override --entry`](bug-override-ends-at-upgrade.md) |
| agent-15 | [One idle session kept a retired build open for ever](bug-session-keeps-retired-build.md) |
| agent-16 | [The guard could report a fault that only its own guess caused](bug-signature-from-a-guess.md) |
| agent-17, agent-18 | [`cordon host leave` lost a detection that only that host had](bug-leave-takes-detection.md) |
| agent-19 | [An upgrade dropped a detector's report of a faulting read](bug-overtaken-read-dropped.md) |
| agent-20 | [A slow reload put a cleared override back](bug-reload-restores-override.md) |
| agent-21 | [A command gave up on a module when the hosts were silent for a moment](bug-command-gives-up-on-module.md) |
| agent-23 | [A client could pass an exploit by making the sandbox fail](bug-sandbox-failure-passes.md) |
| agent-24 | [An override did not help a proxy that did not fit its service](bug-override-and-wrong-kind.md) |
| agent-25 | [A flood through several proxies let an exploit pass in spite of `block_unchecked`](bug-many-proxies-fail-open.md) |
| agent-26 | [Clients could make an agent with a stuck engine grow without limit](bug-stuck-engine-grows.md) |
| agent-27 | [A fleet's only ordinary host was never isolated](bug-only-ordinary-host.md) |
| agent-28 | [A host that had just started could be ready for 5 s on old word](bug-first-lease-on-old-word.md) |
| agent-36 | [A taint run did not pay for the ranges that the host copied](bug-taint-run-copies-for-free.md) |
| agent-29 | [With a stuck engine, one call for the status stopped the guard](bug-status-stops-checks.md) |
| agent-30 | [Held requests let an exploit pass in spite of `block_unchecked`](bug-held-requests-fail-open.md) |
| agent-31 | [After a restart of the whole fleet, hosts that had been slow to compile were isolated](bug-isolated-after-compiling.md) |
| agent-32 | [A host that was catching up excused a proxy by a mode that had since changed](bug-stale-observe-excuses.md) |
| agent-33 | [While the key folder could not be read, one reload stopped the guard](bug-reload-stops-checks.md) |
| agent-34 | [Clients that starved some proxies let an exploit pass another in spite of `block_unchecked`](bug-starved-proxies-fail-open.md) |
| agent-39 | [Another local user could hang an agent's start through a stale note in the code cache](bug-stale-offer.md) |
| agent-40 | [An agent that could not copy its code cache into memory did not start](bug-no-copy-in-memory.md) |
| agent-41 | [Agents that started one after another each kept their own copy of the code cache](bug-offer-dropped-on-reload.md) |
| agent-70 | [Detectors that waited for a confirmation filled the API](review-of-wrong-answers.md) |
| checks-7, replay-9 | [Correct servers that fault when armed, or in a replay](bug-native-false-faults.md) |
| checks-11 | [An armed server's crash reports lose function names](bug-nameless-crash-reports.md) |
| committee-1, network-3 | [An input that one host accepted could not be passed on](bug-oversized-input.md) |
| committee-2 | [Traitors delayed a confirmation by naming true bugs before they proved them](bug-proofs-named-early.md) |
| committee-4, outside-1 | [A signature that was confirmed during a handover could stay out of the log](bug-signature-lost-at-handover.md) |
| committee-22 | [True bugs that are slow on a staged build delay other signatures during its activation](bug-slow-counterparts.md) |
| committee-70 | [Old evidence passes with members as its reporters](bug-members-back-old-evidence.md) |
| committee-6 | [One traitor made a member hold hundreds of megabytes](bug-fat-proofs.md) |
| committee-7, outside-3, agent-12 | [An upgrade lifted a confirmed signature for a moment](bug-signature-lifted-by-upgrade.md) |
| committee-8 | [A backlog of signatures kept every other entry out of the log](bug-starved-commands.md) |
| committee-9 | [During a handover, a ballot with no seal cost a member 70 ms or more](bug-costly-ballot.md) |
| committee-10 | [After a `Leave` or an `Update`, the next certificate dropped confirmed signatures](bug-shrinking-certificate.md) |
| committee-11 | [A host that started between rival certificates was ready with the shorter](bug-rival-certificates-at-a-start.md) |
| committee-12 | [The stall of round 0 could come at a fleet's first block](bug-first-block-stall.md) |
| committee-13 | [A member attested its height after it had precommitted a handover](bug-unseen-handover.md) |
| committee-15 | [A host was ready on a later certificate, without the blocks before it](bug-later-certificate-without-blocks.md) |
| committee-16 | [A traitor could keep a host that held a rival certificate from becoming ready](bug-attested-hash-of-ordered-rival.md) |
| committee-17 | [Members that lost their disks in turn made a certificate without a confirmed signature](bug-seal-outlasts-recovery.md) |
| committee-18 | [A host pruned its log on the word of a former archivist](bug-former-archivist-consents.md) |
| committee-19 | [A wiped member said that it was whole without the signatures of a rival certificate that it sealed](bug-forgotten-rival.md) |
| committee-20 | [A host was ready on the attested certificate, without the blocks before it](bug-certificate-ahead-of-attester.md) |
| committee-21 | [A seal from before a lost disk could complete a certificate after the member had recovered](bug-forgotten-seal.md) |
| committee-23 | [Traitors turned one member's past pause into a late confirmation](bug-feigned-lateness.md) |
| committee-24 | [A traitor's repeated answers kept a restarted member busy](bug-repeated-recovery-answers.md) |
| committee-25, committee-26 | [A block did not carry its vouchers, and a voucher did not keep its evidence](abstention.md) |
| committee-3, committee-5 | [True bugs with padded inputs held up the log and other signatures](bug-padded-bugs.md) |
| servers-11 | [A detector's reports can be lost while the committee is paused](bug-reports-lost-in-a-pause.md) |
| contain-2 | [A confirmed use after free could show the attacker the freed block](bug-freed-block-is-shown.md) |
| contain-5 | [A stopped request that ran on could act on the zeros that it was given](bug-running-on-zeros.md) |
| contain-3 | [A stream on a connection takes no wide characters](bug-wide-streams.md) |
| outside-11 | [`cordon upgrade` gave up during a run of new bugs](bug-upgrade-during-new-bugs.md) |
| sandbox-4 | [An exploit passed as clean where the sandbox silently took another path](bug-silent-other-path.md) |
| sandbox-11 | [An exploit that first exhausts the budget passes](bug-exploit-behind-budget.md) |
| sandbox-21 | [A legitimate request was blocked if the leap of years made it trip a confirmed bug](bug-blocked-after-a-leap.md) |
| sandbox-22 | [The watch on a pointer's top bytes ended replays that it could have followed](bug-pointer-watch-stops-too-much.md) |
| servers-2 | [The sandbox's clock hides an exploit from the guard](bug-exploit-behind-the-clock.md) |
| servers-4 | [State on the server hides an exploit from the guard](bug-exploit-behind-server-state.md) |
| servers-9 | [Random numbers hide an exploit from the guard](bug-exploit-behind-chance.md) |
| servers-10 | [A request that the server's state makes harmless is blocked](bug-blocked-for-want-of-state.md) |
| replay-2 | [A raw request that faults only after many silent waits replays as clean](bug-silent-waits.md) |
| replay-4, replay-3 | [A live attack can take seconds to become a signature](bug-late-live-detections.md) |
| sidecar-3 | [A server starts unarmed after a reboot](bug-unarmed-after-reboot.md) |
| ledger-1 | [A true checkpoint that only a traitor had stopped a state transfer](bug-withheld-checkpoint.md) |
| ledger-2 | [An agent went on voting after its `data` was deleted](bug-data-deleted-under-agent.md) |
| ledger-3 | [A lying nominee got the correct nominees voted out](bug-many-acceptances.md) |
| ledger-4 | [A host that had missed many joins took more than 5 s to catch up](bug-many-joins.md) |
| ledger-5 | [Some valid commands made a page that no host could fetch](bug-large-commands.md) |
| ledger-6 | [A power cut could take a host's anchor](bug-torn-anchors.md) |
| ledger-7 | [A member could take its seat with a term key that was never synced](bug-term-key-not-synced.md) |
| ledger-8 | [A committee with nothing to order could go through empty rounds without end](bug-empty-rounds.md) |
| ledger-9 | [A detection of a bug that an upgrade had fixed was saved again at every start](bug-fixed-bug-saved-again.md) |
| ledger-10 | [A sync that the last term had asked for let a member seal a vote that was not on its disk](bug-sync-of-the-last-term.md) |
| ledger-11 | [A restart submitted an old detection again after `cordon allow`](bug-detection-outlives-revocation.md) |
| ledger-12 | [A nominee accepted its seat with a term key that it had failed to save](bug-term-key-save-fails.md) |
| network-1 | [A few liars kept a host from catching up](bug-crowded-claims.md) |
| network-2 | [One host stopped confirmation by asking members for old blocks](bug-costly-pulls.md) |
| network-4 | [A stranger read the log, and made a host that was cut off say that it was ready](bug-stranger-reads-log.md) |
| network-8 | [One lying neighbour made a long catch-up twelve times slower](bug-early-pages.md) |
| network-9 | [After a handover with a backlog, a former member's new detection waited](bug-retry-debt.md) |
| network-10 | [Two lying aggregators made an outbreak late if its replay was slow](bug-lying-aggregators.md) |
| network-11 | [A stranger made a searching host accept a datagram twice](bug-datagram-accepted-twice.md) |
| network-12 | [A retired committee could make one of its members ready on an old log, with no term key](bug-old-member-made-ready.md) |
| network-18 | [A backlog of large detections with dead witnesses was confirmed slowly](bug-backlog-behind-dead-witnesses.md) |
| network-19 | [An upgrade replayed a peer's input, and not the host's own](bug-own-input-not-carried-over.md) |
| network-20 | [A late tick made a host with a backlog spin](bug-late-tick-spins.md) |
| network-21 | [Liars who pose as detectors make an outbreak late, if nobody else will witness it](bug-false-detectors.md) |
| network-22 | [A storm on overloaded machines sent twice the messages](bug-storm-seeks-detectors.md) |
| network-23 | [After a power cut, all members served the same hosts first, and waited behind them](bug-members-serve-the-same-callers.md) |
| network-24 | [In a stream of outbreaks, the whole fleet pulled from the members](bug-stream-draws-pulls.md) |
| network-25 | [A certificate without its blocks made a host ignore the members](bug-certificate-without-its-blocks.md) |
| network-26 | [A host whose clock was behind forgot the corrections](bug-forgotten-clock-notice.md) |
| network-27 | [One host could keep a member with a backlog busy saying how it is](bug-costly-presence.md) |
| network-28 | [A detector sent a large input to every host that posed as a detector](bug-large-input-to-every-poser.md) |
| network-30 | [Three late reports put a lone detector's search off past its deadline](bug-late-reports.md) |
| network-32 | [The waiting lines let four liars use up a member's reserve](bug-waiting-lines-take-the-reserve.md) |
| network-40, network-41 | [Liars could keep news from a host that no flood reaches](bug-withheld-news.md) |
| network-14 | [A restarted host accepted a datagram twice if its sender's clock was ahead](bug-datagram-from-a-fast-clock.md) |
| operator-1, operator-2 | [An upgrade believed any host, and revoked bugs that no operator had seen](bug-upgrade-evidence.md) |
| operator-3 | [`cordon host leave` stopped the committee for good](bug-leave-stops-committee.md) |
| operator-4 | [`audit` passed, and `status` said healthy, on a log that was cut short](bug-audit-of-short-log.md) |
| operator-5 | [A failed `cordon audit --export` destroyed the last good export](bug-export-overwritten.md) |
| operator-6 | [A power cut while keys were being renewed ended the fleet](bug-renewed-keys-lost.md) |
| operator-7 | [With a cached log that the fleet had given up, `revoke` lifted the wrong signature](bug-stale-operator-cache.md) |
| operator-8, operator-13, operator-26 | [An operator approved more than `approve --show` showed](bug-approval-hides-fields.md) |
| operator-80 | [A revocation of 0.1.0 was narrowed unasked](bug-old-revocation-is-narrowed.md) |
| operator-9 | [A command that had failed took effect later](bug-late-command.md) |
| operator-10 | [Whoever drafted `cordon rotate` chose the committee](bug-rotate-entropy.md) |
| operator-11, operator-14, operator-22 | [A rollback, an interrupted upgrade and an import lost or reversed decisions](bug-rollback-and-import.md) |
| operator-15 | [A stranger replayed a request to join](bug-join-replayed.md) |
| operator-17 | [An expired token admitted a host](bug-expired-token.md) |
| operator-18 | [A host that was moved went back to its old address](bug-moved-host-goes-back.md) |
| operator-19 | [A member that was told to leave still read new exploits](bug-leaving-member-reads-exploits.md) |
| operator-20 | [`cordon join` believed one lying host that a move had happened](bug-join-believes-liar.md) |
| operator-21 | [Lying hosts, or a new name, locked an operator out](bug-operator-locked-out.md) |
| operator-23 | [`cordon join` said that a host had joined a fleet which had never heard of it](bug-join-refounded-fleet.md) |
| operator-25 | [The command that `cordon init` printed showed the token to every local user](bug-token-in-arguments.md) |
| operator-27 | [A web page could read the dashboard by DNS rebinding](bug-dashboard-any-host.md) |
| operator-28 | [`cordon events` ended with "revoked" for a signature that was in force](bug-events-out-of-order.md) |
| operator-29 | [`cordon explain` allowed an attack that every host blocked](bug-command-lacks-certificate.md) |
| operator-30 | [`cordon status --wait` passed an unhealthy fleet](bug-wait-passes-unhealthy-fleet.md) |
| operator-31 | [A failed audit made the next one pass](bug-audit-forgets-changed-log.md) |
| operator-32 | [`cordon events` fell silent when it lost the fleet](bug-events-silent-without-fleet.md) |
| operator-33 | [`cordon init` did not sync the operator's files](bug-init-syncs-nothing.md) |
| operator-34 | [`cordon log` showed entries that had no effect like any other](bug-log-hides-void-entries.md) |
| operator-35 | [A command could give two hosts one address or identity](bug-command-duplicates-address.md) |
| operator-36, operator-48 | [A host that was moved behind NAT stayed at its old port](bug-moved-behind-nat.md) |
| operator-37 | [Two removals at once took the committee's quorum away](bug-removals-race.md) |
| operator-38 | [`cordon host update` undid a change that came while it waited](bug-update-undoes-another.md) |
| operator-39 | [A token's lifetime depended on the operator's clock](bug-token-from-wrong-clock.md) |
| operator-40 | [`cordon join` told a removed founder that it had joined](bug-removed-founder-joins.md) |
| operator-41 | [`cordon override` commands at once undid each other](bug-overrides-race.md) |
| operator-42 | [A crafted draft could rewrite the approver's terminal](bug-crafted-draft.md) |
| operator-43 | [Traitors and one fast clock prolonged a command for the next committee](bug-command-prolonged-for-next-committee.md) |
| operator-44 | [The Ansible role upgraded every agent at once](bug-role-restarts-every-agent.md) |
| operator-45 | [A package upgrade left the old proxies running](bug-package-leaves-old-proxy.md) |
| operator-46 | [`cordon approve` said to make a command again that had taken effect](bug-approved-twice.md) |
| operator-47 | [`cordon host update --card` took the committee's quorum away](bug-new-card-takes-quorum.md) |
| operator-49 | [A founder that had lost its `agent.toml` waited half an hour for `cordon init`](bug-founder-without-config.md) |
| operator-50 | [One liar could make `cordon join` report an address that the log did not have](bug-join-believes-a-liar.md) |
| operator-51, operator-52 | [One ordinary host could make an upgrade undo a revocation, or keep it from being approved](bug-captures-steer-an-upgrade.md) |
| operator-53, operator-54 | [An upgrade advised `--force` without naming all that it would drop, or without need](bug-pushed-to-force.md) |
| operator-55 | [`cordon approve` reported success for a command that another approval had put in force](bug-approved-on-an-old-log.md) |
| operator-56 | [A cloned machine took over a running host's record](bug-join-from-a-clone.md) |
| operator-60 | [A fleet of the documented size did not survive f failures](room-for-failures.md) |
| operator-70 | [A plain `cordon host leave` used up the committee's tolerance of faults](review-of-wrong-answers.md) |
| outside-2 | [A host that was cut off allowed confirmed attacks, and a datacenter called itself ready](bug-cut-off-host-allows.md) |
| outside-5 | [A busy server took far more than 5 s to catch up](bug-busy-server-catches-up-slowly.md) |
| outside-6 | [With most ordinary hosts down, a running host got signatures late](bug-most-hosts-down.md) |
| outside-8 | [An exploit that was padded to a few megabytes missed both deadlines](bug-padded-exploit-is-late.md) |
| outside-10 | [`cordon status` said "can confirm" with too few hosts left to report](bug-no-witnesses-healthy.md) |
| outside-12 | [Hosts that were cut off together with a few members stayed ready for over 5 s](bug-cut-off-with-members.md) |
| outside-21 | [An upgrade dropped the signature of an exploit that had been trimmed](bug-trimming-shortens-an-overflow.md) |
| outside-22 | [An upgrade dropped a signature if the new build needed the padding that was trimmed](bug-trimmed-padding-at-upgrade.md) |
| outside-24 | [Liars could pass a trimmed exploit off as the whole one, although its host was up](bug-withheld-capture.md) |
| outside-25 | [An upgrade passed over a capture that did not arrive](bug-capture-that-never-came.md) |
| outside-26 | [A liar could pass a trimmed exploit off as the whole one while its host was down](bug-stand-in-for-a-capture.md) |
| outside-29, outside-31, storage-30 | [The agent counted blocks that it was holding back](bug-status-ahead-of-guard.md) |
| outside-32 | [The check of the promises reported two breaches that were its own faults](bug-check-blamed-the-product.md) |
| proxy-1 | [A client could have the proxy deliver only the start of a checked request](bug-request-cut-short.md) |
| proxy-3, proxy-5, proxy-6 | [The proxy kept clients that had gone, and evicted ones that were being served](bug-proxy-evicts-the-wrong-client.md) |
| proxy-4, proxy-8 | [`cordon watch` lost inputs, and one slow input stopped it](bug-watch-loses-inputs.md) |
| proxy-7, proxy-11 | [With `--fail open`, a client could pass an exploit in spite of `block_unchecked`](bug-fail-open-at-will.md) |
| proxy-9 | [A `--request` that did not fit the harness passed every attack in silence](bug-wrong-request-kind.md) |
| proxy-10 | [A response with an unusual header was cut short](bug-odd-response-cut-short.md) |
| proxy-12 | [The proxy refused a URL with a byte that is not UTF-8](bug-url-not-utf8.md) |
| proxy-13, proxy-21 | [The proxy dropped an upload when the server closed its sending side](bug-half-closed-server.md) |
| proxy-14 | [`cordon watch` missed the crashes of an AFL++ run that was resumed](bug-renamed-crash-folder.md) |
| proxy-15 | [`auth-request.conf` blocked a request for a field that nginx had added](bug-auth-request-adds-field.md) |
| proxy-16 | [Clients that sent tiny chunks kept others waiting for seconds](bug-tiny-chunks.md) |
| proxy-17, proxy-18 | [`cordon watch` held an exploit back behind a refused input, and dropped inputs with its feed](bug-watch-behind-refused-input.md) |
| proxy-19 | [The request after a response with an unusual header was dropped](bug-request-after-odd-response.md) |
| proxy-20 | [A client that had gone kept its slot while the server did not read its request](bug-departed-upload-keeps-slot.md) |
| proxy-22 | [After an error of its feed, `cordon watch` could neither exit nor read again](bug-watch-ignores-restored-feed.md) |
| sandbox-1 | [A struct that ended in bit-fields got a false signature](bug-bit-field-false-fault.md) |
| sandbox-2 | [The C library gave other answers than glibc, and correct programs then faulted](bug-library-unlike-glibc.md) |
| sandbox-3 | [A read that began just before its object could be of any length](bug-read-on-both-sides.md) |
| replay-1 | [A raw request that faulted only after a long wait replayed as clean](bug-long-wait.md) |
| sandbox-5, servers-3 | [Recursion that fits a native stack got a false signature](bug-legal-recursion.md) |
| sandbox-6 | [Pointers and arguments that work on x86-64 Linux got false signatures](bug-native-pointers.md) |
| sandbox-8 | [Endless recursion with a struct in its frame was never confirmed](bug-endless-recursion-missed.md) |
| sandbox-9 | [The host's arithmetic was outside the budget](bug-uncharged-arithmetic.md) |
| sandbox-12 | [A request of three bytes could keep the guard busy for 17 seconds](bug-probes-cost-too-much.md) |
| sandbox-13 | [Two imitations of a server gave correct programs false faults](bug-faults-from-imitating-a-server.md) |
| sandbox-14 | [Writes to start-up's memory escaped the limit on the guard's further replays](bug-probes-restore-start-up.md) |
| sandbox-15 | [A benign request could get a signature on another date](bug-benign-on-another-date.md) |
| sandbox-16 | [An upgrade took a bug for fixed if the new build ignored its date](bug-upgrade-ignores-a-date.md) |
| sandbox-17 | [An exploit with no room for its date was called harmless](bug-no-room-for-a-date.md) |
| sandbox-18 | [A service that had built before was refused for want of `unlisted`](bug-unlisted-was-required.md) |
| sandbox-19 | [A fault that was tolerated on some date let a confirmed exploit through](bug-date-excuses-an-exploit.md) |
| sandbox-20 | [A leap of years excused a confirmed bug behind a revoked read](bug-leap-excuses-a-suspect.md) |
| sandbox-26 | [Some faults still counted that needed a pointer's top bytes](bug-top-bytes-still-counted.md) |
| sandbox-27 | [The probes read a pointer's top bytes as no server has them](bug-probes-read-top-bytes.md) |
| sandbox-29 | [No revocation let a request pass whose fault came of the leap of years](bug-revoked-after-a-leap.md) |
| sandbox-24 | [The C library took the end of an object for the end of a text](bug-library-stops-at-the-end.md) |
| seeds-1 | [A report under a replaced key kept a signature out of the log](bug-stale-report.md) |
| seeds-3 | [A former member asked without end for evidence that it had no right to](bug-evidence-asked-for-ever.md) |
| seeds-4 | [After a power cut, silent ordinary hosts could stop the committee for good](bug-survey-after-power-cut.md) |
| seeds-5 | [An archivist asked without end for evidence that was no longer its share](bug-archivist-asks-for-ever.md) |
| seeds-6 | [A survey outlasted its reason, and could stop a member for good](bug-survey-never-ends.md) |
| seeds-7 | [A restart ended a survey that was needed](bug-restart-ends-survey.md) |
| seeds-8 | [A crash at the wrong moment still ended a survey](bug-crash-ends-survey.md) |
| servers-1 | [One command that waits hid the rest of a Redis session](bug-redis-wait-hides-session.md) |
| servers-5 | [An exploit behind an over-read got a plain `allow`](bug-exploit-behind-a-read.md) |
| servers-6 | [A replay could see bytes of an earlier request](bug-stack-in-scratch-memory.md) |
| servers-7 | [A 128-bit division by zero was never confirmed](bug-wide-division.md) |
| servers-8 | [A stack overflow was said to be in a function that never ran](bug-overflow-in-wrong-function.md) |
| storage-1 | [After an upgrade and a rollback, hosts never guarded again and said that they were ready](bug-stale-module-load.md) |
| storage-2 | [Disks that were lost one at a time forked the log](bug-forgotten-votes.md) |
| storage-3 | [A failed sync and a restart left a hole that nothing showed](bug-hidden-hole-after-failed-sync.md) |
| storage-4, operator-12 | [`cordon host leave` took the last copy of the old log](bug-leave-takes-last-copy.md) |
| storage-5, operator-16 | [The old log rested on 3f+1 ordinary hosts](bug-old-log-on-archivists.md) |
| storage-6 | [A padded exploit in a torn record made every start take minutes](bug-false-frame-headers.md) |
| storage-7 | [One false offer kept a host in a state transfer for ever](bug-false-offer.md) |
| storage-8 | [Members enrolled a module that they could not save, and a restart stopped the fleet](bug-module-only-in-memory.md) |
| storage-9 | [The high-water mark went down](bug-high-water-went-down.md) |
| storage-10 | [Members that lost their disks one at a time lost the evidence](bug-evidence-lost-in-turn.md) |
| storage-11 | [Liars kept a host from copying evidence](bug-evidence-starved.md) |
| storage-12 | [A wiped host took a false log below its anchor](bug-false-log-below-anchor.md) |
| storage-13 | [A host copied a false history, and said that it had the whole log](bug-false-history-archived.md) |
| storage-14 | [A nominee that once failed to write its term key never tried again](bug-term-key-not-retried.md) |
| storage-15 | [Intact blocks behind a damaged one were never used](bug-blocks-behind-a-hole.md) |
| storage-16 | [One unreadable sector kept an agent from starting](bug-unreadable-sector.md) |
| storage-17, seeds-2 | [A pruning dropped records that were saved after it was chosen](bug-pruning-dropped-later-records.md) |
| storage-18, outside-4 | [A restart brought a revoked signature back](bug-revoked-again-after-restart.md) |
| storage-19 | [A detection got 202 on the strength of a record that a start would drop](bug-detection-not-saved-again.md) |
| storage-20 | [A host with an old disk mistook which signature had been revoked](bug-revocation-noted-by-name.md) |
| storage-21 | [The retry of a failed erasure did nothing](bug-erasure-not-finished.md) |
| storage-22 | [Leaked keys could plant a false block, and a false signature, in a state transfer](bug-false-block-in-transfer.md) |
| storage-23 | [A wiped member said that it had recovered before it had the old blocks](bug-whole-without-old-blocks.md) |
| storage-24 | [A new member that was wiped before its first block did not know it](bug-new-member-wiped-unnoticed.md) |
| storage-25 | [Purging the package left exploits beside the keys](bug-purge-leaves-exploits.md) |
| storage-26 | [A full disk under `keys` flooded the agent's log](bug-full-keys-flood-log.md) |
| storage-31 | [Lost evidence was never restored, and the fleet was called healthy](bug-lost-evidence.md) |
| upgrade-1, upgrade-2, upgrade-3 | [An upgrade did not fully serve the servers that still run the old build](bug-old-servers-after-upgrade.md) |
| none | [A damaged block cost a later detection](bug-detection-behind-a-hole.md) |
| none | [A retired committee could make a wiped host ready on a stale log](bug-retired-committee-makes-ready.md) |
| none | [A symbolic link in `data` let the agent overwrite its own key](bug-link-in-data.md) |
| none | [During an activation, members could refuse each other's lists until its height ended](bug-rival-counterparts.md) |
| none | [Liars could keep a host from copying the old log](bug-copy-of-log-held-up.md) |
| none | [The audit saw an entry late because it was spoiling disks](bug-audit-stood-still.md) |
| none | [The audit waited for a detection that was not owed, and could not show its own delays](bug-audit-waited-and-hid-losses.md) |
| none | [The audit's pairs did not start the hosts that joined, and read the log too soon](bug-audit-pairs.md) |
| none | [The audit emptied disks without waiting for the evidence to be copied](bug-audit-did-not-wait-for-copies.md) |

## Earlier results

- [The history of the benchmarks](benchmark-history.md): every measurement that a newer one has replaced.
- [Checking running servers from outside](checking-servers.md): replies that show undone work, and what the first runs found.
- [The history of the audit's runs](promise-history.md): every earlier check of the promises, with the runs that failed.

## Words in the measurements

The system's own terms are in [the glossary](../docs/glossary.md). The entries also use these.

| Word | Meaning |
|---|---|
| reasoned | Worked out on paper, and not measured |
| the lab | The test harness that runs a fleet of real processes through a scenario |
| outbreak | One new exploit in a test, from its first detection until every healthy host blocks it |
| time to immunity | The time from that first detection until the last healthy host enforces the signature |
| late | Over a promised deadline: 1 s to confirm, 2 s to reach every healthy host, or 5 s to catch up |
| true bug | A real, exploitable bug. Traitors can use one that is not yet known to make honest members do work |
| the floor | A minimal program that only checks a certificate and forwards it down a tree. It shows how fast delivery could be on the same machines |
| crowded | With many hosts sharing each core, which a real fleet does not have |
| stolen time | CPU time that the hypervisor took from a virtual machine |
| the tunnel | The virtual network between the test machines, which costs CPU for every packet |
| virtual time | The simulator's clock, on which computing takes no time |
| blind trial | A test with services and bugs by an author who had not seen the sandbox's code |

A commit is named by its subject line or its hash. Subject lines keep the words that the project used at the time.
