"""nginx as it runs in production: with TLS, four workers, a back end, an access log and uploads."""
import re
import sys
from pathlib import Path

import identity
import prepare
from clients import Exchanges

plain = prepare.load(prepare.HERE / "nginx/recipe.py")

PACKAGES = ["nginx"]
AUTHORS = ["../nginx", "../nginx/independent", "."]
PROTECTED_TOOLS, PROGRAM, ARGUMENTS = plain.PROTECTED_TOOLS, plain.PROGRAM, plain.ARGUMENTS
PROTECTED_BUILD = plain.PROTECTED_BUILD.replace("./configure", "./configure --with-http_dav_module")
SETTINGS, SANITIZER_FLAGS, PROBE, EVASIONS = plain.SETTINGS, plain.SANITIZER_FLAGS, plain.PROBE, plain.EVASIONS
TRANSPORT = "tls"
PORT = 8443
BACK_END = [sys.executable, Path(__file__).with_name("back_end.py")]
BACK_END_ADDRESS = "127.0.0.2"
UPLOADS = "location /uploads/ { root .; dav_methods PUT; }\n    "


def configure(example: prepare.Example, root: Path, port: int) -> None:
    plain.configure(example, root, port)
    identity.write(example.work, root)
    (root / "uploads").mkdir()
    # Under root, the workers run as nobody.
    (root / "uploads").chmod(0o777)
    (root / "uploads/index.html").write_text("Uploads\n")
    changes = [
        ("nginx.conf", "master_process off;", "worker_processes 4;"),
        ("nginx.conf", "worker_connections 256;", "worker_connections 512;"),
        ("nginx.conf", "access_log /dev/null", "access_log access.log"),
        ("nginx.conf", "http {", f"http {{ ssl_certificate {identity.FILE}; ssl_certificate_key {identity.FILE};"),
        ("nginx.conf", "http {", "http { ssl_protocols TLSv1.2 TLSv1.3; ssl_session_cache shared:sessions:1m;"),
        ("sites.conf", f":{port};", f":{port} ssl;"),
        ("sites.conf", "unix:/nonexistent/app.sock", f"{BACK_END_ADDRESS}:{port}"),
        ("sites.conf", "location /old/", UPLOADS + "location /old/"),
    ]
    for file, old, new in changes:
        (root / file).write_text((root / file).read_text().replace(old, new))


def back_ends_reply(request: bytes) -> bytes | None:
    """What back_end.py answers to a login. A fault in handling it needs this reply in its transcript."""
    login = re.match(rb"GET (/api/login\?(\S*)) ", request)
    if not login:
        return None
    return b"HTTP/1.0 302 Found\r\nLocation: /%s\r\nContent-Length: %d\r\n\r\n%s" % (login[2], len(login[1]), login[1])


def bystander(example: prepare.Example, name: str) -> Exchanges:
    """Among the plain recipe's requests, it calls the back end, and reads back what it has uploaded."""
    head = "HTTP/1.1\r\nHost: site0.example\r\n"
    for count, exchange in enumerate(plain.bystander(example, name)):
        yield exchange
        if count % 10 == 0:
            text = f"{name}-{count}."
            yield f"GET /api/{text} {head}\r\n".encode(), text.encode(), rb"HTTP/1.1 200 .*"
            put = f"PUT /uploads/{name} {head}Content-Length: {len(text)}\r\n\r\n{text}"
            yield put.encode(), b"\r\n\r\n", rb"HTTP/1.1 20[14] .*"
            yield f"GET /uploads/{name} {head}\r\n".encode(), text.encode(), rb"HTTP/1.1 200 .*"
