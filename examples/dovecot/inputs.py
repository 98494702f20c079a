"""Sessions of IMAP, and variants of the bugs in bugs.patch."""
from random import Random

from clients import Awaited
from words import too_long, word

USER, PASSWORD = b"shopkeeper", b"a-real-password-7f3k"
USER_FITS, MAILBOX_FITS = 63, 127
LOGIN, LOGOUT = b"a LOGIN %s %s\r\n" % (USER, PASSWORD), b"z LOGOUT\r\n"


def stranger(name: bytes) -> list[bytes]:
    return [b"a LOGIN %s guess\r\n" % name, LOGOUT]


def with_mailbox(rng: Random, name: bytes) -> list[bytes]:
    first = rng.choice([b"b NOOP\r\n", b'b LIST "" INBOX\r\n'])
    return [Awaited(LOGIN, b"a OK"), first, b"c CREATE %s\r\n" % name, b"d DELETE %s\r\n" % name[:MAILBOX_FITS], LOGOUT]


def legitimate(rng: Random, sites: int) -> list[bytes]:
    return rng.choice([
        stranger(word(rng, USER_FITS - 9, USER_FITS)),
        with_mailbox(rng, word(rng, 1, MAILBOX_FITS)),
        with_mailbox(rng, word(rng, MAILBOX_FITS - 9, MAILBOX_FITS)),
    ])


BUGS = {
    "long-user": lambda rng, sites: stranger(too_long(rng, USER_FITS, 900)),
    "long-mailbox": lambda rng, sites: with_mailbox(rng, too_long(rng, MAILBOX_FITS, 900)),
}
