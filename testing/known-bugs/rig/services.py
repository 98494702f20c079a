"""Small services with planted bugs, and their requests."""

import json
import re
import shutil
import subprocess
import tomllib

from rig.program import ROOT, WORK, cordon

# In `fresh` and in `toy`, this record is harmless, and uses up any budget.
COSTLY = b"S\xff\xff\0"

# This change gives every bug of `toy` another name. Make it last.
MOVED = "route", "path"

TOY = r"""
#include <stddef.h>
#include <stdint.h>
static volatile unsigned sink;
%(routes)s
int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    sink = %(version)d;
    for (; size >= 4; data += 4, size -= 4) {
        unsigned number = data[1] << 8 | data[2];
        if (data[0] == 'R' && number < sizeof routes / sizeof *routes) routes[number](data[3]);
        if (data[0] == 'S') for (uint64_t rounds = (uint64_t)number << 16; rounds--;) sink = sink * 31 + 1;
    }
    return 0;
}
"""
ROUTE = "static void route%d(unsigned slot) { volatile char slots[16]; if (slot >= 16) slots[slot] = 1; }\n"

COMMANDS = r"""
#define _GNU_SOURCE
#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
volatile long sink;
%(source)s
int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    char *line = memcpy(calloc(size + 1, 1), data, size), *argument = strchr(line, ' ');
    if (argument) {
        *argument++ = 0;
        %(calls)s
    }
    free(line);
    return 0;
}
"""
MAIN = r"""
#include <stdio.h>
int LLVMFuzzerTestOneInput(const char *, size_t);
int main(void) {
    static char input[1 << 20];
    return LLVMFuzzerTestOneInput(input, fread(input, 1, sizeof input, stdin));
}
"""


def bug(number, slot=16):
    """A request that trips this planted bug of `fresh` or `toy`. With a slot below 16 it is harmless."""
    return b"R" + number.to_bytes(2, "big") + bytes([slot])


def name_of(folder):
    return tomllib.loads((folder / "service.toml").read_text())["name"]


def fixture(name):
    """A copy of one of the project's own services."""
    folder = WORK / "services" / name
    if not folder.exists():
        shutil.copytree(ROOT / "services" / name, folder)
    return folder


def build_service(name, source, settings="", benign=(b"PING",), max_request_bytes=65536, version=0):
    """Builds a service from one C file, and returns its folder. `settings` are more lines for its service.toml."""
    folder = WORK / "services" / f"{name}{version}"
    (folder / "benign").mkdir(parents=True)
    for number, request in enumerate(benign):
        (folder / "benign" / str(number)).write_bytes(request)
    (folder / "harness.c").write_text(source)
    head = f'name = "{name}"\nsources = ["harness.c"]\nmax_request_bytes = {max_request_bytes}\n'
    (folder / "service.toml").write_text(f"{head}{settings}\n")
    cordon("service", "build", folder)
    return folder


def toy(version=0, name="toy", bugs=64, **options):
    """Builds a small service that takes the requests of `fresh`. Its versions differ only in a constant."""
    routes = "".join(ROUTE % number for number in range(bugs))
    routes += "static void (*const routes[])(unsigned) = {%s};" % ", ".join(f"route{n}" for n in range(bugs))
    source = TOY % {"routes": routes, "version": version}
    return build_service(name, source, benign=[bug(0, slot=3)], version=version, **options)


def changed_toy(version, *changes, bugs=8, **options):
    """Builds `toy` with a few bugs, after each pair of `changes` has been replaced in its source."""
    routes = "".join(ROUTE % number for number in range(bugs))
    routes += "static void (*const routes[])(unsigned) = {%s};" % ", ".join(f"route{n}" for n in range(bugs))
    source = TOY % {"routes": routes, "version": version}
    for old, new in changes:
        assert old in source
        source = source.replace(old, new)
    return build_service("toy", source, benign=[bug(0, slot=3)], version=version, **options)


def fixing(number):
    """The change that fixes this bug of `toy`."""
    return ROUTE % number, f"static void route{number}(unsigned slot) {{ sink = {number}; }}\n"


def commands_source(source):
    """A harness in which the request `COMMAND ARGUMENT` calls the source's `do_COMMAND(ARGUMENT)`."""
    commands = re.findall(r"void do_(\w+)\(", source)
    calls = "\n".join(f'if (!strcmp(line, "{command}")) do_{command}(argument);' for command in commands)
    return COMMANDS % {"source": source, "calls": calls}


def command_service(name, source, **options):
    return build_service(name, commands_source(source), **options)


def run_natively(folder, request, sanitized=True):
    """Runs the request in a native build, which is the truth about it, and returns the finished process."""
    program = WORK / f"{folder.name}-{'sanitized' if sanitized else 'plain'}"
    if not program.exists():
        (WORK / "main.c").write_text(MAIN)
        flags = ["-O1", "-fsanitize=address,undefined", "-fno-sanitize-recover=all"] if sanitized else ["-O2"]
        subprocess.run(
            ["clang-19", "-w", *flags, folder / "harness.c", WORK / "main.c", "-lm", "-o", program], check=True
        )
    # AddressSanitizer cannot start on kernels that randomize addresses widely.
    command, environment = ["/usr/bin/setarch", "-R", program], {"ASAN_OPTIONS": "detect_leaks=0:symbolize=0"}
    return subprocess.run(command, input=request, capture_output=True, env=environment)


def replay(folder, *requests):
    """What `cordon service replay` says of the last request, when it is given them all in order."""
    files = [WORK / f"request{number}" for number in range(len(requests))]
    for file, request in zip(files, requests):
        file.write_bytes(request)
    return json.loads(cordon("service", "replay", folder, *files).splitlines()[-1])
