//! A member adds up the reports of detectors that caught different variants of one bug.

use cordon_host::intake::Message::{Claim, Handoff, Recruit, Want};
use cordon_host::{Stage, intake};

use super::*;

/// The claim of a host, with the seal of `sealer`.
fn claim(sealer: HostId) -> intake::Message {
    let (signature, fleet) = (signature(1), genesis_chain().fleet().id());
    let seal = identity(sealer).seal(fleet, &Statement::detection(signature));
    Claim(intake::Claim { signature, seal, input_bytes: 1, has_candidate: false })
}

fn hear(host: &mut Host, now: Time, from: HostId, message: intake::Message) -> Vec<Action> {
    step(host, now, Input::Message { from, message: Message::Intake(message) })
}

fn recipients(actions: &[Action], of: intake::Message) -> Vec<HostId> {
    let to = |action: &Action| match action {
        Action::Send { to, message: Message::Intake(sent) } if *sent == of => to.clone(),
        _ => Vec::new(),
    };
    actions.iter().flat_map(to).collect()
}

#[test]
fn a_member_fetches_an_input_only_on_valid_reports_of_ordinary_hosts_and_replays_it() {
    let ([me, other], [first, forger, second, stranger]) = (members(), ordinary());
    let (mut host, now) = seated(genesis_chain(), me);
    let actions = hear(&mut host, now, first, claim(first));
    assert_eq!(recipients(&actions, Recruit(signature(1))), [first]);
    for (from, sealer) in [(first, first), (forger, first), (other, other)] {
        assert_eq!(recipients(&hear(&mut host, now, from, claim(sealer)), Want(signature(1))), []);
    }
    let actions = hear(&mut host, now, second, claim(second));
    let [asked] = recipients(&actions, Want(signature(1)))[..] else { panic!("one is asked") };

    let mut hand_over = |from| {
        let handoff = Handoff { signature: signature(1), input: vec![1].into() };
        hear(&mut host, now, from, handoff).into_iter().find_map(|action| match action {
            Action::Replay { job, .. } => Some(job),
            _ => None,
        })
    };
    assert!(hand_over(stranger).is_none(), "an input that nobody asked for");
    let job = hand_over(asked).unwrap();
    let actions = step(&mut host, now, Input::Replayed { job, bugs: Some(vec![signature(1).bug]) });
    assert!(actions.iter().any(|action| matches!(action, Action::Reached(_, Stage::Admitted))));
}
