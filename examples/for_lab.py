"""Adds to a service's folder what the lab needs to run its server and attack it. docs/lab.md describes those files."""
import shutil
import struct
import subprocess
import sys
from bisect import bisect_left
from collections.abc import Iterator
from itertools import islice
from pathlib import Path

import clients
import prepare
from protected import Protected
from servers import Sanitized

OPEN, DATA, DATAGRAM, DIAL = 1, 2, 4, 7
BACK_ENDS_CONNECTION = 1000


def transcript(example: Protected, messages: list[bytes]) -> bytes:
    """Encodes an input as docs/formats.md says, with the reply that the recipe's back end would give."""
    def event(kind: int, connection: int, payload: bytes = b"", tls: bool = False) -> bytes:
        return struct.pack("<BBHII", kind, tls, 0, connection, len(payload)) + payload

    transport, events, opened = getattr(example.recipe, "TRANSPORT", "tcp"), [], set()
    reply = getattr(example.recipe, "back_ends_reply", lambda _: None)(b"".join(messages))
    if reply:
        events.append(event(DIAL, BACK_ENDS_CONNECTION))
    for message in messages:
        connection = clients.connection_of(message)
        if transport != "udp" and connection not in opened:
            opened.add(connection)
            events.append(event(OPEN, connection, tls=transport == "tls"))
        events.append(event(DATAGRAM if transport == "udp" else DATA, connection, message))
    if reply:
        events.append(event(DATA, BACK_ENDS_CONNECTION, reply))
    return b"".join([b"cordon transcript 1\n", bytes(16), *events])


def up_to_the_fault(truth: Sanitized, messages: list[bytes]) -> list[bytes]:
    """The lab's clock starts at an attack's last message, so that must be the one that faults."""
    count = bisect_left(range(len(messages)), True, lo=1, key=lambda count: truth.report(messages[:count]) is not None)
    return messages[:count]


def write_inputs(example: Protected, folder: Path, inputs: Iterator[list[bytes]], count: int) -> None:
    folder.mkdir(parents=True)
    for number, messages in enumerate(islice(inputs, count)):
        (folder / f"{number:03}.transcript").write_bytes(transcript(example, messages))


def write_settings(example: Protected) -> None:
    recipe, service = example.recipe, example.service
    paths = [path for path in sorted(service.iterdir()) if path.name != "service.toml"]
    transport = getattr(recipe, "TRANSPORT", "tcp")
    exchanges = list(islice(getattr(recipe, "stateless_bystander", recipe.bystander)(example, "lab"), 2))
    request, ending, _ = exchanges[0]
    settings = {
        "transport": transport,
        "port": recipe.PORT,
        "port_in": [it.name for it in paths if it.suffix == ".conf" and str(recipe.PORT) in it.read_text()],
        "writable": [it.name for it in paths if it.is_dir() and it.stat().st_mode & 0o002],
        "probe": recipe.PROBE.hex(),
        "bystander": {"transport": getattr(recipe, "BYSTANDERS_TRANSPORT", transport), "request": request.hex(),
                      "ending": ending.hex(), "stays": len(exchanges) > 1},
    }
    if hasattr(recipe, "BACK_END"):
        script = Path(shutil.copy(recipe.BACK_END[-1], service))
        settings["back_end"] = {"command": ["python3", script.name, str(recipe.PORT)],
                                "address": recipe.BACK_END_ADDRESS}
    (service / "lab.toml").write_text("".join(f"{key} = {prepare.toml(value)}\n" for key, value in settings.items()))


def write(example: Protected) -> None:
    """AddressSanitizer decides what is an attack and what is legitimate, as it does in a trial."""
    if example.is_installed:
        sys.exit(f"the lab cannot run {example.name}, which has several files or processes of its own")
    write_settings(example)
    # Debugging data is most of each file, and every machine of a run gets a copy.
    programs = [example.program, *(example.service / it for it in getattr(example.recipe, "LIBRARIES", []))]
    subprocess.run(["strip", "--strip-debug", *programs], check=True)
    with Sanitized(example) as truth:
        for bug in example.bugs:
            variants = (up_to_the_fault(truth, it) for it in truth.variants(bug))
            count = max(2, example.options.variants // len(example.bugs))
            write_inputs(example, example.service / "attack" / bug, variants, count)
        write_inputs(example, example.service / "legit", truth.legitimate(), example.options.legitimate)
