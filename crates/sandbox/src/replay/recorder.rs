//! Notes each failed check, and sends its access on a detour. That is why one fault seldom hides another.

use std::collections::BTreeMap;

use super::access::Access;
use super::detour::{Attempt, Detour, Filler, Spot};
use super::memory::{Counter, Memory, Object, State};
use super::region::Region;
use super::trip::{Kind, Place, Stop, Trip, ZERO_READS};
use crate::layout::{FIRST_STACK_SLOT, GENERATION_SHIFT, POISON_SLOT, SLOT_SHIFT};
use crate::layout::{access, label, misuse};

/// Distinct trips kept for one request. A request with more counts as over budget.
pub const TRIPS_MAX: usize = 1024;
/// A pointer that is this far from an ordinary object only has its slot by chance.
const STRAY_BYTES: u64 = 1 << 38;
/// A loop that strays this far is a runaway, and may be ended. A 16-bit length runs its course.
const FAR_BYTES: u64 = 1 << 16;

/// Where an access was made, and which site answers for it.
struct Culprit {
    site: u32,
    blamed: u32,
    reader: u32,
    write: bool,
}

impl Culprit {
    fn of(state: &State, flags: u32) -> Culprit {
        let site = Some(flags >> access::SITE_SHIFT).filter(|site| *site != 0).unwrap_or(state.at);
        let blamed = if flags & access::OBEDIENT != 0 { state.caller } else { site };
        let write = flags & access::WRITE != 0;
        Culprit { site, blamed, reader: blamed, write }
    }

    /// A caller that promised more of the request than there is answers for reads of that much.
    fn of_overrun(state: &State, label: u32, access: &Access) -> Culprit {
        let culprit = Culprit::of(state, access.flags);
        let promised = state.promised == u32::MAX || (access.offset as u64) < state.promised.into();
        match state.liar != 0 && promised && label & label::REQUEST != 0 && !culprit.write {
            true => Culprit { blamed: state.liar, ..culprit },
            false => culprit,
        }
    }

    fn trip(self, kind: Kind, label: u32) -> Trip {
        let Culprit { site, blamed, reader, write } = self;
        let place = Place { site, kind, write };
        Trip { place, label, blamed, reader, extent: 0, checks: 0, advances: 0 }
    }
}

/// What the `times`th read of a search finds.
fn made_up(access: &Access, times: u64) -> Filler {
    match access.flags & (access::WRITE | access::LOADS_POINTER) {
        0 => Filler::Bytes(times.saturating_sub(ZERO_READS) as u8),
        access::LOADS_POINTER if times <= ZERO_READS => Filler::Poison,
        _ => Filler::Zeros,
    }
}

#[derive(Default)]
pub struct Recorder {
    pub trips: Vec<Trip>,
    pub detour: Detour,
    request_bytes: u64,
    ignored: u64,
    index: BTreeMap<(Place, [u32; 3]), usize>,
    /// The offset of the latest overrun of each object: by a heap block's slot, or a variable's label.
    last_offsets: BTreeMap<Result<u64, u32>, i64>,
}

impl Recorder {
    pub fn new(request_bytes: usize, attempt: Attempt) -> Recorder {
        let request_bytes = request_bytes as u64;
        Recorder {
            detour: Detour::new(request_bytes, attempt),
            request_bytes,
            ..Recorder::default()
        }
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
        let slot = base >> SLOT_SHIFT;
        let object = memory.object(slot);
        let access = Access { offset: pointer.wrapping_sub(object.start) as i64, size, flags };
        let [dead, huge] = [label::DEAD, label::PARTIAL].map(|flag| object.label & flag != 0);
        let stale = base >> GENERATION_SHIFT != object.start >> GENERATION_SHIFT;
        let (kind, label) = match slot {
            POISON_SLOT if self.detour.poisoned => {
                memory.count(Counter::Strays);
                return self.ignore(memory, None, &access);
            }
            _ if object.start == 0 => (Kind::WildPointer, 0),
            // Generations only grow, so a pointer with a later one got it from a large index.
            FIRST_STACK_SLOT.. if dead || (stale && base < object.start) => {
                (Kind::StaleVariable, 0)
            }
            _ if dead => (Kind::UseAfterFree, object.label & !label::DEAD),
            _ if !huge && base.abs_diff(object.start) > STRAY_BYTES => (Kind::WildPointer, 0),
            // Inside a constant, only a write fails; natively that is a segmentation fault too.
            _ if access.reach(object.size).1 == 0 => (Kind::WildPointer, 0),
            _ => return self.overrun(memory, Some(base), object, access),
        };
        let spot = Region::find(memory, base, pointer).filter(|_| kind != Kind::WildPointer);
        let state = memory.state();
        let unseen = flags & access::EXEMPT != 0 || (state.unwatched && !access.writes());
        if unseen && kind != Kind::WildPointer {
            return self.ignore(memory, spot, &access);
        }
        let trip = self.note(Culprit::of(&state, flags), kind, label)?;
        if access.reach(object.size).1 > FAR_BYTES {
            memory.count(Counter::Strays);
        }
        self.detour.divert(memory, spot, &access, made_up(&access, self.trips[trip].checks))
    }

