"""PHP-FPM with OPcache and three workers. It runs customers' scripts, none of which is in the build."""
import re
import shutil
from pathlib import Path
from typing import Any

import prepare
from clients import Exchanges
from protected import Protected

wire = prepare.load(Path(__file__).with_name("inputs.py"))

PACKAGES = ["php8.2"]
PROTECTED_TOOLS = ["autoconf", "bison", "libpcre2-dev", "pkg-config", "re2c"]
PROTECTED_BUILD = """
# A script may be ended at any moment, as by `request_terminate_timeout`, and the master replaces its worker.
case $CC in clang*) ;; *) CC="$CC -fcordon-end-workers=now" ;; esac
./buildconf --force
./configure --disable-{all,cgi,cli,phpdbg,opcache-jit} --enable-fpm --enable-opcache --with-external-pcre CFLAGS=-O2
make -j$JOBS
mkdir installed
cp sapi/fpm/php-fpm modules/opcache.so installed
"""
INSTALLED = "php-fpm"
ARGUMENTS = ["--nodaemonize", "--prefix", "ROOT", "--fpm-config", "fpm.conf", "-c", "php.ini"]
SETTINGS = {"max_request_bytes": 65536, "customer_files": ["/srv/www/*.php"]}
MOUNTS = {"/srv": "srv"}
# It would not load OPcache with AddressSanitizer otherwise.
SANITIZER_FLAGS = "-D__SANITIZE_ADDRESS__"
PORT = 9000
PROBE = wire.request(wire.CUSTOMERS[0], "index", b"name=probe")
EVASIONS: list[bytes] = []
BENIGN_REQUESTS = 20
SECRETS = [b"a-real-password-7f3k", *map(str.encode, wire.CUSTOMERS)]
CONFIGURATION = """\
[global]
error_log = /dev/stderr
[www]
user = nobody
group = nogroup
listen = 127.0.0.1:PORT
pm = static
pm.max_children = 3
"""
SCRIPTS = {
    "index": 'echo "Hello, ", htmlspecialchars($_GET["name"]), ".";',
    "share": '$password = "a-real-password-7f3k";\n$link = urlencode($_GET["link"]);\necho "/out?to=$link";',
}


def configure(example: Protected, root: Path, port: int) -> None:
    for customer in wire.CUSTOMERS:
        (folder := root / "srv/www" / customer).mkdir(parents=True)
        for name, text in SCRIPTS.items():
            (folder / f"{name}.php").write_text(f"<?php\n// This is the site of {customer}.\n{text}\n")
    (root / "fpm.conf").write_text(CONFIGURATION.replace("PORT", str(port)))
    opcache = (root if root == example.service else root / "programs") / "opcache.so"
    (root / "php.ini").write_text(f"zend_extension = {opcache}\nopcache.memory_consumption = 16\nexpose_php = 0\n")


def rehearse(example: Protected) -> dict[str, Any]:
    shutil.rmtree(example.service / "srv")
    return {}


def bystander(example: prepare.Example, name: str) -> Exchanges:
    greeting = f"Hello, {name}.".encode()
    yield wire.request(wire.CUSTOMERS[1], "index", f"name={name}".encode()), greeting, b".*" + re.escape(greeting)
