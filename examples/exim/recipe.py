"""Exim with GnuTLS, as Debian builds it. It forks for each client, offers STARTTLS, and queues what it receives."""
from pathlib import Path

import identity
import prepare
import smtp

PACKAGES = ["exim4"]
PROTECTED_TOOLS = ["libdb-dev", "libgnutls28-dev", "libpcre2-dev", "pkg-config"]
PROTECTED_BUILD = r"""
# Exim saves a message before it acknowledges it, and each client has a process of its own.
case $CC in *-fsanitize=*) ;; *) CC="$CC -fcordon-end-workers=now" ;; esac
mkdir -p Local
sed 's/^EXIM_USER=.*/EXIM_USER=ref:www-data/; s/^SUPPORT_DANE=/#&/; s/^EXIM_MONITOR=/#&/' src/EDITME >Local/Makefile
printf '%s\n' USE_GNUTLS=yes USE_GNUTLS_PC=gnutls "CC=$CC" 'CFLAGS=-O2 -w -fno-strict-aliasing' >>Local/Makefile
make -j$JOBS build=here
"""
# After a handshake, Exim measures a string in its pool that has no end unless fresh memory is zeros.
SANITIZER_OPTIONS = ["max_malloc_fill_size=0"]
PROGRAM = "build-here/exim"
ARGUMENTS = ["-C", "exim.conf", "-bdf"]
SETTINGS = {"max_request_bytes": 65536}
TRANSPORT = "starttls"
PORT = 2525
PROBE = b"NOOP\r\n"
EVASIONS = [b"NOOP\r\n"]
# A benign sample is sent at once and without TLS, so Exim must not insist on a turn for each command.
CONFIGURATION = f"""\
primary_hostname = mail.example
spool_directory = ROOT/spool
log_file_path = ROOT/spool/%s.log
tls_certificate = ROOT/{identity.FILE}
local_interfaces = 127.0.0.1
daemon_smtp_ports = PORT
keep_environment =
queue_only = true
smtp_accept_max = 0
smtp_accept_max_nonmail = 1000000
smtp_connect_backlog = 500
smtp_enforce_sync = false
notifier_socket =
acl_smtp_rcpt = accept
"""
bystander = smtp.bystander


def configure(example: prepare.Example, root: Path, port: int) -> None:
    identity.make(root)
    # Under root, Exim runs as another user.
    (root / identity.FILE).chmod(0o644)
    (root / "spool").mkdir()
    (root / "spool").chmod(0o777)
    (root / "spool/README").write_text("Exim's queue and logs\n")
    (root / "exim.conf").write_text(CONFIGURATION.replace("ROOT", str(root)).replace("PORT", str(port)))
