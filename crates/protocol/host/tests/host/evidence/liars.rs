//! Liars whose evidence has sound reports and trips no bug.

use super::*;

/// How long an evidence replica takes to copy one candidate, if it does within a minute. A signer
/// answers each request after 1 ms, and a replay takes 5 ms. With `liars`, two ordinary hosts have
/// sealed reports on a harmless input, and one of them sends that every 0.5 ms.
fn time_to_copy(liars: bool) -> Option<Time> {
    let mut host = evidence_replica(&[vec![Entry::Signature(signature(1))]], vec![]);
    let reporters = ordinary::<2>();
    let signer = members::<2>().into_iter().find(|&member| member != host.id()).unwrap();
    let (genuine, harmless) = (reported("exploit"), reported("harmless"));
    let mut due = std::collections::BTreeMap::<u64, Vec<Input>>::new();
    for us in (0..60_000_000).step_by(500) {
        let mut inputs = due.remove(&us).unwrap_or_default();
        inputs.extend(
            liars.then(|| Input::Message { from: reporters[0], message: harmless.clone() }),
        );
        inputs.extend((host.next_tick() <= Time::from_micros(us)).then_some(Input::Tick));
        // The liar's datagram is read just after the end of a replay, and before the signer's.
        inputs.sort_by_key(|input| matches!(input, Input::Message { from, .. } if *from == signer));
        for action in inputs.into_iter().flat_map(|it| step(&mut host, Time::from_micros(us), it)) {
            let (after, input) = match action {
                Action::FindSigners { signature, .. } => {
                    (500, Input::Signers { signature, signers: vec![signer], outgoing: None })
                }
                Action::Send { to, message: Message::WantEvidence(_) } if to.contains(&signer) => {
                    (1000, Input::Message { from: signer, message: genuine.clone() })
                }
                Action::Replay { job, input, claim, .. } => (
                    5000,
                    Input::Replayed {
                        job,
                        bugs: Some(Vec::from_iter(claim.filter(|_| input == "exploit"))),
                    },
                ),
                Action::Save(Record::Candidate(..)) => return Some(Time::from_micros(us)),
                _ => continue,
            };
            due.entry(us + after).or_default().push(input);
        }
    }
    None
}

#[test]
fn liars_cannot_keep_a_replica_from_copying() {
    assert!(time_to_copy(false).unwrap() < Time::from_secs(2), "the control");
    assert!(time_to_copy(true).is_some(), "the candidate is never copied");
}
