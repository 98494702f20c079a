"""While the key folder cannot be read, one call for a reload stops an agent's checks.

Trigger: a read of the override file, here a pipe, hangs as on a frozen disk.
Control: before the call, the proxy refuses a confirmed attack. The call is answered once the read ends.
Before the fix: no check is answered meanwhile, so a proxy with `--fail open` passes the attack.
"""

import os

from rig.fleet import LabFleet
from rig.program import background, wait_for
from rig.proxy import ask, post, serve_http, start_proxy
from rig.services import bug, toy
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("agent-33", gates=True)
def case():
    fleet = LabFleet(services=[toy(settings="block_unchecked = true")])
    fleet.confirm(bug(1))
    host, answers = fleet.split()[1][0], []
    host.restart(api_threads=1)
    port = start_proxy(host, "http-body", serve_http(), fail="open")
    wait_for(lambda: ask(port, post(bug(1))) == 403)
    os.mkfifo(host.keys / "override.toml")
    background(lambda: answers.append(host.call("/v1/reload", b"", timeout=None)[0]))
    with open(host.keys / "override.toml", "wb"):
        expect(eventually(lambda: ask(port, post(bug(1))) == 403), "the proxy still refuses the attack")
    assert wait_for(lambda: answers) == [200]
