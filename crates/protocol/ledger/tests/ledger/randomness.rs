//! With a threshold of two, the holder of one key cannot choose who is drawn.

use super::*;

const KEYS: [HostId; 3] = [OPERATOR, HostId(1001), HostId(1002)];
const ROTATE: Command = Command::Rotate { entropy: Digest([0; 32]) };

fn three_operators() -> Chain {
    let mut chain = chain(4, 1, 80, 0);
    let add = |number: u8| {
        let keys =
            Operator { key: Some(key(KEYS[usize::from(number)]).public()), link: [number; 32] };
        Command::Operator { name: format!("other{number}"), keys: Some(keys) }
    };
    for next in [add(1), add(2), Command::Threshold(2)] {
        let entry = command(&chain, OPERATOR, next);
        append(&mut chain, &[entry]);
    }
    chain
}

fn approved(chain: &Chain, command: Command, by: [u8; 2], expires: Time) -> SignedCommand {
    let mut signed = chain.draft(command);
    for number in by {
        let (fleet, key) = (chain.fleet().id(), key(KEYS[usize::from(number)]));
        let approvers = [by[0].min(by[1]), by[0].max(by[1])];
        signed.approve_with_expiries(fleet, number, &key, expires, Vec::new(), &approvers);
    }
    signed
}

/// The approvers' numbers are public, so the outcome must depend on their secret keys as well.
#[test]
fn neither_approver_can_compute_the_outcome_without_the_other_s_key() {
    let (chain, stranger) = (three_operators(), key(HostId(5)));
    let (fleet, genuine) = (chain.fleet().id(), approved(&chain, ROTATE, [0, 1], Time::MAX));
    for number in [0, 1] {
        let mut guess = genuine.clone();
        guess.approve_with_expiries(fleet, number, &stranger, Time::MAX, Vec::new(), &[0, 1]);
        assert_ne!(guess.randomness(), genuine.randomness());
    }
}

fn after(chain: &Chain, signed: SignedCommand) -> Chain {
    let (mut chain, serial) = (chain.clone(), signed.serial);
    append(&mut chain, &[Entry::Command(Box::new(signed))]);
    assert_eq!(chain.serial(), serial);
    chain
}

#[test]
fn a_rotation_depends_on_each_approver_and_on_nothing_that_the_last_one_chooses() {
    let mut chain = three_operators();
    let drawn = |chain: &Chain, by, expires| {
        after(chain, approved(chain, ROTATE, by, expires)).nominees().to_vec()
    };
    let first = drawn(&chain, [0, 1], Time::MAX);
    assert_ne!(first, drawn(&chain, [0, 2], Time::MAX), "the drafter does not decide alone");
    assert_ne!(first, drawn(&chain, [2, 1], Time::MAX), "nor does the approver");
    assert_eq!(first, drawn(&chain, [0, 1], Time::from_secs(7)), "other seals change nothing");
    draw(&mut chain);
    assert_eq!(first, drawn(&chain, [0, 1], Time::MAX), "nor does waiting for another term");
}

#[test]
fn an_approver_cannot_leave_its_part_out_or_give_another() {
    let chain = three_operators();
    let genuine = approved(&chain, ROTATE, [0, 1], Time::MAX);
    let other = approved(&chain, Command::Rotate { entropy: Digest([1; 32]) }, [0, 1], Time::MAX);
    let admits = |part| {
        let mut signed = genuine.clone();
        signed.approvals[1].randomness = part;
        chain.admits(&Entry::Command(Box::new(signed))).is_ok()
    };
    let parts = [&genuine.approvals[1], &genuine.approvals[0], &other.approvals[1]];
    assert_eq!(parts.map(|it| admits(it.randomness)), [true, false, false]);
    assert!(!admits(None));
}

#[test]
fn the_drafter_of_a_token_does_not_decide_how_its_hosts_are_ranked() {
    let (chain, applicant) = (three_operators(), membership::applicant(0));
    let (key, datacenter) = (applicant.token, "0".into());
    let token = Token { key, datacenter, uses: 1, expires: Time::MAX, eligible: true };
    let seats = |by| {
        let mut chain =
            after(&chain, approved(&chain, Command::Token(token.clone()), by, Time::MAX));
        append(&mut chain, &[membership::join(applicant.clone())]);
        let is_drawn = |_| {
            draw(&mut chain);
            chain.awaits(HostId(80))
        };
        Vec::from_iter((0..60).map(is_drawn))
    };
    assert_ne!(seats([0, 1]), seats([0, 2]));
}

/// Operators 0 and 1 approve a rotation. A traitor on the committee sees it, and has key 2.
#[test]
fn a_thief_who_sees_an_approved_rotation_cannot_change_its_outcome() {
    let chain = three_operators();
    let (fleet, honest) = (chain.fleet().id(), approved(&chain, ROTATE, [0, 1], Time::MAX));
    let is_admitted =
        |it: &SignedCommand| chain.admits(&Entry::Command(Box::new(it.clone()))).is_ok();
    assert!(is_admitted(&honest) && is_admitted(&approved(&chain, ROTATE, [0, 2], Time::MAX)));
    for kept in [&[0][..], &[1], &[0, 1]] {
        for named in [[kept, &[2]].concat(), vec![0, 1]] {
            let mut rival = honest.clone();
            rival.approvals.retain(|it| kept.contains(&it.operator));
            rival.approve_with_expiries(fleet, 2, &key(KEYS[2]), Time::MAX, Vec::new(), &named);
            assert!(!is_admitted(&rival), "the thief chooses among several committees");
        }
    }
}
