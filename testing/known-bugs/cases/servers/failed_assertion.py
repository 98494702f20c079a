"""A request fails an assertion, or crashes an unchecked library. The server is compiled with the option for aborts.

Trigger: `assert`, the server's own function for assertions, and a null pointer inside a library.
Control: an abort that follows a failed write or allocation is not signed, nor is another caller of that function. A
signed abort goes ahead if its request has written or read a file.
Before the fix: nothing was signed, and each attack ended the server.
"""

import signal
import subprocess

from rig.fleet import LabFleet
from rig.names import signatures
from rig.program import WORK, wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug

LIBRARY = "int greet(const char *s) { int one = 1, *volatile list = *s == '1' ? 0 : &one; return *list; }"
SOURCE = """
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <unistd.h>
#define APART __attribute__((noinline))
int greet(const char *);
static int count;
APART _Noreturn static void panic(const char *why) { fprintf(stderr, "%s\\n", why), abort(); }
APART static void do_KEY(char *s) { count++, assert(*s != '1'), count--; }
APART static void do_TAG(char *s) { if (*s == '1') panic("bad tag"); }
APART static void do_AUDIT(char *s) { if (*s == '1') panic("damage"); }
APART static void do_SYNC(char *s) { if (fsync(-1)) panic("cannot sync"); }
APART static void do_GROW(char *s) { char *volatile block = malloc(1UL << 60); assert(block); }
static void do_LOAD(char *s) { close(open("/dev/null", O_RDONLY)), do_KEY(s); }
static void do_SAVE(char *s) { fsync(1), errno = 0, do_KEY(s); }
static void do_COUNT(char *s) { if (count) _exit(1); }
static void do_GREET(char *s) { sink = greet(s); }
"""


@fixed_bug("public-27", "public-32")
def case():
    (WORK / "part.c").write_text(LIBRARY)
    subprocess.run(["clang-19", "-shared", "-fPIC", "part.c", "-o", "part.so"], cwd=WORK, check=True)
    folder = command_server("keys", SOURCE, flags=["-fcordon-aborts", WORK / "part.so"])
    fleet = LabFleet(services=[folder])
    for excused in b"SYNC 1", b"GROW 1":
        assert fleet.hosts[0].detect(excused)[0] == 422

    detector = Server(fleet.hosts[0], folder, "always")
    wait_for(lambda: [it["detector"] for it in fleet.hosts[0].status().get("servers", [])] == [True])
    assert detector.serves(b"KEY 0") and not detector.serves(b"KEY 1")
    for attack in b"TAG 1", b"GREET 1":
        fleet.confirm(attack)
    hosts = iter(fleet.hosts[1:])

    def attacked(attack):
        server = Server(host := next(hosts), folder)
        wait_for(lambda: signatures(host) == [3])
        assert server.serves(b"GREET 0") and not server.serves(attack)
        return server

    server = attacked(b"KEY 1")
    expect(not server.serves(b"TAG 1") and server.serves(b"COUNT"), "both assertions are undone")
    expect(attacked(b"GREET 1").process.wait() == 86, "the library's crash is stopped, which ends the worker")
    for attack in b"LOAD 1", b"SAVE 1", b"SYNC 1":
        expect(attacked(attack).process.wait() == -signal.SIGABRT, f"{attack} aborts")
    expect(fleet.hosts[0].verdict(b"AUDIT 1")["verdict"] != "block", "another caller's assertion is not covered")
