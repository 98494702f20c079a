# Four slow uploads that declare 16 MiB keep out every large check

Ids: stress-33. Fixed.

**Found by** an independent test of [the fix for slow uploads](slow-uploads-hold-up-large-calls.md), which left this out.

**How it shows.** Four uploads each declare 16 MiB, send 300 KB, and go on with a byte a second. A confirmed exploit padded to 297 KB was then `unchecked` and `busy` on an idle host, in 12 checks of 12. If they declare 1 MiB, it is blocked. Version 0.2.0 gives no answer at all.

**Cause, from reading the code.** `api/body.rs` reserved memory for what a body declares, not for what has arrived, and an upload has no deadline as a whole. Reserving only what has arrived is not enough, since bodies that each hold a part of the memory then wait for each other (stress-30).

**Fix.** A body first takes only what has arrived, from a second pool for which nobody waits. It reserves what it declares only once that pool is full. So a check is busy only if 64 MiB of bodies have really come.

**Cost.** Large checks may take 128 MiB at worst, where they took 64. So may large detections.

**Test.** `testing/known-bugs/run stress-33`.
