# A stream on a connection takes no wide characters

Ids: contain-3. Fixed.

**How it showed.** On a stream that `fdopen` had made for a client, `fwprintf` returned -1, and `freopen` crashed. A plain build did both.

**Cause.** The C library's streams read with an inner call that no wrapper sees. So that such input is recorded, `fdopen` makes a custom stream, even in a dormant server.
glibc gives those no state for wide characters.

**Fix.** `fdopen` also makes an ordinary stream, and the custom one borrows its flags and its state for wide characters. glibc's own code then turns it into an ordinary stream at the first wide call or `freopen`.
That costs a second `FILE` for each such stream, and relies on the public fields of that struct. Only glibc 2.36 was tested. What a wide stream reads is not recorded.

We did not build the other option, an ordinary stream with a wrapper for every call that can fill its buffer, including the inlined `getc_unlocked`.

The test is `a_stream_on_a_connection_takes_wide_characters_and_can_be_reopened` in `crates/native/compiler/tests/containment/recording.rs`.
