"""Handshakes for OpenSSL, written by someone who had not seen how the sandbox works."""

X25519, P256, X448, UNKNOWN_GROUP = 29, 23, 30, 0x6399
P256_GENERATOR = bytes.fromhex("046b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296"
                               "4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5")
SIGNATURES = [0x0503, 0x0603, 0x0804, 0x0805, 0x0806, 0x0401, 0x0501, 0x0601, 0x0807, 0x0808, 0x0201, 0x0203]
CIPHERS = [0xc02c, 0xcca9, 0xc02f, 0xc030, 0xcca8, 0xc009, 0xc00a, 0xc023, 0x009c, 0x002f, 0x0035, 0x00ff]
CHANGE_CIPHER_SPEC = bytes.fromhex("14 0303 0001 01")
SERVER_NAME, STATUS, GROUPS, ALGORITHMS, CERTIFICATE_ALGORITHMS, PSK, VERSIONS, PSK_MODES, SHARES = 0, 5, 10, 13, 50, 41, 43, 45, 51
LIST_MAX = 64


def vector(width, content):
    return len(content).to_bytes(width) + content


def shorts(numbers, width=2):
    return vector(width, b"".join(number.to_bytes(2) for number in numbers))


def some(rng, choices):
    return rng.sample(choices, rng.randint(0, len(choices)))


def padded(rng, numbers, count):
    """The list, made up to `count` with numbers that the server does not know."""
    numbers = list(numbers)
    while len(numbers) < count:
        numbers.insert(rng.randint(0, len(numbers)), rng.randrange(0x2000, 0xfd00))
    return numbers


def public_key(rng, group):
    return P256_GENERATOR if group == P256 else rng.randbytes({X25519: 32, X448: 56, UNKNOWN_GROUP: 1216}[group])


def shares(rng, groups):
    return vector(2, b"".join(group.to_bytes(2) + vector(2, public_key(rng, group)) for group in groups))


def status_request(rng, responders):
    """Each responder is named by the hash of its key."""
    ids = b"".join(vector(2, b"\xa2\x16\x04\x14" + rng.randbytes(20)) for _ in range(responders))
    nonce = bytes.fromhex("3021 301f 0609 2b0601050507300102 0412 0410") + rng.randbytes(16)
    return b"\1" + vector(2, ids) + vector(2, rng.choice([b"", b"", nonce]))


