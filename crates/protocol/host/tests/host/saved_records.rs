//! What a member makes of the records that a power cut or a damaged disk has left it.

use cordon_host::committee::{self, Proof, UnsealedVote, WalRecord};
use cordon_host::{Detection, Lift, LoggedBlock, Record, Reply, RequestId};

use super::*;

/// The round and phase of each vote that a member seals again after restarting with these records.
fn sealed_after_restart(wal_records: Vec<WalRecord>) -> Vec<(Round, Phase)> {
    let mut disk = Recovery::new(genesis_chain());
    wal_records
        .into_iter()
        .for_each(|wal_record| disk.add(Record::WalRecord(Height(1), wal_record)));
    sealed_after_restart_from(disk)
}

fn sealed_after_restart_from(disk: Recovery) -> Vec<(Round, Phase)> {
    let mut now = Time::ZERO;
    let mut host = Host::new(now, setup(members::<1>()[0], Epoch(0)), disk).unwrap();
    step(&mut host, now, Input::Module { digest: Digest::default(), loaded: true });
    (0..3).for_each(|_| answer_a_call(&mut host, &mut now, Height(0), 1));
    let last_vote = |action| match action {
        Action::Send {
            message: Message::Committee(committee::Message::Ballot(ballot)), ..
        } => ballot.votes.last().map(|vote| (vote.round, vote.phase)),
        _ => None,
    };
    (0..4).flat_map(|_| step(&mut host, now, Input::Synced)).filter_map(last_vote).collect()
}

#[test]
fn a_prevote_whose_proof_was_torn_is_never_sealed() {
    let entry = Entry::Draw { epoch: Epoch(0), draw: 0 };
    let (round, phase) = (Round(0), Phase::Prevote);
    let vote = WalRecord::Vote(UnsealedVote { round, phase, batch: Batch::select([&entry]) });
    let proof = WalRecord::Proof(entry, Proof::SelfContained);
    assert_eq!(sealed_after_restart(vec![proof.clone(), vote.clone()]), [(round, phase)]);
    assert_eq!(sealed_after_restart(vec![vote.clone()]), []);
    assert_eq!(sealed_after_restart(vec![vote, proof]), []);
}

#[test]
fn wal_records_are_restored_in_the_order_of_their_steps() {
    let steps = [(Round(0), Phase::Precommit), (Round(1), Phase::Prevote)];
    let wal_record = |&(round, phase)| WalRecord::Vote(UnsealedVote { round, phase, batch: None });
    assert_eq!(sealed_after_restart(steps.iter().rev().map(wal_record).collect()), steps);
}

/// A power cut has torn the first block, and kept a vote on the second.
#[test]
fn a_vote_on_a_later_block_does_not_displace_those_on_the_next() {
    let (mut disk, round, phase) = (Recovery::new(genesis_chain()), Round(1), Phase::Precommit);
    for height in [1, 2].map(Height) {
        let vote = WalRecord::Vote(UnsealedVote { round, phase, batch: None });
        disk.add(Record::WalRecord(height, vote));
    }
    assert_eq!(sealed_after_restart_from(disk), [(round, phase)]);
}

/// A disk that holds one block of the usual fleet, read by a host of a fleet of `hosts`.
fn disk_with_a_block(hosts: u32, change: impl Fn(&mut Block)) -> Recovery {
    let (mut chain, mut disk) =
        (genesis_chain(), Recovery::new(genesis_chain_of(hosts, 1, Arc::new(Ed25519))));
    let block = certify(&mut genesis_chain(), &[Entry::Signature(signature(1))]);
    let mut logged =
        LoggedBlock::new(&chain.install(chain.certify(&[block]).unwrap().remove(0)), 0);
    change(&mut logged.block);
    disk.add(Record::Block(logged));
    disk
}

#[test]
fn a_restart_takes_no_block_of_another_fleet_and_refuses_a_planted_one() {
    let setup = setup(members::<1>()[0], Epoch(0));
    let start = |disk| Host::new(Time::ZERO, setup.clone(), disk).map(|host| host.chain().height());
    assert_eq!(start(disk_with_a_block(12, |_| ())), Ok(Height(1)));
    assert_eq!(start(disk_with_a_block(13, |_| ())), Ok(Height(0)));
    let plant = |block: &mut Block| block.batch = Batch([Entry::Signature(signature(2))].into());
    assert_eq!(start(disk_with_a_block(12, plant)), Err(Rejection::BadSeal));
}

