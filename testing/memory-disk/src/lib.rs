//! A disk in memory, for tests and for tools that make a store.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Mutex, MutexGuard};

use cordon_store::{Disk, SideFile};

#[derive(Default)]
pub struct MemoryDisk {
    store: Mutex<Vec<u8>>,
    side_files: Mutex<BTreeMap<SideFile, Vec<u8>>>,
    fail_from: Mutex<Option<usize>>,
    bytes_read: Mutex<usize>,
}

impl MemoryDisk {
    pub fn holding(store: Vec<u8>) -> Self {
        Self { store: store.into(), ..Self::default() }
    }

    /// How much of the store has been read.
    pub fn bytes_read(&self) -> usize {
        *lock(&self.bytes_read)
    }

    pub fn store(&self) -> MutexGuard<'_, Vec<u8>> {
        lock(&self.store)
    }

    pub fn side_files(&self) -> MutexGuard<'_, BTreeMap<SideFile, Vec<u8>>> {
        lock(&self.side_files)
    }

    /// Makes the next sync fail, and lose all of the store from this offset on.
    pub fn fail_next_sync(&self, from: usize) {
        *lock(&self.fail_from) = Some(from);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds the lock")
}

impl Disk for MemoryDisk {
    fn size(&self) -> io::Result<u64> {
        Ok(self.store().len() as u64)
    }

    fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        *lock(&self.bytes_read) += into.len();
        let store = self.store();
        let bytes = store.get(offset as usize..offset as usize + into.len());
        into.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut store = self.store();
        store.resize(offset as usize, 0);
        store.extend(bytes);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let Some(from) = lock(&self.fail_from).take() else { return Ok(()) };
        self.store()[from..].fill(0);
        Err(io::Error::other("the sync failed"))
    }

    fn load(&self, file: SideFile, offset: u64, bytes: usize) -> io::Result<Vec<u8>> {
        let files = self.side_files();
        let rest = files.get(&file).and_then(|whole| whole.get(offset as usize..));
        let rest = rest.ok_or(io::ErrorKind::NotFound)?;
        Ok(rest[..rest.len().min(bytes)].to_vec())
    }

    fn replace(&self, file: SideFile, parts: &[&[u8]], _: bool) -> io::Result<()> {
        self.side_files().insert(file, parts.concat());
        Ok(())
    }

    fn blank(&self) -> io::Result<Self> {
        Ok(Self::default())
    }

    fn adopt(&self, copy: Self) -> io::Result<()> {
        *self.store() = std::mem::take(&mut copy.store());
        Ok(())
    }
}
