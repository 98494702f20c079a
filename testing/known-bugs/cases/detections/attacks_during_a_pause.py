"""While the committee is paused, a detector reports only the first few bugs with which it is attacked.

Trigger: the members are frozen, and a detector is attacked with six bugs, 0.5 s apart.
Control: the detector stops each attack, and four get a signature once the members go on.
"""

import signal
import time

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import eventually, expect, fixed_bug, say

WORDS = "ABCDEF"
SOURCE = "".join(f"static void do_{it}(char *s) {{ char name[8]; sink = *strcpy(name, s); }}\n" for it in WORDS)


@fixed_bug("servers-11", alone=True)
def case():
    service = command_server("six", SOURCE)
    members, (host, *_) = LabFleet(services=[service]).split()
    server = Server(host, service, detect="always")
    wait_for(lambda: any(it["detector"] for it in host.status().get("servers", [])))
    for member in members:
        member.signal(signal.SIGSTOP)
    for word in WORDS:
        assert not server.serves(word.encode() + b" " + b"x" * 40)
        time.sleep(0.5)
    for member in members:
        member.signal(signal.SIGCONT)
    wait_for(lambda: host.height() >= 4)
    expect(eventually(lambda: host.height() == len(WORDS)), "every attack gets a signature")
    say(host.height(), "signatures")
