# The proxy dropped an upload when the server closed its sending side

Ids: proxy-13, proxy-21. Fixed.

**How it showed.** With `line` or `session`, a server that had nothing more to say and went on reading got none of the client's later bytes.

**Cause.** The end of the replies ended the whole relay.

**Fix.** The proxy passes the close on to the client, and goes on checking and passing its requests. The first fix left out tunnels, as after `CONNECT` (proxy-21).

**Test.** `a_server_that_closes_only_its_sending_side_still_gets_the_rest_of_an_upload`, and `a_server_that_closes_only_its_side_of_a_tunnel_still_gets_the_rest_of_an_upload`.

**Cost.** A client that ignores the server's close keeps its slot until it sends again or is evicted, like any idle one.
