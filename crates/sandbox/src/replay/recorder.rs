//! Notes each failed check, and sends its access on a detour. That is why one fault seldom hides another.

use std::collections::BTreeMap;

use super::access::Access;
use super::detour::{Attempt, Detour, Filler, Spot};
use super::memory::{Counter, Memory, Object, State};
use super::region::Region;
use super::trip::{Clues, Kind, Place, Spill, Stop, Trip, ZERO_READS};
use crate::layout::{FIRST_STACK_SLOT, GENERATION_SHIFT, POISON_SLOT, SLOT_SHIFT};
use crate::layout::{access, label, misuse};

/// Distinct trips kept for one request. A request with more counts as over budget.
pub const TRIPS_MAX: usize = 1024;
/// A pointer that is this far from an ordinary object only has its slot by chance.
const STRAY_BYTES: u64 = 1 << 38;
/// A loop that strays this far is a runaway, and may be ended. A 16-bit length runs its course.
const FAR_BYTES: u64 = 1 << 16;
/// How far a spoiled pointer may have been stepped.
const STEPPED_BYTES: u64 = 1024;

/// Where an access was made, and which site answers for it.
struct Culprit {
    site: u32,
    blamed: u32,
    reader: u32,
    write: bool,
    clues: Clues,
}

impl Culprit {
    fn of(state: &State, flags: u32) -> Culprit {
        let site = Some(flags >> access::SITE_SHIFT).filter(|site| *site != 0).unwrap_or(state.at);
        let blamed = if flags & access::OBEDIENT != 0 { state.caller } else { site };
        let write = flags & access::WRITE != 0;
        Culprit { site, blamed, reader: blamed, write, clues: Clues::default() }
    }

    /// A caller that promised more of the request than there is answers for reads of that much.
    fn of_overrun(state: &State, label: u32, access: &Access, clues: Clues) -> Culprit {
        let culprit = Culprit { clues, ..Culprit::of(state, access.flags) };
        let promised = state.promised == u32::MAX || (access.offset as u64) < state.promised.into();
        match state.liar != 0 && promised && label & label::REQUEST != 0 && !culprit.write {
            true => Culprit { blamed: state.liar, ..culprit },
            false => culprit,
        }
    }

