# After an upgrade of only a library, old servers passed for new ones

Ids: tools-13, clients-30. Fixed.

Independent tests of the operator's tools and of the clients both found it. With no server restarted, all were shown on the new build. Their attacks were replayed only on the fixed library and never signed, and `retire --older` retired the build that they ran.

**Cause.** A server was known only by its executable's hash.

**Fix.** `cordon run` also hashes the checked libraries that the loader lists, and a bundle carries that hash as the name of an empty folder. Neither format changes. A sidecar of 0.2.0 counts as the oldest build with its executable. Builds that differ only in files, arguments or modules loaded later cannot be told apart, so a fault is replayed on each, and `retire` needs `--force`. A server's start costs one more short process.

**Test.** `testing/known-bugs/cases/upgrades/same_executable.py`, and the test in `crates/native/formats/src/identity.rs`.
