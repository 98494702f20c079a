# A live attack can take seconds to become a signature

Ids: replay-4, replay-3. Fixed.

[The trial of six servers](../runs/six-servers.md) found both.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| replay-4 | On a busy OpenSSL, each fault that could not be reproduced held up the next report for 14 to 38 s | A sidecar had one report under way. A search may take 10 s, and the agent then rests to pay for it | The agent tries each report's last connection at once. Only the long searches queue, with an allowance of their own, and the sidecar goes on meanwhile |
| replay-3 | nginx with 300 TLS sites was armed everywhere after 0.9 and 1.5 s, and confirmed after 3 s on an overloaded machine. The detector's own part took about 0.1 s or less | A witness stopped its snapshot after 10 idle seconds, and this server takes 0.65 s to start | Every host starts a server's build once when it loads it, and keeps the snapshot if that took over 200 ms of processor time |

**Result.** In one trial of a debug build with 300 TLS sites, the seven bugs were armed on all eight hosts after 62 to 254 ms, with a load average of about 100 on 32 cores. OpenSSL was not tried again.

**Costs.** Every host holds a slow server's memory, as each already had to for its turn on the committee. A group of servers may have five transcripts in the agent's memory, and not one.
A report still waits for one replay of each before it, and for a search if four are queued.

**Rejected.** Telling the sidecar that a signature may follow, and searching afterwards, needs no new message. But every hold of a fault that cannot be reproduced would then run to its end.

**Tests.** `a_report_does_not_wait_behind_a_long_search`, the lying server in `tests/servers`, and `a_server_that_is_slow_to_start_is_kept_warm_on_any_host`.

## A request of many reads

OpenSSL's `stale-responders` took 795 ms, of which the detector's minimiser took 626. OpenSSL took its two hellos in 54 reads, each an event, and all 24 replays that tried to leave some out were in vain.

| Option | Result |
|---|---|
| Fewer replays, or a deadline | Reasoned. A proxy's connection would give away more of its other clients' requests, and the more so on a busy host |
| Try only whole requests, which end at a reply or any pause | 8 replays in place of 26, but one loaded run still took 534 ms. A busy server records pauses within a request |
| **The same, with pauses of 10 ms or more** | Chosen. Requests that draw no reply are then dropped from the front, which costs one replay if none can go |

An attacker who waits 10 ms between reads still gets the 24 replays.

With `--seed` 4103 and 4101, debug builds took 508 to 795 ms before. A release build now takes 230 and 216 ms, and 224 with a fresh seed. The machine was busy, and the builds differ, so the count of replays is the better measure.

Dropping only from the front gave away whatever followed a needed request that drew no reply. So a run of reads is now trimmed from both ends, which costs up to two more replays, and up to eight reads between its needed ends are each tried.
More than that are [tried last, for a limited time](requests-on-a-shared-connection.md).

## A name that the replay lacks

A Redis with no signature for `stale-name` frees two blocks again. If the first has a new owner, it notices and reports only the second. A replay ends at the first, whose name covers the second's.
The agent took a covering name only after a search of every client for the server's own. On busy cores that outlasted the hold by about 0.1 s, so the fault went ahead. An earlier attack in the recording left it with no signature at all.

The agent now tries the last client alone for a covering name, before any search. That costs one more replay for each report that needs a search. The test is `a_fault_that_a_replay_names_otherwise_is_submitted_with_no_search`.

## A long file name

nginx's `long-upload-name` got no signature with seed 6211, whose first attack stores a file with a name of 214 bytes. The sandbox refused to make a file whose whole path had 256 bytes or more, so the replay never reached the fault.
It now takes any path that it can resolve, which is nearly Linux's 4,096. A changed file costs a page of memory. The test is `a_fault_may_need_a_file_with_a_long_path`.
