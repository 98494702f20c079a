"""With `--fail open`, a client can have its exploit passed unchecked, even if the service sets `block_unchecked`.

Trigger: the confirmed exploit comes with a false `Content-Encoding`.
Control: without that field it gets 403, and so does one that uses up the budget first.
Before the fix: the exploit reaches the server.
"""

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.proxy import ask, post, serve_http, start_proxy
from rig.services import COSTLY, bug, toy
from rig.verdict import expect, fixed_bug, never


@fixed_bug("proxy-7", gates=True)
def case():
    fleet = LabFleet(services=[toy(settings="block_unchecked = true")])
    fleet.confirm(bug(1))
    port = start_proxy(fleet.hosts[0], "http-body", serve_http(), fail="open")
    wait_for(lambda: ask(port, post(bug(1))) == 403)
    wait_for(lambda: ask(port, post(COSTLY + bug(1))) == 403)
    disguised = post(bug(1), b"Content-Encoding: x")
    expect(never(lambda: ask(port, disguised) == 200), "an exploit with a false encoding is stopped")
