# A stream on a connection takes no wide characters

Ids: contain-3. Open.

**How it showed.** On a stream that `fdopen` had made for a client, `fwprintf` returned -1, and `freopen` crashed. A plain build did both.

**Cause.** The C library's streams read with an inner call that no wrapper sees. So that such input is recorded, `fdopen` makes a custom stream, even in a dormant server.
glibc gives those no state for wide characters.

**Options.** An ordinary stream needs a wrapper for every call that can fill its buffer, including the inlined `getc_unlocked`. Using one only for writing would mend half of the bug. We built neither.

The test is `a_stream_on_a_connection_takes_wide_characters` in `crates/native/compiler/tests/containment/recording.rs`.
