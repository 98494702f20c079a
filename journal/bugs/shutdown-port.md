# A shutdown port makes every check `unchecked`

Ids: verdict-143. Fixed.

**Found by** following the leads of an independent attack on the sandbox.

**How it showed.** A server exited when any client came to its second port. No harmless request was clean.

**Cause.** A raw request is [tried at every port](only-the-first-listener.md), and a replay whose server ends is unfinished.

**Fix.** At a port where an empty line ends the server too, such an end with no fault counts for nothing. Some other port must still finish with the request.

**Test.** `a_port_that_ends_the_server_or_takes_no_client_leaves_requests_clean`.
