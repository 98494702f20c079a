# The finer rules of a protected server and a harness

The manual's pages on [servers](../../docs/servers.md) and [harnesses](../../docs/signatures.md) give what an owner must know to protect a program.
They leave out sizes and special cases that change nothing an owner does. This entry keeps those, as they stood at commit f6e7cf17.

## The sidecar and its tables

The first compilation builds the compiler pass into `~/.cache/cordon`. If the sidecar is killed, the idle standby takes over. Both end with the server.

A server that starts before its agent is armed from the folder `SOCKET.tables`, which must outlast a reboot. The package links it to `/var/lib/cordon-servers/tables`, so give a server in [a container](../../docs/containers.md) that folder too. An agent that has seen no server since its start saves new signatures there within 30 ms for each host of the fleet, or a minute at most, and when it is stopped.
That table lacks any revocation that came while the agent was down, or that a failed disk refused before a reboot, until the agent has caught up.

## Faults and reports

At the place that a signature names, an overrun and a wild access count as one kind. A detector does not stop a write through a null pointer if the program handles SIGSEGV.

Input that is read as wide characters is not recorded. A fault that does not recur in a replay is logged as `unreproduced`. At most 32 reports wait in a server, and a further fault is reported when it recurs.

Each build has its own detectors, and what they catch is replayed on every build. If a new bug has two names, it gets two entries, and `cordon revoke` of one names the other. `check` and `explain` use the newest build.

## What is checked

| Kind of fault | Checked for |
|---|---|
| Overrun | Heap blocks, blocks of listed pools, stack variables and globals. An access is a fault if it touches a byte that belongs to no live object. At a place that a signature names, a jump into another object is one too |
| Use after free, second free, bad free | Heap blocks, and pool blocks once their pool frees or reuses the memory. A detector holds the last 4 MB that were freed. An allocation that a signature names gets addresses that are not used again for 16 GB |
| Use after scope or return | Stack variables. After a return, only while no later frame covers the variable, and in another thread only while its own waits. One that a signature names is put 32 KB or more below its caller, where few do |
| Wild pointer | Null and unmapped addresses, and calls through them or into the middle of a function that `cordon cc` built. A crash gets no signature if the program's own handler recovers from it |

A spoiled function pointer that leads to the start of a function is not checked, because correct programs cast function pointers, and assembly may have several entries.

**An object that is older than its signature has weaker cover.** It may have only one byte of padding, which an access at another place can jump over.
A block that was already freed is noticed only at the named place. [The journal](../bugs/native-checks-gaps.md) lists each gap. Restarting the server's workers closes them.

A listed pool's callers get heap memory in place of the pool's own. The checked copies of functions are not loaded while a server is dormant.

## Containment

When a request cannot be undone, these are tried in order.

1. Let the program use a freed block that nothing else has been given. It may write to it, follow its pointers, compare its values and free it again. It may copy nothing but zeros from it, and [gets no made-up bytes to act on](../bugs/running-on-zeros.md).
2. Run again with the overrun block enlarged, by up to 8 MB, and 32 MB for all its like. Or enlarge an overrun array on the stack by 32 KB, in optimised code.
3. Call your hook. Or let a write end in its variable's padding, which is 32 KB after a global array that starts as zeros, and otherwise 16 to 256 bytes. Later requests may read what it left after a global.
4. Fail an earlier read, or the latest allocation. The program may then report that it is out of memory. Or let a read end in a global's padding, or a write in a heap block's.
5. End the process with status 86, and log `worker_ended`. So run the server under a supervisor.

If one client stores the bad input and another trips it, the second is dropped. Except with the hook, steps 1 to 3 let the request run on, and its later accesses are judged like any others. Its client keeps its connection if another thread or an earlier turn read the request. An armed server keeps up to 6 MB of recent input in memory.
For 60 s after a fault or a new signature, a thread may wait up to 50 ms for a lock that another has just released.

## The sandbox

Witnesses and members replay a transcript in the same binary, fully armed, forked from a snapshot. Members and the hosts of its detectors keep that running. Other hosts stop it after 10 idle seconds, or 300 for a small harness, unless the server takes over 200 ms of processor time to start.
`cordon service replay`, `detections`, `check` and `explain` use the same sandbox, and take a request as one connection or one datagram to each of the server's addresses in turn. While the server has a timer, they also try a client that stays for days. That client leaves after 12 pauses in which the server neither replies nor sleeps for it, since a chain of an event loop's timers looks like a periodic one. A detector's transcript has no such limit.

