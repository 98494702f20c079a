"""A fleet's shape and keys. They follow from the seed, so each machine works out the same ones."""

import os
import socket
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from blocks import MAGIC, Roster
from codec import H, Secret, digest, listed, number, sized

SERVICES = Path(__file__).resolve().parents[2] / "services"
GUARDED = ["fresh", "mailgate", "namecache", "webfront"]
DATACENTERS = 6
OPERATORS = 4
TERM = 45
PRUNING = {"checkpoint_every": 6, "history_bytes": 4000, "ineligible": 5}


@dataclass
class Plan:
    seed: int
    size: int
    seats: int
    machines: list
    place: int
    port: int
    round_trip_ms: int = 80
    term: int = TERM
    replace_after: int = 5  # Seconds of silence that cost a member its seat.
    checkpoint_every: int = 128
    history_bytes: int = 1 << 30  # More than any run makes, so that no host prunes.
    ineligible: int = 0  # How many honest hosts cannot be drawn. Only those prune.
    relayed: bool = True

    @property
    def f(self):
        return (self.seats - 1) // 3

    @property
    def honest(self):
        return range(self.size)

    @property
    def eligible(self):
        return range(self.size - self.ineligible)

    @property
    def liars(self):
        """Enrolled hosts that the audit plays itself: enough to endorse anything, and never drawn."""
        return range(self.size, self.size + self.f + 2)

    @cached_property
    def local(self):
        return [host for host in self.honest if self.place_of(host) == self.place]

    def place_of(self, host):
        return min(host, self.size - 1) * len(self.machines) // self.size

    def datacenter(self, host):
        return min(host, self.size - 1) * DATACENTERS // self.size

    def address(self, host):
        """As the roster has it. The relay listens here."""
        return self.machines[self.place_of(host)], self.port + 2 * host

    def behind_relay(self, host):
        return self.machines[self.place_of(host)], self.port + 2 * host + self.relayed

    def secret(self, *name):
        return Secret(H("audit", repr((self.seed, name)).encode()))

    @cached_property
    def roster_file(self):
        """Operator 1 is the audit's own reader, and the others run commands."""
        operators = [self.secret("operator", n) for n in range(OPERATORS)]
        modules = [(name, next((SERVICES / name / "build").glob("*.module")).read_bytes()) for name in GUARDED]
        times_ms = self.round_trip_ms, 1000 * self.term, 1000 * self.replace_after
        genesis = (
            listed([b"\1" + operator.key + operator.link for operator in operators])
            + bytes([1, self.seats])
            + self.secret("draw").key
            + b"".join(number(ms // 1000) + number(ms % 1000 * 10**6) for ms in times_ms)
            + number(self.checkpoint_every)
            + number(self.history_bytes)
            + listed([sized(b"dc%d" % n) for n in range(DATACENTERS)])
            + listed([sized(name.encode()) + digest(module) + number(len(module)) for name, module in modules])
            + listed([]) * 2  # No operator or host has a name of its own.
        )
        records = b"".join(map(self.record, range(self.liars.stop)))
        seal = operators[0].seal(H("cordon roster", genesis, digest(records)), b"\5")
        return MAGIC + listed([b"\0" + seal]) + genesis + records

    @cached_property
    def roster(self):
        return Roster(self.roster_file)

    def record(self, host):
        identity, (ip, port) = self.secret("identity", host), self.address(host)
        keys = identity.key + identity.link + bytes(self.secret("term-0", host).as_term().verify_key)
        address = bytes(10) + b"\xff\xff" + socket.inet_aton(ip) + port.to_bytes(2, "big")
        return keys + address + bytes([self.datacenter(host), host in self.eligible])

    def found(self, work):
        """Writes what `cordon keygen` and `cordon roster create` would, for this machine's hosts."""
        modules = [str(SERVICES / name / "build") for name in GUARDED]
        common = f'fleet = "{self.roster.fleet.hex()}"\nroster = "{work}/roster"\nmodules = {modules}\n'
        (work / "roster").write_bytes(self.roster_file)
        for n in range(OPERATORS):
            (work / f"operator-{n}.toml").write_text(common + f'key = "operator-{n}.key"\ncache = "{work}/cache-{n}"\n')
            write_key(work / f"operator-{n}.key", self.secret("operator", n))
        for host in self.local:
            (work / f"{host}/keys").mkdir(parents=True, mode=0o700)
            for name in "identity", "disk", "term-0":
                write_key(work / f"{host}/keys/{name}.key", self.secret(name, host))
            own = f'host = {host}\nlisten = "%s:%d"\ncode_cache = "{work}/code"\n' % self.behind_relay(host)
            (work / f"{host}/agent.toml").write_text(common + own + 'keys = "keys"\ndata = "data"\napi = "api.sock"\n')
        os.sync()


def write_key(path, secret):
    path.touch(mode=0o600)
    path.write_text(secret.hex + "\n")
