//! The fake disk: a file with a page cache in front of it, and the ways in which both can fail.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use cordon_store::SideFile;
use rand::{Rng, RngExt};

/// This is far smaller than a real sector, so that records of a few hundred bytes tear in many places.
const SECTOR: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DiskFault {
    #[default]
    None,
    /// A write stores half of its bytes, and fails.
    Full,
    /// As on Linux: the sync fails, and its pages are marked clean though they were never written.
    /// They can still be read, until the power goes.
    SyncFails,
}

/// What becomes of a disk while its host is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    Empty,
    /// Back to how it was after some earlier sync.
    Old,
    /// Some bytes are changed, anywhere.
    Corrupt,
}

#[derive(Default)]
pub struct FakeDisk(Mutex<State>);

#[derive(Default)]
struct State {
    /// What a read sees.
    cache: Vec<u8>,
    /// What a power cut leaves for sure.
    durable: Vec<u8>,
    dirty: Vec<Range<usize>>,
    /// The file's length after each sync.
    synced: Vec<usize>,
    fault: DiskFault,
    side_files: BTreeMap<SideFile, Side>,
    /// The file that a copy has replaced, until that is durable: its durable bytes and its synced lengths.
    replaced: Option<(Vec<u8>, Vec<usize>)>,
    /// The snapshot before this one.
    old_snapshot: Option<Side>,
}

#[derive(Clone)]
struct Side {
    bytes: Vec<u8>,
    synced: bool,
}

impl State {
    fn persist(&mut self, range: Range<usize>) {
        self.durable.resize(self.durable.len().max(range.end), 0);
        self.durable[range.clone()].copy_from_slice(&self.cache[range]);
    }
}

impl FakeDisk {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a run has one thread")
    }

    /// How large the store is, and the snapshot.
    pub fn bytes(&self) -> usize {
        let state = self.state();
        state.cache.len() + state.side_files.get(&SideFile::Snapshot).map_or(0, |it| it.bytes.len())
    }

    /// Leaves the host with nothing to trust but the roster.
    pub fn lose_anchors(&self) {
        self.state().side_files.remove(&SideFile::Anchors);
    }

    pub fn lose_last_vote(&self) {
        self.state().side_files.remove(&SideFile::LastVote);
    }

    pub fn lose_unordered_copies(&self) {
        self.state().side_files.remove(&SideFile::Unordered);
    }

    pub fn set_fault(&self, fault: DiskFault) {
        self.state().fault = fault;
    }

    /// Whether `bytes` would survive a power cut.
    pub fn holds(&self, bytes: &[u8]) -> bool {
        memchr::memmem::rfind(&self.state().durable, bytes).is_some()
    }

    /// What was not synced is lost, kept, torn off, or kept in part and out of order.
    pub fn cut_power(&self, rng: &mut impl Rng) {
        let mut state = self.state();
        if let Some(old) = state.replaced.take().filter(|_| rng.random()) {
            (state.durable, state.synced) = old;
            state.dirty.clear();
        }
        for side in state.side_files.values_mut().filter(|side| !side.synced) {
            if rng.random() {
                side.bytes.truncate(rng.random_range(0..=side.bytes.len()));
            }
            side.synced = true;
        }
        for range in std::mem::take(&mut state.dirty) {
            match rng.random_range(0..4) {
                0 => {}
                1 => state.persist(range),
                2 => state.persist(range.start..rng.random_range(range.start..=range.end)),
                _ => {
                    for start in range.clone().step_by(SECTOR).filter(|_| rng.random_bool(0.8)) {
                        state.persist(start..range.end.min(start + SECTOR));
                    }
                }
            }
        }
        state.cache = state.durable.clone();
    }

    /// A power cut that keeps all that was not synced, except for its first byte.
    pub fn tear(&self) {
        let state = &mut *self.state();
        for (nth, range) in std::mem::take(&mut state.dirty).into_iter().enumerate() {
            state.persist(range.end.min(range.start + usize::from(nth == 0))..range.end);
        }
        state.cache = state.durable.clone();
    }

    /// Changes a byte wherever `bytes` have been written. Returns whether they were anywhere.
    pub fn rot(&self, bytes: &[u8]) -> bool {
        let state = &mut *self.state();
        std::mem::take(&mut state.dirty).into_iter().for_each(|range| state.persist(range));
        let places: Vec<_> = memchr::memmem::find_iter(&state.durable, bytes).collect();
        places.iter().for_each(|&at| state.durable[at] ^= 1);
        state.cache = state.durable.clone();
        !places.is_empty()
    }

    pub fn lose(&self, loss: Loss, rng: &mut impl Rng) {
        self.cut_power(rng);
        let state = &mut *self.state();
        let length = state.durable.len();
        let snapshot =
            state.side_files.remove(&SideFile::Snapshot).and_then(|mut now| match loss {
                Loss::Empty => None,
                _ if rng.random() => Some(now),
                Loss::Old => state.old_snapshot.take(),
                Loss::Corrupt => {
                    let at = rng.random_range(0..=now.bytes.len());
                    now.bytes.get_mut(at).into_iter().for_each(|byte| *byte ^= 1);
                    Some(now)
                }
            });
        state.side_files.extend(snapshot.map(|snapshot| (SideFile::Snapshot, snapshot)));
        match loss {
            Loss::Corrupt => {
                for _ in 0..rng.random_range(1..=3).min(length) {
                    state.durable[rng.random_range(0..length)] ^= rng.random_range(1..=u8::MAX);
                }
            }
            Loss::Empty | Loss::Old => {
                // Recent copies are the dangerous ones: they lack only the latest votes.
                let most = if rng.random() { 4 } else { state.synced.len().max(1) };
                let back = if loss == Loss::Old { rng.random_range(1..=most) } else { usize::MAX };
                state.synced.truncate(state.synced.len().saturating_sub(back));
                state.durable.truncate(state.synced.last().copied().unwrap_or(0));
            }
        }
        state.cache = state.durable.clone();
    }
}

