# Making the code easy to inherit

The folders now show the design, the code uses the field's terms in place of some 35 words of its own, and each crate keeps its timings and limits in one file.
We wanted the product to get smaller in the same change, and **it did not: it grew from 32,086 to 33,795 lines of code, by 5.3%** (and to 34,414 with the work on catching up that followed).
We removed what was really redundant, 227 lines, and chose to miss the aim rather than make the code denser.

## The problem

The structure was sound: no cycles between crates, a protocol without I/O, and types that carry the checks. But a newcomer met words such as *pursuit*, *marshal* and *annex*,
and comments that made sense only after the journal. Eighteen crates sat in one folder, with the product and its test rigs mixed. Four crates held 148 constants between them, each beside its use,
and `Host` had 28 fields that all its files shared.

## The layout and the words

- **The folders are the layers.** `crates/protocol` has no I/O, `crates/sandbox` replays requests, `crates/daemon` connects both to a machine, and `crates/tools` is what an operator runs.
  A reader can tell from a file's path which rules apply to it. Every test rig is under [`testing/`](../../testing/README.md).
- **A reader should be able to look a word up.** We take a term from the project's requirements first, and then from the field. [The glossary](../../docs/glossary.md) lists them.
  `seal` stayed, because *signature* already names a bug. Strings that are hashed, such as `cordon marshals`, keep the old words, because changing them would change the protocol.
- **One file has one idea.** The product's Rust went from 267 files to 375. The median file went from 112 lines to 96, and the longest from 521 to 433, with comments and tests included.
- **Timings and limits are in each crate's `limits.rs` or `config.rs`**, each with a reason. **Many of those reasons were inferred from the code when the constants were gathered, and were not measured.**
  They say what a constant is for, and are no evidence that its value is the best. Trust a figure there only if an entry in this journal has the measurement.

## The count

