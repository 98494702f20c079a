"""The guard does not report a fault that only its own values for a harmless over-read cause.

Trigger: the program divides by a function of the byte after a block, which glibc makes 0x21. That gives 0 for 0, 1 and 0xff.
Control: a division by the whole byte is not reported. The native program runs both requests without harm.
"""

from rig.fleet import LabFleet
from rig.services import command_service, run_natively
from rig.verdict import expect, fixed_bug, never

SOURCE = r"""
static void do_NAME(char *s) { char name[8]; sink = *strcpy(name, s); } /* The planted bug. */
static int look_ahead(void) {
    volatile unsigned char *tag = malloc(24);
    sink = (long)malloc(24);
    return tag[24];
}
static void do_BYTE(char *s) { sink = 1000 / look_ahead(); }
static void do_BIT(char *s) { int byte = look_ahead(); sink = 1000 / ((byte ^ byte >> 1) & 0x20); }
"""


@fixed_bug("agent-16")
def case():
    service = command_service("peek", SOURCE)
    assert all(run_natively(service, word, sanitized=False).returncode == 0 for word in (b"BYTE a", b"BIT a"))
    fleet = LabFleet(services=[service])
    fleet.confirm(b"NAME " + b"x" * 40)
    host = fleet.hosts[0]
    assert host.verdict(b"BYTE a", report=True)["reason"] == "faulting_read"
    expect(never(lambda: host.verdict(b"BIT a", report=True)["verdict"] == "block"), "it gets no signature")
