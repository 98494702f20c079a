//! A host's one append-only file: its log, its votes, its evidence and its catches.
//!
//! One file means one sync for a vote and all that it vouches for, and no order to get wrong
//! between files. Nothing is ever overwritten or cut off, not even damage: reading skips over it.
//! The daemon and the simulator use this same code, each with its own [`Disk`].

mod frame;

use std::io;
use std::sync::Arc;

use cordon_host::{Cases, LoggedBlock, Message, Query, Record, gossip};
use cordon_ledger::{Case, Height, Signature};

use frame::{Frame, Key};

/// A page of blocks for a peer: 46 certificates of 21 seals.
const PAGE_BYTES: usize = 64_000;
const READ_AHEAD: usize = 256 << 10;

pub trait Disk {
    fn size(&self) -> io::Result<u64>;
    fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()>;
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
}

#[derive(Clone, Copy)]
struct Place {
    offset: u64,
    bytes: u32,
}

pub struct Store<D> {
    disk: Arc<D>,
    key: Key,
    written: u64,
    /// Kept until a flush succeeds. After a failed sync the kernel may have dropped the pages and
    /// marked them clean, so the only safe retry is to write them again.
    unflushed: Vec<u8>,
    /// By height from 1.
    blocks: Vec<Place>,
    cases: Cases<Place>,
}

/// A write that needs no access to the store, so that nobody waits while the disk does.
pub struct Flush<D> {
    disk: Arc<D>,
    offset: u64,
    bytes: Vec<u8>,
}

/// Proof that a flush reached the disk.
pub struct Flushed(u64);

impl<D: Disk> Flush<D> {
    pub fn run(self, sync: bool) -> io::Result<Flushed> {
        self.disk.write_at(self.offset, &self.bytes)?;
        if sync {
            self.disk.sync()?;
        }
        Ok(Flushed(self.offset + self.bytes.len() as u64))
    }
}

impl<D: Disk> Store<D> {
    /// Reads every sound record, oldest first.
    ///
    /// Damage with sound records after it is reported as [`Record::Lost`]. Damage at the end is
    /// not: that is what a power cut leaves of a write that nobody was told had succeeded.
    /// `key` must be secret, or a captured input could pass itself off as a record.
    ///
    /// `each` returns whether the record extended the host's log. The store serves exactly those
    /// blocks, so it agrees with the host in whatever order the records lie on the disk.
    pub fn open(
        disk: Arc<D>,
        key: [u8; 32],
        mut each: impl FnMut(Record) -> bool,
    ) -> io::Result<Self> {
        let size = disk.size()?;
        let mut store = Self {
            disk,
            key: Key(key),
            written: size,
            unflushed: Vec::new(),
            blocks: Vec::new(),
            cases: Cases::default(),
        };
        let (mut window, mut start, mut at) = (Vec::new(), 0, 0);
        let mut damaged = false;
        while start + (at as u64) < size {
            let offset = start + at as u64;
            match store.key.read(&window[at..]) {
                Frame::Short(need) if offset + need as u64 <= size => {
                    window.resize(need.max(READ_AHEAD).min((size - offset) as usize), 0);
                    store.disk.read_at(offset, &mut window)?;
                    (start, at) = (offset, 0);
                }
                Frame::Short(_) if at == window.len() => break,
                Frame::Short(_) | Frame::Damaged => (at, damaged) = (at + 1, true),
                Frame::Newer => {
                    let advice = "a newer version of cordon wrote this data; upgrade this host";
                    return Err(io::Error::new(io::ErrorKind::InvalidData, advice));
                }
                Frame::Sound(record, bytes) => {
                    if std::mem::take(&mut damaged) {
                        each(Record::Lost(true));
                    }
                    let place = Place { offset, bytes: bytes as u32 };
                    store.cases.add(&record, place);
                    if each(*record) {
                        store.blocks.push(place);
                    }
                    at += bytes;
                }
            }
        }
        Ok(store)
    }

    /// A block must be the next one of the log.
    pub fn append(&mut self, record: &Record) {
        let offset = self.written + self.unflushed.len() as u64;
        let place = Place { offset, bytes: self.key.write(record, &mut self.unflushed) as u32 };
        self.cases.add(record, place);
        if matches!(record, Record::Block(_)) {
            self.blocks.push(place);
        }
    }

    pub fn unflushed_bytes(&self) -> usize {
        self.unflushed.len()
    }

    /// Run one at a time, and hand each result to [`Store::on_flushed`].
    pub fn flush(&self) -> Flush<D> {
        Flush { disk: self.disk.clone(), offset: self.written, bytes: self.unflushed.clone() }
    }

    pub fn on_flushed(&mut self, Flushed(end): Flushed) {
        self.unflushed = self.unflushed.split_off((end - self.written) as usize);
        self.written = end;
    }

    /// `None` also if the record has rotted since it was written. Peers have other copies.
    fn read(&self, Place { offset, bytes }: Place) -> Option<Record> {
        let mut frame = vec![0; bytes as usize];
        match offset.checked_sub(self.written) {
            Some(at) => frame.copy_from_slice(&self.unflushed[at as usize..][..bytes as usize]),
            None => self.disk.read_at(offset, &mut frame).ok()?,
        }
        if let Frame::Sound(record, _) = self.key.read(&frame) { Some(*record) } else { None }
    }

    pub fn block(&self, height: Height) -> Option<LoggedBlock> {
        let place = self.blocks.get((height.0 as usize).checked_sub(1)?)?;
        if let Record::Block(logged) = self.read(*place)? { Some(logged) } else { None }
    }

    /// The case with which the block at `height` certified `signature`.
    pub fn evidence(&self, height: Height, signature: Signature) -> Option<Case> {
        Some(self.read(*self.cases.get(height, signature)?)?.case()?.1.clone())
    }

    /// The answer to a peer's query. The agent answers those about modules and monitoring.
    pub fn serve(&self, query: Query) -> Option<Message> {
        match query {
            Query::Blocks { first, last } => {
                let (mut blocks, mut bytes) = (Vec::new(), 0);
                for height in first.0.max(1)..=last.0 {
                    let Some(logged) = self.block(Height(height)).filter(|_| bytes < PAGE_BYTES)
                    else {
                        break;
                    };
                    bytes += self.blocks[height as usize - 1].bytes as usize;
                    blocks.push(logged.block);
                }
                let more = first.0.max(1) + (blocks.len() as u64) <= last.0;
                let page = gossip::Message::Blocks { first: first.max(Height(1)), blocks, more };
                (bytes > 0).then_some(Message::Gossip(page))
            }
            Query::Evidence(height, signature) => {
                self.evidence(height, signature).map(Message::Evidence)
            }
            Query::Module { .. } | Query::Timeline(_) | Query::Activity | Query::Times(_) => None,
        }
    }
}
