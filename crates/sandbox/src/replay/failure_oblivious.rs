//! Lets the program continue safely after an access has failed its check, so that one fault does
//! not hide the next. An invalid write harms nothing, and an invalid read gets a manufactured
//! value. See Rinard et al., "Enhancing Server Availability and Security Through Failure-Oblivious
//! Computing", OSDI 2004.
//!
//! A load or a store is redirected to scratch memory, which the host fills from the out-of-bounds
//! store beforehand and copies back afterwards. The host itself copies and fills ranges for the C
//! library.

use super::access::Access;
use super::memory::{Counter, Memory, State};
use super::out_of_bounds::OutOfBoundsStore;
use super::region::{Owner, Region};
use super::shadow::{Shadow, require_known};
use super::violation::{Progress, Stop};
use crate::layout::{self, MANUFACTURED_SLOT, SCRATCH, access};
use crate::limits::{
    BRIEF_CHECKS, FAILED_CHECKS_MIN, FAILED_CHECKS_PER_BYTE, LONG_OVERFLOW_STORED_BYTES,
    OUT_OF_BOUNDS_BYTES_MAX, OVERFLOW_BYTES_MAX,
};

/// Redirected loads use this much of the scratch memory as a ring, because the optimizer may delay
/// a load until after the next check. Stores use the upper half.
const RING_BYTES: usize = 4096;
const STORES: usize = SCRATCH.end / 2;
/// A range is moved this many bytes at a time. Each piece, and each page of the out-of-bounds store
/// that it touches, counts as a failed check.
const PIECE_BYTES: usize = 1024;

/// The object that an access refers to and the offset in it, or `None` for a wild pointer.
pub type Location = Option<(Region, i64)>;

/// Which replay of a request this is. An out-of-bounds load gets 0 in the first, and 1 in the second,
/// which has the failed checks that the first left over.
#[derive(Clone, Copy)]
pub enum Attempt {
    First,
    /// The same as the first attempt, but it ends after [`BRIEF_CHECKS`] failed checks.
    Brief,
    Second {
        checks_left: u64,
    },
    /// Every byte outside an object is `filler`, for the C library too. So is every byte of a freed one,
    /// since a server may have reused it.
    Probe {
        filler: u8,
        checks_left: u64,
    },
}

/// The value that is manufactured for a load of bytes that were never written.
#[derive(Clone, Copy)]
pub enum Manufactured {
    Zeros,
    /// 0, 1 or the filler, according to the [`Attempt`].
    Guess,
    /// Zeros, or the filler of an [`Attempt::Probe`].
    Filler,
    /// This value in every byte, with the filler's bits inverted.
    Bytes(u8),
    /// A pointer with [`MANUFACTURED_SLOT`], whose use does not count as a second bug.
    Pointer,
}

#[derive(Default)]
pub struct FailureOblivious {
    out_of_bounds: OutOfBoundsStore,
    pub checks_left: u64,
    failed_checks: u64,
    /// See [`Progress::unknown_bytes`].
    unknown_bytes: u8,
    has_read_freed: bool,
    has_reread: bool,
    last_unknown: Option<(Owner, i64)>,
    guess: u8,
    /// The value of the other bytes outside an object that were never written.
    filler: u8,
    fills_freed: bool,
    pub guessed: bool,
    /// Whether any load has been given a manufactured pointer. Until then, a pointer with that slot
    /// is a forgery.
    pub made_pointer: bool,
    next_load: usize,
    /// The bytes of the latest load or store.
    buffer: Vec<u8>,
    /// The location of the store that the program is now making in the scratch memory.
    store: Location,
    /// Only a taint run has a shadow.
    pub shadow: Option<Shadow>,
}

impl FailureOblivious {
    pub fn new(request_bytes: u64, attempt: Attempt) -> FailureOblivious {
        let (checks_left, guess, filler) = match attempt {
            Attempt::First => (FAILED_CHECKS_MIN + FAILED_CHECKS_PER_BYTE * request_bytes, 0, 0),
            Attempt::Brief => (BRIEF_CHECKS, 0, 0),
            Attempt::Second { checks_left } => (checks_left, 1, 0),
            Attempt::Probe { filler, checks_left } => (checks_left, filler, filler),
        };
        let fills_freed = matches!(attempt, Attempt::Probe { .. });
        FailureOblivious { checks_left, guess, filler, fills_freed, ..FailureOblivious::default() }
    }

    pub fn spend(&mut self, checks: u64) -> Result<(), Stop> {
        self.failed_checks += checks;
        self.checks_left = self.checks_left.saturating_sub(checks);
        if self.checks_left == 0 { Err(Stop::Exhausted) } else { Ok(()) }
    }

