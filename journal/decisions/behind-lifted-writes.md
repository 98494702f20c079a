# Looking behind a lifted write

A replay goes on after a faulting write only if the log has revoked that write's signature, or has servers observe it. A host that has not heard of the lift abstains, and blames nobody. Tools that only check what hosts have signed look behind any write.

**The problem.** Servers let a revoked write go ahead, and replays stopped there, so [it hid every later bug](../bugs/revoked-write-hides-bugs.md). But what follows a write may be that write's own doing.

| Option | Result |
|---|---|
| Go past every write when seeking a name | Reasoned. One real overflow would let a liar sign whatever crashes after it, and take over the replay |
| Go past writes of a few bytes, whatever the log says | Reasoned. It needs no state, but a longer revoked write would still hide bugs |
| Say in the evidence which writes to pass | Reasoned. It changes the format, and the witness must still ask its log whether to believe that |
| **Ask the host's log** | Chosen. The sandbox has one callback, so detections, the minimiser, witnesses and `check` all agree |

**Rules that were not obvious.**

- A crash after a lifted write of over 8 bytes is not signed, since it depends on the layout of memory. Otherwise revoking an overflow would bring a new signature for its crash.
- A local override does not count, because other hosts could not repeat the replay. `check` looks behind it only for known bugs.
- A witness that finds the claimed bug behind an unlifted write abstains. If it does not find it there either, the claim is false, as before.
- A witness of 0.2.0 stops at the write, and takes such a claim for a false one.
