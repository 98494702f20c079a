#!/usr/bin/env -S python3 -B
"""Builds a server and the attacks on it that need the most trials, for the minimiser's benchmark.

    testing/bench/search/hard.py WORK
    target/release/examples/search WORK/service WORK/attacks/*
"""

import argparse
import random
import string
import struct
import subprocess
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("work", type=Path)
parser.add_argument("--cordon", default="cordon")
parser.add_argument("--seed", default="1")
options = parser.parse_args()
draw = random.Random(options.seed)
service, attacks = options.work / "service", options.work / "attacks"


def write(name: str, shape: str, reads: list[bytes]) -> None:
    body, checksum = b"".join(reads), ord(shape)
    for byte in body[:: 1 + (shape == "M")]:
        checksum = (checksum * 16777619 ^ byte) % (1 << 32)
    head = struct.pack("<cxHII", shape.encode(), max(map(len, reads)), len(body), checksum)
    events = [struct.pack("<III", 1, 1, 0), *(struct.pack("<III", 2, 1, len(it)) + it for it in [head, *reads])]
    (attacks / name).write_bytes(b"cordon transcript 1\n" + bytes(16) + b"".join(events))


def lines(count: int) -> list[bytes]:
    return ["".join(draw.choices(string.ascii_lowercase, k=7)).encode() + b"\n" for _ in range(count)]


def pieces(body: bytes, size: int) -> list[bytes]:
    return [body[at : at + size] for at in range(0, len(body), size)]


for folder in service, attacks:
    folder.mkdir(parents=True, exist_ok=True)
(service / "service.toml").write_text('name = "hard"\ncommand = ["./server"]\n')
subprocess.run([options.cordon, "cc", "-O1", "-o", service / "server", Path(__file__).with_suffix(".c")], check=True)

for size in 2000, 32000:
    write(f"checksum-{size}", "C", [draw.randbytes(size)])
    write(f"mixed-{size}", "M", [draw.randbytes(size)])
write("checksum-2000-slow", "S", [draw.randbytes(2000)])
for count in 100, 400, 1600:
    write(f"requests-{count}", "R", lines(count))
    write(f"lines-{count}", "C", [b"".join(lines(count))])
write("forks-and-reads-bytes", "F", pieces(b"".join(lines(8)), 1))
write("recursion", "P", pieces(b"*?" * 280000 + b" " + b"a" * 280000, 16384))
