"""A sandbox does not start while its user has over 2,048 descriptors in flight anywhere on the machine.

Trigger: another process of the same user has sent 2,500 descriptors that nobody has received.
Control: the same server builds before that.
Expected failure: the build fails with error 109.
"""

import socket

from rig.servers import command_server
from rig.verdict import expect, open_bug

SOURCE = "void do_name(const char *text) { sink = *text; }"


@open_bug("verdict-350", alone=True)
def case():
    command_server("before", SOURCE)
    near, far = socket.socketpair()
    with near, far, open("/dev/null") as null:
        for _ in range(10):
            socket.send_fds(near, [b"x"], [null.fileno()] * 250)
        error = ""
        try:
            command_server("during", SOURCE)
        except AssertionError as failure:
            error = str(failure)
    assert not error or "error 109" in error, error
    expect(not error, "the server builds")
