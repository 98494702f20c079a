# `accept` never times out in the sandbox

Ids: verdict-381. Open.

**Found by** an independent test of protected servers.

**How it shows.** A server ran its queued work whenever `accept` timed out. The detector stopped an overrun there, and the host logged `unreproduced`. The request got 422 as a detection. It was signed if the server waited with `poll`. Release 0.2.0 does the same.

**Cause.** `answer_accept` in `replay/sockets.c` does not call `await_input`, which gives the reads their time-out.

**Test.** `testing/known-bugs/run verdict-381` is an expected failure.
