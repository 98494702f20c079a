//! The host's view of an instance's memory. Addresses come from the sandboxed program, so all are
//! checked.

use std::ops::Range;

use crate::layout::{
    CARD_SHIFT, CARDS_START, FIRST_DISTANT_SLOT, HEAP_END, MARKS_START, SCRATCH, SHADOW_START,
    SLOTS, STACK_TOP, label,
};
use crate::limits::{OUTPUT_BYTES, RESIDENT_BYTES};
use crate::module::MemoryMap;

/// A multiple of any machine's page size.
const PAGE_BYTES: usize = 64 << 10;
/// The number of 32-bit words in `cordon_state` before its output fields.
const STATE_WORDS: usize = 22;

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

/// The fields of `cordon_state`, which `runtime.c` documents.
pub struct State {
    pub call_site: u32,
    pub responsible_site: u32,
    pub heap_top: u32,
    pub bad_bound_site: u32,
    pub bad_bound_end: u32,
    pub suppressed: bool,
    pub loop_ended_early: bool,
    pub has_shadow: bool,
    pub restarted: bool,
    pub distant_count: u32,
    pub has_copy: bool,
    pub may_overflow: bool,
    pub has_read_time: bool,
    pub start_up_read_time: bool,
    pub has_unknown_path: bool,
    pub has_read_top_bytes: bool,
    /// A bit for each signal whose handler could jump back into the program.
    pub recoverable_signals: u32,
    pub trace: u64,
}

/// The counters in `cordon_state` that the host increments, by their index in words.
#[derive(Clone, Copy)]
pub enum Counter {
    Runaways = 4,
    Redirects = 5,
    Restarts = 10,
    ZeroesTopBytes = 19,
}

/// Returns the addresses of the shadow bytes that say which parts of a range are poisoned. See
/// `poison.h`.
pub fn shadow_of(range: Range<usize>) -> Range<usize> {
    SHADOW_START as usize + range.start / 8..SHADOW_START as usize + range.end.div_ceil(8)
}

/// Returns the addresses of a range's marks. See `top_bytes.h`.
pub fn marks_of(range: Range<usize>) -> Range<usize> {
    MARKS_START as usize + range.start..MARKS_START as usize + range.end
}

/// Returns the 32-bit words at an address. Those beyond the end of `bytes` are zeros.
fn words<const N: usize>(bytes: &[u8], address: usize) -> [u32; N] {
    let (words, _) = bytes.get(address..).unwrap_or_default().as_chunks();
    std::array::from_fn(|index| words.get(index).map_or(0, |word| u32::from_le_bytes(*word)))
}

impl State {
    pub fn at(bytes: &[u8], address: usize) -> State {
        let [
            call_site,
            responsible_site,
            heap_top,
            has_shadow,
            _,
            _,
            bad_bound_site,
            bad_bound_end,
            rest @ ..,
        ] = words::<STATE_WORDS>(bytes, address);
        let [suppressed, ended_early, restarts, distant_count, has_copy, rest @ ..] = rest;
        let [may_overflow, time_readers, handled_signals, jump_targets, rest @ ..] = rest;
        let [has_unknown_path, has_read_top_bytes, _, low, high] = rest;
        State {
            call_site: call_site & label::SITE_MASK,
            responsible_site,
            heap_top,
            has_shadow: has_shadow != 0,
            bad_bound_site,
            bad_bound_end,
            suppressed: suppressed != 0,
            loop_ended_early: ended_early != 0,
            restarted: restarts != 0,
            distant_count,
            has_copy: has_copy != 0,
            may_overflow: may_overflow != 0,
            has_read_time: time_readers & 1 != 0,
            start_up_read_time: time_readers & 2 != 0,
            has_unknown_path: has_unknown_path != 0,
            has_read_top_bytes: has_read_top_bytes != 0,
            recoverable_signals: if jump_targets == 0 { 0 } else { handled_signals },
            trace: u64::from(high) << 32 | u64::from(low),
        }
    }
}

