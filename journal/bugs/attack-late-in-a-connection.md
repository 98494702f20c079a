# An attack late in a long connection is slow to be signed, or never is

Ids: verdict-24. Fixed.

**Found by** an independent test of the path from an attack to a verdict.

**How it showed.** After 5,000 requests on its connection an attack took about 3 s, and after 25,000 it got no signature.

**Cause.** The search began with the whole connection, and took a spent budget for an event that stops the server.

**Fix.** It first tries ever longer ends of the connection, with and without its start. Both cases took 0.3 s in one run on a debug build.

**Test.** `only_the_end_of_a_long_connection_is_replayed`, in `minimising.rs` of `cordon-replay`.
