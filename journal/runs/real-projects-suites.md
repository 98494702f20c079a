# Real projects' own tests under Cordon

## Method

Sources: Debian 12's PostgreSQL 15.20, CPython 3.11.2 (upstream tarball, --without-pymalloc) and lighttpd 1.4.69 with mod_openssl. Plain builds use clang 19. All use -O2 and Debian's hardening flags. Each run is in its own network and process namespaces, as nobody.

Test drivers start under the real `cordon run` and sidecar. A script stands in for the agent, and logs every fault. No fleet or replay takes part.

| Mode | Table |
|---|---|
| dormant | empty |
| armed | changes every 0.7 s, at random: empty, 32 or 2,000 signatures of every class on random places and objects, or detector |
| detector | every check |
| sites | an overrun's signature, only observed, for every place (PostgreSQL: 130,000 of them) |

- PostgreSQL: regress (221), isolation (123), PL/pgSQL and contrib: 527 tests. No TAP tests.
- CPython: 424 test files, which is all but ten: gdb, tools, lib2to3, multiprocessing_spawn, multiprocessing_forkserver, venv, distutils, cppext, ensurepip and peg_generator. 21 of the 424 skip themselves. test_cmd_line, test_compileall and test_socket fail in the plain build too, with the same cases.
- lighttpd: its 224 tests and 3 unit programs. They have no TLS, so a script adds 600 TLS connections (HTTP/1.1 and 2), with every byte compared.

## Results

"After" is the fixes up to dc9a556a, without cc-264, cc-265, cc-8 and clients-67. A dash is not run.

| | PostgreSQL | lighttpd | CPython, files passed |
|---|---|---|---|
| plain | 527 | all | 400 |
| dormant, 53bc130f | 527 | all | 399 |
| detector, 53bc130f | 527, no fault | all, no fault | 399 |
| armed, 53bc130f | 527, no fault | all, no fault | **394** |
| detector, after | 527, no fault | all, no fault | - |
| armed, after | 527, no fault | all, no fault | 398 |
| sites, after | regress 221, no fault | all, no fault | 15 of 30 chosen files, test_sort among them; no failure or fault; stopped for time |

## Differences

1. **cc-262, fixed.** Five CPython files failed when a signature named a line of `binarysort`: every sort with keys was blocked.
2. **cc-261, fixed.** pg_dump.c compiled for about 13 minutes.
3. **Remains.** test_subprocess.test_pass_fds_redirected fails in every protected mode: a protected child has descriptors 220 to 222. Workers are armed through those.
4. Once, in "armed, after", test_import passed but was marked "env changed": a thread got "Cannot install a trace function while another trace function is being installed". It looks like CPython's own race under load. Not reproduced on the plain build.
5. CPython's other faults were in faulthandler's deliberate crashes, and one use of a freed object under the debug allocator, which its tests appear to make on purpose.
