# A stopped request that ran on could act on the zeros that it was given

Ids: contain-5. Fixed.

**How it showed.** A worker thread copied a freed session, and compared the copy's password with a client's. The copy was wiped, so that [no reply could show it](freed-block-is-shown.md). An empty password was then accepted, which the old bytes would have refused.

**Cause.** Containment made up bytes in three places, and no value is safe for every program: 0 is also root's user id.

| Made-up bytes | Now |
|---|---|
| A freed block was wiped before a read that could pass it on | The read is refused. The exceptions for divisors and lengths went with the wiping |
| A `memcpy` got zeros past its source, and so did the next one if it continued from there, even in another client's job | Deleted. It served only [Redis without its hook](../decisions/containment.md#redis-without-its-hook) |
| A freed block's dangling pointer led to a stand-in of zeros, or became null if there was none | A stand-in may be written to and freed. Only clean-up may read it: a function that does nothing but free it, or one that is named `…free`, returns nothing and reads a pointer, which is null. If there can be no stand-in, the access is refused |

A refused access takes containment's later steps, and at worst [ends its worker](stopped-attack-ends-worker.md), which is reported. Knowing the types of a struct's fields would have mended the password, but not the user id, so we did not build that.

**What the examples needed.** With only writes and steering reads allowed, four of the six planted uses after free ended workers. Each cell is one run of `examples/run contain --seconds 2`, with its evasions, on a busy machine.

| Bug | Deaths | Requests lost | Read that is now allowed | Then |
|---|---|---|---|---|
| Redis, `stale-name` | 16 | 5,094 | A stand-in's header, in `sdsfree` | 0, 0 |
| OpenSSL, `stale-responders` | 6 | 193 | A stand-in's pointers, in `OPENSSL_sk_pop_free` | 0, 0 |
| gearmand, `dropped-function` | 31 | 4,777 | One that finds only zeros | 0, 0 |
| nginx, `keep-alive-header` | 11 | 1,608 | A length for a call that is given only fields, and whose result is compared | 0, 0 |

For nginx we first allowed any number to go to a call if the client was known, and so cut off. A pipelined request's client is not known, and 14 workers ended.

**Under `trial`, OpenSSL still ended**, at all 71 attacks with `stale-responders`, and lost 1,015 of 81,947 requests. f6e7cf17 does the same.
Its detector followed a freed list to its array, and on to an item, and each got a signature. Named blocks keep their bytes and get no stand-in, so every server then went as far, to a read that was refused. `contain` had missed that.
Clean-up that only takes pointers from a freed array now always gets a stand-in for it. We did not do so for every pointer that clean-up reads, since a stand-in's numbers may not be read.

**The bound.** A `…free` function that does more than clean up could act on its null pointer. An over-read that is let into an enlarged object or a global's padding finds what lies there, normally zeros, where an unprotected server would find a neighbour. Code that was built without `cordon cc` can read a stand-in.

The tests are in `leaking.rs` and `enlarging.rs`, in `crates/native/compiler/tests/containment`.
