# Input from `stdin` is not recorded

Ids: verdict-13. Open.

**Found by** an independent test of the path from an attack to a verdict.

**How it showed.** A server in the style of inetd got no signature.

**Cause.** The C library's own streams read by an inner call. Only `fdopen` makes a stream that is recorded.

**Fix.** None was tried. Replacing `stdin` would change a live server that has kept the old pointer, or has set its buffering.

**Test.** `recordings/standard_input_is_not_recorded.py` in `testing/known-bugs/cases`.
