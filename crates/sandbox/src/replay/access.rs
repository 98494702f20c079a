//! An access that failed its check: how far it strayed, and where it is made instead.

use std::collections::BTreeMap;

use super::memory::{CELL_BYTES, Counter, Memory, Object};
use super::trip::{Kind, Stop};
use crate::layout::{self, HEAP_END, POISON_SLOT, SCRATCH, SHADOW_START, access};

/// Reads give zero this many times, which ends strings. Then they count up, which ends any search.
pub const ZERO_READS: u64 = 32;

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

    /// How far past the end of an object it starts, if it does.
    pub fn beyond(&self, room: u64) -> Option<u64> {
        u64::try_from(self.offset).ok()?.checked_sub(room)
    }

    pub fn reads_a_number(&self) -> bool {
        self.flags & (access::WRITE | access::RANGE | access::LOADS_POINTER) == 0
    }

    /// AddressSanitizer skips exempt functions, and looks only at the first 8-byte granule of a
    /// load that ought to be aligned.
    pub fn escapes_sanitizer(&self, room: u64) -> bool {
        let starts_in_whole_granule = (self.offset as u64) < room / 8 * 8;
        self.flags & access::EXEMPT != 0
            || (self.flags & access::ALIGNED_LOAD != 0 && starts_in_whole_granule)
    }

    /// Prepares the scratch area to take this access, which is the `times`th of a search.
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

/// Memory that the host lends: for annexes, and for accesses that are inside a huge block but
/// beyond the part that has any.
#[derive(Default)]
pub struct Cells {
    lent: u64,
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
        let straddles = access.size > CELL_BYTES - offset % CELL_BYTES;
        if straddles || access.flags & access::RANGE != 0 {
            return Err(Stop::Exhausted);
        }
        let key = (block.start, offset / CELL_BYTES);
        if !self.addresses.contains_key(&key) {
            let cell = self.take(memory, CELL_BYTES)?;
            self.addresses.insert(key, cell);
            memory.count(Counter::Backings);
        }
        Ok(self.addresses[&key] + offset % CELL_BYTES)
    }

    pub fn take(&mut self, memory: &mut Memory, bytes: u64) -> Result<u64, Stop> {
        let address = HEAP_END + self.lent;
        if address + bytes > SHADOW_START {
            return Err(Stop::Exhausted);
        }
        self.lent += bytes;
        (0..bytes / CELL_BYTES).for_each(|_| memory.count(Counter::Cells));
        Ok(address)
    }
}
