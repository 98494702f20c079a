# Real networks

A peer is known by its key, and an address only says where to send. A host that sends from a new address is answered there too, once that address has echoed a challenge.
A fleet still has one address family.

## The problem

A trial in network namespaces could not join a host behind a published port, or join any host to a fleet that was known by second addresses. The link already took an enrolled host's datagram from anywhere.
But discovery matched an answer, and then each datagram, by its source address, which NAT and the kernel's choice of source both change. A running agent whose address went away stayed bound to it.

## Options (reasoned, except where the test is named)

| Question | Chosen | Not chosen |
|---|---|---|
| Whose answer is this? | The nonce names the address that was asked | Hashing every known address for each answer, which junk could make costly |
| Whose datagram, if no address matches? | The log's key, and then that of one random peer which claims the id | Every claimant's key: 32 derivations for one forged datagram |
| Which source, on a wildcard? | The log's address, by `IP_PKTINFO` | The kernel's, which a stateful firewall does not take for a reply |
| Where to answer a host that has moved? | At the log's address and at the challenged one | Only at the latest source, as WireGuard does. A relay could then cut a host off, and a liar could aim pages of the log at a victim |
| Who changes the log's address? | An operator or a token, as before | The host alone. A liar could then fill the log |
| Both families in one fleet? | No | A host with only one could not reach its neighbours or the members |

A changed port alone is challenged [only while the log's port is silent](../bugs/only-the-port-changes.md), or every host behind NAT would get all its traffic twice. No challenge goes to a host that was heard at the log's address in the last 3 s: a clone of a running member would otherwise hear the committee, and vote twice in its name.

At first a host that had moved was known only to those that it happened to write to. The test failed in about one run in five: when the committee's draw made that host one of only two witnesses, and the detector a member
that it had not written to. The bug was then never confirmed. Such a host now greets all the others in turn, at a fixed rate, and the test chooses those roles. Hosts behind NAT never had their address, so they send no greetings.

## Test

[`networks.md`](../../crates/tools/cordon/tests/transcripts/networks.md) runs nine namespaces behind a router. A clone that runs beside its original has only a unit test, and we have not measured how soon a moved host is ready. The agent looks for its address every 5 s.
