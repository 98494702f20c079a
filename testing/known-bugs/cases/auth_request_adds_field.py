"""With `auth-request.conf`, a legitimate request is blocked for a field that only nginx's copy of it has.

Trigger: a request with no body reaches the application with 64 fields, which is the most that `webfront` takes.
Control: one with 63 is served, and one with 65 is blocked, also if one of them is a Content-Length.
Before the fix: the copy has a 65th field, `Content-Length: 0`, and the request gets 403.
"""

import re
import subprocess

from rig.fleet import LabFleet
from rig.program import ROOT, WORK, spawn, wait_for
from rig.proxy import OK, ask, free_port, post, serve_http
from rig.verdict import expect, fixed_bug

# nginx adds the two X-Forwarded fields to those that the client sends.
ADDED = 2


def start_nginx(port, auth, application):
    site = (ROOT / "packaging/nginx/auth-request.conf").read_text()
    site = re.sub(r"ssl_certificate.*", "", site).replace("443 ssl http2", f"127.0.0.1:{port}")
    site = site.replace(":7481", f":{auth}").replace(":8000", f":{application}")
    folders = "".join(f"{kind}_temp_path {kind};" for kind in ("client_body", "proxy", "fastcgi", "scgi", "uwsgi"))
    text = f"user root; daemon off; pid nginx.pid; events {{}} http {{ access_log off; {folders}\n{site} }}"
    (WORK / "nginx.conf").write_text(text)
    subprocess.Popen(["nginx", "-p", WORK, "-c", "nginx.conf", "-e", "nginx.log"])
    wait_for((WORK / "nginx.pid").exists)


def request(fields, has_body=False):
    filler = [b"X-%d: filler" % number for number in range(fields - ADDED - 1 - has_body)]
    return post(b"x", *filler) if has_body else b"\r\n".join([b"GET / HTTP/1.1", b"Host: x", *filler, b"", b""])


@fixed_bug("proxy-15", gates=True, needs=["nginx"])
def case():
    fleet = LabFleet(services=["webfront"])
    fleet.confirm((ROOT / "services/webfront/attack/many-headers/00").read_bytes())
    fleet.settle()
    seen, port, auth = [], free_port(), free_port()
    checker = spawn("auth", "webfront", "--listen", f"127.0.0.1:{auth}", "--fail", "closed", "--api", fleet.hosts[0].api)
    wait_for(lambda: "listening" in checker.said())

    def answer(connection, head, body):
        seen.append(head.count(b"\n") - 1)
        connection.sendall(OK)

    start_nginx(port, auth, serve_http(answer))
    assert ask(port, request(63)) == ask(port, request(64, has_body=True)) == 200 and seen == [63, 64]
    assert ask(port, request(65)) == ask(port, request(65, has_body=True)) == 403
    expect(ask(port, request(64)) == 200, "a request that the application takes is served")
