"""Sessions of SMTP, for the generators of inputs, and a client that sends mail."""
from random import Random

import prepare
from clients import Exchanges
from words import word


def greeting(rng: Random, name: bytes) -> bytes:
    return b"%s %s\r\n" % (rng.choice([b"EHLO", b"HELO"]), name)


def sender(name: bytes) -> bytes:
    return b"MAIL FROM:<%s@client.example>\r\n" % name


def mail(rng: Random, header: bytes) -> list[bytes]:
    recipients = [b"RCPT TO:<%s@mail.example>\r\n" % word(rng, 1, 30) for _ in range(rng.randint(1, 3))]
    lines = [header, b"", *(word(rng, 0, 900) for _ in range(rng.randrange(9))), b".", b""]
    start = sender(word(rng, 1, 30))
    return [greeting(rng, word(rng, 1, 63)), start, *recipients, b"DATA\r\n", b"\r\n".join(lines)]


def bystander(example: prepare.Example, name: str) -> Exchanges:
    yield b"HELO client.example\r\n", b"\r\n", rb"250 .*"
    for count in range(100):
        yield b"MAIL FROM:<ada@client.example>\r\n", b"\r\n", rb"250 .*"
        yield b"RCPT TO:<bob@mail.example>\r\n", b"\r\n", rb"250 .*"
        if count % 20:
            yield b"RSET\r\n", b"\r\n", rb"250 .*"
        else:
            yield b"DATA\r\n", b"\r\n", rb"354 .*"
            yield f"Subject: {count}\r\n\r\n{name}\r\n.\r\n".encode(), b"\r\n", rb"250 (OK id=|2.0.0 Ok: queued).*"
