# Some thirty imitated calls differed from Linux, and a correct program's crash was signed

Ids: verdict-263. Fixed.

**Found by** a test that makes each imitated call inside and outside the sandbox.

**How it showed.** A harness that checked a call's result had a fault only in the sandbox, in 30 of about 80 cases.

**Cause.** The earlier comparison took a sample of each family of calls.

| Calls | What differed |
|---|---|
| `stat` | All new folders had one inode, every written file had one link, and a date that was set was lost |
| Files | `open` with `O_CREAT` on a folder, `AT_EMPTY_PATH`, `statfs` of a deleted path, and `ioctl` on a closed descriptor |
| Processes | A child's group, a signal's user, and a priority or a policy that had been set |
| Sockets | A second `bind`, `listen` for datagrams, `accept` on a file, and a connected socket's port |
| Timers | A copy of a timer's descriptor was no timer. An alarm that was blocked or ignored still cut a wait short |
| Errors | Invalid times, clocks and flags were accepted, as were the calls with which libraries probe seccomp |

**Fix.** Each now has Linux's result. A build carries its own replay library, so a stored one needs `cordon upgrade`.

The comparison has a few results and errors for each call, so other arguments may still differ. It leaves out `sync`, `vfork` by number, and the stand-ins for OpenSSL.

**Tests.** `every_call.c`, which `fidelity.rs` of `cordon-sandbox` runs. `no_imitated_call_lacks_a_comparison` fails if the library answers a call that is not in it.