`scripts/count-lines 105d893 HEAD` makes this table. It counts the lines of Rust and C under `crates/` that are neither blank nor comments, and leaves out tests, benchmarks, examples and `#[cfg(test)]` items.
*Before* is 105d893. *Rewritten* is 397a25a, when every crate had been made readable on its own. *After* is a2eb308 with the four changes under [What was removed](#what-was-removed).

| Crate | Before | Rewritten | After | Change |
|---|---:|---:|---:|---:|
| agent | 3,927 | 4,202 | 4,196 | +269 |
| committee | 2,380 | 2,591 | 2,581 | +201 |
| cordon | 126 | 126 | 126 | 0 |
| gossip | 929 | 966 | 966 | +37 |
| host | 3,635 | 4,084 | 4,055 | +420 |
| intake | 1,019 | 1,214 | 1,205 | +186 |
| ledger | 2,944 | 3,183 | 3,157 | +213 |
| link | 580 | 627 | 620 | +40 |
| operator | 4,598 | 4,834 | 4,802 | +204 |
| proxy | 1,632 | 1,650 | 1,619 | -13 |
| sandbox | 7,080 | 7,173 | 7,164 | +84 |
| sandbox (C) | 2,599 | 2,608 | 2,608 | +9 |
| store | 637 | 764 | 696 | +59 |
| **Product** | **32,086** | **34,022** | **33,795** | **+1,709** |
| ... of which `use` and `mod` | 1,980 | 2,751 | 2,746 | +766 |
| The crates' tests | 7,608 | 8,201 | 8,264 | +656 |
| The test rigs, in Rust and Python | 22,345 | 23,055 | 25,699 | +3,354 |

Fixes on other subjects landed alongside, and with them the product has 34,142 lines in the commit that adds this entry, and 34,414 at b3aef12. In the table, only the proxy shrank. The test rigs grew mostly through new checks in the audit and the simulator.

| Where the lines came from | Lines |
|---|---:|
| The new names. They are longer, so `rustfmt` wraps more calls and signatures | +344 |
| Changes to the protocol and the store in the same period, chiefly cumulative certificates. These are not part of the rewrite | +292 |
| Everything else in the rewrite: splitting files and types, and naming constants and states | +1,300 |
| Removing repetition across crates | -227 |
| **In all** | **+1,709** |

Of that growth, 766 lines are `use` and `mod` declarations. Each new file has its own imports, and a constant that moves to `limits.rs` has to be imported where it is used.
From reading the code, and not from a count, most of the rest is the declaration, constructor and methods of each part that used to be a few shared fields. Without the changes to the protocol, the product would still have grown by 4.4%.

## What was removed

| Change | Lines |
|---|---:|
| Hand-written tables of variants' names, and simple `Display`, `Debug`, `From` and `Default` impls, are now derived | -140 |
| The disk in memory, which only tests use, moved to `testing/memory-disk`. The project is no smaller for this | -68 |
| The operator's commands and the local override share one way to replace a file. The agent uses the ledger's search for a revoked entry | -13 |
| Two wrappers that only saved a configuration are gone | -6 |

The derives come from `strum` and `derive_more`, which add seven crates to the lock file. Five of those run only during a build.
They have one more cost: renaming a variant of `Entry`, `Command`, `Dropped`, `Refusal` or `Unchecked` now renames it in the output or the metrics too.

## What we looked at, and kept

We expected to find the same idea written in several crates, since nobody had looked across them. **That guess was mostly wrong.** A search for runs of five or more shared lines
found little in the product but function signatures and lists of constants. To find dead code we marked every public function and constant as deprecated, and compiled the production build.
Six had no caller, and tests or the lab use all six. Except where a row says *tried*, these decisions come from reading the code, and no alternative was built.

| Candidate | Why it stayed |
|---|---|
| The five other ways to replace a file: checkpoints, modules, the list of peers, and the sandbox's builds and code cache | They differ in permissions, in what they sync, and in whether a crash may leave a file behind. One function would need a flag for each, or would change what survives a power cut |
| Rate limiters | The token bucket is already shared, as `RateLimiter`. The limiters of replies, of `Want` messages and of the proxy's log have different rules |
| Bounded queues and retry loops | Most bounds take two lines, and each queue has its own policy for when it is full. Each retry has its own formula |
| The proxy's hand-written metrics, in favour of the agent's library | The text that a scraper reads would change |
| The HTTP servers of the agent, the proxy and the dashboard | They differ in their limits and timeouts. The proxy must forward exactly the bytes that were checked, so it cannot use `hyper`'s server |
| `parking_lot`, in place of the helpers that lock a mutex | It would save a few dozen lines, but it changes how the engine's locks are scheduled, which would need measuring |
| Derived `Debug` and `Display` for digests, keys and seals | *Tried.* `rustfmt` wraps the long list of derives, so `Digest` got longer, and the others saved too little to matter |
| `--config` and `--json` as global options, in place of a field in each command | The command line and its help would change |
| `Program::tolerated_request`, `Session::whole_replays` and `ConfirmedSignatures::NONE`, which only tests and the lab use | They take under 20 lines, and need private fields |
| Short methods with one caller | Most keep a field private, which was the purpose of splitting `Host` and the member |
| Merging imports, shorter names, or a wider line in `rustfmt.toml` | These would lower the count and make nothing simpler |

The code was already dense before the rewrite, and that density was much of what made it hard to read. A product that is much smaller would have to do less.

## Two newcomers read it

We cannot judge our own prose, so twice someone who had never seen the project followed one detection through the code, and listed everything that stopped or slowed them. Neither built or ran anything.

| | The first reader | The second, after those fixes |
|---|---|---|
| What they followed | A detection, to the guard and the log | The same, and a restart |
| Things listed | 123 | 56, of which 10 stopped them |
| Words with several meanings | *certified*, *held*, *enforced*, *detector* | *ready*, *check*, *covered*, *run*, *decided*, *settled*, *reporter* |
| Claims that the code contradicted | That blocking waits for the log, and that one signature stops every variant | That a restarted host answers nothing, and that a bug's name never depends on the input. One parameter was documented as "revoked or overridden", and was given "decided" |
| Where they lost the trail | The architecture named each step's file, but none of the code that joins them | The restart was one row of a table |

The second reader found the rewritten walk through a detection accurate: every function that they looked for was there. Both met the same worst kind of fault, **one plain word with several meanings**.
Replacing our private words had not cured that, and a search for old words cannot find it. The architecture now has walks through [a restart](../../docs/architecture.md#a-restart) and catching up.
Nobody has yet read the result with fresh eyes.

These were left, with a comment or a row of the glossary in place of a change:

- **Words that the API or the protocol's specification fixes:** `ready`, `height`, `covered`, `reported`, and the messages `Check`, `Offer`, `Want` and `Adopted`.
- **Words that keep several senses:** *block*, *replay*, *log*, *rank*, *run* and *certificate*. Each sense is the usual one in its own field. A candidate is still also a *proof* and *evidence*.
- **The recovery query's three state machines,** and its function `conclude`. The models were written from that function, so splitting it for members and ordinary hosts would put safety at risk for style. Its comment now gives the ordinary host's case first.
- **Two awkward types:** `Guard::replay` returns its usual verdict as an `Err`, and `Net::receive` returns an `Option` of an `Option`. Each has one caller, and a comment.
- **Near-identical names:** three files about detections, the folder `shared`, and the proxy's own `Verdict`.
