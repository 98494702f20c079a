# Start up once

A service's start-up code (its constructors and `LLVMFuzzerInitialize`) runs once on each machine, when the sandbox compiles the service, and the memory
that it leaves is saved as a snapshot. Each instance of the sandbox maps that snapshot copy-on-write. The program marks each kilobyte that it writes in a table
(a card table), and after a request only the marked kilobytes are restored.

**The problem.** Start-up ran again for every request. An outside trial measured nginx at 311 µs a request with one site
and 20 ms with 300, so its first signature would have been an outage.

## Where start-up runs

| Option | For | Against |
|---|---|---|
| In `build`, stored in the module, as Wizer does | Hosts run nothing | The module would hold the heap twice, once for each copy of the program, and 40,000 hosts fetch it |
| In each process | No new file | The first replay of an outbreak pays for it, and the lab's hosts cannot share the pages |
| **Once on each machine, into the code cache** | A small module, and shared pages | Loading a new module takes longer |

Start-up is deterministic for the same reasons as a replay, so every machine gets the same snapshot.

## How to find what a request wrote

These were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Copy the whole snapshot back | The cost follows the heap. It is still the best for a small program with no start-up, which therefore marks no cards |
| Drop the private pages with `madvise` | Every page that the next request writes then costs a page fault, about 1 µs or more in a virtual machine |
| Write-protect the pages, and keep a set of hot ones, as Nyx does | It needs our own signal handler beside the engine's, and splits the mapping into many |
| Mark in the bounds check, which already tests whether an object is writable | The runtime's own stores have no check, so each would need marking by hand, and one omission leaks between requests |
| **Mark at every WebAssembly store** | It costs three instructions a store. It is added last, so no store can escape it |

The card table is still scanned, at one byte for each KB of the snapshot.

## What we had not foreseen

- A block over 32 MB was backed only in part, with the rest kept by the host, outside the snapshot. During start-up every block that fits
  is now backed whole, and a start-up that writes to one that does not fit fails the build.
- A fault during start-up used to be tripped by every request, and so tolerated. Now it belongs to no request. The quick copy cannot get past
  it, so `build` warns that such a service runs on the thorough copy alone.

## Speed for nginx

The aim is three times the native request plus 25 µs. `crates/sandbox/benches/nginx.rs` measures it. All these runs were on a shared machine with a load of 70 to 400, where the same
build varied by a factor of 1.7, so only the large differences mean anything. In µs, as the median request's best of five, and the median with the requests in turn:

| | Sites | Aim | Best of five | In turn |
|---|---|---|---|---|
| The snapshot alone | 300 | 44 | 38, 62 | 80, 66 |
| First attempt: "Sandbox: let the quick copy start nginx up, and warn whenever it cannot" | 300 | 37 | 32 | 37 |
| Second: "Sandbox: cheaper checks on the fields of a struct, and a faster search of the card table" | 300 | 37 | 19 | 35 |
| The same | 1 | 37 to 44 | 19 to 31 | 20 to 24 |
| The same | 2,000 | 39 to 47 | 21 to 35 | 27 to 28 |

**The first attempt came from a profile**, in which the quick copy did not appear at all. nginx moves a pointer with `p += new - old` while it reads its configuration. The
quick copy gave up there, so it had no snapshot, and every request ran on the thorough copy. `build` warned only if start-up tripped a fault, and this is none.
Now the quick copy accepts such sums during start-up, and `build` warns whenever it has no snapshot.

**After that the profile was flat**, with no function over 7%, so the second attempt read the machine code. Each field of a struct was checked with its own sum, two subtractions and two
comparisons. It now takes two comparisons with constants. The quick copy's code shrank by 4%; the gain in time is within that machine's noise, so we cannot claim one.
A second level of cards would spare the scan of a large snapshot, but we estimated that its extra store would cost as much, and did not build it.

**Compiling ahead of need.** Hosts already fetched and compiled a module when the log named it. On a lab fleet of 40 with an 80 ms round trip, sharing one code cache, nginx with 2,000 sites
was enrolled and ready everywhere in 45 s. One detection then had all 40 blocking in 118 ms. That run also showed 482 MB in the code cache, which nothing ever removed, so a retired build's files are now deleted.

## A harness that dies, and native code in `data`

An outside audit found both. Dovecot's harness exited for want of `/dev/null`, and since `exit` is a clean end, every request was
`clean`. `build` now fails unless a benign request returns, and shows the last library call and the end of the program's output.
All our own harnesses returned, so no test had asked.

The code cache was under `data`, which the threat model does not trust, and a file in it was believed on an unkeyed hash. A keyed hash was the obvious
repair, but the file is mapped, so it could be changed after the check; and the hosts of one machine would need a shared key. So the cache moved to `keys/code`,
which is trusted already, and a configuration that puts it under `data` is refused. The simulator has no native code, and our own audit
damaged the disk only at random, which the hash did detect.
