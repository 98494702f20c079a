# Real TLS in a replay

The recorder keeps what a TLS library decrypts, and the supervisor encrypts that again, as a real client or back end.
The server's own library has a real handshake, with the build's throwaway key.
Only the proof of a peer's identity is imitated.

## The problem

A replay skipped the handshake, and answered some 50 of OpenSSL's functions itself, in 690 lines. That worked only for OpenSSL on a socket, from the first byte. A tester got no signature for HAProxy, which has its own BIO, or for Exim, which has GnuTLS and `STARTTLS`. And each callback that the imitation forgot was a false signature or a lost one: 18 cases in `testing/known-bugs` are of that kind.

## The options

| Option | Result |
|---|---|
| Imitate GnuTLS and BIOs too | Not built. A server with memory BIOs moves the ciphertext itself, so there is no function to stand in for |
| Replay the ciphertext | It needs the live key and the server's random bytes, which must not leave. The minimiser could not overwrite a customer's words |
| **A real client, with rustls** | All 14 attacks of `tls_whatever_the_library.py` are signed. The 18 older cases pass unchanged |
| Keep the imitation where it works, for speed | Rejected: two mechanisms, for the gain below |

## What it costs

This is nginx with ten sites and a P-256 key, on one attack, by `examples/measure` of the replay crate. One debug build of the supervisor ran both builds in turn, on a busy machine.

| | Imitated | Real |
|---|---|---|
| Median time of a replay, in three runs | 7.3, 7.3, 9.2 ms | 12.4, 14.4, 13.8 ms |
| Processor time | 9.1 ms | 12.3 ms |
| Page faults | 330 | 610 |

OpenSSL's own code is about 1.5 ms of that. Most of the rest is a fresh fork's faults in the pages that a handshake touches. So the cure is a cheaper fork, and not a cheaper handshake.
A handshake earns a replay 3 ms more, for 256 at most. Without that, evidence of about 40 connections would not fit a witness's budget.

## The parts

**Whose session is it?** The recorder asks `SSL_get_fd`. Failing that, it compares the session's random bytes with those of each connection's hello, and then takes the connection that the call has read. A reviewer's prototype had only the last rule, which finds nothing for memory BIOs.

**Where does the plain text end?** At the hello that the library itself has read. The first guess was the first read that begins with 0x16. An attacker can send such a line before `STARTTLS`, and so lose the transcript its command. With memory BIOs the library reads nothing, so the first hello counts, and that trick still leaves an attack unreproduced.

**`SSL_accept` has no wrapper.** The runtime would then define it in every program, and a `configure` script would find it without OpenSSL. Debian's library calls `SSL_do_handshake` through its table of imports. Elsewhere the handshake is noted at its first plain text.

**A peer's certificate** comes without its key.

| Option | Why not |
|---|---|
| A throwaway client certificate in the build | Each owner must make one, and a bug that needs the attacker's own certificate is lost |
| The recorded certificate with a new key in it | Its fingerprint changes, and a correct server that looks clients up by that may crash |
| **The recorded certificate, and a fixed text for the proof** | The replay library accepts that text only from the TLS library. A liar can name any certificate, as under the imitation, and the old rules of doubt still hold |

The supervisor tells the library what it thinks of a certificate in its hello's random bytes. That needs no shared state, and works at whatever time the server gets to the handshake.

**Two replays, at times.** The supervisor cannot know beforehand that a server demands a certificate, so a refused client makes it play again with a stand-in. If no client's hello is answered in TLS, it plays again in plain text. Older recordings need that, since they lack the `STARTTLS`.

**Invalid names.** rustls sends only valid names of hosts, and an attack on a name is seldom one. The imitation took any bytes. So rustls gets a valid name of the same length, which is replaced on the wire and in the handshake's hash.

## Wrong at first

- Fixed random bytes in the client and from `getrandom` did not give the same keys in each replay. OpenSSL stirs in addresses and the processor's clock. The library now gives it a fixed generator.
- A library that seeds itself at the hello would take the bytes that were recorded for a greeting's token. They are withheld for that step.

## What a tester found afterwards

0.3.0 signed three kinds of server that a real handshake did not: a key of RSA-PSS, which now works, a key of P-521 with TLS 1.2, and renegotiation. Offering P-521 without being able to use it mended the second, but a peer that prefers that curve then chooses it, so it was taken out again. Both are [mended now](../bugs/tls-that-the-sandbox-lacks.md), and `build` warns if its first port's handshake fails.
