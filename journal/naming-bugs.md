# Naming a bug

**The problem.** One catch must block every variant, two bugs must stay two, and an attacker must not
be able to mint names. The rest of the system compares names for equality: that is what makes 5,000
variants one candidate.

| Name a bug by (reasoned) | Fails when |
|---|---|
| The faulting instruction | One bound is missed by many stores; one copy routine serves many bugs |
| The stack of calls | The trigger can be nested, or reached two ways |
| The object | It comes from `xmalloc`; it is the request, which all the code reads |
| Both, as two signatures | Every bug costs two entries, and revoking one lifts nothing |
| Both, in one signature that matches on either | Variants are no longer one candidate, and a shared routine joins bugs again |
| **The object, with a rule for each way that fails** | The rules guess wrong |

When a rule must guess, it merges. A merge blocks a real exploit that nobody has reported yet. A
split lets a variant through. The rules are in `docs/signatures.md`.

**What an independent trial found.** Our own services and tests all passed. Services written by
someone who had not seen the code (`trials/independent`) agreed on every fault, and not on names:

| Case | Variants allowed | Now | By |
|---|---|---|---|
| expat: a field allocated in one function and replaced in another | 225 of 300 | 0 | Families |
| A buffer on the stack when small, else on the heap | 45 of 94 | 0 | Families |
| A node from one of three constructors, freed early | 70 of 100 | 0 | Families, through return values |
| zlib: a read before a window that may be null | 123 of 375 | 0 | Null joins the family |
| A 64-bit index | 77 of 108 | 0 | See `finding-faults.md` |
| An overflow inside a struct spoils a pointer | 9 of 100 | 4 of 72 | Not solved |

We had assumed that one bug means one place of allocation. Families are a union-find over
assignments that leaves out parameters, since with them every buffer that met `memcpy` would be one.
They have a price: two of expat's planted bugs now share a name. The trial also lists bugs that were
merged from the start: two functions that overrun one buffer, or two values of one growable type.
Telling those apart means naming by the caller, which splits a bug that has several readers, so we
left them.

**Tolerance** is keyed by the bug as well as the line. By line alone, a tolerated over-read in a
shared `read_u16` excused a one-byte over-read of any buffer by any caller. The narrow key makes
coverage matter more, and we met that ourselves: when `namecache`'s odd keys were made rare, its
three benign requests missed them, and its legitimate traffic became a bug.
