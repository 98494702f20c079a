# What the native engine and the protocol share

A bug's name is its class, its faulting site and its object's origin, packed whole into the 16 bytes of a signature. Its evidence is a transcript of
connections and datagrams. A replay faults, is clean or abstains, and only a fault is a vote.

## The problem

Two redesigns run side by side: protection moves into the real server, and the protocol stops amplifying overload. Each needs the other's answers to
three questions, and the prototypes had answered them differently. The figures here are the prototypes'. The rest is reasoning.

## A bug's name

| Option | For | Against |
|---|---|---|
| The object alone, as in the WebAssembly twin | One name for most variants | One Redis bug has five allocation sites. Watching only the named objects stopped 1,748 of 2,000 variants. A far jump needs a site |
| The faulting function alone | Simple, and cheap to arm | It stopped 1,670 of 2,000 variants, and 22 of 200 for the worst bug. It cannot tell apart two bugs in one function, and the lab's stock has 64 in each |
| Two signatures, one for the site and one for the object | Covers both | Twice the protocol's work, and two entries to revoke for one bug |
| A hash of both, with the details in the evidence | Any size of name | Every host would need the evidence before it could arm a server |
| **Both, packed into one signature** | Covers both, in one entry. A host arms from the certificate alone | Keys have 56 bits. Variants that are detected at the same moment can make a few signatures for one bug |

A key comes from the source: the file's base name, the function's linkage name, and the position inside that function, with an ordinal for sites that
share a position. Editing one function therefore renames nothing in another. A million sites collide with odds of 1 in 140,000, and a collision only
makes a signature cover a second real fault. `Signature` keeps its shape, so stored logs need no migration.

**What a host does with a fault**, by the first rule that applies:

1. A tolerated fault goes ahead.
2. A fault whose exact name is revoked or overridden goes ahead. Another signature could cover it by its site or its object, and a revocation must always lift the block.
3. A fault that a certified signature covers is stopped, unless the service is only observed.
4. A far access goes ahead. It counts only under rule 3, and there only if the signature names its site.
5. A fault that a revoked or overridden name covers goes ahead, and is not reported again.
6. A read of up to 8 bytes outside goes ahead, and is logged.
7. Any other fault is reported, and held for the committee's answer, once for each name. A detector may stop such a write by itself. Otherwise it goes ahead.

A forged name thus blocks only a real, untolerated fault at the site or object that it names.

## A transcript

Evidence is always an encoded transcript, with a version in its first line. The body of an API call, and a file in `benign/`, is always the raw bytes of
one connection or datagram, so a client cannot pass off its bytes as a transcript. A file whose name ends in `.transcript` is one.

We chose a flat layout over the protocol's own encoding because C writes it inside the server, and C reads it in the sandbox. Every sequence of events is
valid, which keeps the minimiser simple. It has no addresses, since it leaves the host.

## Abstention

A native budget is processor time. An exploit that needs 54 ms was confirmed in 72 to 81% of replays under a limit of 54 ms, and in all under 108 ms.
A race faulted in 104 of 200 replays. Liars can therefore split correct members at will.

- Only a fault is a vote. A host that abstains neither reports nor seals.
- An abstention blames nobody. The sender is charged for the time, as for any replay.
- A member's budget is 2.5 times a witness's, so what f+1 witnesses finish, the members finish too.
- Only [a voucher](abstention.md) needs a member's own replay. Every later seal accepts that in its place.
