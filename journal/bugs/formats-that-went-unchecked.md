# Some formats of `printf` and `sscanf` went unchecked

Ids: cc-111. Fixed.

A review of the checks suspected it, and tests confirmed it. An over-read passed its own signature if the format numbered its arguments, as a translated message does. So did an overflow by `sscanf` with a format of over 256 bytes. An over-read by `%ls` was never found.

**Cause.** The checks gave up at a numbered argument, skipped wide strings, and built their trial format in a small array.

**Fix.** They follow the first 64 numbered arguments, and check wide strings. A format of `sscanf` may have 8 KB. With a precision, only the wide characters that are sure to be read are checked.

**Test.** The cases `greeting_`, `wide_` and `scan_` in `crates/native/compiler/tests/programs/disguises.c`.
