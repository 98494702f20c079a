# `cordon watch` lost inputs, and one slow input stopped it

Ids: proxy-4, proxy-8. Fixed.

**How it showed.** Alerts that were written around a rotation of `eve.json` were never submitted. Nor was a crash file that could not be read at first, and a closed folder was skipped in silence.
An input whose replay took over 10 s was sent again for ever, ahead of all others.

**Cause.** The watcher left the old log as soon as a new one existed, noticed a truncation only by size, and read nothing while it retried one input. It marked a file as seen before reading it. Its calls timed out after 10 s.

**Fix.** It goes on reading into a queue of 128 MiB while the agent is away, and warns if that fills. It reads a rotated log until that has been quiet for 60 s. It notices a truncation by the log's first bytes, and finishes the old text in the `.1` copy.
What it cannot read is logged once and tried at every scan. A detection has no timeout.

**Test.** `the_eve_log_is_followed_through_half_lines_and_rotation` in `crates/daemon/proxy/src/feed.rs`, and the three `watch_*.py` in `testing/known-bugs/cases`.

**Cost.** The watcher may hold 128 MiB of inputs.
