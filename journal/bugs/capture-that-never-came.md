# An upgrade passed over a capture that did not arrive

Ids: outside-25. Fixed.

**How it showed.** In a unit test, a correct host named its capture, and the transfer failed, as on a slow link or at a crash. A liar sent the trimmed input as another capture.
The upgrade took itself to have tried every capture, and would have called the bug fixed.

**Cause.** [The fetch](withheld-capture.md) counted a capture as tried once all its holders had been asked, whether or not any had sent it.

**Fix.** If a capture was named and has not arrived, and no other input trips the new build, the upgrade says that it cannot tell.

**Cost.** One liar could then make such an upgrade need `--force`, where it took sixteen. An upgrade now [asks only for the capture that the evidence names](stand-in-for-a-capture.md).

**Test.** `a_capture_that_is_named_and_does_not_arrive_leaves_a_doubt`, in `crates/tools/operator/src/client/originals.rs`.
