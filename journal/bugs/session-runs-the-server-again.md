# A server that no replay can serve is built, and called protected

Ids: verdict-260. Fixed.

**Found by** an independent trial of servers from Debian.

**How it showed.** Dropbear was built with no warning, and `cordon status` called it protected until its first attack was `unreproduced`.

**Cause.** Each of its sessions begins with `fexecve` of the server itself. The sandbox runs no other program, so every replay ended before its first read. `build` named a refused call only if a benign sample met one.

**Fix.** `build` connects to each port, and refuses the server if a refused call keeps all of them from reading. It names the call. Running the program again would not have saved Dropbear, whose [session keys no replay has](key-from-the-process.md).

OpenSMTPD's refusal stays for the same reason: each of its six processes is a new run of the program, and the replay library's files, sockets and clock do not outlast an `exec`.

**Test.** `sandbox/session_runs_the_server_again.py` in `testing/known-bugs/cases`.
