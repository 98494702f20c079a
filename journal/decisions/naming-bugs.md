# Naming a bug

The sandbox names a bug after the object that the bug misuses, such as the variable or the line that allocated the block, and a signature is that name.
Variants of one exploit then get the same name, whatever their offsets and lengths, so one detection blocks them all.
Where the object alone gave the wrong answer, we added rules that merged names, and let the guard also look up the other names (aliases) that a variant could have.

**Superseded in part.** Bugs are still named after their object, but [holding a request](holding.md) has replaced the aliases and half of the other rules below.

**The problem.** One detection must block every variant of its bug, two bugs must keep two names, and an attacker must not
be able to create new names at will. The rest of the system compares names for equality, and that is what makes 5,000
variants one candidate.

| Name a bug by (reasoned) | Fails when |
|---|---|
| The faulting instruction | One missing bounds check is tripped by many stores; one copy routine serves many bugs |
| The stack of calls | The trigger can be nested, or reached in two ways |
| The object | The object comes from `xmalloc`; or it is the request, which all the code reads |
| The instruction and the object, as two signatures | Every bug costs two entries, and revoking one of them lifts nothing |
| Both, in one signature that matches on either | Variants are no longer one candidate, and a shared routine joins bugs again |
| **The object, with a rule for each way that it fails** | The rules guess wrong |

When a rule must guess, it gives two faults the same name. A wrong merge only blocks a real exploit that nobody has reported yet, while a
wrong split lets a variant through. The rules that remain are in the page on signatures.

**What an independent trial found.** Our own services and tests all passed. Services written by
someone who had not seen the code (`testing/trials/independent`) agreed with AddressSanitizer on every fault, but variants of one bug got different names.
A *family*, in this table, is a set of allocation sites whose blocks count as one object.

| Shape of the bug | Variants allowed | Now | Fixed by |
|---|---|---|---|
| expat: a field allocated in one function and replaced in another | 225 of 300 | 0 | Families |
| A buffer on the stack when small, else on the heap | 45 of 94 | 0 | Families |
| A node from one of three constructors, freed early | 70 of 100 | 0 | Families, through return values |
| zlib: a read before a window that may be null | 123 of 375 | 0 | Null joins the family |
| A 64-bit index | 77 of 108 | 0 | See [finding faults](finding-faults.md) |
| An overflow inside a struct corrupts a pointer | 9 of 100 | 0 | Remembering what was stored in fields that follow an array |

We had assumed that one bug means one place of allocation. Families are computed by union-find over the program's
assignments. Parameters are left out, since with them every buffer that was ever passed to `memcpy` would be in one family.
Families have a price: buffers that are ever swapped or grown by one routine share their bugs' names.

**Two bugs on one buffer** share a name, so we built the other choice too ("Try naming an overrun by its
object and the function that is to blame", removed in the commit after it). On that trial, with 1,500
variants for each service:

| An overrun is named by | Bugs blocked before their report, of 114 | Variants allowed, of 18,062 |
|---|---|---|
| **Its object** | 21 | 0 |
| Its object and the function to blame | 17 | 551 (Expat 162, zlib 349, a recursive decoder 40) |

zlib's 349 could perhaps be won back, because there a null pointer kept the old name. Sixteen of the merged bugs
are merged either way. They are one unterminated field, read by 17 library calls in one function.

**Over-reads of the request** have no useful object, so they are named after the function that reads. That gave one unchecked length a different name
in each handler that trusted it. Now the name comes from the caller that passed too great a length, or from the
struct's field that held it. C does not mark lengths, so we recognise them by identifiers such as `len` and `end`. A wrong length in a field can be
harmless, and an attacker could use one as a decoy to rename a certified bug. So a fault also matches the name that it
would have had without that field.

**A second trial was blind** (`testing/trials/blind`): 2,187 of 108,000 variants got through, all of one bug, in a
routine that grows three buffers through `char **`. Families now follow such a parameter, if the routine
allocates and decides for itself. The next blind author found the opposite: three bugs in libyaml had one name,
because one routine grows all its strings.

**So naming and blocking became two questions.** A name is what gets reported, certified and revoked, and each fault still has exactly one.
But the guard also looks up the fault's *aliases*, which are the names that other variants could have (then in `suspects.rs`). That can only
block more of the requests that already trip a real fault, and changes nothing in the protocol, so it is where a wrong guess
costs least. It also let names become finer: the callers of a constructor, and libyaml's three bugs, are now reported separately.

| | Before | After |
|---|---|---|
| Of 31 awkward bugs (`crates/sandbox/tests/cases/shapes.c`, our own), those whose variants share no name | 18 | One detection blocks all |
| Of the first trial's 114, blocked before their report | 21 | 18 |
| Of libyaml's six, answered `covered` | 2 | 0, though still blocked early |

Two guesses went too far on real parsers, and were narrowed. One index into two buffers of bytes joined zlib's `name`
and `comment`, and a macro that uses two fields on one line joined two bugs in json-c.

The 18 that remain each overrun the very buffer that an earlier bug does: 16 are library calls on one field. To the
program that is one missing check with many faulting instructions, and the table above shows what splitting it costs.
Each new author has found a shape that the rules lacked, and we expect the next to find another.

## Which variant is detected

The trials hand in one detection for each bug, and that hid a hole. A fresh seed for an old set happened to detect libcbor's bug `cut` in a half-precision float, and
**3,162 of 108,000 variants got through**. A fault in a handler had the handler's caller as an alias, but a fault in the caller did not have its handlers. So the trial's author tried every
distinct name that a detection can have, for all 78 bugs, and found one more hole. When a callback of llhttp over-read first, the parser's own over-read was taken for a part of
that fault, and got no signature: 22 of 250 detections let 153 of 250 variants through. Both holes were old. Now, among some 250 variants of each bug, no choice of detected variant lets another through.

## An overflow inside a struct

An overflow from `key[12]` into the `length` after it is no fault to AddressSanitizer. The fault comes later, in whatever that length measures,
while a longer key overruns the struct itself. So one bug had two names, and needed two detections.

| Option | |
|---|---|
| Call the overflow a fault | It would block requests that AddressSanitizer passes, and some programs do it on purpose |
| Notice that the length has changed, as we do for pointers | A number that is wrong looks like one that is right, and copying a struct changes it too |
| Name the later fault after the struct | An unrelated bug behind a harmless overflow would get no signature |
| **Note the write, and if a real fault follows, prove both** | Built. All 18 shapes in the test file `spills.c` (since removed) now need one detection, of either kind |

Such a detection gives two signatures. An intra-object overflow that a benign request makes is tolerated, and proves nothing. The sandbox notices the write if the write names
the array, or if the array was one of the last two to be handed to a call or a variable. Our first rule took any write at the array's end for an overflow,
and a second reader showed that 20 of 23 correct idioms, `strcpy(t.b, t.a)` among them, then got a second signature whenever a real fault followed.
Those 20 no longer do. Of that reader's 37 shapes of the bug, 9 still need a second detection, and a write to the next field just after an array was filled exactly is still taken for an overflow.

## Tolerance

A fault that one of the service's benign requests trips is *tolerated*, and never becomes a signature. Tolerance is keyed by the bug's name as well as the source line. When it was keyed by line alone, a tolerated over-read in a
shared `read_u16` excused a one-byte over-read of any buffer by any caller. The narrow key makes
the coverage of the benign requests matter more, and we met that ourselves. When `namecache`'s odd keys were made rare, its
three benign requests missed them, and its legitimate traffic counted as tripping a bug.
