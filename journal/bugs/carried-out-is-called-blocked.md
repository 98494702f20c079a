# A request that was carried out was called blocked, and one attack counted as seven

Ids: contain-13. Fixed.

**Found by** a tester who tried nine servers from Debian as a new user would.

**How it showed.** PostgreSQL's events said "3 blocked", and all three `INSERT`s had committed. HAProxy forwarded its three. Over TLS, one attack on HAProxy's detector counted as seven.

**Causes.** A stop was counted when its fault was judged, before anyone knew whether the request could be undone. A request that ran again with an enlarged block was even called `rewound`. And later faults joined the first only if its client had been dropped. HAProxy gives OpenSSL its own BIO, so it had no known client, and each store of one overrun was an attack.

**The fix.** A stop is counted once it is contained. Every remedy under which the request's own code goes on past the fault is `ran_on`, a failed allocation too, since nothing makes the program give up. The agent counts such a stop only as that. A thread's faults are one attack until it next reads, waits, takes a job or replies.

| Option | Why not |
|---|---|
| A tenth outcome in the mailbox | It changes the layout, so the sidecar would need two for the servers that 0.3.0 compiled |
| Count only `ran_on` in the server | The agent could not tell that from an older server, which counts a stop too |
| **Count `ran_on` just before its stop, and pair them in the agent** | Chosen. An older server counts them in the other order. If the sidecar reads between the two, the record is right, but the metrics have both |

With the fix, the tester's attack on HAProxy 2.6 over TLS counts as one that ran on.

**The cost.** Two attacks with no known client count as one if their thread does none of those four things between them. If one message has several clients' stops of one fault, and only some ran on, the records may say so of the wrong client.

**Test.** `testing/known-bugs/run contain-13`.
