# An audit that shares nothing with the code

The lab's judge was written beside the protocol, with the same types and the same blind spots. The
audit in `audit/` was written from the brief and `docs/` alone, in another language.

## Choices

- **Cutting the network.** Blackhole routes in a network namespace work, but need privileges that CI
  may lack, and give no delay where the kernel has no netem. A UDP relay at each roster address needs
  none, and a datagram's header names its sender. The price is that Python is then the narrowest link.
- **Its own roster.** `lab up` gives hosts no address to put a relay at, and cannot span machines. So the
  audit derives keys from the seed and signs the roster by `protocol.md`. That found the page's one
  error: a term's key file holds the Ed25519 seed itself.
- **No link between machines.** Each works out the load and the faults from the seed and the clock.
- **Polling, not the hosts' own timestamps.** Times are up to 100 ms too long, and never too short.

## What was guessed wrong

- The relay first had 8 MB buffers and a process for 24 hosts. On a machine with six runnable threads a
  core, 72 hosts collapsed into it and never recovered, twice in two runs. Each host sent 5,000 packets a
  second for 70 unconfirmed catches, so the retries were at fault too, and were reported. The relay now
  drops early, as a switch does, and the flood grew from 150 bugs at one host to 1,100.
- The first revocation check failed a host that came back on an old disk and blocked by a revoked
  signature before it was ready. The API promises exactly that, so this one case is exempt.
- Floods of 150 and 400 bugs never drew a busy reply, so that check held for want of trying. A host
  holds 1,024 catches.

What the audit found is in [`docs/promises.md`](../docs/promises.md).
