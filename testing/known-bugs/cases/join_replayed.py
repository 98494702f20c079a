"""A stranger replays a request to join that was never granted, and moves a host or brings a removed one back.

Trigger: the stranger saw an unencrypted query of a repeated or interrupted `cordon join`, and the token is still live.
Control: before the replay, the host is at its new address, and the removed host is not enrolled.
Before the fix: the first goes back to its old address, and the second is enrolled again.
"""

import subprocess

from rig.fleet import FoundedFleet
from rig.program import spawn, wait_for
from rig.verdict import expect, fixed_bug, never
from rig.wire import bound


def overhear(fleet, token, number):
    """Runs `cordon join` until it has asked an address of the stranger's, and returns that query."""
    udp = bound((fleet.ip, 0), timeout=30)
    join = spawn(*fleet.join_words(number), *["--seed", "%s:%d" % udp.getsockname()] * 500, stdin=subprocess.PIPE)
    join.stdin.write(token.encode())
    join.stdin.close()
    query = udp.recv(2048)
    join.kill()
    join.wait()
    return query


def send_again(fleet, query):
    """Sets the flag `submit`, which is not sealed, and is one of the first bytes after the query's last seal."""
    udp, end = bound((fleet.ip, 0)), len(query.rstrip(b"\0"))
    for at in range(end, end + 3):
        udp.sendto(query[:at] + b"\1" + query[at + 1 :], fleet.split()[0][0].address)


@fixed_bug("operator-15")
def case():
    fleet = FoundedFleet()
    token = fleet.command("token", "create", "--datacenter", "home", "--uses", 10).strip()

    def address_of(name):
        return next((host["address"] for host in fleet.query("host", "list") if host["name"] == name), None)

    assert fleet.join(token, 8).returncode == 0
    query, new = overhear(fleet, token, 8), "127.9.9.9:7500"
    assert fleet.join(token, 8, address=new).returncode == 0
    wait_for(lambda: address_of("h8") == new)
    send_again(fleet, query)
    expect(never(lambda: address_of("h8") != new), "a host stays at the address to which it moved")

    query = overhear(fleet, token, 9)
    assert fleet.join(token, 9).returncode == 0
    fleet.command("host", "leave", "h9")
    assert not address_of("h9")
    send_again(fleet, query)
    expect(never(lambda: address_of("h9")), "a removed host stays out")
