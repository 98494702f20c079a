"""The sandbox against a native build with AddressSanitizer, and `cordon service build`."""

import asyncio
import json
import shutil
import subprocess
import time
import tomllib
from pathlib import Path

from promises.stage import PLAIN_ALLOW

LONG = b"x" * 40
ATTACK = b"N" + LONG
VARIANTS = [b"F" + LONG, b"M" + LONG, b"T" + LONG, b"C%d" % time.time() + LONG]
OVER_READS = [b"R65", b"R80", b"R4000"]
CORRECT = [b"b", b"r" + b"a" * 270_000, b"tquit", b"sname=alice", b"va=1", b"e"]


def service(t, name, source, settings=""):
    (folder := t.services / name).mkdir()
    (folder / "benign").mkdir()
    (folder / "benign/0").write_bytes(b"ping")
    (folder / "harness.c").write_text(source)
    (folder / "service.toml").write_text(
        f'name = "{name}"\nsources = ["harness.c"]\nmax_request_bytes = 1000000\n{settings}'
    )
    return folder


def sample(t):
    return service(t, "sample", Path(__file__).with_name("sample.c").read_text())


def written(t, requests):
    for n, request in enumerate(requests):
        (file := t.fleet.work / f"request-{n}").write_bytes(request)
        yield file


async def natively(folder, files):
    """Whether AddressSanitizer reports each of these requests."""
    settings = tomllib.loads((folder / "service.toml").read_text())
    flags = ["-w", "-O1", "-fsanitize=address,fuzzer", *(f"-I{path}" for path in settings.get("include", []))]
    await asyncio.to_thread(
        subprocess.run, ["clang-19", *flags, *settings["sources"], "-o", "native"], cwd=folder, check=True
    )
    how = {"capture_output": True, "cwd": folder, "env": {"ASAN_OPTIONS": "detect_leaks=0:symbolize=0"}}
    runs = [await asyncio.to_thread(subprocess.run, [folder / "native", file], **how) for file in files]
    return [b"ERROR: AddressSanitizer" in run.stderr for run in runs]


async def replayed(t, folder, files):
    return [json.loads(line) for line in (await t.fleet.run("service", "replay", folder, *files)).stdout.splitlines()]


async def as_address_sanitizer(t):
    """A replay that cannot be faithful may give no verdict, but it may not say `clean`."""
    folders = [t.services / name for name in ("mailgate", "keystore", "webfront", "jsonstore")]
    for folder in [*folders, sample(t)]:
        files = sorted(folder.glob("attack/*/*"))[:120] or list(written(t, [ATTACK, *VARIANTS, *OVER_READS]))
        await t.fleet.run("service", "build", folder, must=True)
        reported = await natively(folder, files)
        t.expect("complete", any(reported), f"AddressSanitizer reports nothing in {folder.name}")
        for file, faults, replay in zip(files, reported, await replayed(t, folder, files), strict=True):
            t.expect(
                "D10", not faults or replay["verdict"] != "clean", f"{folder.name} is clean on {file.read_bytes()[:20]}"
            )


async def deterministic(t):
    folder = sample(t)
    copy = shutil.copytree(folder, t.fleet.work / "elsewhere")
    for each in folder, copy:
        await t.fleet.run("service", "build", each, must=True)
    modules = [[file.read_bytes() for file in each.glob("build/*.module")] for each in (folder, copy)]
    t.expect("D11", modules[0] and modules[0] == modules[1], "two builds of the same sources differ")
    files = list(written(t, [ATTACK, *VARIANTS, *OVER_READS, *CORRECT]))
    alone = {str(file): (await replayed(t, folder, [file]))[0] for file in files}
    for replay in await replayed(t, copy, t.rng.sample(files * 5, 5 * len(files))):
        same = all(replay.get(key) == alone[replay["file"]].get(key) for key in ("verdict", "faults"))
        t.expect("D11", same, f"{replay} after other requests, and {alone[replay['file']]} alone")


async def failed_builds(t):
    harness = "#include <stdlib.h>\nint LLVMFuzzerTestOneInput(const char *data, size_t size) { %s }\n"
    endless = "int LLVMFuzzerInitialize(int *argc, char ***argv) { for (volatile int i = 1; i;); return 0; }\n"
    for name, source, sound in (
        ("sound", harness % "return 0;", True),
        ("exits", harness % "exit(0);", False),
        ("endless", harness % "return 0;" + endless, False),
    ):
        (own := service(t, name, source) / "build/notes.txt").parent.mkdir()
        own.write_text("the owner's")
        done = await t.fleet.run("service", "build", own.parents[1])
        t.expect("D13", (done.returncode == 0) == sound, f"the build of `{name}` exits with {done.returncode}")
        t.expect("D13", own.exists(), f"the build of `{name}` removed the owner's file")


async def no_false_signature(t):
    """An ordinary host submits requests on which the native program is correct."""
    reported = await natively(sample(t), list(written(t, CORRECT)))
    t.expect("complete", not any(reported), "a request that should be correct faults natively")
    _, (liar, other, *_) = await t.up(services=["sample"])
    for request in CORRECT:
        await t.detect(liar, request, "sample")
    await t.certify(liar, ATTACK, "sample")
    await asyncio.sleep(2)
    for request in CORRECT:
        t.expect(
            "B2 B4", not await t.blocks(other, request, "sample"), f"the correct request {request[:12]} is blocked"
        )


async def no_variant_passes(t):
    sample(t)
    _, (detector, other, *_) = await t.up(services=["sample"])
    await t.certify(detector, ATTACK, "sample")
    for request in VARIANTS:
        reply = await t.check(other, request, "sample", report=True)
        t.expect("D2", reply != PLAIN_ALLOW, f"{request[:12]}, a variant of a confirmed bug, gets a plain allow")
    for request in OVER_READS:
        reply = await t.check(other, request, "sample", report=True)
        t.expect("D4", reply.get("unchecked") and "held" not in reply, f"the over-read {request} gets {reply}")
    await t.certify(detector, OVER_READS[-1], "sample")
    for request in OVER_READS:
        t.expect("D2", await t.blocks(other, request, "sample"), f"{request} passes, though its read has a signature")


async def no_escape(t):
    sample(t)
    _, (host, *_) = await t.up(services=["sample"])
    await t.certify(host, ATTACK, "sample")
    touched = t.fleet.work / "touched"
    for target in t.fleet.work / f"{host}/agent.toml", "/proc/self/mem", "/etc/os-release", f"touch {touched}":
        blocked = await t.blocks(host, b"O" + str(target).encode(), "sample")
        t.expect("D12", not blocked and not touched.exists(), f"a request has reached {target}")
    for _ in range(500):
        await t.check(host, t.rng.choice([b"W", b"J"]) + b"%x" % t.rng.getrandbits(t.rng.randrange(1, 65)), "sample")
    sound = await t.blocks(host, ATTACK, "sample") and await t.check(host, b"ping", "sample") == PLAIN_ALLOW
    t.expect("D12", sound, "the guard has stopped working after wild writes and calls")


STEPS = [as_address_sanitizer, deterministic, failed_builds, no_false_signature, no_variant_passes, no_escape]
