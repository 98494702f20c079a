//! The out-of-bounds store holds the bytes that have no memory in the instance: those written
//! outside an object or into a freed one, and all but the start of a huge block. Natively they
//! could be read back, and a program that found them gone might stop before it reached its next
//! bug.
//!
//! This is the technique of Rinard et al., "A Dynamic Technique for Eliminating Buffer Overflow
//! Vulnerabilities (and Other Memory Errors)", ACSAC 2004, who call it boundless memory blocks.

use std::collections::BTreeMap;
use std::ops::Range;

use super::memory::Memory;
use super::region::{Owner, Region};
use super::violation::Stop;
use crate::limits::{OUT_OF_BOUNDS_BYTES_MAX, OVERFLOW_BYTES_MAX};

const PAGE_BYTES: i64 = u128::BITS as i64;

struct Page {
    bytes: [u8; PAGE_BYTES as usize],
    /// A bit for each byte, which is set once that byte has been written.
    written: u128,
}

#[derive(Default)]
pub struct OutOfBoundsStore {
    /// Keyed by the object, and by the offset in it at which the page starts.
    pages: BTreeMap<(Owner, i64), Box<Page>>,
    /// Whether a page was evicted to make room. The program may since have behaved differently than
    /// it would natively.
    pub has_evicted: bool,
}

impl OutOfBoundsStore {
    pub fn holds_a_huge_block(&self) -> bool {
        matches!(self.pages.last_key_value(), Some(((Owner::Huge(_), _), _)))
    }

    /// Reads a range of an object, from memory and from this store. Bytes that have no value are
    /// left as they are in `out`. Like `write`, it returns the number of stored pages that it
    /// touched.
    pub fn read(&self, memory: &Memory, region: &Region, offset: i64, out: &mut [u8]) -> u64 {
        let wanted = offset..offset + out.len() as i64;
        for part in [&region.forbidden, &(0..region.room)].map(|part| common(part, &wanted)) {
            if let Some(bytes) = memory.bytes.get(within(&part, -region.address))
                && !bytes.is_empty()
            {
                out[within(&part, offset)].copy_from_slice(bytes);
            }
        }
        let mut pages = 0;
        for (start, part) in outside(region, wanted) {
            if let Some(page) = self.pages.get(&(region.owner, start)) {
                page.read(within(&part, start), &mut out[within(&part, offset)]);
                pages += 1;
            }
        }
        pages
    }

    /// Returns whether every byte of the range that is outside the object has been written.
    pub fn holds(&self, region: &Region, offset: i64, size: i64) -> bool {
        outside(region, offset..offset + size).all(|(start, part)| {
            let (page, wanted) =
                (self.pages.get(&(region.owner, start)), mask(&within(&part, start)));
            page.is_some_and(|page| page.written & wanted == wanted)
        })
    }

    /// Returns the offsets in a range that are outside the object and have not been written.
    pub fn unwritten(&self, region: &Region, all: Range<i64>) -> impl Iterator<Item = i64> {
        let owner = region.owner;
        outside(region, all).flat_map(move |(start, part)| {
            let written = self.pages.get(&(owner, start)).map_or(0, |page| page.written);
            part.filter(move |at| written >> (at - start) & 1 == 0)
        })
    }

    pub fn write(
        &mut self,
        memory: &mut Memory,
        region: &Region,
        offset: i64,
        bytes: &[u8],
    ) -> Result<u64, Stop> {
        let all = offset..offset + bytes.len() as i64;
        let inside = common(&all, &(0..region.room));
        if let Some(to) = memory.writable(within(&inside, -region.address)) {
            to.copy_from_slice(bytes.get(within(&inside, offset)).unwrap_or_default());
        }
        let mut pages = 0;
        for (start, part) in outside(region, all) {
            pages += 1;
            let page = self.page(region.owner, start)?;
            page.written |= mask(&within(&part, start));
            page.bytes[within(&part, start)].copy_from_slice(&bytes[within(&part, offset)]);
        }
        Ok(pages)
    }

