"""An agent that has missed an upgrade must not judge its server's report by the builds that it knows.

Trigger: the host starts while it is cut off, and its detector runs the new build, which alone has the bug.
Control: the detector stops the attack, and the agent's replay on the old build has ended before the cut does.
"""

from rig.fleet import LabFleet
from rig.network import cut, heal
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import eventually, expect, fixed_bug

OVERFLOW = "static void do_%s(char *s) { char name[8]; sink = *strcpy(name, s); }\n"


@fixed_bug("record-5", needs=["nftables"])
def case():
    old = command_server("two", OVERFLOW % "A")
    fleet = LabFleet(services=[old])
    host, other, *_ = fleet.split()[1]
    host.stop()
    old.rename(old.with_name("old"))
    new = command_server("two", OVERFLOW % "A" + OVERFLOW % "B")
    fleet.command("upgrade", new)
    cut([host])
    host.start()
    server = Server(host, new, detect="always")
    wait_for(lambda: any(it["detector"] for it in host.status().get("servers", [])))
    for word in b"B", b"A":
        assert not server.serves(word + b" " + b"x" * 40)
    wait_for(lambda: b"x" * 8 in (host.home / "data" / "store").read_bytes())
    heal()
    expect(eventually(lambda: other.blocks(b"B " + b"x" * 40)), "the attack gets a signature")
