//! What a start reads of a store that an attacker has padded, or whose disk has a bad sector.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use cordon_host::{Detection, Record};
use cordon_ledger::{BuildId, Height};
use cordon_memory_disk::MemoryDisk;
use cordon_store::{Disk, SideFile, Store};

const KEY: [u8; 32] = [1; 32];

/// Counts the bytes that are read, and fails any read that touches `unreadable`.
#[derive(Default)]
struct WatchedDisk {
    inner: MemoryDisk,
    bytes_read: AtomicUsize,
    unreadable: Range<u64>,
}

impl Disk for WatchedDisk {
    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }

    fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.bytes_read.fetch_add(into.len(), Relaxed);
        if offset < self.unreadable.end && self.unreadable.start < offset + into.len() as u64 {
            return Err(io::Error::other("a bad sector"));
        }
        self.inner.read_at(offset, into)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.inner.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }

    fn load(&self, file: SideFile, offset: u64, bytes: usize) -> io::Result<Vec<u8>> {
        self.inner.load(file, offset, bytes)
    }

    fn replace(&self, file: SideFile, parts: &[&[u8]], sync: bool) -> io::Result<()> {
        self.inner.replace(file, parts, sync)
    }

    fn blank(&self) -> io::Result<Self> {
        Ok(Self::default())
    }

    fn adopt(&self, copy: Self) -> io::Result<()> {
        self.inner.adopt(copy.inner)
    }
}

fn detection(input: Vec<u8>) -> Record {
    Record::Detection(
        Height(0),
        Detection { build: BuildId(0), bugs: vec![[7; 16]], input: input.into(), has_reads: false },
    )
}

fn file_of(records: &[Record]) -> Vec<u8> {
    let disk = Arc::new(MemoryDisk::default());
    let (mut store, _) = Store::open(disk.clone(), KEY).unwrap();
    records.iter().for_each(|record| store.append(record));
    store.flush().run(true).unwrap();
    disk.store().clone()
}

/// Returns the records that a start finds, and how many bytes it reads.
fn start(file: Vec<u8>, unreadable: Range<u64>) -> (Vec<Record>, usize) {
    let inner = MemoryDisk::holding(file);
    let disk = Arc::new(WatchedDisk { inner, unreadable, ..WatchedDisk::default() });
    let ((store, records), mut found) = (Store::open(disk.clone(), KEY).unwrap(), Vec::new());
    store.replay(records, Height(0), |record| found.push(record)).unwrap();
    (found, disk.bytes_read.load(Relaxed))
}

#[test]
fn false_headers_in_a_damaged_record_cost_no_more_than_zeros() {
    let later = detection(vec![1; 400_000]);
    let header = [&file_of(&[Record::Lost(true)])[..4], &300_000u32.to_le_bytes()].concat();
    let [zeros, headers] = [vec![0; 8], header].map(|padding| {
        let mut file = file_of(&[detection(padding.repeat(2000)), later.clone()]);
        file[0] ^= 1;
        let (found, bytes_read) = start(file, 0..0);
        assert_eq!(found, [Record::Lost(true), later.clone()]);
        bytes_read
    });
    assert_eq!(headers, zeros);
}

#[test]
fn an_unreadable_sector_costs_only_the_record_that_it_is_in() {
    let mut records = Vec::from_iter((1..=3).map(|byte| detection(vec![byte; 20_000])));
    let file = file_of(&records);
    assert_eq!(start(file.clone(), 0..0).0, records);
    records[1] = Record::Lost(true);
    assert_eq!(start(file, 30_000..30_512).0, records);
}
