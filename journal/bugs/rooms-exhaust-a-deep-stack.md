# A signature made a legitimate recursion overflow its stack

Ids: cc-263. Fixed.

**Found by** the corpus of correct programs, once it was run with every object named.

**How it showed.** A recursion used 6.5 MB of a stack of 8 MB. It passed while dormant and on a detector, but had a fault once a signature named its array.

**Cause.** Each call gave the named array a room or a gap, until those had taken an eighth of the stack.

**Fix.** Only three calls of a recursion get a room, and two a wide gap, so either kind takes under 128 KB for one variable. The next 30 get [a narrow gap](nested-use-after-return.md). That also helps with [a guard in a library](rooms-trip-a-stack-guard.md).

**Cost.** An overrun in a fourth or deeper call that cannot be rewound ends the worker, and a use after return is missed from the 33rd on. An attacker could already reach the first by nesting about 30 deep. Padding still makes armed frames larger, which is [K22](real-faults-in-legitimate-requests.md).

**Test.** `deep_recursion` in `crates/native/compiler/tests/compiler/corpus.rs`.
