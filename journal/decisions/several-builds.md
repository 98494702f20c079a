# Several builds at once

A native service's builds are enrolled side by side, and share their signatures. The protocol still confirms and orders a signature on the one build that its evidence trips.

## The problem

A service had one active build, so [old servers got no signature](../bugs/old-servers-after-upgrade.md) for a bug that was found during a rollout. Each upgrade also gave every bug
a new entry and another copy of its evidence, and had to start again whenever the log gained a signature. A native name does not depend on the build, so none of that is needed.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where a signature lives | One table for each service | A confirmed signature could be settled by another build's entry, and never get its own. Custody, evidence and the rule that retires old certificates all assume that it does |
| | **A table for each build, and a view over them** | Chosen. Agreement and confirmation are unchanged. Liars can log a true bug once for each build |
| A revoked bug that has moved | Confirm it and then revoke it | It blocks legitimate requests in between, unless the build is staged |
| | **The enrolment names the move** | Chosen. The revocation holds from the build's first moment. An import has no entry to move, and so uses `Bar` |
| Two bugs that come to share a name | Merge them | Revoking one would lift the other on the builds where they differ |
| | **The first keeps the name** | Chosen. If only one is revoked, the upgrade stops |
| Tolerated faults | The newest build with the site decides | An exploit among the new samples lifts its signature in the old servers |
| | **The server's own build decides, and then the newest** | Chosen. The second part serves a rebuilt program, and one that has executed its next version |
| The checkpoint's state | A new field in each service | The hash of every stored checkpoint would change |
| | **A section at the end, absent while it is empty** | Chosen |

The first option was rejected by reading the code, and was not built.

## What we guessed wrong

- **That sharing the signatures was enough.** A bug that is found after the upgrade may have another name in the old build. So a detector replays its input on every enrolled build.
- **That a new build could be the newest at once.** `check` would then allow a moved bug until it was confirmed again. If there is one, the build is added first and made the newest afterwards.
  That second command has no condition, so new signatures cannot hold it up.
- **That a host should await every build.** Each upgrade would make the whole fleet unready. A host that had them all goes on with those until the new one has a signature.
- **That a retired build could be closed at once.** The simulator then lost a signature that was confirmed during the retirement's block, in one of 1,600 runs. Such a build now takes no reports, but the log still takes its signatures.
- **That an `Allow` could open every entry of its bug.** One that the same block had ordered then looked as if it never had been, and the committee stalled on it. That took one of 2,000 runs.

## What it gains

In `crates/tools/cordon/tests/servers/upgrades.rs`, an upgrade with one fixed, one unchanged and one moved bug adds one signature, for the moved bug. With none moved, an upgrade is one entry, and so is a rollback.

`testing/bench/upgrade/measure.py` times one with 10,000 signatures, while a new bug is detected every half second. These runs had 12 hosts, four seats, a debug build,
and eight cores of a machine whose load average was about 200. An outbreak's time ends when its detector is told that it is confirmed.

| Edit | The upgrade | Its CPU time | Outbreaks before it: median, worst | During it |
|---|---|---|---|---|
| No bug moves | 23 s | 27 s | 24 ms, 1,946 ms | 30 ms, 3,916 ms |
| The same, again | 22 s | 25 s | 23 ms, 48 ms | 30 ms, 407 ms |
| Every bug moves | 155 s | 55 s | 68 ms, 461 ms | 295 ms, 1,277 ms |

The outbreak of 407 ms came just after the enrolment, and was enforced after 32 ms: only the answer waited, since it needs a replay on the new build too. We did not trace the one of 3,916 ms.

## Outbreaks among moved bugs

Bugs that move are a stream of true bugs, so an outbreak among them waited for the pacing of certificates, which is 300 ms. Certificates that add only moved bugs now have a pacing of their own.
Only operators can say that a bug has moved. The cost is up to twice as many certificates if a flood comes during an upgrade. Having the operator send bursts was rejected by reasoning, since an outbreak within a burst would still wait.

In the simulator, with seven seats, the slowest of ten outbreaks takes 90 ms alone, 307 ms among new bugs, and 109 ms among moved ones.