    fn trip(self, kind: Kind, label: u32) -> Trip {
        let Culprit { site, blamed, reader, write, clues } = self;
        let place = Place { site, kind, write };
        let (first, extent, follows, checks, advances) = Default::default();
        Trip { place, label, blamed, reader, clues, first, extent, follows, checks, advances }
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

/// The latest fault on an object.
struct Wound {
    /// As it was at the first, even if an allocator's wrapper has renamed the block since.
    label: u32,
    trip: usize,
    offset: i64,
    /// The first trip that wrote outside it.
    writer: Option<usize>,
}

#[derive(Default)]
pub struct Recorder {
    pub trips: Vec<Trip>,
    /// The runtime tells of no more than 1,024.
    pub spills: Vec<Spill>,
    pub detour: Detour,
    request_bytes: u64,
    ignored: u64,
    index: BTreeMap<(Place, [u32; 3], Clues), usize>,
    /// By a heap block's slot, or else a variable's label.
    wounds: BTreeMap<Result<u64, u32>, Wound>,
    /// Pointers that an overflow inside a struct has spoiled, each with that struct's label.
    spoiled: BTreeMap<u64, u32>,
    /// The last struct in which one may have been spoiled with zeros.
    nulled: u32,
    /// By label, a trip that wrote to a freed block. Its successor lacks those bytes, and may be over-read.
    lost_writes: BTreeMap<u32, usize>,
    /// By slot, the first misuse of a freed block. Using it and freeing it again are one bug.
    dangling: BTreeMap<u64, usize>,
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
            _ if let Some(label) = self.spoiler(base) => (Kind::WildPointer, label),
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
        let lookalike = match kind {
            Kind::StaleVariable if !dead => object.label,
            Kind::WildPointer if base < STEPPED_BYTES => self.nulled,
            _ => 0,
        };
        let clues = Clues { lookalike, ..Clues::default() };
        let culprit = Culprit { clues, ..Culprit::of(&state, flags) };
        let trip = self.note_pointer(culprit, kind, label, slot)?;
        if access.reach(object.size).1 > FAR_BYTES {
            memory.count(Counter::Strays);
        }
        if kind == Kind::UseAfterFree && access.writes() {
            self.lost_writes.insert(label & label::SITE_MASK, trip);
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
        let clues = base.map(|base| Clues::find(memory, base, &object, &access));
        let culprit = Culprit::of_overrun(&state, object.label, &access, clues.unwrap_or_default());
        let (wound, write) = (self.wounds.get(&key), access.writes());
        let writer = wound.and_then(|wound| wound.writer);
        let reads_back = writer.filter(|_| self.detour.reads_back(&spot, &access));
        let lost = self.lost_writes.get(&(object.label & label::SITE_MASK)).filter(|_| !write);
        let follows = wound.filter(|wound| self.continues(wound, &access, &object));
        let follows = follows.map(|wound| wound.trip).or(reads_back).or(lost.copied());
        let first = wound.is_none();
        let walks = wound.is_some_and(|wound| wound.offset.abs_diff(access.offset) == access.size);
        let trip = self.note(culprit, kind, object.label, follows)?;
        self.trips[trip].first |= first;
        self.wound(key, object.label, trip, &access);

        if reads_back.is_some() {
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

    fn wound(&mut self, key: Result<u64, u32>, label: u32, trip: usize, access: &Access) {
        if self.wounds.len() == TRIPS_MAX && !self.wounds.contains_key(&key) {
            self.wounds.pop_first();
        }
        let wound =
            self.wounds.entry(key).or_insert(Wound { label, trip, offset: 0, writer: None });
        (wound.trip, wound.offset) = (trip, access.offset);
        wound.writer = wound.writer.or(access.writes().then_some(trip));
    }

    pub fn spoiled(&mut self, pointer: u64, label: u32) {
        if pointer == 0 {
            self.nulled = label & label::SITE_MASK;
            return;
        }
        if self.spoiled.len() == TRIPS_MAX {
            self.spoiled.pop_last();
        }
        self.spoiled.insert(pointer, label & label::SITE_MASK);
    }

    pub fn spilled(&mut self, state: &State, label: u32, flags: u32) {
        let trip = Culprit::of(state, flags).trip(Kind::Overrun, label & !label::PARTIAL);
        self.spills.push(Spill { trip, after: self.trips.len() });
    }

    /// The struct in which this pointer was spoiled, if it was. It may have been stepped since.
    fn spoiler(&self, pointer: u64) -> Option<u32> {
        let near = self.spoiled.range(pointer.saturating_sub(STEPPED_BYTES)..=pointer);
        near.map(|(_, label)| *label).next_back()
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
            _ if let Some(label) = self.spoiler(subject) => (Kind::WildPointer, label, 0),
            _ if freed => (Kind::DoubleFree, object.label & !label::DEAD, 0),
            _ => (Kind::BadFree, 0, 0),
        };
        let obedient = if kind == Kind::Division { 0 } else { access::OBEDIENT };
        let culprit = Culprit::of(&memory.state(), site << access::SITE_SHIFT | obedient);
        self.note_pointer(culprit, kind, label, slot).map(drop)
    }

    /// Whether an access just takes up a cursor that is already past the end, reads what an
    /// overrunning write left behind, or overruns a block that its wrapper overran first. A bug of
    /// its own would start from the edge, or elsewhere.
    fn continues(&self, wound: &Wound, access: &Access, object: &Object) -> bool {
        let written = self.trips[wound.trip].place.write && wound.label & label::SITE_MASK != 0;
        (written && !access.writes())
            || (access.offset > object.size as i64 && access.offset.abs_diff(wound.offset) <= 8)
            || wound.label != object.label
    }

    fn note_pointer(
        &mut self,
        culprit: Culprit,
        kind: Kind,
        label: u32,
        slot: u64,
    ) -> Result<usize, Stop> {
        let freed = matches!(kind, Kind::UseAfterFree | Kind::DoubleFree);
        let follows = self.dangling.get(&slot).copied().filter(|_| freed);
        let trip = self.note(culprit, kind, label, follows)?;
        if freed && self.dangling.len() < TRIPS_MAX {
            self.dangling.entry(slot).or_insert(trip);
        }
        Ok(trip)
    }

    fn note(
        &mut self,
        culprit: Culprit,
        kind: Kind,
        label: u32,
        follows: Option<usize>,
    ) -> Result<usize, Stop> {
        self.detour.spend(1)?;
        let new = Trip { follows, ..culprit.trip(kind, label) };
        let key = (new.place, [label, new.blamed, new.reader], new.clues);
        let index = *self.index.entry(key).or_insert(self.trips.len());
        if index == TRIPS_MAX {
            return Err(Stop::Exhausted);
        }
        if index == self.trips.len() {
            self.trips.push(new);
        }
        let trip = &mut self.trips[index];
        trip.follows = follows.and(trip.follows);
        trip.checks += 1;
        Ok(index)
    }
}
