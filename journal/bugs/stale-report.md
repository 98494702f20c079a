# A report under a replaced key kept a signature out of the log

Ids: seeds-1. Fixed.

**How it showed.** A reporter got new keys while a member held its report in a saved candidate. After a restart the member submitted that
candidate for ever, the others rejected it, and the member's own detections of the bug joined the stuck submission.

**Cause.** A submission checked its reports when they arrived and at a change of reporters, but not those that it inherited.

**Fix.** There is now one place that makes a candidate from reports, and it checks their seals whenever the reports or the fleet have
changed since it last did. The two separate checks are gone.

**Tests.** `new_keys` in `testing/sim/tests/scripts`.

**Cost.** One check of f+1 seals for each inherited candidate, and one more if it is needed again after a host joins or changes.
