# `cordon events` printed old events, and dropped new ones

Ids: clients-6, liars-4. Fixed.

Independent tests of the clients and of lying hosts found it. A host that missed the first survey had all its history printed as new. One host's invented detections kept another's `unreproduced` from ever being printed.

**Cause.** A late host started from zero, and all hosts shared ten unconfirmed lines in each poll.

**Fix.** A host's first answer gives only what is dated after the command's start, by that host's clock. A count that has risen since still includes its older part. Each host has ten unconfirmed lines, and the rest wait for later polls.

**Test.** The tests in `monitoring/activity.rs` and `monitoring/events.rs` of the operator's crate.
