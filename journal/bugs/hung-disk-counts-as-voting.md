# A member that could not sync said that it voted

Ids: core-8, record-11. Fixed.

Independent tests of the core and of the whole system found these.

**How it showed.** `cordon status` called the fleet healthy, and `host leave --now` of another member took the quorum. In core-8 the disk hung. In record-11 it had been full for so long that records were dropped, after which no sync is answered until a restart.

**Cause.** The host was told only whether the last write had failed.

**Fix.** A write or a sync that has taken over 5 s counts as a failing disk, and so does a dropped record. The status and the metric read one function.

**Test.** The simulator's `a_member_whose_sync_hangs_does_not_say_that_it_votes`. Both bugs leave a sync unanswered.
