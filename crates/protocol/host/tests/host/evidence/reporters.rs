//! Whose reports a copy of evidence may have, when the committee before its signers ordered no signature.

use super::*;

/// Whether a replica replays a candidate whose reporters are one of the signers and an `other` host.
fn is_replayed(other: fn(&Chain, HostId) -> bool, has_handover: bool) -> bool {
    let mut chain = genesis_chain();
    let mut blocks = rotate(&mut chain, |host| term_key(Epoch(1), host).public());
    blocks.push(certify(&mut chain, &[Entry::Signature(signature(1))]));
    let batches = Vec::from_iter(blocks.iter().map(|block| block.batch.entries().to_vec()));
    let mut host = evidence_replica(&batches, vec![]);

    let is_new = |&it: &HostId| !chain.outgoing().has(it) && it != host.id();
    let signer = chain.committee().hosts().find(is_new).unwrap();
    let mut reporters = [signer, chain.fleet().hosts().find(|&it| other(&chain, it)).unwrap()];
    reporters.sort();
    let statement = Statement::Report { signature: signature(1), input: Digest::of_bytes(b"it") };
    let report = |host| Report { host, seal: identity(host).seal(chain.fleet().id(), &statement) };
    let reports = reporters.map(report).into();
    let candidate = Candidate { signature: signature(1), input: "it".into(), reports };

    let outgoing = has_handover.then(|| chain.outgoing().hosts().collect());
    let signers = Input::Signers { signature: signature(1), signers: vec![signer], outgoing };
    step(&mut host, Time::ZERO, signers);
    let answer = Input::Message { from: signer, message: Message::Evidence(candidate) };
    step(&mut host, Time::ZERO, answer).iter().any(|it| matches!(it, Action::Replay { .. }))
}

#[test]
fn a_copy_needs_reporters_from_outside_one_committee() {
    let ordinary = |chain: &Chain, it| !chain.outgoing().has(it) && !chain.committee().has(it);
    let outgoing = |chain: &Chain, it| chain.outgoing().has(it);
    assert!(is_replayed(ordinary, true), "it was inherited");
    assert!(!is_replayed(ordinary, false), "the host cannot tell yet");
    assert!(!is_replayed(outgoing, true) && !is_replayed(outgoing, false));
}
