# Crashes, scopes, small variables and older pool blocks

Ids: checks-1, checks-2, checks-4, checks-5. Fixed.

A crash is named after the last checked access before it, and a function puts all its variables on record at once, with their scopes. A dormant pool keeps a
ledger of its blocks. Where a rule could block a working program, we took the narrower one, so [two gaps remain](../bugs/native-checks-gaps.md).

## Unmapped addresses (checks-1)

| Option | Result |
|---|---|
| LLVM's `!pcsections`, which lists the instructions made of an access | Built first. The back end lost the metadata in large functions, and printed a warning each time, dozens for one test program |
| **A label in inline assembly before each group of accesses** | It adds no instruction. The nearest label before the crash names it, so neighbouring fields share the first one's name |

A program may fault on purpose and recover, as a garbage collector does. AddressSanitizer lets it. So a crash with no signature goes to the program's
own handler first, and is a fault only once the signal is about to end the process. A crash at a named site is stopped at once.

## Scopes and small variables (checks-2, checks-5)

Each variable had a record and a call of its own, so small ones were left out to save time. A function's variables now share one piece of its frame, and a constant table
describes them. One call records them all. Scopes are followed only in a detector or for a signature, and only for a variable whose function touches memory after the scope.

A rewind can lead back into a scope that has ended since. Every jump therefore puts all variables back in scope.

## Older pool blocks (checks-3)

These were reasoned, and only the last was built.

| Option | Verdict |
|---|---|
| Record each block's exact bounds | nginx grows its latest array in place, by moving the pool's pointer itself. A signature on a loop over such arrays would block legitimate requests |
| A lossy table of blocks | Once an entry is lost, a stale one speaks for its memory |
| **A ledger for each carved heap block, in which a piece ends where the next begins** | A piece that is handed out again drops all above it, so none is stale. It needs no lock |

nginx also joins neighbouring buffers into one vector for `writev`, so vectors are not judged by the ledger.

## Configure scripts

The runtime defines `SSL_read` to record plaintext, so a test program that called it linked without `-lssl`. A unit that uses it now also refers to `SSL_write`,
which only the library has.

## Tests

The cases are in `crates/native/compiler/tests/programs/`: `bugs.c` for each new fault, `variants.c` for older pool blocks, and `idioms.c` for what must still work.
