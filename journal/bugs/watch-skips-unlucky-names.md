# `cordon watch` skips some files in a folder named `crashes`

Ids: record-136. Fixed.

An independent test of the core found it.

**How it shows.** `crashes/room-booking`, `crashes/zoom-1` and `crashes/infoleak-2` are never submitted, and nothing is logged. With `--crashes .` from within that folder, only the names that fuzzers give to crashes are taken.

**Cause.** `is_crash`, in `crates/daemon/client/src/feed.rs`, looks for `oom-`, `leak-` and the like anywhere in a name. It takes the folder's name from the path as it was given.

**Fix.** A file is passed over only if its name ends as libFuzzer's do, with the kind and a whole SHA-1, or if it is a `README`. The folder's real name counts as well as the one that was given.

**Test.** [`crash_with_an_unlucky_name.py`](../../testing/known-bugs/cases/detections/crash_with_an_unlucky_name.py).
