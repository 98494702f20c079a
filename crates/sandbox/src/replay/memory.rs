//! The host's view of an instance's memory. Addresses come from the guest, so all are checked.

use std::ops::Range;

use crate::layout::{
    CLUES_START, DATA_START, FARS_START, FIRST_FAR_SLOT, FIRST_SPARE_SLOT, FIRST_STACK_SLOT,
    OBJECT_BYTES, SCRATCH, SHADOW_START, SLOTS, STACK_TOP, label,
};
use crate::module::MemoryMap;

/// Of each area, this much stays resident between requests. Clearing it is cheaper than faulting it in.
const RESIDENT_BYTES: usize = 512 << 10;
/// A multiple of any machine's page size.
const PAGE_BYTES: usize = 64 << 10;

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

/// `struct clue` in `clues.h`.
pub struct Clue {
    pub value: u64,
    pub length: u32,
    pub site: u32,
}

/// `cordon_state` in `runtime.c`.
pub struct State {
    pub at: u32,
    pub caller: u32,
    pub heap_top: u32,
    pub liar: u32,
    pub promised: u32,
    pub unwatched: bool,
    pub moved: u32,
    pub given: u32,
    /// A runaway loop was ended early.
    pub cut_short: bool,
    has_shadow: bool,
    fars_made: u32,
}

/// The words of `cordon_state` that the host counts in.
#[derive(Clone, Copy)]
pub enum Counter {
    Strays = 4,
    Detours = 5,
    Restarts = 12,
}

impl Memory<'_> {
    /// The bytes that a pointer leads to, whatever its tag.
    pub fn at(&mut self, pointer: u64, size: u64) -> Option<&mut [u8]> {
        self.bytes.get_mut(pointer as u32 as usize..)?.get_mut(..size as usize)
    }

    /// Constants are not restored between requests, so nothing may be written to them.
    pub fn writable(&mut self, range: Range<usize>) -> Option<&mut [u8]> {
        let on_the_stack = (SCRATCH.end..STACK_TOP as usize).contains(&range.start);
        let allowed = on_the_stack || range.start >= self.map.variables as usize;
        self.bytes.get_mut(range).filter(|_| allowed)
    }

    fn words<const N: usize>(&self, address: usize) -> [u32; N] {
        let (words, _) = self.bytes.get(address..).unwrap_or_default().as_chunks();
        std::array::from_fn(|index| words.get(index).map_or(0, |word| u32::from_le_bytes(*word)))
    }

    pub fn state(&self) -> State {
        let [at, caller, heap_top, has_shadow, _, _, liar, promised, rest @ ..] =
            self.words::<14>(self.map.state as usize);
        let [unwatched, moved, given, cut, _, fars_made] = rest;
        State {
            at: at & label::SITE_MASK,
            caller,
            heap_top,
            has_shadow: has_shadow != 0,
            liar,
            promised,
            unwatched: unwatched != 0,
            moved,
            given,
            cut_short: cut != 0,
            fars_made,
        }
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

    fn address_of(&self, slot: u64) -> usize {
        (DATA_START + OBJECT_BYTES * u64::from(self.map.static_slots) - OBJECT_BYTES * (slot + 1))
            as usize
    }

    pub fn object(&self, slot: u64) -> Object {
        let [low, high, size, label] = self.words(self.address_of(slot));
        Object { start: u64::from(high) << 32 | u64::from(low), size: size.into(), label }
    }

    pub fn clue(&self, index: u64) -> Clue {
        let [low, high, length, site] = self.words((CLUES_START + 16 * index) as usize);
        Clue { value: u64::from(high) << 32 | u64::from(low), length, site }
    }

    /// The slot, if it is one of the heap's.
    pub fn block(&self, slot: u64) -> Option<u64> {
        (self.map.static_slots.into()..FIRST_FAR_SLOT).contains(&slot).then_some(slot)
    }

    /// Undoes all that a request can have written, so that the next one sees nothing of it.
    pub fn reset(&mut self, variables: &[u8], lowest_stack: u64) {
        let State { heap_top, has_shadow, fars_made, .. } = self.state();
        let heap_top = heap_top.max(self.map.heap) as usize;
        let lowest_stack = lowest_stack.min(STACK_TOP) as usize;
        if has_shadow {
            for used in [lowest_stack..STACK_TOP as usize, DATA_START as usize..heap_top] {
                let shadow = SHADOW_START as usize;
                self.clear(shadow + used.start / 8..shadow + used.end.div_ceil(8));
            }
        }
        let heap_slots = self.map.static_slots.into()..FIRST_FAR_SLOT;
        for slots in [heap_slots, FIRST_STACK_SLOT..FIRST_SPARE_SLOT, FIRST_SPARE_SLOT..SLOTS] {
            let unused =
                slots.clone().find(|slot| self.object(*slot).start == 0).unwrap_or(slots.end);
            self.clear(self.address_of(unused - 1)..self.address_of(slots.start - 1));
        }
        self.clear(FARS_START as usize..FARS_START as usize + 16 * fars_made as usize);
        self.clear(lowest_stack..STACK_TOP as usize);
        self.clear(self.map.zeroed as usize..self.map.heap as usize);
        self.clear(self.map.heap as usize..heap_top);
        if let Some(bytes) = self.at(self.map.variables.into(), variables.len() as u64) {
            bytes.copy_from_slice(variables);
        }
    }

    #[expect(unsafe_code)]
    fn clear(&mut self, range: Range<usize>) {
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
