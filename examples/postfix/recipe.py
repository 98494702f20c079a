"""Postfix, whose master starts `smtpd` for its clients. That passes mail to `cleanup`, and both are enrolled."""
import random
import shutil
from pathlib import Path
from typing import Any

import identity
import prepare
import servers
import smtp
from protected import Protected

PACKAGES = ["postfix"]
PROTECTED_TOOLS = ["libssl-dev", "m4"]
PROTECTED_BUILD = r"""
# Postfix saves a message before it acknowledges it, and its master replaces a worker that ends.
case $CC in *-fsanitize=*) ;; *) CC="$CC -fcordon-end-workers=now" ;; esac
sed -i 's/^ *Linux.\[3456.*SYSTYPE=.*/Linux.*) SYSTYPE=LINUX6/' makedefs
make makefiles CC="$CC" CCARGS='-DUSE_TLS -DNO_DB -DNO_EAI -DNO_NIS -DNO_PCRE -w' \
    AUXLIBS='-lssl -lcrypto' OPT=-O2 DEBUG=
make -j$JOBS
mkdir installed
cp libexec/{anvil,bounce,cleanup,discard,master,postlogd,proxymap,qmgr,smtpd,tlsmgr,trivial-rewrite} installed
"""
INSTALLED = "master"
WORKERS = ["smtpd", "cleanup"]
ARGUMENTS = ["-c", "ROOT", "-s"]
SETTINGS = {"max_request_bytes": 65536}
TRANSPORT = "starttls"
PORT = 2525
PROBE = b"NOOP\r\n"
EVASIONS = [b"NOOP\r\n"]
LINGER_S, BYSTANDERS_GAP_S, BENIGN_REQUESTS = 5, 0.05, 10
CONFIGURATION = f"""\
compatibility_level = 3.6
myhostname = mail.example
inet_protocols = ipv4
mail_owner = www-data
setgid_group = mail
daemon_directory = ROOT/programs
queue_directory = ROOT/spool
data_directory = ROOT/data
maillog_file = /dev/stdout
import_environment = MAIL_CONFIG=ROOT ASAN_OPTIONS
alias_maps =
local_recipient_maps = proxy:static:yes
local_transport = discard
service_throttle_time = 1s
smtpd_peername_lookup = no
smtpd_tls_security_level = may
smtpd_tls_chain_files = ROOT/{identity.FILE}
"""
SERVICES = """\
127.0.0.1:PORT inet n - n - - smtpd
cleanup unix n - n - 0 cleanup
qmgr unix n - n 300 1 qmgr
tlsmgr unix - - n - 1 tlsmgr
rewrite unix - - n - - trivial-rewrite
bounce unix - - n - 0 bounce
defer unix - - n - 0 bounce
proxymap unix - - n - - proxymap
discard unix - - n - - discard
anvil unix - - n - 1 anvil
postlog unix-dgram n - n - 1 postlogd
"""
QUEUES = ["active", "bounce", "defer", "deferred", "hold", "incoming", "pid", "private", "public"]
bystander = smtp.bystander


def configure(example: prepare.Example, root: Path, port: int) -> None:
    identity.make(root)
    for folder in "data", *(f"spool/{queue}" for queue in QUEUES):
        (root / folder).mkdir(parents=True)
        shutil.chown(root / folder, "www-data")
    (root / "main.cf").write_text(CONFIGURATION.replace("ROOT", str(root)))
    (root / "master.cf").write_text(SERVICES.replace("PORT", str(port)))


def rehearse(example: Protected) -> dict[str, Any]:
    """The descriptors are those that `cordon service watch` prints."""
    servers.rehearse(example, [*smtp.mail(random.Random(0), b"Subject: rehearsal"), b"QUIT\r\n"])
    (example.service / "group").write_text("root:x:0:\nmail:x:8:\nwww-data:x:33:\nnogroup:x:65534:\n")

    def worker(name: str, listener: str) -> dict[str, Any]:
        descriptors = {3: "pipe in, nonblocking", 4: "pipe out, nonblocking", 5: "socket",
                       6: f"listener {listener}, nonblocking"}
        variables = {"MAIL_CONFIG": str(example.service)}
        return {"root": True, "descriptors": descriptors, "environment": variables, "back_ends": f"{name}.back-ends"}

    # A replay may begin at a much later date, which must not look like idleness.
    patient = ["-u", "-i", "10000d"]
    return {
        "command": ["./smtpd", "-n", "smtp", "-t", "inet", *patient],
        "worker": worker("smtpd", f"127.0.0.1:{PORT}"),
        "programs": [{"command": ["./cleanup", "-z", "-t", "unix", *patient], "worker": worker("cleanup", "unix")}],
        "files": {"/etc/group": "group"},
    }
