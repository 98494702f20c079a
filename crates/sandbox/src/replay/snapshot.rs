//! A snapshot of a program's memory after start-up, from which every request begins. Wizer, the
//! WebAssembly pre-initializer, skips start-up in the same way.
//!
//! The snapshot is a file in the cache. Each instance maps it copy-on-write, and so owns only the
//! pages that its requests have written to. After a request, the original bytes are copied back
//! over what it wrote.

use std::fs::File;
use std::ops::Range;

use memmap2::Mmap;
use rustix::mm::{MapFlags, ProtFlags};

use super::cache;
use super::memory::{Memory, State, marks_of, shadow_of};
use crate::Error;
use crate::layout::{
    CARD_SHIFT, CARDS_START, COPY_OFFSET, DATA_START, DISTANT_START, FIRST_DISTANT_SLOT,
    FIRST_SPARE_SLOT, FIRST_STACK_SLOT, REQUEST_ROOM, SLOTS, STACK_TOP,
};
use crate::module::MemoryMap;

/// A store marks only the card of its first byte, so this much of the next card is restored too.
const STORE_BYTES_MAX: usize = 8;

/// An open snapshot. Its file holds the pages of each of [`HeapUse::parts`], followed by the
/// [`HeapUse`].
pub struct Snapshot {
    file: File,
    bytes: Mmap,
    heap_use: HeapUse,
    /// Each part of the memory, with the offset in the file of its first byte.
    parts: [(Range<usize>, usize); 4],
}

/// How much of the heap the start-up used.
#[derive(Clone, Copy)]
struct HeapUse {
    heap_top: u32,
    next_slot: u32,
}

impl HeapUse {
    /// Returns the four ranges that a snapshot holds: the heap blocks' entries in the object
    /// table, the variables and the heap, their shadow bytes, and their marks.
    fn parts(self, map: MemoryMap) -> [Range<usize>; 4] {
        let heap_top = self.heap_top as usize;
        [
            map.objects(map.static_slots.into()..self.next_slot.into()),
            map.variables as usize..heap_top,
            shadow_of(DATA_START as usize..heap_top),
            marks_of(
                DATA_START as usize..if map.marks_top_bytes {
                    heap_top
                } else {
                    DATA_START as usize
                },
            ),
        ]
    }
}

fn pages(range: &Range<usize>) -> Range<usize> {
    let page = rustix::param::page_size();
    range.start / page * page..range.end.next_multiple_of(page)
}

impl Snapshot {
    /// Returns the contents of the file, given the memory of an instance that has just started up.
    pub fn take(memory: &Memory) -> Option<Vec<u8>> {
        let next_slot =
            memory.first_unused(memory.map.static_slots.into()..FIRST_DISTANT_SLOT) as u32;
        let heap_use = HeapUse { heap_top: memory.state().heap_top, next_slot };
        let mut bytes = Vec::new();
        for part in heap_use.parts(memory.map) {
            bytes.extend_from_slice(
                memory.bytes.get(pages(&part)).filter(|_| part.start <= part.end)?,
            );
        }
        bytes.extend([heap_use.heap_top, heap_use.next_slot].map(u32::to_le_bytes).as_flattened());
        Some(bytes)
    }

    /// Opens a snapshot. Returns `None` if the file has no contents, which means that this copy of
    /// the program gave up during start-up.
    pub fn open(file: File, map: MemoryMap) -> Result<Option<Snapshot>, Error> {
        let bytes = cache::map(&file).map_err(Error::engine)?;
        let (words, _) = bytes[..bytes.len() - cache::HASH_BYTES].as_chunks();
        let Some(words) = words.last_chunk() else { return Ok(None) };
        let [heap_top, next_slot] = words.map(u32::from_le_bytes);
        let (heap_use, mut offset) = (HeapUse { heap_top, next_slot }, 0);
        let parts = heap_use.parts(map).map(|part| {
            let first = offset + part.start - pages(&part).start;
            offset += pages(&part).len();
            (part, first)
        });
        Ok(Some(Snapshot { file, bytes, heap_use, parts }))
    }

    /// Returns the address at which `cordon_run` expects the request.
    pub fn request_address(&self) -> usize {
        self.heap_use.heap_top as usize
    }

    /// Returns the state that start-up left.
    pub fn state(&self, map: MemoryMap) -> State {
        let (variables, first) = &self.parts[1];
        State::at(&self.bytes[*first..], (map.state as usize).wrapping_sub(variables.start))
    }

