# Three real servers

Our examples of real services are nginx, Redis and OpenSSL, each built by its own build system. The trials take the real native server under AddressSanitizer as the ground truth, and not a native build
of our harness. The harness of a service with sessions closes the connection at the end of every input, because closing can be what completes an attack.

**Why Redis.** Exim and Postfix start a process for each connection, and Dovecot spreads a login over several, so a harness would have covered a small part of each.
Redis serves a whole session in one thread. Its weakness as an example is that clients share a database, which a replay does not have: a bug that needs another
connection's keys is out of reach.

**Why the real server is the ground truth.** A native build of the harness would share the harness's mistakes. The first run showed this. One of Redis's planted bugs leaves a
client with a stale pointer to its name. The guard blocked the command that used it, the proxy closed the connection, and Redis then freed the name again as it
freed the client. **54 of 100 variants reached the bug**, though every one was blocked. The harness now frees the client at the end of each input, so the message that
leaves the pointer stale is the one that is held back. The price is that a session is blocked if it would fault by closing now, even if its next message would have made closing safe.

## The trial, with our own bugs

Two bugs for each server, written by the author of the examples, so these runs only show that the trial works. Eight real hosts, one detection for each bug.

| | Control: reached with no signature | Variants that reached a bug | Legitimate inputs blocked | Signatures |
|---|---|---|---|---|
| nginx, 300 sites | 10 of 10 | 0 of 10,000 | 0 of 100,000 | 2 |
| nginx, 1 site and 2,000: each | 10 of 10 | 0 of 60 | 0 of 2,000 | 2 |
| Redis, before the harness closed | 10 of 10 | **54** of 200 | 0 of 2,000 | 4 |
| Redis | 10 of 10 | 0 of 10,000 | 0 of 100,000 | 4 |
| OpenSSL | 10 of 10 | 0 of 2,000 | 0 of 20,000 | 2 |

Redis got four signatures for its two bugs. We did not trace where the other two came from.

## Against ModSecurity

`examples/run throughput nginx` asks 300 sites for small pages under `wrk`, with one nginx process. An idle machine with 32 cores, three runs of three rounds each:

| | Requests a second | CPU µs a request: nginx, proxy, agent | Requests a core |
|---|---|---|---|
| nginx alone | 32,700 to 37,200 | 27 to 31 | 32,200 to 36,600 |
| Through the proxy, no signature | 19,400 to 21,700 | 30 to 37, 47 to 52, 27 to 32 | 8,400 to 9,600 |
| Guarded | 20,700 to 24,300 | 31 to 38, 42 to 49, 142 to 166 | 4,000 to 4,700 |
| ModSecurity with the core rules | 610 to 720 | 1,420 to 1,670 | 600 to 700 |

The guard keeps all of the throughput, because the proxy's one thread is the limit and the agent has [other cores](../decisions/proxy-throughput.md). It serves **6.6 to 6.9 times** as many
requests a core as ModSecurity, which misses the aim of 10. These runs were made before the guard could use its quick copy for nginx.

One later run of three rounds, with the quick copy and on another idle machine of 32 cores, gave 26,061 requests a second guarded and 26,140 with no signature. The agent took 74 µs a request,
and the whole served 7,463 requests a core against ModSecurity's 668. That is **11.2 times**, which meets the aim.

Two other runs had the quick copy and cheaper checks, but **a shared machine with a load of 40 to 110, so they are only a guide**. The agent took about 80 µs. The guard kept 86% and 104% of the
throughput, and served 6,600 and 6,800 requests a core against ModSecurity's 680 and 490, which is 9.8 and 14 times. Against ModSecurity's best figure on the idle machine it is 9.4 to 9.7 times, so in those runs the aim was close and not shown to be met.

## nginx on 2,000 hosts

We ran `cordon lab up --hosts 2000 --wan-rtt 80ms` with nginx and 300 sites on the second idle machine, once, and handed each of our two bugs to one host. The first host enforced them after
58 and 47 ms, and the last after 127 and 112 ms. Every host then blocked the input. The hosts shared one cache of compiled code, so this does not time 2,000 fetches of the module.

## OpenSSL is slow to check

A replay of one ClientHello with the thorough copy took 15 to 17 ms of CPU. WebAssembly has no 128-bit product, so each one was a call to the host, and we guessed that this was most of the cost.
Working it out inside the module gave 13 ms (two runs each, on the shared machine). We did not profile the rest. That is too slow for a busy TLS server, and the example only shows that the verdicts are right.

## What went wrong

The first `nginx.conf` said `pid /dev/null`. nginx deletes its pid file when it is asked to stop, so a benchmark that ran it as root deleted the machine's `/dev/null`.
The trial itself kills its servers outright, and never showed this.
