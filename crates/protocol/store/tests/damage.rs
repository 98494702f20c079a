//! A store that is torn, changed or refused at every byte.

use std::sync::Arc;

use cordon_host::committee::{Proof, WalRecord};
use cordon_host::{Detection, LoggedBlock, Message, Query, Record, Rivals, gossip};
use cordon_ledger::{
    Batch, Block, BuildId, Candidate, Certificate, Confirmation, Digest, Entry, Epoch, Height,
    LogIndex, Quorum, Round, Sequence, Signature,
};
use cordon_memory_disk::MemoryDisk;
use cordon_store::Store;

const KEY: [u8; 32] = [1; 32];

fn block(height: u64) -> Record {
    let entry = Entry::Signature(Signature { build: BuildId(0), bug: [height as u8; 16] });
    Record::Block(LoggedBlock {
        height: Height(height),
        epoch: Epoch(0),
        previous: (LogIndex(height - 1), Digest::default()),
        block: Block::new(Batch([entry].into()), Round(0), Quorum::default()),
        signers: Vec::new(),
        logged_at_us: 0,
        enforced_before_us: Vec::new(),
        seats: None,
    })
}

fn detection(input: Vec<u8>) -> Record {
    Record::Detection(
        Height(0),
        Detection { build: BuildId(0), bugs: vec![[7; 16]], input: input.into(), has_reads: false },
    )
}

fn records() -> Vec<Record> {
    vec![block(1), detection(vec![0xC0; 40]), block(2), Record::Lost(false), block(3)]
}

fn open(bytes: &[u8], key: [u8; 32]) -> (Store<MemoryDisk>, Arc<MemoryDisk>, Vec<Record>) {
    let (disk, mut read) = (Arc::new(MemoryDisk::holding(bytes.to_vec())), Vec::new());
    let (store, records) = Store::open(disk.clone(), key).unwrap();
    store.replay(records, Height(0), |record| read.push(record)).unwrap();
    (store, disk, read)
}

/// `bytes`, after a store has been opened on them and `records` saved in it.
fn extended(bytes: &[u8], key: [u8; 32], records: &[Record]) -> Vec<u8> {
    let (mut store, disk, _) = open(bytes, key);
    records.iter().for_each(|record| store.append(record));
    let flushed = store.flush().run(true).unwrap();
    store.on_flushed(flushed);
    disk.store().clone()
}

/// How many of the records end at or before `offset`.
fn whole_before(offset: usize) -> usize {
    let records = records();
    (1..=records.len()).filter(|&n| extended(&[], KEY, &records[..n]).len() <= offset).count()
}

#[test]
fn a_write_torn_at_any_byte_keeps_the_records_before_it_and_those_written_later() {
    let file = extended(&[], KEY, &records());
    for length in 0..=file.len() {
        let whole = &records()[..whole_before(length)];
        assert_eq!(open(&file[..length], KEY).2, whole, "torn at {length}");
        let mut later = open(&extended(&file[..length], KEY, &[block(9)]), KEY).2;
        later.retain(|record| *record != Record::Lost(true));
        assert_eq!(later, [whole, &[block(9)]].concat(), "torn at {length}");
    }
}

#[test]
fn any_flipped_bit_costs_one_record_and_is_reported_unless_it_is_in_the_last() {
    let file = extended(&[], KEY, &records());
    for at in 0..file.len() {
        let mut expected = records();
        expected[whole_before(at)] = Record::Lost(true);
        expected.pop_if(|last| *last == Record::Lost(true));
        for bit in 0..8 {
            let mut file = file.clone();
            file[at] ^= 1 << bit;
            assert_eq!(open(&file, KEY).2, expected, "bit {bit} of byte {at}");
        }
    }
}

#[test]
fn what_a_failed_sync_dropped_is_written_again() {
    for from in 0..extended(&[], KEY, &records()).len() {
        let (mut store, disk, _) = open(&[], KEY);
        records().iter().for_each(|record| store.append(record));
        disk.fail_next_sync(from);
        assert!(store.flush().run(true).is_err());
        let flushed = store.flush().run(true).unwrap();
        store.on_flushed(flushed);
        assert_eq!(open(&disk.store(), KEY).2, records());
    }
}

