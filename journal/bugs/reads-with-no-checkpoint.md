# Some ways to read take no checkpoint

Ids: undo-12, undo-80. Partly fixed.

**Found by** an independent test of containment.

**How it showed.** With `SSL_read_ex`, `getc` or `fscanf`, an overrun was served and a null pointer ended the worker.

**Cause.** They had no stand-ins.

**The fix.** They have, as do `fgetc`, `SSL_write_ex`, `SSL_peek_ex` and the fortified `fread`. A read inside an unchecked library, such as the system's libuv, still has none, since that library's stores are not logged. Nor has a program's own read that such a library calls, as in a `std::streambuf`, a tail call through a pointer to `read`, or a batch of several datagrams from `recvmmsg` under `EPOLLET`.

**A failed attempt.** We took the checkpoint in the `read` beneath the C library's streams, found the checked caller by unwinding, and saved the library's frames with it (the commit "Try a checkpoint beneath an unchecked library"). The expected failure stopped showing, and no other test failed. But what the library stores outside its frames is not logged. In a new scene, the attack's number stayed in a global while the program's own count of it was undone. Half a request is worse than one that runs on.

**Test.** `requests_that_were_read_by_getc_or_fscanf_are_undone`, in `containment/calls.c`. The expected failure is `a_request_that_a_library_has_read_is_undone`, in `containment/scenes.rs`.
