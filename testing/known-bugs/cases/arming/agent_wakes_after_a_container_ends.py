"""A server stops an attack while its agent is paused, and then ends. The agent wakes, and a new server starts.

Trigger: the ended server had a `/dev/shm` of its own, as in a container.
Control: another host's server, whose `/dev/shm` stays, has its attack logged.
Expected failure: the attack is never logged.
"""

import os
import signal
from contextlib import suppress

from rig.names import NAME, has_unread_message, helpers, names_fleet, signatures
from rig.program import wait_for
from rig.servers import Server
from rig.verdict import eventually, expect, open_bug

# The case's own folder may lie in /dev/shm.
MOUNTS = 'mount -t tmpfs none /dev/shm && mkdir -p "$PWD" && mount --no-canonicalize --bind . "$PWD" && exec "$@"'


@open_bug("clients-410", needs=["iproute2"])
def case():
    fleet, folder = names_fleet()
    fleet.confirm(NAME)
    plain, contained = hosts = fleet.split()[1][:2]
    container = "unshare", "--mount", "sh", "-c", MOUNTS, "sh"
    servers = Server(plain, folder), Server(contained, folder, prefix=container)
    wait_for(lambda: all(signatures(host) == [1] for host in hosts))
    for host in hosts:
        host.signal(signal.SIGSTOP)
    wait_for(lambda: all(map(has_unread_message, hosts)))
    assert not any(server.serves(NAME) for server in servers)
    for process in *(server.process.pid for server in servers), *helpers():
        with suppress(ProcessLookupError):
            os.kill(process, signal.SIGTERM)
    wait_for(lambda: not helpers())

    def has_logged(host):
        return any('"client"' in line and "do_NAME" in line for line in host.said().splitlines())

    for host in hosts:
        host.signal(signal.SIGCONT)
        Server(host, folder)
    wait_for(lambda: has_logged(plain))
    expect(eventually(lambda: has_logged(contained)), "the contained server's attack is logged")
