//! An object as the annex sees it: which of the bytes in and around it have memory of their own.

use std::ops::Range;

use super::memory::{Memory, Object};
use crate::layout::{FIRST_STACK_SLOT, GENERATION_SHIFT, SCRATCH, SLOT_SHIFT, STACK_TOP, label};

/// No block is as large as this, and natively nothing is mapped so far from one.
const OFFSET_MAX: u64 = 1 << 41;

/// In the order in which their bytes are forgotten, if any must be.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owner {
    /// By slot, so the oldest is first.
    Block(u32),
    /// Not every variable has a slot.
    Variable {
        site: u32,
        address: u32,
    },
    Huge(u32),
}

/// Offsets count from the start of the object.
#[derive(Clone)]
pub struct Region {
    pub owner: Owner,
    pub address: i64,
    /// This much of it is ordinary memory.
    pub room: i64,
    /// More than `room` for a huge block.
    pub size: i64,
    /// Freed, out of scope or poisoned: it is read as it was left, but not written.
    pub forbidden: Range<i64>,
}

impl Region {
    /// What `base` was derived from, and where `pointer` is in that. A wild pointer leads nowhere.
    pub fn find(memory: &Memory, base: u64, pointer: u64) -> Option<(Region, i64)> {
        let (slot, object) = (base >> SLOT_SHIFT, memory.object(base >> SLOT_SHIFT));
        let reused = slot >= FIRST_STACK_SLOT && (base ^ object.start) >> GENERATION_SHIFT != 0;
        let object = Some(object).filter(|object| object.start != 0 && !reused)?;
        Region::around(memory, &object, pointer.wrapping_sub(object.start) as i64)
    }

    /// A variable that is known by name has a bare address for its start. Poison shortens an object.
    pub fn around(memory: &Memory, object: &Object, offset: i64) -> Option<(Region, i64)> {
        let (slot, address) = (object.start >> SLOT_SHIFT, object.start as u32);
        let whole = memory.object(slot);
        let (dead, huge) = (whole.label & label::DEAD != 0, whole.label & label::PARTIAL != 0);
        let (owner, area) = match memory.block(slot).map(|slot| slot as u32) {
            Some(slot) => {
                let owner = if huge { Owner::Huge(slot) } else { Owner::Block(slot) };
                (owner, memory.map.heap.into()..memory.state().heap_top.into())
            }
            None => {
                let site = object.label & label::SITE_MASK;
                (Owner::Variable { site, address }, SCRATCH.end as i64..STACK_TOP as i64)
            }
        };
        let (address, room) = (i64::from(address), object.size.min(OFFSET_MAX) as i64);
        let size =
            if huge && !dead { memory.true_size(&whole).min(OFFSET_MAX) as i64 } else { room };
        // A dead object's size is no longer known.
        let forbidden =
            if dead { area.start - address..area.end - address } else { room..whole.size as i64 };
        let region = Region { owner, address, room, size, forbidden };
        (offset.unsigned_abs() < OFFSET_MAX).then_some((region, offset))
    }

    /// Only `room` bytes from `offset` on are ordinary memory.
    pub fn cut_short(self, offset: i64, room: u64) -> Region {
        let end = offset.saturating_add_unsigned(room);
        match (0..self.room).contains(&offset) && end < self.room {
            true => Region { room: end, forbidden: end..self.room, ..self },
            false => self,
        }
    }
}
