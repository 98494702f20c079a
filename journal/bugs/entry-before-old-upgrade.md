# The log does not link every entry through an upgrade of 0.1.0

Ids: operator-81. Fixed.

The tests are in `commands/builds/heirs.rs` of `cordon-operator`, and `tests/servers/upgrades.rs` of `cordon`.

An activation of 0.1.0 lists only the signatures that stay in force. A revoked bug got a new entry with no link, so `cordon allow` refused the old number. A bug that looked fixed has no link either, if a native build brings it back.

`allow`, `revoke` and `observe` now replay such an entry's evidence on the service's native builds, and act on the entry that decides that fault. Equal names would not do, since an edit renumbers the table that 0.1.0 took its names from.

An override is read by one host, which has the log and not the evidence. So it missed a bug that came back.

**Fix.** The upgrade that finds such a bug again writes the link into the log. It is an ordinary move, to a name made from the old entry's number, so the log's rules and formats are unchanged.
`cordon override` now refuses an entry that leads to no signature of an enrolled service. If an earlier commit made the upgrade, running it again adds the link.

**Cost.** A bug that comes back needs one more command, just after its new entry. An override that was left on the old entry takes hold only then.