    /// An access left a live object: the one that `base` points to, or else a variable that it names.
    pub fn overrun(
        &mut self,
        memory: &mut Memory,
        base: Option<u64>,
        mut object: Object,
        access: Access,
    ) -> Result<u64, Stop> {
        let spot = Region::around(memory, &object, access.offset);
        if object.label & label::PARTIAL != 0 {
            let size = memory.true_size(&object);
            object = Object { size, label: object.label & !label::PARTIAL, ..object };
        }
        let (state, (kind, extent)) = (memory.state(), access.reach(object.size));
        if extent == 0 || (state.unwatched && !access.writes()) {
            self.detour.spend(1)?;
            return self.detour.divert(memory, spot, &access, Filler::Zeros);
        } else if access.escapes_sanitizer(object.size) {
            return self.ignore(memory, spot, &access);
        }

        let key = base.and_then(|base| memory.block(base >> SLOT_SHIFT)).ok_or(object.label);
        let trip =
            self.note(Culprit::of_overrun(&state, object.label, &access), kind, object.label)?;
        let last = self.last_offsets.insert(key, access.offset);
        let walks = last.is_some_and(|last| last.abs_diff(access.offset) == access.size);
        if self.last_offsets.len() > TRIPS_MAX {
            self.last_offsets.pop_first();
        }
        if self.detour.reads_back(&spot, &access) {
            self.trips[trip].extent = extent.max(self.trips[trip].extent);
            return self.detour.divert(memory, spot, &access, Filler::Zeros);
        }
        if extent > FAR_BYTES {
            memory.count(Counter::Strays);
        }
        let times = self.trips[trip].advance(extent, access.size, self.request_bytes);
        // A string that has gone on for one byte ends at the next.
        let filler = match made_up(&access, times) {
            Filler::Bytes(0) if times <= ZERO_READS && !walks => Filler::Guess,
            filler => filler,
        };
        self.detour.divert(memory, spot, &access, filler)
    }

    fn ignore(&mut self, memory: &mut Memory, spot: Spot, access: &Access) -> Result<u64, Stop> {
        self.detour.spend(1)?;
        self.ignored += 1;
        self.detour.divert(memory, spot, access, made_up(access, self.ignored))
    }

    pub fn misuse(&mut self, memory: &mut Memory, misuse: u32, subject: u64) -> Result<(), Stop> {
        let slot = subject >> SLOT_SHIFT;
        let object = memory.object(slot);
        let freed =
            object.label & label::DEAD != 0 && object.start == subject && slot < FIRST_STACK_SLOT;
        let (kind, label, site) = match misuse {
            misuse::STACK_OVERFLOW => (Kind::StackExhausted, subject as u32, subject as u32),
            misuse::OVERLAP => (Kind::Overlap, object.label, 0),
            misuse::DIVISION => (Kind::Division, 0, subject as u32),
            _ if slot == POISON_SLOT && self.detour.poisoned => return self.detour.spend(1),
            _ if freed => (Kind::DoubleFree, object.label & !label::DEAD, 0),
            _ => (Kind::BadFree, 0, 0),
        };
        let obedient = if kind == Kind::Division { 0 } else { access::OBEDIENT };
        let culprit = Culprit::of(&memory.state(), site << access::SITE_SHIFT | obedient);
        self.note(culprit, kind, label).map(drop)
    }

    fn note(&mut self, culprit: Culprit, kind: Kind, label: u32) -> Result<usize, Stop> {
        self.detour.spend(1)?;
        let new = culprit.trip(kind, label);
        let key = (new.place, [label, new.blamed, new.reader]);
        let index = *self.index.entry(key).or_insert(self.trips.len());
        if index == TRIPS_MAX {
            return Err(Stop::Exhausted);
        }
        if index == self.trips.len() {
            self.trips.push(new);
        }
        self.trips[index].checks += 1;
        Ok(index)
    }
}
