//! The latest table, kept for the standby. The server's copy lacks some of what [`Table::after`] needs.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use cordon_native::Table;
use rustix::fs::{MemfdFlags, memfd_create};

/// The two copies are written one after the other, so a kill leaves at least one whole.
pub struct LastTable([File; 2]);

impl LastTable {
    pub fn new() -> io::Result<Self> {
        let file = || memfd_create("cordon-last-table", MemfdFlags::CLOEXEC).map(File::from);
        Ok(Self([file()?, file()?]))
    }

    pub fn set(&self, table: &Table) -> io::Result<()> {
        let bytes = table.encode();
        self.0.iter().try_for_each(|copy| {
            copy.write_all_at(&bytes, 0)?;
            copy.set_len(bytes.len() as u64)
        })
    }

    pub fn get(&self) -> Option<Table> {
        self.0.iter().find_map(|copy| {
            let mut bytes = vec![0; copy.metadata().ok()?.len() as usize];
            copy.read_exact_at(&mut bytes, 0).ok()?;
            Table::decode(&bytes)
        })
    }
}
