# After an error of its feed, `cordon watch` could neither exit nor read again

Ids: proxy-22. Fixed.

**How it showed.** A host lacked another service's module, and so kept refusing a harmless input. The fuzzer's folder was deleted and made again. The watcher stayed up, and never submitted a crash in the new folder, which the host would have accepted.

**Cause.** Since [proxy-18](watch-behind-refused-input.md), the watcher stopped reading at an error, and exited only when the agent had taken all that it held.

**Fix.** It tries the feed again for as long as it holds an input. It exits when the feed cannot be read and it holds none.

**Test.** `testing/known-bugs/cases/detections/watch_ignores_restored_feed.py`.

**Cost.** None.