impl cordon_store::Disk for FakeDisk {
    fn size(&self) -> io::Result<u64> {
        Ok(self.state().cache.len() as u64)
    }

    fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        let state = self.state();
        let bytes = state.cache.get(offset as usize..offset as usize + into.len());
        into.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let state = &mut *self.state();
        let taken = if state.fault == DiskFault::Full { bytes.len() / 2 } else { bytes.len() };
        let range = offset as usize..offset as usize + taken;
        state.cache.resize(state.cache.len().max(range.end), 0);
        state.cache[range.clone()].copy_from_slice(&bytes[..taken]);
        state.dirty.push(range);
        if taken < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync(&self) -> io::Result<()> {
        let state = &mut *self.state();
        let dirty = std::mem::take(&mut state.dirty);
        if state.fault == DiskFault::SyncFails {
            return Err(io::Error::other("the sync failed"));
        }
        dirty.into_iter().for_each(|range| state.persist(range));
        state.synced.push(state.durable.len());
        state.replaced = None;
        Ok(())
    }

    fn drop_cache(&self) {
        let state = &mut *self.state();
        for range in std::mem::take(&mut state.dirty) {
            if state.fault != DiskFault::SyncFails {
                state.persist(range);
            }
        }
        // The file keeps its length, and what was never written reads as zeros.
        let length = state.cache.len();
        state.cache.clone_from(&state.durable);
        state.cache.resize(length, 0);
    }

    fn load(&self, file: SideFile, offset: u64, bytes: usize) -> io::Result<Vec<u8>> {
        let state = self.state();
        let side = state.side_files.get(&file).ok_or(io::ErrorKind::NotFound)?;
        Ok(side.bytes.iter().copied().skip(offset as usize).take(bytes).collect())
    }

    /// The keys are on a sound disk, so a failing one fails between the anchors and the snapshot.
    fn replace(&self, file: SideFile, parts: &[&[u8]], synced: bool) -> io::Result<()> {
        let state = &mut *self.state();
        if file == SideFile::Snapshot && state.fault != DiskFault::None {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let old = state.side_files.insert(file, Side { bytes: parts.concat(), synced });
        if file == SideFile::Snapshot {
            state.old_snapshot = old;
        }
        Ok(())
    }

    fn blank(&self) -> io::Result<Self> {
        Ok(Self(State { fault: self.state().fault, ..State::default() }.into()))
    }

    fn adopt(&self, copy: Self) -> io::Result<()> {
        let (state, copy) = (&mut *self.state(), std::mem::take(&mut *copy.state()));
        let durable = std::mem::replace(&mut state.durable, copy.durable);
        let synced = std::mem::replace(&mut state.synced, copy.synced);
        state.replaced.get_or_insert((durable, synced));
        (state.cache, state.dirty) = (copy.cache, copy.dirty);
        Ok(())
    }
}
