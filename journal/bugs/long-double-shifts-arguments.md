# A correct `%llf` gets a false signature

Ids: clients-138. Fixed.

**Found by** an independent test of protected servers.

**How it showed.** A legitimate request formatted a long double with `%llf`, and then a text that was passed on the stack. It was signed, and every server dropped it.

**Cause.** `check_strings` in `checks/format.c` knows only `L` for a long double, where glibc also takes `ll`. It then reads a later `%s` from the wrong argument, and crashes.

**Fix.** The check takes `L`, `ll` and `q` for a long double, as glibc does.

**Test.** [`long_double_shifts_arguments.py`](../../testing/known-bugs/cases/servers/long_double_shifts_arguments.py).
