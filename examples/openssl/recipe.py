"""The server's side of OpenSSL 3's handshake, in `openssl s_server`."""
import identity

PACKAGES = ["openssl"]
SETTINGS = {"max_request_bytes": 65536}
PORT = 4433
# A ClientHello that is too short, which the server answers with an alert.
PROBE = bytes.fromhex("16 0301 0004 01 000000")


def configure(example, root, port):
    identity.write(example.work, root)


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
