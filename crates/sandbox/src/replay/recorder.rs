//! Notes each failed check, and lets the program carry on unharmed: a bad write goes elsewhere, and a
//! bad read gets that or a made-up value. That is why one fault seldom hides another.

use std::collections::BTreeMap;

use super::access::{Access, Cells, ZERO_READS};
use super::annex::Annex;
use super::clues::Clues;
use super::memory::{Counter, Memory, Object, State};
use super::trip::{Kind, Place, Stop, Trip};
use crate::layout::{FIRST_STACK_SLOT, GENERATION_SHIFT, POISON_SLOT, SCRATCH, SLOT_SHIFT};
use crate::layout::{access, label, misuse};

/// Distinct trips kept for one request. A request with more counts as over budget.
pub const TRIPS_MAX: usize = 1024;
/// Failed checks allowed for any request: enough for a 16-bit length to run its course four times.
const FAULTS_MIN: u64 = 1 << 18;
/// No 32-bit index takes a pointer this far. One that is farther only has its slot by chance.
const STRAY_BYTES: u64 = 1 << 38;
/// An access this far outside its object is no harmless slip, and may be part of a runaway loop.
const FAR_BYTES: u64 = 1024;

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
        let promised = state.liar != 0 && (0..state.promised.into()).contains(&access.offset);
        match promised && label & label::REQUEST != 0 && !culprit.write {
            true => Culprit { blamed: state.liar, ..culprit },
            false => culprit,
        }
    }
}

/// The latest fault on an object.
struct Wound {
    /// As it was at the first, even if an allocator's wrapper has renamed the block since.
    label: u32,
    trip: usize,
    offset: i64,
    annex: Option<Annex>,
}

impl Wound {
    /// A heap block's slot, or else a variable's label.
    fn key(memory: &Memory, base: Option<u64>, object: &Object) -> Result<u64, u32> {
        base.and_then(|base| memory.block(base >> SLOT_SHIFT)).ok_or(object.label)
    }
}

#[derive(Default)]
pub struct Recorder {
    pub trips: Vec<Trip>,
    /// What a stray read gets, and whether one has.
    guess: u8,
    pub guessed: bool,
    request_bytes: u64,
    faults_left: u64,
    ignored: u64,
    index: BTreeMap<(Place, [u32; 3], Clues), usize>,
    wounds: BTreeMap<Result<u64, u32>, Wound>,
    /// The annexes of wounds that were forgotten to make room.
    spare: Vec<Annex>,
    /// Pointers that an overflow inside a struct has spoiled, each with that struct's label.
    spoiled: BTreeMap<u64, u32>,
    /// By label, a trip that wrote to a freed block. Its successor lacks those bytes, and may be over-read.
    lost_writes: BTreeMap<u32, usize>,
    /// By slot, the first misuse of a freed block. Using it and freeing it again are one bug.
    dangling: BTreeMap<u64, usize>,
    cells: Cells,
}

