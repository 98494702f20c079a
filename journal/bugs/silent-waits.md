# A raw request that faults only after many silent waits replays as clean

Ids: replay-2. Fixed.

**How it showed.** `check`, `detections` and `service replay` called a request clean if, before it faulted, it made the server wait more than 12 times in a row with no reply, or for over nine days.
Running servers and their detectors were not affected.

**Cause.** [The replay](long-wait.md) ended once the server had no timer, or had said nothing for 12 pauses.

**Fix.** A pause is not silent while a thread is in `sleep` or the like, unless that thread was sleeping when the input began. After 1,024 pauses the request is unchecked.

**What no rule can close.** A chain of an event loop's own timers looks like a periodic timer, and a program may fault at any count of its ticks. Only a longer run finds that, with AddressSanitizer too, so the manual says how long the client stays.
To abstain whenever a timer is left would make every request to Redis or memcached unchecked.

**Cost.** A request that starts a thread which sleeps in a loop for ever is unchecked.

**Test.** `a_request_that_keeps_a_thread_asleep_is_followed_however_silent_it_is`.
