# A rewind leaves an attack's values in the C library's static results

Ids: clients-131. Fixed.

**Found by** an independent test of protected servers.

**How it showed.** A server kept the result of `gmtime` or `inet_ntoa` as its state. After a stopped attack that made the same call, it had the attacker's date or address. So did a variable that `snprintf` filled for `%n`.

**Cause.** `undo_effects.cpp` lists those calls with no effect, as it does `localtime`, `ctime` and `asctime`. `cordon_undo_save_vformat` saves only the text.

**The fix.** Wrappers learn where those five results are, and they are logged before each call. The variables of `%n` are logged before any trial run of a format for a string, and a `%n` with a modifier commits. A `%n` in a line for the server's own log is still not undone.

**Test.** [`static_result_outlives_rewind.py`](../../testing/known-bugs/cases/servers/static_result_outlives_rewind.py).
