"""One fleet under load, faults and commands, from its start to the reading of all that is left."""

import asyncio
import re
import time
from dataclasses import dataclass, field, replace

import inputs

from promises.clients import MARK, OBSERVED, Clients
from promises.harms import CRASHES, CROSSED, CUTS, LIES, UPKEEP, Harms
from promises.judge.facts import CATCH_UP
from promises.lab import WAN, LabFleet
from promises.operators import COMMANDS, Operators
from promises.servers.under_load import FewServers, Load

CHECKS_A_SECOND = 200


@dataclass
class Shape:
    hosts: int
    seats: int
    seconds: int
    harms: list
    commands: list = field(default_factory=lambda: COMMANDS)
    gap: float = 5.5  # The least time between two faults.
    outbreaks: float = 2  # A second.
    sizes: tuple = (4, 4, 1000, 1000, 60_000)  # Of the detections of an outbreak.
    rotate_every: str = "1h"
    flood: int = 400
    flood_bytes: int = 4
    has_servers: bool = False  # Every host runs a real server, and those have faults too. Otherwise three hosts do.
    is_upgraded: bool = False  # The first release founds the fleet, and writes its first entries.
    datacenters: int = 12
    row: str = ""  # One that promises all the others under these harms.


SERVER_HARMS = CRASHES + "reboots reboots cut deaf no_quorum bad_leaders junk_storm".split()
SERVER_FLEET = Shape(20, 7, 150, SERVER_HARMS, ["audit", "status"], gap=3, outbreaks=0.3, has_servers=True)

SHAPES = {
    "faults": Shape(24, 7, 150, CRASHES + CUTS, gap=4),
    "rapid": Shape(14, 4, 150, CRASHES + ["no_quorum", "mute", "deaf"], gap=1.5, outbreaks=1, rotate_every="7s"),
    "31-seats": Shape(56, 31, 75, CRASHES + CUTS, gap=3, rotate_every="12s", flood=200),
    # A committee that is drawn while most hosts lie would have more than f liars, so this one does not rotate.
    "liars": Shape(48, 10, 90, LIES, [kind for kind in COMMANDS if kind not in ("rotate", "leave")], gap=2),
    "crossed": Shape(24, 7, 100, CROSSED, ["allow", "observe", "audit", "status"], gap=2),
    "upkeep": Shape(24, 7, 100, UPKEEP, ["revoke", "observe", "rotate", "status"], gap=2),
    "servers": SERVER_FLEET,
    "upgraded": replace(SERVER_FLEET, seconds=100, is_upgraded=True),
    "rolled": replace(SERVER_FLEET, seconds=40, harms=["new_release"], datacenters=4, row="D85"),
    "disks": Shape(16, 7, 30, ["disks_in_turn"], ["audit"], gap=1, outbreaks=1),
    "padded": Shape(48, 31, 30, ["flood"], [], gap=12, outbreaks=0.7, sizes=(4, 1 << 20, 4 << 20), flood_bytes=60_000),
}


async def record(cordon, out, shape, seed, founder):
    """`founder` is the program that the hosts run at first."""
    fleet, servers = LabFleet(founder, out), None
    try:
        options = *WAN, "--rotate-every", shape.rotate_every, "--datacenters", shape.datacenters
        await fleet.up(shape.hosts, shape.seats, ["fresh", "mailgate"], *options)
        clients = Clients(fleet, shape, seed)
        operators = Operators(clients, await prepare(clients), seed)
        if shape.is_upgraded:
            await change_program(clients, operators, cordon)
        await (servers := (Load if shape.has_servers else FewServers)(clients, operators, seed)).start()
        await asyncio.sleep(2.5)
        for rate, job in (shape.outbreaks, clients.outbreak), (CHECKS_A_SECOND, clients.traffic):
            fleet.spawn(clients.at_random(rate, job))
        trouble = asyncio.gather(
            Harms(clients, operators, seed, servers, cordon).run(shape.harms, shape.gap),
            operators.run(shape.commands),
            servers.run(),
        )
        await asyncio.wait([trouble], timeout=shape.seconds)
        clients.over = True
        await trouble
        await settle(clients)
        for kind in "audit", "status":
            await operators.give(kind, kind, final=True)
        await read_all(clients, servers.users.names)
    finally:
        if servers:
            await servers.users.stop()
        await fleet.down()


