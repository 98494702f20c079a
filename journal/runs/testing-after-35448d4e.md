# Testing after 35448d4e

Three independent tests examined commit 35448d4e. The testers were models.

| Part | Found | Held |
|---|---|---|
| Core, and the promises | record-220–222. B14 was late on busy cores, with no idle control | About 165,000 checks and 77,000 attacks through 258 faults, with no loss, fork or false block. N22, N49 and N94 were not checked, and many rows only in part |
| Tools | tools-220–225 | One run each of a rolling upgrade, both recoveries, and hosts' moves |
| Twenty servers, unfinished | vsftpd and Dropbear are called protected, and get no signature. Dropbear has no case yet | 15 were signed and stopped, and OpenSMTPD was refused. rsync and nutcracker have no result |

**The fixes since 35448d4e have had no full independent attack,** and the promises were not checked again after them. Those to the runtime were only read.

## Costs

- One loaded trial of a debug build took 0.5 to 1.8 s to arm Redis, since time no longer ends the overwriting of evidence. The examples' figure is older.
- `check` answers `unchecked` for every proxied request. A crash that needs a helper program to fail is not signed. verdict-207's fix widens verdict-212.
- About 1,024 faults in a back end's answers end a worker that has no clients of its own (undo-27's fix).
- An attack that a server of one connection answers, sleeps over and then runs is served (undo-122's fix).
- A dormant function that may wait pads an array of variable length by up to 280 bytes.
- record-130's moved read is also missed after its build's retirement (core-141's fix).
- A redraw is a whole handover, and may seat a replaced liar again.
- An agent may keep 16 MiB of samples. No cost in speed was timed.

## Leads

- Seen once: `explain`'s signers or reporters matched no host's log. Eighteen tries did not repeat it.
- Seen once: approving a token 2 s after its expiry succeeds.
- Seen: four legitimate requests took 1.5 to 2 s on overloaded cores.
- `page_faults` takes a refused `getrusage` to mean that nothing has forked.
- tools-170 remains in a fleet with no native service. A harness may have verdict-192.
- Stopping `cordon events` loses its webhook's queue.
- A play that is interrupted after its change to the metrics never restarts the agent.
