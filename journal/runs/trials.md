# Trials by authors who had not seen the code

We test signatures on programs, bugs and inputs written by people who had not seen Cordon's source, with native AddressSanitizer as the ground truth.
Nearly every set found a miss when it was first run, and most of the misses were then fixed, so only the first run of each set is blind.
This entry keeps every run; [the trials' page](../../testing/trials/README.md) and [the examples' page](../../examples/README.md) say how to repeat them.

The runs of the blind and independent sets below are from before the guard held requests. [holding.md](../decisions/holding.md) compares the two designs on the same requests.
*Together* means that one fleet had a detection of every bug, and *alone* that the fleet had a detection of only the variant's own bug.

## The blind sets

### The first set

| Run | Variants allowed, together | Alone | Legitimate blocked | Signatures for 18 bugs |
|---|---|---|---|---|
| Blind, seed 1 | **2,187** of 108,000 | **6,802** of 108,000 | **10** of 1,020,000 | 19 |
| After the fixes in f8df7a7, seed 2 | 0 of 108,000 | **2,206** of 108,000 | **8** of 1,020,000 | 18 |
| After the fixes in 67ba853, seed 4 | 0 of 108,000 | 0 of 108,000 | **8** of 1,020,000 | 20 |
| At b806276, seed 5, and at c44ea2a, seed 6: each | 0 of 108,000 | 0 of 108,000 | **10** of 1,020,000 | 18 |
| Seed 7, at 09965fd and at 2055c07: each | 0 of 108,000 | 0 of 108,000 | **9** of 1,020,000 | 22 |

All three built unchanged, and no bug was covered by another's signature. The first three runs had over 107,000 distinct
variants and over 1,008,000 distinct legitimate requests. In the blind run:

- **One bug got two names**, which accounts for all 2,187, and for 3,061 alone. In `feeds`, `wide` is one routine
  that grows three buffers, and the detection covered one of them.
- **250 variants hid behind another fault** that the native program gets past. In 210, a dropped write cut a number
  short and the parse failed. In 40, the parser refused a made-up value.
- The other 3,491 allowed alone stop at the earlier fault natively too (with `-fsanitize-recover=address`), so
  they never reach their own bug while both are planted.
- The 10 blocked requests are mutated ones that do trip `codepage`, with a read so far out that it clears the
  redzone. They count because AddressSanitizer passes them.
- `grow` got a second signature, for the wild pointer that follows its overflow.

The later runs have fresh requests, but are not blind: the fixes were made with these services in hand. The 2,206
nearly all followed `table`, whose over-read got a zero and ended the parse. With seed 4 the detection of `null` used
three kinds of freed block, and gave a signature for each; with seed 7 it gave four, and `length` two. The blocked requests are
[far reads](../decisions/far-overruns.md) in `codepage` again, so `run` still exits with 1.

### Sets `a` and `b`

Both were written before Cordon saw either. Set `b` was held back until the fixes for `a` were in, and run once.

| Run | Variants allowed, together | Alone | Legitimate blocked | Bugs that got a signature, of 12 |
|---|---|---|---|---|
| `a`, blind, seed 1 | 0 of 108,000 | 0 of 108,000 | 0 of 1,020,000 | **10** |
| `a`, at a826fd4, seed 2 | 0 of 108,000 | 0 of 108,000 | 0 of 1,020,000 | 12 |
| `a`, at b806276, seed 3, and at c44ea2a, seed 4: each | 0 of 108,000 | 0 of 108,000 | 0 of 1,020,000 | 12 |
| `a`, seed 7, at 09965fd, 71ea7a8 and 2055c07: each | 0 of 108,000 | 0 of 108,000 | 0 of 1,020,000 | 12 |
| `b`, blind, at a826fd4, seed 1 | 0 of 108,000 | **1,903** of 108,000 | **13** of 1,020,000 | 12 |
| `b`, no longer blind, after the fix for `key`, seed 2 | 0 of 108,000 | **75** of 108,000 | **20** of 1,020,000 | 12 |
| `b`, at b806276, seed 3 | 0 of 108,000 | **55** of 108,000 | **21** of 1,020,000 | 12 |
| `b`, at c44ea2a, seed 4 | 0 of 108,000 | **60** of 108,000 | **21** of 1,020,000 | 12 |
| `b`, seed 7, at 09965fd and at 2055c07: each | 0 of 108,000 | **66** of 108,000 | **10** of 1,020,000 | 12 |

