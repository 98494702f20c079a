"""A program tests a pointer's last byte, and then gets the byte before it from a function.

Trigger: a union holds a pointer to the 300th block. Only the sandbox's thorough copy notices either read.
Control: natively, the legitimate request is clean and both exploits fault. The plain exploit is confirmed and blocked.
The legitimate request gets no signature, as it did when the sandbox followed the first test.
Before the fix: the variant gets a plain `allow`.
"""

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.services import command_service, run_natively
from rig.verdict import expect, fixed_bug, say

SOURCE = """
union value { char *pointer; unsigned char bytes[8]; };
static int kind(union value *value) { return value->bytes[6]; }
static int holds_pointer(int blocks) {
    union value *value = calloc(1, 8);
    while (blocks--) value->pointer = malloc(4);
    return value->bytes[7] == 0 && kind(value) == 0;
}
void do_PUT(char *blocks) { if (holds_pointer(atoi(blocks))) ((volatile char *)malloc(4))[8] = 1; }
void do_GET(char *blocks) { if (!holds_pointer(atoi(blocks))) ((volatile char *)malloc(2))[8] = 1; }
"""


@fixed_bug("sandbox-23")
def case():
    service = command_service("boxes", SOURCE, benign=[b"GET 1"])
    attack, variant, legitimate = b"PUT 1", b"PUT 300", b"GET 300"
    assert [run_natively(service, it).returncode != 0 for it in (attack, variant, legitimate)] == [True, True, False]
    fleet = FoundedFleet(service=service)
    host, other, *_ = fleet.split()[1]
    wait_for(lambda: host.keeps(attack))
    wait_for(lambda: other.check(attack).get("entry"))
    assert host.detect(legitimate)[0] == 422 and not other.blocks(legitimate)
    say(answer := other.check(variant))
    expect(answer["verdict"] == "block" or answer.get("unchecked"), "the variant gets no plain allow")
