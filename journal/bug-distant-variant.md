# A distant variant is not blocked

Ids: sandbox-41. Open.

The expected failure is in `distant_pointers.rs`.

A check learns its object from the base of the pointer arithmetic beside it. So `block[n]` has one name however large `n` is.
In `helper(block + n)`, or after arithmetic on integers, the access may see only the sum. If that lies in valid memory, there is no fault.

At first 8 of 14 ways to add an offset let variants through, because an overrun's signature did not cover a wild access at its site.
Now that it does, 3 remain: in two, 36 of 368 offsets are not blocked, and in the third nearly all. The WebAssembly engine blocked all 14, because each of its pointers named its object.
