//! The shadow memory of a taint run. It has a bit for each bit of the instance's memory, which is set
//! if that bit's value on a server is unknown.

use memmap2::MmapMut;

use super::out_of_bounds::OutOfBoundsStore;
use super::region::Region;
use super::violation::Stop;
use crate::layout::MEMORY_BYTES;

pub struct Shadow {
    /// Only the pages that are written take memory.
    pub bytes: MmapMut,
    /// How many bytes the host has written since the taint run last paid for them.
    pub unpaid_bytes: usize,
}

pub fn require_known(taint: &[u8]) -> Result<(), Stop> {
    if taint.iter().all(|bits| *bits == 0) { Ok(()) } else { Err(Stop::Uncertain) }
}

impl Shadow {
    pub fn new() -> std::io::Result<Shadow> {
        Ok(Shadow { bytes: MmapMut::map_anon(MEMORY_BYTES as usize)?, unpaid_bytes: 0 })
    }

    /// Returns the taint of some bytes of an object, or of those at a wild pointer.
    pub fn of(
        &self,
        store: &OutOfBoundsStore,
        from: &Option<(Region, i64)>,
        size: usize,
    ) -> Vec<u8> {
        let Some((region, offset)) = from else { return vec![0xff; size] };
        let in_memory = |at: i64| self.bytes.get((region.address + at) as usize).copied();
        let taint = (*offset..offset + size as i64).map(|at| match at {
            _ if (0..region.room).contains(&at) => in_memory(at).unwrap_or(0xff),
            // The rest of a huge block starts as zeros, and the store takes only known bytes.
            _ if (0..region.size).contains(&at) || store.holds(region, at, 1) => 0,
            _ => 0xff,
        });
        taint.collect()
    }

    /// Records the taint of a write to an object. The out-of-bounds store has no shadow, so the run
    /// ends if it would get an unknown bit.
    pub fn write(&mut self, region: &Region, offset: i64, taint: &[u8]) -> Result<(), Stop> {
        self.unpaid_bytes += taint.len();
        for (at, &bits) in (offset..).zip(taint) {
            match self.bytes.get_mut((region.address + at) as usize) {
                Some(byte) if (0..region.room).contains(&at) => *byte = bits,
                _ => require_known(&[bits])?,
            }
        }
        Ok(())
    }
}
