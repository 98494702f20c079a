# Any signature killed every server with a seccomp allow-list

Ids: cc-19. Fixed.

An independent test of the compiler and the checks found it. After one attack on another host, legitimate requests killed five of five such servers with SIGSYS.

**Cause.** Armed code makes system calls that the program does not, such as `recvfrom` for `read`.

**Fix.** The runtime wraps `prctl` and `syscall`, and puts rules that allow its own calls ahead of the program's filter. `checks/confinement.c` lists them. The filter is that much wider, even while dormant, since it cannot be widened later. None of the calls opens anything, starts a process or makes memory executable. A filter that is installed before the program starts, as by systemd, must allow them itself. Allowing calls by their address would be narrower, but the runtime makes them through the C library.

**Test.** The two `a_filter_` cases in `crates/native/compiler/tests/programs/confined.c`.
