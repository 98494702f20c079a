# Thirty untried servers

An independent tester took twenty servers from Debian 12 through the manual, at commit 8c539b8b. Eleven worked at the first try, and fifteen with workarounds.
Each had one planted overrun, started as root with its usual option for changing user, and ran on a lab fleet of seven hosts.

| First try | Servers | Cause |
|---|---|---|
| Signed, and a variant dropped | beanstalkd, lighttpd without TLS, mini_httpd, Mosquitto, ngIRCd, NSD, nutcracker, rsync, Tinyproxy, Unbound | |
| The same, by luck | stunnel | The write passed, and a later read was signed (user-1) |
| Did not compile | rbldnsd, tftp-hpa | user-8 |
| Did not start in the sandbox | chrony, OpenSMTPD, PgBouncer, ProFTPD | user-4 |
| Served nobody | vsftpd, Pure-FTPd | user-2 |
| Got no signature | Dropbear | Probably verdict-6 |

`cordon status` called Pure-FTPd and Dropbear protected. Once PgBouncer started, its first legitimate client got a signature that ended every server (user-5).

The trial was [partly repeated at 35448d4e](testing-after-35448d4e.md).

## The second trial

Another independent tester, a model, repeated the twenty with new planted bugs, and added ten.

**Method.** Each server is Debian's source, unchanged but for four planted bugs, behind the login where there is one. It runs in a network namespace, beside a fleet of seven hosts, with no benign samples and no hook. All start as root, except ZNC.
A short session is compared with gcc's build when dormant, armed and detecting. Each bug is sent to a detector. Then eight variants go to another server, beside three legitimate clients.
"ok" means signed, 8 of 8 blocked and unanswered, no process ended, and no legitimate request failed. "Ended" counts ended processes. Legitimate clients suffered only where a cell says "harmed" or "server died". No supervisor restarted a server during a bug's variants.
A server *works* if all four bugs are signed, all variants are blocked, and no legitimate request fails. Each row is one run on a loaded machine.

### The twenty, with commit 80039de1

**18 work, and 2 are refused at the build.** 16 of the 18 also answer no variant: tftp-hpa answers them (K4), and NSD answered one (user-281). Five lose a process to the null pointer (in NSD, a worker that all clients share), and no legitimate request failed for that.
Dropbear is told that it "needs another program". OpenSMTPD's refusal prints its failed `execvp`.
**But vsftpd and ProFTPD fail the harder trial**, and are called protected until that attack. Counting it, 16 work.

| Server | Builds | Serves as plain | False signatures | Stack | Heap | Global | Null | Legitimate requests |
|---|---|---|---|---|---|---|---|---|
| beanstalkd | yes | yes | 0 | ok | ok | ok | ok | 3824 |
| mini-httpd | yes | yes | 0 | ok | ok | ok | 7 ended | 2793 |
| vsftpd | yes | yes | 0 | ok | ok | ok | ok | 3945 |
| rbldnsd | yes | yes | 0 | ok | ok | ok | ok | 10218 |
| tftp-hpa | yes | yes | 0 | 8 answered | 8 answered | 8 answered | 8 ended | 3902 |
| chrony | yes | yes | 0 | ok | ok | ok | ok | 10303 |
| pure-ftpd | yes | yes | 0 | ok | ok | ok | ok | 289 |
| pgbouncer | yes | yes | 0 | ok | ok | ok | ok | 3910 |
| dropbear | **refused** |  |  |  |  |  |  |  |
| proftpd | yes | yes | 0 | ok | ok | ok | 8 ended | 5981 |
| opensmtpd | **refused** |  |  |  |  |  |  |  |
| ngircd | yes | yes | 0 | ok | ok | ok | ok | 4033 |
| mosquitto | yes | yes | 0 | ok | ok | ok | ok | 4021 |
| tinyproxy | yes | yes | 0 | ok | ok | ok | ok | 2884 |
| stunnel | yes | yes | 0 | ok | ok | ok | ok | 3942 |
| nutcracker | yes | yes | 0 | ok | ok | ok | ok | 2135 |
| rsync | yes | yes | 0 | ok | ok | ok | 5 ended, signed after 16 s | 194 |
| lighttpd | yes | yes | 0 | ok | ok | ok | ok | 3866 |
| nsd | yes | yes | 0 | ok | 1 answered | ok | 8 ended | 10039 |
| unbound | yes | yes | 0 | ok | ok | ok | ok | 10280 |

