# True bugs that are slow on a staged build delay other signatures during its activation

Ids: committee-22. Open.

**How it shows.** Seven members have voted for an activation, and the simulator keeps them from finishing that height. Two traitors give the others twenty true bugs whose inputs run for 200 ms on the staged build.
A genuine attack is then confirmed after 9.6 s, and with quick inputs in under 1 s. The rule ends with the height, so traitors must also [hold up the log](bug-split-rounds.md).

**Cause.** Such a member [replays each new input on the staged build](bug-signature-lifted-by-upgrade.md) before it seals the signature. It does so one at a time, in the order of arrival.

**The fix to try.** None has been built. Taking the newest first would pass this test, but traitors see the genuine input too, and can send theirs just after it. No order is enough by itself:
a member seals no list without the slow bugs that it has finished, so every other member must replay those too. That is the cause of [committee-5](bug-padded-bugs.md), with time in place of size.

**Test.** `testing/sim/src/adversary/known_bugs/slow_counterparts.rs`, which is expected to fail.
