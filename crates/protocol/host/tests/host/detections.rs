//! A detection that a host has accepted is not lost with that host, or by a log that is read out of order.

use cordon_host::{Detection, LoggedBlock, Record, Reply, RequestId};

use crate::*;

fn detection(bug: u8) -> Detection {
    let (bugs, input) = (vec![signature(bug).bug], vec![bug].into());
    Detection { build: BuildId(0), bugs, input, has_reads: false }
}

/// Hands in a detection, and lets the disk sync it. Returns all that the host does.
fn detect(host: &mut Host, now: &mut Time, bug: u8) -> Vec<Action> {
    let (request_id, detection) = (RequestId(bug.into()), detection(bug));
    let mut actions = step(
        host,
        *now,
        Input::Detected { request_id, detection, trimmed: None, took: Time::ZERO },
    );
    *now += Time::from_secs(4);
    actions.extend(step(host, *now, Input::Tick));
    assert_ne!(reply(&actions), Some(Reply::Kept), "the input is not synced yet");
    for _ in 0..actions.iter().filter(|it| matches!(it, Action::Sync)).count() {
        actions.extend(step(host, *now, Input::Synced));
    }
    actions
}

fn reply(actions: &[Action]) -> Option<Reply> {
    actions.iter().find_map(|it| if let Action::Reply(_, it) = it { Some(*it) } else { None })
}

/// A log in which signature 1 is ordered, another follows, and the first is revoked and allowed.
fn revoked_and_allowed() -> (Chain, Vec<Block>) {
    let mut chain = genesis_chain();
    let mut blocks =
        Vec::from([1, 2].map(|bug| certify(&mut chain, &[Entry::Signature(signature(bug))])));
    for next in [Command::Revoke(LogIndex(1)), Command::Allow(LogIndex(1))] {
        let entry = command(&chain, next, Time::MAX);
        blocks.push(certify(&mut chain, &[entry]));
    }
    (chain, blocks)
}

fn block_records(blocks: &[Block]) -> Vec<Record> {
    let mut chain = genesis_chain();
    let record = |block| {
        let certified = chain.certify(block).unwrap().remove(0);
        Record::Block(LoggedBlock::new(&chain.install(certified), 0))
    };
    blocks.chunks(1).map(record).collect()
}

#[test]
fn a_detection_that_only_this_host_has_is_kept_but_not_called_reported() {
    let (mut host, mut now) = (start(genesis_chain(), ordinary::<1>()[0], Epoch(0)), Time::ZERO);
    assert_eq!(reply(&detect(&mut host, &mut now, 1)), Some(Reply::Kept));
    assert!(host.is_submitting());

    let (request_id, detection) = (RequestId(2), detection(1));
    let again = Input::Detected { request_id, detection, trimmed: None, took: Time::ZERO };
    let actions = step(&mut host, now, again);
    let is_work = |it: &Action| matches!(it, Action::Send { .. } | Action::Save(_) | Action::Sync);
    assert!(reply(&actions).is_none() && !actions.iter().any(is_work), "a retry only waits");
    let block = certify(&mut genesis_chain(), &[Entry::Signature(signature(1))]);
    let actions = step(&mut host, now, first_blocks(members::<1>()[0], vec![block]));
    assert_eq!(reply(&actions), None, "a later block may have revoked and allowed it");
    assert_eq!(reply(&make_current(&mut host, &mut now)), Some(Reply::Reported));
}

#[test]
fn a_member_that_is_leaving_does_not_promise_to_keep_a_detection() {
    let (mut chain, [leaver, other]) = (genesis_chain(), members());
    let entry = command(&chain, Command::Leave(leaver), Time::MAX);
    let block = certify(&mut chain, &[entry]);
    for (member, expected) in [(other, Reply::Kept), (leaver, Reply::Busy)] {
        let (mut host, mut now) = (start(genesis_chain(), member, Epoch(0)), Time::ZERO);
        step(&mut host, now, first_blocks(members::<3>()[2], vec![block.clone()]));
        assert_eq!(reply(&detect(&mut host, &mut now, 1)), Some(expected));
        assert!(host.is_submitting());
    }
}

