//! Classifies each failed check, records it as a violation, and chooses the value with which the
//! program continues.

use std::collections::BTreeMap;

use super::access::Access;
use super::failure_oblivious::{Attempt, FailureOblivious, Location, Manufactured};
use super::memory::{Counter, Memory, Object, State};
use super::region::Region;
use super::violation::{Kind, Place, Stop, Violation};
use crate::layout::{FIRST_STACK_SLOT, GENERATION_SHIFT, MANUFACTURED_SLOT, SLOT_SHIFT};
use crate::layout::{access, label, misuse};
use crate::limits::{RUNAWAY_DISTANCE_BYTES, VIOLATIONS_MAX, WILD_DISTANCE_BYTES, ZERO_READS};

/// Describes an access with these flags as a violation, attributed to the function that made the
/// access or, if that is a helper, to its caller.
fn attribute(state: &State, flags: u32, kind: Kind, label: u32) -> Violation {
    let own_site = flags >> access::SITE_SHIFT;
    let site = if own_site != 0 { own_site } else { state.call_site };
    let accessor = if flags & access::IN_HELPER != 0 { state.responsible_site } else { site };
    let place = Place { site, kind, write: flags & access::WRITE != 0 };
    let (responsible, is_call) = (accessor, flags & access::CALL != 0);
    let (extent, checks, advances, first) = Default::default();
    Violation { place, label, responsible, accessor, is_call, extent, checks, advances, first }
}

/// Like [`attribute`], for an overrun. If a caller or a field declared a bound beyond the end of
/// the request, a read within that bound is attributed to it.
fn attribute_overrun(state: &State, access: &Access, kind: Kind, label: u32) -> Violation {
    let mut violation = attribute(state, access.flags, kind, label);
    let end = state.bad_bound_end;
    let within_bound = end == u32::MAX || (access.offset as u64) < end.into();
    if state.bad_bound_site != 0 && within_bound && violation.reads_request() {
        violation.responsible = state.bad_bound_site;
    }
    violation
}

/// Chooses the value for the `times`th invalid read of a search. See [`ZERO_READS`].
fn manufacture(access: &Access, times: u64) -> Manufactured {
    match access.flags & (access::WRITE | access::LOADS_POINTER) {
        0 | access::UPDATE => Manufactured::Bytes(times.saturating_sub(ZERO_READS) as u8),
        access::LOADS_POINTER if times <= ZERO_READS => Manufactured::Pointer,
        access::LOADS_POINTER => Manufactured::Filler,
        _ => Manufactured::Zeros,
    }
}

#[derive(Default)]
pub struct Recorder {
    pub violations: Vec<Violation>,
    pub oblivious: FailureOblivious,
    request_bytes: u64,
    ignored: u64,
    index: BTreeMap<(Place, [u32; 3]), usize>,
    /// The offset of the latest overrun of each object. A heap block is keyed by its slot (`Ok`),
    /// and a variable by its label (`Err`).
    last_offsets: BTreeMap<Result<u64, u32>, i64>,
}

impl Recorder {
    pub fn new(request_bytes: usize, attempt: Attempt) -> Recorder {
        let request_bytes = request_bytes as u64;
        Recorder {
            oblivious: FailureOblivious::new(request_bytes, attempt),
            request_bytes,
            ..Recorder::default()
        }
    }

