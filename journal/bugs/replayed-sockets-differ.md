# `sendto` with an address fails on TCP in a replay, and a datagram lacks most control messages

Ids: verdict-42, public-4. Fixed.

**Who found it.** An independent test of the sandbox, and a search for bugs that similar tools have had.

**How it showed.** The server gave up on the request before its bug, so the attack was not signed, and `check` allowed it.

**Cause.** A Unix socket refuses an address that TCP ignores. Only two options added a control message.

**Fix.** The address is dropped. Timestamps, hop limits, traffic classes and the original destination are added on request. A build carries its own replay library, so a stored one needs `cordon upgrade`.

**Test.** The shapes `greeting` and `interfaces` of the tests' server.
