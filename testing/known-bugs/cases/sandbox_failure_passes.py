"""With `--fail open` and `block_unchecked`, a client can pass an exploit by making the sandbox fail.

Trigger: the agent cannot map the stack of 1 GiB that a deep recursion needs, as on a small machine. The request recurses
deeply, though far less than would overflow the server's stack, and then trips a confirmed bug.
Control: with enough memory it gets 403. Without, a shallow exploit still gets 403, and a harmless request is served.
Before the fix: the agent says that it is catching up, and the exploit reaches the server.
"""

import resource

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.proxy import ask, post, serve_http, start_proxy
from rig.services import command_service
from rig.verdict import eventually, expect, fixed_bug

SOURCE = r"""
static int depth(const char *s) { return *s == '(' ? depth(s + 1) * 3 + sink : 0; }
static void do_NAME(char *s) { char name[8]; sink = depth(s); sink = *strcpy(name, s + strspn(s, "(")); } /* A planted bug. */
"""
HARMLESS, SHALLOW, DEEP = b"NAME x", b"NAME " + b"x" * 40, b"NAME " + b"(" * 20_000 + b"x" * 40


@fixed_bug("agent-23")
def case():
    fleet = LabFleet(services=[command_service("nested", SOURCE, settings="block_unchecked = true")])
    fleet.confirm(SHALLOW)
    host = fleet.split()[1][0]
    port = start_proxy(host, "http-body", serve_http(), fail="open")
    wait_for(lambda: host.check(DEEP).get("entry") and ask(port, post(DEEP)) == 403)
    limit = int(host.memory_megabytes("VmData") + 700) << 20
    resource.prlimit(host.pid, resource.RLIMIT_DATA, (limit, limit))
    wait_for(lambda: host.check(SHALLOW).get("entry") and ask(port, post(HARMLESS)) == 200)
    assert "entry" not in host.check(DEEP)
    expect(host.check(DEEP).get("verdict") == "block", "the guard blocks what its sandbox fails on")
    expect(eventually(lambda: ask(port, post(DEEP)) == 403), "the exploit does not reach the server")
