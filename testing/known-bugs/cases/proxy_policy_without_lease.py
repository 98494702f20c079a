"""With `--fail closed`, a compressed body passes while the service has no signature, but only if the host can know that.

Trigger: the host is cut off, and later restarts alone.
Control: while the host is ready, the compressed body passes.
Without the lease: a host that is cut off goes on saying that there is no signature.
"""

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.proxy import ask, post, serve_http, start_proxy
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("proxy-7", "outside-2", gates=True)
def case():
    members, (host, *others) = LabFleet().split()
    port = start_proxy(host, "http-body", serve_http())
    compressed = post(b"abc", b"Content-Encoding: gzip")
    wait_for(lambda: ask(port, compressed) == 200)
    for other in members + others:
        other.kill()
    is_isolated = eventually(lambda: host.call("/v1/services/fresh/unchecked")[1].get("reason") == "isolated")
    expect(is_isolated and ask(port, compressed) == 503, "a host that is cut off does not pass it")
    host.kill()
    host.start()
    wait_for(host.status)
    expect(ask(port, compressed) == 503, "a host that is catching up does not pass it")
