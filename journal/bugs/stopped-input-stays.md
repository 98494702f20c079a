# A stopped request stays in its buffer

Ids: undo-34, undo-35. Fixed.

**Found by** an independent test of the core.

**How it showed.** After a dropped datagram, the next client's `ADD 5` became 5000000. An overrun by `read` was dropped, but had overwritten other clients' notes.

**Cause.** The checkpoint came after the read, so its bytes were never undone.

**The fix.** The read is staged, and the bytes that it displaces are put back. That costs two more copies of all input. A read that began while dormant, or into over 2 MB, leaves zeros. `getline` and `fscanf` have [a fix of their own](scanned-attack-stays.md). A read into a wild buffer that is not null now crashes, where the kernel gave `EFAULT`.

**Test.** `a_dropped_datagram_leaves_nothing_in_the_buffer`, `a_stopped_read_gives_back_the_bytes_that_it_overwrote`, in `containment/commits.c`.
