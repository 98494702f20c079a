//! Describes an access that failed its check, and how far outside its object it went.

use super::violation::Kind;
use crate::layout::access;

/// An access, with its offset counted from the start of its object.
pub struct Access {
    pub offset: i64,
    pub size: u64,
    pub flags: u32,
}

impl Access {
    /// Returns on which side, and by how many bytes, the access leaves an object of size `room`.
    /// An access that starts before the object may also go [`beyond`](Self::beyond) it.
    pub fn reach(&self, room: u64) -> (Kind, u64) {
        match u64::try_from(self.offset) {
            Ok(_) => (Kind::Overrun, self.beyond(room)),
            Err(_) => (Kind::Underrun, self.offset.unsigned_abs()),
        }
    }

    /// Returns by how many bytes the access ends after an object of size `room`.
    pub fn beyond(&self, room: u64) -> u64 {
        self.size.saturating_add_signed(self.offset).saturating_sub(room)
    }

    pub fn writes(&self) -> bool {
        self.flags & access::WRITE != 0
    }

    /// Returns whether AddressSanitizer would miss this access. It skips exempt functions, and
    /// checks only the first 8-byte granule of a load that ought to be aligned.
    pub fn escapes_sanitizer(&self, room: u64) -> bool {
        let starts_in_whole_granule = (self.offset as u64) < room / 8 * 8;
        self.flags & access::EXEMPT != 0
            || (self.flags & access::ALIGNED_LOAD != 0 && starts_in_whole_granule)
    }
}
