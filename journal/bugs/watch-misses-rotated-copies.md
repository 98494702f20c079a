# `cordon watch` lost the alerts in rotated logs

Ids: clients-39, clients-40. Fixed.

An independent test of the core found both. With logrotate's `copytruncate` and `compress` or `dateext`, alerts from just before a rotation were never submitted. So were those that waited in a watcher that restarted after a rotation.

**Cause.** The watcher looked only for `FILE.1`, and only while it ran.

**Fix.** It finds the copy beside the log by its first bytes, also in gzip, and warns if there is none. At a start it also reads the two newest rotated logs, which the agent then replays again. Older logs, other folders and other kinds of compression are not read.

**Test.** `a_dated_or_compressed_copy_is_read_after_a_rotation_and_at_a_start` in `crates/daemon/client/src/feed.rs`.