| | |
|---|---|
| The server sees | User 1000, two processors, 1,024 descriptors, a clock that starts on 2026-01-01, fixed random bytes, and clients on the loopback address. Files that it writes last for one replay. Back ends refuse connections unless the transcript has them |
| A real machine might refuse | To make a file in a folder that the bundle lacks, or to open one against its mode. A fault counts only if it comes whether such calls succeed or fail |
| After the last event | 1.7 s pass, the clients close, and 1.2 s more pass |
| A replay may use | 100 ms of processor time, and 1 µs more for each byte up to `max_request_bytes`. A member allows 2.5 times that. 512 MiB, 256 threads and processes, and 1,024 changed files |

## Harnesses

| Key | Meaning |
|---|---|
| `files = { "/etc/app.conf" = "conf/app.conf" }` | The files that the program may read. Any other path in such a file's folder is taken not to exist, unless the system shares that folder, as it does `/etc` |

`replay` gives each file a `verdict` of `fault`, `clean` or `over_budget`. Its `faults` say where each fault is, and give its `bug` and whether it is `tolerated`.

The guard answers `busy` after 50 ms while other clients cannot connect. It answers `block` for a faulting read if other bytes there would lead on to a bug that has a signature.

A server has other bytes outside its objects than the sandbox, so a harness follows the bits that such a read returns, tolerated or not. A request *uses* them if they reach a branch, an address, a divisor or a call. Until then its faults are certain.

| The request uses | If it is clean | A fault that comes after the use |
|---|---|---|
| One byte, and reads no other | `allow` if all 256 values are clean, and otherwise `unchecked` | Counts if all 256 values lead to it |
| More | `unchecked`. `build` warns of a benign request that does this | A wild access or a division by zero is never signed. Any other fault is, if a detector submits it and no value that is tried avoids it. The guard reports it only if it overruns the object of an untolerated read |

If all of a request's faults come after a use, it is blocked only for those that all 256 values of one byte lead to, [with one exception](unknown-bytes.md#the-limits).
A request that trips a confirmed bug only once the program has run for long is `unchecked`, since a replay cannot know the server's age.

A harness's clock starts on 14 November 2023, so that all hosts agree. If a request trips its bug only at the present time, its evidence gets [a header](../../crates/protocol/README.md#evidence) of 24 bytes with that time.
A liar can choose the date. So such a fault counts only if a program that started on that date has it too, and the benign requests do not trip it then.

## Metrics, and records of stopped attacks

| Metric | Labels | Meaning |
|---|---|---|
| `cordon_checks_total` | `service`, `verdict` | Requests that the guard checked. The verdict is `abandoned` if the caller left before the replay. `service` is empty for a name that is not enrolled |
| `cordon_detections_total` | `service`, `status` | Inputs that detectors handed in, and sampled requests. The status is `sample_skipped` if 256 samples were waiting already |
| `cordon_servers_running`, `cordon_servers_armed`, `cordon_servers_detecting` | `service`, `build` | This host's servers. `build` may be `not_enrolled`, and `service` is empty for a name that is not enrolled |
| `cordon_service_observed`, `cordon_service_retired_engine` | `service` | 1 if the service is only observed, or has a build of version 0.1.0 |
| `cordon_signatures_observed` | | Single signatures that this host only observes |
| `cordon_agent_version` | `version` | Always 1 |
| `cordon_server_faults_total` | `service`, `outcome` | Faults inside running servers. Stopped ones are `blocked` or `stopped_by_detector`, and then also `rewound`, `recovered`, `quarantined` or `worker_ended`. The other outcomes are the events of the same names below |

| Field | Meaning |
|---|---|
| `time` | When it happened, to about a second, by that host's clock. If its agent was down, when that came back |
| `count`, `client` | Attacks on one fault of one server within a second share a record, which names only the last client. A `quarantined` request runs on, and counts again at each further fault |

What is not known is null, such as `entry` before the log has it. Beyond ten records a second from one user's servers of a service, a host gives only a `count`.
An `attacks_omitted` event counts the records that were left out, if a host has over 64 new ones at once or 100 lines wait for the webhook.