#[test]
fn only_an_operators_notice_of_removal_stops_a_host_from_keeping_and_only_for_its_time() {
    let ([me, other], within) = (ordinary(), Time::from_secs(60));
    for (from, expected) in [(other, Reply::Kept), (HostId(u32::MAX), Reply::Busy)] {
        let (mut host, mut now) = (start(genesis_chain(), me, Epoch(0)), Time::ZERO);
        let message = cordon_host::Message::Leaving { nonce: 1, within };
        step(&mut host, now, Input::Message { from, message });
        assert_eq!(reply(&detect(&mut host, &mut now, 1)), Some(expected));
        assert!(host.is_submitting());
        now = within;
        assert_eq!(reply(&detect(&mut host, &mut now, 2)), Some(Reply::Kept));
    }
}

#[test]
fn a_notice_of_removal_is_answered_only_once_it_is_synced() {
    let ([me], within) = (ordinary(), Time::from_secs(60));
    let (mut host, now) = (start(genesis_chain(), me, Epoch(0)), Time::ZERO);
    let answers = |actions: &[Action]| {
        actions.iter().any(|it| {
            matches!(it, Action::Send { message: cordon_host::Message::Present { .. }, .. })
        })
    };
    let (from, message) = (HostId(u32::MAX), cordon_host::Message::Leaving { nonce: 1, within });
    let actions = step(&mut host, now, Input::Message { from, message });
    assert!(!answers(&actions), "K24: a power cut could still undo the notice");
    assert!(answers(&step(&mut host, now, Input::Synced)));
}

#[test]
fn a_notice_of_removal_outlasts_a_restart() {
    let ([me], within) = (ordinary(), Time::from_secs(60));
    let (mut host, mut now) = (start(genesis_chain(), me, Epoch(0)), Time::ZERO);
    let (from, message) = (HostId(u32::MAX), cordon_host::Message::Leaving { nonce: 1, within });
    let mut disk = Recovery::new(genesis_chain());
    for action in step(&mut host, now, Input::Message { from, message }) {
        if let Action::Save(record) = action {
            disk.add(record);
        }
    }
    let mut host = Host::new(now, setup(me, Epoch(0)), disk).unwrap();
    assert_eq!(reply(&detect(&mut host, &mut now, 1)), Some(Reply::Busy), "K24");
    now = within;
    assert_eq!(reply(&detect(&mut host, &mut now, 2)), Some(Reply::Kept));
}

/// Block 2 was damaged, and its new copy comes after the detection, as do those of the later blocks.
#[test]
fn a_detection_outlasts_every_restart_after_damage_to_a_block_before_its_revocation() {
    let (chain, blocks) = revoked_and_allowed();
    let (log, mut disk) = (block_records(&blocks), Recovery::new(genesis_chain()));
    let saved = [Record::Detection(chain.height(), detection(1))];
    let records = [&log[..1], &[Record::Lost(true)], &log[2..], &saved, &log[1..]].concat();
    records.into_iter().for_each(|record| disk.add(record));
    let (mut setup, mut now) = (setup(ordinary::<1>()[0], Epoch(0)), Time::ZERO);
    setup.limits.0.submissions = 1;
    let mut host = Host::new(now, setup, disk).unwrap();
    assert_eq!(host.chain().height(), chain.height());
    assert_eq!(reply(&detect(&mut host, &mut now, 3)), Some(Reply::Busy), "it fills the one place");
}

#[test]
fn a_bug_is_saved_again_after_one_page_has_ordered_revoked_and_allowed_it() {
    let (mut host, mut now) = (start(genesis_chain(), ordinary::<1>()[0], Epoch(0)), Time::ZERO);
    let saves = |actions: Vec<Action>| {
        actions.iter().any(|it| matches!(it, Action::Save(Record::Detection(..))))
    };
    assert!(saves(detect(&mut host, &mut now, 1)));
    assert!(!saves(detect(&mut host, &mut now, 1)), "one input is enough");
    step(&mut host, now, first_blocks(members::<1>()[0], revoked_and_allowed().1));
    assert_eq!(host.chain().height(), Height(4));
    assert!(saves(detect(&mut host, &mut now, 1)), "a start would drop the first record");
}
