"""What a client says to Exim after STARTTLS, and variants of the bugs in bugs.patch."""
from random import Random

from words import too_long, word

NAME_FITS, SUBJECT_FITS = 63, 117


def greeting(rng: Random, name: bytes) -> bytes:
    return b"%s %s\r\n" % (rng.choice([b"EHLO", b"HELO"]), name)


def mail(rng: Random, subject: bytes) -> list[bytes]:
    recipients = [b"RCPT TO:<%s@mail.example>\r\n" % word(rng, 1, 30) for _ in range(rng.randint(1, 3))]
    lines = [b"Subject: " + subject, b"", *(word(rng, 0, 900) for _ in range(rng.randrange(9))), b".", b""]
    sender = b"MAIL FROM:<%s@client.example>\r\n" % word(rng, 1, 30)
    return [greeting(rng, word(rng, 1, NAME_FITS)), sender, *recipients, b"DATA\r\n", b"\r\n".join(lines)]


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