Real processes gain less. These runs had debug builds, 12 hosts and shared cores, at load averages of 50 to 300. Each cell has the median and the worst, in milliseconds.

| Signatures, and seconds between outbreaks | Pacing | Before the upgrade | During it | Afterwards, with both builds |
|---|---|---|---|---|
| 2,500, 1 | One | 21, 25 | 159, 577 | 116, 215 |
| | Two | 18, 33 | 140, 276 | 117, 121 |
| | One | 19, 29 | 208, 519 | 118, 121 |
| | Two | 20, 25 | 175, 323 | 121, 131 |
| 10,000, 1, both at once | One | 124, 3,600 | 146, 946 | 131, 135 |
| | Two | 99, 458 | 164, 3,922 | 162, 372 |
| 10,000, 0.5 | One | 54, 5,059 | 95, 911 | |
| | Two | 18, 29 | 174, 1,336 | |

So the runs with 10,000 show no gain, and the load changed too much between them to show a loss. They need an idle machine.

We had guessed that the moved bugs were the whole cause. But this edit renames every function, so each new bug needs a signature on each build, and the answer waits for both.
The second waits 100 ms for the first's certificate, even with no upgrade under way. At two outbreaks a second that makes a stream, and the median was then 213 ms. Holding the first back for the second would delay the build that was attacked.

## On release builds

These three runs of fc088cec had 10,000 signatures, an outbreak each second, and eight cores of a busy machine. Each cell has the median and the worst time to the detector's answer, in milliseconds.

| Data on | Before | No bug moves | Every bug moves | Afterwards, with both builds |
|---|---|---|---|---|
| A shared disk, load about 80 | 18, 28 | 18, 40 | 117, 847 | 119, 120 |
| A shared disk, load rising to 650 | 11, 17 | 12, 18 | 168, 3,528 | 124, 179 |
| tmpfs, beside six compilations | 32, 53 | 22, 103 | 105, 397 | 136, 151 |

An upgrade in which no bug moves delays nothing. While moved bugs are being confirmed, an outbreak takes up to 0.4 s. The answers of over a second did not come on tmpfs, so we suspect the disk, but one run does not show that.

## Pacing the moved bugs

At fc088cec, on eight busy cores, another host blocked an outbreak in a median of 53 ms and at worst 431 while every bug moved, against 45 and 62. With no bug moving, it was 33 and 77.
We suspected the pacing of certificates again, but the hosts' stage times showed two other causes.

- The operator sent 32 exploits whenever the last 32 were confirmed. That kept every core full, and a queue of replays at each member. It now sends one at a time, and rests for four times that exploit's replay, or at least 10 ms.
- The first attack after each block looked up and hashed every signature. During an upgrade, every outbreak is such an attack. The guard now keeps the names that it has read.

Each row is one run with 10,000 signatures, and 12 hosts on three cores. A compilation at idle priority ran beside the first, and took a tenth of the cores.

| | The upgrade, s | Blocked before it: median and worst, ms | During it | Afterwards |
|---|---|---|---|---|
| aa2868e5 | 146 | 36, 56 | 59, 1,959 | 62, 99 |
| Paced | 169 | 30, 49 | 74, 188 | 64, 80 |
| And the names are kept | 187 | 31, 44 | 58, 168 | 52, 81 |

The first median flatters the old code: its slow outbreaks left time for only 96, and 43 of those came while the operator still replayed the evidence.
The last row's worst came as the new build became the newest, and 104 ms of it passed before the detector's own replay ended. Most of the other slow ones were enforced within 65 ms, and the rest of their time was the check's, which has the lowest priority on cores that were 75% busy.
Two of 180 waited about 110 ms between admission and confirmation. That fits the gap after a certificate for the same bug's other name, but we did not trace them.

## What is left

- The two names of a bug that is found during a rollout get separate entries, since only operators can link names. [`cordon revoke` finds the other by its evidence](carrying-a-standing.md).
- A barred bug has no evidence, so an upgrade follows it to a new name only by the export that `--imported` names. We rejected putting the evidence in the `Bar`, since every host may read the log.
