//! The queue of replays counts a proof's input and not its reports, so those must be bounded before it.

use bytes::Bytes;
use cordon_host::committee::{self, Proof};

use crate::*;

/// Twice what the queue of replays is meant to hold.
const HELD_BYTES_MAX: usize = 32 << 20;

/// A traitor lists a made-up signature, and keeps the member's replays busy with harmless proofs of
/// it. It then sends `candidate` as a proof 60 times. Returns how many of those bytes the member holds.
fn held_bytes(candidate: Candidate) -> usize {
    let ([me, traitor], chain, signature) = (members(), genesis_chain(), candidate.signature);
    let (mut host, now) = seated(chain.clone(), me);
    let mut send = |message| step(&mut host, now, Input::Message { from: traitor, message });
    let proof = |candidate| {
        let entry = Entry::Signature(signature);
        Message::Committee(committee::Message::Proof(entry, Proof::Candidate(candidate)))
    };
    let (sequence, signatures) = (Sequence::default().next(), [signature].into());
    let list = Confirmation { sequence, height: Height(0), signatures };
    let seal =
        term_key(Epoch(0), traitor).seal(chain.fleet().id(), &Statement::Confirmation(&list));
    send(Message::Committee(committee::Message::Confirm { list, seal, unreplayed: Vec::new() }));

    let input = Bytes::from("slow");
    let statement = Statement::Report { signature, input: Digest::of_bytes(&input) };
    let report = |host| Report { host, seal: identity(host).seal(chain.fleet().id(), &statement) };
    let slow = Candidate { signature, input, reports: ordinary::<2>().map(report).into() };
    let actions = Vec::from_iter((0..2).flat_map(|_| send(proof(slow.clone()))));
    assert!(actions.iter().any(|action| matches!(action, Action::Replay { .. })));

    // The member holds a proof for as long as it shares that proof's input with this test.
    let (bytes, mut inputs) = (encode(&proof(candidate)), Vec::new());
    for message in (0..60).filter_map(|_| Message::decode(&bytes)) {
        if let Message::Committee(committee::Message::Proof(_, Proof::Candidate(it))) = &message {
            inputs.push(it.input.clone());
        }
        send(message);
    }
    inputs.iter().filter(|input| !input.is_unique()).count() * bytes.len()
}

#[test]
fn a_traitors_proofs_take_bounded_memory() {
    let candidate = |input_bytes, reports| Candidate {
        signature: signature(1),
        input: vec![0; input_bytes].into(),
        reports: vec![Report { host: HostId(0), seal: Seal::default() }; reports],
    };
    assert!(
        held_bytes(candidate(4_000_000, 2)) <= HELD_BYTES_MAX,
        "the control, with large inputs"
    );
    let held = held_bytes(candidate(1, 62_000));
    assert!(held <= HELD_BYTES_MAX, "the member holds too much: {held} bytes");
}
