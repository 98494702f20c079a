# A benign request could get a signature on another date

Ids: sandbox-15. Fixed.

**How it showed.** A program read harmlessly past a buffer, by one byte in 2023 and by two later, as it may past the text of a date. `build` tolerated the read. With a later date before it, the owner's own benign request then proved a bug.
A liar could choose that date, and an honest guard would report it when the date came. The signature would then block every legitimate request.

**Cause.** `build` finds the tolerated faults at the fixed time only. [Dated evidence](silent-other-path.md) let a replay at any other time confirm a bug, with the same list.

**Fix.** If a request trips a bug that it does not trip at the fixed time, the benign requests are replayed at the request's time, and what they trip is tolerated too. The guard does the same, so it does not block them if the buffer has a true signature.
Every host has the same benign requests and uses the same time, so hosts still agree.

**Test.** `no_date_turns_a_benign_request_into_an_exploit` and `the_guard_tolerates_what_a_benign_request_trips_at_present` in `crates/sandbox/tests/clock.rs`.

**Cost.** Such a request costs one more replay of itself and one of every benign request. A program keeps the result for the last time that it was asked about, but a liar who knows such a request can choose a new date for each report. Modules have a new format.
In the guard, any faulting request that reads the clock is now replayed once more at the fixed time, which can take the whole budget even if the request is quick at present.
