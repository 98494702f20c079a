# Keys that survive the optimiser

Places in the source get their keys before the optimiser runs, and checks are added after it. Each key travels both as a debug
location's discriminator and as an alias scope. An access that the optimiser merged from several answers to all of their keys.

## The problem

A name must be the same at every level of optimisation, and must tell apart the 64 accesses that one macro puts at one position. The
prototypes named only functions, and noted that a merged access has no line and may land in the wrong one.

## Options

| Option | For | Against |
|---|---|---|
| Copy each function and add checks before the optimiser | Exact keys | An inlined function would need its own test for arming, which slows the dormant program |
| Metadata of our own | Simple | The optimiser drops what it does not know |
| The debug location alone | Survives inlining, and calls that are rewritten | Lost when accesses merge |
| **The location, and an alias scope that nothing refers to** | Scopes are united when accesses merge | Until a signature names one of the merged sites, a fault has the first one's key |

Clang tracks positions without `-g` if it is asked for remarks, so `cordon cc` asks for those that match nothing.

## What we guessed wrong

- **That a block stays a block.** At `-O2`, a small block that only one static pointer holds becomes a global, with another name.
  An annotation on each allocation now prevents that.
- **That a call's position is its own.** `_FORTIFY_SOURCE` makes `sprintf` a macro, which gives it the position of the calls in its
  arguments. Variadic calls are now counted apart. The keys of what is inside those arguments still differ between fortified and
  plain builds.
- **That clang always knows `setjmp`.** With `-fno-builtin` it does not mark it, so the pass goes by the name.

The tests compare the names of some 50 planted bugs across five sets of flags, and get 16,384 sites and 16,384 objects from `services/fresh`.
