# Closing every possible descriptor uses up a replay's budget

Ids: verdict-68. Fixed.

**Who found it.** An independent attack on the sandbox's fixes.

**How it showed.** A server that raised its limit to a million descriptors, and closed them all in each child, got no signature. Release 0.2.0 signed the attack.

**Cause.** A replay now [reads back the limit that it set](made-up-answers.md), and made a system call for each number.

**Fix.** `close` and `fcntl` answer `EBADF` at once for a number that no server can have in a replay.

**Test.** `closing_every_possible_descriptor_fits_the_budget`.
