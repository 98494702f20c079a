//! Notes each failed check, and lets the program carry on unharmed: a bad write is dropped and a
//! bad read gets a made-up value. That is why one fault cannot hide another.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::memory::{CELL_BYTES, Counter, Memory, Object};
use crate::layout::{self, FIRST_STACK_SLOT, GENERATION_SHIFT, POISON_SLOT, SCRATCH, SLOT_SHIFT};
use crate::layout::{HEAP_END, SHADOW_START, access, label, misuse};

/// Distinct trips kept for one request. A request with more counts as over budget.
pub const TRIPS_MAX: usize = 1024;
/// Failed checks allowed for any request: enough for a 16-bit length to run its course four times.
const FAULTS_MIN: u64 = 1 << 18;
/// No 32-bit index takes a pointer this far. One that is farther only has its slot by chance.
const STRAY_BYTES: u64 = 1 << 38;
/// An access this far outside its object is no harmless slip, and may be part of a runaway loop.
const FAR_BYTES: u64 = 1024;
/// Reads give zero this many times, which ends strings. Then they count up, which ends any search.
const ZERO_READS: u64 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    Overrun,
    Underrun,
    UseAfterFree,
    DoubleFree,
    BadFree,
    Overlap,
    StaleVariable,
    StackExhausted,
    WildPointer,
    Division,
}

/// What went wrong, and on which line of the service.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub site: u32,
    pub kind: Kind,
    pub write: bool,
}

/// All the failed checks of a request that have one place, object and culprit.
#[derive(Clone, Copy)]
pub struct Trip {
    pub place: Place,
    pub label: u32,
    /// The site in the function that is to blame.
    pub blamed: u32,
    pub extent: u64,
    /// An earlier trip that these checks only ever continued.
    pub follows: Option<usize>,
    checks: u64,
}

/// Why a run ended early.
#[derive(Debug, thiserror::Error)]
pub enum Stop {
    #[error("the service exited")]
    Exit,
    #[error("the request needs more than the sandbox allows")]
    Exhausted,
    #[error("a check failed in the quick copy")]
    GaveUp,
}

/// An access, counted from the start of its object.
pub struct Access {
    pub offset: i64,
    pub size: u64,
    pub flags: u32,
}

/// The latest fault on an object.
struct Wound {
    /// As it was at the first, even if an allocator's wrapper has renamed the block since.
    label: u32,
    trip: usize,
    offset: i64,
}

#[derive(Default)]
pub struct Recorder {
    pub trips: Vec<Trip>,
    faults_left: u64,
    ignored: u64,
    index: BTreeMap<(Place, u32, u32), usize>,
    /// By a heap block's slot, or else a variable's label.
    wounds: BTreeMap<Result<u64, u32>, Wound>,
    /// Pointers that an overflow inside a struct has spoiled, each with that struct's label.
    spoiled: BTreeMap<u64, u32>,
    /// The address of each cell that was lent to a huge block, by slot and place in the block.
    cells: BTreeMap<(u64, u64), u64>,
}

impl Recorder {
    pub fn new(request_bytes: usize) -> Recorder {
        Recorder { faults_left: FAULTS_MIN + 16 * request_bytes as u64, ..Recorder::default() }
    }

