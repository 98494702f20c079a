# Four more kinds of fault

Cordon can now check a pool that frees single blocks, a library's write past its caller's block, a copy into the next field, and unwritten bytes in a reply. The first needs lines in `service.toml`, the second is on by default, and the last two are options of `cordon cc`. Members reproduce each by the ordinary replay.

## The problem

A tester planted the shapes of 22 public reports in small servers. These four were not even detected: public-31, 28, 30 and 29. [Aborts and crashes in libraries](aborts-and-library-crashes.md) came from the same trial.

## Pools that take blocks back

| Option | Result |
|---|---|
| Leave each block in its pool, ask for more bytes, and mark the gaps (reasoned) | Headers and tests of addresses keep working. But one unlisted function that hands out marked memory makes false faults |
| Give the stand-in a copy of the header (reasoned) | A free list would then hold stand-ins, and a test of the address would still fail |
| **Give the pool its own block back** | Built. `frees` and `takes` name the functions that need it. A stale record can only lose a check, as before |

The way back from a stand-in is a second hash table, so these stand-ins are always heap blocks. That is too slow for a dormant server, which therefore makes none, and pays two calls for each block.
A function that resizes is listed with `takes`, and not `frees`. If it fails, its caller still uses the old block.

A second free may not run on, as other uses of a quarantined block may. The pool would put the freed stand-in on its list, and every later client who got it would be dropped.

**PostgreSQL 15** ran with this list. Fully armed, it passed 216 of its 221 regression tests, and made no fault. The errors of the other five were files that our rig's user could not write, and a module that we had not installed. A planted overrun of a `palloc` block and a write after `pfree` were each stopped, three times of three. We did not replay it in the sandbox, time it, or try Exim or PHP.

| Key | Functions |
|---|---|
| `size = 1` | `palloc`, `palloc0`, `palloc_extended` |
| `size = 2` | `MemoryContextAlloc`, and its forms `Zero`, `ZeroAligned` and `Extended` |
| `frees = 1` | `pfree` |
| `takes = 1, size = 2` | `repalloc`, `repalloc_huge` |
| `takes` | `GetMemoryChunkSpace` and `GetMemoryChunkContext` with 1, and `MemoryContextContains` with 2 |

If nothing is listed, `cordon service build` names the functions that look like a pool's. It found nginx's `ngx_palloc_small` and PostgreSQL's `AllocSetAlloc`, with one that makes a pool, and nothing in Redis's `zmalloc.c` or `sds.c`. It goes partly by names, so it misses public-31's `session_get`.

## A library's write

A detector copies the padding of each block that an unchecked call is given, and compares it on return. So does an armed server, at a signed call. The fault is an ordinary overrun, so 0.3.0 can read its signature.

- **The write has happened.** If it ended inside the padding, the request runs on and its client is dropped. Otherwise the heap is damaged, and the worker ends without asking the hook.
- **The padding holds no pattern,** since [a short read must find zeros](short-reads.md). So a write of zeros is unseen, and an attacker who chooses every byte can step over the padding. This catches a miscounted text, and is no barrier.

