"""An agent and its servers, each in namespaces of its own and with no capability, as in containers."""

import asyncio
import itertools
import os
import shutil
import signal
from pathlib import Path

from plan import SERVICES

from promises.servers import tally
from promises.servers.process import PATIENCE, Server
from promises.servers.users import Users
from promises.steps.rollout import is_answered, outbreak

AGENTS_USER, SERVERS_USER, PORT = 7400, 1000, 7400
HOME, SHARED, PROGRAMS, BUILD = (f"/var/lib/cordon{end}" for end in ("", "-servers", "-programs", "-build"))
NAMESPACES = "unshare --mount --pid --ipc --uts --fork --kill-child --mount-proc".split()
NO_PRIVILEGE = f"--groups={AGENTS_USER} --bounding-set=-all --inh-caps=-all --no-new-privs --pdeathsig=keep"


def container(fleet, user, mounts, *line):
    """`mounts` gives the source and the mode of each folder, beside /etc and the programs."""
    mounts = {PROGRAMS: (fleet.work / "programs", "ro"), **mounts, "/etc": (fleet.work / "etc", "ro")}
    script = ["mount -t tmpfs tmpfs /var/lib"]
    script += [f"mount --mkdir --bind -o {mode} '{source}' {to}" for to, (source, mode) in mounts.items()]
    script += ["cd /", "mount -t tmpfs -o ro tmpfs /tmp"]
    script += [f'exec setpriv --reuid={user} --regid={user} {NO_PRIVILEGE} env -i PATH={PROGRAMS}:/usr/bin "$@"']
    return ["env", "-i", "PATH=/usr/bin", *NAMESPACES, "sh", "-ec", "\n".join(script), "sh", *line]


def first_process(outer):
    return int(Path(f"/proc/{outer.pid}/task/{outer.pid}/children").read_text())


class Contained(Server):
    def __init__(self, fleet, host, detect, port):
        super().__init__(fleet, host, detect)
        self.port = port

    def command(self, build):
        mounts = {SHARED: (self.api.parent, "ro"), BUILD: (build, "ro")}
        words = ["run", tally.NAME, "--api", f"{SHARED}/api.sock", "--detect", self.detect]
        words += ["--", f"{BUILD}/{tally.NAME}", str(self.port)]
        return container(self.fleet, SERVERS_USER, mounts, "cordon", *words)


async def start_agent(t):
    fleet, host = t.fleet, len(t.fleet.hosts)
    home, shared, programs, etc = (fleet.work / name for name in ("home", "shared", "programs", "etc"))
    for folder, mode in (home, 0o700), (shared, 0o750):
        folder.mkdir(mode)
        os.chown(folder, AGENTS_USER, AGENTS_USER)
    programs.mkdir()
    shutil.copy(fleet.cordon, programs / "cordon")
    shutil.copy(SERVICES.parent / "packaging/container/cordon-container", programs)
    (etc / "cordon-join").mkdir(parents=True)
    (etc / "cordon-join/token").write_text(await t.must("token", "create", "--datacenter", "dc0"))
    settings = ["CORDON_NAME=contained", "CORDON_IP=127.0.0.1", f"CORDON_PORT={PORT}"]
    mounts = {HOME: (home, "rw"), SHARED: (shared, "rw")}
    fleet.add(host, shared, container(fleet, AGENTS_USER, mounts, *settings, "cordon-container", "agent"), PORT, 0)
    await fleet.start([host])
    await fleet.ready(host)
    status = Path(f"/proc/{first_process(fleet.processes[host])}/status").read_text()
    capabilities = [int(line.split()[1], 16) for line in status.splitlines() if line.startswith("Cap")]
    t.expect("complete", capabilities and not any(capabilities), f"the agent has capabilities: {status}")
    return host


async def keep_asking(t, server):
    """One client keeps its connection throughout, and no count of its requests may be lost."""
    reader, writer = await asyncio.open_connection("127.0.0.1", server.port)
    for count in itertools.count(1):
        writer.write(str(tally.Request(tally.BEFORE, 1, 0, tally.STORE, 0)).encode())
        reply = (await asyncio.wait_for(reader.readline(), PATIENCE)).split()
        if not t.expect("D86", reply[1:] == [b"%d" % count] * 2, f"a client's request {count} got {reply}"):
            return
        await asyncio.sleep(0.01)


async def stays_armed(t, servers, numbers, when):
    for server, number in itertools.product(servers, numbers):
        t.expect("D86", not await is_answered(t, server, number), f"an attack on bug {number} went ahead {when}")
        t.expect("D86", await is_answered(t, server, number, 0), f"a legitimate request was dropped {when}")


async def agent_restarts(t):
    """Each signature comes from the detector's container, by way of a replay in the agent's."""
    await t.up(7, 4)
    fleet, users, host = t.fleet, Users(t.fleet, t.rng.random()), await start_agent(t)
    await users.start({})
    detector, plain = Contained(fleet, host, "always", 7000), Contained(fleet, host, "never", 7001)
    users.servers = {host: detector}
    try:
        for server in detector, plain:
            await server.start(users.builds[0])
        client = fleet.spawn(keep_asking(t, plain))
        for number, ending in enumerate([signal.SIGKILL, signal.SIGTERM, signal.SIGKILL]):
            await outbreak(t, users, host, number, "D86")
            os.kill(first_process(agent := fleet.processes.pop(host)), ending)
            await asyncio.to_thread(agent.wait)
            await stays_armed(t, [plain], range(number + 1), f"after {ending.name}")
            await fleet.start([host])
            await stays_armed(t, [plain], range(number + 1), "as the agent started")
            await fleet.ready(host)
        client.cancel()
    finally:
        for server in detector, plain:
            await server.kill()


STEPS = [agent_restarts]
