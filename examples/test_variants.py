"""Tests which inputs a trial counts as a bug's variants, and which signatures as its own.

Run it with `python3 -B examples/test_variants.py`.
"""
import sys
import unittest
from itertools import islice
from pathlib import Path
from types import SimpleNamespace
from typing import Any

sys.path.extend(str(Path(__file__).resolve().parents[1] / it) for it in ["testing/trials", "testing"])
import outbreak
from servers import Sanitized


class Truth(Sanitized):
    """Each input is the name of the place where it is stopped."""

    def __init__(self, **places: str) -> None:
        bugs = {bug: lambda rng, drawn=drawn: rng.choice(drawn.split()) for bug, drawn in places.items()}
        example: Any = SimpleNamespace(options=SimpleNamespace(seed=1), bugs=bugs, all_bugs=bugs,
                                       generate=lambda generator, rng: generator(rng))
        self.example = example

    def report(self, messages: Any) -> Any:
        return None if messages == "clean" else messages


class Variants(unittest.TestCase):
    def test_an_input_that_trips_a_later_bug_first_is_left_out_and_no_other(self) -> None:
        truth = Truth(first="own " * 200 + "rare copy reply clean", later="copy copy reply")
        self.assertEqual(set(islice(truth.variants("first"), 5000)), {"own", "rare"})
        self.assertEqual(set(islice(truth.variants("later"), 5000)), {"copy", "reply"})


class Signatures(unittest.TestCase):
    def test_a_late_signature_for_an_earlier_attack_is_not_taken_for_the_next_ones(self) -> None:
        faults, armed = ["first", "late", "shared"], [{"first"}, {"first"}]
        detector: Any = SimpleNamespace(faults=lambda: faults, submitted=lambda _: {"late", "own", "shared"})
        others: Any = [SimpleNamespace(faults=list, armed=it.copy, signatures=it.__len__) for it in armed]
        when = outbreak.own_signature(detector, others)
        for names in armed:
            names.update(["late", "reported by another server"])
        armed[0].add("own")
        self.assertIsNone(when())
        armed[1].add("own")
        self.assertIsNotNone(when())

        when = outbreak.own_signature(detector, others)
        for names in armed:
            names.add("shared")
        self.assertIsNone(when())
        faults.append("shared")
        self.assertIsNotNone(when())


unittest.main()
