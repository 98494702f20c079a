# An upgrade does not fully serve the servers that still run the old build

Ids: upgrade-1. Open. Ids: upgrade-2, upgrade-3. Fixed.

We ran `cordon upgrade` on `depot` under attack, with one bug fixed, one unchanged and one renamed. Signatures and revocations were right from the start. Tolerated faults were not.

**upgrade-2: the old build's tolerated faults were forgotten.** A table had those of the active and staged builds. If a function with a tolerated fault was edited, the old servers' fault had a site that no
such build listed, so a detector would stop it if it was a write, and any server would if a signature named its object.

**upgrade-3: an exploit among the new `benign/` lifted its signature everywhere.** The upgrade called the bug fixed, because a native replay does not list tolerated faults. Once it refused, the build
that it left staged still lifted the signature in every running server.

**Fix.** The newest build that has a site decides what is tolerated there, and a staged build comes last. A starting agent reads the earlier builds from its disk. The upgrade stops if the new build tolerates
a fault like a signature's. Choosing the list by the hash of each server's program would fail for a server that executes its next version, and for a rebuild of the same source.

**Still open (upgrade-1).** The log takes signatures only for the active and the staged build. So a bug that is first found after an upgrade protects old servers only if the new build has it too, with the same
site or object. A host also fetches only those two builds, so one that has lost its disk does not know what the earlier ones tolerate. Both need several builds to be enrolled at once.

The tests are in `crates/tools/cordon/tests/servers/upgrades.rs`.
