# A stock binary starts unprotected, and one command rebuilds a package

`cordon run` starts a program that it cannot protect, and the status shows a gap. `cordon wrap` runs a build with Cordon's compilers under gcc's names. Both come from a trial with nine of Debian's servers.

## The problem

`cordon run` refused a stock binary, so a routine security update would have stopped `sshd` on every host. And `CC="cordon cc" dpkg-buildpackage` silently used gcc, in three of three packages. Two then failed in `dh_dwz`.

## Starting a stock binary

| Option | Verdict |
|---|---|
| Start the usual sidecar, as after an `exec` into a stock binary | Not built. A runtime of another version would be handed a table that it misreads. With no signature yet, its enrolled build would count as armed |
| Only warn | No operator reads each host's log, and the status would go on saying "protected" |
| **Give it no table, and have a small process tell the agent of a server with no build** | Chosen. It needs no new message, so an agent of 0.3.0 should show the gap too |

That process ends with the server's last process. The first version followed the first process, and a pipe that it inherited. A tester showed that a daemon which closes its descriptors and then forks, as daemon(7) tells it to, escapes both, so the status said "protected".
Following the executable would miss scripts and count unrelated copies, and many daemons overwrite their environment with a title. So the server now gets a unique soft limit on file locks. Linux ignores that limit, every descendant inherits it, and any user can read it in `/proc`.
The small process has no standby, so SIGKILL for it ends the gap early.

## Rebuilding a package

| Option | Verdict |
|---|---|
| A debhelper add-on | Not built. It reaches only rules that use `dh` and obey `CC` |
| **Stand-ins for the compilers on `PATH`** | Chosen. It works for any build, and can tell whether any was called |

The first version left `-Werror` alone, on the guess that few packages use it. The first package that was tried, memcached 1.6.18, failed on a warning that only clang gives. So the stand-ins now add `-Wno-error`, except in `configure`'s probes. memcached then built unchanged, without its test suite, in 4.9 CPU minutes, and `cordon run --protected-only` accepted it. No other real package has been tried. At ecf1c936 the manual's command also built it with its test suite, which passed, and `cordon service build` packed the result.
The stand-ins were first in a temporary folder, and none was named `gcc-12`. A tester found that CMake saved their path, so that `cordon wrap make` failed after `cordon wrap cmake`, and any user could then have put a program there. They are now in the user's cache.
A build that calls `/usr/bin/gcc` or `clang` goes past the stand-ins. `cordon wrap` notices that only if it called none, and `cordon service build` only if that compiler also linked the program.
