"""Dovecot's IMAP over TLS. `imap-login` takes each client, and hands it to `imap` once it has logged in.

Both are enrolled. In the sandbox, `imap` starts as a throwaway user's, so its evidence has no login at all.
"""
import itertools
import shutil
from pathlib import Path
from typing import Any

import identity
import prepare
import servers
from clients import Exchanges
from protected import Protected

wire = prepare.load(Path(__file__).with_name("inputs.py"))

PACKAGES = ["dovecot"]
PROTECTED_TOOLS = ["automake", "bison", "flex", "gettext", "libssl-dev", "libtool", "pkg-config"]
PROTECTED_BUILD = r"""
case $CC in *-fsanitize=*) ;; *) CC="$CC -fcordon-end-workers=now" ;; esac
autoreconf -fi
./configure --prefix=$PWD/installed --with-ssl=openssl --disable-static --disable-hardening \
    --without-{bzlib,docs,icu,libcap,libunwind,lz4,lzma,pam,sodium,stemmer,systemd,textcat,zlib,zstd} CFLAGS=-O2
make dovecot-version.h
for part in lib-test lib lib-{settings,auth,dns,master,charset,ssl-iostream,dcrypt,dict,sasl,old-stats,http,fs,mail} \
    lib-{program-client,smtp,imap,imap-storage,oauth2,dict-extra,dovecot,imap-client,imap-urlauth,compression,index} \
    lib-{storage,sql,otp} anvil auth master login-common imap-login imap log config stats; do
    make -j$JOBS -C src/$part install noinst_PROGRAMS=
done
# The master insists on these, and never starts them.
for unused in aggregator dict director dns-client doveadm-server imap-{hibernate,urlauth{,-login,-worker}} \
    indexer{,-worker} ipc old-stats replicator script; do
    cp /bin/false installed/libexec/dovecot/$unused
done
rm -r installed/include
find installed -name '*.la' -delete
"""
INSTALLED = "sbin/dovecot"
WORKERS = ["libexec/dovecot/imap-login", "libexec/dovecot/imap"]
ARGUMENTS = ["-F", "-c", "dovecot.conf"]
SETTINGS = {"max_request_bytes": 65536}
TRANSPORT = "tls"
PORT = 9930
PROBE = b"a NOOP\r\n"
EVASIONS = [b"e NOOP\r\n"]
LINGER_S, BYSTANDERS_GAP_S, BENIGN_REQUESTS = 5, 0.05, 10
SECRETS = [wire.USER, wire.PASSWORD]
CONFIGURATION = f"""\
protocols = imap
listen = 127.0.0.1
base_dir = ROOT/run
state_dir = ROOT/run
libexec_dir = ROOT/programs/libexec/dovecot
log_path = /dev/stderr
import_environment = ASAN_OPTIONS
default_login_user = nobody
default_internal_user = www-data
default_internal_group = www-data
default_vsz_limit = 0
auth_failure_delay = 0
mail_max_userip_connections = 0
ssl_cert = <ROOT/{identity.FILE}
ssl_key = <ROOT/{identity.FILE}
mail_location = maildir:ROOT/mail/%u
service imap-login {{
  chroot =
  inet_listener imap {{
    port = 0
  }}
  inet_listener imaps {{
    port = PORT
  }}
}}
service anvil {{
  chroot =
  unix_listener anvil-auth-penalty {{
    mode = 0
  }}
}}
service stats {{
  chroot =
  unix_listener stats-writer {{
    mode = 0666
  }}
}}
passdb {{
  driver = passwd-file
  args = ROOT/users
}}
userdb {{
  driver = static
  args = uid=1000 gid=1000 home=ROOT/mail/%u
}}
"""


def configure(example: prepare.Example, root: Path, port: int) -> None:
    identity.make(root)
    (root / "mail").mkdir()
    (root / "mail").chmod(0o777)
    (root / "users").write_bytes(b"%s:{PLAIN}%s\n" % (wire.USER, wire.PASSWORD))
    (root / "dovecot.conf").write_text(CONFIGURATION.replace("ROOT", str(root)).replace("PORT", str(port)))


def rehearse(example: Protected) -> dict[str, Any]:
    """The descriptors are those that `cordon service watch` prints."""
    servers.rehearse(example, wire.stranger(b"throwaway"))
    service, libraries = example.service, example.work / "protected-sources/installed/lib/dovecot"
    for live in "users", "dovecot.conf":
        (service / live).unlink()
    # The programs load their libraries from where they were installed.
    (service / "modules").mkdir()
    (service / "login").mkdir()
    shutil.copy(libraries / "libssl_iostream_openssl.so", service / "modules")
    shutil.rmtree(service / "lib")
    of_login = {
        "DOVECOT_CHILD_PROCESS": "1", "SERVICE_NAME": "imap-login", "GENERATION": "1",
        "CLIENT_LIMIT": "1", "PROCESS_LIMIT": "100", "PROCESS_MIN_AVAIL": "0", "SERVICE_COUNT": "1",
        "RESTRICT_SETUID": "65534", "RESTRICT_SETGID": "65534",
        "SOCKET_COUNT": "1", "SOCKET0_SETTINGS": "imaps\tssl", "STATS_WRITER_SOCKET_PATH": "/run/stats-writer",
    }
    of_imap = {
        "DOVECONF_ENV": "1", "USER": "throwaway", "HOME": "/home", "MAIL_LOCATION": "maildir:/home",
        "STATS_WRITER_SOCKET_PATH": "", "LOG_PATH": "/dev/stderr", "SSL": "no", "MAIL_UID": "1000", "MAIL_GID": "1000",
    }
    descriptors = {3: "pipe out", 5: "pipe out", 6: "pipe out", 7: f"listener 127.0.0.1:{PORT}, nonblocking"}
    login = {"root": True, "descriptors": descriptors, "environment": of_login, "back_ends": "imap-login.back-ends"}
    session = {"descriptors": {0: "client unix", 1: "client unix"}, "environment": of_imap}
    return {
        "command": [f"./{WORKERS[0]}"],
        "worker": login,
        "programs": [{"command": [f"./{WORKERS[1]}"], "worker": session}],
        "files": {str(libraries): "modules", "/home": "mail"},
        # The configuration has the rehearsal's key, and Dovecot links a key for its tests into its library.
        "throwaway_keys": ["imap-login.back-ends", str(libraries / "libdovecot.so.0")],
    }


def bystander(example: prepare.Example, name: str) -> Exchanges:
    yield wire.LOGIN, b"Logged in\r\n", rb"\* OK .*a OK .*"
    for count in itertools.count():
        yield b"n%d STATUS INBOX (MESSAGES)\r\n" % count, b"secs).\r\n", rb"\* STATUS INBOX .*n%d OK .*" % count
