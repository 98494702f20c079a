"""A sandbox does not start while its user has over 2,048 descriptors in flight anywhere on the machine.

Trigger: another process of the same user has sent 2,500 descriptors that nobody has received.
Control: the same server builds before that.
Expected failure: the build fails with error 109, in the sandbox, or in a supervisor with a shell's usual soft limit.
"""

import resource
import socket

from rig.program import spawn
from rig.servers import command_server
from rig.verdict import expect, fixed_bug

SOURCE = "void do_name(const char *text) { sink = *text; }"
UNPRIVILEGED = ("setpriv", "--bounding-set=-sys_resource,-sys_admin")


@fixed_bug("verdict-350", alone=True)
def case():
    folder = command_server("app", SOURCE)
    (folder / "benign").mkdir()
    (folder / "benign/a").write_text("name ada")
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    near, far = socket.socketpair()
    with near, far, open("/dev/null") as null:
        for _ in range(10):
            socket.send_fds(near, [b"x"], [null.fileno()] * 250)
        for soft in (hard, 1024):
            build = spawn("service", "build", folder, prefix=(*UNPRIVILEGED, "prlimit", f"--nofile={soft}:"))
            failed = build.wait()
            assert not failed or "error 109" in build.said(), build.said()
            expect(not failed, f"the server builds with a soft limit of {soft}")
