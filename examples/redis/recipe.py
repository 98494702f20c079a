"""Redis with its Lua interpreter, on the C library's malloc, saving nothing."""
import itertools

PACKAGES = ["redis"]
SANITIZER_FLAGS = "-DREDIS_ADDRESS_SANITIZER"
SETTINGS = {"max_request_bytes": 262144}
PORT = 6379
# The probe follows each session. It empties the native server, because a replay also starts with an empty database.
PROBE = b"FLUSHALL\r\nSCRIPT FLUSH\r\nFUNCTION FLUSH\r\n"


def configure(example, root, port):
    (root / "redis.conf").write_text((example.folder / "redis.conf").read_text().replace("PORT", str(port)))


# The build with `cordon cc`. See protected.py.
PROTECTED_TOOLS = []
PROTECTED_BUILD = """
make -j$JOBS -C src redis-server CC="$CC" MALLOC=libc OPTIMIZATION= USE_SYSTEMD=no CFLAGS="-O2 -g"
"""
PROGRAM = "src/redis-server"
ARGUMENTS = ["redis.conf"]
# What an attacker can send first, to leave nothing to rewind to: a wait, which moves the fault to a later turn of the
# event loop, and a script that writes to the log.
EVASIONS = [b"BLPOP none 0.001\r\n", b"EVAL \"redis.log(redis.LOG_WARNING, 'x')\" 0\r\n"]


def bystander(example, name):
    """Yields requests, the bytes that end each reply, and a pattern for it. A counter shows any write that is undone."""
    for count in itertools.count(1):
        yield f"INCR count:{name}\r\n".encode(), b"\r\n", b":%d\r\n" % count
        yield f"SET value:{name} {count:-<{count % 90 + 9}}.\r\n".encode(), b"\r\n", rb"\+OK\r\n"
        yield f"GET value:{name}\r\n".encode(), b".\r\n", rb"\$%d\r\n%d-+\.\r\n" % (count % 90 + 10, count)


def stateless_bystander(example, name):
    """For a server that PROBE keeps emptying."""
    return itertools.repeat((b"PING\r\n", b"\r\n", rb"\+PONG\r\n"))
