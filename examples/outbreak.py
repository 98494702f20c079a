"""Attacks a running detector with each bug, and then sends unseen variants to the fleet's other servers."""
import contextlib
import json
import random
import shutil
import socket
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

import containment
import hosts
import native
from protected import Generator, Protected

# How many variants of each bug every other server gets.
ROUNDS = 3
CONFIRMED_WITHIN_S = 15
# A sidecar sends its server's counts once a second.
COUNTED_WITHIN_S = 1.5
LEGITIMATE_INPUTS = 200
DRAWN_AT_ONCE = 100


def within(seconds: float, is_done: Callable[[], object]) -> bool:
    deadline = time.monotonic() + seconds
    while not is_done():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.002)
    return True


class Server:
    """One server under `cordon run`, and a client that keeps asking it for something harmless."""

    def __init__(self, example: Protected, number: int, api: str) -> None:
        self.example, self.api, self.port = example, api, native.free_port()
        self.root = example.work / "running" / f"outbreak-{number}"
        self.detect = "never" if number else "always"
        self.counts: Counter[str] = Counter()
        self.is_running = True
        shutil.rmtree(self.root, ignore_errors=True)
        self.root.mkdir(parents=True)
        example.recipe.configure(example, self.root, self.port)
        if example.name == "nginx":
            # Under root, these workers run as nobody.
            config = self.root / "nginx.conf"
            config.write_text(config.read_text().replace("master_process off;", "worker_processes 2;"))
        self.start()
        self.bystander = threading.Thread(target=self.stand_by)
        self.bystander.start()

    def start(self) -> None:
        example = self.example
        cordon = Path(shutil.which(example.options.cordon) or example.options.cordon).resolve()
        command = [str(cordon), "run", example.name, "--api", self.api, "--detect", self.detect, "--"]
        self.process = subprocess.Popen([*command, example.program, *example.recipe.ARGUMENTS], cwd=self.root)
        native.wait_for(self.port, self.process)

    def stop(self) -> None:
        self.is_running = False
        self.bystander.join()
        self.process.terminate()
        self.process.wait()

    def stand_by(self) -> None:
        request = b"PING\r\n" if self.example.name == "redis" else b"HEAD / HTTP/1.1\r\nHost: site0.example\r\n\r\n"
        while self.is_running:
            try:
                with socket.create_connection(("127.0.0.1", self.port), native.TIMEOUT_S) as client:
                    # nginx closes a connection after a thousand requests.
                    for _ in range(500):
                        client.sendall(request)
                        if not client.recv(4096):
                            raise ConnectionResetError
                        self.counts["bystanders' requests"] += 1
                        if not self.is_running:
                            return
                        time.sleep(0.01)
            except OSError:
                self.counts["bystanders' requests lost"] += 1
                time.sleep(0.1)

    def send(self, messages: list[bytes]) -> None:
        """Sends one input, and starts the server again if that ended it."""
        native.talk(self.port, messages)
        with contextlib.suppress(ConnectionError):
            if native.talk(self.port, [self.example.recipe.PROBE]):
                return
        self.process.wait(native.TIMEOUT_S)
        self.start()

    def signatures(self) -> int:
        return min((int(it["signatures"]) for it in hosts.Host(self.api).call("status")["servers"]), default=0)

    def faults(self, outcome: str) -> int:
        return containment.outcomes(self.api)[outcome]


def draw(example: Protected, generator: Generator, seed: str, verdict: str) -> Iterator[list[bytes]]:
    """Yields the generator's inputs on which a replay gives this verdict."""
    rng, folder = random.Random(f"{example.options.seed} {seed}"), example.work / "drawn"
    folder.mkdir(exist_ok=True)
    while True:
        batch = {str(folder / str(index)): example.generate(generator, rng) for index in range(DRAWN_AT_ONCE)}
        for file, messages in batch.items():
            Path(file).write_bytes(b"".join(messages))
        replay = [example.options.cordon, "service", "replay", example.service, *batch]
        results = map(json.loads, subprocess.run(replay, check=True, stdout=subprocess.PIPE).stdout.splitlines())
        yield from (batch[result["file"]] for result in results if result["verdict"] == verdict)


def outbreak(example: Protected, detector: Server, others: list[Server], bug: str) -> bool:
    """Returns whether one attack on the detector led to every variant being stopped."""
    variants, before = draw(example, example.bugs[bug], bug, "fault"), others[0].signatures()
    attack, began = next(variants), time.monotonic()
    detector.send(attack)
    if not within(CONFIRMED_WITHIN_S, lambda: all(server.signatures() > before for server in others)):
        print(f"{bug}: no signature")
        return False
    took_ms, missed = 1000 * (time.monotonic() - began), 0
    for _ in range(ROUNDS):
        blocked = {server: server.faults("blocked") for server in others}
        for server in others:
            server.send(next(variants))
        time.sleep(COUNTED_WITHIN_S)
        missed += sum(server.faults("blocked") == count for server, count in blocked.items())
    print(f"{bug}: armed everywhere in {took_ms:.0f} ms, with {others[0].signatures() - before} signatures;",
          f"{missed} of {ROUNDS * len(others)} variants got through")
    return missed == 0


def run(example: Protected) -> bool:
    """Returns whether every variant was stopped, and no other request was blocked or lost."""
    with hosts.fleet(example.options.cordon, example.work / "fleet", example.service) as apis:
        with contextlib.ExitStack() as running:
            servers = []
            for number, api in enumerate(apis):
                servers.append(Server(example, number, api))
                running.callback(servers[-1].stop)
            stopped = [outbreak(example, servers[0], servers[1:], bug) for bug in example.bugs]
            before = servers[1].faults("blocked")
            legitimate = draw(example, example.inputs.legitimate, "legit", "clean")
            for _ in range(LEGITIMATE_INPUTS):
                servers[1].send(next(legitimate))
            time.sleep(COUNTED_WITHIN_S)
            blocked = servers[1].faults("blocked") - before
            ended = sum(server.faults("worker_ended") for server in servers)
    counts = sum((server.counts for server in servers), Counter[str]())
    print(f"{blocked} of {LEGITIMATE_INPUTS} legitimate inputs were blocked, and {ended} workers ended;", dict(counts))
    return all(stopped) and not blocked and not counts["bystanders' requests lost"]
