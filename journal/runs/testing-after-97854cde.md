# Testing after 97854cde

Three independent tests examined commit 97854cde, and others attacked the fixes that followed. The testers were models, and the machine was loaded.

| Part | Found | Held |
|---|---|---|
| Core | core-380–382 | 95,331 checks and 3,843 detections through 189 faults |
| Protected servers | 17 bugs: undo-380–385, cc-380–382, verdict-380–383, clients-380–383 | Seven of eight styles of server gave no wrong reply, in a load of 1.9 million |
| Tools | tools-420–427 | A rolling upgrade from 0.2.0 stopped 66 of 66 attacks, and served 66 of 66 requests |
| Fixes to the minimiser and the sandbox | verdict-400–404 and 420–422. Five were regressions, and so was half of verdict-421 | 15 servers that 0.2.0 built and signed still block, audit and upgrade |
| Fixes to containment | undo-400–405. Four were regressions, and one is a fix's cost | 4,500 requests and 1,500 attacks across the library's calls, against a plain build |
| Fixes to the checks and the sidecar | cc-400 and clients-400, both regressions | About 130 million correct calls among threads, with no false fault |
| Fixes to the tools | tools-440–442. One was a regression | Eight mixes of versions in a join |
| Fixes to the protocol | core-400–402. One was a regression | A mixed fleet stayed ready |
| The second fixes | undo-420, a regression, and undo-421 | 42 races of an import, and six audits after all members were wiped |
| The fix for undo-420 | undo-450, a regression, and undo-451 | Nine of twelve kinds of stack and thread |

The fix for undo-420 stays, as its tester advised, although that is a close call. Without it, a legitimate read can go to memory that an ended thread has given back. With it, a rewind leaves zeros in more cases.
The second fixes for core-401, clients-400, verdict-404 and verdict-420 were read and their cases run, but they were not attacked further.

## The check of every promise, at a48450c7

Later commits change only tests and documents. Both checks shared the machine with each other and with a build.

| Check | Result |
|---|---|
| `testing/audit/run promises --no-slow --seed 4107`, with the programs of both earlier releases | 102 rows held, and none broke. D48, D82 and D83 were not checked |
| An independent load and checker, against a longer list of 229 promises | 68 held, 114 held in part, and 17 were not checked. 30 broke, each in the case of an open bug |

The second recorded 125,544 checks, 4,271 detections, 51,068 attacks and 38,241 legitimate requests, through 164 faults and 58 terms. That record had no breach. Its checker found all 12 breaches that were planted in a copy.

## The first scripts

At 48d0c29b, 226 of the 237 scripts that first showed 0.2.0's bugs said that theirs was gone. Six show open bugs: tools-17, verdict-7, verdict-21, cc-25, cc-35 and stress-9. [That of undo-30](../bugs/refusal-outlives-its-request.md) now ends its worker.
Three are out of date: adapted copies pass for verdict-18 and verdict-30, as does the project's case for clients-23. That of public-12 needs ccache, which the machine lacked.

## Earlier leads

- The audit's missing evidence was core-360 and core-361.
- The model's failing seeds were tools-411 and tools-263. A rebuilt model lost a revocation by tools-410, which fits the earlier loss.
- Redis's 22 lost requests were very likely refused by servers that undo-320 had attacked too early.

## Leads

None of these has a test.

- By reading, a fleet of over 16 hosts for each seat can have evidence only at its members, once most founders and all archivists have been replaced.
- A host whose disk has just filled does not hold up `status --wait`. With members of 0.2.0 and 300 signatures, that command took up to 51 s of its 60.
- Only `audit` reports the lost evidence of a revoked entry or a retired build.
- The steps for a lost end of the log leave `keys/last-vote`. Once, with another member down, that kept the committee paused.
- A signature that 0.2.0's `import` pinned as observed stays so after later imports. One seed of an import's fuzzer exits with 1, for an unknown reason.
- Under 0.2.0's `init`, a founder that repeats `join` with the other version is refused. An upgrade during an import can ask for `--imported`, although it was given.
- With a second signature in force, `override --entry` can make `check` answer `unchecked`, where 0.2.0 allowed the request.
- Stalled small detections keep the API's other clients out for 29 s.
- A server that is driven by `SIGIO`, or uses Scudo, got no signature. Nor did a wild pointer that was given to `regexec`, `strerror_r` or `%n`.
- One server that batches its requests served an attack and changed a value. That fits contain-11, but the cause was not confirmed.
- `bad-leaders` was late with 44 and 56 hosts on the overloaded machine. With 44, 0.2.0 was as late. [It was on time](cost-of-0.3.0.md#at-5fbb9d5d) with 2,000 on idle cores.
