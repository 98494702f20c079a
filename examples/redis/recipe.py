"""Redis with its Lua interpreter, on the C library's malloc, saving nothing."""
import itertools

PACKAGES = ["redis"]
BUILD = """
bear -- make -j$JOBS -C src redis-server MALLOC=libc OPTIMIZATION= USE_SYSTEMD=no CFLAGS="$FLAGS" LDFLAGS="$FLAGS"
"""
SANITIZER_FLAGS = "-DREDIS_ADDRESS_SANITIZER"
SETTINGS = {
    "max_request_bytes": 262144,
    "session": True,
    # No legitimate session that we have replayed makes Redis read outside an object, so the guard may report every such read.
    "short_read_bytes": 0,
    # Redis's work grows with what it returns, and a command such as INFO returns hundreds of times its own size.
    "budget": {"steps": 100_000_000, "steps_per_byte": 2048},
    # Start-up reads the kernel's settings only to warn of them, and finds no saved data.
    "unlisted": ["/proc", "/sys", "/appendonlydir", "/dump.rdb"],
    "include": [f"redis/{folder}" for folder in "src deps/hiredis deps/lua/src deps/hdr_histogram".split()],
}
REQUEST = "session"
PORT = 6379
# The probe follows each session. It empties the native server, because a replay also starts with an empty database.
PROBE = b"FLUSHALL\r\nSCRIPT FLUSH\r\nFUNCTION FLUSH\r\n"
# Commands that wait for a moment. The trial puts each before a confirmed exploit, which the guard must still block.
PREFIXES = [b"BLPOP none 0.001\r\n", b"XREAD BLOCK 1 STREAMS none $\r\n", b"WAIT 1 1\r\n", b"CLIENT PAUSE 1\r\n"]


def is_needed(source):
    """The harness includes server.c. The other files listed belong to the tools that come with Redis."""
    tools = ("/server.c", "/lua.c", "/luac.c", "/print.c", "/linenoise.c", "/redis-cli.c", "/redis-benchmark.c",
             "/cli_common.c", "/redisassert.c")
    return not source.endswith(tools)


def configure(example, root, port):
    (root / "redis.conf").write_text((example.folder / "redis.conf").read_text().replace("PORT", str(port)))


def command(tree, root, port):
    return [tree / "redis/src/redis-server", root / "redis.conf"]


def summary(reply):
    """Counts the whole replies. Their contents are not compared, because they may be random or depend on the time."""
    replies, owed, at = 0, 0, 0
    while (end := reply.find(b"\r\n", at)) >= 0:
        kind, rest, at = reply[at:at + 1], reply[at + 1:end], end + 2
        replies += owed == 0
        owed = max(owed - 1, 0)
        if kind in b"$=!" and rest.isdigit():
            at += int(rest) + 2
        elif kind in b"*~>%|" and rest.isdigit():
            owed += int(rest) * (2 if kind in b"%|" else 1)
    return replies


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
