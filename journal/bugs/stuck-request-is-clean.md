# A request that is left waiting counts as clean

Ids: verdict-142. Fixed.

**Found by** following the leads of an independent attack on the sandbox.

**How it showed.** A request waited for a datagram that never came. The exploit behind it on the same connection was never run, and the whole was clean.

**Cause.** A replay had finished once every thread slept.

**Fix.** A raw request is not clean if the server still holds its connection after the most patient client has closed. A port that does so for an empty line too is exempt, since it may accept no client at all. A recorded transcript is judged as before.

**Cost.** A harmless request is `unchecked` if the server never closes its connection.

**Test.** `a_request_that_is_left_waiting_is_not_clean`.
