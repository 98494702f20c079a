//! The host's view of an instance's memory. Addresses come from the guest, so all are checked.

use std::ops::Range;

use crate::layout::{
    CARD_SHIFT, CARDS_START, FIRST_FAR_SLOT, OUTPUT_BYTES, SCRATCH, SHADOW_START, STACK_TOP, label,
};
use crate::module::MemoryMap;

/// Of each area, this much stays resident between requests. Clearing it is cheaper than faulting it in.
const RESIDENT_BYTES: usize = 512 << 10;
/// A multiple of any machine's page size.
const PAGE_BYTES: usize = 64 << 10;
/// The words of `cordon_state` that come before the output.
const STATE_WORDS: usize = 13;

pub struct Memory<'a> {
    pub bytes: &'a mut [u8],
    pub map: MemoryMap,
}

#[derive(Default)]
pub struct Object {
    pub start: u64,
    pub size: u64,
    pub label: u32,
}

/// `cordon_state` in `runtime.c`.
pub struct State {
    pub at: u32,
    pub caller: u32,
    pub heap_top: u32,
    pub liar: u32,
    pub promised: u32,
    pub unwatched: bool,
    /// A runaway loop was ended early.
    pub cut_short: bool,
    pub has_shadow: bool,
    pub restarted: bool,
    pub fars_made: u32,
    pub has_copy: bool,
}

/// The words of `cordon_state` that the host counts in.
#[derive(Clone, Copy)]
pub enum Counter {
    Strays = 4,
    Detours = 5,
    Restarts = 10,
}

/// Where the poison of a range is recorded: see `poison.h`.
pub fn shadow_of(range: Range<usize>) -> Range<usize> {
    SHADOW_START as usize + range.start / 8..SHADOW_START as usize + range.end.div_ceil(8)
}

impl Memory<'_> {
    /// The bytes that a pointer leads to, whatever its tag.
    pub fn at(&mut self, pointer: u64, size: u64) -> Option<&mut [u8]> {
        let start = pointer as u32 as usize;
        self.marked(start..start.checked_add(size as usize)?)
    }

    /// Constants are not restored between requests, so nothing may be written to them.
    pub fn writable(&mut self, range: Range<usize>) -> Option<&mut [u8]> {
        let on_the_stack = (SCRATCH.end..STACK_TOP as usize).contains(&range.start);
        let allowed = on_the_stack || range.start >= self.map.variables as usize;
        self.marked(range).filter(|_| allowed)
    }

    /// The host marks the cards of what it may write, as the program does.
    fn marked(&mut self, range: Range<usize>) -> Option<&mut [u8]> {
        let (bytes, cards) = self.bytes.split_at_mut(CARDS_START as usize);
        let bytes = bytes.get_mut(range.clone())?;
        if self.map.marks_cards {
            cards[range.start >> CARD_SHIFT..=range.end >> CARD_SHIFT].fill(1);
        }
        Some(bytes)
    }

    fn words<const N: usize>(&self, address: usize) -> [u32; N] {
        let (words, _) = self.bytes.get(address..).unwrap_or_default().as_chunks();
        std::array::from_fn(|index| words.get(index).map_or(0, |word| u32::from_le_bytes(*word)))
    }

    pub fn state(&self) -> State {
        let [at, caller, heap_top, has_shadow, _, _, liar, promised, rest @ ..] =
            self.words::<STATE_WORDS>(self.map.state as usize);
        let [unwatched, cut, restarts, fars_made, has_copy] = rest;
        State {
            at: at & label::SITE_MASK,
            caller,
            heap_top,
            has_shadow: has_shadow != 0,
            liar,
            promised,
            unwatched: unwatched != 0,
            cut_short: cut != 0,
            restarted: restarts != 0,
            fars_made,
            has_copy: has_copy != 0,
        }
    }

    /// The ring that `output.h` fills, from its oldest byte.
    pub fn last_output(&self) -> String {
        let start = self.map.state as usize + 4 * STATE_WORDS;
        let ([said], size) = (self.words(start), OUTPUT_BYTES as usize);
        let Some(ring) = self.bytes.get(start + 4..start + 4 + size) else { return String::new() };
        let kept = (said as usize).saturating_sub(size)..said as usize;
        let bytes: Vec<_> = kept.map(|at| ring[at % size]).collect();
        String::from_utf8_lossy(&bytes).replace(|it: char| it.is_control() && it != '\n', " ")
    }

    pub fn count(&mut self, counter: Counter) {
        let address = u64::from(self.map.state) + 4 * counter as u64;
        let [count] = self.words(address as usize);
        if let Some(word) = self.at(address, 4) {
            word.copy_from_slice(&count.wrapping_add(1).to_le_bytes());
        }
    }

    /// The size that was asked for, which follows the backed part of a huge block.
    pub fn true_size(&self, partial: &Object) -> u64 {
        let end = u64::from(partial.start as u32).saturating_add(partial.size);
        let [low, high] = self.words(end as usize);
        u64::from(high) << 32 | u64::from(low)
    }

    pub fn object(&self, slot: u64) -> Object {
        let [low, high, size, label] = self.words(self.map.objects(slot..slot + 1).start);
        Object { start: u64::from(high) << 32 | u64::from(low), size: size.into(), label }
    }

    /// The slot, if it is one of the heap's.
    pub fn block(&self, slot: u64) -> Option<u64> {
        (self.map.static_slots.into()..FIRST_FAR_SLOT).contains(&slot).then_some(slot)
    }

    /// Slots are taken in order, so those from this one on have never held an object.
    pub fn first_unused(&self, slots: Range<u64>) -> u64 {
        let (objects, _) = self.bytes[self.map.objects(slots.clone())].as_chunks::<16>();
        slots.start + objects.iter().rev().take_while(|object| object[..8] != [0; 8]).count() as u64
    }

    /// Zeroes a range that is no part of the snapshot.
    #[expect(unsafe_code)]
    pub fn clear(&mut self, range: Range<usize>) {
        let Some(bytes) = self.bytes.get_mut(range) else { return };
        if bytes.len() <= RESIDENT_BYTES + PAGE_BYTES {
            return bytes.fill(0);
        }
        let (head, rest) = bytes.split_at_mut(bytes.as_ptr().align_offset(PAGE_BYTES));
        let (pages, tail) = rest.split_at_mut(rest.len() / PAGE_BYTES * PAGE_BYTES);
        head.fill(0);
        tail.fill(0);
        let advice = rustix::mm::Advice::LinuxDontNeed;
        // SAFETY: the pages are ours alone, and private mappings of zeros, so this only clears them.
        if unsafe { rustix::mm::madvise(pages.as_mut_ptr().cast(), pages.len(), advice) }.is_err() {
            pages.fill(0);
        }
    }
}
