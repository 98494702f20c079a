# Testing after 0.2.0

Three independent tests examined 0.2.0 (8c539b8b), and twelve attacked its fixes. The testers were models. Each id is in [the bugs](../bugs/README.md).

| Commit | Part | Found | Held | Not tried |
|---|---|---|---|---|
| 8c539b8b | Servers, connectors | undo-34–43, cc-43–49, verdict-38–43, clients-39–42 | 704,684 additions under faults | Shared epoll without `EPOLLONESHOT`; unreadable programs; `readdir` order; transcripts over 10 s; false `tls` flags |
| 8c539b8b | Core | record-8–12 | No fork through 314 faults | Hung disks; 31 seats; changing NAT addresses |
| 8c539b8b | Tools | tools-23–39, core-17–20 | About 1,700 membership changes | Suspended machines; `vote_lost`; exporting a stalled log; inventories |
| 06aeed9d | Checks | cc-60–68 | About 400 generated programs, except cc-68 | Real projects' suites |
| c6524176 | Containment | undo-50–62 | Single-threaded redo | TLS, hook, streams, forks |
| d6780111 | Containment | undo-70–82 | 20 server shapes | Hook with forks or shared memory; BIO chains; non-blocking TLS |
| b2c3c51d | Arming | clients-60–72 | Replacing killed detectors | cc-1, cc-9, liars-2, verdict-18 |
| b2c3c51d | Stalls | stress-30–33 | Large exploits, mixed versions | stress-1, 3, 6, 13; liars-1; core-14, 19; record-8, 9 |
| fa439d3b | Protocol | core-30–34 | All 268 acknowledged inputs | core-9; slow disks; `other_log`; late beats; full queue |
| fa439d3b | Sandbox | verdict-60–71 | 20 older builds | TLS; killed replays; deleted cache |
| 4fb6f983 | Tools | tools-50–58 | Renaming imports, rollbacks | Packaging, `watch` |
| d6780111 | Recorder | verdict-90–98 | 8 version mixes | UDP; mixed committees |
| 38f1976d | Arming, tools | clients-80–83, tools-70–71 | Repeated enrolment | Holds; real logrotate |
| 52c7fb57 | Runtime | undo-100–103 | Rewinding 512 KB | 112460f3, 31b5943e, 4739ebcd, 76a635c5 |
| 52c7fb57 | Sandbox | verdict-110–114 | `flock`; core-32 | verdict-67–69, 71 |

## The 229 promises, at 8c539b8b

34 broke, 98 held and 97 were not checked. "Held" covers only the part that was tested, often one scene.

- **Broke:** B2, 4, 11, 15; R1–4; S1, 2, 6, 7, 9; D1–4, 14, 15, 30, 31, 51, 56, 60, 67, 84; N5, 9, 17, 24, 61, 67, 69, 105.
- **Not checked:** S10–11; D10–13, 34, 36, 41, 44, 46, 48, 62, 77, 81–83, 85–86; N1–4, 7, 10–11, 18–20, 22–23, 25–26, 28–36, 38–39, 41–42, 44–52, 54–59, 62, 71–72, 75, 78–80, 83–85, 87, 89, 91–99, 101, 103–104, 106–108, 111–112, 114–120.

## Leads that nobody has followed