    pub fn progress(&self, state: &State) -> Progress {
        let Self { failed_checks, unknown_bytes, has_read_freed, has_reread, .. } = *self;
        Progress { trace: state.trace, failed_checks, unknown_bytes, has_read_freed, has_reread }
    }

    /// Counts the bytes of a read that are outside their object, and were never written.
    fn count_unknown(&mut self, location: &Location, size: i64) {
        let Some((region, offset)) = location else { return self.unknown_bytes = 2 };
        self.has_read_freed |= !region.forbidden.is_empty();
        let sides = [*offset..(offset + size).min(0), region.size.max(*offset)..offset + size];
        for side in sides.into_iter().filter(|side| !side.is_empty()) {
            if self.unknown_bytes == 2 {
                continue;
            }
            for at in self.out_of_bounds.unwritten(region, side).take(2) {
                if self.last_unknown.replace((region.owner, at)) != Some((region.owner, at)) {
                    self.unknown_bytes = (self.unknown_bytes + 1).min(2);
                } else {
                    self.has_reread = true;
                }
            }
        }
    }

    /// Returns an object as this attempt reads it.
    fn readable(&self, region: &Region) -> Region {
        let forbidden = if self.fills_freed { 0..0 } else { region.forbidden.clone() };
        Region { forbidden, ..region.clone() }
    }

    pub fn has_evicted(&self) -> bool {
        self.out_of_bounds.has_evicted
    }

    pub fn holds_a_huge_block(&self) -> bool {
        self.out_of_bounds.holds_a_huge_block()
    }

    /// Returns whether this is a load that only reads back what was written outside the object
    /// earlier.
    pub fn reads_back(&self, location: &Location, access: &Access) -> bool {
        let is_load = access.flags & (access::WRITE | access::RANGE) == 0;
        let location = location.as_ref().filter(|_| is_load && access.size <= STORES as u64);
        location.is_some_and(|(region, offset)| {
            self.out_of_bounds.holds(region, *offset, access.size as i64)
        })
    }

    /// Prepares the scratch memory for a load or a store, and returns the address at which to make
    /// it.
    pub fn redirect(
        &mut self,
        memory: &mut Memory,
        location: Location,
        access: &Access,
        manufactured: Manufactured,
    ) -> Result<u64, Stop> {
        let (size, stores) = (access.size as usize, access.writes());
        memory.count(Counter::Redirects);
        if access.flags & access::RANGE != 0 {
            return Ok(0);
        } else if size > STORES - SCRATCH.start - RING_BYTES {
            return Err(Stop::Exhausted);
        }
        let start = if stores { STORES } else { SCRATCH.start + self.next_load };
        if !matches!(manufactured, Manufactured::Zeros) {
            self.count_unknown(&location, size as i64);
        }
        // These values are not the filler, so a probe with each filler would not try all that a byte can be.
        if matches!(manufactured, Manufactured::Bytes(1..) | Manufactured::Pointer)
            && self.unknown_bytes == 1
        {
            self.unknown_bytes = 2;
        }
        let readable = location.as_ref().map(|(region, offset)| (self.readable(region), *offset));
        let bytes = &mut self.buffer;
        bytes.clear();
        let byte = match manufactured {
            Manufactured::Guess | Manufactured::Filler => self.filler,
            Manufactured::Bytes(byte) => byte ^ self.filler,
            Manufactured::Zeros | Manufactured::Pointer => 0,
        };
        bytes.resize(size, byte);
        match (manufactured, bytes.first_chunk_mut()) {
            // Some probes leave the pointer null, as it may be on a server.
            (Manufactured::Pointer, Some(pointer)) if self.filler.is_multiple_of(2) => {
                (*pointer, self.made_pointer) =
                    (layout::tag(MANUFACTURED_SLOT).to_le_bytes(), true);
            }
            (Manufactured::Guess, _) if size > 0 => (bytes[0], self.guessed) = (self.guess, true),
            _ => {}
        }
        // The stored bytes are loaded for a write too, because an atomic update reads first.
        if let Some((region, offset)) = &readable {
            self.out_of_bounds.read(memory, region, *offset, bytes);
        }
        memory.bytes[start..start + size].copy_from_slice(bytes);
        if let Some(shadow) = &mut self.shadow {
            let taint = shadow.of(&self.out_of_bounds, &readable, size);
            shadow.bytes[start..start + size].copy_from_slice(&taint);
        }
        match stores {
            true => self.store = location,
            false => self.next_load = (self.next_load + size) % RING_BYTES,
        }
        Ok(start as u64)
    }

