# A detector saves no unused room, and keeps the pages that it needs

A checkpoint leaves out the rooms after a frame's arrays. A thread that keeps needing a long log keeps up to 4 MB of its pages. A detector of `depot` then needs about 2.5 times a dormant server's processor time, and not 50 to 110 times.

## The problem

A tester's load made a detector of the unchanged `depot` 50 times slower than a dormant server, with 151 page faults for each request. A detector gives each stack array 32 KB of room, and a checkpoint saved whole frames. So each log passed 256 KB, and each commit gave back the pages that the next request needed.

## Each change by itself

The figures are the server's processor time for a request, in three alternating runs on a busy machine. `depot` had 64 clients.

| | Before | After |
|---|---|---|
| Unused rooms are not saved: a detector of `depot` | 412, 395 and 313 µs, with 151 faults | 8.0, 13.8 and 14.5 µs, with under 0.1 |
| A dormant `depot` in the same runs | 3.7, 6.9 and 5.9 µs | 3.3, 5.5 and 5.9 µs |
| Pages are kept: a toy whose every request stores 1 MB | 510, 579 and 556 µs, with 195 faults | 149, 121 and 161 µs, with 0.7 |

The second change does nothing for `depot` after the first, since its log is then short. Alone, a larger limit had given the tester 24,000 requests a second for 2,300.

## What "idle" means

A thread cannot know that its next wait will be long, and asking would cost a system call. So it keeps its pages if it has had two long logs within 100 ms, and gives them back at its first commit after 100 ms without one. A thread that then waits for ever keeps up to 4 MB. `MADV_FREE` would avoid that, but it still costs a call and a walk of the pages at each commit, so we did not try it.
