# `cordon approve` said to make a command again that had taken effect

Ids: operator-46. Fixed.

**How it showed.** A draft was approved a second time, as it is when the first run is interrupted or two operators answer one request. The command said "refused", and "make it again". That would have drawn a second committee, or issued a second token.

**Cause.** A draft whose serial number was used up was taken to have lost to another command.

**Fix.** The command first looks for the draft in the log, and names its entry. It looks again after waiting for the members, since another approval can come meanwhile.

**Test.** [`two_keys.md`](../../crates/tools/cordon/tests/transcripts/two_keys.md), among the transcripts, and [`approved_while_waiting.py`](../../testing/known-bugs/cases/operators/approved_while_waiting.py).

**Cost.** None.
