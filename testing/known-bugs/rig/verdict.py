"""How a case is marked, and how it is judged.

A case states its controls with `assert`, and what Cordon should do with `expect`. A control that fails, like any other
exception, means that the case has shown nothing, and so it fails whether its bug is open or fixed.
"""

import time
import traceback
from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum

from rig.program import PATIENCE, within

BEGAN = time.monotonic()
# How long to watch for what is not expected to happen. A slow machine cannot make that happen, so this may be short.
GLANCE = 4
expectations = []
running = []


class Outcome(Enum):
    """The values are exit codes that neither Python nor the shell gives by itself."""

    ALL_HELD = 70
    SOME_BROKE = 71
    ALL_BROKE = 72
    CANNOT_RUN = 73


AS_EXPECTED = {True: Outcome.ALL_BROKE, False: Outcome.ALL_HELD}


def say(*words):
    print(f"[{time.monotonic() - BEGAN:6.1f}]", *words, flush=True)


def expect(holds, what):
    """Notes whether Cordon did `what` it should. While the bug is open, every expectation must break."""
    expectations.append(bool(holds))
    say("held:" if holds else "BROKE:", what)


def eventually(condition):
    """For an expectation that something happens, where the bug is that it never does."""
    return within(GLANCE if running[0].is_open else PATIENCE, condition)


def never(condition):
    """For an expectation that something does not happen, where the bug is that it does, sooner or later."""
    return not within(PATIENCE if running[0].is_open else GLANCE, condition)


@dataclass
class Case:
    body: Callable
    ids: tuple
    is_open: bool
    alone: bool = False  # It depends on real time, or takes much of the machine. CI runs all other cases.
    needs: tuple = ()  # Debian packages.
    seconds_max: int = 600

    def run(self):
        running.append(self)
        try:
            self.body()
            assert expectations, "the case expected nothing"
        except Exception:
            traceback.print_exc()
            return Outcome.CANNOT_RUN
        if all(expectations):
            return Outcome.ALL_HELD
        return Outcome.SOME_BROKE if any(expectations) else Outcome.ALL_BROKE

    def explain(self, outcome):
        if outcome is Outcome.CANNOT_RUN:
            return "it could not run, or a control failed"
        if not self.is_open:
            return "the bug stays fixed" if outcome is Outcome.ALL_HELD else "the bug is back"
        return {
            Outcome.ALL_BROKE: "the bug shows, as expected",
            Outcome.SOME_BROKE: "only part of the bug shows: if the rest is fixed, assert it",
            Outcome.ALL_HELD: "the bug does not show: if it is fixed, mark the case with `fixed_bug`",
        }[outcome]


def open_bug(*ids, **settings):
    """Marks a case as expected to fail. It passes only if its controls hold and all its expectations break."""
    return lambda body: Case(body, ids, is_open=True, **settings)


def fixed_bug(*ids, **settings):
    """Marks an ordinary regression test. It passes only if its controls and its expectations all hold."""
    return lambda body: Case(body, ids, is_open=False, **settings)
