# Starting thousands of sandboxes at once

A sandbox makes its namespaces once, when its build is loaded, and keeps them while it is stopped. It starts without copying the agent, and a harness with one
thread needs no look through `/proc`. Only a warm sandbox forks ahead.

## The problem

With the native engine, `thirty-bugs` at 2,000 hosts on 32 idle cores collapsed. The machine used 2,300 to 3,200 s of processor time, against 600 with the twin, and most bugs were never confirmed.
Each burst has the lab probe about 2,000 hosts, most of which must first start a sandbox. One start cost only 11 ms, so the cost had to grow with the crowd. It did, in three ways.

1. **Namespaces queue.** Samples of blocked threads showed most of them in `unshare`, waiting for the lock on the kernel's network devices, and the rest in `mount`. On a crowded machine each holder must
   first get a processor, so a member waited behind hundreds of ordinary hosts whatever its priority.
2. **Descriptors in flight are counted for the whole user.** Each idle sandbox had a spare fork, which had sent its seccomp listener to a supervisor that had not yet read it. The kernel refuses a send once the user's count
   passes the sender's limit on descriptors, which is 2,048 in a sandbox. From then on every fork failed, and each failure restarted its sandbox. We reproduced the error with one sandbox, beside a process that kept 2,100 descriptors in flight.
3. **Watching a starved replay took the time that it was waiting for.** The supervisor read `/proc` every millisecond. Sandboxes also ran at the usual priority, even on members.

## What each change gained

`cargo run --release -p cordon-replay --example crowd -- services/fresh EXPLOIT 100 20` has 100 processes repeat each step 20 times. Each cell is the median of three runs in turn, in ms of processor time,
without the kernel's own threads. "Cold" is a start, a faulting replay and a stop. The other two carry a twentieth of a start. **The eight cores were shared, at a load average of 100 to 200 on 32.** Runs differed by up to 13%.

| Change, added to those above it | Cold | Warm | Armed anew |
|---|---|---|---|
| None | 11.6 | 2.2 | 3.2 |
| Keep the user and network namespaces, and start as `vfork` does | 10.1 | 2.1 | 3.1 |
| A harness with one thread freezes itself, and is not listed. Checks of a starved replay back off to 16 ms | 6.9 | 1.6 | 2.6 |
| Arming forks no spare | 6.4 | 1.7 | 1.8 |
| Shorter filters: 530, 512 and 60 instructions became 199, 137 and 31 | 6.0 | 1.7 | 2.0 |
| Keep the mount, IPC and UTS namespaces too | 5.6 | 1.8 | 2.1 |

The last row moves work to the load, which a run of 20 still pays for. One process alone, over 200 repeats, used 5.5, 1.2 and 1.2 ms, and finished a warm replay every 0.6 ms.
The table does not show what the first and last changes do for the queues, or what a replay gains from having its caller's priority. A new fork also waits up to 5 s for room to send its descriptors.

The price is about 125 kB of the kernel's memory and five descriptors for each loaded build, where namespaces are allowed.

With the first three changes and the priorities, beside some changes to the protocol, `thirty-bugs` on the idle machine no longer collapsed. It used about 1,050 s, and was still late: the last host took 4.7 to 6.0 s.

## Checks of an exploit that has no signature yet

The lab sends one to eight hosts every 20 ms until they block it, so a late outbreak brings more of them. `cargo run --release -p cordon-fixtures --example costs fresh` times one, on one busy core.

| Change | Three runs, ms |
|---|---|
| None | 2.0, 2.3, 2.4 |
| Such requests do not count towards preparing a reusable fork | 1.7, 1.8, 2.3. This is within the noise. The example never arms anew, which is when the change saves a preparation |
| The second replay, as evidence, is left out if the first had one thread, spaced no block, used no date and had no fault after a faulting read | 1.0, 1.1, 1.2 |

## The floor

On the same cores an empty C program forks in 0.16 ms, and starts and forks in 0.87 ms. We aimed for 0.7 ms warm and 3 ms cold, and reached neither.
What is left has no large part. A warm replay spends 0.27 ms in the fork, because the shadow and the heap lie in many page tables, and it must free those again. Its filter takes 0.1 ms, and its supervisor 0.2 ms.
A start adds the loader, the keeper's fork, two more filters and the survey of its own descriptors.

## What failed

The first version that kept the mount namespace called `pivot_root`, so as to let go of the machine's other mounts. That call visits every thread of the machine under the lock that each fork and exit needs.
Beside 8,000 idle threads it takes 3.5 ms, which a hundred processes did not show. Among 2,000 hosts, of which 200 restart after each burst, a quarter of the busy time went on that lock, and the last host took over 20 s.
The root is now only covered. So unless mounts propagate, which systemd arranges, a disk that was mounted when a build was loaded stays busy until the agent stops.
That version also made the namespaces before a host was ready, and now a thread does it in the background.

## What we did not do

- **Drop the namespaces.** Landlock and seccomp suffice, and the package's unit has none. But they are a second wall, and once kept they cost an outbreak almost nothing.
- **Stop idle sandboxes later.** The first burst finds every sandbox cold anyway.
- **Install the replay's filter once, in the snapshot.** Every replay would then share one listener, to save a tenth.

We had guessed that the 16,384 bugs of `fresh` make the loader slow. The program has only 415 relocations.
A fork for `check` to reuse costs about 8 ms to prepare, which is seven plain replays. It is made after four.