An earlier run with 6f83a4fd gave the same, but for rsync: the rig then waited about 20 s, and scored its null pointer unsigned while the status said protected. In seven later runs with it or a later commit, that took 10 to 21 s (one was not timed). Its overruns take 3 s.

### Ten that had no result before: the first try, with commit 6f83a4fd

The first four are C++. None is named in the journal or the documents. An earlier tester compiled Icecast, but never ran it under Cordon.

**The first score is 2 of 10** (apt-cacher-ng and dictd). **With two mistakes in the rig mended, and the same program, it is 4 of 10.**
The other six get every bug signed, and no overrun harms another client. But one variant of the null pointer kills five of them, and Apache's ended workers drop other clients. Four of the six also answer overruns.

| Server | Builds | Serves as plain | False signatures | Stack | Heap | Global | Null | Legitimate requests |
|---|---|---|---|---|---|---|---|---|
| apt-cacher-ng | yes | yes | 0 | ok | ok | ok | ok | 595 |
| znc | yes | yes | 0 | **unsigned**, gap shown | **unsigned**, gap shown |  |  | 0 |
| nzbget | **refused** |  |  |  |  |  |  |  |
| e2guardian | yes | yes | 0 | ok | ok | ok | 1 ended, **server died** | 1894 |
| apache2 | yes | yes | 0 | 8 answered | 8 answered | 8 answered | 8 ended, **14 harmed** | 2915 |
| coturn | yes | yes | 0 | ok | ok | ok | 1 ended, **server died** | 7223 |
| icecast | yes | yes | 0 | 3 answered | 3 answered | 5 answered | 1 ended, **server died** | 1669 |
| dictd | yes | yes | 0 | ok | ok | ok | 8 ended | 1450 |
| atftpd | yes | yes | 0 | 8 answered | 8 answered | 8 answered | 1 ended, **server died** | 2313 |
| pen | yes | yes | 0 | 8 answered | 8 answered | 8 answered | 1 ended, **server died** | 2919 |

| Server | Cause | Small case |
|---|---|---|
| ZNC | The rig's: it runs as `nobody`, who could not open the lab's sockets. `cordon run` printed nothing, and the status showed a gap | None needed |
| NZBGet | The rig's: with no news server, one of its threads never waits, so the build timed out | None needed |
| e2guardian | `memccpy` commits the request (seen in gdb) | user-280 |
| coturn | `CMSG_NXTHDR` commits it, and then libevent (gdb) | user-280, for the first |
| Icecast | Spin locks and `pthread_rwlock_init` commit it (gdb) | Like user-280; not reduced by itself |
| Apache | Probably undo-12, since the system's APR reads for it | Not confirmed |
| atftpd | It makes library calls, among them logging, between the read and the bug (gdb) | A documented limit; not reduced |
| pen | The bug landed after the request is forwarded, which cannot be undone | A documented limit; not reduced |

#### The ten again, with commit 80039de1 and the mended rig: 4 of 10

| Server | Builds | Serves as plain | False signatures | Stack | Heap | Global | Null | Legitimate requests |
|---|---|---|---|---|---|---|---|---|
| apt-cacher-ng | yes | yes | 0 | ok | ok | ok | ok | 604 |
| znc | yes | yes | 0 | ok | ok | ok | ok | 3936 |
| nzbget | yes | yes | 0 | ok | ok | ok | ok | 3477 |
| e2guardian | yes | yes | 0 | ok | ok | ok | 1 ended, **server died** | 2058 |
| apache2 | yes | yes | 0 | 8 answered | 8 answered | 8 answered | 8 ended, **11 harmed** | 3094 |
| coturn | yes | yes | 0 | ok | ok | ok | 1 ended, **server died** | 7618 |
| icecast | yes | yes | 0 | 4 answered | 2 answered | 1 answered | 1 ended, **server died** | 2500 |
| dictd | yes | yes | 0 | ok | ok | ok | 8 ended | 1571 |
| atftpd | yes | yes | 0 | 8 answered | 8 answered | 8 answered | 1 ended, **server died** | 2830 |
| pen | yes | yes | 0 | 8 answered | 8 answered | 8 answered | 1 ended, **server died** | 2924 |

### The harder trial, with commit 6f83a4fd

Servers that reload get SIGHUP first. The detector has a busy legitimate client, and the attack comes at the end of an ordinary session (except for beanstalkd, Mosquitto and ngIRCd). Only the stack and the heap were attacked.
26 of the 28 that build did as above, and no legitimate request failed at a detector. **vsftpd and ProFTPD got no signature** (user-282, user-283). The session's passive transfers alone cause that, and it is the same with 80039de1.