#[test]
fn a_failed_sync_loses_nothing_that_earlier_flushes_wrote_without_a_sync() {
    let (mut store, disk, _) = open(&[], KEY);
    for record in records() {
        store.append(&record);
        let flushed = store.flush().run(false).unwrap();
        store.on_flushed(flushed);
    }
    disk.fail_next_sync(0);
    assert!(store.flush().run(true).is_err());
    let flushed = store.flush().run(true).unwrap();
    store.on_flushed(flushed);
    assert_eq!(open(&disk.store(), KEY).2, records());
}

#[test]
fn a_captured_input_cannot_pass_itself_off_as_a_record() {
    let mut file = extended(&[], KEY, &[detection(extended(&[], [2; 32], &[block(1)])), block(2)]);
    file[0] ^= 1;
    assert_eq!(open(&file, KEY).2, [Record::Lost(true), block(2)]);
}

fn candidate(variant: u8) -> Candidate {
    let signature = Signature { build: BuildId(0), bug: [2; 16] };
    Candidate { signature, input: vec![variant].into(), reports: Vec::new() }
}

fn proof(height: u64, candidate: Candidate) -> Record {
    Record::WalRecord(
        Height(height),
        WalRecord::Proof(Entry::Signature(candidate.signature), Proof::Candidate(candidate)),
    )
}

/// The evidence for block 2, once `records` have had each subset of their blocks damaged and
/// fetched again. Block 1 is a handover.
fn served_after_any_damage(records: &[Record]) -> Vec<Option<Message>> {
    let blocks: Vec<_> =
        records.iter().filter(|r| matches!(r, Record::Block(_))).cloned().collect();
    let serve = |damaged: u32| {
        let mut file = extended(&[], KEY, records);
        for (_, block) in blocks.iter().enumerate().filter(|(nth, _)| damaged >> nth & 1 == 1) {
            let before = records.iter().position(|record| record == block).unwrap();
            file[extended(&[], KEY, &records[..before]).len()] ^= 1;
        }
        let store = open(&extended(&file, KEY, &blocks), KEY).0;
        store.reader().serve(Query::Evidence(Height(2), candidate(0).signature))
    };
    let mut answers: Vec<_> = (0..1 << blocks.len()).map(serve).collect();
    answers.dedup();
    answers
}

#[test]
fn only_the_candidate_for_the_certifying_block_is_served_whatever_becomes_of_the_log() {
    let Record::Block(second) = block(2) else { unreachable!() };
    let second = || Record::Block(LoggedBlock { epoch: Epoch(1), ..second.clone() });
    let (stale, later) = (proof(1, candidate(1)), proof(3, candidate(3)));
    assert_eq!(served_after_any_damage(&[stale.clone(), block(1), second()]), [None]);
    for good in [proof(2, candidate(2)), Record::Candidate(Height(2), candidate(2))] {
        let records = [stale.clone(), block(1), good, second(), later.clone()];
        assert_eq!(served_after_any_damage(&records), [Some(Message::Evidence(candidate(2)))]);
    }
}

#[test]
fn rival_copies_are_served_until_surer_ones_are_saved() {
    let rivals = |is_sure| Rivals { all: vec![(candidate(1), 1), (candidate(3), 0)], is_sure };
    let [doubtful, sure] = [false, true].map(|it| Record::Rivals(Height(2), rivals(it)));
    let records = [doubtful.clone(), sure, doubtful, Record::Candidate(Height(2), candidate(2))];
    let served = [1, 2, 3, 4].map(|count| served_after_any_damage(&records[..count])).concat();
    assert_eq!(served[..3], [false, true, true].map(|it| Some(Message::Rivals(rivals(it)))));
    assert_eq!(served[3], Some(Message::Evidence(candidate(2))));
}

