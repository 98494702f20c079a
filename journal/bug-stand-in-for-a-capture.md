# A liar can pass a trimmed exploit off as the whole one while its host is down

Ids: outside-26. Open.

**How it shows.** In a unit test, the host that [kept the whole exploit](bug-trimmed-padding-at-upgrade.md) does not answer, and a liar offers the trimmed input in its place. Every witness has that input, and it trips the old build.
The fetch counts as complete. If the new build has the bug only for the whole exploit, `cordon upgrade` then calls it fixed, and the exploit gets a plain `allow` until it is detected again. Without the liar the upgrade says that it cannot tell.

**Cause.** Nothing that the members keep says which host trimmed the input, or from what. So any input that trips the old build is taken for the capture.

**Why no small fix works.** These were considered, and none was built.

- Refusing a capture that equals the evidence does not help, since the liar can add padding of its own.
- Requiring an answer from every host, or doubting all evidence that may be trimmed, makes every such upgrade of a large fleet need `--force`. That drops the signature just the same.

**The fix to try.** Have the submitter name the capture's digest in the candidate, under the reports' seals, and accept only that capture. That changes the formats of checks, reports, candidates and evidence.
A liar that submits the bug first could still choose its evidence, as it can for any bug.

**Test.** The module `known_bugs` in `crates/tools/operator/src/client/originals.rs`, which is expected to fail.
