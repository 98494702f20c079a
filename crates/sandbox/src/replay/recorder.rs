//! Notes each failed check, and lets the program carry on unharmed: a bad write is dropped and a
//! bad read gets a made-up value. That is why one fault cannot hide another.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::memory::Memory;
use crate::layout::{self, FIRST_STACK_SLOT, GENERATION_SHIFT, POISON_SLOT, SCRATCH, SLOT_SHIFT};
use crate::layout::{access, label, misuse};

/// Distinct trips kept for one request. A request with more counts as over budget.
pub const TRIPS_MAX: usize = 256;
/// Failed checks allowed for any request: enough for a 16-bit length to run its course, twice.
const FAULTS_MIN: u64 = 1 << 17;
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
}

/// The latest fault on a heap block.
struct Wound {
    label: u32,
    trip: usize,
    offset: i64,
}

#[derive(Default)]
pub struct Recorder {
    pub trips: Vec<Trip>,
    faults_left: u64,
    poisoned_reads: u64,
    index: BTreeMap<(Place, u32, u32), usize>,
    wounds: BTreeMap<u64, Wound>,
}

impl Recorder {
    pub fn new(request_bytes: usize) -> Recorder {
        Recorder { faults_left: FAULTS_MIN + 4 * request_bytes as u64, ..Recorder::default() }
    }

    /// An access through a pointer failed. Returns the address to use instead.
    pub fn fault(
        &mut self,
        memory: &mut Memory,
        pointer: u64,
        size: u64,
        flags: u32,
    ) -> Result<u64, Stop> {
        self.spend()?;
        let slot = pointer >> SLOT_SHIFT;
        let object = memory.object(slot);
        let offset = pointer.wrapping_sub(object.start) as i64;
        let dead = object.label & label::DEAD != 0;
        let stale = pointer >> GENERATION_SHIFT != object.start >> GENERATION_SHIFT;
        let (kind, extent) = reach(object.size, offset, size);
        let trip = match slot {
            POISON_SLOT => {
                self.poisoned_reads += 1;
                return scratch(memory, size, flags, self.poisoned_reads);
            }
            // Inside a constant, only a write fails; natively that is a segmentation fault too.
            _ if object.start == 0 || (extent == 0 && !dead) => {
                self.note(memory, Kind::WildPointer, 0, flags, None)?
            }
            FIRST_STACK_SLOT.. if dead || stale => {
                self.note(memory, Kind::StaleVariable, 0, flags, None)?
            }
            _ if dead => {
                let trip = self.note(
                    memory,
                    Kind::UseAfterFree,
                    object.label & !label::DEAD,
                    flags,
                    None,
                )?;
                // The old contents are what let the program go on sensibly, as it would natively.
                let heap = memory.map.heap.into()..u64::from(memory.state().heap_top);
                let address = u64::from(pointer as u32);
                if flags & access::WRITE == 0
                    && heap.contains(&address)
                    && size <= heap.end - address
                {
                    return Ok(address);
                }
                trip
            }
            _ if object.label & label::PARTIAL != 0 && kind == Kind::Overrun => {
                return Err(Stop::Exhausted);
            }
            _ => {
                let on_heap = (memory.map.static_slots.into()..FIRST_STACK_SLOT).contains(&slot);
                let wound = self.wounds.get(&slot);
                let follows = wound.filter(|wound| self.continues(wound, offset, object.size));
                let (follows, label) =
                    (follows.map(|w| w.trip), wound.map_or(object.label, |w| w.label));
                let trip = self.note(memory, kind, label, flags, follows)?;
                self.trips[trip].extent = self.trips[trip].extent.max(extent);
                if on_heap && (self.wounds.len() < TRIPS_MAX || self.wounds.contains_key(&slot)) {
                    self.wounds.insert(slot, Wound { label, trip, offset });
                }
                trip
            }
        };
        scratch(memory, size, flags, self.trips[trip].checks)
    }

    /// An access that names its variable failed.
    pub fn overrun(
        &mut self,
        memory: &mut Memory,
        [room, offset, size]: [u64; 3],
        label: u32,
        flags: u32,
    ) -> Result<u64, Stop> {
        self.spend()?;
        let (kind, extent) = reach(room, offset as i64, size);
        let trip = self.note(memory, kind, label, flags, None)?;
        self.trips[trip].extent = self.trips[trip].extent.max(extent);
        scratch(memory, size, flags, self.trips[trip].checks)
    }

    pub fn misuse(&mut self, memory: &mut Memory, misuse: u32, subject: u64) -> Result<(), Stop> {
        self.spend()?;
        let slot = subject >> SLOT_SHIFT;
        let object = memory.object(slot);
        let freed =
            object.label & label::DEAD != 0 && object.start == subject && slot < FIRST_STACK_SLOT;
        let (kind, label, site) = match misuse {
            misuse::STACK_OVERFLOW => (Kind::StackExhausted, subject as u32, subject as u32),
            misuse::OVERLAP => (Kind::Overlap, object.label, 0),
            _ if slot == POISON_SLOT => return Ok(()),
            _ if freed => (Kind::DoubleFree, object.label & !label::DEAD, 0),
            _ => (Kind::BadFree, 0, 0),
        };
        self.note(memory, kind, label, site << access::SITE_SHIFT | access::OBEDIENT, None)
            .map(drop)
    }

    /// Whether an access just takes up a cursor that is already past the end, or reads what an
    /// overrunning write left behind. A bug of its own would start from the edge, or elsewhere.
    fn continues(&self, wound: &Wound, offset: i64, size: u64) -> bool {
        let written = self.trips[wound.trip].place.write && wound.label & label::SITE_MASK != 0;
        written || (offset > size as i64 && offset.abs_diff(wound.offset) <= 8)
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

/// On which side, and by how many bytes, an access leaves an object of size `room`.
fn reach(room: u64, offset: i64, size: u64) -> (Kind, u64) {
    match u64::try_from(offset) {
        Ok(offset) => (Kind::Overrun, offset.saturating_add(size).saturating_sub(room)),
        Err(_) => (Kind::Underrun, offset.unsigned_abs()),
    }
}

fn scratch(memory: &mut Memory, size: u64, flags: u32, reads: u64) -> Result<u64, Stop> {
    if flags & access::RANGE == 0 {
        let bytes =
            memory.bytes.get_mut(SCRATCH).and_then(|scratch| scratch.get_mut(..size as usize));
        let bytes = bytes.ok_or(Stop::Exhausted)?;
        match (flags & access::LOADS_POINTER != 0, bytes.first_chunk_mut()) {
            (true, Some(pointer)) if reads <= ZERO_READS => {
                *pointer = layout::tag(POISON_SLOT).to_le_bytes()
            }
            (true, _) => bytes.fill(0),
            (false, _) => bytes.fill(reads.saturating_sub(ZERO_READS) as u8),
        }
    }
    Ok(SCRATCH.start as u64)
}