#[test]
fn saved_detections_count_towards_the_limits_before_the_host_is_ready() {
    let detection = |bug, bytes| Detection {
        build: BuildId(0),
        bugs: vec![signature(bug).bug],
        input: vec![0; bytes].into(),
        has_reads: false,
    };
    let is_refused = |saved: &[Detection], detection| {
        let mut setup = setup(ordinary::<1>()[0], Epoch(0));
        (setup.limits.0.submissions, setup.limits.0.submission_bytes) = (2, 100);
        let mut disk = Recovery::new(genesis_chain());
        saved.iter().for_each(|it| disk.add(Record::Detection(Height(0), it.clone())));
        let mut host = Host::new(Time::ZERO, setup, disk).unwrap();
        let input = Input::Detected {
            request_id: RequestId(1),
            detection,
            trimmed: None,
            took: Time::ZERO,
        };
        let actions = step(&mut host, Time::ZERO, input);
        assert!(!host.is_ready());
        actions.iter().any(|action| matches!(action, Action::Reply(_, Reply::Busy)))
    };
    assert!(!is_refused(&[detection(1, 60)], detection(3, 40)));
    assert!(is_refused(&[detection(1, 60)], detection(3, 41)));
    assert!(is_refused(&[detection(1, 1), detection(2, 1)], detection(3, 1)));
}

/// The member takes up a saved vote at the first block of a page, and the second block ends its term.
#[test]
fn a_sync_that_the_last_term_asked_for_seals_no_vote_of_the_next() {
    let mut chain = genesis_chain();
    let blocks = rotate(&mut chain, |host| term_key(Epoch(1), host).public());
    let me = members::<4>().into_iter().find(|&host| chain.committee().has(host)).unwrap();
    // The first case is the control.
    for heights in [&[3][..], &[2, 3]] {
        let (mut disk, mut setup) = (Recovery::new(genesis_chain()), setup(me, Epoch(0)));
        let vote = UnsealedVote { round: Round(0), phase: Phase::Prevote, batch: None };
        for &height in heights {
            disk.add(Record::WalRecord(Height(height), WalRecord::Vote(vote.clone())));
        }
        setup.term_keys.push((Epoch(1), term_key(Epoch(1), me)));
        let (mut host, mut now) = (Host::new(Time::ZERO, setup, disk).unwrap(), Time::ZERO);
        step(&mut host, now, Input::Module { digest: Digest::default(), loaded: true });
        (0..3).for_each(|_| answer_a_call(&mut host, &mut now, Height(0), 1));
        assert!(host.status().round.is_some());

        let from = ordinary::<1>()[0];
        let actions = step(&mut host, now, first_blocks(from, blocks.clone()));
        let earlier_syncs = actions.iter().filter(|it| matches!(it, Action::Sync)).count();
        assert!(host.chain().height() == Height(2) && host.status().round.is_none());
        (0..3).for_each(|_| answer_a_call(&mut host, &mut now, Height(2), 1));
        let mut is_sealed_after = |syncs| {
            (0..syncs).flat_map(|_| step(&mut host, now, Input::Synced)).any(|action| {
                let Action::Send { message, .. } = action else { return false };
                matches!(message, Message::Committee(committee::Message::Ballot(_)))
            })
        };
        assert!(!is_sealed_after(earlier_syncs), "{heights:?}: the vote is not on the disk yet");
        assert!(is_sealed_after(4));
    }
}

