//! A detection whose witnesses come and go from the committee.

use cordon_host::{Detection, RequestId, intake};

use super::*;

#[test]
fn a_report_counts_again_once_its_witness_has_left_its_seat() {
    let mut chain = genesis_chain();
    let mut blocks = rotate(&mut chain, |host| term_key(Epoch(1), host).public());
    let second = chain.committee().clone();
    blocks.extend(rotate(&mut chain, |host| term_key(Epoch(2), host).public()));
    let outside = |host| !genesis_chain().committee().has(host) && !chain.committee().has(host);
    let me = chain.fleet().hosts().find(|&host| outside(host) && !second.has(host)).unwrap();
    let witness = second.hosts().find(|&host| outside(host)).unwrap();

    let (mut host, input) = (start(genesis_chain(), me, Epoch(0)), vec![0; 8]);
    let detection = Detection {
        build: BuildId(0),
        bugs: vec![signature(1).bug],
        input: input.clone().into(),
        has_reads: false,
    };
    step(
        &mut host,
        Time::ZERO,
        Input::Detected { request_id: RequestId(1), detection, trimmed: None, took: Time::ZERO },
    );
    // The members let it recruit, and of all the hosts that it asks only one is willing.
    let now = Time::from_millis(200);
    for at in (1..=200).map(Time::from_millis) {
        for action in step(&mut host, at, Input::Tick) {
            let Action::Send { to, message: Message::Intake(message) } = action else { continue };
            let (from, answer) = match message {
                intake::Message::Claim(_) => (to, intake::Message::Recruit(signature(1))),
                intake::Message::Ask(it) => (vec![witness], intake::Message::Willing(it)),
                _ => continue,
            };
            for from in from {
                let message = Message::Intake(answer.clone());
                step(&mut host, at, Input::Message { from, message });
            }
        }
    }

    step(&mut host, now, first_blocks(witness, blocks[..2].to_vec()));
    let report = Statement::Report { signature: signature(1), input: Digest::of_bytes(&input) };
    let seal = identity(witness).seal(chain.fleet().id(), &report);
    let message = Message::Intake(intake::Message::Report { signature: signature(1), seal });
    let is_candidate = |action: &Action| {
        matches!(
            action,
            Action::Send { message: Message::Intake(intake::Message::Candidate(_)), .. }
        )
    };
    assert!(
        !step(&mut host, now, Input::Message { from: witness, message }).iter().any(is_candidate)
    );
    assert!(step(&mut host, now, first_blocks(witness, blocks)).iter().any(is_candidate));
}
