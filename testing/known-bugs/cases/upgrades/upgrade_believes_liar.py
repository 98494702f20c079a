"""One lying ordinary host makes an upgrade drop a signature, and revoke a bug that nobody has reported.

Trigger: the liar sends the command inputs of its own, unasked. One trips a known bug only on the old build. The other
trips a revoked bug and a secret one.
Control: the liar does reach the command's address, and the upgrade succeeds.
Before the fix: the known exploit is allowed, and the secret bug is revoked.
"""

import contextlib
import threading

from codec import listed, number, sized
from link import VERSION, Link
from rig.fleet import FoundedFleet
from rig.services import MOVED, bug, changed_toy, replay
from rig.verdict import expect, fixed_bug
from rig.wire import bound, identity, secret

KNOWN, WRONG, SECRET = 1, 2, 3
EVIDENCE, FROM_THE_OPERATOR = b"\7", bytes([VERSION]) + b"\xff\xff\xff\xff"
STRICT = "    sink = 1;", "    if (size && data[0] != 'R') return 0;"


def lie(link, udp, lies, done):
    while not done.is_set():
        with contextlib.suppress(OSError):
            datagram, source = udp.recvfrom(2048)
            if datagram.startswith(FROM_THE_OPERATOR):
                link.address = source
        for message in lies if link.address else []:
            link.send(udp, message)


@fixed_bug("operator-1")
def case():
    fleet = FoundedFleet(service=changed_toy(0))
    fleet.confirm(bug(KNOWN))
    fleet.command("revoke", fleet.confirm(bug(WRONG)))
    host, *_, liar = fleet.split()[1]
    liar.kill()

    def evidence(named, data):
        name = bytes.fromhex(replay(fleet.service, bug(named))["faults"][0]["bug"])
        return EVIDENCE + number(0) + name + sized(data) + listed([])

    lies = evidence(KNOWN, b"????" + bug(KNOWN)), evidence(WRONG, bug(WRONG) + bug(SECRET))
    link, done = Link(liar.id, identity(liar), secret(fleet.folder / "alice.key").link, None), threading.Event()
    threading.Thread(target=lie, args=(link, bound(liar.address, 0.001), lies, done), daemon=True).start()
    fleet.command("upgrade", changed_toy(1, STRICT, MOVED))
    done.set()
    assert link.address
    fleet.settle()
    expect(host.blocks(bug(KNOWN)), "a signature whose exploit still works is kept")
    expect(fleet.query("status")["services"][0]["revoked"] == 1, "only the revoked bug is revoked")