#[test]
fn a_lost_lift_holds_until_a_quorum_shows_that_its_block_was_given_up() {
    let may_block = |last_two: Presence| {
        let (mut disk, mut now) = (Recovery::new(genesis_chain()), Time::ZERO);
        disk.note_lifts(vec![Lift { signature: None, height: Height(1) }]);
        let mut host = Host::new(now, setup(ordinary::<1>()[0], Epoch(0)), disk).unwrap();
        step(&mut host, now, Input::Module { digest: Digest::default(), loaded: true });
        let (from, nonce) = let_it_ask(&mut host, &mut now);
        let certificate = freshness_certificate(&genesis_chain(), nonce, [0; 3]);
        let message = freshness::Message::FreshnessCertificate(certificate);
        step(&mut host, now, freshness_message(from, message));
        assert!(host.is_ready() && !host.standing().may_block);
        for _ in 0..3 {
            now += Time::from_secs(2);
            let actions = step(&mut host, now, Input::Tick);
            answer(&mut host, now, actions, |from| {
                Some(if members::<2>().contains(&from) { Presence::default() } else { last_two })
            });
        }
        host.standing().may_block
    };
    let idle = Presence::default();
    let has_given_up = Presence { voting: true, forgot_vote: true, ..idle };
    assert!(may_block(idle) && may_block(has_given_up));
    assert!(!may_block(Presence { voting: true, ..idle }));
    assert!(!may_block(Presence { height: Height(1), ..idle }));
    assert!(!may_block(Presence { lost: true, ..idle }));
    assert!(!may_block(Presence { lost: true, ..has_given_up }));
}

/// The chain that the disk begins with stands for a snapshot, so the host never reads the signature's block.
#[test]
fn a_detection_that_was_ordered_is_not_submitted_again_after_a_revocation_is_lifted() {
    let mut chain = genesis_chain();
    certify(&mut chain, &[Entry::Signature(signature(1))]);
    for change in [Command::Revoke(LogIndex(1)), Command::Allow(LogIndex(1))] {
        let entry = command(&chain, change, Time::MAX);
        certify(&mut chain, &[entry]);
    }
    let submitting = |saved_at| {
        let (bugs, input) = (vec![signature(1).bug], vec![0].into());
        let detection = Detection { build: BuildId(0), bugs, input, has_reads: false };
        let (mut disk, mut now) = (Recovery::new(chain.clone()), Time::ZERO);
        disk.add(Record::Detection(saved_at, detection));
        let mut host = Host::new(now, setup(ordinary::<1>()[0], Epoch(0)), disk).unwrap();
        step(&mut host, now, Input::Module { digest: Digest::default(), loaded: true });
        let (from, nonce) = let_it_ask(&mut host, &mut now);
        let certificate = freshness_certificate(&chain, nonce, [3; 3]);
        let message = freshness::Message::FreshnessCertificate(certificate);
        step(&mut host, now, freshness_message(from, message));
        assert!(host.is_ready());
        host.status().submitting
    };
    assert_eq!(submitting(Height(3)), 1, "the control, a new attack");
    assert_eq!(submitting(Height(0)), 0);
}

/// The disk has lost block 1. Block 2 orders a signature, so the start drops the certificate that confirmed it.
#[test]
fn a_host_that_drops_a_certificate_for_a_block_beyond_a_gap_is_not_ready_without_that_block() {
    let (mut chain, mut copy) = (genesis_chain(), genesis_chain());
    let confirmed = super::certificates::certificate(&chain, 1, &[1]);
    let blocks = [9, 1].map(|bug| certify(&mut chain, &[Entry::Signature(signature(bug))]));
    let newer = super::certificates::certificate(&chain, 2, &[2]);
    let install = |block| copy.install(copy.certify(&[block]).unwrap().remove(0));
    let [_, second] = blocks.clone().map(install);
    let mut disk = Recovery::new(genesis_chain());
    disk.add(Record::Certificate(confirmed));
    disk.add(Record::Block(LoggedBlock::new(&second, 0)));
    disk.add(Record::Certificate(newer));

    let (mut now, [member]) = (Time::ZERO, members());
    let mut host = Host::new(now, setup(ordinary::<1>()[0], Epoch(0)), disk).unwrap();
    step(&mut host, now, Input::Module { digest: Digest::default(), loaded: true });
    assert!(!host.context().is_confirmed(signature(1)));
    let (from, nonce) = let_it_ask(&mut host, &mut now);
    let certificate = freshness_certificate(&chain, nonce, [2; 3]);
    let message = freshness::Message::FreshnessCertificate(certificate);
    step(&mut host, now, freshness_message(from, message));
    step(&mut host, now, first_blocks(member, blocks[..1].to_vec()));
    assert!(!host.is_ready());
    step(&mut host, now, first_blocks(member, blocks.to_vec()));
    assert!(host.is_ready() && !host.chain().is_open(signature(1)));
}
