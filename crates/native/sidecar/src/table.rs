//! Writes the table that the server reads.

use std::fs::File;
use std::io;
use std::sync::atomic::Ordering::SeqCst;

use cordon_native::{Fault, Sides, Table};
use rustix::fs::{SealFlags, fcntl_add_seals};

use crate::layout::{DETECTOR, FORMAT, Mapped, OBSERVE, RECORDED, TableFile};

pub struct TableWriter(Mapped<TableFile>);

impl TableWriter {
    /// Maps the file, and then seals it so that this mapping is the only way to write it.
    pub fn new(file: &File) -> io::Result<Self> {
        let mapped = Mapped::<TableFile>::new(file)?;
        mapped.format.set(FORMAT);
        fcntl_add_seals(file, SealFlags::FUTURE_WRITE | SealFlags::SEAL)?;
        Ok(Self(mapped))
    }

    /// Puts the table in force with one store. Returns how many signatures fitted.
    ///
    /// The enforced names come last. So a table that is too large loses some of those, and never
    /// stops a fault that it should excuse.
    pub fn publish(&mut self, table: &Table, detector: bool) -> u32 {
        let next = self.0.generation.load(SeqCst) + 1;
        let rules = &self.0.halves[(next % 2) as usize];
        let flag = |is_set, flag| if is_set { flag } else { 0 };
        let observes = table.observed || table.switched_off;
        let flags =
            flag(detector, DETECTOR) | flag(observes, OBSERVE) | flag(table.recorded, RECORDED);
        rules.flags.store(flags, SeqCst);

        let of_name =
            |name| Fault { name, write: false, extent: 0, far: false, sides: Sides::Unknown };
        let is_observed = |name: &_| table.observed_names.contains(name);
        let lists: [&mut dyn Iterator<Item = Fault>; 4] = [
            &mut table.tolerated.iter().flatten().map(|tolerated| tolerated.0),
            &mut table.lifted().map(of_name),
            &mut table.enforced().filter(is_observed).map(of_name),
            &mut table.enforced().filter(|name| !is_observed(name)).map(of_name),
        ];
        let mut entries = rules.entries.iter();
        for (list, count) in lists.into_iter().zip(&rules.counts) {
            let written = list.zip(&mut entries).map(|(fault, entry)| entry.set(&fault.encode()));
            count.store(written.count() as u32, SeqCst);
        }
        self.0.generation.store(next, SeqCst);
        rules.counts[2..].iter().map(|count| count.load(SeqCst)).sum()
    }
}