    /// Moves the bytes of the latest redirected store from the scratch memory into the
    /// out-of-bounds store.
    pub fn commit_store(&mut self, memory: &mut Memory) -> Result<(), Stop> {
        let Some((region, offset)) = self.store.take() else { return Ok(()) };
        let scratch = STORES..STORES + self.buffer.len();
        if let Some(shadow) = &mut self.shadow {
            let taint = shadow.bytes[scratch.clone()].to_vec();
            shadow.write(&region, offset, &taint)?;
        }
        self.buffer.copy_from_slice(&memory.bytes[scratch]);
        self.out_of_bounds.write(memory, &region, offset, &self.buffer).map(drop)
    }

    /// Writes a range whose fault has already been recorded. Each byte is copied from `from`, or is
    /// `byte` if there is no source or the source has no value there.
    pub fn transfer(
        &mut self,
        memory: &mut Memory,
        to: Location,
        from: Option<Location>,
        byte: u8,
        size: u64,
    ) -> Result<(), Stop> {
        let Some((to, offset)) = to else { return Ok(()) };
        let (inside, size) =
            ((to.size - offset.max(0)).max(0), i64::try_from(size).unwrap_or(i64::MAX));
        let size = if size - inside > OVERFLOW_BYTES_MAX {
            inside + LONG_OVERFLOW_STORED_BYTES
        } else {
            size
        };
        if size.min(inside) - (to.room - offset).max(0) > OUT_OF_BOUNDS_BYTES_MAX {
            return Err(Stop::Exhausted);
        }
        if let Some(from) = &from {
            self.count_unknown(from, size);
        }
        let is_fill = from.is_none();
        let from = from.flatten().map(|(from, at)| (self.readable(&from), at));
        let pieces = (size as u64).div_ceil(PIECE_BYTES as u64);
        let backwards = from.as_ref().is_some_and(|(_, start)| *start < offset);
        for piece in (0..pieces).map(|piece| if backwards { pieces - 1 - piece } else { piece }) {
            let done = piece as i64 * PIECE_BYTES as i64;
            let bytes = &mut [byte; PIECE_BYTES][..PIECE_BYTES.min((size - done) as usize)];
            let read = from.as_ref().map(|(from, at)| {
                self.fill_outside(from, at + done, bytes);
                self.out_of_bounds.read(memory, from, at + done, bytes)
            });
            if let Some(shadow) = &mut self.shadow {
                let source = from.clone().map(|(from, at)| (from, at + done));
                let taint = match is_fill {
                    true => vec![0; bytes.len()],
                    false => shadow.of(&self.out_of_bounds, &source, bytes.len()),
                };
                shadow.write(&to, offset + done, &taint)?;
            }
            let written = self.out_of_bounds.write(memory, &to, offset + done, bytes)?;
            self.spend(1 + read.unwrap_or(0) + written)?;
        }
        Ok(())
    }

    /// Gives the filler's value to those of `bytes`, which start at `offset`, that are outside the
    /// object.
    fn fill_outside(&self, region: &Region, offset: i64, bytes: &mut [u8]) {
        let [start, end] =
            [0, region.size].map(|edge| (edge - offset).clamp(0, bytes.len() as i64) as usize);
        bytes[..start].fill(self.filler);
        bytes[end..].fill(self.filler);
    }

    /// Returns a range that the program has already read with checks, so this records no fault.
    pub fn text(&self, memory: &Memory, pointer: u64, size: u64) -> Result<Vec<u8>, Stop> {
        let Some((region, offset)) = Region::find(memory, pointer, pointer) else {
            return Ok(vec![]);
        };
        let (region, mut bytes) =
            (self.readable(&region), vec![0; size.min(memory.bytes.len() as u64) as usize]);
        self.out_of_bounds.read(memory, &region, offset, &mut bytes);
        if let Some(shadow) = &self.shadow {
            require_known(&shadow.of(&self.out_of_bounds, &Some((region, offset)), bytes.len()))?;
        }
        Ok(bytes)
    }

    /// The C library takes the bytes after these for zeros. So if the filler is not zero, two more
    /// bytes count, and a string with no terminator grows by them. With only one, trying its values
    /// would seem to cover every length that the string can have.
    pub fn valued_bytes(&self, memory: &Memory, pointer: u64) -> u64 {
        let Some((region, offset)) = Region::find(memory, pointer, pointer) else { return 0 };
        self.out_of_bounds.valued_bytes(&self.readable(&region), offset)
            + 2 * u64::from(self.filler != 0)
    }

    pub fn reallocated(&mut self, memory: &mut Memory, old: u64, new: u64) -> Result<(), Stop> {
        let [old, new] = [old, new].map(|block| Region::find(memory, block, block));
        let Some(((old, _), (new, _))) = old.zip(new) else { return Ok(()) };
        let runs = self.out_of_bounds.move_to_new_block(memory, old.owner, &new)?;
        self.spend(runs)
    }
}
