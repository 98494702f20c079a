# The command that `cordon init` printed showed the token to every local user

Ids: operator-25. Fixed.

**How it showed.** The user `nobody` read a founding token from `/proc`, while a founder waited for the others. The hosts of that token are eligible for the
first committee.

**Cause.** The printed command has the token as an argument.

**Fix.** `cordon init` prints `cordon join - ... <FILE`, and no longer prints the token. The guides give the token on standard input too.

**Test.** [`token_in_arguments.py`](../../testing/known-bugs/cases/joins/token_in_arguments.py). Run `testing/known-bugs/run operator-25`.

**Cost.** The token's file must be copied to each founder. `cordon join` still accepts a token as an argument, and its help says that standard input is private.