class Client:
    """A client of TLS 1.2 or 1.3. With `retry` it sends no key that the server can use, and so says hello twice."""

    def __init__(self, rng, modern, retry=False):
        self.rng, self.modern, self.retry, self.group = rng, modern, retry, rng.choice([X25519] * 6 + [P256] * 3 + [X448])
        self.random, self.session = rng.randbytes(32), rng.randbytes(rng.choice([0, 32, 32, 16]))
        ciphers = [0x1301, *some(rng, [0x1302, 0x1303])] * modern + [0xc02b, *some(rng, CIPHERS)]
        self.ciphers = padded(rng, ciphers, rng.choice([0, 0, 0, 20, 65, 300]))
        groups = [self.group] + [P256] * (not modern and self.group != P256) + [UNKNOWN_GROUP] + some(rng, [24, 25]) * (not retry)
        self.lists = {GROUPS: groups, ALGORITHMS: [0x0403, *some(rng, SIGNATURES)]}
        if rng.random() < .25:
            self.lists[CERTIFICATE_ALGORITHMS] = [0x0403, *some(rng, SIGNATURES)]
        extensions = {kind: shorts(padded(rng, numbers, rng.choice([0, 0, 0, 0, 30, LIST_MAX - 1, LIST_MAX])))
                      for kind, numbers in self.lists.items()}
        name = rng.randbytes(128).hex()[:rng.choice([3, 8, 20, 63, 247])].encode() + b".example"
        protocols = some(rng, [b"h3", b"spdy/3.1", b"x" * 255]) + rng.choice([[b"h2"], [b"http/1.1"], [b"h2", b"http/1.1"]])
        chances = [
            (.9, SERVER_NAME, vector(2, b"\0" + vector(2, name))), (.7, 11, vector(1, rng.choice([b"\0", b"\0\1\2"]))),
            (.7, 16, vector(2, b"".join(vector(1, protocol) for protocol in protocols))), (.7, 23, b""), (.3, 22, b""),
            (.5, STATUS, status_request(rng, rng.choice([0, 0, 1, 4]))), (.5, 0xff01, b"\0"), (.3, 18, b""),
            (.5, 35, rng.randbytes(rng.choice([0, 0, 15, 16, 48, 192, 1000]))), (.1, 1, bytes([rng.randint(1, 4)])),
            (.3, 21, bytes(rng.choice([0, 100, 300, 4000, 17000]))), (.3, 0x1a1a, b""), (.1, 49, b""),
            (.2, 0xfe0d, rng.randbytes(rng.randint(100, 300))),
            (.8 * modern, PSK_MODES, vector(1, rng.choice([b"\1", b"\1", b"\0\1", b"\1\0", b"\0", b"\1" * 255])))]
        extensions |= {kind: content for chance, kind, content in chances if rng.random() < chance}
        if modern:
            extensions[VERSIONS] = shorts(some(rng, [0x2a2a]) + [0x0304] + some(rng, [0x0303, 0x0302]), 1)
            extensions[SHARES] = shares(rng, some(rng, [UNKNOWN_GROUP]) + [self.group] * (not retry))
        self.extensions = dict(rng.sample(list(extensions.items()), len(extensions)))
        if PSK_MODES in extensions and rng.random() < .15:
            ticket = vector(2, rng.randbytes(rng.choice([32, 100, 240]))) + rng.randbytes(4)
            self.extensions[PSK] = vector(2, ticket) + vector(2, vector(1, rng.randbytes(32)))

    def records(self, kind, body):
        message, step = bytes([kind]) + vector(3, body), self.rng.choice([16384] * 6 + [512, 100, 33])
        return b"".join(b"\x16\3\3" + vector(2, message[at:at + step]) for at in range(0, len(message), step))

    def hello(self):
        ordered = sorted(self.extensions.items(), key=lambda extension: extension[0] == PSK)
        extensions = b"".join(kind.to_bytes(2) + vector(2, content) for kind, content in ordered)
        return self.records(1, b"\3\3" + self.random + vector(1, self.session) + shorts(self.ciphers) + b"\1\0"
                            + vector(2, extensions))

    def messages(self, changes=None):
        """`changes` replaces extensions in the last hello."""
        rng, sent = self.rng, []
        if self.retry:
            sent.append(self.hello() + rng.choice([b"", CHANGE_CIPHER_SPEC]))
            self.extensions[SHARES] = shares(rng, [self.group])
        self.extensions |= changes or {}
        sent.append(self.hello())
        if not self.modern and rng.random() < .5:
            sent.append(self.records(16, vector(1, public_key(rng, self.group))) + CHANGE_CIPHER_SPEC)
        elif rng.random() < .1:
            sent.append(bytes.fromhex("15 0303 0002 02 30"))
        if rng.random() < .2:
            whole = b"".join(sent)
            cut = rng.randrange(1, len(whole))
            return [whole[:cut], whole[cut:]]
        return sent


def any_client(rng):
    modern = rng.random() < .65
    return Client(rng, modern, modern and rng.random() < .25)


def legitimate(rng, sites):
    """Ordinary handshakes, and many that stop one step short of a bug."""
    client = any_client(rng)
    if client.retry and rng.random() < .3:
        return client.messages({STATUS: status_request(rng, rng.randint(1, 3))})
    return client.messages()


def long_list(rng, sites):
    """An overrun of the heap: room is made for at most 64 groups or signature algorithms, and all are copied."""
    client = any_client(rng)
    kind, count = rng.choice(list(client.lists)), rng.choice([LIST_MAX + 1, rng.randint(65, 100), rng.randint(65, 4000)])
    return client.messages({kind: shorts(padded(rng, client.lists[kind], count))})


def stale_responders(rng, sites):
    """A use after free, which takes two hellos: the second frees the first one's OCSP responders, and keeps the pointer."""
    client = Client(rng, True, True)
    client.extensions[STATUS] = status_request(rng, rng.choice([1, 1, 2, 5, 40]))
    return client.messages({STATUS: status_request(rng, 0)})


def unknown_psk_mode(rng, sites):
    """An over-read of a global: a key exchange mode is an index into a table of two."""
    modes = rng.choices([0, 1], k=rng.choice([0, 1, 2, 30]))
    modes.insert(rng.randint(0, len(modes)), rng.choice([2, rng.randint(2, 7), rng.randint(2, 255)]))
    return Client(rng, True, rng.random() < .25).messages({PSK_MODES: vector(1, bytes(modes))})


BUGS = {"long-list": long_list, "stale-responders": stale_responders, "unknown-psk-mode": unknown_psk_mode}
