"""Fleets of real agents: the lab's, which start at once, and those that are founded as the operating guide says."""

import itertools
import json
import re
import shutil
import tomllib
from pathlib import Path

from driver import lab_hosts
from rig.host import Host
from rig.program import ROOT, WORK, attempt, cordon, each, spawn, summary, wait_for
from rig.services import fixture, name_of, toy

UNKNOWN = 3  # The exit code of a command whose outcome is unknown.
numbers = itertools.count(1)


class Fleet:
    """A command is given `by` the operator whose TOML file has that name."""

    def __init__(self):
        number = next(numbers)
        self.folder, self.ip, self.hosts = WORK / f"fleet{number}", f"127.0.{number}.1", []
        self.config = self.folder / "operator.toml"

    def id(self):
        return bytes.fromhex(tomllib.loads(self.config.read_text())["fleet"])

    def attempt(self, *words, by="operator", **options):
        return attempt(*words, "--config", self.folder / f"{by}.toml", **options)

    def command(self, *words, by="operator", **options):
        """Gives a command that must succeed, and returns what it printed."""
        return cordon(*words, "--config", self.folder / f"{by}.toml", **options)

    def query(self, *words):
        return json.loads(self.command(*words, "--json"))

    def running(self):
        return [host for host in self.hosts if host.is_alive()]

    def split(self):
        """The members and the ordinary hosts, by the longest log."""
        seats = max((host.status() for host in self.running()), key=lambda it: it.get("height", -1))["committee"]
        return [host for host in self.hosts if host.id in seats], [host for host in self.hosts if host.id not in seats]

    def settle(self):
        """Waits until every running host is ready, and has the longest log that any of them has now."""
        height = max(host.height() for host in self.running())
        wait_for(lambda: all(host.is_ready() and host.height() >= height for host in self.running()))

    def confirm(self, attack, service=None):
        """Has the attack detected, and returns its entry once every running host has that in its log."""
        detector = next(host for host in self.split()[1] if host.is_alive())
        code, reply = wait_for(lambda: (answer := detector.detect(attack, service))[0] not in (0, 429, 503) and answer)
        assert code in (200, 202), f"the detection was refused: {reply}"
        entries = [wait_for(lambda: host.check(attack, service).get("entry")) for host in self.running()]
        return entries[0]

    def stop(self):
        each(Host.kill, self.hosts)


class LabFleet(Fleet):
    """`services` are folders, or names in services/. `flags` are those of `cordon lab up`."""

    def __init__(self, hosts=8, committee=4, services=("fresh",), flags=()):
        super().__init__()
        folders = [fixture(service) if isinstance(service, str) else service for service in services]
        words = [word for folder in folders for word in ("--service", folder)]
        cordon("lab", "up", "--dir", self.folder, "--hosts", hosts, "--committee", committee, *words, *flags)
        listed = {host["id"]: host for host in self.query("host", "list")}
        for host in lab_hosts(self.folder):
            name, (ip, port) = listed[host["id"]]["name"], listed[host["id"]]["address"].split(":")
            home = Path(host["data"]).parent
            self.hosts.append(Host(home, host["api"], name, (ip, int(port)), name_of(folders[0]), host["pid"]))


class FoundedFleet(Fleet):
    """Alice founds it with `cordon init` and these `flags`. Host n is named hn, and the service is `toy()` by default.

    No member is replaced for being down or slow, so that the committee changes only when the case asks for it.
    """

    def __init__(self, hosts=8, committee=4, service=None, flags=(), ip=None):
        super().__init__()
        self.service, self.ip = service or toy(), ip or self.ip
        words = ["--operator", "alice", "--dir", self.folder, "--listen", f"{self.ip}:7399", "--committee", committee]
        words += ["--round-trip", "20ms", "--replace-after", "1h", "--datacenter", f"home={hosts}"]
        init = spawn("init", *words, "--service", self.service, *flags)
        self.founding_token = token = founding_token(init, self.folder)
        for done in each(lambda number: self.join(token, number), range(hosts), hosts):
            assert done.returncode == 0, summary(done)
        for number in range(hosts):
            self.start_host(number)
        self.settle()

    def join(self, token, number, *flags, address=None):
        return attempt(*self.join_words(number, address), *flags, input=token)

    def found_again(self, host, *flags, address=None):
        """Repeats a founder's first command, until the hosts answer soon enough for its outcome to be known."""
        words = self.founding_token, int(host.name[1:]), *flags
        return wait_for(lambda: (done := self.join(*words, address=address)).returncode != UNKNOWN and done)

    def join_words(self, number, address=None):
        """The command with which a host joins. It reads its token from standard input."""
        address = address or f"{self.ip}:{7400 + number}"
        return ["join", "-", "--dir", self.folder / f"h{number}", "--name", f"h{number}", "--address", address]

    def start_host(self, number):
        """Starts the agent of a host that has joined."""
        home = self.folder / f"h{number}"
        host = Host(home, home / "api.sock", f"h{number}", (self.ip, 7400 + number), name_of(self.service))
        self.hosts = sorted([*self.hosts, host], key=lambda it: it.id)
        host.start()
        return host

    def add_operator(self, name):
        (self.folder / f"{name}.card").write_text(cordon("keygen", "operator", self.folder / f"{name}.key"))
        self.command("operator", "add", name, "--card", self.folder / f"{name}.card")
        (self.folder / f"{name}.toml").write_text(self.config.read_text().replace("alice.key", f"{name}.key"))

    def add_bob(self, threshold=2):
        """Adds a second operator. With a threshold of 2, every later command needs two."""
        self.add_operator("bob")
        if threshold > 1:
            self.command("operator", "threshold", threshold)
        self.settle()

    def draft(self, *words):
        """Gives a command that needs a second operator, and returns its file."""
        done = self.attempt(*words)
        file = re.search(r"cordon approve ([^-\s`][^\s`]*)", done.stderr)
        assert file, summary(done)
        return WORK / file[1]


class ReleasedFleet(FoundedFleet):
    """A copy of the sample fleet that 0.2.0 founded, with this version's agents, and `service` enrolled.

    Every command needs both Alice and Bob. Its ports are fixed, so only one can run at a time.
    """

    def __init__(self, service):
        Fleet.__init__(self)
        self.service = service
        shutil.copytree(ROOT / "testing/samples/0.2.0", self.folder)
        for file in self.folder.rglob("*.toml"):
            file.write_text(file.read_text().replace("/tmp/cordon-sample", str(self.folder)))
        for number in range(9):
            home = self.folder / f"host{number}"
            self.hosts.append(Host(home, home / "api.sock", home.name, ("127.0.0.1", 7400 + number), name_of(service)))
        each(Host.start, self.hosts)
        # Two of its signatures were still on their way into the log.
        wait_for(lambda: sum(it["kind"] == "signature" for it in self.hosts[0].log()) == 8)
        self.settle()
        self.command("approve", self.draft("enrol", service), by="bob")
        self.settle()

    def suits_the_release(self):
        """Whether 0.2.0 knows the kind of every entry in the log."""
        return not {it["kind"] for it in self.hosts[0].log()} & {"reenrol", "observe_bug", "allow_redraws", "redraw"}


def founding_token(init, folder):
    """Waits until `cordon init` has written the token of the datacenter `home`."""
    file = folder / "home.token"
    wait_for(lambda: file.exists() and file.read_text() or init.poll() is not None)
    assert init.poll() is None, init.said()
    return file.read_text().strip()
