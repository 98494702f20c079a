"""Versions of one small server, for cases about upgrades and restores."""

import re
import shlex
import signal

from rig.program import WORK, cordon, summary, wait_for
from rig.servers import MAIN, Server
from rig.services import COMMANDS
from rig.verdict import say

BUGS = "ABCD"
FUNCTION = """__attribute__((noinline)) static void %(function)s(const char *text) {
    volatile char *field = malloc(%(size)d);
    for (long at = 0; text[at]; at++) field[at] = text[at];
    sink += field[0] + '%(bug)s';
    free((void *)field);
}
"""
# A request in lower case is a variant: it overruns another block at the same place.
TWINS = """__attribute__((noinline)) static void fill_%(function)s(volatile char *field, const char *text) {
    for (long at = 0; text[at]; at++) field[at] = text[at];
    sink += field[0] + '%(bug)s';
    free((void *)field);
}
__attribute__((noinline)) static void %(function)s(const char *text) { fill_%(function)s(malloc(%(size)d), text); }
__attribute__((noinline)) static void other_%(function)s(const char *text) {
    fill_%(function)s(malloc(%(size)d - 1), text);
}
"""


def overrun(bug, length=18):
    """By default it overruns the block by two bytes, which a server survives."""
    return f"{bug} ".encode() + b"x" * length


def app(version, renamed="", size=16, twins=False):
    """Builds a version of the service `app`. Each bug in `renamed` has a name that no other version gives it."""
    (folder := WORK / "services" / f"app{version}").mkdir(parents=True)
    functions = {bug: f"copy_{bug}{version if bug in renamed else ''}" for bug in BUGS}
    source = f"int version = {version};\n"
    text = TWINS if twins else FUNCTION
    source += "".join(text % {"function": name, "size": size, "bug": bug} for bug, name in functions.items())
    functions |= {bug.lower(): f"other_{name}" for bug, name in functions.items() if twins}
    calls = "\n".join(f'if (!strcmp(line, "{bug}")) {function}(argument);' for bug, function in functions.items())
    (folder / "server.c").write_text(COMMANDS % {"source": source, "calls": calls} + MAIN)
    (folder / "service.toml").write_text('name = "app"\ncommand = ["./server", "7000"]\n')
    cordon("cc", "-O2", "-w", "-o", "server", "server.c", cwd=folder)
    cordon("service", "build", folder)
    return folder


def linked_server(host, folder, **options):
    """A server that its agent knows of."""
    server = Server(host, folder, **options)
    wait_for(lambda: any(it["pid"] == server.process.pid for it in host.status().get("servers", [])))
    return server


def sign(fleet, request):
    """Has the request signed on every enrolled build, and returns the entry by which the newest blocks or counts it."""
    detector = next(host for host in fleet.split()[1] if host.is_alive())
    wait_for(lambda: detector.detect(request)[0] in (200, 202))
    wait_for(lambda: not any(host.status().get("unordered") for host in fleet.running()))
    fleet.settle()
    return wait_for(lambda: (reply := detector.check(request)).get("entry") or reply.get("would_block"))


def sign_twins(fleet, bug):
    """Has two variants detected while the members are paused, so that each gets an entry. Returns one of those."""
    members, (first, second, *_) = fleet.split()
    for host in members:
        host.signal(signal.SIGSTOP)
    wait_for(lambda: first.keeps(overrun(bug)))
    wait_for(lambda: second.keeps(overrun(bug.lower())))
    for host in members:
        host.signal(signal.SIGCONT)
    return sign(fleet, overrun(bug))


def approving(fleet, *words):
    """Gives a command as the guide says: the other operator approves each draft, and a long command is run again."""
    done, by = fleet.attempt(*words), "operator"
    while draft := re.search(r"cordon approve ([^-\s`][^`]*)`", done.stderr):
        by = "bob" if by == "operator" else "operator"
        exports = [it for at, word in enumerate(words) if word == "--imported" for it in words[at : at + 2]]
        done = fleet.attempt("approve", *shlex.split(draft[1]), *exports, by=by)
        if done.returncode == 0 and words[0] in ("import", "enrol", "upgrade"):
            done, by = fleet.attempt(*words), "operator"
    return done


def with_approvals(fleet, *words):
    """The same, for a command that must succeed."""
    done = approving(fleet, *words)
    assert done.returncode == 0, f"cordon {words}: {summary(done)}\n{fleet.command('log')}"
    fleet.settle()


def printed_commands(done):
    """The commands for each conflict that an import has printed, without `cordon` and `--config`."""
    lines = re.findall(r"^conflict: .*\n  (.*)", done.stdout, re.MULTILINE)
    return [[shlex.split(command)[1:-2] for command in line.split(" && ")] for line in lines]


def conflicts(fleet, *words):
    """Imports an export, which must fail for its conflicts and nothing else, or succeed. Returns their commands."""
    done = approving(fleet, "import", *words)
    found = printed_commands(done)
    assert done.returncode == bool(found) and "not imported whole" not in done.stderr, summary(done)
    fleet.settle()
    return found


def follow(fleet, *words):
    """Imports an export, and gives every command that this prints. The fleet must then agree with the export."""
    for _ in range(3):
        found = conflicts(fleet, *words)
        if not found:
            return
        for command in (it for commands in found for it in commands):
            say(*command)
            conflicts(fleet, *command[1:]) if command[0] == "import" else with_approvals(fleet, *command)
    assert not conflicts(fleet, *words), fleet.command("log")
