"""A host that is catching up excuses a proxy that does not fit its service, by a mode that the fleet has since changed.

Trigger: a service only observes when the host stops, and is then enforced. The host starts again, and can reach nobody.
Control: the proxy serves while the service only observes. After the restart, a proxy that fits refuses the exploit.
Before the fix: the other proxy passes it, in spite of `--fail closed`.
"""

import signal

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.proxy import ask, post, serve_http, start_proxy
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug, never


@fixed_bug("agent-32", gates=True)
def case():
    fleet = LabFleet(services=[toy(settings='request = "http-body"')])
    fleet.confirm(bug(1))
    host, server, exploit = fleet.split()[1][0], serve_http(), post(bug(1))
    fitting, other_kind = (start_proxy(host, kind, server) for kind in ("http-body", "http"))
    fleet.command("observe", "toy", "on")
    wait_for(lambda: ask(other_kind, exploit) == 200)
    host.stop()
    fleet.command("observe", "toy", "off")
    for other in fleet.running():
        other.signal(signal.SIGSTOP)
    host.start()
    wait_for(lambda: host.call("/v1/services/toy/check?request=http", b"x")[1].get("status") == "wrong_kind")
    assert ask(fitting, exploit) != 200
    expect(never(lambda: ask(other_kind, exploit) == 200), "the proxy refuses, as `--fail closed` says")
