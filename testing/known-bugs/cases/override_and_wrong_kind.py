"""A proxy that fails closed refuses every request in spite of an override, if it does not fit its service.

Trigger: the proxy's `--request` is not the service's, or it checks sessions for a service that has none, or it names no service.
An upgrade can bring the first two about. The host then gets an override, or the service is set to observe.
Control: each proxy refuses while the guard enforces, and a proxy that fits serves.
Before the fix: they go on refusing.
"""

from rig.fleet import LabFleet
from rig.program import cordon, wait_for
from rig.proxy import ask, post, serve_http, start_proxy
from rig.services import bug, toy
from rig.verdict import eventually, expect, fixed_bug

HARMLESS = post(bug(1, slot=3))


@fixed_bug("agent-24", gates=True)
def case():
    fleet = LabFleet(services=[toy(settings='request = "http-body"')])
    host, server = fleet.split()[1][0], serve_http()
    fitting, other_kind, session = (start_proxy(host, kind, server) for kind in ("http-body", "http", "session"))
    unknown = start_proxy(host, "http-body", server, service="other")

    def serves(*ports):
        return all(ask(port, HARMLESS) == 200 for port in ports)

    wait_for(lambda: serves(fitting) and not any(serves(port) for port in (other_kind, session, unknown)))
    cordon("override", "--config", host.config, "--everything")
    for port, name in ((other_kind, "another kind"), (session, "sessions"), (unknown, "an unknown service")):
        expect(eventually(lambda port=port: serves(port)), f"with an override, a proxy for {name} serves")
    cordon("override", "--config", host.config, "--clear")
    wait_for(lambda: not serves(other_kind))
    fleet.command("observe", "toy", "on")
    expect(eventually(lambda: serves(other_kind, session)), "so it does while the service only observes")
