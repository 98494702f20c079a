"""The hosts of a retired committee can make an operator take an old log for the current one.

Trigger: the founding members, which are ordinary hosts by now, repeat the answers that they gave while the log was empty.
The operator has no cached log, and hears from no other host first.
Control: while they are correct, the audit covers the signature. While they and the others are silent, it fails.
Before the fix: the audit passes on 0 entries.
"""

import shutil
import threading
from contextlib import suppress

from codec import Reader, number
from link import VERSION, Link

from rig.fleet import FoundedFleet
from rig.program import summary, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug, say
from rig.wire import ask_as, bound, identity, secret

RECOVERY_QUERY, PRESENT, WANT_SEALED_PRESENCE = b"\3", b"\4", b"\x17"


def repeat(udp, link, presence, asked):
    while True:
        with suppress(OSError):
            datagram, link.address = udp.recvfrom(2048)
            if datagram[0] == VERSION and (query := link.open(datagram) or b"")[:1] in (RECOVERY_QUERY, WANT_SEALED_PRESENCE):
                asked.add(udp)
                link.send(udp, PRESENT + number(Reader(query[1:]).number()) + presence)


def audit(fleet):
    shutil.rmtree(fleet.folder / "cache", ignore_errors=True)
    done = fleet.attempt("audit")
    say(summary(done))
    return done


@fixed_bug("operator-4")
def case():
    fleet = FoundedFleet(hosts=10)
    founders, (asker, *_) = fleet.split()
    asker.kill()
    answers = [wait_for(lambda: ask_as(asker, host, RECOVERY_QUERY + b"\1", PRESENT + b"\1"))[2:] for host in founders]
    asker.start()
    for host in founders:
        fleet.command("host", "update", host.name, "--eligible", "false")
    fleet.command("rotate")
    wait_for(lambda: not set(fleet.split()[0]) & set(founders))
    fleet.confirm(bug(1))
    assert audit(fleet).returncode == 0
    fleet.stop()
    assert audit(fleet).returncode != 0
    asked = set()
    for host, answer in zip(founders, answers):
        link = Link(host.id, identity(host), secret(fleet.folder / "alice.key").link, None)
        threading.Thread(target=repeat, args=(bound(host.address), link, answer, asked), daemon=True).start()
    done = audit(fleet)
    assert len(asked) >= 3 and "no host answers" not in done.stderr, "2f+1 of them must have been heard"
    expect(done.returncode != 0, "the audit fails, since it has not read the current log")