    /// Returns a page, adding it if need be. When the store is full, the first page in the order of
    /// [`Owner`] is evicted. Using a huge block is not a fault, so evicting one of its pages ends
    /// the replay.
    fn page(&mut self, owner: Owner, start: i64) -> Result<&mut Page, Stop> {
        let full = self.pages.len() as i64 == OUT_OF_BOUNDS_BYTES_MAX / PAGE_BYTES;
        if full && !self.pages.contains_key(&(owner, start)) {
            self.has_evicted = true;
            if let Some(((Owner::Huge(_), _), _)) = self.pages.pop_first() {
                return Err(Stop::Exhausted);
            }
        }
        let blank = || Box::new(Page { bytes: [0; _], written: 0 });
        Ok(self.pages.entry((owner, start)).or_insert_with(blank))
    }

    /// Returns the number of bytes from `offset` to the last byte that has a value.
    pub fn valued_bytes(&self, region: &Region, offset: i64) -> u64 {
        let near = (region.owner, page_of(offset))..(region.owner, offset + OVERFLOW_BYTES_MAX);
        let stored_end = self.pages.range(near).next_back().map_or(offset, |((_, start), page)| {
            start + PAGE_BYTES - i64::from(page.written.leading_zeros())
        });
        (stored_end.max(region.size).max(region.forbidden.end) - offset).max(0) as u64
    }

    /// Moves a block's stored bytes to the block that `realloc` has replaced it with. Returns the
    /// number of contiguous runs that were moved.
    pub fn move_to_new_block(
        &mut self,
        memory: &mut Memory,
        old: Owner,
        new: &Region,
    ) -> Result<u64, Stop> {
        let pages = self.pages.extract_if((old, i64::MIN)..(old, i64::MAX), |_, _| true);
        let mut runs = 0;
        for ((_, start), mut page) in pages.collect::<Vec<_>>() {
            while page.written != 0 {
                let first = page.written.trailing_zeros() as usize;
                let run = first..first + (page.written >> first).trailing_ones() as usize;
                page.written &= !mask(&run);
                self.write(memory, new, start + first as i64, &page.bytes[run])?;
                runs += 1;
            }
        }
        Ok(runs)
    }
}

impl Page {
    fn read(&self, part: Range<usize>, out: &mut [u8]) {
        let written = self.written & mask(&part);
        if written == mask(&part) {
            out.copy_from_slice(&self.bytes[part]);
        } else {
            let stored = part.zip(out).filter(|(at, _)| written >> at & 1 != 0);
            stored.for_each(|(at, byte)| *byte = self.bytes[at]);
        }
    }
}

/// Returns the start of each page that a range touches outside its object, with that page's part of
/// the range.
fn outside(region: &Region, all: Range<i64>) -> impl Iterator<Item = (i64, Range<i64>)> {
    let sides = [all.start..all.end.min(0), all.start.max(region.room)..all.end];
    sides.into_iter().filter(|side| !side.is_empty()).flat_map(|side| {
        let starts = (page_of(side.start)..side.end).step_by(PAGE_BYTES as usize);
        starts.map(move |start| (start, common(&(start..start + PAGE_BYTES), &side)))
    })
}

fn page_of(offset: i64) -> i64 {
    offset & -PAGE_BYTES
}

fn mask(part: &Range<usize>) -> u128 {
    u128::MAX.unbounded_shr(u128::BITS - part.len() as u32).unbounded_shl(part.start as u32)
}

fn common(a: &Range<i64>, b: &Range<i64>) -> Range<i64> {
    let start = a.start.max(b.start);
    start..a.end.min(b.end).max(start)
}

/// Returns the same range, counted from `origin`.
fn within(range: &Range<i64>, origin: i64) -> Range<usize> {
    (range.start - origin) as usize..(range.end - origin) as usize
}
