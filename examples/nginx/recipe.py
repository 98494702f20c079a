"""nginx with its usual HTTP modules and PCRE2, as a shared host runs it."""
import itertools
import re
from pathlib import Path

FOLDER = Path(__file__).parent
PACKAGES = ["nginx"]
# nginx's own switch, which takes every block of a pool from malloc so that AddressSanitizer can see it.
SANITIZER_FLAGS = "-DNGX_DEBUG_PALLOC=1"
SETTINGS = {
    "max_request_bytes": 65536,
    "allocators": [{"function": name, "size": 2, "uninitialised": name != "ngx_pcalloc"}
                   for name in ["ngx_palloc", "ngx_pnalloc", "ngx_pcalloc"]],
}
PORT = 8080
PROBE = b"HEAD / HTTP/1.0\r\n\r\n"
PAGES = {
    "index.html": b"<!doctype html><title>Welcome</title>" + b"<p>Hello from a small site.</p>\n" * 20,
    "about.html": b"<!doctype html><title>About</title>" + b"<p>We sell rope.</p>\n" * 100,
    "docs/index.html": b"<!doctype html><title>Documents</title>",
    "static/site.css": b"body { margin: 0 }\n" * 50,
    "static/logo.png": bytes(range(256)) * 16,
    "news.shtml": b'<p><!--# echo var="arg_title" default="News" --></p><!--# include virtual="/docs/" -->',
}


def configure(example, root, port):
    for name, content in PAGES.items():
        (root / "html" / name).parent.mkdir(parents=True, exist_ok=True)
        (root / "html" / name).write_bytes(content)
    (root / "passwords").write_text("admin:{PLAIN}example\n")
    site = (FOLDER / "site.conf").read_text().replace("PORT", str(port))
    (root / "sites.conf").write_text("".join(site.replace("NUMBER", str(n)) for n in range(example.options.sites)))
    for folder, name in [(FOLDER, "nginx.conf"), (example.sources / "nginx/conf", "mime.types"),
                         (example.sources / "nginx/conf", "fastcgi_params")]:
        (root / name).write_bytes((folder / name).read_bytes())


# The build with `cordon cc`, which has TLS and uses the system's libraries. See protected.py.
PROTECTED_TOOLS = ["libpcre2-dev", "libssl-dev"]
PROTECTED_BUILD = """
./configure --with-cc="$CC" --with-cc-opt="-O2 -Wno-error" --with-http_ssl_module --without-http_gzip_module
make -j$JOBS -f objs/Makefile binary
"""
PROGRAM = "objs/nginx"
ARGUMENTS = ["-p", ".", "-c", "nginx.conf", "-e", "/dev/null"]
# What an attacker can send first. After a pipelined request, the fault comes with no read of its own.
EVASIONS = [b"GET /about.html HTTP/1.1\r\nHost: site0.example\r\n\r\n"]


def bystander(example, name):
    """Yields requests, the bytes that end each reply, and a pattern for it."""
    for count in itertools.count():
        site = count % example.options.sites
        head = f" HTTP/1.1\r\nHost: site{site}.example\r\nCookie: session={name}\r\n\r\n"
        ending = f"session {name}\n".encode()
        text = f"Hello n{count} from site {site}, ".encode()
        yield f"GET /hello?name=n{count}{head}".encode(), ending, rb"HTTP/1.1 200 .*\r\n\r\n" + text + ending
        page = PAGES["static/site.css"]
        yield f"GET /static/site.css{head}".encode(), page, rb"HTTP/1.1 200 .*X-Site: %d\r\n.*" % site
