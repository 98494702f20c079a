# The audit emptied disks without waiting for the evidence to be copied

Ids: none. Fixed.

**How it showed.** In the full audit with seed 7, the part `holds` ended with no copy of the evidence for 342 of its 838 signatures, and `cordon audit` failed. The log was whole, and every signature was still enforced.

**Cause.** Before it takes a disk away, the step waits until no member says that it is `copying`. Since 891a42fa the audit had read the next field of that answer, `forgot a vote`, so it never waited.
In 16 s it emptied the disks of seven of the eight hosts, one at a time, between eight power cuts and eight rotations. All four founding members were among them. Copying begins a second after each start and handover, so it could not keep up.

**The evidence was really lost.** This is the exception that rows B3 and D37 of [the promises](../../docs/promises.md) name, and no host can bring back what no disk has.
It shows that a rotation does not wait for the new members to copy old evidence. So an operator must heed `copying` in `cordon status` before emptying the disk of a former member, too.

**Fix.** The audit reads the right field. `pairs` and `transfer` use the same wait. No expectation changed, but these three parts again give the members time to copy, as they did before 891a42fa.

**Test.** `testing/audit/run aimed holds --seed=719` is the run that failed. It was run once after the fix, and every check held.
