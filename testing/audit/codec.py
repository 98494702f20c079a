"""The encoding, hashes and seals of docs/protocol.md."""

from copy import copy
from functools import lru_cache

from blake3 import blake3
from nacl.bindings import crypto_scalarmult_base
from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey


class Invalid(Exception):
    """Bytes that the protocol does not allow."""


class Copyable:
    """A part of the log's state. A copy has containers of its own, so that a block can be tried on it."""

    def __copy__(self):
        twin = object.__new__(type(self))
        vars(twin).update((name, copy(value)) for name, value in vars(self).items())
        return twin


def number(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + number(n >> 7)


def sized(data):
    return number(len(data)) + data


def listed(items):
    return number(len(items)) + b"".join(items)


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, size):
        if self.at + size > len(self.data):
            raise Invalid("the bytes end early")
        self.at += size
        return self.data[self.at - size : self.at]

    def byte(self):
        return self.take(1)[0]

    def number(self):
        value = shift = 0
        while (byte := self.byte()) & 128:
            value, shift = value | (byte & 127) << shift, shift + 7
        return value | byte << shift

    def sized(self):
        return self.take(self.number())

    def text(self):
        return self.sized().decode()

    def listed(self, read):
        return [read() for _ in range(self.number())]

    def spanned(self, read):
        """What `read` returns, and the bytes that it took."""
        start = self.at
        return read(), self.data[start : self.at]


def digest(data):
    return blake3(data).digest()


def H(label, *fields):
    return digest(sized(label.encode()) + b"".join(fields))


def vote(epoch, height, round, head):
    """A precommit for `head`."""
    return b"\0" + number(epoch) + number(height) + number(round) + b"\1\1" + head


def cumulative_precommit(epoch, height, round, head):
    return b"\x09" + number(epoch) + number(height) + number(round) + head


def report(signature, data):
    return b"\1" + signature + digest(data)


def detection(signature):
    """A report that names no input."""
    return b"\1" + signature + bytes(32)


def sealed_by(key, seal, fleet, statement):
    return verifies(key, seal, H("cordon statement", fleet, statement))


@lru_cache(1 << 16)
def verifies(key, seal, message):
    try:
        return bool(VerifyKey(key).verify(message, seal))
    except BadSignatureError:
        return False


class Secret:
    """What a key file holds, and the keys that derive from it."""

    def __init__(self, secret):
        self.hex = secret.hex()
        self.signing = SigningKey(blake3(secret, derive_key_context="cordon signing key").digest())
        self.key = bytes(self.signing.verify_key)
        self.link_secret = blake3(secret, derive_key_context="cordon link key").digest()
        self.link = crypto_scalarmult_base(self.link_secret)

    def as_term(self):
        """A term's key file holds the Ed25519 seed itself."""
        return SigningKey(bytes.fromhex(self.hex))

    def seal(self, fleet, statement):
        return self.signing.sign(H("cordon statement", fleet, statement)).signature


def mix(x):
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    x = (x ^ x >> 27) * 0x94D049BB133111EB % 2**64
    return x ^ x >> 31
