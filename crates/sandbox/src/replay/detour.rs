//! Makes an access that failed its check, so that the program goes on unharmed. A load or a store is
//! sent to scratch memory, which is filled from the annex and emptied into it. The C library's
//! ranges are moved here, on the host.

use super::access::Access;
use super::annex::{Annex, KEPT_BYTES_MAX, OVERFLOW_BYTES_MAX};
use super::memory::{Counter, Memory};
use super::region::Region;
use super::trip::Stop;
use crate::layout::{self, POISON_SLOT, SCRATCH, access};

/// Failed checks allowed for any request: enough for a 16-bit length to run its course four times.
const CHECKS_MIN: u64 = 1 << 18;
/// This many take a millisecond or two.
const BRIEF_CHECKS: u64 = 1 << 12;
/// Loads take turns in this much of the scratch, since the optimizer may put one off past the next check.
const RING_BYTES: usize = 4096;
const STORES: usize = SCRATCH.end / 2;
/// A range is moved this much at a time. Each piece, and each page of the annex, counts as a failed check.
const PIECE_BYTES: usize = 1024;
/// What is kept of a range that is too long for any server to survive.
const RUNAWAY_BYTES: i64 = 4096;

/// Where an access lands, if anywhere.
pub type Spot = Option<(Region, i64)>;

/// Stray reads get 0 at first. At the second attempt they get 1, out of the same allowance.
#[derive(Clone, Copy)]
pub enum Attempt {
    First,
    /// The start of the first attempt: it ends after a few failed checks.
    Brief,
    Second {
        checks_left: u64,
    },
}

/// What a load gets where nothing has a value.
#[derive(Clone, Copy)]
pub enum Filler {
    Zeros,
    /// The number that this run guesses.
    Guess,
    Bytes(u8),
    /// A pointer whose use is no second bug.
    Poison,
}

#[derive(Default)]
pub struct Detour {
    annex: Annex,
    pub checks_left: u64,
    guess: u8,
    pub guessed: bool,
    /// A load has been given a poisoned pointer.
    pub poisoned: bool,
    next_load: usize,
    /// The bytes of the latest load or store.
    buffer: Vec<u8>,
    /// The store that is being made in the scratch.
    store: Spot,
}

impl Detour {
    pub fn new(request_bytes: u64, attempt: Attempt) -> Detour {
        let (checks_left, guess) = match attempt {
            Attempt::First => (CHECKS_MIN + 16 * request_bytes, 0),
            Attempt::Brief => (BRIEF_CHECKS, 0),
            Attempt::Second { checks_left } => (checks_left, 1),
        };
        Detour { checks_left, guess, ..Detour::default() }
    }

    pub fn spend(&mut self, checks: u64) -> Result<(), Stop> {
        self.checks_left = self.checks_left.saturating_sub(checks);
        if self.checks_left == 0 { Err(Stop::Exhausted) } else { Ok(()) }
    }

    pub fn is_lossy(&self) -> bool {
        self.annex.lossy
    }

    pub fn holds_a_huge_block(&self) -> bool {
        self.annex.holds_a_huge_block()
    }

    /// Whether this is a load, all of whose bytes outside the object were written before.
    pub fn reads_back(&self, spot: &Spot, access: &Access) -> bool {
        let is_load = access.flags & (access::WRITE | access::RANGE) == 0;
        let spot = spot.as_ref().filter(|_| is_load && access.size <= STORES as u64);
        spot.is_some_and(|(region, offset)| self.annex.holds(region, *offset, access.size as i64))
    }

