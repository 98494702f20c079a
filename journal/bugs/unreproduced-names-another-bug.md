# `unreproduced` named another bug than `block`

Ids: user-7. Fixed.

An independent test by a new user found it. A search of a host's log for a blocked bug did not show why it had no signature.

**Cause.** The line had the name of the fault's site alone, by which such faults are counted.

**Fix.** The line has the fault's whole name. `cordon events` still counts them by site.

**Test.** `a_fleet_detects_with_no_setting_and_shows_what_it_cannot_reproduce`.
