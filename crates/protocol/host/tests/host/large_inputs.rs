//! Liars who pad a true exploit, so that correct hosts cannot pass it on, or are slow to.

use bytes::Bytes;
use cordon_host::{Detection, RequestId, committee, intake};

use super::*;

/// Every kind of message that carries a captured input.
fn messages_with(input: Bytes) -> [Message; 5] {
    let signature = signature(1);
    let candidate = Candidate { signature, input: input.clone(), reports: Vec::new() };
    let proof = committee::Proof::Candidate(candidate.clone());
    [
        Message::Intake(intake::Message::Handoff { signature, input: input.clone() }),
        Message::Intake(intake::Message::Check { signature, input }),
        Message::Intake(intake::Message::Candidate(candidate.clone())),
        Message::Committee(committee::Message::Proof(Entry::Signature(signature), proof)),
        Message::Evidence(candidate),
    ]
}

#[test]
fn every_message_refuses_an_input_that_is_too_large_to_report() {
    for (bytes, is_valid) in [(4 << 20, true), ((4 << 20) + 1, false)] {
        for message in messages_with(vec![0; bytes].into()) {
            assert_eq!(Message::decode(&encode(&message)).is_some(), is_valid, "{message:?}");
        }
    }
}

/// A host replays a peer's input as an aggregator, and then detects the same bug itself. Each input is given as its
/// size and the milliseconds of its replay. Returns the size of the input that witnesses are sent.
fn submitted_size(adopted: (usize, u64), own: (usize, u64)) -> usize {
    let [me, peer] = ordinary();
    let (mut host, bugs) = (start(genesis_chain(), me, Epoch(0)), vec![signature(1).bug]);
    let handoff =
        intake::Message::Handoff { signature: signature(1), input: vec![0; adopted.0].into() };
    let handoff = Input::Message { from: peer, message: Message::Intake(handoff) };
    let mut now = Time::from_millis(adopted.1);
    for action in step(&mut host, Time::ZERO, handoff) {
        if let Action::Replay { job, .. } = action {
            step(&mut host, now, Input::Replayed { job, bugs: Some(bugs.clone()) });
        }
    }

    let detection =
        Detection { build: BuildId(0), bugs, input: vec![1; own.0].into(), has_reads: false };
    let took = Time::from_millis(own.1);
    let mut inputs =
        vec![Input::Detected { request_id: RequestId(1), detection, trimmed: None, took }];
    while now < Time::from_secs(2) {
        let input = inputs.pop().unwrap_or_else(|| {
            now = now.max(host.next_tick());
            Input::Tick
        });
        for action in step(&mut host, now, input) {
            let Action::Send { to, message: Message::Intake(message) } = action else { continue };
            match message {
                intake::Message::Check { input, .. } => return input.len(),
                intake::Message::Offer(signature) => inputs.extend(to.into_iter().map(|from| {
                    let message = Message::Intake(intake::Message::Want(signature));
                    Input::Message { from, message }
                })),
                _ => {}
            }
        }
    }
    panic!("no witness was asked");
}

#[test]
fn a_host_submits_its_own_input_whatever_a_peer_has_handed_it() {
    assert_eq!(submitted_size((4 << 20, 1), (4, 1)), 4);
    assert_eq!(submitted_size((4, 100), (8, 1)), 8);
    assert_eq!(submitted_size((4, 1), (4 << 20, 1)), 4 << 20);
}
