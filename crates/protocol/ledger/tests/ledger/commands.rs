//! A command is valid only in the state that it was made for.

use super::*;

fn observe() -> Command {
    Command::Observe { service: "toy".into(), only: false }
}

fn obey(chain: &mut Chain, next: Command) {
    append(chain, &[command(chain, OPERATOR, next)]);
}

#[test]
fn no_command_can_use_up_the_serial_numbers() {
    let chain = chain(4, 1, 12, 0);
    let admits = |serial| {
        let mut signed = SignedCommand { serial, ..chain.draft(observe()) };
        signed.approve(chain.fleet().id(), 0, &key(OPERATOR), Time::MAX);
        chain.admits(&Entry::Command(Box::new(signed))).is_ok()
    };
    assert_eq!([0, 1, 2, u64::MAX].map(admits), [false, true, false, false]);
}

#[test]
fn a_revocation_lifts_only_the_signature_that_it_was_made_for() {
    let [mut ours, mut other] = [(); 2].map(|()| chain(4, 1, 12, 0));
    append(&mut ours, &[Entry::Signature(signature(1))]);
    append(&mut other, &[Entry::Signature(signature(2))]);
    let revocation = command(&ours, OPERATOR, Command::Revoke(LogIndex(1)));
    append(&mut ours, &[Entry::Signature(signature(3))]);
    assert!(ours.admits(&revocation).is_ok() && other.admits(&revocation).is_err());
}

#[test]
fn a_command_is_void_in_a_log_with_other_commands() {
    let [mut ours, mut other] = [(); 2].map(|()| chain(4, 1, 12, 0));
    obey(&mut ours, observe());
    obey(&mut other, Command::Threshold(1));
    let next = command(&ours, OPERATOR, observe());
    assert!(ours.admits(&next).is_ok() && other.admits(&next).is_err());
}

#[test]
fn an_update_cannot_undo_one_that_came_after_it_was_made() {
    let (mut chain, host) = (chain(4, 1, 12, 0), HostId(1));
    let old = chain.fleet().get(host).unwrap();
    let mut stale = chain.draft(Command::Update { host, record: old });
    let record =
        HostRecord::new(old.identity(), [1; 32], old.first_term(), old.address(), 0, false);
    obey(&mut chain, Command::Update { host, record });
    for serial in [1, 2] {
        stale.serial = serial;
        stale.approve(chain.fleet().id(), 0, &key(OPERATOR), Time::MAX);
        assert!(chain.admits(&Entry::Command(Box::new(stale.clone()))).is_err());
    }
}

#[test]
fn an_approval_cannot_be_prolonged() {
    let chain = chain(4, 1, 12, 0);
    let mut signed = chain.draft(observe());
    signed.approve(chain.fleet().id(), 0, &key(OPERATOR), Time::from_secs(30));
    signed.approvals[0].expires = Time::MAX;
    assert_eq!(chain.admits(&Entry::Command(Box::new(signed))), Err(Rejection::TooFewOperators));
}

#[test]
fn a_later_expiry_is_sealed_and_holds_only_for_the_members_that_it_names() {
    let (chain, [soon, late]) = (chain(4, 1, 12, 0), [30, 9000].map(Time::from_secs));
    let naming = |hosts: &[u32]| {
        let (mut signed, clocks) =
            (chain.draft(observe()), hosts.iter().map(|&it| (HostId(it), late)));
        signed.approve_with_expiries(
            chain.fleet().id(),
            0,
            &key(OPERATOR),
            soon,
            clocks.collect(),
            &[0],
        );
        signed
    };
    let entry = |signed| Entry::Command(Box::new(signed));
    let expiries = [0, 2].map(|host| chain.expiry(&entry(naming(&[2])), HostId(host)));
    assert_eq!(expiries, [Some(soon), Some(late)]);
    let mut changed = naming(&[2]);
    changed.approvals[0].member_expiries[0].0 = HostId(0);
    let verdicts =
        [naming(&[2]), naming(&[0, 1, 2, 3]), changed].map(|it| chain.admits(&entry(it)).is_ok());
    assert_eq!(verdicts, [true, false, false]);
}

#[test]
fn successors_that_were_sent_ahead_count_only_once_the_build_is_active() {
    let (mut chain, build) = (chain(4, 1, 20, 0), BuildId(1));
    let links = |pairs: &[(u64, u64)]| {
        let link = |&(entry, from)| Successor { entry: LogIndex(entry), from: LogIndex(from) };
        Vec::from_iter(pairs.iter().map(link))
    };
    let ahead = |kept, pairs| Command::Successors { build, kept, successors: links(pairs) };
    let activate =
        |pairs| Command::Activate { build, carried_through: LogIndex(0), successors: links(pairs) };
    let give = |chain: &mut Chain, next| {
        let entry = command(chain, OPERATOR, next);
        chain.admits(&entry).map(|()| append(chain, &[entry])).is_ok()
    };
    let follows =
        |chain: &Chain| [11, 12, 13].map(|it| chain.services().lineage(LogIndex(it)).len() > 1);
    assert!(!give(&mut chain, ahead(0, &[])), "the build is not staged");
    let module = Module { name: "toy".into(), digest: Digest([1; 32]), bytes: 1 };
    assert!(give(&mut chain, Command::Enrol(module)));
    assert!(give(&mut chain, ahead(0, &[(11, 1), (12, 2)])));
    assert_eq!(follows(&chain), [false; 3]);
    for bad in [ahead(3, &[]), ahead(2, &[(11, 5)]), activate(&[(11, 5)])] {
        assert!(!give(&mut chain, bad));
    }
    assert!(give(&mut chain, ahead(1, &[])) && give(&mut chain, activate(&[(13, 3)])));
    assert_eq!(follows(&chain), [true, false, true]);
    assert!(!give(&mut chain, ahead(0, &[])), "the build is active");
}
