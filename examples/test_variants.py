"""Tests which inputs a trial counts as a bug's variants. Run it with `python3 -B examples/test_variants.py`."""
import sys
import unittest
from itertools import islice
from pathlib import Path
from types import SimpleNamespace
from typing import Any

sys.path.extend(str(Path(__file__).resolve().parents[1] / it) for it in ["testing/trials", "testing"])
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


unittest.main()
