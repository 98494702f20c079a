# Real builds

The sandbox optimizes a large program in parts, on every core, and the division into parts depends only on the program.
A service may refer to any function of the system's C library, and a call that the sandbox cannot honour stops the replay with a message that names it.
A function pointer is a row in our own table, so that a call of the wrong type behaves as it would on x86-64.

**The problem.** An outside trial tried thirteen real programs. nginx needed some 60 stand-ins, OpenSSL 3 was stopped after 35 silent minutes, and
libxml2's casts counted as over budget. Our own trials had only parsers that need nothing from the system, so they showed none of this.

## Build time

The 35 minutes were spent in the alias rules, which [holding](holding.md) has since removed. What remained was one `clang -O2` for the whole program, and one thread of Cranelift.

| Option | |
|---|---|
| ThinLTO (reasoned) | Keeps inlining across files, but optimizes everything twice. The checks must be inlined everywhere, which its import limits do not promise |
| One part for each core (reasoned) | The module would depend on the machine that built it |
| **Parts of about 1 MB of IR, in the order of the files** | Built. Each part gets a copy of the checks and of the small functions that it calls. A program with under 4 MB of IR stays whole |

On an idle machine with 32 cores, three runs each, from the sources to a module whose benign requests have been replayed:

| | Files | Seconds | CPU seconds | Aim | Module |
|---|---|---|---|---|---|
| nginx with PCRE2 | 145 | 23 to 26 | 299 to 314 | 60 | 13 MB |
| Redis | 132 | 16 to 19 | 312 to 345 | | 16 MB |
| OpenSSL | 933 | 32 to 39 | 596 to 664 | 300 | 33 MB |

We guessed that OpenSSL would need a parallel instrumenter too. It spends 8 s there, on one thread, so that was left alone. nginx uses the
cores worst: its optimizer stage waits for the last part, as a part is never less than one file.

## System calls

| For a call that cannot be honoured | |
|---|---|
| Refuse the build if the harness can reach it (as before) | Through function pointers, a server can reach everything |
| Return `ENOSYS` and go on (reasoned) | A legitimate request would take an error path that it never takes on a server. Such paths are the least tested, and a fault there would block it |
| **Stop the replay, as over budget, and name the call** | Built. A build fails only if start-up or a benign request gets there |

The names come from the machine's own `libc.so.6`, so there is no list to keep, and a source file that was left out is still an error. Calls such as `socket` succeed during
start-up, where a server only prepares to listen, and not during a request, which would expect an answer. nginx now needs three stand-ins (`accept4`, `recv`, and its
connection to a back end), Redis one, and OpenSSL none.

Three things were wrong at first, and the build's message pointed to each. `sysconf` answered 1 to every question, so nginx had cache lines of one byte.
`strerrordesc_np` was missing. And OpenSSL found no entropy, because it tests for `__linux` and we defined only `__linux__`.

## Calls of the wrong type

| Option | |
|---|---|
| One type for every indirect call, as Emscripten can (reasoned) | Every call pays for the longest list of arguments in the program |
| Repair the call in the finished WebAssembly (reasoned) | Too late: if the optimizer can see the callee, it has already put a trap there |
| **Number the functions ourselves, sorted by type** | Built. A call of the right type costs one more comparison and one load. Any other goes through memory that stands for the registers |

This also gave direct calls of the wrong type, as in old C with no prototypes, and let a stand-in have no parameters at all. Variadic arguments had a
related flaw that nobody had reported: they were packed at 4 bytes, so passing a `long` for `%d` shifted all the later ones. They now fill 8.

## The earlier trials

Two blind sets were run again at full size after these changes. Neither `first` nor `e` let a variant through, together or alone. Of 1,020,000 legitimate requests each, `e` blocked none and `first` blocked 10
mutated ones, where earlier runs blocked 8 to 10 ([far overruns](far-overruns.md)).
