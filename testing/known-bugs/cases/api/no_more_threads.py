"""An agent aborts if it cannot start a worker thread.

Trigger: the agent's idle workers have ended, its user may start no more tasks, and a client asks for a check.
Control: before the limit, the same check is blocked.
Before the fix: the check got no answer, and a release build of the agent had died.
"""

import subprocess
from contextlib import suppress
from pathlib import Path

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug

# The limit does not bind root. The capability only lets this user reach the program, wherever that is.
AS_USER = "setpriv --reuid=61381 --regid=61381 --clear-groups".split()
REACH = ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]


def has_no_worker(host):
    with suppress(OSError):
        return all(it.read_text() != "replay\n" for it in Path(f"/proc/{host.pid}/task").glob("*/comm"))


@fixed_bug("core-381")
def case():
    fleet = FoundedFleet()
    host = fleet.split()[1][-1]
    host.stop()
    subprocess.run(["chown", "-R", "61381", host.home], check=True)
    host.start(prefix=AS_USER + REACH)
    fleet.confirm(bug(1))
    wait_for(lambda: has_no_worker(host))

    def limit(tasks):
        subprocess.run([*AS_USER, "prlimit", f"--pid={host.pid}", f"--nproc={tasks}:"])

    limit(1)
    code, reply = host.call(f"/v1/services/{host.service}/check", bug(1))
    # A debug build unwinds, and so outlives the panic. The two count as one expectation, which both builds break.
    limit(1000)
    is_answered = code in (200, 503)
    has_recovered = is_answered and eventually(lambda: host.blocks(bug(1)))
    expect(has_recovered, f"the check gets an answer, and later ones do: {reply}")
