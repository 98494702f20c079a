"""A response with an unusual header makes the proxy half-close, so that nginx behind it abandons the response.

Trigger: an application behind nginx sends a field named `X-Size(bytes)`, and pauses in the middle of its body.
Control: nginx alone serves that response whole, and so does the proxy if the field is named `X-Size`.
Before the fix: through the proxy, the body is cut short.
"""

import subprocess
import time

from rig.fleet import LabFleet
from rig.program import WORK
from rig.proxy import ask, free_port, get, serve_http, start_proxy
from rig.verdict import expect, fixed_bug


def application(connection, head, body):
    name = b"X-Size(bytes)" if b"/odd" in head else b"X-Size"
    connection.sendall(b"HTTP/1.1 200 OK\r\n%s: 200000\r\nContent-Length: 200000\r\n\r\n" % name + bytes(100_000))
    time.sleep(2)
    connection.sendall(bytes(100_000))


def start_nginx(upstream):
    port = free_port()
    folders = "".join(f"{kind}_temp_path tmp; " for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    server = f"server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://127.0.0.1:{upstream}; }} }}"
    config = f"master_process off; pid nginx.pid; events {{}} http {{ access_log off; {folders} {server} }}"
    (WORK / "nginx.conf").write_text(config)
    subprocess.run(["/usr/sbin/nginx", "-p", WORK, "-c", "nginx.conf", "-e", "nginx.log"], check=True)
    return port


@fixed_bug("proxy-10", needs=["nginx"])
def case():
    nginx = start_nginx(serve_http(application))
    port = start_proxy(LabFleet().hosts[0], "http", nginx)
    assert ask(nginx, get(b"/odd")) == 200 and ask(port, get(b"/plain")) == 200
    status = ask(port, get(b"/odd"))
    assert status in (200, "IncompleteRead"), status
    expect(status == 200, "a response with an unusual header comes whole")
