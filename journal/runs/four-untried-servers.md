# Four untried servers

A tester, a model that wrote none of Cordon, took four of Debian 12's servers through the manual alone, with a planted bug in each.
**All four built, enrolled and got a signature, lost no legitimate request, and leaked no secret. Only uWSGI undid its attacks.**

**Method.** [`testing/trials/untried`](../../testing/trials/untried) with a release build of 10f9e236, seven hosts and four cores of a loaded machine. Each server had one to three runs, and no benign samples.
The live copies had other keys, accounts and passwords than the enrolled one. Both took a legitimate request every 20 ms. After one attack on the detector, the other copy got 14 variants, four of them in a queue with 16 legitimate requests.

| Server | Shape, and bug | From attack to armed | The 14 variants | Legitimate requests lost | Status |
|---|---|---|---|---|---|
| uWSGI 2.0 | Forked workers. A use after free in a static file's path | 66 to 128 ms | Undone | 0 of 613 | Protected, which is true |
| Knot DNS 3.2 | `recvmmsg` on several threads. A stack overrun | 285 to 297 ms | Ran on, with no reply | 0 of 3,129 | A gap, which is true |
| FreeRADIUS 3.2 | A reader and a pool of threads. A stack overrun by a decrypted password, in a module | 479 to 552 ms | **Ran on, and were answered** | 0 of 631 | The same |
| OpenLDAP 2.5 | A pool of threads, StartTLS by GnuTLS, and a login. A heap overrun in `add` | **2.3 to 2.4 s** | **Ran on, and were stored** | 0 of 316 | The same |

No variant corrupted memory or ended a process. The evidence had no live account, password or bystander's name. That of FreeRADIUS had zeros for the authenticator and the hidden password, so it gives no way to guess the shared secret.

## What failed

| Find | Cause | Outcome |
|---|---|---|
| **The guide's hook changed nothing.** With `cordon_attempt` around the operation, 13 of 14 variants still ran on in OpenLDAP, and all 14 in FreeRADIUS | After a call into an unchecked library, the runtime enlarges the overrun object before it asks the hook | A hook can now say [where its work may stop](../decisions/requests-that-run-on.md#work-that-may-stop), which stops them all |
| `service build` refused FreeRADIUS, and showed only the server's own words | It named the files that a start-up misses only if that start-up succeeds. This one needs OpenSSL's `legacy.so` in `files` | Fixed in c9d2dc43, and tried again |
| One failed `dlopen` gave a warning of about 70 paths | Each folder that the loader tries was named | The same |
| `check` is always `unchecked` for Knot and FreeRADIUS | They call `membarrier` and `ptrace` as they start. `build` says so | Unchanged |

OpenLDAP and FreeRADIUS were compiled again by a debug build of c9d2dc43, which had all five further kinds of fault on. They were signed after 2.9 and 0.75 s, their variants fared the same, and none of 983 legitimate requests was lost.

Compiling took 2 to 5 minutes of processor time for each, and needed only `CC="cordon cc"`. The script `build` collects those commands, and has not been run as a whole.
