# Twenty untried servers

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