impl Memory<'_> {
    /// Returns the bytes at a pointer's address, ignoring its slot.
    pub fn at(&mut self, pointer: u64, size: u64) -> Option<&mut [u8]> {
        let start = pointer as u32 as usize;
        self.for_writing(start..start.checked_add(size as usize)?)
    }

    /// Returns a range of the stack, the variables or the heap. Constants are not restored between
    /// requests, so nothing may be written to them.
    pub fn writable(&mut self, range: Range<usize>) -> Option<&mut [u8]> {
        let on_the_stack = (SCRATCH.end..STACK_TOP as usize).contains(&range.start);
        let allowed = on_the_stack || range.start >= self.map.variables as usize;
        if allowed { self.for_writing(range) } else { None }
    }

    /// Returns a range for writing, after clearing its marks as the program's own stores do.
    fn for_writing(&mut self, range: Range<usize>) -> Option<&mut [u8]> {
        if self.map.marks_top_bytes && range.end <= HEAP_END as usize {
            self.marked(marks_of(range.clone()))?.fill(0);
        }
        self.marked(range)
    }

    /// Returns a range for writing, after marking its cards as the program's own stores do.
    fn marked(&mut self, range: Range<usize>) -> Option<&mut [u8]> {
        let (bytes, cards) = self.bytes.split_at_mut(CARDS_START as usize);
        let bytes = bytes.get_mut(range.clone())?;
        if self.map.marks_cards {
            cards[range.start >> CARD_SHIFT..=range.end >> CARD_SHIFT].fill(1);
        }
        Some(bytes)
    }

    pub fn state(&self) -> State {
        State::at(self.bytes, self.map.state as usize)
    }

    /// Returns the contents of the ring buffer that `output.h` fills, oldest byte first.
    pub fn last_output(&self) -> String {
        let start = self.map.state as usize + 4 * STATE_WORDS;
        let ([output_bytes], size) = (words(self.bytes, start), OUTPUT_BYTES as usize);
        let Some(ring) = self.bytes.get(start + 4..start + 4 + size) else { return String::new() };
        let positions = (output_bytes as usize).saturating_sub(size)..output_bytes as usize;
        let bytes: Vec<_> = positions.map(|at| ring[at % size]).collect();
        String::from_utf8_lossy(&bytes).replace(|it: char| it.is_control() && it != '\n', " ")
    }

    /// Returns the short C string at an address.
    pub fn text(&self, address: u32) -> String {
        let bytes = self.bytes.get(address as usize..).unwrap_or_default().iter();
        let bytes =
            bytes.take(OUTPUT_BYTES as usize).take_while(|byte| (b' '..=b'~').contains(byte));
        bytes.map(|byte| char::from(*byte)).collect()
    }

    pub fn count(&mut self, counter: Counter) {
        let address = u64::from(self.map.state) + 4 * counter as u64;
        let [count] = words(self.bytes, address as usize);
        if let Some(word) = self.at(address, 4) {
            word.copy_from_slice(&count.wrapping_add(1).to_le_bytes());
        }
    }

    /// Returns the size that was requested for a huge block. It is stored just after the part that
    /// has memory.
    pub fn true_size(&self, partial: &Object) -> u64 {
        let end = u64::from(partial.start as u32).saturating_add(partial.size);
        let [low, high] = words(self.bytes, end as usize);
        u64::from(high) << 32 | u64::from(low)
    }

    pub fn object(&self, slot: u64) -> Object {
        if slot >= SLOTS {
            return Object::default();
        }
        let [low, high, size, label] = words(self.bytes, self.map.objects(slot..slot + 1).start);
        Object { start: u64::from(high) << 32 | u64::from(low), size: size.into(), label }
    }

    /// Returns the slot, if it is in the range that heap blocks use.
    pub fn block(&self, slot: u64) -> Option<u64> {
        (self.map.static_slots.into()..FIRST_DISTANT_SLOT).contains(&slot).then_some(slot)
    }

    /// Returns the first slot of this range that has never held an object. Slots are taken in
    /// order, so all later ones are unused too.
    pub fn first_unused(&self, slots: Range<u64>) -> u64 {
        let (objects, _) = self.bytes[self.map.objects(slots.clone())].as_chunks::<16>();
        slots.start + objects.iter().rev().take_while(|object| object[..8] != [0; 8]).count() as u64
    }

    /// Zeroes a range, which must not be part of the snapshot.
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
