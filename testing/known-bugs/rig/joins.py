"""A stranger who sees the queries of `cordon join`."""

import subprocess

from rig.program import spawn
from rig.wire import bound


def overhear(fleet, token, number, address=None):
    """Runs `cordon join` until it has asked an address of the stranger's, and returns that query."""
    udp = bound((fleet.ip, 0), timeout=30)
    seeds = ["--seed", "%s:%d" % udp.getsockname()] * 500
    join = spawn(*fleet.join_words(number, address), *seeds, stdin=subprocess.PIPE)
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
