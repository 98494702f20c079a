# An upgrade did not fully serve the servers that still run the old build

Ids: upgrade-1, upgrade-2, upgrade-3. Fixed.

We ran `cordon upgrade` on `depot` under attack, with one bug fixed, one unchanged and one renamed. Signatures and revocations were right from the start. Tolerated faults were not.

**upgrade-2: the old build's tolerated faults were forgotten.** A table had those of the active and staged builds. If a function with a tolerated fault was edited, the old servers' fault had a site that no
such build listed, so a detector would stop it if it was a write, and any server would if a signature named its object.

**upgrade-3: an exploit among the new `benign/` lifted its signature everywhere.** The upgrade called the bug fixed, because a native replay does not list tolerated faults. Once it refused, the build
that it left staged still lifted the signature in every running server.

**upgrade-1: a bug that was first found after the upgrade got no signature for the old build.** The log took signatures only for the active and the staged build. A host also fetched only those two,
so one that had lost its disk did not know what the earlier ones tolerate.

**Fix.** [Several builds are enrolled at once](../decisions/several-builds.md), and a server's own build decides what it tolerates. The upgrade stops if the new build tolerates a fault like a signature's.

The tests are in `crates/tools/cordon/tests/servers/upgrades.rs`.
