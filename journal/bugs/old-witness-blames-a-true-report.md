# A witness of 0.2.0 takes a true report of a bug behind a revoked write for a lie

Ids: verdict-72. Open.

**Who found it.** A reading of the fix for [revoked writes](revoked-write-hides-bugs.md).

**How it showed.** In a fleet of seven hosts with 0.2.0, one agent was upgraded, and given an exploit that first makes a revoked write. It answered `busy`, no signature came within 3 s of that, and two hosts counted a ban. Its next report, of a plain exploit, was answered `reported`. The same exploit without the write was signed, with no ban.

**Cause.** The older witness's replay stops at the write, and so lacks the claimed bug. By that release's rules, one lie lowers its sender's priority for 16 s.

**Why it is open.** The older program cannot change, and could never sign such a bug. Holding the report back would need each host to know its witnesses' versions, which was not attempted. A fleet with no older agent is not affected.

**Test.** None, since it needs the older program. `lifts.rs` of `cordon-sandbox` shows that a newer witness blames nobody.
