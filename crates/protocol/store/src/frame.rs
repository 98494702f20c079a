//! The frame around each record on the disk: a start mark, a version, a length, a keyed hash of those
//! two, a keyed hash of the record, the record and an end mark.

use cordon_ledger::Format;

use crate::limits::RECORD_BYTES_MAX;

const MARK: [u8; 3] = [0xC0, 0xD0, 0x4E];
/// The end mark differs from the first byte of a frame, so that the next frame cannot complete a
/// torn one.
const END: u8 = 0xED;
const VERSION: u8 = 1;
/// The format of the store and of `keys/unordered`.
pub const FORMAT: Format = Format("store", VERSION as u32);
/// A captured input can be full of false headers, which a scan meets if the frame around them is
/// damaged. The header has a check of its own, so that none of them makes the scan read any further.
const HEADER_CHECK_BYTES: usize = 4;
const RECORD_CHECK_BYTES: usize = 12;
const HEADER_BYTES: usize = MARK.len() + 1 + 4 + HEADER_CHECK_BYTES + RECORD_CHECK_BYTES;

/// The result of trying to read a frame.
pub(crate) enum DiskFrame<'a> {
    /// An intact frame: its encoded record, and the length of the whole frame.
    Intact(&'a [u8], usize),
    /// The bytes end too soon. This many are needed to read the frame.
    Short(usize),
    Damaged,
    /// An intact frame that has this other version.
    OtherVersion(u8),
}

/// The host's secret for the keyed hash that authenticates each frame.
#[derive(Clone)]
pub(crate) struct FrameKey(pub [u8; 32]);

impl FrameKey {
    fn check<const BYTES: usize>(&self, version: u8, body: &[u8]) -> [u8; BYTES] {
        let mut check = [0; BYTES];
        // BLAKE3 hashes the first few kilobytes in parallel only if it is given them in one piece.
        let hash = blake3::keyed_hash(&self.0, &[&[version], body].concat());
        check.copy_from_slice(&hash.as_bytes()[..BYTES]);
        check
    }

    /// Appends the frame for `body` to `into`, and returns the frame's length.
    pub fn write(&self, body: &[u8], into: &mut Vec<u8>) -> usize {
        let length = (body.len() as u32).to_le_bytes();
        let of_header = self.check::<HEADER_CHECK_BYTES>(VERSION, &length);
        let of_record = self.check::<RECORD_CHECK_BYTES>(VERSION, body);
        into.extend(
            [&MARK[..], &[VERSION], &length, &of_header, &of_record, body, &[END]].concat(),
        );
        HEADER_BYTES + body.len() + 1
    }

    /// Whether `bytes` begin with an intact frame of the builds before 0.1.0, such as commit b254e36.
    /// Those had the same version byte and size of header, but a single check of 16 bytes.
    pub fn is_unreleased(&self, bytes: &[u8]) -> bool {
        let is_intact = || {
            let (length, rest) =
                bytes.strip_prefix(&MARK)?.strip_prefix(&[1])?.split_first_chunk()?;
            let (check, rest) = rest.split_first_chunk::<16>()?;
            Some(self.check(1, rest.get(..u32::from_le_bytes(*length) as usize)?) == *check)
        };
        is_intact() == Some(true)
    }

    /// Reads the frame at the start of `bytes`.
    pub fn read<'a>(&self, bytes: &'a [u8]) -> DiskFrame<'a> {
        let Some(&[m0, m1, m2, version, l0, l1, l2, l3, ref checks @ ..]) =
            bytes.first_chunk::<HEADER_BYTES>()
        else {
            return DiskFrame::Short(HEADER_BYTES);
        };
        let length = u32::from_le_bytes([l0, l1, l2, l3]) as usize;
        let (of_header, of_record) = checks.split_at(HEADER_CHECK_BYTES);
        if [m0, m1, m2] != MARK
            || length > RECORD_BYTES_MAX
            || self.check::<HEADER_CHECK_BYTES>(version, &[l0, l1, l2, l3]) != of_header
        {
            return DiskFrame::Damaged;
        }
        let whole = HEADER_BYTES + length + 1;
        let Some([body @ .., end]) = bytes.get(HEADER_BYTES..whole) else {
            return DiskFrame::Short(whole);
        };
        if *end != END || self.check::<RECORD_CHECK_BYTES>(version, body) != of_record {
            return DiskFrame::Damaged;
        }
        if version == VERSION {
            DiskFrame::Intact(body, whole)
        } else {
            DiskFrame::OtherVersion(version)
        }
    }
}

/// How many bytes the largest frame has.
pub(crate) const FRAME_BYTES_MAX: usize = HEADER_BYTES + RECORD_BYTES_MAX + 1;
