# A running loop's arrays never got their bounds

Ids: cc-151, cc-152. Fixed.

**Found by** the seeded comparison with AddressSanitizer, in 62 of its 768 bugs.

**How it showed.** A function made an array while dormant, and then waited for input through another file or a pointer. A confirmed overrun of that array changed its neighbours, or sent their bytes, for as long as the function ran.

| Id | Cause | Fix |
|---|---|---|
| cc-151 | An array of variable length, or one from `alloca`, is put on record only as it is made. Resuming in the checked copy came too late | A function that may wait, and makes such an array outside any loop, keeps records while dormant |
| cc-152 | A loop that only makes calls resumed only if it passed them a variable. It did not if they found the array through a stored pointer | A function that stores the address of one of its arrays resumes before any call |

**Cost.** Each array of such a function takes about 60 bytes and an eighth of its size more stack while dormant, and at most 280 bytes. With cc-151 the function also calls the runtime for each, and once as it returns.

A function that calls itself, or calls `alloca` in a loop, is left as it was, since its padding would add up. That remains a part of [K8](variants-that-a-signature-misses.md).

**Test.** `a_running_loop_gives_bounds_to_the_arrays_that_it_made_while_dormant` in `crates/native/compiler/tests/compiler/overruns.rs`, and `containment/effects.rs`.
