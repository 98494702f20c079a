# Reading it as a newcomer

Someone who had written none of the project read its code beside its documents, and then used the program from the outside with a service and scenarios of their own.
Although all the tests were passing, that found three faults, each in a short moment between two states, and we fixed them.
We also removed two circular imports, added an offline check of dependencies, and ran the demo and the full check on a bare system.

**Superseded in part.** The project now [uses `cargo-deny`](../decisions/dependencies.md), which also checks advisories.

## What reading found that the tests had not

| Fault | How it was found | Now |
|---|---|---|
| The API sizes a body's buffer from the service's module. A body that began to arrive before the module was known was dropped, then judged "too large to check", and so **allowed** | reading `body.rs`; a client that sends its headers and waits reproduced it every time | 503 or 429, with a test |
| A restarted host answered `catching_up` to an exploit that it knew, because modules were loaded after the API started. That is safe, but a host that is catching up is meant to block what it knows to block | reading the requirements line by line; a client that spins on the socket saw it in 1 restart of 8 | builds with signatures are loaded first, with a test |
| A host could not be restarted by its `command` after `lab down`, which removes the sockets' folder | trying it | the agent makes the folder |

All three lie in the moment between two states, which no scenario stays in for long.

## Scenarios that we had not thought of

We wrote 73: 2 to 101 hosts, committees of 1, 4, 7, 10 and 31, and every event, attack and disk.
66 held every promise. The other 7 ask for what the design cannot give (every disk lost at once;
fewer than f+1 correct hosts outside the committee; a backlog with no quorum). We left the checker
alone, and [the lab's page](../../docs/lab.md) now says why they fail.

## Import circles

The lab's checker and its run, and the agent and its metrics, imported each other. Each circle was a
type that lived beside its first user; moving it to a file of its own was enough. To show that the
checker had not changed, 77 recorded runs (6 with broken promises) were judged before and after:
`result.json` and `report.html` were the same, byte for byte.

## Checking dependencies

`cargo deny` and `cargo machete` were the obvious choice. Both must be installed before CI can use
them, and the first fetches its advisories from the network. Neither knows our own two rules: which
crate may use which, and no clock, file or hash order in protocol code. `scripts/dependencies` checks
those, unused dependencies and licences, offline, in a second. It found one unused dependency.
**It does not check advisories.**

## CI on two cores

`.ci/run` took 18 min 21 s on two cores of a busy machine, from empty caches, and about 14 minutes of
that was compiling. Three of them were a second build of the same program: `cargo build -p cordon`
unifies features differently from `cargo test --workspace`.

With that build gone, `scripts/check` was run again from an empty target folder, on two cores that it shared with other
work (load 30 to 45, on 32 cores). It passed in 21 min 4 s: 4 min 45 s of Clippy, 9 min 34 s of building, 5 minutes of tests,
and the rest for Spin and the audit. That is slower than before; we have no figure for two idle cores.

## The two commands, on a bare Debian

`debootstrap --variant=minbase bookworm` gave a system of 91 packages, with no compiler, Python or git. We added Rust 1.95,
with its rustfmt and Clippy, and a fresh clone. Both commands worked the first time, as root, on ten busy cores:

| | Time | Of which compiling | Result |
|---|---|---|---|
| `scripts/demo` | 4 min 46 s | 3 min 37 s | 625 hosts; every promise held |
| `scripts/check` | 11 min 14 s | 5 min | 188 tests, the models and the short audit passed |

Not tried: a user who needs `sudo`, and a toolchain without rustfmt or Clippy.

## A second reading

This one took in what the first had skipped: the operator, the proxy, the lab's control block, the tests of real processes, the audit, and the documents beside the code.

- `docs/protocol.md` says that a member who is voting during a handover cannot attest that its log is current. The operator's own commands did not keep that rule, and now do.
- Four tests each stood a fleet up in their own way. The operator's `cli.rs` and `log.rs`, and the host's `recovery_query.rs`, each held two or three ideas.
- No public function was unused, and no link between documents was broken.

The two commands were then run from fresh clones, with empty cargo caches, on a busy machine that already had the Debian packages:

| | Cores | Time | Of which compiling | Result |
|---|---|---|---|---|
| `scripts/demo` | 10 to build | 2 min 30 s | 2 min | 2,000 hosts; every promise held |
| `scripts/check` | 2, shared | 18 min 22 s | 11 min 34 s | 241 tests, the models and the short audit passed |
