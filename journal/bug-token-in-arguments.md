# The command that `cordon init` prints shows the token to every local user

Ids: operator-25. Open.

**How it shows.** The user `nobody` read a founding token from `/proc`, while a founder waited for the others. The hosts of that token are eligible for the
first committee.

**Cause.** The printed command has the token as an argument.

**The fix to try.** Print and document `cordon join - <FILE`, and do not print the tokens.

**Test.** [`token_in_arguments.py`](../testing/known-bugs/cases/token_in_arguments.py). Run `testing/known-bugs/run operator-25`.
