# An exploit with no room for its date was called harmless

Ids: sandbox-17. Fixed.

**How it showed.** An exploit that needs the present time was padded to within 24 bytes of `max_request_bytes`. The replay for a detector found no bug in it, so the host would answer that it was not an exploit.

**Cause.** It was not replayed at the present time unless its [dated evidence](silent-other-path.md) would fit.

**Fix.** It is replayed at that time, and is then refused as too large, as any exploit is that is padded past the limit.

**Test.** `an_exploit_that_has_no_room_for_its_date_is_too_large_and_not_clean` in `crates/sandbox/tests/clock.rs`.

**Cost.** One more replay of such an input.

A date [no longer counts towards `max_request_bytes`](stand-in-for-a-capture.md), so such an exploit is now reported, unless it comes that close to 4 MiB.
