"""A correct program requires an address's top two bytes to be zeros, where the sandbox has not marked them.

Trigger: it reads them after copying a pointer in a vector, from a frame's address, or from a stale pointer into the stack.
Control: natively, every one of those requests is clean. If the pointer is a plain one, a detector's report is refused.
Before the fix: each of the three gets a signature, and another host blocks it.
"""

from rig.fleet import LabFleet
from rig.services import command_service, run_natively
from rig.verdict import expect, fixed_bug, never, say

SOURCE = """
typedef long pair __attribute__((vector_size(16)));
static volatile union { void *pointer; pair both; unsigned char bytes[16]; } box, copy;
#define REQUIRE_ZEROS(it) if (it.bytes[6] || it.bytes[7]) ((volatile char *)malloc(2))[8] = 1
static void store_block(void) { for (int turn = 0; turn < 300; turn++) box.pointer = malloc(4); }
__attribute__((noinline)) static void store_variable(void) { char text[8]; box.pointer = text; }
void do_PLAIN(char *s) { store_block(); REQUIRE_ZEROS(box); }
void do_VECTOR(char *s) { store_block(); copy.both = box.both; REQUIRE_ZEROS(copy); }
void do_FRAME(char *s) { box.pointer = __builtin_frame_address(0); REQUIRE_ZEROS(box); }
void do_STALE(char *s) {
    store_variable();
    void *stale = box.pointer;
    store_variable();
    box.pointer = stale;
    REQUIRE_ZEROS(box);
}
"""
REQUESTS = [b"VECTOR a", b"FRAME a", b"STALE a"]


@fixed_bug("sandbox-23")
def case():
    service = command_service("boxes", SOURCE)
    assert all(run_natively(service, it).returncode == 0 for it in [b"PLAIN a", *REQUESTS])
    host, other, *_ = LabFleet(services=[service]).hosts
    assert host.detect(b"PLAIN a")[0] == 422
    for request in REQUESTS:
        say(host.detect(request))
        expect(never(lambda request=request: other.blocks(request)), f"{request} gets no signature")
