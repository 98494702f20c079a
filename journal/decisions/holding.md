# Holding a request, in place of naming rules

Once a service has one signature, the guard (the check in front of that service) reports any other memory fault that a request trips, and holds the request until the committee has decided.
It does not report reads of at most 16 bytes outside an object, because reporting those blocked up to half of the legitimate requests.
That made most of our rules for guessing which faults are the same bug unnecessary, and the sandbox lost 2,008 of its 11,866 lines.

## The problem

One detection had to block every variant of a bug, so the sandbox guessed which faults were the same bug. It had 15 rules for names and 9 for aliases
([naming a bug](naming-bugs.md)), and each new author of a trial found a shape of bug that the rules did not cover. Some rules needed an analysis of the whole program,
and in an outside run OpenSSL's build was stopped after 35 minutes in one of those analyses. But a guard that runs the sandbox already sees the fault, whatever the fault's name is.

## What we compared

Holding was first built beside the rules ("Guard: report an uncertified fault, and hold the request for the outcome"), and the rules were then
removed ("Sandbox: delete the alias rules, and the naming rules that holding makes unnecessary"). Each column had the same requests, on fleets of eight real processes:
all six blind sets at a tenth of their full size (seed 7, or 2 for `d` and `e`), and the independent trial with 1,500 variants for each service (seed 24).

| | Rules | Rules and holding | **Holding** |
|---|---|---|---|
| Blind: variants allowed of 64,560, with every bug detected | 0 | 0 | 0 |
| ... with only the variant's own bug detected | 284 | 5 | 4 |
| Blind: legitimate requests blocked, of 612,000 | 12 | 12 | 12 |
| Blind: entries for 78 bugs | 84 | 84 | 94 |
| Independent: variants allowed, of 18,062 | 0 | 0 | 0 |
| Independent: legitimate requests blocked, of 24,000 | 9 | 9 | 9 |
| Independent: entries for 114 bugs | 97 | 97 | 103 |
| Independent: bugs blocked before their report | 19 | 18 | 18 |
| Of our own 69 awkward bugs, those that can need a second detection | 0 | 0 | **4** |
| CPU seconds to build llhttp, cmark and libexif | | 42, 21, 24 | 30, 22, 23 |
| Their modules, in KB | | 640, 1,141, 1,547 | 478, 1,013, 1,364 |
| Lines in the sandbox's `src` and `runtime` | | 11,866 | 9,858 |

Holding itself added about 200 lines. The builds were timed once each on a busy shared machine, and show only that small programs gain little.
The blocked requests are the [far overruns](far-overruns.md) that were blocked before. The four variants were cut short, so that they trip only a short
over-read of another bug, and stop there natively too. The most entries went to json-c, 14 for its 6 bugs, one of which misuses freed blocks from many lines.

With a fresh seed, `testing/trials/run --each-detection` (then a script of its own) tried 128 differently named detections of the 78 bugs, and none let a variant through.
On 96 hosts with 31 members and 80 ms between datacenters, 50 of 50 new bugs were held and blocked, in 148 ms at the median and 275 at worst, on the same busy machine.

## What the guard may report

The trials' legitimate requests trip no fault, so a small set of benign requests changes nothing there. Three services do have harmless over-reads in ordinary traffic.
We enrolled each with an empty `benign/`, had unrelated bugs certified, and sent 2,000 legitimate requests.

| Legitimate requests blocked | `namecache` | `identity` | `hidden` |
|---|---|---|---|
| Rules | 0 | 0 | 0 |
| Holding, for every fault | **960** | **562** | **859** |
| **Holding, except for reads of at most 16 bytes** | 0 | 0 | 0 |

Sixteen is reasoned and not measured: it covers looking ahead, and loops that read a word or a block at a time. A longer harmless read, or a harmless write, of which `benign/`
has no example is now blocked with no detector involved. That is the price of holding, and an operator can decline it with `hold = false`.

We considered two ways to report more, and built neither. The first reports a short over-read of the request once any over-read of the request is certified. It would have replaced the
remaining rules, but a checksum that reads one byte too many would then be blocked. The second reports a read that goes further when it is given other bytes. It would find
unterminated strings, but also `while (isdigit(*p))` at the end of a legitimate request.

## What stayed, and why

Names now matter only for short over-reads, so the rules that concern those stayed. Each rule looks at one function and at those that it calls directly. An over-read of the request is named after the function that is *to blame* for it.

| Rule | Without it |
|---|---|
| A helper function passes the blame to its caller | One helper of libcbor's was missed at first, and 583 of 896 variants of `cut` got through |
| A caller that passes too great a length for a part of the request is to blame | 305 of the same 896 got through |
| So is a struct's field that holds such a length | No trial is known to need the rule. It stayed because readers that share a struct are common, and their variants are often short |
| A block is named after the caller of its wrapper or constructor | Not tried: every block from `xmalloc` would have one name, so one signature would block every harmless over-read of the heap |

