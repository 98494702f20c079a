#!/usr/bin/env python3
"""Holds Cordon's verdicts against native AddressSanitizer's. See README.md."""
import argparse
import collections
import importlib
import json
import multiprocessing
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.dont_write_bytecode = True
sys.path.insert(0, str(HERE / "services"))
BATCH = 500
LEGIT = "legit"


def run(*command, cwd=None):
    done = subprocess.run(list(map(str, command)), cwd=cwd, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{' '.join(map(str, command[:4]))} failed:\n{done.stdout[-2000:]}{done.stderr[-2000:]}")
    return done.stdout


def inputs(service):
    return importlib.import_module(f"{service}.inputs")


def makers(service):
    module = inputs(service)
    return {LEGIT: module.legit, **module.BUGS, **getattr(module, "DISGUISES", {})}


def prepare(service):
    """Lays out the service's folder, and builds it for Cordon and natively."""
    module, folder = inputs(service), args.work / service
    shutil.rmtree(folder, ignore_errors=True)
    shutil.copytree(HERE / "services" / service, folder)
    shutil.copy(HERE / "services/records.h", folder)
    if hasattr(module, "PACKAGE"):
        shutil.copytree(args.work / "packages/vendor" / module.PACKAGE, folder / "lib")
        run("patch", "-p1", "-i", "../bugs.patch", cwd=folder / "lib")
    else:
        (folder / "service.toml").write_text(
            f'name = "{service}"\nsources = ["harness.c"]\nmax_request_bytes = 65536\n')
    build_oracle(module, folder)
    if (folder / "exact.patch").exists():
        exact = shutil.copytree(folder, folder / "exact")
        run("patch", "-p1", "-i", "../exact.patch", cwd=exact / "lib")
        build_oracle(module, exact)
    (folder / "benign").mkdir()
    for index, (request, _) in enumerate(draw(service, getattr(module, "benign", module.legit), True, "benign", 100)):
        (folder / f"benign/{index}").write_bytes(request)
    run(args.cordon, "service", "build", folder)


def build_oracle(module, folder):
    config = tomllib.loads((folder / "service.toml").read_text())
    run("clang-19", "-fsanitize=address", "-g", "-w", "-o", "oracle", HERE / "oracle.c", *config["sources"],
        *(f"-I{path}" for path in config.get("include", [])), *(f"-D{name}" for name in config.get("defines", [])),
        *getattr(module, "NATIVE_FLAGS", []), cwd=folder)


def natively(folder, requests):
    with tempfile.NamedTemporaryFile(dir=args.work) as batch:
        batch.write(b"".join(len(request).to_bytes(4, "little") + request for request in requests))
        batch.flush()
        return run(folder / "oracle", batch.name).split()


def fetch_packages():
    folder = args.work / "packages"
    if not (folder / "vendor").exists():
        folder.mkdir(parents=True, exist_ok=True)
        shutil.copy(HERE / "packages.toml", folder / "Cargo.toml")
        (folder / "lib.rs").touch()
        run("cargo", "vendor", cwd=folder)


def sample(service, case, seed, count):
    return draw(service, makers(service)[case], case == LEGIT, f"{case} {seed}", count)


def draw(service, make, clean, seed, count):
    """`count` requests, each with the native verdict. Those on which the generator and
    the native run disagree (an index that jumps the red zone, say) are drawn again."""
    rng, kept = random.Random(seed), []
    for _ in range(50):
        requests = [make(rng) for _ in range(max(10, count - len(kept)))]
        verdicts = natively(args.work / service, requests)
        kept += [(request, verdict) for request, verdict in zip(requests, verdicts, strict=True)
                 if (verdict == "clean") == clean and verdict != "died"]
        if len(kept) >= count:
            return kept[:count]
    raise RuntimeError(f"{seed}: the native run does not agree with the generator")


class Host:
    """A kept-alive connection to one host. http.client would take most of the trial's time."""

    def __init__(self, path):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(path)
        self.replies = self.socket.makefile("rb")

    def call(self, method, path, body=b""):
        head = f"{method} {path} HTTP/1.1\r\nHost: cordon\r\nContent-Length: {len(body)}\r\n\r\n"
        self.socket.sendall(head.encode() + body)
        status, length = int(self.replies.readline().split()[1]), 0
        while line := self.replies.readline().strip().lower():
            if line.startswith(b"content-length:"):
                length = int(line[15:])
        return status, json.loads(self.replies.read(length))

    def blocks(self, service, request, query=""):
        """As a real client asks: the guard may report the request by itself, and hold it."""
        status, reply = self.call("POST", f"/v1/services/{service}/check{query}", request)
        assert status == 200, (status, reply)
        return reply["verdict"] == "block"

    def covers(self, service, request):
        """Whether it has a signature for this already."""
        return self.blocks(service, request, "?report=false")


def replay(service, requests):
    with tempfile.TemporaryDirectory(dir=args.work) as folder:
        files = [Path(folder, str(index)) for index in range(len(requests))]
        for file, request in zip(files, requests):
            file.write_bytes(request)
        lines = run(args.cordon, "service", "replay", args.work / service, *files).splitlines()
    return [json.loads(line)["verdict"] == "fault" for line in lines]


def judge(service, case, api, seed, count):
    """The requests of one batch that Cordon got wrong, by a host's guard or else by replay."""
    batch = sample(service, case, seed, count)
    if api:
        host = Host(api)
        stopped = [host.blocks(service, request) for request, _ in batch]
    else:
        stopped = replay(service, [request for request, _ in batch])
    return [pair for pair, stop in zip(batch, stopped, strict=True) if stop == (case == LEGIT)]


def measure(pool, service, apis):
    """{case: (sent, wrong requests)}. The smallest wrong request of each case is kept as a file."""
    cases, jobs = list(makers(service)), {}
    for case in cases:
        total = args.legit if case == LEGIT else -(-args.variants // (len(cases) - 1))
        jobs[case] = total, pool.starmap_async(judge, [
            (service, case, apis[start // BATCH % len(apis)], f"{args.seed} {start}", min(BATCH, total - start))
            for start in range(0, total, BATCH)], chunksize=1)
    results = {case: (total, sum(job.get(), [])) for case, (total, job) in jobs.items()}
    for case, (_, wrong) in results.items():
        if wrong:
            (args.work / service / f"wrong-{case}").write_bytes(min((request for request, _ in wrong), key=len))
    return results


def report(hosts, service, request):
    """Hands one catch to a host, waits until every host blocks it, and counts the new entries."""
    def height():
        return max(host.call("GET", "/v1/status")[1]["height"] for host in hosts)

    before = height()
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        status, _ = hosts[-1].call("POST", f"/v1/services/{service}/detections", request)
        if status == 422 or status == 200 and all(host.covers(service, request) for host in hosts):
            break
        time.sleep(0.2)
    return height() - before


def on_fleet(pool, service):
    """Reports one variant of each bug, measures, then sees how many more entries the misses need."""
    fleet = args.work / "fleet"
    shutil.rmtree(fleet, ignore_errors=True)
    try:
        run(args.cordon, "lab", "up", "--dir", fleet, "--hosts", 8, "--committee", 4, "--service", args.work / service)
        apis = [host["api"] for host in json.loads((fleet / "fleet.json").read_text())["hosts"]]
        bugs, notes = list(inputs(service).BUGS), {}
        catches = pool.starmap(sample, [(service, bug, f"catch {args.seed}", 51) for bug in bugs])
        hosts = [Host(api) for api in apis]
        for bug, (catch, *others) in zip(bugs, catches):
            early = sum(hosts[0].covers(service, request) for request, _ in others)
            notes[bug] = {"blocked_unreported": early, "signatures": report(hosts, service, catch[0])}
        results = measure(pool, service, apis)
        hosts = [Host(api) for api in apis]
        print(f"{service}: {hosts[0].call('GET', '/v1/status')[1]['height']} entries after the variants")
        for bug in bugs:
            missed = (request for request, _ in results[bug][1][:50] if not hosts[0].covers(service, request))
            notes[bug]["more_signatures"] = sum(report(hosts, service, request) for request in missed)
        return results, notes
    finally:
        run(args.cordon, "lab", "down", "--dir", fleet)


def show(service, results, notes):
    """Prints every case that is not one signature and no mistake. Returns how many failed."""
    failed, (sent, stopped) = 0, results[LEGIT]
    if (exact := args.work / service / "exact").exists():
        verdicts = natively(exact, [request for request, _ in stopped])
        results[LEGIT] = sent, [pair for pair, verdict in zip(stopped, verdicts, strict=True) if verdict != "null-deref"]
    if apart := len(stopped) - len(results[LEGIT][1]):
        print(f"  {service}: counted apart, {apart} stopped for a true overrun that the native run misses")
    for case, (sent, wrong) in results.items():
        note = notes.get(case, {})
        failed += bool(wrong or note.get("blocked_unreported"))
        if wrong or note.get("blocked_unreported") or note.get("signatures", 1) != 1:
            kinds = dict(collections.Counter(kind for _, kind in wrong))
            print(f"  {service}/{case}: {len(wrong)} of {sent} wrong {kinds or ''} {note or ''}")
    sent, wrong = results[LEGIT]
    attacks = [result for case, result in results.items() if case != LEGIT]
    print(f"{service}: {len(inputs(service).BUGS)} bugs, {sum(note['signatures'] for note in notes.values())} signatures;"
          f" {sum(len(missed) for _, missed in attacks)} of {sum(total for total, _ in attacks)} variants missed;"
          f" {len(wrong)} of {sent} legitimate requests stopped", flush=True)
    return failed


def main():
    args.work.mkdir(parents=True, exist_ok=True)
    fetch_packages()
    failed = 0
    with multiprocessing.get_context("fork").Pool(args.jobs) as pool:
        for service in args.services or sorted(path.parent.name for path in HERE.glob("services/*/inputs.py")):
            try:
                prepare(service)
                outcome = (measure(pool, service, [None]), {}) if args.replay else on_fleet(pool, service)
                failed += show(service, *outcome)
            except RuntimeError as error:
                failed += 1
                print(f"{service}: {error}", flush=True)
    print(f"{failed} cases failed")
    return bool(failed)


parser = argparse.ArgumentParser(description=__doc__)
absolute = lambda path: Path(path).resolve()
parser.add_argument("services", nargs="*", help="default: all")
parser.add_argument("--cordon", type=absolute, default=HERE / "../../target/release/cordon")
parser.add_argument("--work", type=absolute, default=(HERE / "../../out/independent").resolve())
parser.add_argument("--variants", type=int, default=100_000, help="for each service")
parser.add_argument("--legit", type=int, default=1_000_000, help="for each service")
parser.add_argument("--replay", action="store_true", help="no fleet: only compare `cordon service replay`")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--jobs", type=int, default=4)
args = parser.parse_args()
sys.exit(main())
