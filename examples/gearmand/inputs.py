"""Sessions of Gearman's clients, workers and administrators, and variants of the bugs in bugs.patch."""
from random import Random

from clients import From
from words import too_long, word

CAN_DO, CANNOT_DO, SLEEP, SUBMIT, GRAB, STATUS, ECHO, SUBMIT_IN_BACKGROUND = 1, 2, 4, 7, 9, 15, 16, 18
SET_ID, OPTION = 22, 26
ARGUMENT_FITS, OPTION_FITS, FUNCTION_FITS = 1012, 63, 95


def packet(kind: int, *arguments: bytes) -> bytes:
    body = b"\0".join(arguments)
    return b"\0REQ" + kind.to_bytes(4) + len(body).to_bytes(4) + body


def commands(rng: Random) -> list[bytes]:
    function, work = word(rng, 8, FUNCTION_FITS), word(rng, 0, rng.choice([100, 20_000]))
    submit = packet(rng.choice([SUBMIT, SUBMIT_IN_BACKGROUND]), function, word(rng, 0, 30), work)
    return rng.choice([
        [packet(CAN_DO, function), packet(GRAB), packet(SLEEP), submit, packet(GRAB)],
        [packet(CAN_DO, function), packet(CANNOT_DO, function), b"drop function %s\n" % function],
        [submit, packet(STATUS, b"H:" + word(rng, 1, 20))],
        [packet(ECHO, work)],
        [packet(SET_ID, word(rng, 1, ARGUMENT_FITS))],
        [packet(OPTION, rng.choice([b"exceptions", word(rng, OPTION_FITS - 9, OPTION_FITS)]))],
        [rng.choice([b"status\n", b"workers\n", b"version\n", b"getpid\n", word(rng, 1, 20) + b"?\n"])],
    ])


def legitimate(rng: Random, sites: int) -> list[bytes]:
    return [message for _ in range(rng.randint(1, 4)) for message in commands(rng)]


def long_function(rng: Random, sites: int) -> bytes:
    function = too_long(rng, FUNCTION_FITS, 400)
    return rng.choice([packet(CAN_DO, function), packet(SUBMIT_IN_BACKGROUND, function, b"", word(rng, 0, 50))])


def dropped_function(rng: Random, sites: int) -> list[bytes]:
    """A worker offers a function, an administrator drops it, and the worker asks for a job."""
    function = word(rng, 8, FUNCTION_FITS)
    return [packet(CAN_DO, function) + packet(ECHO, b"ready"), From(1, b"drop function %s\n" % function),
            packet(rng.choice([GRAB, SLEEP]))]


BUGS = {
    "long-argument": lambda rng, sites: packet(rng.choice([SET_ID, STATUS]), too_long(rng, ARGUMENT_FITS, 4000)),
    "long-option": lambda rng, sites: packet(OPTION, too_long(rng, OPTION_FITS, 900)),
    "long-function": long_function,
    "dropped-function": dropped_function,
}
