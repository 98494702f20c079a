#!/usr/bin/env python3
"""Measures what it costs a host to restart, recover or join in a fleet whose log is years old, on real processes.

    cargo build --release -p cordon -p cordon-lab --bins --example aged
    testing/bench/aged/measure.py DIR [options of the example `aged`]

The history is generated into DIR, unless it is there already. By default it has 10,000 signatures, 10,000 rotations,
and 100,000 hosts that joined and left, which takes about 9 GB for the archivists' copies. There is no network delay.
"""
import argparse, json, os, pathlib, shutil, socket, statistics, subprocess, sys, time

sys.path.append(str(pathlib.Path(__file__).resolve().parents[2]))
from driver import ROOT, memory_kib, start_agent, status

READY_WAIT_S = 120


class Fleet:
    def __init__(self, folder, cordon):
        self.folder, self.cordon, self.running = folder, cordon, {}
        self.aged = json.loads((folder / "aged.json").read_text())

    def home(self, host):
        return self.folder / "hosts" / str(host)

    def start(self, host):
        self.running[host] = start_agent(self.cordon, self.home(host) / "agent.toml").pid

    def await_current(self, host, every_s=0.02):
        """Returns once the host is ready, with at least the generated log."""
        end = time.monotonic() + READY_WAIT_S
        while not ((reply := status(self.home(host) / "api.sock")) and reply["ready"] and reply["height"] >= self.aged["entries"]):
            assert time.monotonic() < end, f"host {host} is not current: {reply}"
            time.sleep(every_s)
        assert reply["height"] > self.aged["entries"] or reply["head"] == self.aged["head"]

    def kill(self, host):
        """Kills a host, and returns the CPU time that it used, in ms."""
        os.kill(self.running[host], 9)
        usage = os.wait4(self.running.pop(host), 0)[2]
        return 1000 * (usage.ru_utime + usage.ru_stime)

    def own_memory_mb(self, host):
        return memory_kib(self.running[host], "RssAnon") / 1024

    def disk_mb(self, host):
        return sum((self.home(host) / "data" / name).stat().st_size for name in ("store", "snapshot")) / 2**20

    def timed_start(self, host):
        """Measures the start of a host that is down. Reading its CPU time kills it, so it is then started once more."""
        began = time.monotonic()
        self.start(host)
        self.await_current(host)
        figures = {"current, ms": 1000 * (time.monotonic() - began), "own memory, MB": self.own_memory_mb(host)}
        figures["CPU, ms"] = self.kill(host)
        self.start(host)
        self.await_current(host)
        return figures

    def restart(self, host):
        self.kill(host)
        return self.timed_start(host) | {"disk, MB": self.disk_mb(host)}

    def wipe(self, host, anchors=False):
        self.kill(host)
        shutil.rmtree(self.home(host) / "data")
        if anchors:
            (self.home(host) / "keys/anchors").unlink()
        return self.timed_start(host)

    def restart_together(self, hosts, store=None):
        """Restarts `hosts` all at once, from their own data or from a copy of `store`. Each reports when it became ready."""
        list(map(self.kill, hosts))
        for host in hosts if store else []:
            (self.home(host) / "data/snapshot").unlink(missing_ok=True)
            (self.home(host) / "keys/anchors").unlink(missing_ok=True)
            shutil.copy(store, self.home(host) / "data/store")
        began = {host: (time.time(), self.start(host))[0] for host in hosts}
        for host in hosts:
            self.await_current(host, every_s=0.25)
        took = {host: status(self.home(host) / "api.sock")["ready_at_us"] / 1000 - 1000 * began[host] for host in hosts}
        runs = [{"current, ms": took[host], "CPU, ms": self.kill(host)} for host in hosts]
        for step in self.start, self.await_current:
            list(map(step, hosts))
        return runs

    def join(self, token):
        name, began = f"new-{time.time_ns()}", time.monotonic()
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.bind(("127.0.0.1", 0))
            address = "%s:%d" % probe.getsockname()
        self.run("join", token, "--dir", self.home(name), "--name", name, "--address", address)
        joined = time.monotonic()
        self.start(name)
        self.await_current(name)
        return {"`cordon join`, ms": 1000 * (joined - began), "... and then current, ms": 1000 * (time.monotonic() - began)}

    def run(self, *arguments):
        return subprocess.run([self.cordon, *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def token(self):
        began = time.monotonic()
        token = self.run("token", "create", "--config", self.folder / "operator.toml", "--datacenter", "dc0", "--uses", "100")
        return token, {"`cordon token create`, ms": 1000 * (time.monotonic() - began)}


def report(what, runs):
    spreads = ((name, [run[name] for run in runs]) for name in runs[0])
    print(f"{what} ({len(runs)}):", "; ".join(f"{n} {statistics.median(v):.1f} (worst {max(v):.1f})" for n, v in spreads), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=pathlib.Path)
    parser.add_argument("--build", type=pathlib.Path, default=ROOT / "target/release")
    parser.add_argument("--runs", type=int, default=7)
    parser.add_argument("--only", default="restart,wipe,unanchored,join", help="what to measure; also: blackout, behind")
    args, history = parser.parse_known_args()
    if not (args.folder / "aged.json").exists():
        subprocess.run([args.build / "examples/aged", args.folder, "--service", ROOT / "services/mailgate", *history], check=True)
    fleet, only = Fleet(args.folder.resolve(), args.build / "cordon"), args.only.split(",")
    print({name: value for name, value in fleet.aged.items() if isinstance(value, int)}, flush=True)
    hosts = fleet.aged["eligible"] + fleet.aged["ordinary"]
    samples = [hosts[-args.runs * (1 + part) :][: args.runs] for part in range(3)]
    try:
        for step in fleet.start, fleet.await_current:
            list(map(step, hosts))
        if "restart" in only:
            report("a restart", list(map(fleet.restart, samples[0])))
            report("an archivist's restart", list(map(fleet.restart, fleet.aged["archivists"][:3])))
        if "wipe" in only:
            report("a wiped host", list(map(fleet.wipe, samples[1])))
        if "unanchored" in only:
            report("a wiped host with no anchor", [fleet.wipe(host, anchors=True) for host in samples[2][:3]])
        if "blackout" in only:
            report("every host restarts", fleet.restart_together(hosts))
        if "behind" in only:
            report("the ordinary hosts start with no signature", fleet.restart_together(fleet.aged["ordinary"], fleet.folder / "young-store"))
        if "join" in only:
            tokens = [fleet.token() for _ in range(2)]
            report("an operator with an empty cache", [tokens[0][1]])
            report("... and again", [tokens[1][1]])
            report("a new host", [fleet.join(tokens[1][0]) for _ in range(args.runs)])
    finally:
        list(map(fleet.kill, list(fleet.running)))


if __name__ == "__main__":
    main()
