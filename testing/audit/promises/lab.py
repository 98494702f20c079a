"""A fleet that `cordon lab up` has founded, so that driving it needs none of Cordon's formats on the wire or the disk."""

import asyncio
import ctypes
import json
import shutil
import signal
import subprocess
import time
import tomllib
from types import SimpleNamespace

from fleet import Fleet
from plan import SERVICES

CLONE_NEWNET = 0x40000000
FIRST_PORT = 4000
WAN = "--wan-rtt", "80ms"


def own_network():
    """Moves this process into a network namespace of its own, so that its cuts touch nothing else."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        raise SystemExit("cannot make a network namespace: run this as root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


async def firewall(rules=""):
    """Replaces the rules that drop packets. With none, the network is whole."""
    text = f"flush ruleset\ntable inet cut {{ chain c {{ type filter hook input priority 0; {rules} }}; }}"
    await asyncio.to_thread(subprocess.run, ["nft", "-f", "-"], input=text, text=True, check=True)


class LabFleet(Fleet):
    def __init__(self, cordon, out):
        (work := out / "work").mkdir(parents=True)
        super().__init__(SimpleNamespace(local=[]), cordon, work, out, power=None)
        self.out, self.lines, self.ports, self.datacenters = out, {}, {}, {}
        shutil.copytree(SERVICES, out / "services")

    async def run(self, *words, must=False):
        """Runs a command that needs no operator's configuration."""
        line = [self.cordon, *map(str, words)]
        done = await asyncio.to_thread(subprocess.run, line, capture_output=True, text=True, cwd=self.work)
        if must and done.returncode:
            raise RuntimeError(f"cordon {words[0]} failed: {done.stderr}")
        return done

    async def up(self, hosts, seats, services, *options):
        """The lab's own processes are replaced by children of this one, whose exit codes it can see."""
        lab, folders = self.out / "lab", [f"--service={self.out / 'services' / name}" for name in services]
        try:
            await self.run(
                "lab", "up", "--dir", lab, "--hosts", hosts, "--committee", seats, *folders, *options, must=True
            )
        finally:
            await self.run("lab", "down", "--dir", lab)
        (self.work / "operator-0.toml").symlink_to(lab / "operator.toml")
        for host in json.loads((lab / "fleet.json").read_text())["hosts"]:
            home = lab / f"hosts/{host['id']}"
            (home / "api.sock").symlink_to(host["api"])
            (home / "api.sock").resolve().parent.mkdir(exist_ok=True)
            self.add(host["id"], home, host["command"], FIRST_PORT + host["id"], host["datacenter"])
        await self.start(self.hosts)
        for host in self.hosts:
            await self.ready(host)

    def add(self, host, home, line, port, datacenter):
        (self.work / str(host)).symlink_to(home)
        self.lines[host], self.ports[host], self.datacenters[host] = line, port, datacenter
        self.hosts.append(host)

    def add_joined(self, home, port):
        """Takes in a host that `cordon join` has enrolled, and returns its id."""
        config = home / "agent.toml"
        config.write_text(f'code_cache = "{self.out}/lab/shared/code"\n' + config.read_text())
        host = tomllib.loads(config.read_text())["host"]
        self.add(host, home, [self.cordon, "agent", "--config", config], port, 0)
        return host

    def agent(self, host):
        return self.lines[host]

    async def ready(self, host, seconds=120):
        end = time.time() + seconds
        while not (await self.request(host, "/v1/status"))["reply"].get("ready"):
            if time.time() > end or self.processes[host].poll() is not None:
                raise RuntimeError(f"host {host} did not become ready: see {self.out}/hosts.log")
            await asyncio.sleep(0.05)

    async def down(self):
        for task in list(self.tasks):
            task.cancel()
        await self.kill(self.hosts)
        await firewall()
        for folder in self.work, self.out / "lab", self.out / "services":
            await asyncio.to_thread(shutil.rmtree, folder, ignore_errors=True)
        self.record.flush()

    def pause(self, hosts, paused=True):
        for host in hosts:
            self.processes[host].send_signal(signal.SIGSTOP if paused else signal.SIGCONT)

    def fill_disks(self, hosts, full=True):
        """Every write to a file fails, as on a disk that is full."""
        for host in hosts:
            self.fill_disk(host, 0 if full else None)

    def port_set(self, hosts):
        return "{" + ",".join(str(self.ports[host]) for host in hosts) + "}"

    async def cut(self, hosts, way="cut"):
        """These hosts reach each other and no one else. `deaf` ones can still send, and `mute` ones can still hear."""
        ports = self.port_set(hosts)
        rules = {
            "deaf": f"udp dport {ports} udp sport != {ports} drop;",
            "mute": f"udp sport {ports} udp dport != {ports} drop;",
        }
        await firewall(rules.get(way, " ".join(rules.values())))

    def lose_disk(self, host, disk):
        """For a host that is down. An `old` disk is its last backup, or empty if it has none."""
        data, backup = self.work / f"{host}/data", self.work / f"{host}/backup"
        if disk != "kept":
            shutil.rmtree(data, ignore_errors=True)
        if disk == "old" and backup.exists():
            shutil.copytree(backup, data)

    async def metrics(self, host):
        return await get(asyncio.open_unix_connection(self.work / f"{host}/api.sock"), "/metrics")

    async def name_bugs(self, service, requests):
        """Gives the first 12 digits of the name of the bug that each request trips. `requests` maps labels to bytes."""
        (folder := self.work / "requests").mkdir(exist_ok=True)
        for n, request in enumerate(requests.values()):
            (folder / str(n)).write_bytes(request)
        files = [f"requests/{n}" for n in range(len(requests))]
        lines = (await self.run("service", "replay", self.out / "services" / service, *files)).stdout.splitlines()
        return {label: json.loads(line)["faults"][0]["bug"][:12] for label, line in zip(requests, lines)}


async def get(opening, path):
    reader, writer = await opening
    try:
        writer.write(f"GET {path} HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n".encode())
        return (await reader.read()).decode()
    finally:
        writer.close()


def metric(text, name):
    """The sum of a metric over all its labels."""
    lines = (line for line in text.splitlines() if line.startswith((name + " ", name + "{")))
    return sum(float(line.split()[-1]) for line in lines)