    /// An access through a pointer failed. Returns the address to use instead.
    pub fn fault(
        &mut self,
        memory: &mut Memory,
        base: u64,
        pointer: u64,
        size: u64,
        flags: u32,
    ) -> Result<u64, Stop> {
        // `old[new - old]` goes from one object to another, and works natively.
        let reached = memory.object(pointer >> SLOT_SHIFT);
        let allowed =
            flags & access::WRITE == 0 || pointer >> SLOT_SHIFT >= memory.map.static_slots.into();
        let crossed = allowed && pointer >> SLOT_SHIFT != base >> SLOT_SHIFT;
        if crossed && pointer.wrapping_sub(reached.start).saturating_add(size) <= reached.size {
            return self.spend().map(|()| u64::from(pointer as u32));
        }
        let slot = base >> SLOT_SHIFT;
        let object = memory.object(slot);
        let access = Access { offset: pointer.wrapping_sub(object.start) as i64, size, flags };
        let dead = object.label & label::DEAD != 0;
        let stale = base >> GENERATION_SHIFT != object.start >> GENERATION_SHIFT;
        let (kind, label) = match slot {
            POISON_SLOT => {
                memory.count(Counter::Strays);
                return self.ignore(memory, &access);
            }
            _ if let Some(label) = self.spoiler(base) => (Kind::WildPointer, label),
            _ if object.start == 0 => (Kind::WildPointer, 0),
            FIRST_STACK_SLOT.. if dead || stale => (Kind::StaleVariable, 0),
            _ if dead => (Kind::UseAfterFree, object.label & !label::DEAD),
            _ if base.abs_diff(object.start) > STRAY_BYTES => (Kind::WildPointer, 0),
            // Inside a constant, only a write fails; natively that is a segmentation fault too.
            _ if access.reach(object.size).1 == 0 => (Kind::WildPointer, 0),
            _ => {
                let on_heap = (memory.map.static_slots.into()..FIRST_STACK_SLOT).contains(&slot);
                return self.overrun(memory, on_heap.then_some(slot), object, access);
            }
        };
        if flags & access::EXEMPT != 0 && kind != Kind::WildPointer {
            return self.ignore(memory, &access);
        }
        let trip = self.note(memory, kind, label, flags, None)?;
        if access.reach(object.size).1 > FAR_BYTES {
            memory.count(Counter::Strays);
        }
        // The old contents of a freed block let the program go on sensibly, as it would natively.
        let (heap, address) =
            (memory.map.heap.into()..u64::from(memory.state().heap_top), u64::from(pointer as u32));
        let reads_freed = kind == Kind::UseAfterFree && flags & access::WRITE == 0;
        if reads_freed && heap.contains(&address) && size <= heap.end - address {
            return Ok(address);
        }
        access.divert(memory, self.trips[trip].checks)
    }

    /// An access left a live object: the heap block in this slot, or else a variable.
    pub fn overrun(
        &mut self,
        memory: &mut Memory,
        block: Option<u64>,
        mut object: Object,
        access: Access,
    ) -> Result<u64, Stop> {
        if object.label & label::PARTIAL != 0 {
            let size = memory.true_size(&object);
            if access.reach(size).1 == 0 {
                return self.lend_cell(memory, &object, &access);
            }
            object = Object { size, label: object.label & !label::PARTIAL, ..object };
        }
        let (kind, extent) = access.reach(object.size);
        let scratch = if access.escapes_sanitizer(object.size) {
            self.ignore(memory, &access)?
        } else {
            if extent > FAR_BYTES {
                memory.count(Counter::Strays);
            }
            let key = block.ok_or(object.label);
            let wound = self.wounds.get(&key);
            let label = wound.map_or(object.label, |wound| wound.label);
            let follows = wound.filter(|wound| self.continues(wound, &access, object.size));
            let trip =
                self.note(memory, kind, label, access.flags, follows.map(|wound| wound.trip))?;
            self.trips[trip].extent = self.trips[trip].extent.max(extent);
            if self.wounds.len() < TRIPS_MAX || self.wounds.contains_key(&key) {
                self.wounds.insert(key, Wound { label, trip, offset: access.offset });
            }
            access.divert(memory, self.trips[trip].checks)?
        };
        // A word that straddles the end still reads its own bytes: the caller may mask off the rest.
        let inside = access.size.saturating_sub(extent) as usize;
        let start = (object.start as u32 as usize).wrapping_add(access.offset as usize);
        if kind == Kind::Overrun
            && access.flags & access::RANGE == 0
            && inside > 0
            && start + inside <= memory.bytes.len()
        {
            memory.bytes.copy_within(start..start + inside, SCRATCH.start);
        }
        Ok(scratch)
    }

    /// Finds memory for an access that is inside a huge block, but beyond the part that has any.
    fn lend_cell(
        &mut self,
        memory: &mut Memory,
        block: &Object,
        access: &Access,
    ) -> Result<u64, Stop> {
        self.spend()?;
        let offset = (access.offset as u64).checked_sub(block.size).ok_or(Stop::Exhausted)?;
        let unused = HEAP_END + CELL_BYTES * self.cells.len() as u64;
        let straddles = offset % CELL_BYTES + access.size > CELL_BYTES;
        if straddles || access.flags & access::RANGE != 0 || unused == SHADOW_START {
            return Err(Stop::Exhausted);
        }
        let cell = self.cells.entry((block.start, offset / CELL_BYTES)).or_insert_with(|| {
            memory.count(Counter::Cells);
            unused
        });
        Ok(*cell + offset % CELL_BYTES)
    }

