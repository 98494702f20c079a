//! What has been written past the end of an object. Natively it would be there to be read back,
//! and a program that found it gone might give up before its next bug.

use fixedbitset::{Block, FixedBitSet};

use super::access::Cells;
use super::memory::Memory;
use super::trip::Stop;

/// An annex starts this large, and doubles as an overflow runs on.
const FIRST_BYTES: u64 = 4096;
const BYTES_MAX: u64 = 1 << 20;

pub struct Annex {
    address: u64,
    written: FixedBitSet,
    /// How many bytes from the start are all written. It saves counting them for each read.
    solid: usize,
    /// The trip that began it.
    pub writer: usize,
}

impl Annex {
    /// Takes over the memory of `spare`, if there is one.
    pub fn new(
        spare: Option<Annex>,
        cells: &mut Cells,
        memory: &mut Memory,
        writer: usize,
    ) -> Result<Annex, Stop> {
        let address = spare.map_or_else(|| cells.take(memory, FIRST_BYTES), |it| Ok(it.address))?;
        let written = FixedBitSet::with_capacity(FIRST_BYTES as usize);
        Ok(Annex { address, written, solid: 0, writer })
    }

    /// Makes room for `size` bytes that start this far past the end, as far as it can.
    pub fn write(
        &mut self,
        cells: &mut Cells,
        memory: &mut Memory,
        beyond: u64,
        size: u64,
    ) -> Result<(), Stop> {
        let (room, end) = (self.written.len() as u64, beyond.saturating_add(size));
        if beyond < 2 * room && (room + 1..=BYTES_MAX).contains(&end) {
            let (old, larger) = (self.address as usize, end.next_power_of_two());
            self.address = cells.take(memory, larger)?;
            memory.bytes.copy_within(old..old + room as usize, self.address as usize);
            self.written.grow(larger as usize);
        }
        let end = self.written.len().min(end as usize);
        self.written.insert_range(end.min(beyond as usize)..end);
        self.solid += run(&self.written, self.solid, usize::MAX);
        Ok(())
    }

    /// The address and size of what it holds from `beyond` on, counted as far as is `wanted`.
    pub fn part(&self, beyond: u64, wanted: u64) -> Option<(u64, u64)> {
        let size = match self.solid.saturating_sub(beyond as usize) {
            0 => run(&self.written, beyond as usize, wanted as usize),
            solid => solid,
        };
        (size > 0).then(|| (self.address + beyond, size as u64))
    }

    /// For a read whose length is not known.
    pub fn rest(&self, beyond: u64) -> Option<(u64, u64)> {
        self.part(beyond, FIRST_BYTES)
    }
}

/// How many bits in a row are set, up to `most`. No step pays for this, so it goes a word at a time.
fn run(bits: &FixedBitSet, from: usize, most: usize) -> usize {
    const WIDTH: usize = Block::BITS as usize;
    let Some([first, rest @ ..]) = bits.as_slice().get(from / WIDTH..) else { return 0 };
    let mut count = (first >> (from % WIDTH)).trailing_ones() as usize;
    if count == WIDTH - from % WIDTH {
        let rest = &rest[..rest.len().min(most.div_ceil(WIDTH))];
        let full = rest.iter().position(|word| *word != Block::MAX).unwrap_or(rest.len());
        count += full * WIDTH + rest.get(full).map_or(0, |word| word.trailing_ones() as usize);
    }
    count.min(most)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counting_by_words_agrees_with_counting_by_bits() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..200 {
            let mut bits = FixedBitSet::with_capacity(512);
            bits.insert_range(..);
            (0..rng.usize(..8)).for_each(|_| bits.remove(rng.usize(..512)));
            for from in (0..600).chain([usize::MAX]) {
                for most in [0, 1, 64, rng.usize(..600), usize::MAX] {
                    let set = (from..512).take(most).take_while(|at| bits[*at]);
                    assert_eq!(run(&bits, from, most), set.count(), "{from}, {most} in {bits}");
                }
            }
        }
    }
}
