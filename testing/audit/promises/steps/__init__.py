"""Directed steps, for the rows and the faults that a random run does not reach. Each module is a part, and has `STEPS`."""
