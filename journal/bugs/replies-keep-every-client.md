# Behind a database connection, a transcript holds every client's data

Ids: verdict-23. Fixed.

**Found by** an independent test of the path from an attack to a verdict.

**How it showed.** The evidence for an attack of one request held the passwords and records of all 20 earlier clients.

**Cause.** Dropping a client left its reply, which the next client then got. So each looked needed.

**Fix.** What a back end says goes with the client whose event it follows, and a request is also tried together with each of the next replies. If the request that dialled goes, the greeting waits for the next one.

**Test.** `a_client_goes_together_with_its_back_ends_reply`, in `minimising.rs` of `cordon-replay`.
