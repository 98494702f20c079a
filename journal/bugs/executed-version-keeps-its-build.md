# A server that executed its next version kept its old build

Ids: clients-9. Fixed.

An independent test of the clients and connectors found it. It was shown under the old build, even if its new program was not enrolled, and `retire --older` refused.

**Cause.** The program was hashed once, at the start.

**Fix.** The sidecar looks at the main process's executable every second, and connects again under the new hash. It must be allowed to read `/proc/PID/exe`, and it does not see a change of only the libraries.

**Test.** `testing/known-bugs/cases/upgrades/same_executable.py`.
