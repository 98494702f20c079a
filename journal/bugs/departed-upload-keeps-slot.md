# A client that had gone kept its slot while the server did not read its request

Ids: proxy-20. Fixed.

**How it showed.** A client posted a large body to a server that did not read it, as the handler of a long poll need not, and left. Its slot could not be taken back for as long as the server kept the connection, so a new client was locked out.

**Cause.** The proxy watched for the client's departure only once it had sent the whole request.

**Fix.** It watches while it sends too. If the connection is then closed to make room, the request is [still finished](request-cut-short.md), or reset after 60 s.

**Test.** `a_client_that_has_gone_gives_up_its_slot_though_the_server_has_yet_to_read_its_request` in `crates/daemon/proxy/src/tests.rs`.

**Cost.** None.
