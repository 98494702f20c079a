"""On a full disk, a revocation deletes the saved table, and a new signature never reaches it.

Trigger: the folder of tables has no free block or inode. A server then starts with no agent, as after a reboot.
Control: the host's running server follows the log.
Before the fix: the new server had no signature.
"""

import shutil
import subprocess
from pathlib import Path

from rig.names import NAME, TOWN, names_fleet, signatures
from rig.program import wait_for
from rig.servers import Server, armed_server
from rig.verdict import expect, fixed_bug


@fixed_bug("clients-33", "record-6")
def case():
    fleet, folder = names_fleet()
    entry, host = fleet.confirm(TOWN), fleet.split()[1][1]
    host.stop()
    table = Path(f"{host.api}.tables/names")
    saved = table.read_bytes()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4k,nr_inodes=2", "none", table.parent], check=True)
    table.write_bytes(saved)
    # While this is open, deleting the table frees no space.
    with table.open():
        host.restart()
        running = armed_server(host, folder)
        fleet.confirm(NAME)
        fleet.command("revoke", entry)
        wait_for(lambda: running.serves(TOWN) and signatures(host) == [1])
        host.stop()
    shutil.rmtree(f"{host.api}.unsaved", ignore_errors=True)
    server = Server(host, folder)
    assert server.serves(TOWN)
    expect(not server.serves(NAME), "a new server stops the exploit that is in force")
