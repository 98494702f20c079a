# Bugs

An outside review of commit b254e36 gave each of its findings an id, and bugs that were found later continue those numbers. Each file says how the bug showed, its cause, its fix, its test and the fix's cost.
See also [what the fixes cost together](../runs/cost-of-the-fixes.md), [what became of each suspicion](../runs/suspicions.md), and [the tests that the fixes changed](../runs/changed-tests-after-review.md).

## Open, or partly fixed

| Ids | Bug |
|---|---|
| agent-37 | [A fault that only the sandbox's guess causes could get a signature](guesses-that-are-signed.md) |
| agent-38, K40 | [A read error on a page of its own program killed the agent](unreadable-program.md) |
| cc-7, cc-5 | [Stack arrays in coroutines lost their bounds](arrays-in-coroutines.md) |
| cc-8 | [Five ordinary ways to execute a worker left it unarmed](executed-worker-is-unarmed.md) |
| cc-34 | [Room for armed arrays tripped a server's own guard of depth](rooms-trip-a-stack-guard.md) |
| cc-35 | [Small differences from a plain build](small-differences-while-dormant.md) |
| cc-42, public-3, cc-25 | [One bug had two names, or two had one](names-that-depend-on-the-build.md) |
| cc-45 | [Slips that the C library forgives corrupted a dormant server's data](less-room-than-the-c-library.md) |
| cc-46 | [One tolerated copy into a `std::string` excuses all the others](tolerated-copy-excuses-others.md) |
| cc-47 | [A listed arena that is saved whole loses its data](listed-arena-lacks-its-data.md) |
| cc-49 | [`--gc-sections` dropped no function](unused-functions-stay-linked.md) |
| cc-382 | [A waiting coroutine's stack array has no bounds for other code](array-of-a-waiting-coroutine.md) |
| public-21 | [A short read after a shrunk block showed an earlier client's bytes](short-read-after-a-shrunk-block.md) |
| checks-6, checks-20, checks-8, checks-9, checks-10 | [Faults that the checks inside a server miss](native-checks-gaps.md) |
| clients-5, K25 | [Attacks that were stopped while the agent was down are lost if the server restarts](counts-end-with-their-server.md) |
| clients-41 | [A burst of checks makes a host skip its samples](burst-skips-samples.md) |
| clients-67 | [Attacks lose their client if a server and its sidecar are of different versions](mixed-versions-name-no-client.md) |
| clients-137 | [An attack that `preadv2`, `splice` or `syscall` has read gets no signature](unrecorded-ways-to-read.md) |
| clients-140 | [A call of the C library through a pointer is not checked](library-call-through-a-pointer.md) |
| clients-141 | [A server that spins on a non-blocking read gets no signature](spinning-read.md) |
| clients-380 | [An attack gets no signature if another process read it for a worker that was already waiting](request-for-a-waiting-worker.md) |
| clients-381 | [A server that ended beside a stuck agent lost its records](server-ends-beside-a-stuck-agent.md) |
| clients-382 | [An attack gets no signature if the server skips some of it with `MSG_TRUNC`](discarded-input.md) |
| clients-383 | [An attack on a Unix socket for datagrams gets no signature](datagram-on-a-unix-socket.md) |
| clients-410 | [A paused agent that wakes gets no records from a container that has ended](agent-wakes-after-a-container-ends.md) |
| committee-14 | [Traitors who lead in a row hold up the log for seconds](split-rounds.md) |
| contain-1 | [A stopped attack ends its worker](stopped-attack-ends-worker.md) |
| contain-6 | [An attack drops the last client of a batch](bystander-of-a-batch.md) |
| contain-9, K2 | [A rewind undoes a store that another thread has read with no lock](unlocked-store-is-undone.md) |
| contain-10, K3 | [A stopped use after free that runs on is steered by the freed bytes](freed-block-steers-a-request.md) |
| contain-11, K4 | [A stopped overrun with no known client is served](unowned-attack-is-served.md) |
| contain-12, K11 | [A stored attack drops the clients that trip it](stored-attack-drops-its-reader.md) |
| core-12 | [A full disk and a slow clock together cut a host off](full-disk-and-slow-clock.md) |
| core-20 | [If only pruned hosts survive, an operator with no cache can give no command](only-pruned-hosts-survive.md) |
| core-32 | [A kept exploit lost its bug when it was cut to fit a lower limit](cut-that-lost-the-bug.md) |
| core-110 | [An exploit whose replay did not finish on another build got no signature there](unfinished-on-another-build.md) |
| core-260 | [One outbreak took 1.22 s to confirm among liars](late-under-bad-leaders.md) |
| core-301 | [A stranded signature cannot be revoked once its bug has been allowed](stranded-signature-allowed.md) |
| core-402 | [A host that reaches only part of the fleet looks healthy, but gets nothing confirmed](detector-reaches-one-side.md) |
| core-403 | [Hosts say `isolated` if a new committee loses its quorum with a signature to inherit](isolated-after-a-handover.md) |
| core-404 | [Outbreaks are late when f members fail around a handover](late-at-a-handover.md) |
| K5, K8, K9, K10, K20, K21 | [Some variants lie outside what a signature arms](variants-that-a-signature-misses.md) |
| K6 | [An attacker can keep its attack from being signed](pushed-out-of-the-recording.md) |
| K7 | [Some attacks cannot be replayed](attacks-that-no-replay-repeats.md) |
| K12 | [`check` vouches for a request that depends on a server's state](check-lacks-server-state.md) |
| K14, K13 | [An input that takes over its replay can forge its verdict](replay-taken-over.md) |
| K15, K22 | [A legitimate request can trip a real fault, or need more stack when armed](real-faults-in-legitimate-requests.md) |
| K23 | [A member that cannot reproduce some evidence is copying for ever](copying-for-ever.md) |
| K24 | [A detection that is kept just before its host leaves is lost](kept-by-a-host-that-leaves.md) |
| K26 | [A submission can take 16 s to resume](submission-is-slow-to-resume.md) |
| K27 | [Liars with thousands of real bugs can pause confirmation](liars-fill-the-pool.md) |
| K28 | [Among 40,000 real hosts, some outbreaks were late under all faults at once](late-among-forty-thousand.md) |
| K29 | [A handover waits while over f nominees are down](handover-waits-for-dead-nominees.md) |
| K30 | [A lying host can get an exploit, with the customers' data in it](any-host-may-see-an-exploit.md) |
| K31 | [An attacker who silences the drawn hosts stops rotation](draws-can-be-silenced.md) |
| K32 | [No attack is stopped during the move from 0.1.0](gap-in-the-move-from-the-first-version.md) |
| K33 | [A damaged byte in an unpacked build lasts until a reboot](rotten-bit-in-unpacked-build.md) |
| K35 | [An old pulse gives a lease if the members' clocks have gained](old-pulse-after-clocks-gain.md) |
| K36 | [The loss of over f disks can fork the log, or strand a confirmed signature](beyond-f-lost-disks.md) |
| K37 | [`host leave --now` of a correct member stops a committee that has f traitors](expulsion-among-traitors.md) |
| liars-2, K1 | [One lying host can leave a service without a detector](forged-beacon.md) |
| liars-5 | [One lying host can make many servers detectors](forged-withdrawal.md) |
| network-5 | [Among many liars, correct hosts missed signatures](quiet-liars.md) |
| network-6 | [Liars' candidates go ahead of a real outbreak](liars-candidates-go-first.md) |
| network-7 | [Silent hosts delayed or stopped an attack that f+1 correct hosts had reported](silent-witnesses.md) |
| network-13, K38 | [2f+1 members that keep their term keys can later make a host with an old disk ready](kept-term-keys.md) |
| network-14, K41 | [A restarted host accepted a datagram twice if its sender's clock was ahead](datagram-from-a-fast-clock.md) |
| network-31 | [A member that restarted was never ready while nearly all ordinary hosts were down](member-waits-for-ordinary-hosts.md) |
| network-42 | [A lone detector whose aggregators lie has no time for a second delay](lying-aggregators-and-more.md) |
| network-44 | [A host can copy a liar's evidence of 0.1.0](liars-old-evidence.md) |
| outside-7 | [A new outbreak waits behind the backlog of a partition that has healed](outbreak-behind-backlog.md) |
| outside-7 | [Members that get too little processor time nearly stop confirming](starved-members.md) |
| outside-9, crowded-1 | [Hosts that share a core take far more than 5 s to catch up on 10,000 signatures](crowded-catch-up.md) |
| outside-13 | [On saturated cores, a backlog of true bugs makes connected hosts call themselves isolated](backlog-isolates-hosts.md) |
| outside-20 | [An exploit of megabytes that cannot be trimmed misses the deadlines](large-exploit-is-late.md) |
| outside-23 | [Thirty bugs at once overload a crowded fleet, and it does not recover](overload-does-not-end.md) |
| outside-27 | [Small fleets miss their deadlines on an overloaded machine](late-when-overloaded.md) |
| outside-28 | [An outbreak is late just after the whole committee has lost its disks](late-after-committee-is-wiped.md) |
| outside-33, K39 | [A host gives no verdict until it has loaded an upgrade's build](newest-build-not-loaded.md) |
| record-130, core-132 | [An over-read that has moved is signed on only one build](moved-read-on-one-build.md) |
| record-222 | [A server's exploit of exactly 4 MiB is refused](servers-exploit-at-the-limit.md) |
| replay-11 | [A transcript keeps other clients' requests from a shared connection](requests-on-a-shared-connection.md) |
| sandbox-23 | [Some correct programs faulted in the sandbox, and some crashes were called clean](unnoticed-differences.md) |
| sandbox-41, checks-21 | [A distant variant is not blocked](distant-variant.md) |
| sandbox-43, sandbox-44 | [An exploit is allowed behind a system call that the sandbox refuses](refused-calls.md) |
| sidecar-1, sidecar-2 | [A server whose sidecar was killed got no more signatures or revocations](killed-sidecar.md) |
| stress-9 | [A padded exploit that needs 0.35 s misses the deadline](slow-padded-exploit-is-late.md) |
| tools-17 | [`outcome` cannot see that a command is settled already](outcome-after-its-block.md) |
| tools-29 | [An override does not cover another entry of its bug](override-misses-another-entry.md) |
| tools-37, K17 | [An upgrade calls a bug fixed if its evidence is only a part of the attack](evidence-is-only-a-part.md) |
| tools-302 | [A host that missed a revocation blocks that bug until it has caught up](blocks-before-it-has-caught-up.md) |
| tools-426, tools-451 | [An override can neither be given nor cleared on a full disk](override-on-a-full-disk.md) |
| undo-12, undo-80 | [Some ways to read take no checkpoint](reads-with-no-checkpoint.md) |
| undo-18 | [For a minute after a fault or a signature, threads wait for free locks](threads-wait-for-free-locks.md) |
| undo-27 | [A back end is dropped, and runs one request thousands of times](back-end-is-blamed.md) |
| undo-121 | [Frequent attacks end a worker that takes jobs from a broker](frequent-attacks-end-a-consumer.md) |
| undo-122 | [A loop with one connection blames its client for a timer's fault](timer-blames-the-only-client.md) |
| undo-132 | [A fault after its own reply ends the worker, with nothing pipelined](fault-after-own-reply.md) |
| undo-133 | [A relaxed count of requests makes a null pointer end the worker](counted-request-ends-worker.md) |
| undo-267 | [An earlier job is given up for an attack](earlier-job-is-given-up.md) |
| undo-281 | [A request that `scanf` or a bare `read` brings is never undone](scanf-has-no-checkpoint.md) |
| undo-282 | [An attack is answered after its handler has waited briefly](attack-after-a-short-wait.md) |
| undo-380 | [A small overrun ends the worker if an answered request answers otherwise when it runs again](reply-that-differs.md) |
| undo-404, undo-400 | [A rewind keeps the time zone that an attack chose](rewind-keeps-a-time-zone.md) |
| undo-421 | [An attack is answered if its request has waited, and then allocated in a callback](callback-after-a-wait.md) |
| user-281 | [An attack is not undone if the server drains its datagrams first](drained-datagrams.md) |
| verdict-6 | [A bug behind a session token gets no signature](bug-behind-a-token.md) |
| verdict-7 | [A bug on a connection's error path gets no signature](connection-errors-not-replayed.md) |
| verdict-11, verdict-40 | [A server that misses a file or a variable gets no warning and no doubt](server-misses-a-file.md) |
| verdict-21 | [Hosts give one input different verdicts if the server seeds from an address](hosts-differ-in-addresses.md) |
| verdict-60 | [A file that the client names hides a real bug](client-chosen-path-hides-a-bug.md) |
| verdict-61 | [A benign sample for one port makes another port's bug tolerated](sample-excuses-another-port.md) |
| verdict-64 | [A replay is judged with only the first thing that it missed](second-missing-thing.md) |
| verdict-66 | [Endless recursion gets no signature in a server with a very large stack](recursion-on-a-vast-stack.md) |
| verdict-72 | [A witness of 0.2.0 takes a true report of a bug behind a revoked write for a lie](old-witness-blames-a-true-report.md) |
| verdict-96 | [A folder with no secret is refused](ordinary-folder-is-refused.md) |
| verdict-147 | [A real crash gets no signature if a file that start-up misses would turn the attack away](empty-file-turns-an-attack-away.md) |
| verdict-148 | [A server that uses a descriptor above 1,023 does not build](high-descriptors.md) |
| verdict-170 | [A crash gets no signature once a callback has read an untrusted certificate](callback-reads-a-strangers-certificate.md) |
| verdict-180, verdict-185, verdict-150 | [The made-up `/proc/meminfo` decides verdicts](made-up-figures-are-believed.md) |
| verdict-188, verdict-151 | [A timer that looks for a second file makes every check `unchecked`](timer-looks-further.md) |
| verdict-190 | [A request that sizes a table by the memory is `unchecked`](table-sized-by-memory.md) |
| verdict-191 | [A crash that 1 TiB would avoid is neither signed nor blocked](crash-for-want-of-memory.md) |
| verdict-210 | [A crash that needs a resumed TLS session gets no signature](resumed-session-skips-a-callback.md) |
| verdict-212 | [An upgrade to a stricter build calls a bug fixed if its evidence was overwritten](overwritten-evidence-at-upgrade.md) |
| verdict-261 | [A server that encrypts by itself gets no signature](key-from-the-process.md) |
| verdict-265, undo-321 | [An attack that needs hundreds of words or bytes is signed late](attack-of-many-needed-bytes.md) |
| verdict-280 | [The stand-in for another program turns a crash away](helper-turns-a-crash-away.md) |
| verdict-282 | [A second start with 1 TiB makes harmless requests `unchecked`](harmless-after-a-vast-start.md) |
| verdict-284, verdict-370 | [An exploit is allowed behind `chmod`, `readlink`, or a name that is taken](exploit-behind-other-file-calls.md) |
| verdict-381 | [`accept` never times out in the sandbox](accept-times-out.md) |
| verdict-382 | [Evidence holds another client's value if the server checks its form](value-of-a-checked-form.md) |
| verdict-530 | [Evidence holds a silent request that has a checksum](silent-request-with-a-checksum.md) |
| verdict-540 | [Evidence holds a token whose stand-in turns the server to a helper](token-that-spares-a-dial.md) |
| verdict-450 | [An attack gets no signature if its request calls `shm_open` or `sem_open`](request-opens-shared-memory.md) |
| verdict-451 | [A harmless request is `unchecked` if it calls `stat` on its log, or `realpath` on a missing path](harmless-look-at-a-missing-path.md) |

## Fixed

| Ids | Bug |
|---|---|
| agent-1 | [Lying ordinary hosts kept correct hosts from getting a module](slow-false-module.md) |
| agent-2 | [A host that was catching up told a detector to drop an exploit](stale-answer-to-detector.md) |
| agent-3 | [An upgrade turned a harmless read into a signature](overtaken-harmless-read.md) |
| agent-4 | [The guard went on reading a module from `data` after it had checked it](mapped-module.md) |
| agent-5, proxy-2, agent-7, agent-13 | [Costly requests stopped a host from checking and from reporting](costly-checks-stop-a-host.md) |
| agent-6, agent-14 | [A full log pipe stopped the engine, and a costly log line delayed its exit](full-log-stops-engine.md) |
| agent-8 | [A host that was told to allow everything refused everything after a restart](override-while-catching-up.md) |
| agent-9, sandbox-10 | [The guard turned a harmless read into a signature, and hid a short one](guard-reports-harmless-read.md) |
| agent-10 | [A guard reported a request whose signature was overridden](override-reports.md) |
| agent-11, operator-24, agent-22 | [An upgrade silently ended `cordon override --entry`](override-ends-at-upgrade.md) |
| agent-15 | [One idle session kept a retired build open for ever](session-keeps-retired-build.md) |
| agent-16 | [The guard could report a fault that only its own guess caused](signature-from-a-guess.md) |
| agent-17, agent-18 | [`cordon host leave` lost a detection that only that host had](leave-takes-detection.md) |
| agent-19 | [An upgrade dropped a detector's report of a faulting read](overtaken-read-dropped.md) |
| agent-20 | [A slow reload put a cleared override back](reload-restores-override.md) |
| agent-21 | [A command gave up on a module when the hosts were silent for a moment](command-gives-up-on-module.md) |
| agent-23 | [A client could pass an exploit by making the sandbox fail](sandbox-failure-passes.md) |
| agent-24 | [An override did not help a proxy that did not fit its service](override-and-wrong-kind.md) |
| agent-25 | [A flood through several proxies let an exploit pass in spite of `block_unchecked`](many-proxies-fail-open.md) |
| agent-26 | [Clients could make an agent with a stuck engine grow without limit](stuck-engine-grows.md) |
| agent-27 | [A fleet's only ordinary host was never isolated](only-ordinary-host.md) |
| agent-28 | [A host that had just started could be ready for 5 s on old word](first-lease-on-old-word.md) |
| agent-29 | [With a stuck engine, one call for the status stopped the guard](status-stops-checks.md) |
| agent-30 | [Held requests let an exploit pass in spite of `block_unchecked`](held-requests-fail-open.md) |
| agent-31 | [After a restart of the whole fleet, hosts that had been slow to compile were isolated](isolated-after-compiling.md) |
| agent-32 | [A host that was catching up excused a proxy by a mode that had since changed](stale-observe-excuses.md) |
| agent-33 | [While the key folder could not be read, one reload stopped the guard](reload-stops-checks.md) |
| agent-34 | [Clients that starved some proxies let an exploit pass another in spite of `block_unchecked`](starved-proxies-fail-open.md) |
| agent-35, sandbox-25 | [The guard takes an unknown byte to stay the same between two reads](byte-that-changes.md) |
| agent-36 | [A taint run did not pay for the ranges that the host copied](taint-run-copies-for-free.md) |
| agent-39 | [Another local user could hang an agent's start through a stale note in the code cache](stale-offer.md) |
| agent-40 | [An agent that could not copy its code cache into memory did not start](no-copy-in-memory.md) |
| agent-41 | [Agents that started one after another each kept their own copy of the code cache](offer-dropped-on-reload.md) |
| agent-510 | [A host that lacks a build starts its first server unarmed, if it cannot fetch that](build-that-is-not-held.md) |
| arming-640 | [A server counts as armed by a table that is out of date](armed-by-a-stale-table.md) |
| cc-1 | [A server whose sockets a library read was never armed while it ran](library-event-loop.md) |
| cc-2 | [A program's own `operator delete` got legitimate requests signed](own-operator-delete.md) |
| cc-3, cc-17, cc-15, cc-21 | [Calls that fill a buffer took effect before they were judged](input-judged-too-late.md) |
| cc-4 | [A frame was the sum of its scopes, so a correct server overflowed its stack](frames-are-the-sum-of-their-scopes.md) |
| cc-6 | [Deep nesting hid a confirmed stack overflow](deep-nesting-hides-an-overflow.md) |
| cc-9 | [Two threads that spawned at once started unarmed workers](racing-spawns.md) |
| cc-10 | [A program's own `signal` was left out if it lay in an archive](own-function-in-an-archive.md) |
| cc-11 | [A version script hid the runtime](version-script-hides-the-runtime.md) |
| cc-12 | [Three kinds of plug-in broke a dormant server](plug-ins-break-a-dormant-server.md) |
| cc-13 | [The heap had limits that no document gave](hidden-limits-of-the-heap.md) |
| cc-14, cc-29 | [A fork could hang a server with threads](locks-during-a-fork.md) |
| cc-18 | [A thread that blocks all signals died of a signed wild access](blocked-crash-signals.md) |
| cc-19 | [Any signature killed every server with a seccomp allow-list](signature-kills-a-confined-server.md) |
| cc-22, cc-20, cc-28, cc-36 | [Frames that ended without returning caused false faults, and hid real ones](frames-that-end-without-returning.md) |
| cc-23, cc-33, cc-43, cc-44 | [Several overruns by library calls were missed or misjudged](overruns-that-no-check-saw.md) |
| cc-24 | [A negative array size passed the signature for a huge one](negative-array-size.md) |
| cc-26 | [A server with its own `malloc` deadlocked after any signature](runtime-enters-own-allocator.md) |
| cc-27 | [Armed code made no tail calls, so a legitimate request was signed](tail-calls-became-recursion.md) |
| cc-30 | [A listed pool's block lost its alignment](pool-block-alignment.md) |
| cc-31 | [`fread` on an unbuffered connection read a byte at a time](unbuffered-connection-is-read-bytewise.md) |
| cc-32, clients-70 | [A worker that was forked after a signature started dormant](forked-worker-is-dormant.md) |
| cc-37 | [A large `main` was never armed while it ran](large-main-is-never-armed.md) |
| cc-39 | [A library's global was unchecked in a position-dependent program](copied-global-is-unchecked.md) |
| cc-41 | [Labels' addresses were small numbers](labels-were-small-numbers.md) |
| cc-48 | [A time-out's jump out of a check turned a signature off](jump-out-of-a-check.md) |
| cc-60 | [A call of the C library with no prototype was not checked](calls-with-no-prototype.md) |
| cc-62, cc-63, cc-64, cc-65, cc-66, cc-67 | [Flaws in the first fixes of the checks](flaws-in-the-fixes-of-the-checks.md) |
| cc-68 | [A signature that arrived inside a `catch` made the next one fail](arming-inside-a-catch.md) |
| cc-110 | [Any signature lifted the bounds of fortified reads](signature-lifts-fortified-bounds.md) |
| cc-111 | [Some formats of `printf` and `sscanf` went unchecked](formats-that-went-unchecked.md) |
| cc-112 | [A freed block's advice hid the next block from a child](advice-outlives-its-block.md) |
| cc-130 | [An armed parser overflows its stack if its handlers have the type of `strcpy`](checked-pointer-calls-no-longer-jump.md) |
| cc-131 | [Trimmed buffers of many sizes keep a gigabyte](trimmed-buffers-keep-their-memory.md) |
| cc-132 | [An older library's fortified read aborted an armed program](fortified-check-changed-its-arguments.md) |
| cc-140 | [A library's variable named `clone` crashes the program](variable-named-clone.md) |
| cc-150 | [A running loop that calls `va_start` was never armed](loop-with-variable-arguments.md) |
| cc-151, cc-152 | [A running loop's arrays never got their bounds](arrays-of-a-running-loop.md) |
| cc-260 | [A signed use after a scope spoiled the variable that had taken its place](variable-in-a-shared-place.md) |
| cc-261 | [One of PostgreSQL's files took a quarter of an hour to compile](long-function-compiles-for-minutes.md) |
| cc-262 | [A signature in CPython's sort blocked every sort with keys](distance-before-a-loop.md) |
| cc-263 | [A signature made a legitimate recursion overflow its stack](rooms-exhaust-a-deep-stack.md) |
| cc-264 | [A null pointer that only made a system call fail was a fault](null-pointer-for-the-kernel.md) |
| cc-265 | [A crash was never named in a thread that started with its signals blocked](thread-starts-with-signals-blocked.md) |
| cc-280 | [A throw by `longjmp` in a coroutine is taken for a yield](throw-is-taken-for-a-yield.md) |
| cc-300, cc-303 | [A program crashed at its first wrapped call if the wrapper was in an archive](wrapper-in-an-archive.md) |
| cc-301 | [A file with a table of pointers did not compile with `-fdata-sections -save-temps`](table-does-not-assemble.md) |
| cc-302 | [A signed use after return passed two calls deeper in a recursion](nested-use-after-return.md) |
| cc-380 | [Small stack arrays had no bounds on a stack from the heap](small-array-in-a-coroutine.md) |
| cc-381 | [A call of the C library could overrun another thread's stack array unnoticed](array-of-another-thread.md) |
| cc-400 | [A correct `sprintf` searched the shadow, and every thread](sprintf-among-many-threads.md) |
| checks-7, replay-9 | [Correct servers that fault when armed, or in a replay](native-false-faults.md) |
| checks-11 | [An armed server's crash reports lose function names](nameless-crash-reports.md) |
| checks-70 | [One byte of data took the room from all of OpenSSL's arrays](byte-taken-for-a-stack-guard.md) |
| clients-1 | [`cordon run` un-ignored SIGPIPE, so a client that left killed the server](run-resets-sigpipe.md) |
| clients-2, verdict-19 | [A host that could not replay kept the only detector's post](detector-that-cannot-replay.md) |
| clients-3 | [A cleared override went on lifting its signature](cleared-override-stays.md) |
| clients-4 | [A user's 129th server got no signatures, and the status said protected](too-many-servers.md) |
| clients-6, liars-4 | [`cordon events` printed old events, and dropped new ones](events-are-old-or-dropped.md) |
| clients-7, clients-66 | [An agent with an empty `data` threw away its servers' attacks](attacks-before-the-log.md) |
| clients-8 | [Four slow uploads hold up every large check and detection](slow-uploads-hold-up-large-calls.md) |
| clients-9 | [A server that executed its next version kept its old build](executed-version-keeps-its-build.md) |
| clients-10 | [In a container, a master that waited for its children never ended](sidecar-is-the-servers-child.md) |
| clients-11, clients-64 | [The sidecar made a restart under systemd take 30 s](sidecar-delays-restart.md) |
| clients-12 | [A server did not start if its warning could not be written](unwritable-warning.md) |
| clients-13 | [A clock that was set back silenced the log of attacks](clock-step-silences-lines.md) |
| clients-14 | [Records and log lines name the wrong client](records-name-the-wrong-client.md) |
| clients-15 | [A hardened unit killed the sidecar for ever](filter-kills-sidecar.md) |
| clients-16 | [Only 40 bugs of a host were counted](only-forty-tallies.md) |
| clients-17, clients-20 | [One large post ended the webhook, and an outage lost attacks](large-post-ends-the-webhook.md) |
| clients-19 | [A detector that could not receive was never replaced](deaf-detector.md) |
| clients-21 | [Two restarts of a cut-off agent hide its attacks](attacks-between-restarts.md) |
| clients-22 | [An agent with an empty `data` ignored its override](override-without-a-log.md) |
| clients-23, clients-24 | [The Ansible role restarted too many agents](role-goes-on-after-a-failure.md) |
| clients-25 | [A new container could not move its host](new-container-cannot-move.md) |
| clients-26, clients-27 | [`CordonPaused` ended early, and `CordonBlockingMuch` paged falsely](two-alerts-were-wrong.md) |
| clients-28, clients-62, clients-63, clients-71 | [A server that restarted itself through a shell came back unarmed](restart-through-a-shell.md) |
| clients-29 | [A record of an attack names a later entry, and another build's line](record-names-later-entry.md) |
| clients-31, clients-32 | [`cordon watch` skipped some crashes and alerts](watch-skips-inputs.md) |
| clients-33, record-6 | [A full disk and one revocation disarmed a new server](full-disk-loses-table.md) |
| clients-34 | [A paused detector was never replaced, and counted as protection](paused-detector.md) |
| clients-35 | [The status gave a worker's id for a daemon with many workers](daemon-with-many-workers.md) |
| clients-36 | [`check` allowed a compressed exploit](compressed-check-is-allowed.md) |
| clients-37 | [A brief shortage cut an agent off from all its servers](shortage-at-first-server.md) |
| clients-38 | [The sidecar undid a revocation while its host lacked the module](revocation-without-module.md) |
| clients-39, clients-40 | [`cordon watch` lost the alerts in rotated logs](watch-misses-rotated-copies.md) |
| clients-60 | [A daemon was shown under its helper's build](daemon-is-taken-for-its-helper.md) |
| clients-61 | [A program of 0.2.0 exited with 126 if a new server ran it through a shell](older-helper-cannot-start.md) |
| clients-65, clients-68 | [A detector counts as protection although its worker can detect nothing](detector-with-useless-worker.md) |
| clients-69, clients-72 | [A job that outlived its server was shown as one, and took the detector's post](job-becomes-a-server.md) |
| clients-80, clients-81 | [A worker or a successor behind a shell started no new sidecar](shell-worker-loses-sidecar.md) |
| clients-82 | [A restart through the start script left a sidecar behind](restart-through-start-script.md) |
| clients-83 | [A rotated log in xz was read as text](xz-log-read-as-text.md) |
| clients-110 | [A setuid program obeyed a table that its user had made](setuid-program-obeys-its-user.md) |
| clients-130 | [A rewind frees the cache of a library's `const` function](rewind-frees-a-pure-cache.md) |
| clients-131 | [A rewind leaves an attack's values in the C library's static results](static-result-outlives-rewind.md) |
| clients-132 | [A running loop with a `__builtin_return_address` is never armed](loop-with-a-return-address.md) |
| clients-133 | [An attacker is answered if its read was timed with `select`](select-forgets-the-client.md) |
| clients-134 | [Some of a program's own reads take no checkpoint](own-reads-with-no-checkpoint.md) |
| clients-135 | [An attack that was peeked at, and then discarded, is not undone](peeked-attack-is-not-undone.md) |
| clients-136 | [A server whose `main` calls `pthread_exit` cannot be built as a service](main-thread-exits.md) |
| clients-138 | [A correct `%llf` gets a false signature](long-double-shifts-arguments.md) |
| clients-139 | [The undo log reads all the capacity that `strftime` is given](log-reads-a-stated-capacity.md) |
| clients-400 | [An ended server's records were lost if its agent woke, and no file could keep them](stuck-agent-and-no-file.md) |
| committee-1, network-3 | [An input that one host accepted could not be passed on](oversized-input.md) |
| committee-2 | [Traitors delayed a confirmation by naming true bugs before they proved them](proofs-named-early.md) |
| committee-3, committee-5 | [True bugs with padded inputs held up the log and other signatures](padded-bugs.md) |
| committee-4, outside-1 | [A signature that was confirmed during a handover could stay out of the log](signature-lost-at-handover.md) |
| committee-6 | [One traitor made a member hold hundreds of megabytes](fat-proofs.md) |
| committee-7, outside-3, agent-12 | [An upgrade lifted a confirmed signature for a moment](signature-lifted-by-upgrade.md) |
| committee-8 | [A backlog of signatures kept every other entry out of the log](starved-commands.md) |
| committee-9 | [During a handover, a ballot with no seal cost a member 70 ms or more](costly-ballot.md) |
| committee-10 | [After a `Leave` or an `Update`, the next certificate dropped confirmed signatures](shrinking-certificate.md) |
| committee-11 | [A host that started between rival certificates was ready with the shorter](rival-certificates-at-a-start.md) |
| committee-12 | [The stall of round 0 could come at a fleet's first block](first-block-stall.md) |
| committee-13 | [A member attested its height after it had precommitted a handover](unseen-handover.md) |
| committee-15 | [A host was ready on a later certificate, without the blocks before it](later-certificate-without-blocks.md) |
| committee-16 | [A traitor could keep a host that held a rival certificate from becoming ready](attested-hash-of-ordered-rival.md) |
| committee-17 | [Members that lost their disks in turn made a certificate without a confirmed signature](seal-outlasts-recovery.md) |
| committee-18 | [A host pruned its log on the word of a former archivist](former-archivist-consents.md) |
| committee-19 | [A wiped member said that it was whole without the signatures of a rival certificate that it sealed](forgotten-rival.md) |
| committee-20 | [A host was ready on the attested certificate, without the blocks before it](certificate-ahead-of-attester.md) |
| committee-21 | [A seal from before a lost disk could complete a certificate after the member had recovered](forgotten-seal.md) |
| committee-22 | [True bugs that are slow on a staged build delay other signatures during its activation](slow-counterparts.md) |
| committee-23 | [Traitors turned one member's past pause into a late confirmation](feigned-lateness.md) |
| committee-24 | [A traitor's repeated answers kept a restarted member busy](repeated-recovery-answers.md) |
| committee-70 | [Old evidence passes with members as its reporters](members-back-old-evidence.md) |
| cc-510 | [A signed attack passes if its own request loads the library that has the bug](attack-loads-its-plug-in.md) |
| contain-2, contain-4 | [A confirmed use after free could show the attacker the freed block](freed-block-is-shown.md) |
| contain-3 | [A stream on a connection takes no wide characters](wide-streams.md) |
| contain-5 | [A stopped request that ran on could act on the zeros that it was given](running-on-zeros.md) |
| contain-7 | [One attack counted as several](attack-counted-again.md) |
| contain-8, K2, undo-50, undo-70, undo-71, undo-77, undo-81, undo-82 | [Failing a reply that has arrived undoes the work that followed it](sent-reply-is-failed.md) |
| contain-13 | [A request that was carried out was called blocked, and one attack counted as seven](carried-out-is-called-blocked.md) |
| contain-14 | [The status stayed "protected" while attacks killed workers](crashes-are-invisible.md) |
| public-23 | [A fault after an eviction ended the worker](eviction-ends-the-worker.md) |
| public-27, public-32 | [Failed assertions and crashes in libraries got no signature](../decisions/aborts-and-library-crashes.md) |
| core-1 | [Hosts with a full disk took seats](seat-with-a-full-disk.md) |
| core-2, stress-8, clients-18, stress-12 | [Hosts with no sandbox took seats and volunteered as witnesses](seat-without-a-sandbox.md) |
| core-3 | [Substitutes gave one datacenter over f seats](crowded-datacenter.md) |
| core-4, stress-10 | [A second input for one bug was called kept, and never saved](second-input-not-kept.md) |
| core-5, tools-10, tools-19 | [The steps for a lost end of the log left hosts unready or disarmed](steps-for-a-lost-end.md) |
| core-6 | [A host on another, longer log was ready](ready-on-another-log.md) |
| core-7 | [On a hung disk, a revocation stopped the agent's engine](lift-on-a-hung-disk.md) |
| core-8, record-11 | [A member that could not sync said that it voted](hung-disk-counts-as-voting.md) |
| core-9 | [`status --wait` passed while a new committee had no evidence](wait-passes-while-copying.md) |
| core-10 | [After an upgrade, a detection no longer restored lost evidence](evidence-not-restored-after-upgrade.md) |
| core-11, record-1, stress-5, stress-11 | [A detection was settled by an old entry, or on one build alone](input-settled-by-a-stale-log.md) |
| core-13 | [One flipped bit in `keys/high-water` kept a host unready for good](flipped-bit-in-high-water.md) |
| core-15 | [After a state transfer, a host could not read its own log without a snapshot](whole-log-without-a-snapshot.md) |
| core-16 | [A member that was removed with `--now` kept its term key](expelled-member-keeps-its-key.md) |
| core-17, core-19 | [A host that has moved does not come back from a lost disk](moved-host-loses-its-data.md) |
| core-18 | [A member that heard nobody kept its seat](deaf-member-keeps-its-seat.md) |
| core-30 | [A member that had resigned kept a dead one from being replaced](resigned-member-blocked-a-replacement.md) |
| core-31 | [Giving a datacenter its seats back uses up a term's substitutes](balancing-spends-substitutes.md) |
| core-33 | [A mark that 0.2.0 had raised counted as damaged](marks-after-going-back.md) |
| core-34 | [An input that found no witness made the status say that the log had stalled](unwitnessed-input-called-a-stall.md) |
| core-35 | [A member kept a candidate whose reports had lapsed](candidate-across-two-handovers.md) |
| core-111 | [A flipped bit in `last-vote` or `anchors` was believed](unchecked-vote-and-anchors.md) |
| core-130 | [A detected over-read got a signature for a harmless read of another build](harmless-read-of-another-build.md) |
| core-131 | [A member forgot a vote that 0.2.0 had noted](vote-noted-by-the-last-release.md) |
| core-133 | [A revocation lifts only one entry of a moved over-read](revocation-misses-a-moved-read.md) |
| core-140 | [A viewer's refused `host leave` stops the host from keeping detections](notice-from-a-viewer.md) |
| core-141 | [A kept over-read gets a harmless read signed, once its own build is retired](harmless-read-after-a-retirement.md) |
| core-261 | [The lab never saw one entry on 231 of 40,000 hosts](entry-unseen-on-a-destroyed-machine.md) |
| core-280 | [A member that cannot replay kept its seat once the substitutes were spent](resigned-without-a-substitute.md) |
| core-281 | [Members redrew without end for a host whose disk was full](redraws-for-a-full-disk.md) |
| core-282 | [0.2.0 enrols a host in a fleet that it cannot read, and names another cause](old-join-at-a-new-fleet.md) |
| core-283 | [Members redrew without end for a host that could not save a term's key](redraws-for-full-keys.md) |
| core-300 | [Clients that stalled in large bodies kept a full API for 30 s](stalled-large-bodies-fill-the-api.md) |
| core-360 | [`status --wait` passed while hosts with no seat lacked their evidence](wait-ignores-ordinary-hosts.md) |
| core-361 | [In a small fleet, only the members kept some evidence](no-replica-outside-the-committee.md) |
| core-362 | [Every member said `copying` for ever after a stranded signature was barred](copying-after-a-bar.md) |
| core-380 | [A host that was suspended keeps its lease](suspended-host-keeps-its-lease.md) |
| core-381 | [An agent aborts if it cannot start a thread](agent-aborts-without-threads.md) |
| core-382, verdict-422 | [A file under `/dev` or `/var/log` is taken to be absent on real machines](dev-and-logs-count-as-packed.md) |
| core-400 | [Only the members keep some evidence, once those who ordered it have left](replicas-all-take-seats.md) |
| core-401 | [A reported read was spent on another build](read-spent-on-another-build.md) |
| K16 | [A server can start with an old table](table-saved-late.md) |
| K18 | [Each entry of a bug needed its own `revoke` and `allow`](one-bug-with-several-entries.md) |
| K19 | [A detection could wait for ever for its host's replay](detection-without-a-deadline.md) |
| K34 | [The status misses an ordinary host's failing disk, and two approvals can share an entry](status-misses-a-failing-disk.md) |
| lab-1 | [An agent aborted if it could not start a thread](abort-without-a-thread.md) |
| lab-2 | [The lab says that a covered bug was never confirmed](lab-misses-covered-bug.md) |
| ledger-1 | [A true checkpoint that only a traitor had stopped a state transfer](withheld-checkpoint.md) |
| ledger-2 | [An agent went on voting after its `data` was deleted](data-deleted-under-agent.md) |
| ledger-3 | [A lying nominee got the correct nominees voted out](many-acceptances.md) |
| ledger-4 | [A host that had missed many joins took more than 5 s to catch up](many-joins.md) |
| ledger-5 | [Some valid commands made a page that no host could fetch](large-commands.md) |
| ledger-6 | [A power cut could take a host's anchor](torn-anchors.md) |
| ledger-7 | [A member could take its seat with a term key that was never synced](term-key-not-synced.md) |
| ledger-8 | [A committee with nothing to order could go through empty rounds without end](empty-rounds.md) |
| ledger-9 | [A detection of a bug that an upgrade had fixed was saved again at every start](fixed-bug-saved-again.md) |
| ledger-10 | [A sync that the last term had asked for let a member seal a vote that was not on its disk](sync-of-the-last-term.md) |
| ledger-11 | [A restart submitted an old detection again after `cordon allow`](detection-outlives-revocation.md) |
| ledger-12 | [A nominee accepted its seat with a term key that it had failed to save](term-key-save-fails.md) |
| liars-3 | [Ordinary liars got a correct member voted out](convicted-for-a-racy-input.md) |
| network-1 | [A few liars kept a host from catching up](crowded-claims.md) |
| network-2 | [One host stopped confirmation by asking members for old blocks](costly-pulls.md) |
| network-4 | [A stranger read the log, and made a host that was cut off say that it was ready](stranger-reads-log.md) |
| network-8 | [One lying neighbour made a long catch-up twelve times slower](early-pages.md) |
| network-9 | [After a handover with a backlog, a former member's new detection waited](retry-debt.md) |
| network-10 | [Two lying aggregators made an outbreak late if its replay was slow](lying-aggregators.md) |
| network-11 | [A stranger made a searching host accept a datagram twice](datagram-accepted-twice.md) |
| network-12 | [A retired committee could make one of its members ready on an old log, with no term key](old-member-made-ready.md) |
| network-18 | [A backlog of large detections with dead witnesses was confirmed slowly](backlog-behind-dead-witnesses.md) |
| network-19 | [An upgrade replayed a peer's input, and not the host's own](own-input-not-carried-over.md) |
| network-20 | [A late tick made a host with a backlog spin](late-tick-spins.md) |
| network-21 | [Liars who pose as detectors make an outbreak late, if nobody else will witness it](false-detectors.md) |
| network-22 | [A storm on overloaded machines sent twice the messages](storm-seeks-detectors.md) |
| network-23 | [After a power cut, all members served the same hosts first, and waited behind them](members-serve-the-same-callers.md) |
| network-24 | [In a stream of outbreaks, the whole fleet pulled from the members](stream-draws-pulls.md) |
| network-25 | [A certificate without its blocks made a host ignore the members](certificate-without-its-blocks.md) |
| network-26 | [A host whose clock was behind forgot the corrections](forgotten-clock-notice.md) |
| network-27 | [One host could keep a member with a backlog busy saying how it is](costly-presence.md) |
| network-28 | [A detector sent a large input to every host that posed as a detector](large-input-to-every-poser.md) |
| network-30 | [Three late reports put a lone detector's search off past its deadline](late-reports.md) |
| network-32 | [The waiting lines let four liars use up a member's reserve](waiting-lines-take-the-reserve.md) |
| network-40, network-41 | [Liars could keep news from a host that no flood reaches](withheld-news.md) |
| network-43 | [Traitors keep an island ready, even after their term](island.md) |
| operator-1, operator-2 | [An upgrade believed any host, and revoked bugs that no operator had seen](upgrade-evidence.md) |
| operator-3 | [`cordon host leave` stopped the committee for good](leave-stops-committee.md) |
| operator-4 | [`audit` passed, and `status` said healthy, on a log that was cut short](audit-of-short-log.md) |
| operator-5 | [A failed `cordon audit --export` destroyed the last good export](export-overwritten.md) |
| operator-6 | [A power cut while keys were being renewed ended the fleet](renewed-keys-lost.md) |
| operator-7 | [With a cached log that the fleet had given up, `revoke` lifted the wrong signature](stale-operator-cache.md) |
| operator-8, operator-13, operator-26 | [An operator approved more than `approve --show` showed](approval-hides-fields.md) |
| operator-9 | [A command that had failed took effect later](late-command.md) |
| operator-10 | [Whoever drafted `cordon rotate` chose the committee](rotate-entropy.md) |
| operator-11, operator-14, operator-22 | [A rollback, an interrupted upgrade and an import lost or reversed decisions](rollback-and-import.md) |
| operator-15 | [A stranger replayed a request to join](join-replayed.md) |
| operator-17 | [An expired token admitted a host](expired-token.md) |
| operator-18 | [A host that was moved went back to its old address](moved-host-goes-back.md) |
| operator-19 | [A member that was told to leave still read new exploits](leaving-member-reads-exploits.md) |
| operator-20 | [`cordon join` believed one lying host that a move had happened](join-believes-liar.md) |
| operator-21 | [Lying hosts, or a new name, locked an operator out](operator-locked-out.md) |
| operator-23 | [`cordon join` said that a host had joined a fleet which had never heard of it](join-refounded-fleet.md) |
| operator-25 | [The command that `cordon init` printed showed the token to every local user](token-in-arguments.md) |
| operator-27 | [A web page could read the dashboard by DNS rebinding](dashboard-any-host.md) |
| operator-28 | [`cordon events` ended with "revoked" for a signature that was in force](events-out-of-order.md) |
| operator-29 | [`cordon explain` allowed an attack that every host blocked](command-lacks-certificate.md) |
| operator-30 | [`cordon status --wait` passed an unhealthy fleet](wait-passes-unhealthy-fleet.md) |
| operator-31 | [A failed audit made the next one pass](audit-forgets-changed-log.md) |
| operator-32 | [`cordon events` fell silent when it lost the fleet](events-silent-without-fleet.md) |
| operator-33 | [`cordon init` did not sync the operator's files](init-syncs-nothing.md) |
| operator-34 | [`cordon log` showed entries that had no effect like any other](log-hides-void-entries.md) |
| operator-35 | [A command could give two hosts one address or identity](command-duplicates-address.md) |
| operator-36, operator-48 | [A host that was moved behind NAT stayed at its old port](moved-behind-nat.md) |
| operator-37 | [Two removals at once took the committee's quorum away](removals-race.md) |
| operator-38 | [`cordon host update` undid a change that came while it waited](update-undoes-another.md) |
| operator-39 | [A token's lifetime depended on the operator's clock](token-from-wrong-clock.md) |
| operator-40 | [`cordon join` told a removed founder that it had joined](removed-founder-joins.md) |
| operator-41 | [`cordon override` commands at once undid each other](overrides-race.md) |
| operator-42 | [A crafted draft could rewrite the approver's terminal](crafted-draft.md) |
| operator-43 | [Traitors and one fast clock prolonged a command for the next committee](command-prolonged-for-next-committee.md) |
| operator-44 | [The Ansible role upgraded every agent at once](role-restarts-every-agent.md) |
| operator-45 | [A package upgrade left the old proxies running](package-leaves-old-proxy.md) |
| operator-46 | [`cordon approve` said to make a command again that had taken effect](approved-twice.md) |
| operator-47 | [`cordon host update --card` took the committee's quorum away](new-card-takes-quorum.md) |
| operator-49 | [A founder that had lost its `agent.toml` waited half an hour for `cordon init`](founder-without-config.md) |
| operator-50 | [One liar could make `cordon join` report an address that the log did not have](join-believes-a-liar.md) |
| operator-51, operator-52 | [One ordinary host could make an upgrade undo a revocation, or keep it from being approved](captures-steer-an-upgrade.md) |
| operator-53, operator-54 | [An upgrade advised `--force` without naming all that it would drop, or without need](pushed-to-force.md) |
| operator-55 | [`cordon approve` reported success for a command that another approval had put in force](approved-on-an-old-log.md) |
| operator-56 | [A cloned machine took over a running host's record](join-from-a-clone.md) |
| operator-80 | [A revocation of 0.1.0 was narrowed unasked](old-revocation-is-narrowed.md) |
| operator-81 | [The log does not link every entry through an upgrade of 0.1.0](entry-before-old-upgrade.md) |
| outside-2 | [A host that was cut off allowed confirmed attacks, and a datacenter called itself ready](cut-off-host-allows.md) |
| outside-5 | [A busy server took far more than 5 s to catch up](busy-server-catches-up-slowly.md) |
| outside-6 | [With most ordinary hosts down, a running host got signatures late](most-hosts-down.md) |
| outside-8 | [An exploit that was padded to a few megabytes missed both deadlines](padded-exploit-is-late.md) |
| outside-10 | [`cordon status` said "can confirm" with too few hosts left to report](no-witnesses-healthy.md) |
| outside-11 | [`cordon upgrade` gave up during a run of new bugs](upgrade-during-new-bugs.md) |
| outside-12 | [Hosts that were cut off together with a few members stayed ready for over 5 s](cut-off-with-members.md) |
| outside-21 | [An upgrade dropped the signature of an exploit that had been trimmed](trimming-shortens-an-overflow.md) |
| outside-22 | [An upgrade dropped a signature if the new build needed the padding that was trimmed](trimmed-padding-at-upgrade.md) |
| outside-24 | [Liars could pass a trimmed exploit off as the whole one, although its host was up](withheld-capture.md) |
| outside-25 | [An upgrade passed over a capture that did not arrive](capture-that-never-came.md) |
| outside-26 | [A liar could pass a trimmed exploit off as the whole one while its host was down](stand-in-for-a-capture.md) |
| outside-29, outside-31, storage-30 | [A host's status shows blocks that it is holding back](status-ahead-of-guard.md) |
| outside-32 | [The check of the promises reported two breaches that were its own faults](check-blamed-the-product.md) |
| proxy-1 | [A client could have the proxy deliver only the start of a checked request](request-cut-short.md) |
| proxy-3, proxy-5, proxy-6 | [The proxy kept clients that had gone, and evicted ones that were being served](proxy-evicts-the-wrong-client.md) |
| proxy-4, proxy-8 | [`cordon watch` lost inputs, and one slow input stopped it](watch-loses-inputs.md) |
| proxy-7, proxy-11 | [With `--fail open`, a client could pass an exploit in spite of `block_unchecked`](fail-open-at-will.md) |
| proxy-9 | [A `--request` that did not fit the harness passed every attack in silence](wrong-request-kind.md) |
| proxy-10 | [A response with an unusual header was cut short](odd-response-cut-short.md) |
| proxy-12 | [The proxy refused a URL with a byte that is not UTF-8](url-not-utf8.md) |
| proxy-13, proxy-21 | [The proxy dropped an upload when the server closed its sending side](half-closed-server.md) |
| proxy-14 | [`cordon watch` missed the crashes of an AFL++ run that was resumed](renamed-crash-folder.md) |
| proxy-15 | [`auth-request.conf` blocked a request for a field that nginx had added](auth-request-adds-field.md) |
| proxy-16 | [Clients that sent tiny chunks kept others waiting for seconds](tiny-chunks.md) |
| proxy-17, proxy-18 | [`cordon watch` held an exploit back behind a refused input, and dropped inputs with its feed](watch-behind-refused-input.md) |
| proxy-19 | [The request after a response with an unusual header was dropped](request-after-odd-response.md) |
| proxy-20 | [A client that had gone kept its slot while the server did not read its request](departed-upload-keeps-slot.md) |
| proxy-22 | [After an error of its feed, `cordon watch` could neither exit nor read again](watch-ignores-restored-feed.md) |
| public-1 | [A preloaded allocator disarmed every `new`](preloaded-allocator.md) |
| public-5 | [`[[gnu::no_sanitize_address]]` was lost](standard-spelling-of-an-exemption.md) |
| public-6, public-7 | [A signature used up a threaded server's limits](armed-threads-use-up-limits.md) |
| public-8, public-9, user-8 | [`cordon cc` misread some flags, and refused older C](flags-that-the-driver-misread.md) |
| public-10 | [`cordon run` failed if SIGCHLD was ignored](run-with-sigchld-ignored.md) |
| public-12 | [A compiler's cache kept the old `allocators`](cache-keeps-old-allocators.md) |
| public-13 | [A program's own `dprintf` got a legitimate request signed](own-function-with-a-library-name.md) |
| record-2 | [A pause of 0.1 s makes a host allow a confirmed exploit](paused-replay-is-clean.md) |
| record-3, verdict-32, clients-42 | [A replay that was killed or cut short counts as clean](unfinished-replay-is-clean.md) |
| record-4, verdict-26 | [Deleting the code cache gets a harmless request signed, and an exploit allowed](deleted-cache-changes-verdicts.md) |
| record-5 | [An agent that had not caught up threw its server's report away](report-judged-by-a-stale-agent.md) |
| record-8, record-9 | [Hosts whose addresses have changed cannot find each other, and operators cannot find them](renumbered-hosts-never-meet.md) |
| record-10, record-12 | [An upgrade to a lower `max_request_bytes` stranded longer exploits](longer-than-the-new-limit.md) |
| record-131 | [A detection's second bug is not signed if only an older build has it](second-bug-of-an-old-build.md) |
| record-132 | [A detector's report is lost if its build is retired while its agent is down](report-outlives-its-build.md) |
| record-133 | [One flipped bit in `keys/anchors` keeps a wiped host from catching up](flipped-bit-in-anchors.md) |
| record-134 | [Any observation makes a host with an older disk block nothing until it catches up](observation-suspends-every-service.md) |
| record-135 | [Attack records are not saved again after a full disk](attack-records-are-not-saved-again.md) |
| record-136 | [`cordon watch` skips some files in a folder named `crashes`](watch-skips-unlucky-names.md) |
| record-137 | [A bug whose revocation was carried over is reported as confirmed](barred-bug-is-reported.md) |
| record-138 | [A revoked signature comes back during a second enrolment](revoked-during-a-second-enrolment.md) |
| record-220 | [A slow client was cut off while no other waited](slow-large-body.md) |
| record-221 | [A host whose port alone changes stayed isolated](only-the-port-changes.md) |
| replay-1 | [A raw request that faulted only after a long wait replayed as clean](long-wait.md) |
| replay-2 | [A raw request that faults only after many silent waits replays as clean](silent-waits.md) |
| replay-4, replay-3 | [A live attack can take seconds to become a signature](late-live-detections.md) |
| revoke-1 | [`cordon revoke` refused the name of a bug that was in force](revoke-by-name-refused.md) |
| roster-1 | [A read error under a very large roster killed the agent](large-roster-on-disk.md) |
| sandbox-1 | [A struct that ended in bit-fields got a false signature](bit-field-false-fault.md) |
| sandbox-2 | [The C library gave other answers than glibc, and correct programs then faulted](library-unlike-glibc.md) |
| sandbox-3 | [A read that began just before its object could be of any length](read-on-both-sides.md) |
| sandbox-4 | [An exploit passed as clean where the sandbox silently took another path](silent-other-path.md) |
| sandbox-5, servers-3 | [Recursion that fits a native stack got a false signature](legal-recursion.md) |
| sandbox-6 | [Pointers and arguments that work on x86-64 Linux got false signatures](native-pointers.md) |
| sandbox-7, sandbox-42 | [An exploit could hide behind one particular value of a tolerated read](exploit-behind-one-value.md) |
| sandbox-8 | [Endless recursion with a struct in its frame was never confirmed](endless-recursion-missed.md) |
| sandbox-9 | [The host's arithmetic was outside the budget](uncharged-arithmetic.md) |
| sandbox-11 | [An exploit that first exhausts the budget passes](exploit-behind-budget.md) |
| sandbox-12 | [A request of three bytes could keep the guard busy for 17 seconds](probes-cost-too-much.md) |
| sandbox-13 | [Two imitations of a server gave correct programs false faults](faults-from-imitating-a-server.md) |
| sandbox-14 | [Writes to start-up's memory escaped the limit on the guard's further replays](probes-restore-start-up.md) |
| sandbox-15 | [A benign request could get a signature on another date](benign-on-another-date.md) |
| sandbox-16 | [An upgrade took a bug for fixed if the new build ignored its date](upgrade-ignores-a-date.md) |
| sandbox-17 | [An exploit with no room for its date was called harmless](no-room-for-a-date.md) |
| sandbox-18 | [A service that had built before was refused for want of `unlisted`](unlisted-was-required.md) |
| sandbox-19 | [A fault that was tolerated on some date let a confirmed exploit through](date-excuses-an-exploit.md) |
| sandbox-20 | [A leap of years excused a confirmed bug behind a revoked read](leap-excuses-a-suspect.md) |
| sandbox-21 | [A legitimate request was blocked if the leap of years made it trip a confirmed bug](blocked-after-a-leap.md) |
| sandbox-22 | [The watch on a pointer's top bytes ended replays that it could have followed](pointer-watch-stops-too-much.md) |
| sandbox-24 | [The C library took the end of an object for the end of a text](library-stops-at-the-end.md) |
| sandbox-26 | [Some faults still counted that needed a pointer's top bytes](top-bytes-still-counted.md) |
| sandbox-27 | [The probes read a pointer's top bytes as no server has them](probes-read-top-bytes.md) |
| sandbox-28 | [A variant that needs an older server is unchecked, and not blocked](exploit-for-an-older-server.md) |
| sandbox-29 | [No revocation let a request pass whose fault came of the leap of years](revoked-after-a-leap.md) |
| seeds-1 | [A report under a replaced key kept a signature out of the log](stale-report.md) |
| seeds-3 | [A former member asked without end for evidence that it had no right to](evidence-asked-for-ever.md) |
| seeds-4 | [After a power cut, silent ordinary hosts could stop the committee for good](survey-after-power-cut.md) |
| seeds-5 | [An archivist asked without end for evidence that was no longer its share](archivist-asks-for-ever.md) |
| seeds-6 | [A survey outlasted its reason, and could stop a member for good](survey-never-ends.md) |
| seeds-7 | [A restart ended a survey that was needed](restart-ends-survey.md) |
| seeds-8 | [A crash at the wrong moment still ended a survey](crash-ends-survey.md) |
| servers-1 | [One command that waits hid the rest of a Redis session](redis-wait-hides-session.md) |
| servers-2 | [The sandbox's clock hides an exploit from the guard](exploit-behind-the-clock.md) |
| servers-4 | [State on the server hides an exploit from the guard](exploit-behind-server-state.md) |
| servers-5 | [An exploit behind an over-read got a plain `allow`](exploit-behind-a-read.md) |
| servers-6 | [A replay could see bytes of an earlier request](stack-in-scratch-memory.md) |
| servers-7 | [A 128-bit division by zero was never confirmed](wide-division.md) |
| servers-8 | [A stack overflow was said to be in a function that never ran](overflow-in-wrong-function.md) |
| servers-9 | [Random numbers hide an exploit from the guard](exploit-behind-chance.md) |
| servers-10 | [A request that the server's state makes harmless is blocked](blocked-for-want-of-state.md) |
| servers-11 | [A detector's reports can be lost while the committee is paused](reports-lost-in-a-pause.md) |
| sidecar-3 | [A server starts unarmed after a reboot](unarmed-after-reboot.md) |
| storage-1 | [After an upgrade and a rollback, hosts never guarded again and said that they were ready](stale-module-load.md) |
| storage-2 | [Disks that were lost one at a time forked the log](forgotten-votes.md) |
| storage-3 | [A failed sync and a restart left a hole that nothing showed](hidden-hole-after-failed-sync.md) |
| storage-4, operator-12 | [`cordon host leave` took the last copy of the old log](leave-takes-last-copy.md) |
| storage-5, operator-16 | [The old log rested on 3f+1 ordinary hosts](old-log-on-archivists.md) |
| storage-6 | [A padded exploit in a torn record made every start take minutes](false-frame-headers.md) |
| storage-7 | [One false offer kept a host in a state transfer for ever](false-offer.md) |
| storage-8 | [Members enrolled a module that they could not save, and a restart stopped the fleet](module-only-in-memory.md) |
| storage-9 | [The high-water mark went down](high-water-went-down.md) |
| storage-10 | [Members that lost their disks one at a time lost the evidence](evidence-lost-in-turn.md) |
| storage-11 | [Liars kept a host from copying evidence](evidence-starved.md) |
| storage-12 | [A wiped host took a false log below its anchor](false-log-below-anchor.md) |
| storage-13 | [A host copied a false history, and said that it had the whole log](false-history-archived.md) |
| storage-14 | [A nominee that once failed to write its term key never tried again](term-key-not-retried.md) |
| storage-15 | [Intact blocks behind a damaged one were never used](blocks-behind-a-hole.md) |
| storage-16 | [One unreadable sector kept an agent from starting](unreadable-sector.md) |
| storage-17, seeds-2 | [A pruning dropped records that were saved after it was chosen](pruning-dropped-later-records.md) |
| storage-18, outside-4 | [A restart brought a revoked signature back](revoked-again-after-restart.md) |
| storage-19 | [A detection got 202 on the strength of a record that a start would drop](detection-not-saved-again.md) |
| storage-20 | [A host with an old disk mistook which signature had been revoked](revocation-noted-by-name.md) |
| storage-21 | [The retry of a failed erasure did nothing](erasure-not-finished.md) |
| storage-22 | [Leaked keys could plant a false block, and a false signature, in a state transfer](false-block-in-transfer.md) |
| storage-23 | [A wiped member said that it had recovered before it had the old blocks](whole-without-old-blocks.md) |
| storage-24 | [A new member that was wiped before its first block did not know it](new-member-wiped-unnoticed.md) |
| storage-25 | [Purging the package left exploits beside the keys](purge-leaves-exploits.md) |
| storage-26 | [A full disk under `keys` flooded the agent's log](full-keys-flood-log.md) |
| storage-31 | [Lost evidence was never restored, and the fleet was called healthy](lost-evidence.md) |
| stress-1 | [After a one-way cut, members refuse a host's detections for the rest of the term](charge-outlives-its-candidate.md) |
| stress-2, stress-6, stress-13, core-14, liars-1 | [A long message never crosses a slow, lossy or reordering path](long-message-never-arrives.md) |
| stress-3 | [A true detection waits half a minute behind junk, with no busy reply](detection-waits-behind-junk.md) |
| stress-4 | [Trimming made an exploit that no witness could replay](trimmed-beyond-witnesses.md) |
| stress-7 | [Every outbreak in a harness that is slow to start misses the deadlines](slow-starting-harness-is-late.md) |
| stress-30 | [Large chunked checks deadlocked on the API's memory](chunked-checks-deadlock.md) |
| stress-31 | [An exploit of 34 KB does not cross a link that carries one of 60 KB](one-group-is-never-repaired.md) |
| stress-32 | [Starved members drop shards that they need](starved-members-drop-needed-shards.md) |
| stress-33 | [Four slow uploads that declare 16 MiB keep out every large check](slow-uploads-reserve-all-memory.md) |
| stress-260 | [Checking the code cache delayed catch-up and outbreaks](hashing-delays-catch-up.md) |
| stress-640 | [A new host's servers were open until it had fetched every build](new-host-is-open.md) |
| stress-641 | [Witnesses started their sandboxes only after the search](cold-witnesses.md) |
| stress-642 | [Each deploy sent the whole build again](shared-file-moves-again.md) |
| tools-1, tools-31 | [An import skipped older builds, and some services](import-skips-builds.md) |
| tools-2 | [An import enforced what was only observed](import-enforces-observed.md) |
| tools-3, tools-15, tools-22 | [A command trusted a check that was made for an earlier state](check-for-an-earlier-state.md) |
| tools-4, tools-5, tools-18 | [A retirement forgot a bar, and an upgrade undid its `allow`](bars-are-forgotten.md) |
| tools-6, tools-34 | [`explain` allowed a request that was blocked](explain-allows-a-blocked-request.md) |
| tools-7, tools-8, tools-11 | [An upgrade called a bug fixed that was not](upgrade-calls-a-live-bug-fixed.md) |
| tools-9, tools-20 | [A request before an import or an enrolment undid a revocation](traffic-overrules-revocation.md) |
| tools-12, tools-36 | [After `allow`, a rollback lost overrides, observations and revocations](rollback-unlinks-entry.md) |
| tools-13, clients-30 | [After an upgrade of only a library, old servers passed for new ones](old-library-passes-for-new.md) |
| tools-14 | [An import dropped a revocation whose own request no longer tripped anything](quiet-revocation-is-dropped.md) |
| tools-16, tools-30, tools-38, tools-39 | [A repeated join, a renewal or a second token could harm a host](repeated-join-harms-a-host.md) |
| tools-21 | [An export replaced a symbolic link](export-replaces-a-link.md) |
| tools-23 | [An unfinished upgrade counted as protection](unfinished-upgrade-is-protected.md) |
| tools-24 | [`cordon upgrade .` packs its own draft, and never finishes](draft-in-the-build.md) |
| tools-25 | [A second `observe on --new` lifted earlier signatures](observing-new-lifts-earlier.md) |
| tools-26 | [`audit` called evidence missing when its own sandbox could not run](audit-blames-the-evidence.md) |
| tools-28 | [`upgrade` takes a stale harness for the new one](stale-harness.md) |
| tools-32, verdict-4, verdict-20 | [A build packs secrets that its owner never listed](secrets-in-builds.md) |
| tools-33 | [A rewritten bug lost its overrides and observations](rewritten-bug-is-unlinked.md) |
| tools-35 | [An interrupted `init` left no usable recovery folder](interrupted-init-has-no-recovery.md) |
| tools-50, tools-51 | [A bug that a fix uncovered was taken for the fixed one](uncovered-bug-takes-a-revocation.md) |
| tools-52 | [An upgrade made an enforcing service observe-only](upgrade-makes-service-observed.md) |
| tools-53 | [After the end of the log was lost, an import dropped its decisions](import-of-a-lost-end.md) |
| tools-54 | [A waiting import has new signatures only observed](import-suspends-new-signatures.md) |
| tools-55 | [An approved enrolment brought no decision back](approved-enrolment-lacks-decisions.md) |
| tools-56 | [The approval that an import asked for was refused](import-draft-is-refused.md) |
| tools-57 | [An earlier export revoked what a later one had in force](earlier-export-revokes-again.md) |
| tools-58 | [A request during an import lost a revocation](request-during-import.md) |
| tools-59 | [A bug whose function traded names with another was taken for a second bug](traded-names-look-like-two-bugs.md) |
| tools-70 | [An earlier export revokes a bug that a later one had only allowed](earlier-export-bars-an-allowed-bug.md) |
| tools-71 | [Of two exports of a lost end, the earlier one won](two-exports-of-a-lost-end.md) |
| tools-110, tools-111 | [After a lost end of the log, an import blocked bugs that were allowed or observed](lost-end-lifts-a-signature.md) |
| tools-112 | [An import silently drops a lost end's signatures for a service that was retired again first](retired-before-the-import.md) |
| tools-120 | [`cordon events` prints no confirmations after a lost end of the log](events-after-a-lost-end.md) |
| tools-130 | [An unfinished rollback counts as protection](unfinished-rollback.md) |
| tools-131 | [After a lost end of the log, an import leaves enforced signatures only observed](lost-end-loses-enforcement.md) |
| tools-132 | [Running an import again undoes `observe off --new`](second-import-observes-again.md) |
| tools-133 | [After a lost end of the log, removed operators, tokens and hosts are back, and the import does not say so](lost-end-lets-keys-back.md) |
| tools-134 | [After a lost end of the log, an override lifts another bug](override-after-a-lost-end.md) |
| tools-135 | [An import blocks an observed bug if the fleet has an `observe --new` of its own](import-without-a-hold.md) |
| tools-136 | [With two operators, the rest of `host leave A B` or of a wider `observe on --new` is dropped](approval-drops-the-rest.md) |
| tools-137 | [The status names a reinstalled host as an observer that it no longer is](observer-is-reinstalled.md) |
| tools-138 | [`cordon events` omits the blocks and detections just before a clean restart](events-miss-a-restart.md) |
| tools-139 | [An export replaces a named pipe](export-to-a-pipe.md) |
| tools-150 | [A lost end that begins between two signatures cannot be imported](lost-end-between-signatures.md) |
| tools-151 | [An import undoes a `host update` that was given after the loss](import-undoes-a-host-update.md) |
| tools-152 | [An import removes the operator whose approvals it needs](import-removes-its-approver.md) |
| tools-153 | [An import silently keeps a host's replaced keys, after any other update of that host](import-keeps-a-replaced-host-key.md) |
| tools-154 | [An import never succeeds if the lost end fixed a bug and retired the old build](import-of-a-retired-build.md) |
| tools-155 | [An import silently has every host observe new signatures, if the excepted host had joined again](import-drops-a-rejoined-host.md) |
| tools-160 | [After going back to 0.2.0, an override can lift the wrong bug](override-cleared-by-the-release.md) |
| tools-161 | [An override of a reused number lifts nothing if the agent is down](override-of-a-reused-number.md) |
| tools-162 | [A forced override ends when its bug is signed again](forced-override-loses-its-bug.md) |
| tools-170 | [An import of the latest export silently keeps an earlier export's address](later-export-keeps-an-old-address.md) |
| tools-220 | [An import carries nothing if the fleet lacks one of the export's services](import-needs-every-service.md) |
| tools-221 | [Running the Ansible role again takes down the next agent](role-is-run-again.md) |
| tools-222 | [An import keeps asking for an export that has been imported](import-of-an-imported-bar.md) |
| tools-223 | [Retiring a service hides its blocks, and the entries of its attacks](retirement-hides-blocks.md) |
| tools-224 | [An import silently skips an observed or retired service that is not enrolled yet](import-before-enrolment.md) |
| tools-225 | [A viewer's seal spoils a roster](viewer-seals-the-roster.md) |
| tools-240 | [An import or a second enrolment strands a host of 0.2.0](release-cannot-follow-the-log.md) |
| tools-241 | [After a second enrolment, `allow` frees only one of a bug's entries](allow-frees-one-twin.md) |
| tools-242 | [`upgrade` says that an observed entry stays blocked](observed-is-called-blocked.md) |
| tools-260 | [An import's advice brings back a revocation that was undone](advice-revokes-again.md) |
| tools-261 | [Importing the same export again undoes later decisions](repeated-import-undoes-decisions.md) |
| tools-262 | [An import drops a lost signature if its bug was allowed before a second enrolment](lost-signature-after-a-second-enrolment.md) |
| tools-263 | [`revoke` misses the twin entry of a renamed bug](twin-of-a-renamed-bug.md) |
| tools-280 | [After a second enrolment, a finished upgrade is called unfinished](finished-upgrade-is-a-gap.md) |
| tools-281 | [An import drops a lost signature if its bug was allowed before the backup](lost-signature-after-an-allow.md) |
| tools-282 | [After an import into two builds, `allow` leaves the bug revoked on one](allow-leaves-an-imported-bar.md) |
| tools-283 | [An import drops a lost `observe off` after a second enrolment](lost-end-keeps-a-restored-observation.md) |
| tools-284 | [An earlier export observes what a later one enforces](earlier-export-observes-again.md) |
| tools-285 | [A later export loses to an earlier one that was imported first](later-export-loses-to-an-earlier.md) |
| tools-286 | [A first fleet's export revokes what its successor had signed again](first-fleet-revokes-again.md) |
| tools-300 | [Stopping `cordon events` lost the posts that waited for its webhook](stopped-events-lose-posts.md) |
| tools-301 | [A killed agent lost a burst of over 256 records of attacks](burst-before-a-kill.md) |
| tools-303 | [`CordonPaused` paged for ever if its Prometheus scraped no member](paused-alert-without-members.md) |
| tools-304 | [Two labs could take one loopback address](two-labs-on-one-address.md) |
| tools-305 | [`cordon host leave` gave up between two draws](leave-gives-up-between-draws.md) |
| tools-320 | [A later export lifts a signature for good, in a fleet with another build](later-export-on-another-build.md) |
| tools-321 | [A later export loses to an earlier one if this fleet's build renames the bug](later-export-of-a-renamed-bug.md) |
| tools-322 | [Exports have no order for a fleet whose build has fixed one of their bugs](exports-with-a-fixed-bug.md) |
| tools-323 | [After a failed change of the wire version, the Ansible role refuses a rolling play](role-after-a-failed-wire-change.md) |
| tools-324 | [`cordon events` ends without trying a webhook that has recovered](events-stop-between-posts.md) |
| tools-325 | [An import that waits for approvals keeps an observation that a revocation has ended](approved-import-keeps-observing.md) |
| tools-400 | [A second import does not complete an observation for a host that has joined meanwhile](observer-joins-after-the-import.md) |
| tools-401 | [The agent replaces an override that is a link](override-is-a-link.md) |
| tools-410 | [An import drops a lost end's decisions if that end enrolled a build that renames their bugs](lost-enrolment-renames-bugs.md) |
| tools-411 | [A number that a bug had before an `allow` is refused](old-number-of-an-allowed-bug.md) |
| tools-412 | [What a second enrolment carries over outweighs a lost end](second-enrolment-speaks-for-operators.md) |
| tools-413 | [With two operators, an import drops a revocation that followed the `allow` of twin entries](approved-import-allows-a-twin.md) |
| tools-414 | [An import leaves out an observation, after an earlier import has ended one](third-export-observes-again.md) |
| tools-420 | [An earlier export brings back a signature that a later one had lifted](earlier-export-signs-an-allowed-bug.md) |
| tools-421 | [An import drops what followed an `allow`, if the export's service was enrolled again](allowed-before-a-lost-enrolment.md) |
| tools-423 | [A rollback undoes an `observe off` that is given while it runs](observed-during-a-rollback.md) |
| tools-424 | [A lost signature that followed an `allow` cannot be imported on a build that renames its bug](lost-signature-of-a-renamed-bug.md) |
| tools-425 | [The steps for leaving 0.2.0 had the old program pack each service](old-program-builds-the-upgrade.md) |
| tools-427 | [An import misses a build that is enrolled while it runs](upgraded-during-an-import.md) |
| tools-422 | [After an import, a signature that was new no longer follows `observe --new`](import-pins-a-new-signature.md) |
| tools-470 | [A later export does not lift a signature if the first export had no decision](first-export-has-no-decision.md) |
| tools-480 | [A command of several steps undid what another operator had done in between](step-undoes-another-operator.md) |
| tools-481 | [An unreproduced bug had two names, and `explain` took neither](unreproduced-has-two-names.md) |
| tools-440 | [`cordon allow` refuses the name that an upgrade has printed](allow-by-a-new-name.md) |
| tools-441 | [A second import does not enforce a bug that the first left out](left-out-bug-passes-for-new.md) |
| tools-442 | [An earlier export signs an allowed bug that the fleet lacked at first](allowed-bug-that-the-build-lacks.md) |
| tools-450 | [`cordon keygen` on a full disk leaves an empty key](keygen-on-a-full-disk.md) |
| traitors-1 | [Restarts behind a slow link stretched the lease](slow-link-stretches-the-lease.md) |
| traitors-2 | [Hosts stayed ready while one cut-off member had a certificate](ready-without-a-lone-certificate.md) |
| undo-1, undo-2, undo-53, undo-55 | [An answered request runs again on data that others have changed](answered-request-runs-again.md) |
| undo-3, undo-10 | [A pipelined attack deadlocks two threads, or leaves a recursive mutex locked](search-mishandles-locks.md) |
| undo-4, undo-13, undo-37 | [A rewind frees memory that a library keeps](rewind-frees-kept-memory.md) |
| undo-5, undo-31, undo-52, undo-57, undo-61, undo-62, undo-74, undo-75, undo-76 | [The client that was read last is dropped and named for another's attack](last-reader-is-blamed.md) |
| undo-6 | [A rewind overwrites a writer's acknowledged work](rewind-crosses-read-lock.md) |
| undo-7, undo-25 | [An attack fails its connection's previous request, and idle clients pin memory](earlier-reply-is-failed.md) |
| undo-8, undo-51 | [The search cuts a request short, and keeps what the stump did](request-is-cut-short.md) |
| undo-9, undo-42, undo-43 | [A dropped datagram blocks its loop, cuts the next one short, or is answered](dropped-datagram-disturbs-the-next.md) |
| undo-11 | [Signals stay blocked after a stopped wild access](signals-stay-blocked.md) |
| undo-14, undo-60 | [A loop that reads in one function and runs in the next serves the attack](read-in-its-own-function.md) |
| undo-15, undo-24, cc-16 | [An armed server's reads end early, and leave requests unanswered](armed-reads-end-early.md) |
| undo-16, undo-33, undo-41 | [Calls whose effects outlast a rewind](calls-with-unlogged-effects.md) |
| undo-17, undo-32 | [A rewind crosses a journal, a named pipe or a locked file](rewind-crosses-files.md) |
| undo-19, undo-40 | [A dropped connection kills or hangs its server](dropped-connection-is-unlike-a-reset.md) |
| undo-20, cc-40 | [A batch mishandles a departure, and a signal's handler](batch-meets-departure-or-signal.md) |
| undo-21, cc-38 | [Any signature kills a server whose TLS is in a module](tls-in-a-module.md) |
| undo-22 | [One attack turns a signature off until the server restarts](array-stays-enlarged.md) |
| undo-23, undo-30, undo-79 | [A failed allocation reaches other requests](refusal-outlives-its-request.md) |
| undo-26 | [The undo log itself touches a wild address](log-touches-wild-address.md) |
| undo-28 | [A timed lock keeps the hook from being called](timed-lock-disables-hook.md) |
| undo-29 | [A rewind puts back other threads' data in an array of variable length](shared-array-is-restored.md) |
| undo-34, undo-35 | [A stopped request stays in its buffer](stopped-input-stays.md) |
| undo-36 | [A rewind brings back a block that another allocator has freed](rewind-crosses-foreign-free.md) |
| undo-38 | [With `_FORTIFY_SOURCE`, a contained attack aborted the server](fortified-call-after-containment.md) |
| undo-39 | [A rewind goes into frames that an exception has left](rewind-into-unwound-frames.md) |
| undo-54, undo-72, undo-73 | [A rewind loses another thread's equal atomic store](equal-atomic-store-is-lost.md) |
| undo-56, undo-58, undo-59 | [Staged and shortened reads change what a server with no attacker sees](staging-changes-reads.md) |
| undo-78 | [A version script gave the program two heaps](version-script-splits-the-heap.md) |
| undo-100 | [Another thread's unrelated stores make a rewind undo half a request](unrelated-store-halves-a-rewind.md) |
| undo-101 | [A volatile store to shared memory keeps an attack from being undone](shared-volatile-store-commits.md) |
| undo-102 | [A newline in a variable takes the room from a program's arrays](newline-takes-the-room.md) |
| undo-103 | [A job that binds a socket is shown as a server](job-that-binds.md) |
| undo-110 | [A program's own `fnmatch` is not undone](namesake-runs-unlogged.md) |
| undo-111 | [A rewind frees the locale tables that a check has loaded](check-loads-locale-tables.md) |
| undo-112 | [A jump out of a signal's handler ends all checkpoints](jump-leaves-log-paused.md) |
| undo-113 | [A server with no event loop stops dropping attackers](shared-handler-outlasts-accept.md) |
| undo-114 | [What `fscanf` has read of an attack outlasts the rewind](scanned-attack-stays.md) |
| undo-120 | [A fork in assembly leaves a shared mapping counted as private](fork-in-assembly.md) |
| undo-130 | [An unlocked read locks its stream, and hangs `fflush(NULL)`](unlocked-read-takes-the-lock.md) |
| undo-131 | [A rewind erases the store of a process that `_Fork` made](rewind-after-a-bare-fork.md) |
| undo-134 | [A worker that takes jobs from a broker ends after a few attacks](consumer-runs-out-of-failures.md) |
| undo-135 | [A pipelined overrun ends a TLS server that queues its own output](queued-tls-reply-ends-worker.md) |
| undo-136 | [A tail call to a pure function of the C library prevents a rewind](pure-tail-call-ends-worker.md) |
| undo-140 | [A rewind subtracts a count that another thread has collected](collected-count-is-subtracted.md) |
| undo-141 | [Tail calls between pure functions fill an armed server's stack](pure-tail-calls-fill-the-stack.md) |
| undo-142 | [A slow request holds a newly armed server to 100 connections a second](new-readers-wait-in-full.md) |
| undo-260 | [Two threads' holds add up to nearly two seconds](holds-chain.md) |
| undo-261 | [A null pointer ends lighttpd with TLS](tls-getter-ends-worker.md) |
| undo-262 | [A rewind leaves the time zone that `gettimeofday` has stored](time-zone-outlives-rewind.md) |
| undo-263, undo-264 | [A rewind undoes a registration with epoll that another thread has used](rewind-undoes-anothers-registration.md) |
| undo-265 | [A signal's handler hides a rewind from the load that it interrupts](handler-hides-a-rewind.md) |
| undo-266 | [`writev` answers a stopped datagram](writev-answers-dropped-datagram.md) |
| undo-280 | [About 1,000 attacks end a gateway that never asks again](gateway-runs-out-of-failures.md) |
| undo-300, undo-301, undo-302 | [A registration that nobody has seen makes a null pointer end the worker](registration-ends-worker.md) |
| undo-303 | [A worker outruns the note of its connection's registration](late-note-of-a-registration.md) |
| undo-320 | [A trial takes an earlier attack's signature for the next bug's](trial-takes-another-signature.md) |
| undo-340 | [A rewind keeps a registration if another thread has used a second epoll descriptor](registration-in-a-second-set.md) |
| undo-381 | [Coroutines that wait inside `recv` get each other's bytes](coroutines-share-staged-input.md) |
| undo-382 | [An attack is answered if a library has called back into the server before it](callback-loses-its-client.md) |
| undo-383 | [A rewind undoes a handler that `sigset` installed](rewind-loses-a-signal.md) |
| undo-384 | [A count that a logged line stores outlasts a rewind](logged-count-outlives-rewind.md) |
| undo-385 | [A search leaves a socket option on an innocent client](search-leaves-a-socket-option.md) |
| undo-402 | [A timer in a library's event loop drops an innocent client](librarys-loop-blames-its-client.md) |
| undo-403 | [A rewind frees the states of `regexec` if the server has its own `malloc`](rewind-frees-a-matchers-states.md) |
| undo-405, undo-401, undo-420 | [A rewind zeroes stored data if a library has its own `read`](foreign-read-leaves-zeros.md) |
| undo-450 | [A rewind zeroes stored data if a library has its own `read` and the stack has no limit](foreign-read-on-an-unlimited-stack.md) |
| undo-451 | [A client is dropped if its coroutine outlives the program's first thread](coroutine-outlives-the-first-thread.md) |
| upgrade-1, upgrade-2, upgrade-3 | [An upgrade did not fully serve the servers that still run the old build](old-servers-after-upgrade.md) |
| user-1 | [A `memcpy` to or from a local variable was not checked](copy-to-a-local-variable.md) |
| user-2 | [A server that limits its own memory served nobody](own-limit-on-memory.md) |
| user-3 | [A login that another process reads is missing from the transcript](login-in-another-process.md) |
| user-4, user-6, user-10 | [A daemon that checks its user, enters a new root or looks at a device is never signed](ordinary-daemon-is-never-signed.md) |
| user-5, cc-61 | [A harmless read after a variable's scope ended every server](harmless-read-after-scope.md) |
| user-7 | [`unreproduced` named another bug than `block`](unreproduced-names-another-bug.md) |
| user-9 | [An idle datagram server did not name its first attacker](idle-datagram-server-names-nobody.md) |
| user-220 | [A server that gives each session a namespace gets no signature](session-in-a-new-namespace.md) |
| user-221 | [A session that checks that it cannot write to its root gets no signature](root-that-looks-writable.md) |
| user-280 | [A harmless call of the C library makes a request impossible to undo](harmless-call-ends-worker.md) |
| user-282, user-283 | [An attack after a file transfer gets no signature](attack-after-a-transfer.md) |
| verdict-1, record-7 | [A revoked write hides every bug behind it](revoked-write-hides-bugs.md) |
| verdict-2, verdict-12, public-2 | [Answers that Linux never gives earn false signatures](made-up-answers.md) |
| verdict-3 | [Raw requests reach only the first listener](only-the-first-listener.md) |
| verdict-5 | [A skipped TLS handshake leaves an empty session](skipped-tls-handshake.md) |
| verdict-9 | [A recorded pause is one tick, however long](pause-is-one-tick.md) |
| verdict-10 | [A mapped file goes stale in a replay](stale-mapped-file.md) |
| verdict-13 | [Input from `stdin` is not recorded](stdin-is-not-recorded.md) |
| verdict-14, public-11 | [A folder's descriptor stops working in a replay, and `/proc/self/fd` is missing](folder-descriptor-forgotten.md) |
| verdict-15, verdict-16 | [One send is replayed in pieces](one-send-in-pieces.md) |
| verdict-17 | [A forking server with much shared memory gets no signatures](fork-pays-for-shared-memory.md) |
| verdict-18 | [A paused host brought a dead detector's beacon back](beacon-from-a-paused-host.md) |
| verdict-22 | [A child's files escape the replay's limit on memory](childs-files-escape-the-limit.md) |
| verdict-23 | [Behind a database connection, a transcript holds every client's data](replies-keep-every-client.md) |
| verdict-24 | [An attack late in a long connection is slow to be signed, or never is](attack-late-in-a-connection.md) |
| verdict-25 | [Ordinary traffic makes a detector lose an attack](attack-behind-other-clients.md) |
| verdict-27 | [The sandbox hands out descriptors beyond its stated limit](descriptors-beyond-the-limit.md) |
| verdict-28 | [A harness's request is clean while its thread is still at work](harness-thread-cut-off.md) |
| | [A crash in a library was signed under an innocent function's name](crash-blamed-on-another-access.md) |
| verdict-30 | [An innocent request becomes the evidence in place of the attack](short-read-as-evidence.md) |
| verdict-31 | [A blocking lock on a file never waits in a replay](blocking-lock-never-waits.md) |
| verdict-33 | [A fault that comes 2 s after the last read gets no signature](wait-before-the-fault.md) |
| verdict-34, verdict-29, verdict-8 | [An attack on a later worker, a later listener or a data port is never signed](ports-that-no-replay-reaches.md) |
| verdict-35 | [A replay delivers a datagram that UDP cannot carry](impossible-datagram.md) |
| verdict-36 | [The victim of a stored attack has its other requests sent out](victim-of-a-stored-attack.md) |
| verdict-37 | [A child's ids in a replay do not match its parent's](inconsistent-process-ids.md) |
| verdict-38, tools-27 | [Samples in a subfolder of `benign/` are ignored in silence](benign-subfolders-ignored.md) |
| verdict-39 | [A server that enlarges its stack gets a deep request signed](stack-limit-ignored.md) |
| verdict-41 | [A bug that local clients do not reach is never signed](replayed-client-is-local.md) |
| verdict-42, public-4 | [`sendto` with an address fails on TCP in a replay, and a datagram lacks most control messages](replayed-sockets-differ.md) |
| verdict-43 | [A known attack hides a new one whose fault comes from a timer](known-attack-hides-a-delayed-one.md) |
| verdict-62, verdict-63 | [A replay keeps a lock that Linux has released](stale-lock-in-a-replay.md) |
| verdict-65 | [An exploit is allowed if it first needs the contents of a file in `/proc`](exploit-behind-a-kernels-file.md) |
| verdict-67 | [With a second thread, `setuid` and `pthread_cancel` never finish in a replay](setuid-hangs-with-threads.md) |
| verdict-68 | [Closing every possible descriptor uses up a replay's budget](closing-every-descriptor.md) |
| verdict-69 | [A signalfd gives a child's real id](signalfd-gives-a-real-id.md) |
| verdict-70 | [An attack hides behind missing files that have nothing to do with it](row-of-files-hides-a-bug.md) |
| verdict-71 | [A crash after a long revoked write hides the exploit behind it](guessed-crash-hides-an-exploit.md) |
| verdict-90 | [Requests that a fault needs only for their number leave the host](counted-requests-leave-the-host.md) |
| verdict-91 | [Joined reads keep a proxy's other clients](joined-reads-keep-other-clients.md) |
| verdict-92 | [An attack that fills a table gets no signature](padding-unlike-its-last-request.md) |
| verdict-93 | [A replay skips a handshake's callbacks](skipped-tls-callbacks.md) |
| verdict-94, verdict-97 | [A look at a missing certificate ends a replay](missing-certificate-ends-replay.md) |
| verdict-95 | [A build packs keys in odd layouts, and a link to a hidden file](keys-in-odd-layouts.md) |
| verdict-98 | [An attack just after a stopped one gets no signature](dropped-client-stalls-the-replay.md) |
| verdict-110 | [A harmless request is signed if its key picks one of several missing files](key-that-picks-a-shard.md) |
| verdict-111 | [A harmless request that opens over 16 missing files is signed](many-missing-files.md) |
| verdict-112 | [An exploit is allowed if it first asks about a folder and a file](exploit-behind-a-folder-and-a-file.md) |
| verdict-113 | [A harmless request that divides by a number from `/proc` is unchecked](empty-file-of-the-kernel.md) |
| verdict-114 | [A build's own benign sample is signed if a health port comes first](long-write-behind-a-health-port.md) |
| verdict-130 | [A callback that reads the client's hello gets harmless requests signed](callback-reads-a-missing-hello.md) |
| verdict-131 | [A callback that refuses old TLS clients hides attacks](callback-refuses-a-missing-hello.md) |
| verdict-132 | [A name of two letters hides a bug behind a missing file](short-name-hides-a-bug.md) |
| verdict-133 | [A stand-in certificate gets a harmless request signed](stand-in-certificate-is-no-client.md) |
| verdict-140, verdict-141 | [A crash for want of a variable or a file is judged wrongly](misses-beyond-the-lists.md) |
| verdict-142 | [A request that is left waiting counts as clean](stuck-request-is-clean.md) |
| verdict-143 | [A shutdown port makes every check `unchecked`](shutdown-port.md) |
| verdict-144 | [An attack that first stops and continues a child gets no signature](suspended-child-hangs-a-replay.md) |
| verdict-145 | [A harness with a watchdog thread does not build](watchdog-fails-a-build.md) |
| verdict-146 | [A build accepts a URL-encoded key, and the backup of an operator's key](encoded-and-copied-keys.md) |
| verdict-152 | [A public key fails a build](public-key-fails-a-build.md) |
| verdict-153 | [An older build's library ignores the rules of the full machine](older-library-lacks-the-full-machine.md) |
| verdict-160 | [A replayed handshake lacks a chain, a session's id and two callbacks](rest-of-a-handshake.md) |
| verdict-161 | [A flood hides a fault that no replay reproduces](unreproduced-in-a-flood.md) |
| verdict-181 | [An imagined file cannot be renamed or deleted](imagined-file-cannot-be-renamed.md) |
| verdict-182 | [All imagined files are one file](imagined-files-are-one-file.md) |
| verdict-183 | [An exploit is allowed behind a file that a timer watches](exploit-behind-a-watched-file.md) |
| verdict-184 | [Naming a thread makes a request `unchecked`](named-thread-is-unchecked.md) |
| verdict-186 | [A brief spin hides an attack](brief-spin-hides-an-attack.md) |
| verdict-187 | [An exploit is allowed if it finds a folder, and then makes a file there](exploit-behind-an-upload-folder.md) |
| verdict-192 | [An exploit is allowed if it first deletes or renames a missing file](exploit-behind-a-deleted-file.md) |
| verdict-193 | [An exploit is allowed if it needs one missing file and not another](exploit-needs-one-file-of-two.md) |
| verdict-200 | [A callback for progress keeps a TLS server's attacks from being signed](progress-callback-has-no-session.md) |
| verdict-201, verdict-203 | [An attack that needs many words gets no signature](attack-needs-every-word.md) |
| verdict-202, verdict-204, verdict-205, verdict-206 | [A callback for verification hides a TLS server's crashes](verify-callback-hides-crashes.md) |
| verdict-207 | [A request that shares the attack's line leaves the host](requests-on-one-line.md) |
| verdict-211 | [A victim's password leaves the host if the attack needs many words](victim-of-a-wordy-attack.md) |
| verdict-213 | [A harmless request is taken for an attack if a TLS callback counts its calls](callback-counts-its-calls.md) |
| verdict-260 | [A server that no replay can serve is built, and called protected](session-runs-the-server-again.md) |
| verdict-262 | [Overwriting the evidence makes an ordinary attack late](overwriting-is-late.md) |
| verdict-263 | [Some thirty imitated calls differed from Linux, and a correct program's crash was signed](imitations-that-differ.md) |
| verdict-264 | [A replay can be taken for finished as a timed wait runs out](timed-wait-looks-idle.md) |
| verdict-266 | [A short time-out hides a fault at the end of the stream](short-time-out-hides-a-fault.md) |
| verdict-281 | [A crash after deleting many missing files gets no signature](crash-after-clearing-files.md) |
| verdict-283 | [A timer that removes a folder makes every check `unchecked`](timer-removes-a-folder.md) |
| verdict-285 | [Overwriting one attack holds up the detector's next bug](plain-bug-behind-overwriting.md) |
| verdict-286 | [A bug behind an expired certificate gets no signature](bug-behind-an-expired-certificate.md) |
| verdict-300, verdict-305 | [The evidence keeps a token without which the fault would only come later](token-that-speeds-the-fault.md) |
| verdict-301 | [The evidence keeps a tagged word in a binary read](tagged-word-in-a-binary-read.md) |
| verdict-302 | [A time-out with a reply hides a fault at the end of the stream](time-out-with-a-reply.md) |
| verdict-303 | [An upgrade calls a bug fixed because the new build's time-out comes first](time-out-at-upgrade.md) |
| verdict-304 | [A proxy is refused because it runs a program when its back end is down](proxy-that-raises-an-alarm.md) |
| verdict-320 | [An attack after four or more file transfers gets no signature](attack-after-many-transfers.md) |
| verdict-350, verdict-401 | [A sandbox does not start while its user has many descriptors in flight](descriptors-in-flight.md) |
| verdict-380 | [Evidence holds other clients' tokens if one draw of random bytes made them all](pool-of-random-bytes.md) |
| verdict-400, verdict-402 | [The minimiser believes a replay that ran short of time or threads](trial-is-believed-wrongly.md) |
| verdict-403 | [A replay is clean although its host has refused it a thread](replay-refused-a-thread.md) |
| verdict-420 | [A replay's first thread makes `dlerror` forget](first-thread-clears-an-error.md) |
| W9 | [A host starts on a forged block that its snapshot covers](forged-block-under-a-snapshot.md) |
| W10 | [One revocation leaves a bug blocked if two variants were detected at once](two-names-at-once.md) |
| verdict-383, verdict-404, verdict-371 | [Some results of sockets and files still differ in the sandbox](sockets-and-files-that-differ.md) |
| verdict-421 | [A file that a replay makes is on another device than its neighbours](files-on-two-devices.md) |
| sandbox-500, sandbox-504 | [A server whose worker is another program was called protected](worker-is-another-program.md) |
| sandbox-502 | [An attack behind most kinds of TLS got no signature](tls-not-followed.md) |
| sandbox-503 | [An attack that answered a number from `random` got no signature](random-numbers-unrecorded.md) |
| sandbox-505 | [An attack behind a server's own cipher got no signature](own-cipher.md) |
| sandbox-510 | [An attack got no signature if the sandbox's TLS client could not finish the handshake](tls-that-the-sandbox-lacks.md) |
| sandbox-520 | [A password that a worker checked as it started went to every host](password-in-a-start-up.md) |
| sandbox-521, sandbox-522 | [An attack behind a login, in a customer's script or in a second program got no signature](behind-a-login.md) |
| sandbox-530 | [A library's signed bug could still kill another service](../decisions/shared-libraries.md) |
| sandbox-501 | [A replay's `kill` could fail with `EINTR`](interrupted-consent.md) |
| verdict-531, verdict-532 | [Evidence holds a value behind a long tag, or one whose stand-in is slow](secret-that-counts-as-needed.md) |
| verdict-541 | [Evidence holds a spare field of an attack that needs thousands of bytes](field-among-thousands.md) |
| none | [The audit emptied disks without waiting for the evidence to be copied](audit-did-not-wait-for-copies.md) |
| none | [The audit's pairs did not start the hosts that joined, and read the log too soon](audit-pairs.md) |
| none | [The audit saw an entry late because it was spoiling disks](audit-stood-still.md) |
| none | [The audit waited for a detection that was not owed, and could not show its own delays](audit-waited-and-hid-losses.md) |
| none | [Liars could keep a host from copying the old log](copy-of-log-held-up.md) |
| none | [A damaged block cost a later detection](detection-behind-a-hole.md) |
| none | [Hosts gave different epochs for one entry](epoch-of-an-entry.md) |
| none | [A symbolic link in `data` let the agent overwrite its own key](link-in-data.md) |
| none | [A retired committee could make a wiped host ready on a stale log](retired-committee-makes-ready.md) |
| none | [During an activation, members could refuse each other's lists until its height ended](rival-counterparts.md) |
