"""After the host's clock is set back, stopped attacks get no log line.

Trigger: the agent's date goes back by an hour, after one line.
Control: the first attack has its line.
Before the fix: the allowance of lines ran on that clock.
"""

import os
import subprocess

from rig.names import TOWN, names_fleet
from rig.program import WORK, WRONG_CLOCK, wait_for
from rig.servers import armed_server
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("clients-13")
def case():
    fleet, folder = names_fleet()
    fleet.confirm(TOWN)
    host, library, mark = fleet.split()[1][0], WORK / "clock.so", WORK / "stepped"
    days = f'(access("{mark}", F_OK) ? 0 : -1 / 24.)'
    words = ["clang-19", "-shared", "-fPIC", f"-DDAYS={days}", "-xc", "-", "-o", library]
    subprocess.run(words, input=WRONG_CLOCK, text=True, check=True)
    host.stop()
    host.start(env={**os.environ, "LD_PRELOAD": str(library)})
    server = armed_server(host, folder)
    earlier = host.said().count("blocked a request")
    assert not server.serves(TOWN)
    wait_for(lambda: host.said().count("blocked a request") == earlier + 1)
    mark.touch()
    assert not server.serves(TOWN)
    has_line = eventually(lambda: host.said().count("blocked a request") == earlier + 2)
    expect(has_line, "the second attack has its line")
