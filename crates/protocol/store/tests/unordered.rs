//! The copies of a member's unordered candidates, which are kept beside its keys.

use std::sync::Arc;

use cordon_host::committee::{Proof, WalRecord};
use cordon_host::{LoggedBlock, Record};
use cordon_ledger::*;
use cordon_memory_disk::MemoryDisk;
use cordon_store::{SideFile, Store};

const KEY: [u8; 32] = [1; 32];

fn signature(bug: u8) -> Signature {
    Signature { build: BuildId(0), bug: [bug; 16] }
}

/// A member's record of a candidate of 100 KB, for the block at `height`.
fn candidate(height: u64, bug: u8) -> Record {
    let (signature, input) = (signature(bug), vec![bug; 100_000].into());
    let proof = Proof::Candidate(Candidate { signature, input, reports: Vec::new() });
    Record::WalRecord(Height(height), WalRecord::Proof(Entry::Signature(signature), proof))
}

fn block(height: u64, bug: u8) -> Record {
    Record::Block(LoggedBlock {
        height: Height(height),
        epoch: Epoch(0),
        previous: Default::default(),
        block: Block::covered(Batch([Entry::Signature(signature(bug))].into())),
        signers: Vec::new(),
        logged_at_us: 0,
        enforced_before_us: Vec::new(),
        seats: None,
    })
}

fn certificate(number: u64) -> Record {
    let sequence = Sequence { epoch: Epoch(0), number };
    let confirmation =
        Confirmation { sequence, height: Height(0), signatures: [signature(1)].into() };
    Record::Certificate(Certificate { confirmation, quorum: Quorum::new(0, vec![]) })
}

fn new_store() -> (Arc<MemoryDisk>, Store<MemoryDisk>) {
    let disk = Arc::new(MemoryDisk::default());
    (disk.clone(), Store::open(disk, KEY).unwrap().0)
}

fn sync(store: &mut Store<MemoryDisk>, records: &[Record]) {
    records.iter().for_each(|record| store.append(record));
    let flushed = store.flush().run(true).unwrap();
    store.on_flushed(flushed);
}

/// The records in the file, which has the same frames as a store.
fn copies(disk: &MemoryDisk) -> Vec<Record> {
    let file = disk.side_files().get(&SideFile::Unordered).cloned().unwrap_or_default();
    let (store, records) = Store::open(Arc::new(MemoryDisk::holding(file)), KEY).unwrap();
    let mut found = Vec::new();
    store.replay(records, Height(0), |record| found.push(record)).unwrap();
    found
}

#[test]
fn only_a_host_with_an_unordered_candidate_writes_copies() {
    let (disk, mut store) = new_store();
    sync(&mut store, &[certificate(1), block(1, 1), candidate(1, 1)]);
    assert!(copies(&disk).is_empty());
    sync(&mut store, &[candidate(2, 2)]);
    sync(&mut store, &[certificate(2)]);
    assert!(copies(&disk) == [candidate(2, 2), certificate(1), certificate(2)]);
}

#[test]
fn the_file_stays_small_and_keeps_all_that_is_unordered_or_in_the_last_block() {
    let (disk, mut store) = new_store();
    sync(&mut store, &[candidate(1, 0)]);
    for bug in 1..60 {
        let height = u64::from(bug);
        sync(&mut store, &[candidate(height, bug), block(height, bug), candidate(height + 1, 99)]);
        let copies = copies(&disk);
        assert!(copies.contains(&candidate(1, 0)) && copies.contains(&candidate(height, bug)));
        assert!(copies.len() < 20, "{} copies", copies.len());
    }
}

#[test]
fn a_failed_flush_is_followed_by_a_whole_file() {
    let (disk, mut store) = new_store();
    sync(&mut store, &[candidate(1, 1)]);
    disk.side_files().clear();
    store.append(&candidate(1, 2));
    assert!(store.flush().run(true).is_err());
    sync(&mut store, &[]);
    assert!(copies(&disk) == [candidate(1, 1), candidate(1, 2)]);
}
