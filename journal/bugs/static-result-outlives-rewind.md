# A rewind leaves an attack's values in the C library's static results

Ids: clients-131. Open.

**Found by** an independent test of protected servers.

**How it showed.** A server kept the result of `gmtime` or `inet_ntoa` as its state. After a stopped attack that made the same call, it had the attacker's date or address. So did a variable that `snprintf` filled for `%n`.

**Cause.** `undo_effects.cpp` lists those calls with no effect, as it does `localtime`, `ctime` and `asctime`. `cordon_undo_save_vformat` saves only the text.

**Left to try.** Log those results' storage, and commit at `%n`.

**Test.** [`static_result_outlives_rewind.py`](../../testing/known-bugs/cases/servers/static_result_outlives_rewind.py), an expected failure.
