# The approval that an import asked for was refused

Ids: tools-56. Fixed.

An independent test of the fixes to upgrades and restores found it. With two builds and a revoked bug that had two names, `approve` refused the draft, and said to run `cordon upgrade`.

**Cause.** The approver checks a move by the export's evidence, and `import` printed the command without `--imported`.

**Fix.** It prints the option, and says to run `import` again afterwards. The finder's script takes only the file's name from that message, so only its trial with the option passes.

**Test.** `testing/known-bugs/cases/upgrades/restore_by_two_operators.py`.
