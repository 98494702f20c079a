# A login that another process reads is missing from the transcript

Ids: user-3. Fixed.

**Found by** an independent trial of servers from Debian.

**How it showed.** With privilege separation, as in vsftpd, no bug after the login was signed.

**Cause.** The record is private to each process. A child inherits its parent's, but nothing goes back.

**Fix.** Before a fork, the recorder maps 256 KB of shared memory for the client that the thread is serving. Each process writes what it reads from that client there, and takes the others' reads into its own record when it next reads that client, or faults. A listener that only closes its copy takes nothing and unmaps the memory, so no later session inherits the plaintext. The server must be compiled again.

Input under TLS, after the first 256 KB, or on a connection that is passed over a socket, is still only in its reader's record.

**Cost.** An armed server maps that memory once for each client that it forks for, and copies that much of the input twice.

**Test.** `recordings/login_in_another_process.py` and `sessions_share_no_input.py` in `testing/known-bugs/cases`.
