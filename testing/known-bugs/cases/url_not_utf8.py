"""The proxy refuses a well-framed request if its URL holds a byte that is not UTF-8.

Trigger: a query in Latin-1, with no signature in force and `--fail open`.
Control: the server takes that query directly, and the proxy passes the same word in UTF-8.
Before the fix: the proxy answers 400.
"""

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.proxy import ask, get, serve_http, start_proxy
from rig.verdict import expect, fixed_bug


@fixed_bug("proxy-12", gates=True)
def case():
    upstream = serve_http()
    port = start_proxy(LabFleet().hosts[0], "http", upstream, fail="open")
    utf8, latin1 = (get("/search?q=café".encode(encoding)) for encoding in ("utf-8", "latin-1"))
    wait_for(lambda: ask(port, utf8) == 200)
    assert ask(upstream, latin1) == 200
    status = wait_for(lambda: (answer := ask(port, latin1)) in (200, 400) and answer)
    expect(status == 200, "a URL in Latin-1 is served")