#[test]
fn blocks_after_a_gap_are_not_served_until_the_gap_is_filled() {
    let file = extended(&[], KEY, &[block(1), block(3)]);
    let all = Query::Blocks { first: Height(1), last: Height(3) };
    let served = |file| match open(file, KEY).0.reader().serve(all.clone()) {
        Some(Message::Gossip(gossip::Message::Blocks { blocks, .. })) => blocks.len(),
        _ => 0,
    };
    let filled = extended(&file, KEY, &[block(2), block(3)]);
    assert_eq!((served(&file), served(&filled)), (1, 3));
}

#[test]
fn old_records_after_newer_ones_hide_no_block() {
    let old = extended(&[], KEY, &[block(1), block(2)]);
    let file = [extended(&old, KEY, &[block(3), block(4)]), old].concat();
    let (mut store, ..) = open(&file, KEY);
    store.append(&block(5));
    for store in [store, open(&extended(&file, KEY, &[block(5)]), KEY).0] {
        for height in 1..=5 {
            assert_eq!(
                store.reader().block(Height(height)).map(Record::Block),
                Some(block(height))
            );
        }
    }
}

#[test]
fn a_certificate_is_written_unless_later_records_cover_all_its_signatures() {
    let certificate = |number, height, bugs: &[u8]| {
        let signatures = bugs.iter().map(|&bug| Signature { build: BuildId(0), bug: [bug; 16] });
        let (sequence, height) = (Sequence { epoch: Epoch(0), number }, Height(height));
        let confirmation = Confirmation { sequence, height, signatures: signatures.collect() };
        Record::Certificate(Certificate { confirmation, quorum: Quorum::default() })
    };
    let written = |records: &[Record]| open(&extended(&[], KEY, records), KEY).2;
    let (first, second) = (certificate(1, 0, &[1, 7]), certificate(2, 1, &[7, 8]));
    let third = certificate(3, 1, &[8, 9]);
    let all = [first.clone(), block(1), second.clone(), third.clone()];
    assert_eq!(written(&all), [block(1), second.clone(), third]);
    assert_eq!(written(&[first.clone(), second.clone()]), [first, second]);
}

/// A frame around `record` with sound checks, as a version with this number would write it.
fn frame(version: u8, record: &[u8]) -> Vec<u8> {
    let check = |bytes: &[u8]| *blake3::keyed_hash(&KEY, &[&[version], bytes].concat()).as_bytes();
    let size = (record.len() as u32).to_le_bytes();
    let head = [0xC0, 0xD0, 0x4E, version];
    [&head, &size, &check(&size)[..4], &check(record)[..12], record, &[0xED]].concat()
}

fn refusal(bytes: Vec<u8>) -> Option<String> {
    let opened = Store::open(Arc::new(MemoryDisk::holding(bytes)), KEY);
    let read = opened.and_then(|(store, records)| store.replay(records, Height(0), drop));
    read.err().map(|error| error.to_string())
}

#[test]
fn another_format_is_refused_by_name_and_never_taken_for_damage() {
    let (ours, record) = (extended(&[], KEY, &records()), cordon_ledger::encode(&block(4)));
    assert_eq!(refusal([ours.clone(), frame(1, &record)].concat()), None);
    let mut relabelled = frame(1, &record);
    relabelled[3] = 2;
    assert_eq!(refusal(relabelled), None, "a damaged version byte");
    assert_eq!(refusal(b"\xC0\xD0\x4E\x89 is what a power cut left".to_vec()), None);
    for later in [[ours.clone(), frame(2, &record)].concat(), frame(2, b"another encoding")] {
        assert!(refusal(later).unwrap().contains("`cordon store 2`"));
    }
    // The first entry's kind comes just before its build and its bug.
    let mut unknown_entry = record.clone();
    unknown_entry[record.windows(16).position(|it| it == [4; 16]).unwrap() - 2] = 100;
    for unknown in [vec![100], unknown_entry] {
        let refused = refusal([ours.clone(), frame(1, &unknown)].concat());
        assert!(refused.unwrap().contains("a newer version"));
    }
}