All four built unchanged. Every run but the first gave one signature for each bug. The two at a826fd4 had 106,285 and 107,687 distinct
variants, and 983,499 and 1,002,056 distinct legitimate requests, most of them under 1 KB.

- **Three bugs in `manifests` had one name** (`anchor`, `escape` and `strip`), so two new exploits were answered
  `covered`. Since 67ba853 each is reported, but a signature for any of them still blocks the other two.
- **1,838 variants in `orders` hid behind `key`**, which overflows a hash table's key. The native program often
  ends there too, at an assertion. But with `-fsanitize-recover=address`, 586 go on to a report of their own bug's kind.
  The sandbox [misread the word that straddled the key's end](../decisions/finding-faults.md). Now none hides there.
- The other 65 allowed alone are variants of `token` that were cut short. They trip `cut`, and natively stop there too.
- The 13 blocked requests are mutated ones that do trip `hex`, with a read 68 to 117 bytes before its table, which
  clears the redzone. They count because AddressSanitizer passes them, so `run --set b` exits with 1.
- Later runs' wrong verdicts are of those two kinds again: for seeds 3, 4 and 7, each one was checked. Without the fix for `key`,
  seed 2 gave 1,867 and 20.

### Set `c`

It was written after the fixes for `b`, and run once after the keeping of overflows had been rewritten.

| Run | Variants allowed, together | Alone | Legitimate blocked | Bugs that got a signature, of 12 |
|---|---|---|---|---|
| Blind, at b806276, seed 1 | **9,403** of 108,000 | **12,275** of 108,000 | 0 of 1,020,000 | **11** |
| No longer blind, at c02e61c, seed 2 | 0 of 108,000 | **2,803** of 108,000 | 0 of 1,020,000 | 12 |
| At 9f5abb2, seed 3 | 0 of 108,000 | **2,793** of 108,000 | 0 of 1,020,000 | 12 |
| At c44ea2a, seed 4 | 0 of 108,000 | **2,733** of 108,000 | 0 of 1,020,000 | 12 |
| At 09965fd, seed 7 | **3,163** of 108,000 | **7,365** of 108,000 | 0 of 1,020,000 | 12 |
| The same requests, at dfe0f30 and at 2055c07: each | 0 of 108,000 | **2,761** of 108,000 | 0 of 1,020,000 | 12 |

Both built unchanged. Every variant that was allowed in the blind run was run again natively, with `-fsanitize-recover=address`:

| Cause | Together | Alone | ... of which reach their own bug natively |
|---|---|---|---|
| **`depth` could not be reported.** It overflows inside a struct, into a function pointer. The replay ended over budget, with no fault | 6,290 | 9,000 | 6,290; 8,809 |
| Other bugs' variants behind `depth`, which ends the native program too | 2,760 | 2,760 | 0; 0 |
| **`cut` got two names.** A half-precision float is over-read by a helper that took the blame itself | 353 | 503 | 353; 468 |
| Variants of `wide` that an earlier bug's error ends, natively too | 0 | 12 | 0; 0 |

The detection of `twice` used three kinds of freed block, and gave a signature for each.

The two causes in bold were fixed in 1eb0637. Seed 2 then found a third: **8 variants that reach their bug natively hid behind
many uses after free**, because freed blocks were reused and a stale pointer found a new one. That was fixed in 9f5abb2.
All the others that seeds 2 to 4 allowed alone never reach their own bug natively: with seed 4, 2,716 are behind `depth`
and 17 are variants of `wide`. They count all the same, so `run --set c` exits with 1.

Seed 7 was the first whose detection of `cut` was a half-precision float, and **that signature let 3,162 plain variants through**
([below](#which-variant-is-detected)). Of the 2,761 that remain, 2,755 are behind `depth` and 6 are variants of `wide`. None reaches its own bug natively.

### Sets `d` and `e`

Both were committed before Cordon ran a request of either. Set `e` was kept from whoever changed the sandbox, and run once on what was meant to be the final code.

| Run | Variants allowed, together | Alone | Legitimate blocked | Bugs that got a signature, of 12 |
|---|---|---|---|---|
| `d`, blind, at 734817e, seed 1 | 0 of 108,000 | 0 of 108,000 | **47** of 1,020,000 | **10** |
| `d`, seed 2, at 09965fd and at 2055c07: each | 0 of 108,000 | 0 of 108,000 | **54** of 1,020,000 | **10** |
| `e`, blind, at 09965fd, seed 1 | 0 of 108,000 | 0 of 108,000 | 0 of 1,020,000 | **11** |
| `e`, no longer blind, at 2055c07, seed 2 | 0 of 108,000 | 0 of 108,000 | 0 of 1,020,000 | **11** |

All four built unchanged. The blind run of `e` had 108,000 distinct variants and 1,019,630 distinct legitimate requests.

- **Three pairs of bugs share a name**, so the second exploit of each was answered `covered`. Only real faults are blocked this way.
  `offset` and `table` in `photos` both read past the file, as `packed` and `fixed` in `blobs` can past the frame.
  In `sheets`, `end` writes after the parser's buffer and `spaces` before it.
- The blocked requests are mutated ones that do trip a bug, but clear the redzone. In the blind run 44 read 37 to 985 bytes past
  `channel`'s table, and 3 wrote 66 to 267 bytes before the buffer in `spaces`; with seed 2 it was 50 and 4. So `run --set d` exits with 1.
- `again`, `packed` and `label` got two signatures each, one for each kind of block that their detection misused.
- The loop in `count` runs away, and its detection is blocked once `photos` has any signature. So *alone* does not show that
  a variant behind `count` is blocked for its own bug.

### Which variant is detected

`run` hands in one detection for each bug, so it rarely meets a detection that gives a narrower signature than the others do.

    testing/trials/run /tmp/trials --set first --each-detection --cordon target/release/cordon

This draws 250 variants of each bug, and groups those that trip no other by the names that Cordon gives them. It hands the smallest of each
group to a fresh fleet, and checks them all. It is guided by Cordon's own answers, so it is not blind. A first version, at 71ea7a8, found that two
of the 78 bugs leaked. Both leaks are older than sets `d` and `e`:

| Bug | The detection | Detections like it | Variants then allowed | Fixed in |
|---|---|---|---|---|
| `cut` in `readings` | A half-precision float; cut strings get through | 19 of 248 | **117** of 248 | dfe0f30 |
| `length` in `gateway` | The body's callback reads first; requests where only the parser reads get through | 22 of 250 | **153** of 250 | 2055c07 |

At 2055c07, none of 102 detections in the six sets let a variant through. A kind of detection that is rarer than one in 250 may have been missed.

## The independent set

The first run found the misses below. The last has a fresh seed (24, at 2055c07), but it is not a blind test: the
sandbox was fixed with these services in hand. A full run exits 1, because of what is still open.

| Service | Bugs | First: variants allowed | legitimate blocked | signatures | Last: variants allowed | legitimate blocked | signatures |
|---|---|---|---|---|---|---|---|
| `pico` | 5 | 0 of 100,002 | 4,664\* of 1,000,000 | 6 | 0 of 100,002 | 4,807\* of 1,000,000 | 6 |
| `expat` | 5 | 15,162 of 100,000 | 0 of 1,000,000 | 6 | 0 of 100,000 | 0 of 1,000,000 | 5 |
| `gunzip` | 4 | 8,738 of 100,000 | 0 of 1,000,000 | 4 | 0 of 100,000 | 0 of 1,000,000 | 4 |
| `sites` | 16 | 45 of 1,504 | 0 of 2,000 | 15 | 0 of 1,504 | 0 of 2,000 | 15 |
| `identity` | 14 | 77 of 1,400 | 0 of 2,000 | 13 | 0 of 1,512 | 0 of 2,000 | 13 |
| `offsets` | 14 | 77 of 1,512 | 0 of 2,000 | 14 | 0 of 1,512 | 0 of 2,000 | 14 |
| `hidden` | 5 | 50 of 700 | 0 of 500 | 3 | 0 of 1,512 | 0 of 2,000 | 5 |
| `costly` | 1 | 0 of 220 | 0 of 2,000 | 1 | 0 of 1,507 | 0 of 2,000 | 1 |
| `library` | 28 | 0 of 1,512 | 0 of 2,000 | 12 | 0 of 1,512 | 0 of 2,000 | 12 |
| `lifetime` | 10 | 0 of 1,500 | 0 of 2,000 | 10 | 0 of 1,500 | 0 of 2,000 | 10 |
| `wordsize` | 3 | 0 of 1,500 | 0 of 2,000 | 3 | 0 of 1,500 | 0 of 2,000 | 3 |
| `dialect` | 9 | 84 of 450 | 205 of 1,000 | (replay only) | 0 of 1,503 | 0 of 2,000 | 9 |

\* Damaged requests with a high byte in a header's name. They do trip the planted `signed-index`
bug, but jump the native red zone, so the ground truth calls them clean. The script counts them
apart if a second native build (`exact.patch`) shows the negative index, as it did for all 4,807.
The 4,664 were only matched against a pattern. No other legitimate request was blocked.
Seed 22 at 09965fd and seed 23 at 71ea7a8 gave the same table, but for 4,681 and 4,658 there.

Three cases were changed after a first try. `identity/beside-tolerated` was on the very line of the
tolerated read, where Cordon was right to excuse it, and was moved. `hidden/behind-300-faults` made
only one bug, and now makes 300. A `%.*s` case was dropped, as the native run does not report it.

Still open:

- **Two bugs, one name:** 18 of the 114 bugs were blocked before they were reported, because they
  overrun the same buffer as one that was. Sixteen are reads of one buffer in
  `library`; none is in a real parser. Only real faults are blocked this way.
- Most variants of `offsets/wrapped-size` are blocked before it is reported: its loop runs away, so the
  replay is [over budget after a real fault](../../docs/signatures.md#over-budget).
- A fault that follows from the first gives `pico/number-end` two signatures.

## nginx, Redis and OpenSSL

These are the runs of `examples/run trial` with each server's `independent` folder. The inputs depend on `--jobs`. The first run of each was blind, with the program from commit 2944dbd, and no bug or input has changed since.
All the inputs of a run were distinct, and every control reached its bug. Except in the last run, the machine was heavily overloaded, with 100 to 300 runnable processes on 32 cores.

| Run | Variants that reached a bug | Legitimate inputs counted as blocked | Signatures | The bar of 0 and 0 |
|---|---|---|---|---|
| `nginx`, blind | 0 of 10,002 | 0 of 100,000 | 4 | Met |
| `redis`, blind | 6 of 10,002 | 32 of 100,000 | 14 | Missed |
| `redis`, at fc1ea32 with the driver corrected | 10 of 10,002 | 0 of 100,000 | 14 | Missed |
| `redis`, at 5cbe563 with `short_read_bytes = 0` | 0 of 10,002 | 0 of 100,000 | 14 | Met, but not blind |
| `openssl`, blind | 1 of 10,002 | 0 of 100,000 | 5 | Missed |
| `openssl`, again at 5cbe563 | 0 of 10,002 | 0 of 100,000 | 5 | Met, but not blind |

- **Redis's variants** were all over-reads by `GETRANGE`, of 1 to 11 bytes. That bug gets a signature for each command that can allocate the string.
  After a detection of `SET k hello` and `GETRANGE k 0 500`, the guard allows `MSET k hello` and `GETRANGE k 0 21`, which reads 16 bytes too many.
  It holds and blocks an over-read of 17 bytes, and from then on blocks the shorter ones too.
  The example has set `short_read_bytes = 0` since, so that the guard holds the short ones as well. That was chosen with these misses known, and the third run had the same seed and `--jobs`.
- **Redis's 32** were the driver's mistake. The 30 that it kept replay as clean, and the guard allows them. Their replies can pass 64 KB, and Redis cut those
  short at varying points even with no proxy.
- **OpenSSL's variant** had a signature already, and was blocked 200 times out of 200 when sent again. It very likely met the proxy's timeout of 2 s, after which
  `--fail open` passes a request on: its host had the fleet's only check that took over 1.6 s. This is not proved, because the trial keeps no log of the proxy.
  Nothing was changed to fix it before the second run, during which the machine became quiet. So that run does not show that it cannot happen again.
- Redis's second bug was already covered when its detection came. The everyday commands that surround the first bug's variants can trip it too.

## One driver

Each collection came with its own driver. A first merge gave them one `run`, but each kept its own `corpus.py` and `oracle.c`, which
fetched, patched, built and labelled in two different ways. Now `sets.toml` holds the differences as data, and one oracle serves both.
Two generators remain, because the authors wrote `inputs.py` to two interfaces, and rewriting those files would end their independence.

We drew requests with the old driver and the new one for all 25 services, at a small size. Of 1,374 batches, 1,367 held the same requests, and all the benign files were the same.
The other seven are of bugs that make a wild access (`pages/level`, and five cases in `identity`, `lifetime` and `offsets`). Whether AddressSanitizer reports such an access depends on the
native program's memory layout, which the new oracle changes. Only one of the seven also differed between two runs of the old driver. Those cases' recorded seeds now give somewhat different variants.
On fleets, `proxy`, `pico` and `identity` gave the same result in every line under both drivers.

`examples/trial.py` shares the fleet, the API client and the Debian download with this driver. It keeps its own loop, because it measures something
else: whether a variant reaches a real server through the proxy, where this driver asks for the guard's verdict.

## After the fixes to reads, the C library and `long double`

Every set was run again at a small size, with seed 1, both with the guard asked to report reads and with `--defaults`. With `--defaults`, no variant got a plain `allow`.
Commit b254e36 was given the same inputs for each set with a count above 0, and had the same counts.

| Set | Variants allowed | With only their own bug detected | Legitimate requests blocked or, with `--defaults`, unchecked |
|---|---|---|---|
| `first` | 0 of 10,800 | 0 | 1 of 51,000, a damaged one for `feeds` |
| `a`, `c`, `e` | 0 of 3,936 each | 0 | 0 of 16,000 each |
| `b` | 0 of 3,936 | 3, which are unchecked or blocked with `--defaults` | 0 of 16,000 |
| `d` | 0 of 3,936 | 0 | 1 of 16,000, a damaged one for `photos` |
| `independent` | 0 of 12,053 | | 0 of 48,000. As before, 18 bugs share an earlier one's signature |

On each of nginx, Redis and OpenSSL, 0 of 300 variants reached a bug, and 0 of 2,000 legitimate inputs were blocked or unchecked. Their independent authors' bugs were not run again.

## After the fixes to system calls, variadic arguments and dates

On nginx with 30 sites and on Redis, 0 of 200 variants reached a bug, and 0 of 1,500 and of 1,000 legitimate inputs were blocked.
Sets `first` and `a` each allowed 0 of 1,440 variants, together and alone, and blocked 0 of about 8,000 legitimate requests. The other sets were not run again.
