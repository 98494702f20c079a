# `cordon watch` skipped some crashes and alerts

Ids: clients-31, clients-32. Fixed.

An independent test of the clients and connectors found it. An alert that followed half a line was never submitted, and nor was a crash with libFuzzer's `-artifact_prefix`. Nothing was logged.

**Cause.** A line that did not parse was skipped, and only three beginnings of a name counted.

**Fix.** A damaged line is logged, and searched for a whole event at its end. Any name with `crash-` counts, and in a folder named `crashes` any but a fuzzer's other files.

**Test.** Two tests in `crates/daemon/client/src/feed.rs`.
