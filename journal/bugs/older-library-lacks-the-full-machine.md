# An older build's library ignores the rules of the full machine

Ids: verdict-153. Fixed.

**Found by** an independent review of fixes to the sandbox.

**How it showed.** With a build of commit 485952e9, `check` allowed an exploit behind two missing files. A harmless request that crashed for want of two was reported.

**Cause.** A regression from [the full machine](../decisions/full-machine.md). A build carries its own replay library, and that one supplies only the files that are listed by name.

**Fix.** The library says that it knows the rules. If it does not, each question for the full machine ends in doubt.

**Cost.** Until `cordon upgrade`, such a build gets no signature for a fault that follows a failed `open`, or for a crash that follows any miss of a request, or an unset variable. A request that misses a file is `unchecked`. Builds of 0.2.0 report none of these misses, so they are judged as before.

**Test.** None in CI, which has no older library. By hand, an older program enrolled one server in a lab. Both requests are now `unchecked`, a plain one is allowed, and a plain attack is signed. A build of 0.2.0 got the same answers as under 485952e9, including the two wrong ones.
