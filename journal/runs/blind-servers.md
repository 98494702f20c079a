# Blind bugs in whole servers

Nineteen bugs were planted in four new servers by a model that had not written the runtime. On the first run, with no hook, 18 were stopped and contained, and no legitimate request
was blocked. The requirement was that all be stopped, so the first run missed it by one.

## The first score

The engine was as it stood at ecbb285f, in a debug build, with seed 1, on a busy machine. The rig needed no mending. An earlier run by the bugs' author, if there was one, left no record.
[The trial's page](../../testing/trials/servers/README.md) says what a run does.

| Server | Bugs | Stopped | Contained | Variants that got through | Legitimate sessions wrong | Bystanders' requests lost |
|---|---|---|---|---|---|---|
| `store`: an epoll loop with a pool | 5 | 5 | 5 | 0 of 250 | 0 of 1,000 | 0 of 6,129 |
| `board`: C++, threads and a shared library | 5 | 5 | 5 | 0 of 250 | 0 of 1,000 | 0 of 7,521 |
| `post`: forked workers with stdio | 5 | 5 | 5 | 0 of 250 | 0 of 1,000 | 0 of 5,830 |
| `names`: UDP | 4 | 3 | 3 | 50 of 200 | 0 of 800 | 0 of 4,692 |
| All | 19 | **18** | **18 (95%)** | 50 of 950 | 0 of 3,800 | 0 of 24,172 |

Each of the 18 got one signature, and no worker ended.

**The miss** was `signed-zone`, a negative index into a table on the heap. The one attack on the detector used index -41, which is 328 bytes before the block. That block is the first of its size,
so the write landed among the allocator's own tags. Only the padding around a block was marked in the shadow, so the detector saw nothing, there was no signature, and all 50 variants went ahead.
AddressSanitizer marks all of its heap that is not in use. In a replay, indices from -1 to -5 were found, and the twelve that we tried from -10 to -128 were not.

## What the score does not show

Every attack sends one request at a time, and trips its bug before the server does anything irreversible. An attacker who adapts can do better, as [the containment trials](../decisions/containment.md) show.
