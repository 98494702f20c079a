# `cordon host leave` gave up between two draws

Ids: tools-305. Fixed.

**Found by** repeating the lab's test of `turnover` on a loaded machine, where it failed in 1 run of 74.

**How it showed.** The command said that no host had taken the seat, and advised adding eligible hosts or `--now`. There were enough, and the run had lasted only 13 s. Pausing the nominees for one draw gives the same failure, and the host leaves by itself a few seconds later.

**Cause.** The command failed whenever the log had no nominees. But a nominee has only 2 s to accept, and the members repeat a failed draw after 5 s.

**Fix.** It also waits while enough hosts are eligible. If those are all down, it now fails after 90 s.

**Test.** [`leave_gives_up_between_draws.py`](../../testing/known-bugs/cases/operators/leave_gives_up_between_draws.py).