Each comes from reading, unless marked as seen. The worst come first, and [milder ones](suspicions.md#milder-leads-after-020) continue elsewhere.

### Sandbox

- False signatures, seen once as faults: a crash for a missing file after 256 other misses, and `strchr(getenv("BACKEND"), ':') + 1`.
- Other possible false signatures: over 16 missing variables in turn; files named by one letter; a crash that only a missing file's real contents avoid; a stack limit set only in the unit; replayed TLS's one-certificate chain and empty session id; a benign sample that crashes the main port only in the sandbox, beside a health port.
- A replay that is stuck in mid-request counts as finished. One that misses a back end's dial may count as clean.
- A real crash goes unsigned if an empty file, at a path that start-up missed, turns the attack away.
- Possible regressions, each seen once: a request that stops and continues its child takes 25 s, unsigned; a shutdown port makes harmless checks `unchecked`; a null pointer for a client-named variable is no fault; a harness with a 1 s watchdog thread does not build, nor does a server that uses descriptors above 1,023.

### Secrets

- Seen once: builds accept a URL-encoded PEM key, and 64 hex digits in a 0644 `operator.key.bak`.
- Nobody looked for clients' certificates in evidence.

### Containment and checks

- `mremap` forgets the old range after its system call, and so may forget another thread's new shared mapping.
- A program's own `fnmatch` or `ctime`, in another file, runs unlogged.
- A rewind may free locale tables that `cordon_check_vprintf` loaded for `%m` or `%ls`.
- `fscanf` and `getline` keep a stopped request's bytes.
- A failed `open` does not set `has_looked_outside`. `cordon_undo_accept` does not clear `is_handler_shared`.
- Where `bad_alloc` is caught, a bystander's allocation may be refused.
- Any signature lifts fortified bounds, so an unsigned overlong read may proceed.
- After a handler's `siglongjmp` in unchecked code, that thread takes no checkpoints.
- Strings go unchecked in `printf` with numbered arguments or `%ls`, and in `sscanf` with a format over 256 bytes.

### Arming

- `cordon_live_start` trusts descriptor 220 and its `command` without checking `AT_SECURE`. Try a setuid program.
- `has_this_table` reads `/proc/PID/fd`, which an unprivileged sidecar cannot do for an undumpable server.
- A server that restarts through a shell while an old worker holds the lock becomes a guest.
- `is_stopped` misses a detector that a debugger has stopped.

### Protocol and network

- `compare_builds` takes `Unfinished` and `OtherRead` for no bug. Seen: inputs over the old build's budget got 202, with only one entry.
- `host leave` only warns of a silent host, and `keeps_detection` omitted inputs awaiting replay on a new build.
- `anchors` and `last-vote` have no checksum, and a read error counts as empty.
- A saved detection that also trips a revoked read is resubmitted after `allow` and a restart.
- After any `observe on`, a host with an older disk answers 503 for every service's signatures until it catches up.
- Datagrams awaiting two dead neighbours' ARP may fill the sending socket.
- A local replay failure is charged to the sender.
- Dropping stale messages (`net/stale.rs`) was never run at 2,000 hosts.

### Operator's tools

- Seen once: while a lost fleet is recovered, running servers are disarmed until `import`.
- A rollback shares the path of tools-58, where a request lost a revocation.
- `review` skips a draft's foreign links unchecked.
- Untried: exporting during an import's hold; importing under the fleet's own `observe --new`; overrides of two bugs that swap names.
- `upgrade` raises no doubt if a back end refuses only the new build.

## Unexplained failures

- `a_request_over_budget_is_blocked_only_by_a_signature` failed once under load, and its output was lost. It then passed 26 of 26.
- `a_released_fleet_moves_a_harness_to_a_real_server` failed once: mailgate refused a connection after two stopped attacks.
- dnsmasq died once in `examples/run contain`.
- undo-52's reproduction, with a semaphore and a null pointer, ends the worker. Nobody found which store counts as lasting.

## Fixes with weak evidence

- **`scripts/plant-bugs` has not been rerun,** apart from four bugs. Every patch applied, but `kept-before-sync` is not shown to be found: its only failing seed was really core-35.
- **No test:** verdict-91, 93, 94 and 97; verdict-8's call in `reports.rs`; clients-6's attack records; tools-7's missing file; cc-1's further waits; undo-18's deadline; per-build sandbox trials; `keygen host --renew` beside a temporary file.
- **Tests never seen to fail:** verdict-36, 95 and 96; user-7; tools-33; stress-3 and 11; those in `identity.rs`, `builds/mod.rs`, `event_log.rs`, `link/tests/paths.rs` and 4fb6f983.
- **Never attacked:** the ids and commits under "Not tried"; everything after 52c7fb57; cc-60–65 and 67; core-30 and 33–35; tools-59.
- The examples' trials were not rerun after 490c1cbe and f0a4d6dd by their author, nor PostgreSQL's suite after `measuresStack` changed.
