# Leaving the WebAssembly engine without running it

A fleet of 0.1.0 keeps its modules whole, and no host runs them. `cordon upgrade` finds each old bug on the native build by the old module's table of sites.

## The problem

The first migration replayed each piece of evidence on both engines, and paired the faults. That would have kept Wasmtime for one command.
But evidence can trip several bugs, so a revocation that lands on the wrong one opens a real bug.

## Options

| Option | Verdict |
|---|---|
| Take whatever the evidence trips natively | Rejected by reasoning. If the native build does not see the revoked read, the revocation lands on a write of the same input |
| Have the old program describe each fault beforehand | Rejected by reasoning. An approver cannot check such a file, and a fleet that forgot it could not move |
| **Work out the old name of each native fault** | Chosen. An old name is the hash of a class and of one or two numbers from the table at the start of the module |

With all 18 bugs of the five harness services revoked in a running fleet of 0.1.0, the first version mapped 17, and stopped at a read of a string literal. The two tables name those differently. It now maps all 18.

## What we guessed wrong

- **That only the operator replays old evidence.** A new member replays each candidate that it copies, and a member replays a signature that 0.1.0 confirmed and did not order.
  A member vouches for such a signature if it has the certificate, or stored the candidate itself.
- **That a copy could rest on its reports.** Any f+1 liars can seal those. A host now asks the evidence's keepers, and takes an input that f+1 of one committee have.
  It cannot insist on that, since correct members may hold different variants, and no host can leave while evidence is missing. So after three requests to each keeper it takes the best supported.
- **That the old table would go on fitting.** One new comment moved an allocation's line, and every later upgrade stopped at a revocation. A bug is now followed through the first native build.
  Faults that one name covers also count as one, so a moved line no longer stops the first upgrade.
- **That every harness would link.** The nginx example of 0.1.0 needs libcrypt. Names that only unreached code uses were refused, and a stub for `read` or `mmap` replaced the runtime's own call.
- **That a saved detection could be replayed as it was.** A real server takes a transcript, so the host makes one from the request.

## The changelog's steps

We ran them in order on eight agents of commit 388460d0, with a proxy, five services, 18 signatures of which two were revoked, and a drill. The programs were swapped by hand, and not by the package.
Four services kept their harnesses, and every verdict. `webfront` became a real server, and its upgrade stopped at one entry, a read just past the request. That server keeps requests in a larger buffer, so there it is no fault.
The other three were stopped again 5 s after the proxy had gone.

## What is left

- No attack is stopped between the proxy's removal and the upgrade.
- The best supported copy could be a liar's, so hosts now [keep each certifier's](../bugs/liars-old-evidence.md), up to a limit on their size.
- [A revocation that is forced through can miss some variants](../bugs/old-revocation-is-narrowed.md).
