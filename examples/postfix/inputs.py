"""What a client says to Postfix after STARTTLS, and variants of the bugs in bugs.patch."""
from random import Random

from smtp import greeting, mail, sender
from words import too_long, word

SENDER_FITS, ID_FITS = 80, 125
QUIT = b"QUIT\r\n"


def only_sender(rng: Random, name: bytes) -> list[bytes]:
    return [greeting(rng, word(rng, 1, 60)), sender(name), QUIT]


def with_id(rng: Random, text: bytes) -> list[bytes]:
    return [*mail(rng, b"Message-ID: <%s>" % text), QUIT]


def legitimate(rng: Random, sites: int) -> list[bytes]:
    return rng.choice([
        with_id(rng, word(rng, 1, ID_FITS)),
        with_id(rng, word(rng, ID_FITS - 9, ID_FITS)),
        only_sender(rng, word(rng, SENDER_FITS - 9, SENDER_FITS)),
    ])


BUGS = {
    "long-sender": lambda rng, sites: only_sender(rng, too_long(rng, SENDER_FITS, 900)),
    "long-message-id": lambda rng, sites: with_id(rng, too_long(rng, ID_FITS, 900)),
}
