"""An overflow on the path for "no such user" gets no signature if the attacker picks a name of two letters.

Trigger: the server looks for /var/mail/al.box, and overflows a buffer when that is missing.
Control: the same attack with the name `ada` is signed.
Expected failure: the guard does not block the attack with the short name, though its bug is signed.
"""

from rig.fleet import LabFleet
from rig.servers import command_server
from rig.verdict import expect, fixed_bug, say

SOURCE = r"""
#include <stdio.h>
void do_mail(const char *text) {
    char path[300];
    snprintf(path, sizeof path, "/var/mail/%.*s.box", (int)strcspn(text, " "), text);
    if (fopen(path, "r")) return;
    char *volatile bounce = malloc(16);
    strcpy(bounce, text); /* The planted bug. */
}
"""


@fixed_bug("verdict-132")
def case():
    fleet = LabFleet(services=[command_server("app", SOURCE)])
    fleet.confirm(b"mail ada " + b"A" * 40)
    host = fleet.split()[1][0]
    assert host.verdict(b"mail bob " + b"A" * 40)["verdict"] == "block"
    say(reply := host.verdict(b"mail al " + b"A" * 40))
    expect(reply["verdict"] == "block", "the attack is blocked with a short name too")
