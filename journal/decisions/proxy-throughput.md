# The guard takes more threads under load

With one API thread in the agent, a signature cut a guarded nginx to about half of its throughput, because that thread was the
bottleneck. The agent now starts up to four API threads as connections pile up, and gives each new connection to the least busy thread.
That meets the aim of keeping 80% of the throughput only where there are cores to spare, since it makes no check cheaper.

## The measurement

`testing/bench/proxy/measure.py http` runs `wrk` with 64 connections through `cordon proxy` to the example's native nginx with
300 sites, asking for a static file. It has two fleets, one of them with a signature, and measures them in turn for 4 s each.
**The machine was shared, with a load of 58 to 85 on 32 cores, so these are only a guide.** Each figure is a median, with the range.

| | Requests a second, no signature | With a signature | Agent's CPU µs a request, no signature | With |
|---|---|---|---|---|
| One API thread, 10 runs | 25,400 (17,800 to 38,100) | 14,300 (7,600 to 20,400) | 13 (9 to 15) | 70 (49 to 94) |
| Up to four, 5 runs | 22,900 (18,900 to 27,500) | 30,000 (24,600 to 31,500) | 30 (25 to 31) | 104 (101 to 132) |

With one thread the agent used a whole core, while the proxy and nginx waited. With four, the proxy's one thread is the limit in both runs.

Two later sets of five, with up to four threads, on later code and a busier machine:

| The machine's load | Requests a second, no signature | With a signature | Kept |
|---|---|---|---|
| 104 to 121 | 19,200 (18,000 to 19,800) | 19,200 (14,100 to 20,800) | 100% |
| 125 to 149 | 15,400 (14,900 to 18,400) | 5,700 (4,600 to 7,500) | **37%** |

In the second set the processes together got about one core, so it shows a machine with none to spare.

## What this does not show

- **A signature does not make nginx faster.** With no signature each thread goes to sleep after nearly every request, and the
  proxy pays for waking it. So the fair comparison is with the first row's 25,400, and by that the guard keeps all of the throughput.
- **It costs CPU.** The agent takes about 17 µs more for each request with no signature, and 34 µs more with one. `api_threads = 1` gives the first row back.
- **It needs spare cores.** A guarded request costs about 150 µs in all (proxy 33, agent 104, nginx 16), against 65 with no signature and
  one thread. On a machine whose cores are all busy the aim is missed, at about 40%. Only a cheaper replay can change that.

The first table has one more flaw. The example's nginx then had `/dev/null` as its pid file, and deleted it when the benchmark stopped
it, so in most of those runs its access log did not go to the real device. The example has been corrected, and the later sets are free of this.

## What else was looked at

- A profile of the proxy is flat, and 64% of it is in the kernel. No function of ours takes over 1%, so we did not replace the HTTP client library with our own.
- Starting four threads in every agent would have cost the lab 120,000 threads at 40,000 hosts, and every idle host some memory.
- `api_threads` existed already, but its threads raced to accept, so nothing spread a pool's connections evenly.