    /// Maps the snapshot into a new instance's memory.
    #[expect(unsafe_code)]
    pub fn map_into(&self, memory: &mut [u8]) -> std::io::Result<()> {
        for (part, first) in self.parts.iter().filter(|(part, _)| !part.is_empty()) {
            let offset = first - (part.start - pages(part).start);
            let target = &mut memory[pages(part)];
            let (start, size) = (target.as_mut_ptr().cast(), target.len());
            let (access, flags) =
                (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::FIXED);
            // SAFETY: we hold the only reference to these whole pages, and they stay readable,
            // writable and private, so this is no more than a write to them.
            unsafe { rustix::mm::mmap(start, size, access, flags, &self.file, offset as u64) }?;
        }
        Ok(())
    }

    /// Undoes all that a request can have written, so that the next one sees nothing of it. Returns
    /// how many bytes it had to clear or to copy back from the marked cards.
    pub fn restore(&self, memory: &mut Memory, request_bytes: usize, lowest_stack: u64) -> usize {
        let (state, request) = (memory.state(), self.request_address());
        let heap = request + REQUEST_ROOM as usize;
        // If the program frees the request or its copy, a later block may use the whole of that
        // size class.
        let block = |start| start..start + request_bytes + request_bytes / 4 + 256;
        let fresh = [
            lowest_stack.min(STACK_TOP) as usize..STACK_TOP as usize,
            block(request),
            if state.has_copy { block(request + COPY_OFFSET as usize - 16) } else { 0..0 },
            heap..heap.max(state.heap_top as usize),
        ];
        let mut used_bytes = fresh.iter().map(|used| used.len()).sum();
        for used in fresh {
            if state.has_shadow {
                memory.clear(shadow_of(used.clone()));
            }
            if memory.map.marks_top_bytes {
                memory.clear(marks_of(used.clone()));
            }
            memory.clear(used);
        }
        let heap_slots = self.heap_use.next_slot.into()..FIRST_DISTANT_SLOT;
        for slots in [heap_slots, FIRST_STACK_SLOT..FIRST_SPARE_SLOT, FIRST_SPARE_SLOT..SLOTS] {
            memory.clear(memory.map.objects(slots.start..memory.first_unused(slots)));
        }
        memory.clear(
            DISTANT_START as usize..DISTANT_START as usize + 16 * state.distant_count as usize,
        );

        let [objects, data, shadow, marks] = &self.parts;
        for part in [objects, data].into_iter().chain(state.has_shadow.then_some(shadow)) {
            used_bytes += self.restore_part(memory, part);
        }
        if memory.map.marks_top_bytes {
            self.restore_part(memory, marks);
        }
        used_bytes
    }

    /// Returns how many bytes it copied back from marked cards.
    fn restore_part(&self, memory: &mut Memory, (part, first): &(Range<usize>, usize)) -> usize {
        let original = &self.bytes[*first..][..part.len()];
        if memory.map.marks_cards {
            return restore_marked(memory.bytes, part.start, original);
        }
        memory.bytes[part.clone()].copy_from_slice(original);
        0
    }
}

/// Copies back the parts of `original`, which belongs at `start`, whose cards are marked. Returns
/// their size.
fn restore_marked(memory: &mut [u8], start: usize, original: &[u8]) -> usize {
    let (memory, table) = memory.split_at_mut(CARDS_START as usize);
    let end = start + original.len();
    let cards = start.saturating_sub(STORE_BYTES_MAX) >> CARD_SHIFT..end.div_ceil(1 << CARD_SHIFT);
    let (mut next, mut restored) = (cards.start, 0);
    while let Some(card) = first_marked(&table[next..cards.end]).map(|found| next + found) {
        let from = (card << CARD_SHIFT).max(start);
        let to = (((card + 1) << CARD_SHIFT) + STORE_BYTES_MAX).min(end);
        memory[from..to].copy_from_slice(&original[from - start..to - start]);
        (table[card], next, restored) = (0, card + 1, restored + to - from);
    }
    restored
}

/// Returns the index of the first marked card. Few are marked, so it skips large groups and then
/// small ones.
fn first_marked(cards: &[u8]) -> Option<usize> {
    let mut at = unmarked::<512>(cards);
    at += unmarked::<16>(&cards[at..]);
    cards[at..].iter().position(|card| *card != 0).map(|found| at + found)
}

/// Returns how many of the leading cards are in whole groups that have no mark.
fn unmarked<const GROUP: usize>(cards: &[u8]) -> usize {
    let is_clear = |group: &&[u8; GROUP]| group.iter().fold(0, |any, card| any | card) == 0;
    GROUP * cards.as_chunks().0.iter().take_while(is_clear).count()
}