    pub fn spoiled(&mut self, pointer: u64, label: u32) {
        if self.spoiled.len() == TRIPS_MAX {
            self.spoiled.pop_last();
        }
        self.spoiled.insert(pointer, label & label::SITE_MASK);
    }

    /// The struct in which this pointer was spoiled, if it was. It may have been stepped since.
    fn spoiler(&self, pointer: u64) -> Option<u32> {
        let near = self.spoiled.range(pointer.saturating_sub(FAR_BYTES)..=pointer);
        near.map(|(_, label)| *label).next_back()
    }

    fn ignore(&mut self, memory: &mut Memory, access: &Access) -> Result<u64, Stop> {
        self.spend()?;
        self.ignored += 1;
        access.divert(memory, self.ignored)
    }

    pub fn misuse(&mut self, memory: &mut Memory, misuse: u32, subject: u64) -> Result<(), Stop> {
        let slot = subject >> SLOT_SHIFT;
        let object = memory.object(slot);
        let freed =
            object.label & label::DEAD != 0 && object.start == subject && slot < FIRST_STACK_SLOT;
        let (kind, label, site) = match misuse {
            misuse::STACK_OVERFLOW => (Kind::StackExhausted, subject as u32, subject as u32),
            misuse::OVERLAP => (Kind::Overlap, object.label, 0),
            misuse::DIVISION => {
                return self
                    .note(memory, Kind::Division, 0, (subject as u32) << access::SITE_SHIFT, None)
                    .map(drop);
            }
            _ if slot == POISON_SLOT => return self.spend(),
            _ if let Some(label) = self.spoiler(subject) => (Kind::WildPointer, label, 0),
            _ if freed => (Kind::DoubleFree, object.label & !label::DEAD, 0),
            _ => (Kind::BadFree, 0, 0),
        };
        self.note(memory, kind, label, site << access::SITE_SHIFT | access::OBEDIENT, None)
            .map(drop)
    }

    /// Whether an access just takes up a cursor that is already past the end, or reads what an
    /// overrunning write left behind. A bug of its own would start from the edge, or elsewhere.
    fn continues(&self, wound: &Wound, access: &Access, size: u64) -> bool {
        let written = self.trips[wound.trip].place.write && wound.label & label::SITE_MASK != 0;
        (written && access.flags & access::WRITE == 0)
            || (access.offset > size as i64 && access.offset.abs_diff(wound.offset) <= 8)
    }

    fn spend(&mut self) -> Result<(), Stop> {
        self.faults_left = self.faults_left.checked_sub(1).ok_or(Stop::Exhausted)?;
        Ok(())
    }

    fn note(
        &mut self,
        memory: &Memory,
        kind: Kind,
        label: u32,
        flags: u32,
        follows: Option<usize>,
    ) -> Result<usize, Stop> {
        self.spend()?;
        let state = memory.state();
        let site = Some(flags >> access::SITE_SHIFT).filter(|site| *site != 0).unwrap_or(state.at);
        let blamed = if flags & access::OBEDIENT != 0 { state.caller } else { site };
        let place = Place { site, kind, write: flags & access::WRITE != 0 };
        let index = *self.index.entry((place, label, blamed)).or_insert(self.trips.len());
        if index == TRIPS_MAX {
            return Err(Stop::Exhausted);
        }
        if index == self.trips.len() {
            self.trips.push(Trip { place, label, blamed, extent: 0, follows, checks: 0 });
        }
        let trip = &mut self.trips[index];
        trip.follows = follows.and(trip.follows);
        trip.checks += 1;
        Ok(index)
    }
}

impl Access {
    /// On which side, and by how many bytes, it leaves an object of size `room`.
    fn reach(&self, room: u64) -> (Kind, u64) {
        match u64::try_from(self.offset) {
            Ok(offset) => (Kind::Overrun, offset.saturating_add(self.size).saturating_sub(room)),
            Err(_) => (Kind::Underrun, self.offset.unsigned_abs()),
        }
    }

    /// AddressSanitizer skips exempt functions, and looks only at the first 8-byte granule of a
    /// load that ought to be aligned.
    fn escapes_sanitizer(&self, room: u64) -> bool {
        let starts_in_whole_granule = (self.offset as u64) < room / 8 * 8;
        self.flags & access::EXEMPT != 0
            || (self.flags & access::ALIGNED_LOAD != 0 && starts_in_whole_granule)
    }

    /// Prepares the scratch area to take this access, which has now failed `times` times.
    fn divert(&self, memory: &mut Memory, times: u64) -> Result<u64, Stop> {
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
