# `--gc-sections` drops no function

Ids: cc-49. Open.

An independent test of real servers and their clients found it. A link fails if an unused function calls an absent one.

**Cause.** All of a file's functions share one section, by whose bounds the undo log knows compiled code.

**What to try.** Give each function a section group of its own, and link with `-z start-stop-gc`. That flag would also drop a program's own sections that only their bounds refer to, so it needs care.

**Test.** `the_linker_drops_an_unused_function` in `crates/native/compiler/tests/compiler/known_bugs.rs`, which is expected to fail.
