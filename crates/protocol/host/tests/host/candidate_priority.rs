//! A true candidate stays ahead of false ones in a member's queue while the committee changes.

use cordon_host::intake::{self, witnesses};

use super::*;

fn fleet() -> Chain {
    genesis_chain_of(250, 1, Arc::new(Ed25519))
}

/// Whether the member replays this candidate at once.
fn replays(host: &mut Host, now: Time, from: HostId, bug: u8, mut reporters: [HostId; 2]) -> bool {
    let (signature, input) = (signature(bug), bytes::Bytes::from(vec![bug]));
    let report = Statement::Report { signature, input: Digest::of_bytes(&input) };
    let seal = |host| Report { host, seal: identity(host).seal(fleet().fleet().id(), &report) };
    reporters.sort();
    let candidate = Candidate { signature, input, reports: reporters.map(seal).to_vec() };
    let message = Message::Intake(intake::Message::Candidate(candidate));
    let actions = step(host, now, Input::Message { from, message });
    actions.iter().any(|action| matches!(action, Action::Replay { .. }))
}

/// A member of `chain`'s committee, whose replay of a doubted candidate never ends.
fn busy_with_junk(chain: &Chain) -> (Host, Time) {
    let (me, epoch) = (chain.committee().members()[0].host, chain.committee().epoch());
    let (mut host, mut now) = (start(chain.clone(), me, epoch), Time::ZERO);
    (0..3).for_each(|_| answer_a_call(&mut host, &mut now, chain.height(), 1));
    let liar = witnesses(chain, me, BuildId(0)).next().unwrap();
    let reporters = [liar, witnesses(chain, liar, BuildId(0)).nth(100).unwrap()];
    assert!(replays(&mut host, now, liar, 1, reporters));
    assert!(!replays(&mut host, now, liar, 2, reporters));
    (host, now)
}

/// A submitter and its first witness.
fn honest_pair(chain: &Chain) -> [HostId; 2] {
    let submitter = witnesses(chain, HostId(0), BuildId(0)).nth(7).unwrap();
    [submitter, witnesses(chain, submitter, BuildId(0)).next().unwrap()]
}

#[test]
fn a_candidate_that_was_witnessed_before_a_draw_keeps_its_rank() {
    let mut chain = fleet();
    let reporters = honest_pair(&chain);
    certify(&mut chain, &[Entry::Draw { epoch: Epoch(0), draw: 0 }]);
    let (mut host, now) = busy_with_junk(&chain);
    assert!(replays(&mut host, now, reporters[0], 3, reporters));
}

#[test]
fn a_candidate_that_an_outgoing_member_passes_on_is_trusted() {
    let mut chain = fleet();
    let heir = chain.committee().members()[1].host;
    rotate(&mut chain, |host| term_key(Epoch(1), host).public());
    let reporters = honest_pair(&chain);
    let (mut host, now) = busy_with_junk(&chain);
    assert!(replays(&mut host, now, heir, 3, reporters));
}
