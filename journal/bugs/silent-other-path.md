# An exploit passed as clean where the sandbox silently took another path

Ids: sandbox-4. Fixed.

The twin is gone, and the native sandbox replays dated evidence after a start-up on its date. The rest of this file describes the time before that.

**How it showed.** Seven variants of a confirmed bug got a plain `allow`. Each first went through something that the sandbox did differently: the date, `tmpfile`, `raise`, a class in `fnmatch`, `%1$s`, a test of the stack's depth, or a `longjmp` to a later `setjmp`. [Redis had the same weakness](exploit-behind-the-clock.md).

**Cause.** The clock stood at 14 November 2023, and the other differences were not noticed.

**Fix.** The guard's replay starts at the host's present time. The distance between two stack variables is now their real one. `fnmatch` and `printf` [were completed](library-unlike-glibc.md). `tmpfile`, `raise` and that `longjmp` end the replay as unchecked.

The replays that confirm a bug kept the fixed date, so an exploit that needs the present one could get no signature, and `cordon service replay` called it clean. Such an exploit is now reported with its time in a header, and every host replays it at that time (`crates/sandbox/src/evidence.rs`).
No host compares that time with its own clock, so correct hosts cannot disagree. A liar may choose any date up to 2038, but can only show a fault that a server really has on that date. The guard replays at the present time, so that signature blocks no request that is clean today.

**Still open.** That argument fails if start-up reads the calendar, as nginx's and Redis's do. Start-up runs once, in 2023, so the program would see a leap of years. A table with a row for each day since start-up would overflow for every request, and that fault would be confirmed.
So a date counts for nothing in such a program. Its exploit is blocked if the bug has a signature, and is otherwise unchecked, as `replay` now says. Running start-up again for each date would be sound, but takes up to ten seconds, and any liar could make every member pay that.

**Test.** `crates/sandbox/tests/clock.rs`, `testing/known-bugs/cases/sandbox/exploit_needs_the_date.py`, and the library's and the machine's cases in `fidelity.rs`. The open part is an expected failure in `clock.rs`.

**Cost.** A guard's verdict can depend on its host's clock. A faulting request that read the clock is replayed up to twice more, and a detector's input once more. Dated evidence is 24 bytes longer than its request, and must still fit `max_request_bytes`.
A harmless read that occurs only on some dates can now be confirmed by a detector, as any other can, [unless a benign request makes it on that date](benign-on-another-date.md). A program sees its calendar leap from 2023 to the present between start-up and a request.