    /// Returns the address at which to make a load or a store.
    pub fn divert(
        &mut self,
        memory: &mut Memory,
        spot: Spot,
        access: &Access,
        filler: Filler,
    ) -> Result<u64, Stop> {
        let (size, stores) = (access.size as usize, access.writes());
        memory.count(Counter::Detours);
        if access.flags & access::RANGE != 0 {
            return Ok(0);
        } else if size > STORES - SCRATCH.start - RING_BYTES {
            return Err(Stop::Exhausted);
        }
        let start = if stores { STORES } else { SCRATCH.start + self.next_load };
        let bytes = &mut self.buffer;
        bytes.clear();
        bytes.resize(size, if let Filler::Bytes(byte) = filler { byte } else { 0 });
        match (filler, bytes.first_chunk_mut()) {
            (Filler::Poison, Some(pointer)) => {
                (*pointer, self.poisoned) = (layout::tag(POISON_SLOT).to_le_bytes(), true);
            }
            (Filler::Guess, _) if size > 0 => (bytes[0], self.guessed) = (self.guess, true),
            _ => {}
        }
        // An atomic store reads first.
        if let Some((region, offset)) = &spot {
            self.annex.read(memory, region, *offset, bytes);
        }
        memory.bytes[start..start + size].copy_from_slice(bytes);
        match stores {
            true => self.store = spot,
            false => self.next_load = (self.next_load + size) % RING_BYTES,
        }
        Ok(start as u64)
    }

    /// The store that was last diverted has been made.
    pub fn settle(&mut self, memory: &mut Memory) -> Result<(), Stop> {
        let Some((region, offset)) = self.store.take() else { return Ok(()) };
        let scratch = STORES..STORES + self.buffer.len();
        self.buffer.copy_from_slice(&memory.bytes[scratch]);
        self.annex.write(memory, &region, offset, &self.buffer).map(drop)
    }

    /// Writes a range that has been reported: with a copy of `from`, and `byte` where that has no value.
    pub fn transfer(
        &mut self,
        memory: &mut Memory,
        to: Spot,
        from: Spot,
        byte: u8,
        size: u64,
    ) -> Result<(), Stop> {
        let Some((to, offset)) = to else { return Ok(()) };
        let (inside, size) =
            ((to.size - offset.max(0)).max(0), i64::try_from(size).unwrap_or(i64::MAX));
        let size = if size - inside > OVERFLOW_BYTES_MAX { inside + RUNAWAY_BYTES } else { size };
        if size.min(inside) - (to.room - offset).max(0) > KEPT_BYTES_MAX {
            return Err(Stop::Exhausted);
        }
        let pieces = (size as u64).div_ceil(PIECE_BYTES as u64);
        let backwards = from.as_ref().is_some_and(|(_, start)| *start < offset);
        for piece in (0..pieces).map(|piece| if backwards { pieces - 1 - piece } else { piece }) {
            let done = piece as i64 * PIECE_BYTES as i64;
            let bytes = &mut [byte; PIECE_BYTES][..PIECE_BYTES.min((size - done) as usize)];
            let read =
                from.as_ref().map(|(from, at)| self.annex.read(memory, from, at + done, bytes));
            let written = self.annex.write(memory, &to, offset + done, bytes)?;
            self.spend(1 + read.unwrap_or(0) + written)?;
        }
        Ok(())
    }

    /// A range that the program has already read, a byte at a time.
    pub fn text(&self, memory: &Memory, pointer: u64, size: u64) -> Vec<u8> {
        let Some((region, offset)) = Region::find(memory, pointer, pointer) else { return vec![] };
        let mut bytes = vec![0; size.min(memory.bytes.len() as u64) as usize];
        self.annex.read(memory, &region, offset, &mut bytes);
        bytes
    }

    pub fn left(&self, memory: &Memory, pointer: u64) -> u64 {
        let spot = Region::find(memory, pointer, pointer);
        spot.map_or(0, |(region, offset)| self.annex.left(&region, offset))
    }

    pub fn reallocated(&mut self, memory: &mut Memory, old: u64, new: u64) -> Result<(), Stop> {
        let [old, new] = [old, new].map(|block| Region::find(memory, block, block));
        let Some(((old, _), (new, _))) = old.zip(new) else { return Ok(()) };
        let runs = self.annex.hand_on(memory, old.owner, &new)?;
        self.spend(runs)
    }
}
