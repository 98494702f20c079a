//! An access that failed its check: how far it strayed, and where it is made instead.

use std::collections::BTreeMap;

use super::memory::{CELL_BYTES, Counter, Memory, Object};
use super::trip::{Kind, Stop};
use crate::layout::{self, HEAP_END, POISON_SLOT, SCRATCH, SHADOW_START, access};

/// Reads give zero this many times, which ends strings. Then they count up, which ends any search.
const ZERO_READS: u64 = 32;

/// An access, counted from the start of its object.
pub struct Access {
    pub offset: i64,
    pub size: u64,
    pub flags: u32,
}

impl Access {
    /// On which side, and by how many bytes, it leaves an object of size `room`.
    pub fn reach(&self, room: u64) -> (Kind, u64) {
        match u64::try_from(self.offset) {
            Ok(offset) => (Kind::Overrun, offset.saturating_add(self.size).saturating_sub(room)),
            Err(_) => (Kind::Underrun, self.offset.unsigned_abs()),
        }
    }

    /// AddressSanitizer skips exempt functions, and looks only at the first 8-byte granule of a
    /// load that ought to be aligned.
    pub fn escapes_sanitizer(&self, room: u64) -> bool {
        let starts_in_whole_granule = (self.offset as u64) < room / 8 * 8;
        self.flags & access::EXEMPT != 0
            || (self.flags & access::ALIGNED_LOAD != 0 && starts_in_whole_granule)
    }

    /// Prepares the scratch area to take this access, which has now failed `times` times.
    pub fn divert(&self, memory: &mut Memory, times: u64) -> Result<u64, Stop> {
        if self.flags & access::RANGE == 0 {
            let scratch =
                memory.bytes.get_mut(SCRATCH).and_then(|all| all.get_mut(..self.size as usize));
            let scratch = scratch.ok_or(Stop::Exhausted)?;
            match (self.flags & access::LOADS_POINTER != 0, scratch.first_chunk_mut()) {
                (true, Some(pointer)) if times <= ZERO_READS => {
                    *pointer = layout::tag(POISON_SLOT).to_le_bytes()
                }
                (true, _) => scratch.fill(0),
                (false, _) => scratch.fill(times.saturating_sub(ZERO_READS) as u8),
            }
        }
        Ok(SCRATCH.start as u64)
    }
}

/// Memory for accesses that are inside a huge block, but beyond the part that has any.
#[derive(Default)]
pub struct Cells {
    /// By block, and place in it.
    addresses: BTreeMap<(u64, u64), u64>,
}

impl Cells {
    pub fn lend(
        &mut self,
        memory: &mut Memory,
        block: &Object,
        access: &Access,
    ) -> Result<u64, Stop> {
        let offset = (access.offset as u64).checked_sub(block.size).ok_or(Stop::Exhausted)?;
        let unused = HEAP_END + CELL_BYTES * self.addresses.len() as u64;
        let straddles = access.size > CELL_BYTES - offset % CELL_BYTES;
        if straddles || access.flags & access::RANGE != 0 || unused == SHADOW_START {
            return Err(Stop::Exhausted);
        }
        let cell = self.addresses.entry((block.start, offset / CELL_BYTES)).or_insert_with(|| {
            memory.count(Counter::Cells);
            unused
        });
        Ok(*cell + offset % CELL_BYTES)
    }
}