impl Recorder {
    pub fn new(request_bytes: usize, guess: u8) -> Recorder {
        let request_bytes = request_bytes as u64;
        Recorder {
            guess,
            request_bytes,
            faults_left: FAULTS_MIN + 16 * request_bytes,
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
            _ => return self.overrun(memory, Some(base), object, access),
        };
        if flags & access::EXEMPT != 0 && kind != Kind::WildPointer {
            return self.ignore(memory, &access);
        }
        let trip = self.note_pointer(Culprit::of(&memory.state(), flags), kind, label, slot)?;
        if access.reach(object.size).1 > FAR_BYTES {
            memory.count(Counter::Strays);
        }
        if kind == Kind::UseAfterFree && flags & access::WRITE != 0 {
            self.lost_writes.insert(label & label::SITE_MASK, trip);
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

    /// An access left a live object: the one that `base` points to, or else a variable that it names.
    pub fn overrun(
        &mut self,
        memory: &mut Memory,
        base: Option<u64>,
        mut object: Object,
        access: Access,
    ) -> Result<u64, Stop> {
        if object.label & label::PARTIAL != 0 {
            let size = memory.true_size(&object);
            if access.reach(size).1 == 0 {
                self.spend()?;
                return self.cells.lend(memory, &object, &access);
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
            self.wound(memory, base, &object, &access)?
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
            // The rest may be the start of an overflow, which is being read back a word at a time.
            let wound = self.wounds.get(&Wound::key(memory, base, &object));
            if let Some((rest, size)) = wound.and_then(|it| it.annex.as_ref()?.part(0, extent)) {
                let rest = rest as usize..(rest + size.min(extent)) as usize;
                memory.bytes.copy_within(rest, SCRATCH.start + inside);
            }
        }
        Ok(scratch)
    }

    /// Notes an overrun, and finds where it is to be made instead.
    fn wound(
        &mut self,
        memory: &mut Memory,
        base: Option<u64>,
        object: &Object,
        access: &Access,
    ) -> Result<u64, Stop> {
        let (state, (kind, extent)) = (memory.state(), access.reach(object.size));
        let key = Wound::key(memory, base, object);
        let clues = base.map(|base| Clues::find(memory, base, object, access)).unwrap_or_default();
        let culprit = Culprit::of_overrun(&state, object.label, access, clues);
        let write = culprit.write;
        let beyond = access.beyond(object.size).filter(|_| access.flags & access::RANGE == 0);
        let place = |annex: &Annex| annex.part(beyond?, access.size).filter(|p| p.1 >= access.size);

        let wound = self.wounds.get(&key);
        let annex = wound.and_then(|wound| wound.annex.as_ref()).filter(|_| !write);
        if let Some(annex) = annex.filter(|_| state.unwatched && kind == Kind::Overrun) {
            let kept = place(annex);
            return self.ignore(memory, access).map(|scratch| kept.map_or(scratch, |part| part.0));
        }
        let lost = self.lost_writes.get(&(object.label & label::SITE_MASK)).filter(|_| !write);
        let reads_back = annex.filter(|annex| place(annex).is_some()).map(|annex| annex.writer);
        let follows = wound.filter(|wound| self.continues(wound, access, object));
        let follows = follows.map(|wound| wound.trip).or(reads_back).or(lost.copied());
        let first = wound.is_none();
        let walks = wound.is_some_and(|wound| wound.offset.abs_diff(access.offset) == access.size);
        let trip = self.note(culprit, kind, object.label, follows)?;
        self.trips[trip].first |= first;
        let times = self.trips[trip].advance(extent, access.size, self.request_bytes);

        let full = self.wounds.len() == TRIPS_MAX && !self.wounds.contains_key(&key);
        self.spare.extend(full.then(|| self.wounds.pop_first()?.1.annex).flatten());
        let fresh = Wound { label: object.label, trip, offset: 0, annex: None };
        let wound = self.wounds.entry(key).or_insert(fresh);
        (wound.trip, wound.offset) = (trip, access.offset);
        if write && wound.annex.is_none() {
            wound.annex = Some(Annex::new(self.spare.pop(), &mut self.cells, memory, trip)?);
        }
        if let (Some(annex), Some(beyond), true) = (&mut wound.annex, beyond, write) {
            annex.write(&mut self.cells, memory, beyond, access.size)?;
        }
        if let Some((address, _)) = wound.annex.as_ref().and_then(place) {
            return Ok(address);
        }
        let scratch = access.divert(memory, times)?;
        // A string that has gone on for one byte ends at the next.
        if access.reads_a_number() && times <= ZERO_READS && !walks {
            self.guessed = true;
            memory.bytes[SCRATCH.start] = self.guess;
        }
        Ok(scratch)
    }

    /// For the C library, which moves ranges by itself: the address and size of what has overflowed
    /// from `pointer` on, once `writing` more is put there.
    pub fn annex(
        &mut self,
        memory: &mut Memory,
        pointer: u64,
        writing: u64,
    ) -> Result<Option<(u64, u64)>, Stop> {
        let (slot, object) = (pointer >> SLOT_SHIFT, memory.object(pointer >> SLOT_SHIFT));
        let beyond = pointer.checked_sub(object.start.saturating_add(object.size));
        let beyond = beyond.filter(|_| object.label & (label::DEAD | label::PARTIAL) == 0);
        let wound = self.wounds.get_mut(&memory.block(slot).ok_or(object.label));
        let Some((annex, beyond)) = wound.and_then(|wound| wound.annex.as_mut()).zip(beyond) else {
            return Ok(None);
        };
        if writing == 0 {
            return Ok(annex.rest(beyond));
        }
        annex.write(&mut self.cells, memory, beyond, writing)?;
        Ok(annex.part(beyond, writing))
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
            misuse::DIVISION => (Kind::Division, 0, subject as u32),
            _ if slot == POISON_SLOT => return self.spend(),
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
        (written && access.flags & access::WRITE == 0)
            || (access.offset > object.size as i64 && access.offset.abs_diff(wound.offset) <= 8)
            || wound.label != object.label
    }

    fn spend(&mut self) -> Result<(), Stop> {
        self.faults_left = self.faults_left.checked_sub(1).ok_or(Stop::Exhausted)?;
        Ok(())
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
        self.spend()?;
        let Culprit { site, blamed, reader, write, clues } = culprit;
        let place = Place { site, kind, write };
        let index =
            *self.index.entry((place, [label, blamed, reader], clues)).or_insert(self.trips.len());
        if index == TRIPS_MAX {
            return Err(Stop::Exhausted);
        }
        if index == self.trips.len() {
            self.trips.push(Trip {
                place,
                label,
                blamed,
                reader,
                clues,
                first: false,
                extent: 0,
                follows,
                checks: 0,
                advances: 0,
            });
        }
        let trip = &mut self.trips[index];
        trip.follows = follows.and(trip.follows);
        trip.checks += 1;
        Ok(index)
    }
}
