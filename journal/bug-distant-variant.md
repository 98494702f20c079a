# A distant variant is not blocked

Ids: sandbox-41. Open.

The expected failure is in `distant_pointers.rs`.

A check learns its object from the base of the pointer arithmetic beside it. So `block[n]` has one name however large `n` is.
In `helper(block + n)` or `strlen(table + n)`, the access sees only the sum. A small `n` lands beside the object, and is named after it.
A large one is a wild access at the same site, which is another class, and the first signature does not cover it.

Of 14 ways to add an offset, 6 are blocked at every offset that we tried. In the other 8, a wild write is reported as a new bug, and a wild read is unchecked.
An offset that lands in another live object is not noticed at all: 4 of about 440 requests. The WebAssembly engine blocked all 14, because each of its pointers named its object.