    /// Handles an access through a pointer that failed its check. Returns the address to use
    /// instead.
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
        let [dead, huge] = [label::DEAD, label::HUGE_BLOCK].map(|flag| object.label & flag != 0);
        let stale = base >> GENERATION_SHIFT != object.start >> GENERATION_SHIFT;
        let (kind, label) = match slot {
            MANUFACTURED_SLOT if self.oblivious.made_pointer => {
                memory.count(Counter::Runaways);
                return self.ignore(memory, None, &access);
            }
            _ if object.start == 0 => (Kind::WildPointer, 0),
            // Generations only increase, so a pointer with a later generation than its slot's is
            // not stale. A large index changed it.
            FIRST_STACK_SLOT.. if dead || (stale && base < object.start) => {
                (Kind::StaleVariable, 0)
            }
            _ if dead => (Kind::UseAfterFree, object.label & !label::DEAD),
            _ if !huge && base.abs_diff(object.start) > WILD_DISTANCE_BYTES => {
                (Kind::WildPointer, 0)
            }
            // An access inside its object fails only if it writes to a constant. Natively that is a
            // segmentation fault too.
            _ if access.reach(object.size).1 == 0 => (Kind::WildPointer, 0),
            _ => return self.overrun(memory, Some(base), object, access),
        };
        let location = Region::find(memory, base, pointer).filter(|_| kind != Kind::WildPointer);
        let state = memory.state();
        let unseen = flags & access::EXEMPT != 0 || (state.suppressed && !access.writes());
        if unseen && kind != Kind::WildPointer {
            return self.ignore(memory, location, &access);
        }
        let index = self.note(&state, attribute(&state, flags, kind, label))?;
        if access.reach(object.size).1 > RUNAWAY_DISTANCE_BYTES {
            memory.count(Counter::Runaways);
        }
        let value = manufacture(&access, self.violations[index].checks);
        self.oblivious.redirect(memory, location, &access, value)
    }

    /// Handles an access outside a live object, which is either what `base` points to or a variable
    /// that the access names. Returns the address to use instead.
    pub fn overrun(
        &mut self,
        memory: &mut Memory,
        base: Option<u64>,
        mut object: Object,
        access: Access,
    ) -> Result<u64, Stop> {
        let location = Region::around(memory, &object, access.offset);
        if object.label & label::HUGE_BLOCK != 0 {
            let size = memory.true_size(&object);
            object = Object { size, label: object.label & !label::HUGE_BLOCK, ..object };
        }
        let (state, (kind, extent)) = (memory.state(), access.reach(object.size));
        if extent == 0 || (state.suppressed && !access.writes()) {
            self.oblivious.spend(1)?;
            let value = if extent == 0 { Manufactured::Zeros } else { Manufactured::Filler };
            return self.oblivious.redirect(memory, location, &access, value);
        } else if access.escapes_sanitizer(object.size) {
            return self.ignore(memory, location, &access);
        }

        let key = base.and_then(|base| memory.block(base >> SLOT_SHIFT)).ok_or(object.label);
        let index = self.note(&state, attribute_overrun(&state, &access, kind, object.label))?;
        if kind == Kind::Underrun && access.beyond(object.size) > 0 {
            let after =
                self.note(&state, attribute_overrun(&state, &access, Kind::Overrun, object.label))?;
            let after = &mut self.violations[after].extent;
            *after = access.beyond(object.size).max(*after);
        }
        let last = self.last_offsets.insert(key, access.offset);
        let walks = last.is_some_and(|last| last.abs_diff(access.offset) == access.size);
        if self.last_offsets.len() > VIOLATIONS_MAX {
            self.last_offsets.pop_first();
        }
        if self.oblivious.reads_back(&location, &access) {
            self.violations[index].extent = extent.max(self.violations[index].extent);
            return self.oblivious.redirect(memory, location, &access, Manufactured::Zeros);
        }
        if extent > RUNAWAY_DISTANCE_BYTES {
            memory.count(Counter::Runaways);
        }
        let times = self.violations[index].advance(extent, access.size, self.request_bytes);
        // A read that is next to the previous one always gets 0. If the guess has extended a string
        // by one byte, the string then ends at the next.
        let manufactured = match manufacture(&access, times) {
            Manufactured::Bytes(0) if times <= ZERO_READS && !walks => Manufactured::Guess,
            manufactured => manufactured,
        };
        self.oblivious.redirect(memory, location, &access, manufactured)
    }

    fn ignore(
        &mut self,
        memory: &mut Memory,
        location: Location,
        access: &Access,
    ) -> Result<u64, Stop> {
        self.oblivious.spend(1)?;
        self.ignored += 1;
        self.oblivious.redirect(memory, location, access, manufacture(access, self.ignored))
    }

    pub fn misuse(&mut self, memory: &mut Memory, misuse: u32, subject: u64) -> Result<(), Stop> {
        let slot = subject >> SLOT_SHIFT;
        let object = memory.object(slot);
        let freed =
            object.label & label::DEAD != 0 && object.start == subject && slot < FIRST_STACK_SLOT;
        let (kind, label, site) = match misuse {
            misuse::STACK_OVERFLOW => {
                (Kind::StackExhausted, subject as u32, (subject >> 32) as u32)
            }
            misuse::OVERLAP => (Kind::Overlap, object.label, 0),
            misuse::DIVISION => (Kind::Division, 0, subject as u32),
            _ if slot == MANUFACTURED_SLOT && self.oblivious.made_pointer => {
                return self.oblivious.spend(1);
            }
            _ if freed => (Kind::DoubleFree, object.label & !label::DEAD, 0),
            _ => (Kind::BadFree, 0, 0),
        };
        let in_helper = if kind == Kind::Division { 0 } else { access::IN_HELPER };
        let flags = site << access::SITE_SHIFT | in_helper;
        let state = memory.state();
        self.note(&state, attribute(&state, flags, kind, label)).map(drop)
    }

    /// Counts a failed check, and returns the index of its violation in `violations`.
    fn note(&mut self, state: &State, new: Violation) -> Result<usize, Stop> {
        if new.place.kind.signal().is_some_and(|it| state.recoverable_signals >> it & 1 != 0) {
            return Err(Stop::Handled);
        }
        self.oblivious.spend(1)?;
        let key = (new.place, [new.label, new.responsible, new.accessor]);
        let index = *self.index.entry(key).or_insert(self.violations.len());
        if index == VIOLATIONS_MAX {
            return Err(Stop::Exhausted);
        }
        if index == self.violations.len() {
            self.violations.push(Violation { first: self.oblivious.progress(state), ..new });
        }
        self.violations[index].checks += 1;
        Ok(index)
    }
}
