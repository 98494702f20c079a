# A hundred outbreaks, with everything at once

**The problem.** Runs of eight outbreaks at 40,000 hosts had kept every promise, and we expected a hundred to be more of the
same. They were not. We ran the hundred three times, and changed neither the scenario nor the judge. Between runs we also
swapped the machines that had been losing half their time to the hypervisor, so no gain below is a fix's alone.

| Run | Late | Worst to confirm, ms | Worst last host, ms | Cores busy | Cause |
|---|---|---|---|---|---|
| 1 | 51 | 6,030 | 30,584 | 74 | The lab's log, on two slow machines |
| 2 | 8 | 1,358 | 3,416 | 74 | Restarts, and handovers |
| 3 | 6 | 1,036 | 3,600 | 62 | Handovers |

## 1. A queue for a lock, through the scheduler

On two machines half of the hosts had each block in 250 ms, and a few took half a minute. That is not what too little CPU
looks like. Sampling the blocked threads showed most of them waiting for one file's position: the lab gave all 1,667 hosts the
same standard error. With 300 processes waiting for 8 cores, each handoff of that lock waits for a turn on a core, so the queue
moves at three hosts a second, and a restarted host stood in it to say "started". Others were queued for the files that all hosts
map, behind hosts that were exiting.

Each host now has its own log, and one that is killed gets the priority to leave at once. The lab's own lateness fell from 11 s to 0.7.

## 2. A restart cost more with every block

The stragglers were now hosts that had restarted 3 s before, all in the last three minutes, and some on quick machines. A host checked every
certificate in its own store again when it started: by the end of the run about 80 ms each (reasoned), for 83 hosts a machine every 6 s.
It bought nothing, since the store's records are authenticated by the host's own secret and were checked before they were written.
Now a stored block only has to follow the one before it. The slowest of 400,000 returns went from 5,301 ms to 2,577.

## 3. A storm of large inputs during a handover

Convicted traitors are replaced about every 11 s, which takes two blocks. When those came in the half second before a storm of 64 KB
inputs, the storm found every core taken. Marshals have 40 ms to answer and witnesses about 45, and both took several times that. So detectors
went ahead by themselves, and asked wave after wave of witnesses, which made everyone slower still. All six late outbreaks were of this kind.
`storm-at-handover` shows it on one machine, where 6,000 detections can cause 35,000 replays.