We removed the rules for families, flows, relations, cursors, overflows inside a struct, corrupted pointers, and faults that carry on from an earlier one. The four awkward bugs that can now need a second detection
each over-read any of several buffers by a few bytes. We also removed the one rule that blocked a request without a certificate, which applied to a request that trips a fault and then runs out of budget.
That request's fault is now certified instead.

## What we guessed wrong

- **That the committee always decides before a hold ends.** The costliest requests to replay are those that trip a fault and then run out of budget: 0.1 to 0.25 s, for a witness and then for a member.
  With a load of 150 on 32 cores, 6 such variants in two sets got no outcome and were allowed, and so did the fifth allowed variant in the middle column of the first table. A host now proves a claim from the first 4,096 failed checks if it can,
  and the guard reports only the first bug. With the same requests under a similar load, no variant then got through. A request that is costly *before* its first fault can still outlast the hold, until that fault is certified. A proxy that fails closed stops it.
- **That reporting only the serious bug was enough.** An upgrade replays each captured input and certifies all the bugs that it trips, so a harmless over-read
  that came along with an attack became a signature. An upgrade now leaves such an over-read alone too. `cordon import`, and a detection that an upgrade overtakes, still carry every bug over.
- **That a check and an upgrade never overlap.** A request that ran on the old build got its verdict after that build's signatures had been removed. The race was older than holding,
  and is the likeliest cause of one failure of the test `upgrade.md` that we could not repeat. Such a request is now run again.

## Short over-reads, again

**The 16 bytes are now a setting of the service, `short_read_bytes`.** We found no rule that stops every short variant and spares every harmless read. The default stays at 16, so by default we still miss the goal that no variant gets through.

An independent author planted an over-read in Redis's `GETRANGE`, and 6 and then 10 of 10,002 variants reached the server. Each read 1 to 11 bytes past a string that another command had made,
so it had another name. Our own trials missed this because each of their bugs over-reads few objects, or reads far. We knew the shape from our awkward bugs, and had guessed that it was rare.

We tried two rules that use the *access*, which is the line of the service that reads or that calls the C library. We did not put them in the guard. We recorded every request's faults with `cordon service replay`, with their
names and accesses, and worked out each rule's verdicts from those. Each variant in turn was the detection, and each other one was judged as the first request after it, which is harsher than the trials.
The trials' 25 services had 17,391 variants (seeds 7 and 24), after leaving out 215 whose faults belong only to other bugs. Legitimate requests were judged as if `benign/` were empty and every variant had been certified.

| | As it is | Report a short read at a certified bug's access | Name an over-read after its access |
|---|---|---|---|
| Redis: variants allowed of 484, for the average detection | 129 | 27 | 36 |
| ... and for the worst | 175 | 156 | 156 |
| Trials: variants allowed, for each bug's worst detection | 0 | 0 | **79** |
| Trials: names | 516 | 516 | 656 |
| Trials: legitimate requests blocked, of 23,920 | 724 | 724 | 507 |
| Of the four awkward bugs, those still missed | 4 | 2 | 2 |
| A hash that reads by words: legitimate requests blocked, of 1,000 | 0 | **879** | **879** |

All but three of the 724 blocked requests over-read a buffer that also has a true bug, and their real `benign/` folders excuse them. The last row is a service that we wrote for this question. One caller gives its hash function an unchecked length,
and another gives it ordinary keys, whose last word it reads whole and masks. Counting the caller that is to blame as part of the access changed none of the middle column.

- **We guessed that a bug always faults on the same line.** Redis copies a reply on one of three lines, according to how full the client's buffer is, and the attacker chooses which.
- **One line can serve both harmful and harmless reads, just as one allocator serves many objects.** One true bug would turn a harmless read on the same line into a block, and never blocking a legitimate request ranks first.
  The first rule would also need every signature to carry its access, since most hosts never see the input.
- **Reporting every short over-read by `memcpy`** would cover all three lines in Redis. But 241 of 1,000 legitimate requests to `hidden` copy one byte too many.

What does tell the two apart is whether real traffic over-reads, and only the owner can know that. With `short_read_bytes = 0`, on a fleet of eight real processes, one detection stopped 3,435 of 3,435 variants of the
Redis bug. The guard held 15 requests, and the bug took 7 entries. Of 20,000 sessions from the author's legitimate generator none over-read, and 19,907 were allowed. The other 93 overflow the buffer of another planted bug by writing,
which is reported under any setting. These went to `check`, with the sandbox's replay to label them and no native server. We changed the Redis example's setting after seeing the miss, so **this is not a blind result**.
