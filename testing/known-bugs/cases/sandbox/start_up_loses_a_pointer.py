"""A correct start-up takes a pointer apart, and the start-up that reads zeros for its top bytes loses it.

Trigger: start-up swaps two pointers a byte at a time with XOR. In one service it then checks the result.
Control: natively, both services are clean and the exploit faults. With a swap through a variable, the service builds,
and the exploit trips its bug.
Before the fix: `build` refuses the service that checks. In the other, the exploit is over budget, so it cannot be signed.
"""

from rig.program import WORK, attempt
from rig.services import command_service, replay, run_natively
from rig.verdict import expect, fixed_bug, say

SOURCE = """
static char *names[300];
static void swap(char *a, char *b) { %s; }
__attribute__((constructor)) static void start(void) {
    for (int at = 0; at < 299; at++) names[at] = strdup("name");
    char *last = names[299] = malloc(64);
    for (int at = 0; at < 8; at++) swap((char *)&names[0] + at, (char *)&names[299] + at);
    /* check */
}
void do_SET(char *index) { names[0][atoi(index)] = 'x'; } /* The planted bug. */
"""
PLAIN, XOR = "char held = *a; *a = *b, *b = held", "*a ^= *b, *b ^= *a, *a ^= *b"
CHECK = "if (names[0] != last) abort();"
EXPLOIT = b"SET 64"


@fixed_bug("sandbox-22")
def case():
    plain = command_service("plain", (SOURCE % PLAIN).replace("/* check */", CHECK))
    assert replay(plain, EXPLOIT)["verdict"] == "fault"
    service = command_service("xor", SOURCE % XOR)
    assert run_natively(service, b"SET 1").returncode == 0 and run_natively(service, EXPLOIT).returncode != 0
    say(answer := replay(service, EXPLOIT))
    expect(answer["verdict"] == "fault", "the exploit trips its bug")

    harness = service / "harness.c"
    harness.write_text(harness.read_text().replace("/* check */", CHECK))
    checking = service.rename(WORK / "checking")
    assert run_natively(checking, b"SET 1").returncode == 0
    built = attempt("service", "build", checking)
    assert built.returncode == 0 or "top bytes" in built.stderr, built.stderr
    expect(built.returncode == 0, "the service that checks its pointer builds")
