//! What has been written past the end of an object. Natively it would be there to be read back,
//! and a program that found it gone might give up before its next bug.

use super::access::Cells;
use super::memory::Memory;
use super::trip::Stop;

/// An annex starts this large, and doubles as an overflow runs on.
const FIRST_BYTES: u64 = 4096;
const BYTES_MAX: u64 = 1 << 20;

pub struct Annex {
    address: u64,
    written: Vec<bool>,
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
        Ok(Annex { address, written: vec![false; FIRST_BYTES as usize], solid: 0, writer })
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
            self.written.resize(larger as usize, false);
        }
        let end = self.written.len().min(end as usize);
        self.written.get_mut(beyond as usize..end).unwrap_or_default().fill(true);
        self.solid += self.written[self.solid..].iter().take_while(|byte| **byte).count();
        Ok(())
    }

    /// The address and size of what it holds from `beyond` on, counted as far as is `wanted`.
    pub fn part(&self, beyond: u64, wanted: u64) -> Option<(u64, u64)> {
        let rest = self.written.get(beyond as usize..)?;
        let size = match self.solid.saturating_sub(beyond as usize) {
            0 => rest.iter().take(wanted as usize).take_while(|byte| **byte).count(),
            solid => solid,
        };
        (size > 0).then(|| (self.address + beyond, size as u64))
    }

    /// For a read whose length is not known.
    pub fn rest(&self, beyond: u64) -> Option<(u64, u64)> {
        self.part(beyond, FIRST_BYTES)
    }
}
