# A stopped attack ends its worker

Ids: contain-1. Partly fixed.

**How it showed.** In the audit's first run with real servers, about 990 workers ended with status 86, and 1,904 of 51,567 legitimate requests were lost with them.

| Cause | Fix |
|---|---|
| `sscanf` closed the undo log unless it wrote to variables of the same frame. A loop that began dormant has its variables in another frame, so a server that parses there could rewind only if it had started armed | The runtime follows the format, and logs just the bytes that may be stored |
| Taking a robust or process-shared mutex gave up the checkpoint | A rewind may release such a lock. Only releasing it with stores under it is final |
| An array aligned to over 16 bytes got no room to grow | It gets room with the same alignment |

With all three, one worker ended in the next run's 4,825 attacks. Each has a test in `containment/resuming.rs`.

**What is left.** With nothing to rewind to, an overrun of an object that cannot grow still ends the worker. [The entry on room](stack-room.md) lists those. That one attack had released a lock and was held for its signature, so its call had begun with no room.
In a later run three workers ended together. Each attack overran a global, came in one packet behind a request that had released a lock, and was held for 0.4 to 0.8 s. A claim on a lock lasts only 50 ms, and each server had other requests meanwhile.
A claim that lasts through the hold would stall those instead. We did not try that.
The test is `a_worker_survives_an_overrun_of_a_global_after_work_that_cannot_be_undone`.
