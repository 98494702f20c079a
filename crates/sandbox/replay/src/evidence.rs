//! The *evidence* for a harness's bug, which hosts replay to confirm it.
//!
//! Evidence is usually just a request, which is replayed at [`FIXED_DATE`]. If a request trips
//! its bug only at the time when it came, it is *dated*: a header before it gives that time.
//!
//! No host checks a date against its own clock, so all reach the same result. A liar may therefore
//! choose any date in [`EVIDENCE_DATES`], but can only show a fault that a server really has on that
//! date, and that the benign requests do not trip on that date. The signature blocks no request that
//! is clean at present, since the guard replays at present.
//!
//! Evidence that was cut from a longer *capture* is *trimmed*: a header before all else gives the
//! capture's digest. A replay skips it. Reports seal the whole input, so they seal that digest too.
//!
//! A client's request may begin like either header. It is then always dated, so a header at the start of
//! a correct host's evidence is never a client's bytes. Headers do not count towards `max_request_bytes`.

use crate::FIXED_DATE;

/// The most that hosts pass on as one bug's evidence.
pub const EVIDENCE_BYTES_MAX: usize = 4 << 20;
/// The dates that evidence may carry. They end in 2038, when some programs begin to fault for that alone.
pub const EVIDENCE_DATES: std::ops::Range<u64> = FIXED_DATE..1 << 31;

/// The first bytes of dated evidence.
const MARK: &[u8; 16] = b"\0cordon dated 1\n";
/// The size of the header of dated evidence.
pub const HEADER_BYTES: usize = MARK.len() + size_of::<u64>();

/// The first bytes of trimmed evidence.
const TRIMMED_MARK: &[u8; 16] = b"\0cordon trimmed\n";
pub const TRIMMED_HEADER_BYTES: usize = TRIMMED_MARK.len() + blake3::OUT_LEN;

/// Returns the header for evidence that is cut from `capture`, which may itself be dated.
pub fn trimmed_header(capture: &[u8]) -> Vec<u8> {
    [&TRIMMED_MARK[..], blake3::hash(capture).as_bytes()].concat()
}

/// Returns the BLAKE3 digest of the capture that some evidence was cut from, unless it is whole.
pub fn trimmed_from(input: &[u8]) -> Option<[u8; 32]> {
    input.strip_prefix(TRIMMED_MARK)?.first_chunk().copied()
}

pub fn dated(request: &[u8], time: u64) -> Vec<u8> {
    [MARK, &time.to_le_bytes()[..], request].concat()
}

/// Whether a request is short enough that hosts can still pass it on with a date before it.
pub fn has_room_for_date(request: &[u8]) -> bool {
    request.len() + HEADER_BYTES <= EVIDENCE_BYTES_MAX
}

/// Whether a replay would take the start of `input` for a header. A date before such a request prevents that.
pub fn has_header(input: &[u8]) -> bool {
    input.starts_with(MARK) || trimmed_from(input).is_some()
}

/// The date that a request needs even if its bug needs none, so that its start is not taken for a header.
pub fn escaping_date(request: &[u8]) -> Option<u64> {
    has_header(request).then_some(FIXED_DATE)
}

/// Returns the request in some evidence, and the time that the evidence gives for it.
pub fn split(input: &[u8]) -> (&[u8], u64) {
    let input = if trimmed_from(input).is_some() { &input[TRIMMED_HEADER_BYTES..] } else { input };
    match input.strip_prefix(MARK).and_then(<[u8]>::split_first_chunk) {
        Some((time, request)) => {
            let time = u64::from_le_bytes(*time);
            (request, if EVIDENCE_DATES.contains(&time) { time } else { FIXED_DATE })
        }
        None => (input, FIXED_DATE),
    }
}
