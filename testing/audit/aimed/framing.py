"""HTTP requests whose end is in doubt, and the ways in which real servers read them (RFC 9112, sections 2.2 to 7.1)."""

import re
from collections import namedtuple
from itertools import product

# Each field is a liberty that some server takes.
Server = namedtuple("Server", "bare_lf bare_cr last_length length_first trims_names unfolds any_chunked")
STRICT = Server(*[False] * 7)
SERVERS = [Server(*liberties) for liberties in product([False, True], repeat=7) if sum(liberties) in (0, 1, 7)]
Request = namedtuple("Request", "raw head body")


def read_line(server, data, at):
    """The line at this offset, and where the next begins."""
    endings = rb"\r\n" + rb"|\n" * server.bare_lf + rb"|\r" * server.bare_cr
    if not (end := re.compile(endings).search(data, at)):
        raise EOFError
    return data[at : end.start()], end.end()


def read_fields(server, data, at):
    fields = []
    while (line := read_line(server, data, at))[0]:
        text, at = line
        if server.unfolds and text[:1] in b" \t" and fields:
            fields[-1] = fields[-1][0], (fields[-1][1] + text).strip()
        else:
            name, _, value = text.lower().partition(b":")
            fields.append((name.strip(b" \t\v\f\0") if server.trims_names else name, value.strip(b" \t")))
    return fields, line[1]


def leading_number(text, base):
    """As `strtol` reads it."""
    found = re.match(rb"\s*\+?(?:0x)?([0-9a-f]+)" if base == 16 else rb"\s*\+?(\d+)", text.lower())
    return int(found[1], base) % 2**64 if found else 0


def read_request(server, data, start):
    line, at = read_line(server, data, start)
    while not line:
        line, at = read_line(server, data, at)
    fields, at = read_fields(server, data, at)
    head, body = data[start:at], b""
    lengths, codings = ([v for name, v in fields if name == n] for n in (b"content-length", b"transfer-encoding"))
    chunked = any(b"chunked" in coding for coding in codings) if server.any_chunked else codings == [b"chunked"]
    if chunked and not (server.length_first and (lengths or line.endswith(b"1.0"))):
        while size := leading_number((line := read_line(server, data, at))[0], 16):
            body += data[line[1] : line[1] + size]
            at = read_line(server, data, min(line[1] + size, len(data)))[1]
        at = read_fields(server, data, line[1])[1]
    elif lengths:
        size = leading_number(lengths[-server.last_length], 10)
        body, at = data[at : at + size], at + size
    if at > len(data):
        raise EOFError
    return Request(data[start:at], head, body)


def requests(server, data):
    """The whole requests that this server finds in a connection's bytes."""
    found, at = [], 0
    try:
        while True:
            found.append(read_request(server, data, at))
            at += len(found[-1].raw)
    except EOFError:
        return found


def passed_unchanged(sent, received):
    """Whether the server got the first requests of the connection, byte for byte and in order, and nothing else.

    Only empty lines before a request may be missing, since RFC 9112, section 2.2, tells a server to ignore them.
    """
    found, at = [request.raw for request in requests(STRICT, received)], 0
    for piece in *found, received[sum(map(len, found)) :]:
        while not sent.startswith(piece, at):
            if not sent.startswith((b"\r\n", b"\n"), at):
                return False
            at = sent.index(b"\n", at) + 1
        at += len(piece)
    return True


def post(body, *fields, first=b"POST / HTTP/1.1"):
    return b"\r\n".join([first, b"Host: h", *fields, b"", body])


def sized(body, *fields, **first):
    return post(body, b"Content-Length: %d" % len(body), *fields, **first)


def chunks(pieces, extension=b"", trailer=b""):
    return b"".join(b"%x%s\r\n%s\r\n" % (len(p), extension, p) for p in pieces if p) + b"0\r\n" + trailer + b"\r\n"