async def prepare(clients):
    """Enrols `patched`, gets a first signature for two services, and returns three builds of `patched`."""
    fleet, patched = clients.fleet, clients.patched
    await patched.enrol()
    builds = [patched.folder / "1", await patched.next_version(), await patched.building]
    await fleet.command("status", "--wait")
    fleet.note("fleet", f=clients.f)
    fleet.spawn(note_own_stalls(fleet))
    for host in fleet.hosts:
        await clients.status(host)
        fleet.spawn(clients.follow(host))
    await clients.detect(clients.unharmed(False)[0], OBSERVED, why="to observe")
    await clients.outbreak()
    return builds


async def change_program(clients, operators, cordon):
    """The old program confirms, revokes, upgrades and rotates, and is killed in an outbreak. The new one then starts,
    and each service is moved to a native build, on which its bugs have other names.

    Each host's backup is taken in between, so every `old` disk of the run is one that the old program wrote.
    """

    def install():
        clients.fleet.cordon = cordon
        for line in clients.fleet.lines.values():
            line[0] = cordon

    fleet = clients.fleet
    fleet.note("old_names", names=await name_bugs(clients))
    for command in operators.rotate, operators.upgrade, operators.revoke, operators.revoke, operators.outbreaks:
        await asyncio.sleep(2)
        await command()
    harms, hosts = Harms(clients, operators, 0), clients.unharmed()
    await harms.harm(hosts, "kill", 0, while_down=install, name="new_program")
    began = time.time()
    await harms.until_ready(hosts)
    for folder in fleet.out / "services/fresh", fleet.out / "services/mailgate", next(operators.builds):
        if not (await operators.give("upgrade", "upgrade", folder, is_from_first_release=True))[0]:
            raise RuntimeError(f"{folder.name} could not be moved to a native build")
    await operators.give("wait", "status", "--wait")
    # Until now a guard could answer `unchecked`, but not `allow`.
    fleet.note("fault", harm="no_engine", disk="kept", hosts=hosts, began=began, in_force=began, ending=time.time())
    await clients.patched.learn_names(folder)
    # The judge wants every host ready from 5 to 8 s after that, and enrolling the servers makes each say `no_module`.
    await asyncio.sleep(CATCH_UP + 3)


async def note_own_stalls(fleet):
    while True:
        began = time.time()
        await asyncio.sleep(0.01)
        if (late := time.time() - began - 0.01) > 0.05:
            fleet.note("stall", began=began, seconds=late, of="recorder")


async def settle(clients):
    """Waits up to a minute for the signatures in the log to have stayed the same for 6 s."""
    count, since, end = None, time.time(), time.time() + 60
    while time.time() < min(since + 6, end):
        await asyncio.sleep(0.5)
        if count != (count := len(clients.logged)):
            since = time.time()


async def name_bugs(clients):
    return clients.patched.names | await clients.fleet.name_bugs("mailgate", {OBSERVED: clients.input(OBSERVED, 0)})


async def read_all(clients, names):
    fleet, leaked = clients.fleet, False
    for task in list(fleet.tasks):
        task.cancel()
    fleet.note("calm")
    for host in clients.running():
        clients.next_entry[host] = 1
        await clients.read_log(host)
        await clients.status(host)
        for bug in clients.rng.sample(clients.known, min(20, len(clients.known))) + clients.revoked:
            await clients.check(host, bug)
        leaked |= MARK.decode() in await fleet.metrics(host)
        with open(f"/proc/{fleet.processes[host].pid}/status") as status:
            fleet.note("memory", host=host, peak_kb=int(re.search(r"VmHWM:\s*(\d+)", status.read())[1]))
    await fleet.kill(list(fleet.processes))
    logs = (fleet.out / "hosts.log").read_text(errors="replace")
    others = [line[:200] for line in logs.splitlines() if not (line.startswith("{") and line.endswith("}"))]
    fleet.note("output", leak=leaked or MARK.decode() in logs, not_json=others[:5])
    names = names | await name_bugs(clients)
    if clients.released:
        names |= await fleet.name_bugs("fresh", {f"fresh/{n}": inputs.route(n, 16) for n in clients.released})
    fleet.note("end", names=names)
