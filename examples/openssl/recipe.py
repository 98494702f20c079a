"""The server's side of OpenSSL 3's handshake, in portable C, with `openssl s_server` as the native server."""
import identity

PACKAGES = ["openssl"]
BUILD = """
./Configure linux-generic64 no-asm no-shared no-module no-dso no-engine no-async no-tests $FLAGS
make -j$JOBS build_generated
bear -- make -j$JOBS libcrypto.a libssl.a
make -j$JOBS apps/openssl
"""
SANITIZER_FLAGS = ""
SETTINGS = {
    "max_request_bytes": 65536,
    "session": True,
    # The guard may report long reads, so that their variants are blocked even by a proxy that fails open.
    "short_read_bytes": 16,
    # Start-up looks for openssl.cnf there. The native server is given an empty one.
    "unlisted": ["/usr/local/ssl"],
    "include": ["openssl/include"],
}
REQUEST = "session"
PORT = 4433
# A ClientHello that is too short, which the server answers with an alert.
PROBE = bytes.fromhex("16 0301 0004 01 000000")


def is_needed(source):
    return True


def configure(example, root, port):
    identity.write(example.work, root)


def command(tree, root, port):
    return ["env", "OPENSSL_CONF=/dev/null", tree / "openssl/apps/openssl", "s_server", "-www", "-quiet", "-no_dhe",
            "-accept", f"127.0.0.1:{port}", "-cert", root / "identity.pem", "-alpn", "h2,http/1.1"]


def summary(reply):
    """The type of each TLS record in the reply. The contents differ in every handshake."""
    types, at = [], 0
    while at + 5 <= len(reply):
        types.append(reply[at])
        at += 5 + int.from_bytes(reply[at + 3:at + 5])
    return types


# The build with `cordon cc`, as it is usually made: with assembly, and with libssl and libcrypto shared. See protected.py.
PROTECTED_TOOLS = []
PROTECTED_BUILD = """
./Configure linux-x86_64 no-tests --openssldir=/nonexistent -O2 '-Wl,-rpath,\\$$ORIGIN'
case $CC in *-fsanitize=*) sed -i 's/-Wl,-z,defs//' Makefile ;; esac
make -j$JOBS build_generated
make -j$JOBS apps/openssl
"""
PROGRAM = "apps/openssl"
LIBRARIES = ["libssl.so.3", "libcrypto.so.3"]
ARGUMENTS = ["s_server", "-www", "-quiet", "-no_dhe", "-accept", "127.0.0.1:PORT", "-cert", identity.FILE,
             "-alpn", "h2,http/1.1"]
EVASIONS = []
# The server takes one client at a time, and each request needs a handshake.
BYSTANDERS_TRANSPORT = "tls"
REQUESTS_A_SECOND = 100


def bystander(example, name):
    yield b"GET / HTTP/1.0\r\n\r\n", b"</HTML>", rb"HTTP/1.0 200 ok\r\n.*New, TLSv1.3.*"
