# One engine: the samples, the code cache and the lab

Once [the native engine](../runs/native-harnesses.md) could run harnesses, the WebAssembly engine, or *twin*, was deleted with Wasmtime. d5584f17 is the commit at which the gate compared the two, and the last that we ran with both.
[Its tests](../runs/ported-tests.md) have a list of their own. Every figure here is from one run on a busy machine.

## Where the samples' modules come from

The twin's modules were committed, so the lab needed no compiler. A native module has 1.6 to 3 MB, holds the machine's C library, and goes stale at each change of the runtime. So none is committed.

We meant to add a cache of whole modules. It was not needed: `cordon cc` already caches objects by their contents, under a lock. With those in hand, a sample builds in 0.4 s, and the stock in 0.7 s.
An empty cache first costs 62 s of processor time, nearly all for the pass and the runtime.

The stock's time went on selecting instructions and allocating registers, in 256 functions with 64 variables each. We tried these on a sixteenth of it:

| Option | Processor time |
|---|---|
| As it was, at `-O1` | 2.2 s |
| One test of the index for each function | 2.3 s |
| **`optnone` on those functions** | 0.54 s |
| `-O0` | 0.22 s, but a service cannot choose that level, and we did not add a key for one sample |

The whole stock went from 47 s to 12 s.

A native signature covers its site, so bugs that shared a copy routine blocked each other: two of `keystore`'s, and all 256 numbered bugs of `jsonstore`. Each now has a site of its own.
The variants of one bug can have several names, of which the first to be confirmed covers the rest. The lab gives reporters the variants with one name, and keeps the others unseen.

## The code cache

A host whose cache cannot be written unpacks into a temporary folder at each cold start. If that fails too, it abstains. A retired build's files are deleted when it is unloaded, unless a sandbox is running them.

## The lab

`scale.toml` with 500 hosts, in release builds on eight shared cores. The native figures include the sandboxes' processes.

| | 0.1.0 | Native |
|---|---|---|
| Median time to confirm | 60 ms | 157 ms |
| Median time to immunity | 160 ms | 284 ms |
| Worst time to immunity | 620 ms | 492 ms |
| An idle host's own memory | 1.12 MB | 1.05 MB |
| The largest member's peak | 23 MB | 20 MB |
| Cores busy | 1.8 | 1.7 |

The protocol differs too, but the delay appears where sandboxes start: in one outbreak, the witnesses had reported after 63 ms, against 20 ms. Loading, starting, replaying and stopping take 15 to 25 ms on one core, and a warm replay 2 ms.
A profile shows that time spread over the kernel's work for namespaces, `exec` and page faults, so we found nothing to cut. Witnesses are drawn from the whole fleet, so only a warm sandbox on every host would avoid it.

The demo's worm attacks `depot`. With 400 hosts, 119 real servers dropped all 326 attacks that came after the deadline, and answered all 2,183 other clients.
