"""Runs the real server behind `cordon proxy` on a fleet, and counts what gets through and what is blocked."""
import json
import multiprocessing
import random
import shutil
import subprocess
import time
from collections import Counter
from contextlib import contextmanager

import hosts
import native
from hosts import HOSTS, Host

# A generator may be wrong about what AddressSanitizer reports, but not this many times in a row.
MISSES_MAX = 200
# How many inputs with a wrong outcome each job saves.
KEPT_MAX = 5
# How many variants of each bug are sent before any detection, to show that they reach the bug through the proxy.
CONTROLS = 10


def fleet(example, label="fleet"):
    return hosts.fleet(example.options.cordon, example.work / label, example.service)


@contextmanager
def proxy(example, upstream, api, fail="open", log=subprocess.DEVNULL):
    """Runs `cordon proxy`, and yields its port and pid. It fails open, so that only a verdict can stop a variant."""
    port = native.free_port()
    process = subprocess.Popen([example.options.cordon, "proxy", example.name, f"--listen=127.0.0.1:{port}",
                                f"--upstream=127.0.0.1:{upstream}", "--request", example.recipe.REQUEST,
                                "--fail", fail, "--api", api], stdout=subprocess.DEVNULL, stderr=log)
    try:
        native.wait_for(port, process)
        yield port, process.pid
    finally:
        process.kill()
        process.wait()


def draw(example, server, bug, rng):
    """Returns an input and the server's reply. AddressSanitizer reports the input if `bug` is given, and passes it if not."""
    generator = example.inputs.BUGS[bug] if bug else example.inputs.legitimate
    for _ in range(MISSES_MAX):
        messages = example.generate(generator, rng)
        direct = server.exchange(messages)
        if direct.faulted == bool(bug):
            return messages, direct.reply
    raise RuntimeError(f"AddressSanitizer disagrees with the generator for {bug or 'legitimate requests'}")


def draw_detection(example, bug):
    with native.Server(example, "detector") as server:
        return b"".join(draw(example, server, bug, random.Random(f"{example.options.seed} {bug}"))[0])


def detect(example, apis, bug, detected):
    """Hands one variant to the first host, and waits until every host blocks it."""
    began = time.monotonic()
    status = Host(apis[0]).detect(example.name, detected).get("status")
    for api in apis:
        while Host(api).call(f"services/{example.name}/check?report=false", detected).get("verdict") != "block":
            if time.monotonic() > began + native.TIMEOUT_S:
                (example.work / f"{bug}-detection").write_bytes(detected)
                return f"{status}, and not blocked everywhere"
            time.sleep(0.005)
    return f"{status}, and blocked everywhere in {1000 * (time.monotonic() - began):.0f} ms"


def send(example, api, bug, job, count):
    """Sends one job's share of the inputs. Each goes to the server directly, and then through the proxy."""
    rng, counts = random.Random(f"{example.options.seed} {bug} {job}"), Counter()
    summary, digests = example.recipe.summary, set()
    log = example.work / "results" / f"{bug or 'legitimate'}-{job}-proxy.log"
    with (open(log, "w") as written, open(log) as said, native.Server(example, str(job)) as server,
          proxy(example, server.port, api, log=written) as (port, _)):
        for index in range(count):
            messages, direct = draw(example, server, bug, rng)
            guarded = server.exchange(messages, port)
            digests.add(hash(b"".join(messages)))
            wrong = guarded.faulted if bug else summary(guarded.reply) != summary(direct)
            # The proxy logs a request that has no verdict before it passes it on.
            unchecked = '"unchecked"' in said.read()
            counts.update(sent=1, wrong=int(wrong), unchecked=int(unchecked), wrong_unchecked=int(wrong and unchecked))
            if wrong and counts["wrong"] <= KEPT_MAX and job != "control":
                (example.work / "results" / f"{bug or 'legitimate'}-{job}-{index}").write_bytes(b"".join(messages))
    return counts, digests


def send_all(example, apis, bug, count):
    """Shares the inputs among the jobs. None uses the first host, which received the detection."""
    # The forked jobs find `work` as a global, because an Example cannot be pickled.
    global work
    jobs = example.options.jobs

    def work(job):
        return send(example, apis[1 + job % (HOSTS - 1)], bug, job, len(range(job, count, jobs)))

    with multiprocessing.get_context("fork").Pool(jobs) as pool:
        counts, digests = zip(*pool.map(work, range(jobs)))
    total = sum(counts, Counter())
    counted = {name: total[name] for name in ("sent", "wrong", "unchecked", "wrong_unchecked")}
    return {**counted, "distinct": len(set().union(*digests))}


def run(example):
    """Returns whether no variant reached its bug, and no legitimate request was blocked."""
    options, bugs, rows = example.options, example.inputs.BUGS, {}
    shutil.rmtree(example.work / "results", ignore_errors=True)
    (example.work / "results").mkdir()
    with fleet(example) as apis:
        for bug in bugs:
            counts, _ = send(example, apis[1], bug, "control", CONTROLS)
            print(f"{bug}: with no signature, {counts['wrong']} of {CONTROLS} variants reached the bug")
            if counts["wrong"] < CONTROLS:
                print("the proxy refused the others by itself, so a count of 0 below says less")
        for bug in bugs:
            detected = draw_detection(example, bug)
            print(f"{bug}: the detection was {detect(example, apis, bug, detected)}", flush=True)
            if prefixes := getattr(example.recipe, "PREFIXES", []):
                hidden = sum(not Host(apis[1]).covers(example.name, prefix + detected) for prefix in prefixes)
                rows[f"{bug} behind a prefix"] = {"sent": len(prefixes), "wrong": hidden}
                print(f"{bug}: {hidden} of {len(prefixes)} prefixes hid it from the guard")
            row = rows[bug] = send_all(example, apis, bug, -(-options.variants // len(bugs)))
            print("{bug}: {wrong} of {sent} variants ({distinct} distinct) reached the bug".format(bug=bug, **row))
            if row["wrong"]:
                print("the proxy logged {wrong_unchecked} of those as unchecked".format(**row))
        row = rows["legitimate"] = send_all(example, apis, None, options.legitimate)
        print("{wrong} of {sent} legitimate requests ({distinct} distinct) were blocked".format(**row))
        if row["unchecked"]:
            print("the proxy logged {unchecked} legitimate requests as unchecked".format(**row))
        entries = Host(apis[0]).call("log?from=1")["entries"]
    signatures = sum(entry["kind"] == "signature" for entry in entries)
    print(f"{signatures} signatures for {len(bugs)} bugs")
    (example.work / "results/counts.json").write_text(json.dumps({"signatures": signatures, "inputs": rows}, indent=1))
    return not any(row["wrong"] for row in rows.values())
