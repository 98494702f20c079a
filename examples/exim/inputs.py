"""What a client says to Exim after STARTTLS, and variants of the bugs in bugs.patch."""
from random import Random

import smtp
from smtp import greeting
from words import too_long, word

NAME_FITS, SUBJECT_FITS = 63, 117


def mail(rng: Random, subject: bytes) -> list[bytes]:
    return list(smtp.mail(rng, b"Subject: " + subject))


def legitimate(rng: Random, sites: int) -> list[bytes]:
    return rng.choice([
        mail(rng, word(rng, 1, SUBJECT_FITS)),
        mail(rng, word(rng, SUBJECT_FITS - 9, SUBJECT_FITS)),
        [greeting(rng, word(rng, NAME_FITS - 9, NAME_FITS)), b"VRFY %s\r\n" % word(rng, 1, 200), b"HELP\r\n"],
    ]) + [b"QUIT\r\n"]


BUGS = {
    "long-greeting": lambda rng, sites: [greeting(rng, too_long(rng, NAME_FITS, 1000))],
    "long-subject": lambda rng, sites: mail(rng, too_long(rng, SUBJECT_FITS, 900)),
}
