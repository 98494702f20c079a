# A newline in a variable takes the room from a program's arrays

Ids: undo-102. Fixed.

**Found by** an independent test of the fixes to the checks.

**How it showed.** A server ended its log lines with a `char` in an `iovec`. An overrun of 2,000 bytes after such a line ended its detector. With a static `char`, or at commit 8c539b8b, the detector went on.

**Cause.** A byte that only gets a constant, and whose address is stored, [still counts as a measure of the stack](byte-taken-for-a-stack-guard.md).

**The fix.** An address that is stored only in a struct or array of its own frame makes no measure. A guard that keeps its base there is still found, by the variable that it compares with that base.

**Test.** [`newline_takes_the_room.py`](../../testing/known-bugs/cases/servers/newline_takes_the_room.py).