The calls that note a library's crash used to run in all checked code. They are now made only on a detector, or at a signed call, and mostly by [the callee's link](dormant-cost.md#links).
A call in tail position was a jump, so nothing looked at the padding afterwards. A test of links found that. It is now an ordinary call if the callee is unchecked.

## The next field

The pass notes the array's size before the optimiser loses the types. Only a copy that starts at the array is checked. For `name + used`, the optimised code no longer shows where the field starts, and its base may be an outer struct.
The signature has no object, or it would cover every overrun of that struct, and containment would enlarge the struct in vain.

## Unwritten bytes

| Option | Result |
|---|---|
| Clear every block on every server (reasoned) | It needs no signature, but a dormant server would pay for each byte that it allocates |
| A bit of shadow for each byte (reasoned) | Every store and copy must keep it, and an unchecked library's do not. In public-29, zlib fills the block |
| **Fill new blocks with a word that names their origin** | Built. The word follows every copy by itself, and a reply is searched for two in a row |

A client who knew the word could have a correct server echo it. So each process draws its own from the processor, and a member's never leaves its sandbox. That takes the place of two replays with two fillers: a certificate needs 2f+1 replays, each with another. The test has a detector's own filler echoed, and no host signs it.

At first the origin was mixed with the key, so about one filler in 64 had a zero byte, which ends a text. That is probably why the test failed once: its echo would be cut short, and really have unwritten bytes. Every byte now has its top bit set.

The signature names the allocation, and makes its blocks start as zeros. It drops nobody, and `check` ignores it. A replay goes on filling those blocks, so that the evidence still holds.
Since it stops nothing, it needs no check and no undo log. A server that has only such signatures stays in its plain code, and only its allocator takes the armed path.

**Its risk is elsewhere.** A program that counts on fresh memory being zero may crash once that is filled, on a detector and in every replay. That crash would be signed.

**Not covered:** a buffer that the server reuses by itself, the stack, and bytes that are encoded or compressed before they are sent.

## Which kinds are on by default

A kind may be on by default only if the six examples' own test suites, and the ordinary sessions of [the thirty tried servers](../runs/twenty-servers.md), get no signature from it. All five met that, and e739c253 turned them on. **Three are off again,** since a tester then harmed correct clients with each.

Each program below is Debian's unchanged source, compiled with these three kinds, aborts and crashes in libraries. It ran with every check armed, and each fault was noted in place of being judged. A toy with the three new bugs showed that they are noted.

| What ran | Faults of the five kinds |
|---|---|
| All thirty servers, each with one short scripted session of 3 to 35 checked steps, which passed | None, and none of any other kind |
| memcached's `testapp` and `t/`: 82 files, which passed or were skipped | One abort at start-up, in `restart_check`, on a damaged file. No client's input causes it |
| Redis's `runtest`, without the slow tests: 2,817 passed and 6 failed | None. `DEBUG SEGFAULT` and the crash report's test of memory trip older kinds |
| PostgreSQL's regression tests, as above | None |
| OpenSSL's `make test`: 3,422 tests in 5,515 armed programs, which all passed | One abort, in `aborttest`, which only aborts |
| gearmand's `make check`: 35 programs, of which 26 passed, 7 skipped themselves and 2 failed as expected | None. The client library's teardown in `t/worker` has seven uses of a freed packet, which is an older kind. We did not ask AddressSanitizer about those |
| nginx and dnsmasq, whose sources have no suite | nginx and OpenSSL went through `examples/run contain` with the options, and lost no legitimate request |

Four of Redis's failures are those that [seem to be written for a later Redis](containment.md#the-examples). The other two are in replication, and we did not trace them.
The sessions are ours, since the tester's were not kept. They use few of each server's features.

All of these ran with the options of 10f9e236, before calls went through links. A suite sends few replies to a client that Cordon knows as one, so it mostly shows that the filler breaks nothing.

**Cost.** Dormant code is the same to the byte with all five, in two files of Redis that we compared. Checked code grew by 21 and 34% there, and [links](dormant-cost.md#links) win that back.

**0.3.0 cannot read two of the classes.** Its documented upgrade compiles no server until every host has the new version, so it never meets them.

| Kind | Now |
|---|---|
| A library's crash, and its overrun | On, with no option. The tester's libraries that free, resize or fill a block to its usable size got no signature |
| Aborts | Off. A server had `assert(sessions < 8)` and a planted leak. It used to crash once and be restarted. Once that was signed, it dropped every legitimate request for good, and was called protected |
| Fields | Off. Four of eleven idioms of working C were signed and blocked at their first request, such as one copy into two neighbouring addresses |
| Unwritten bytes | Off. A program that counts on a fresh megabyte being zero, as the C library's is, gave wrong answers on a detector |
| `-fcordon-end-workers` | Still off. No suite stood in its way: [it can leave a request half done](requests-that-run-on.md#ending-a-dedicated-worker), and only a server's owner knows whether it will |

**Our wrong guess** was that real suites would show such harm. They hold no attack that leaves state behind, and those programs happen to lack those idioms. We reasoned about these cures, and built none.

| Cure | Why not |
|---|---|
| Let an abort go ahead after N stops in a row | An attacker sends N + 1. A server that fails only its logins still completes other requests, so it would stay wedged |
| Fill only the words that are not zero | A live detector would then change nothing that a program can count on. But a replay's blocks are all fresh, so it must still fill zeros, and could sign the crash that follows |
| Sign a copy only if it leaves the field in one replay and not in the benign ones | That is what `benign/` does. The trouble is a request that it lacks |

A harness does not get the two kinds for libraries. Its signature makes a proxy refuse requests, and no suite has shown that to be safe.

**Of the twenty public shapes, 16 are covered by default.** The tester's scripts for public-21 to 28 pass, though public-27's right result is only a signature, and its server still ends. We did not repeat the eight that 0.3.0 covered. Those for public-29, 30 and 32 passed with their kinds on, and public-31 needs its pool listed.

## Tests

`testing/known-bugs/run public-28 public-29 public-30 public-31`.
