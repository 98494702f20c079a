//! What a member makes of the notes that a power cut or a damaged disk has left it.

use cordon_host::committee::{self, Intent, Note, Proof};
use cordon_host::{LoggedBlock, Record};

use super::*;

/// The steps of the votes that it seals again, in order.
fn sealed_after_restart(notes: Vec<Note>) -> Vec<(Round, Phase)> {
    let mut disk = Recovery::new(genesis());
    notes.into_iter().for_each(|note| disk.add(Record::Note(Height(1), note)));
    let mut now = Time::ZERO;
    let mut host = Host::new(now, setup(members::<1>()[0], Epoch(0)), disk);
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
    let vote = Note::Vote(Intent { round, phase, batch: Batch::select([&entry]) });
    let proof = Note::Proof(entry, Proof::Inside);
    assert_eq!(sealed_after_restart(vec![proof.clone(), vote.clone()]), [(round, phase)]);
    assert_eq!(sealed_after_restart(vec![vote.clone()]), []);
    assert_eq!(sealed_after_restart(vec![vote, proof]), []);
}

#[test]
fn notes_are_recalled_in_the_order_of_their_steps() {
    let steps = [(Round(0), Phase::Precommit), (Round(1), Phase::Prevote)];
    let note = |&(round, phase)| Note::Vote(Intent { round, phase, batch: None });
    assert_eq!(sealed_after_restart(steps.iter().rev().map(note).collect()), steps);
}

#[test]
fn a_restart_checks_no_seal_and_takes_no_block_of_another_fleet() {
    struct Forbidden;
    impl Verifier for Forbidden {
        fn verify(&self, _: &[Claim]) -> bool {
            panic!("a seal was checked");
        }
    }
    let block = certify(&mut genesis(), &[Entry::Draw { epoch: Epoch(0), draw: 0 }]);
    let mut records = Vec::new();
    let log = |_: &Chain, installed| records.push(Record::Block(LoggedBlock::new(&installed, 0)));
    genesis().extend(&[block], log).unwrap();
    for (hosts, height) in [(12, Height(1)), (13, Height(0))] {
        let mut disk = Recovery::new(genesis_of(hosts, 1, Arc::new(Forbidden)));
        disk.add(records[0].clone());
        assert_eq!(disk.chain().height(), height);
    }
}
