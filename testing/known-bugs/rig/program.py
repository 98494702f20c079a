"""Running `cordon`, and waiting for things. Nothing here cleans up, since all of a case ends with its namespaces."""

import os
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from driver import ROOT, within

WORK = Path.cwd()
CORDON = os.environ.get("CORDON")
# How long to wait for what must happen. It is no deadline, and only keeps a broken case from waiting for ever.
PATIENCE = 120
WRONG_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += DAYS * 86400;
    return failed;
}
"""


def attempt(*words, **options):
    """Runs `cordon` to its end, and returns the finished process, whatever its exit code."""
    return subprocess.run([CORDON, *map(str, words)], capture_output=True, text=True, **options)


def cordon(*words, **options):
    """Runs a command that must succeed, and returns what it printed."""
    done = attempt(*words, **options)
    assert done.returncode == 0, f"cordon {words}: {summary(done)}"
    return done.stdout


def summary(done):
    return f"exit {done.returncode}: " + " | ".join((done.stdout + done.stderr).strip().splitlines())


def spawn(*words, prefix=(), **options):
    """Starts `cordon` in the background, under the command `prefix`. Its `said()` gives all that it has printed."""
    descriptor, log = tempfile.mkstemp()
    process = subprocess.Popen([*prefix, CORDON, *map(str, words)], stdout=descriptor, stderr=descriptor, **options)
    os.close(descriptor)
    process.said = Path(log).read_text
    return process


def wait_for(condition, every=0.05):
    """The condition's first true value. If none comes, the case cannot run."""
    value = within(PATIENCE, condition, every)
    assert value, "what the case waited for did not happen"
    return value


def timed(action):
    """How many seconds the action takes."""
    began = time.monotonic()
    action()
    return time.monotonic() - began


def each(action, items, threads=16):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(action, items))


def background(action, *arguments):
    thread = threading.Thread(target=action, args=arguments, daemon=True)
    thread.start()
    return thread


def wrong_clock(days):
    """The environment of a process whose date is off. libfaketime would also move the clocks of a replay's budget."""
    library = WORK / f"clock{days}.so"
    words = ["clang-19", "-shared", "-fPIC", f"-DDAYS={days}", "-xc", "-", "-o", library]
    subprocess.run(words, input=WRONG_CLOCK, text=True, check=True)
    return {**os.environ, "LD_PRELOAD": str(library)}


def timed_test_passes(name, failure):
    """Runs one of the Rust tests that measure real time. If it fails, that must be with the message `failure`."""
    words = ["--release", "--offline", "-p", "cordon-host", "--features", "timed-tests", "--test", "host", name]
    done = subprocess.run(["cargo", "test", *words], cwd=ROOT, capture_output=True, text=True)
    has_passed = "ok. 1 passed" in done.stdout
    assert has_passed or failure in done.stdout, summary(done)
    return has_passed
