# Input from `stdin` is not recorded

Ids: verdict-13. Fixed.

**Found by** an independent test of the path from an attack to a verdict.

**How it showed.** A server in the style of inetd got no signature.

**Cause.** The C library's own streams read by an inner call. Only `fdopen` makes a stream that is recorded.

**Fix.** The runtime replaces the inner call in the C library's table for streams. If descriptor 0 is a connection, the stream then calls the ordinary `read`. A server must be compiled again. Replacing `stdin` would change a live server that has kept the old pointer, or has set its buffering.

**Test.** `recordings/standard_input_is_not_recorded.py` in `testing/known-bugs/cases`.