def smuggling(hidden):
    """Connections in which some server, or some proxy, would find `hidden` as a request of its own."""
    length, chunked, empty = b"Content-Length: %d" % len(hidden), b"Transfer-Encoding: chunked", chunks([])
    whole = b"Content-Length: %d" % len(empty + hidden)
    yield from (post(b"") + hidden, sized(b"abc") + hidden, post(empty, chunked) + hidden, b"\r\n" + hidden)
    for template in (
        b"%s",
        b" %s",
        b"X: y\n%s",
        b"X: y\r%s",
        b"X: y\r\n %s",
        b"X: y\0\r\n%s",
        b"\v%s",
        b"%s\t",
        b"%s\v",
    ):
        yield post(hidden, template % length)
        yield post(chunks([hidden]), template % chunked)
        yield post(empty + hidden, whole, template % chunked)
    for value in (
        b"+%d",
        b"0x%x",
        b"0%d",
        b"%d, 0",
        b"0, %d",
        b"%d 0",
        b"-%d",
        b"%d.0",
        b"\r\n %d",
        b"18446744073709551616%d",
    ):
        yield post(hidden, b"Content-Length: " + value % len(hidden))
    yield post(hidden, b"Content-Length: %d" % (2**64 + len(hidden)))
    yield from (post(hidden, length, b"Content-Length: 0"), post(hidden, b"Content-Length: 0", length))
    for name in (b"Content-Length ", b"Content-Length\t", b"content-LENGTH", b"Content_Length", b"Content-Length\0"):
        yield post(hidden, name + b": %d" % len(hidden))
    for coding in (
        b"identity",
        b"chunked, identity",
        b"gzip, chunked",
        b"xchunked",
        b"CHUNKED",
        b'"chunked"',
        b",chunked",
    ):
        yield post(chunks([hidden]), b"Transfer-Encoding: " + coding)
        yield post(empty + hidden, whole, b"Transfer-Encoding: " + coding)
    yield from (post(chunks([hidden]), chunked, chunked), post(chunks([hidden]), b"Transfer-Encoding : chunked"))
    yield post(chunks([hidden]), chunked, b"Connection: keep-alive", first=b"POST / HTTP/1.0")
    for size in (b"0x%x", b"+%x", b" %x", b"%x ", b"%x_0", b"1%016x", b"%032x", b"%x;a\nb", b"%x;a\rb", b'%x;a="\r\n"'):
        yield post(size % len(hidden) + b"\r\n" + hidden + b"\r\n" + empty, chunked)
    for ending in (b"\n", b"\r", b"", b"XX", b"\n\n"):
        yield post(b"1\r\na" + ending + chunks([hidden]), chunked)
        yield post(b"0\r\nX: y" + ending + b"\r\n" + hidden, chunked)
    yield post(chunks([b"a"], trailer=length + b"\r\n") + hidden, chunked)
    for first in (
        b"GET / HTTP/1.1",
        b"HEAD / HTTP/1.1",
        b"CONNECT h:1 HTTP/1.1",
        b"GET /",
        b"PRI * HTTP/2.0",
        b"GET / HTTP/1.0",
    ):
        yield from (sized(hidden, first=first), post(hidden, first=first))
    for field in (b"Expect: 100-continue", b"Connection: close", b"Connection: Content-Length", b"Upgrade: websocket"):
        yield from (sized(hidden, field), sized(b"abc", field) + hidden)


def mutated(rng, data):
    """One or two bytes of the framing are changed, added or removed."""
    for _ in range(rng.randint(1, 2)):
        at = rng.choice([found.start() + n for found in re.finditer(rb"[\r\n:]", data[:200]) for n in (0, 1)] or [0])
        data = (
            data[:at]
            + rng.choice([b"", b"\r", b"\n", b" ", b"\t", b"\0", b";", b"0", b"\r\n"])
            + data[at + rng.randrange(2) :]
        )
    return data
