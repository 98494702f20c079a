# A raw request that faults only after many silent waits replays as clean

Ids: replay-2. Open.

**How it shows.** `check`, `detections` and `service replay` call a request clean if, before it faults, it makes the server wait more than 12 times in a row with no reply, or for over nine days.
Running servers and their detectors are not affected.

**Cause.** [The replay](bug-long-wait.md) ends once the server has no timer, or has said nothing for 12 pauses. From outside, such a chain looks like a periodic timer.

**Why it is open.** To abstain whenever a timer is left would make every request to Redis or memcached unchecked.

**Test.** `a_raw_request_that_faults_after_many_silent_waits_is_not_clean` in `crates/native/replay/tests/replay/known_bugs.rs`.
