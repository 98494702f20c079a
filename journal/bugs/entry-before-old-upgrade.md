# The log does not link every entry through an upgrade of 0.1.0

Ids: operator-81. Open.

The test and the expected failure are in `commands/builds/heirs.rs` of `cordon-operator`.

An activation of 0.1.0 lists only the signatures that stay in force. A revoked bug got a new entry with no link, so `cordon allow` refused the old number. A bug that looked fixed has no link either, if a native build brings it back.

`allow`, `revoke` and `observe` now replay such an entry's evidence on the service's native builds, and act on the entry that decides that fault. Equal names would not do, since an edit renumbers the table that 0.1.0 took its names from.

An override is read by one host, which has the log and not the evidence. So it still misses a bug that came back. A fix needs a link in the log from an entry of a build that is not shared.
