# A short read finds zeros, and gets no signature

No witness or member confirms a server's read of up to 8 bytes outside its object. Every heap block, pool block and stack variable has 8 zeros on each side, even in a dormant server. So such a read drops nobody and shows nothing.

## The problem

A tester found that the two halves of the old rule contradicted each other.

- Servers let a short read through, and detectors never report it. But members confirmed it like any other fault, so one host could hand `services/depot/legit/sums` to the API and have every server drop that request. In one run that blocked 12,137 of 77,178 legitimate requests.
- A scan that steps over its terminator is short on a detector, whose slot is fresh and zero. On a dormant host the slot held an earlier client's bytes, and the scan sent 25 of them.

Refusing the signature alone would have left the leak with no remedy at all.

## What was built

| Where | Change |
|---|---|
| Witnesses and members | `Program::proves` and `confirms` ignore short reads. The API answers `not_an_exploit` |
| Stored evidence | `Program::backs` still accepts them, for the audit, exports and hosts that fetch evidence. A signature of 0.3.0 stays in force until it is revoked |
| Heap | One store of 8 zeros at each allocation. A slot always had 8 spare bytes, and its last 8 never belong to a block, so the margin before needs no store |
| Pools | Two stores for each piece of an annex |
| Stack | Two stores where the scope of a variable starts, and about 24 more bytes of frame, only if some access could leave the variable. A struct that is passed by value is copied first |
| Globals | Those that an access could leave were padded with zeros already. Other writable ones get 8, for the sake of the global that follows |

## Options that were rejected

- **Let a short read through even under a signature.** A signature that a long read has earned would then pass its own short variants, which are stopped today.
- **Fill a detector's padding with other bytes than zero,** so that the scan becomes long and is signed. A legitimate request whose scan ends there by luck would be signed too.
- **Clear the margin when `realloc` shrinks a block.** The C library leaves those bytes, and programs read them unawares. A tolerated read would change. Such a block has [another remedy](#blocks-that-shrink).
- **Apply the rule to harnesses.** A harness speaks for programs that have no margins, so its short read may leak, and its owner decides with `short_read_bytes`.

At first only variables that hold an array had margins, since nothing scans a scalar. A tester showed that this missed unions, whose type in LLVM is their widest member, and a reply's header that is sent with too great a length. The first global of a section can still follow one that the C library or the runtime defines.

## Blocks that shrink

A server that reads into a large block and trims it is common, and public-21's toy [leaked again](../bugs/short-read-after-a-shrunk-block.md) once it did that. The bytes after such a block are of two kinds. Those that its owner wrote must stay, and the others must be zeros.

| Option | Result |
|---|---|
| Clear the margin only where the C library would split the block (reasoned) | The C library still keeps up to 15 bytes there, so a read that works today could change |
| Clear it only if the block ends in a terminator (reasoned) | So does nearly any array of small numbers |
| Clear every slot when it is reused (reasoned) | It is exact, but every dormant server pays for each byte that it allocates |
| **Clear a reused slot only if a block of that size has shrunk** | Built. It never changes a byte that the owner wrote, and costs other sizes one test. Blocks that are older than the first shrinking stay exposed |

## How far it takes K15

It closes the half of K15 that reads: a harmless read of up to 8 bytes can no longer be signed. A harmless write that `benign/` lacks still is. The same rule cannot cover it, because the write replaces the zeros that make later reads harmless, and a write of one byte past the end is a common real bug.

## What is left, looked at again

Nothing was built for these two, and they stay open.

| Gap | Idea | Why not |
|---|---|---|
| A harness's short read can be signed | Refuse it, as for a server | The program behind a harness has no margins, so the read may leak there |
| A harmless short write can be signed (K15) | Let a signed write of up to 8 bytes end in the margin, and drop nobody | That spoils the zeros which end a later scan, and serves every attack that overruns by one byte |

## Tests

`a_short_read_finds_only_zeros` in `cordon-compiler`, whose cases for blocks, pools and arrays fail on 0.3.0, and `no_witness_or_member_vouches_for_a_short_read_but_its_old_signature_keeps_its_evidence` in `cordon-sandbox`.
