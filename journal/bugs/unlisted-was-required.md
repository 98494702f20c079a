# A service that had built before was refused for want of `unlisted`

Ids: sandbox-18. Fixed.

**How it showed.** Redis and OpenSSL, two of the three examples, could not be built with the keys that `service.toml` is promised to need. Their start-up looks for optional files, as that of many libraries does.

**Cause.** [A fix](unnoticed-differences.md) made `build` fail for any such path that the new key `unlisted` did not name. The promise is that a program can read nothing but `files`, and not that it may look for nothing else.

**Fix.** That check applies to a service that has the key, even an empty one. The template and the examples have it. Without it, start-up finds nothing outside `files`, as before, and `build` warns that it looked.

**Test.** `a_path_that_the_service_does_not_describe_is_a_warning_or_with_unlisted_an_error` in `crates/sandbox/tests/files.rs`.

**Cost.** A service without the key can again get a false signature, if its start-up needs a file that `files` lacks. That is an open part of [the earlier bug](unnoticed-differences.md). No build can both accept every such service and know which files it needs.

**Why the build does not ask its own machine.** It could refuse a service without the key whenever a path that start-up missed exists on the machine that builds. But Redis looks in `/proc` and `/sys`, which every Linux machine has, and does without what is there.
So it would again be refused for want of the key, as would any program that reads an optional file such as `/etc/localtime`. That a file exists does not show that the program needs it, and a file that only the servers have would still be missed.

**Why a native run does not help.** `build` has only the benign requests, and their faults are already tolerated. The false signature comes from a request that `benign/` lacks, and running that natively would run an exploit outside the sandbox.
One service's folder can describe two fleets, of which only one has the file. The same fault is true on one and false on the other, so only the owner can say which, and `unlisted` is how.
