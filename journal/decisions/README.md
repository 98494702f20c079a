# Decisions

Each entry opens with the decision, and then gives the problem, the options with their numbers, and what we guessed wrong.

## Confirming and ordering signatures

- [Confirm first, and order afterwards](confirm-first.md): hosts enforce a signature once 2f+1 members have confirmed it, before the log has it.
- [Admission](admission.md): aggregators damp a storm of reports, and ranking sends junk to the back of the queue.
- [Pending reports](pending-reports.md): a backlog of junk does not slow confirmation, but a flood of new junk does.
- [A host's own work](own-work.md): no queue limit may drop work that a host has already accepted.
- [Certificates](certificates.md): 21 Ed25519 seals beat one aggregate BLS seal, because they are faster to check.
- [Half-aggregation](half-aggregation.md): a certificate of confirmation keeps one scalar for all its seals, so that it fits one datagram.
- [Abstention](abstention.md): a signature needs 2f+1 replays before any member commits to it. The rest seal on that voucher, and hosts check it.
- [View changes](view-changes.md): the first rounds of consensus have no leader. *Superseded in part.*
- [Spacing](spacing.md): gaps between blocks keep a stream of true bugs from overloading the fleet. *Superseded in part.*
- [Electing leaders at random](leaders.md): a secret election against traitors who lead in a row.
- [Intake without feedback: silence never authorises a replay](intake-without-feedback.md).
- [One owner for an input](one-owner-for-an-input.md): a host keeps each input until it is settled on every build.
- [Queues bounded in time](queues-bounded-in-time.md): what an overloaded member drops.

## Choosing the committee, and joining the fleet

- [Rotation](rotation.md): each committee is drawn with a hash chain that no host can influence.
- [Steering a committee](capture.md): a fixed list of substitutes stops an attacker from knocking out nominees until its own hosts sit.
- [Room for failures](room-for-failures.md): what a small fleet survives. Reports stand across a handover, and no handover seats the last witnesses.
- [Joining](joining.md): a new host joins with a token, and can find a fleet whose founders are all gone.
- [Real networks](real-networks.md): a peer is known by its key, and is answered at a new address once that has echoed a challenge.
- [The recovery key](recovery-key.md): it is an ordinary operator, in a folder of its own.
- [Half a million hosts](half-a-million-hosts.md): how to simulate them, and what a start, the roster and `status` needed at that size.
- [What a host can do](what-a-host-can-do.md): one judgement of fitness for seats, witnesses and detectors.

## Gossip and the network

- [The overlay](gossip-overlay.md): each host computes its neighbours from the roster, pushes to them, and pulls what it missed. *Superseded in part.*
- [Gossip on crowded machines](crowded-gossip.md): the first tuning of push against repair, with 208 hosts to a core. *Superseded in part.*
- [The flood](flood.md): sending each block to all near neighbours at once beats announcing it later.
- [The pulse](pulse.md): f+1 members' sealed progress spreads by gossip, and replaces probes, sweeps and idle polls.
- [An outbreak's work, whatever the delay](bounded-work.md): where the CPU time goes, and seven ways in which delay made work.
- [The last few hosts](the-last-host.md): a host raises its priority while it checks the newest block.
- [Hash chains in the pulse](hash-chains.md): an idle host checks hashes and not seals, and why blocks do not ride in the pulse.
- [Enforcing on the voucher](enforcing-on-the-voucher.md): a lone signature is enforced one trip sooner, and hosts hand back a voucher that nothing follows.
- [What a signature costs a host](what-a-signature-costs.md): wake-ups outweigh the checks, and shorter gaps in a burst are worse.
- [A late pulse on a busy machine](lateness-makes-no-work.md): late timers buy peers time, first grafts are short, and the flood has three widths. *Superseded.*
- [Fewer wake-ups for a signature](fewer-wake-ups.md): they are halved, and three quarters of the cost is on the engine's thread.
- [The engine waits for no disk and no check](engine-waits-for-nobody.md): three waits that stopped hosts of a full machine for seconds, and why yielding stays.
- [Crowded machines repair more slowly](crowded-machines.md): repair slows down with a host's own delay, the roster is hashed once for each machine, and the lab can starve hosts.
- [Leaves only listen](leaves-only-listen.md): branches send the spare copies, and repair counts no time that a host has waited for a core.
- [A host remembers its lateness](remembering-lateness.md): a host that keeps waiting for a core allows its parent as long, and floods no neighbours.
- [Two checks for a lone signature](two-checks.md): its block begins at once, leaves skip its certificate, a backlog is one check, and a multi-signature is rejected.
- [From a certificate to the last host](certificate-to-last-host.md): the roofline, turns at full weight, and a narrow flood where the tree works.
- [The link](link.md): hosts exchange encrypted datagrams with parity, and open no connections. *Superseded in part.*
- [The size of a datagram](datagram-size.md): 1,200 bytes cross any tunnel, and a certificate is split evenly.
- [Replayed datagrams](replays.md): rising timestamps refuse a recorded datagram without a handshake.
- [Fetching lost shards](fetching-lost-shards.md): how a long message crosses a slow or lossy link.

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
- [Runaway recursion](recursion.md): a recursion earns more steps as it goes deeper, so that a stack overflow is found.
- [Upgrades](upgrades.md): each known bug is proved again on a new build before that build is active.
- [Containers](containers.md): one agent on each node, which shares one folder with the servers.
- [Several builds at once](several-builds.md): a native service's builds share their signatures, so a rollout needs no activation.
- [Leaving the WebAssembly engine](retired-engine.md): an upgrade finds each old bug by its module's table of sites, and runs no old module.
- [The engine](engine.md): precompiled Wasmtime beats the wasmi interpreter.
- [Start up once](start-up.md): every replay begins from a snapshot of the service's start-up.
- [Who holds a build](holding-builds.md): its own hosts, a share of witnesses and the eligible hosts. Arming takes only its first chunks.
- [Moving builds](moving-builds.md): QUIC streams straight to disk, with a congestion controller that keeps queues short.
- [One owner for a table](one-owner-for-a-table.md): copies of a server's table are put in order by a serial number, and never merged.
- [Warm sandboxes](warm-sandboxes.md): one budget decides which keep running, and they start one at a time at a low priority.
- [What the native engine and the protocol share](native-contract.md): the name of a bug, a transcript, and abstention.
- [Bytes outside an object](unknown-bytes.md): a harness follows them bit by bit, so a plain `allow` is a proof and no guess.
- [Checks that sleep inside the real server](native-checks.md): a shadow that marks only watched objects covers them at every site, and misses the targets for speed.
- [Crashes, scopes, small variables and older pool blocks](closing-the-checks-gaps.md): four gaps in the checks are closed, by rules that no working program trips.
- [Older pool blocks, and variables of finished calls](annexes-and-gaps.md): every pool block has bounds even while dormant, and a watched call runs below a gap.
- [One engine](one-engine.md): the samples are built on demand, and a witness starts its sandbox cold.
- [The heap of a protected server](native-heap.md): every block has its origin and size, and a named origin's addresses are not reused.
- [What an armed server costs, and where](native-speed.md): freed blocks cost more than the checks did, and Redis still misses its target.
- [Checking less, and arming in bounded time](armed-structure.md): no inline check at all would gain only 0.03 to 0.07. Older blocks are marked in slices.
- [A third profile of armed servers](armed-third-profile.md): smaller checked code, and many small changes that gained Redis 0.01.
- [Keys that survive the optimiser](native-keys.md): how a site has one name at every level of optimisation.
- [Room after an array on the stack](stack-room.md): an overrun that cannot be rewound no longer ends the worker.
- [Replaying the real server](native-replay.md): a snapshot of the owner's own program, confined without namespaces, in virtual time.
- [From detection to certificate on crowded cores](detection-in-a-crowd.md): where a whole machine's time goes, and which threads must not wait.
- [Thirty bugs on full cores](full-cores.md): why the flood waits for the parent, seven trials of priorities, and the collapse at ten times capacity.
- [A starved host does less](starvation.md): how a host's own lag slows its timeouts and its intake, and what each part gained.
- [Workers of another program](workers.md): the worker is replayed alone, with the other programs as back ends.
- [Throwaway accounts, customers' files and several programs](throwaway-accounts.md): the build's own logins and back ends take the place of the live ones.
- [Real TLS in a replay](real-tls.md): the supervisor encrypts the recorded plain text again, and no library is imitated.
- [Starting thousands of sandboxes at once](cold-starts.md): namespaces that are made once, and no spare fork where none is needed.
- [Arming a running server](arming.md): a sidecar copies the signatures into sealed memory, so the server needs no thread, descriptor or privilege.
- [Choosing the detectors](choosing-detectors.md): one host in 32 by secret ticket, and a beacon so that there is at least one.
- [Containing a fault inside the server](containment.md): rewinding to the read, five narrower means, and an optional hook.
- [A crash on any host is a warning](crashes-as-warnings.md): how a dormant server reports its call stack, and which crashed servers detect.
- [Aborts, and crashes in libraries](aborts-and-library-crashes.md): two more kinds of fault, and the rules that spare a database's abort.
- [Why stopped requests ran on](requests-that-run-on.md): five causes in OpenSSL and nginx, the general rules that were unsafe, and null pointers in a teardown.
- [Four more kinds of fault](new-kinds-of-fault.md): free lists, a library's overrun, the next field and unwritten bytes, and what they found in real servers.
- [The runtime's floors](runtime-floors.md): seven folders whose calls go one way, and who owns each part of the state.
- [A detector's long logs](long-logs.md): not saving unused rooms, and when a log's pages are given back.
- [Recording a server's input](recorder.md): a ring, and a second list that keeps a quiet connection's whole input.
- [Sessions in the sandbox](sessions-in-the-sandbox.md): a message costs the same to check however long its session is.
- [Behind a lifted write](behind-lifted-writes.md): how a replay finds the bug that a revoked one hides.
- [Missing files](missing-files.md): which faults rest on a file that the build lacks. *Superseded in part.*
- [The full machine](full-machine.md): a verdict must also hold on a machine that has every file.
- [The minimiser](minimiser.md): what may leave in a transcript when time is short.
- [The search in rounds](search-in-rounds.md): trials in parallel, and a last step against the final evidence.
- [The scout](scout.md): trials that are kept ready, guesses for idle cores, and what a search still costs.
- [A search on one core](search-on-one-core.md): rewinders that are kept ready, and trials that share a core with their supervisor.
- [The slowest searches](slowest-searches.md): the outliers among 145 variants, and what OpenSSL's trials cost.
- [A bound on trials](bound-on-trials.md): why replays give none, and the sample that leaked.
- [Rewinding](rewinding.md): a trial that borrows a fork's memory.
- [Sessions' snapshots](session-snapshots.md): trials that begin behind a server's forks and its login.
- [When work is committed](when-work-commits.md): what a rewind may undo, and what that costs in workers.
- [Exact stack records](exact-stack-records.md): keeping variables' bounds through jumps, exceptions and coroutines.

## Real programs

- [A quiet level](quiet-level.md): an armed server checks only near its signed bugs, but keeps its undo log everywhere. The rules that kept no log were faster, and lost first attacks. A forked standby would be fast, but cannot cover threads or shared memory.
- [What a dormant server pays](dormant-cost.md): pools' stand-ins and resume points are most of it, and neither can go without a loss of protection.
- [Short reads](short-reads.md): a read of up to 8 bytes outside an object finds zeros, and no member signs it.
- [Real builds](real-builds.md): large programs, system calls, and calls through cast function pointers.
- [Memory pools](pools.md): a block from a declared pool allocator is an object of its own.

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
- [Carrying a bug's standing](carrying-a-standing.md): one way for upgrades, imports and new enrolments.
- [A library's signature is lent](shared-libraries.md) to every service that has the same file.
- [A stock binary starts unprotected](stock-binaries.md), and one command rebuilds a package.
- [An import fills in only what is undecided](import-fills-gaps.md), and prints each conflict as a command.
- [Receipts for imports](receipts-for-imports.md): how 0.3.0 knew that it had seen a log before. Superseded.

## What the manual leaves out

- [A short manual](short-manual.md): what stays in it, and where the rest went.
- [Rare cases in operating a fleet](rare-operations.md): moves, removals, approvals and old disks.
- [The finer rules of a protected server and a harness](server-details.md): sizes and special cases of checks, containment and replay.
- [When hosts send what](protocol-conduct.md): the steps and timings of gossip, intake and confirmation.
- [The corners of the safety argument](safety-corners.md): the steps and cases that its page passes over.
- [Lesser attacks](lesser-attacks.md), and the exact limits of the defences.

## The code and its libraries

- [Making the code easy to inherit](easy-to-inherit.md): the layout and the vocabulary, and why the product grew when it was meant to shrink.
- [Dependencies](dependencies.md): `cargo-deny`, a maintained erasure code, one curve library, and why two Ed25519 libraries stay.

## Testing, and what it found

- [The simulator](simulator.md): it checks what members seal, over millions of seeds, and must find planted bugs.
- [Liars](liars.md): test traitors wrap an honest host, and showed that bans do harm.
- [Fuzzing](fuzzing.md): how fuzzed inputs get past the cryptography.
- [Timing 40,000 hosts](lab-measuring.md): each host notes its own time, and the lab reads it afterwards.
- [One scenario on many machines](lab-many-machines.md): how the lab's instances agree on faults and on clocks.
- [The lab at half a million hosts](lab-at-half-a-million.md): a run goes on without its slowest machines, and its own work stays small.
- [The lab, once hosts enforce before the log](lab-confirm-first.md): timing the two apart, and finding out why a host was late.
- [The benchmark starts at the attack](real-path-benchmark.md): real servers in the lab, and where the time went.
- [The audit](independent-audit.md): a second checker in Python that shares nothing with the code.
- [One name for a bug](one-name-for-a-bug.md): how an import compares two logs whose builds name a bug differently.
- [Promises that seem to conflict](promises-that-seem-to-conflict.md): which statement stands, and whether the code keeps it.
- [One fleet driver, and three judges](one-driver.md): what the Python rigs share, and why no judge was retired.
