# Finding faults: pointers that know their object

**The problem.** The sandbox must find what AddressSanitizer finds, in C that we have never seen,
then go on past the fault and say which bug it was. The starting design ran clang's sanitizer pass
on wasm32. We saw three things that it cannot give.

1. *Which object was meant.* A shadow map knows where an access landed. An index that the attacker
   chooses lands in another object's redzone, or inside another object, so variants of one bug get
   different names or none.
2. *Going on safely.* In recovery mode the pass reports and then makes the store anyway.
3. *A server's arithmetic.* With a 32-bit `size_t`, `offset + length > size` wraps where natively it
   does not. That is a fault on a legitimate request, and so a false signature.

| Option | Object known | 64-bit | What we must write |
|---|---|---|---|
| The sanitizer's pass on wasm32, with wasi-libc | No | No | A runtime, and a wrapper for each library call |
| Our checks on wasm32, looking objects up by address | Until a stray pointer is stored | No | That, and an instrumenter |
| **Our checks on wasm64, with the object's number in the pointer** | Yes | Yes | An instrumenter and a C library |

Only the last was built; the comparison is reasoned. It needs no shadow memory, redzones or
quarantine, so a reset clears only what the request used: 2 to 6 µs for a whole 1 KB replay on the
small services. Checks go in before optimization, so names do not depend on inlining. Debian has no C
library for wasm64. Ours is compiled against glibc's headers and instrumented like the service,
which makes checked wrappers unnecessary; the host does floating point, in Rust.

**How we know that it agrees.** A harness hashes a library's output and faults on one bit of the
hash, so equal verdicts mean equal results. Against native builds, on 20,000 mutated inputs each,
there was no difference for expat, libyaml, http-parser, md4c, Lua 5.4, stb_image, libpng with zlib,
and jansson. (A one-off run of the `accuracy` benchmark; the tests use the same trick on our C
library.) Those modules are 80 to 950 KB; the six that were timed built in 3 to 13 s.

**What we got wrong.**
- jansson at first differed on 1,068 of 20,000. Its hash reads past a key unless it sees
  `__has_feature(address_sanitizer)`. The front end now says yes, though the pass never runs.
- A word that straddled the end of an object read as zeros, which changes what a program with a
  harmless over-read computes. It now gets the bytes that are inside.
- A 64-bit index carried into the object's number: 77 of 108 variants got through in the independent
  trial. The check now takes the object from the pointer that was indexed.
- Charging a step for 16 bytes copied let a `calloc` of 16 KB for each 3-byte record exhaust the
  budget. It is now 128.

**Speed.** Best of many runs, in µs, on a busy machine; two runs of the same code differ by 3%.

| | picohttpparser, 32 KB | cJSON, 40 KB | Kept |
|---|---|---|---|
| Checks as first written | 42 | 944 | |
| One saturating comparison in place of two | 43 | 975 | No |
| Branch hints on the failing path | 42 | 932 | No |
| Keeping a stepped pointer's origin, so its bounds are loaded once | 29 | 945 | Yes |
| A check that traps, with a second copy of the code to replay on a fault (timed by marking the report `noreturn`) | 35 | 650 | No |

The last would bring cJSON to about the aim of three times native. It doubles the module and its
compile time, and makes every exploit cost two replays, on the path that the fleet is timed by.
So large documents miss the aim, at 4 to 5 times native.
