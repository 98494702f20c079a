"""`cordon explain` allows a request that the guard blocks, and it and `cordon audit` blame sound evidence.

Trigger: a variant jumps into another block. Two signatures cover another variant, and each in turn is observed.
The operator's machine then has too little address space for a sandbox.
Control: the guard blocks both variants, and the audit passes without that limit.
Before the fix: `explain` says `allow`, and both commands say that there is no evidence.
"""

import resource

from rig.fleet import FoundedFleet
from rig.program import WORK, attempt
from rig.servers import command_server
from rig.verdict import expect, fixed_bug
from rig.versions import sign, with_approvals

BLOCKS = """
static char *a, *b, *c, *volatile others[64];
__attribute__((constructor)) static void start(void) {
    a = malloc(64);
    b = malloc(64);
    c = malloc(64);
    for (int n = 0; n < 64; n++) others[n] = malloc(64);
}
__attribute__((noinline)) static void put(volatile char *block, const char *at) { block[atoi(at)] = 1; }
void do_A(char *at) { put(a, at); }
void do_C(char *at) { put(c, at); }
"""


def with_little_memory():
    resource.setrlimit(resource.RLIMIT_AS, (16 << 30, 16 << 30))


@fixed_bug("tools-6", "tools-26", "tools-34")
def case():
    old = command_server("app", BLOCKS + "void do_B(char *at) { ((volatile char *)b)[atoi(at)] = 2; }")
    fleet = FoundedFleet(hosts=7, service=old.rename(old.with_name("old")))

    def is_explained(request):
        assert fleet.hosts[0].blocks(request)
        (WORK / "request").write_bytes(request)
        return fleet.query("explain", "app", WORK / "request")["verdict"] == "block"

    entries = [sign(fleet, request) for request in (b"A 64", b"B 64")]
    expect(all(is_explained(b"A %d" % at) for at in (200, 240, 280)), "a jump is explained")
    with_approvals(fleet, "upgrade", command_server("app", BLOCKS + "void do_B(char *at) { put(b, at); }"))
    verdicts = []
    for entry in entries:
        with_approvals(fleet, "observe", "app", "on", "--entry", entry)
        verdicts.append(is_explained(b"C 64"))
        with_approvals(fleet, "observe", "app", "off", "--entry", entry)
    expect(all(verdicts), "an observed signature hides no other")

    fleet.command("audit", "--export", WORK / "export")
    done = attempt("audit", "--offline", WORK / "export", preexec_fn=with_little_memory)
    expect("found no evidence" not in done.stdout, "a failure of this machine is not called a lack of evidence")
