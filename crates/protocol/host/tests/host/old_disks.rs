//! A host whose disk is old needs more than the word of that disk's committee, which may have kept its keys.

use cordon_host::{LoggedBlock, Record};

use super::*;

const DAY: Time = Time::from_secs(24 * 3600);

/// Starts `me` with a disk whose one block is `age` old. The committee of that disk attests that log, and each
/// host that is called answers with the head that `head_of` gives, if any. It is also given the disk's head.
fn is_ready(me: HostId, age: Time, head_of: impl Fn(HostId, Digest) -> Option<Digest>) -> bool {
    let (mut chain, mut disk) = (genesis_chain(), Recovery::new(genesis_chain()));
    let observe = Command::Observe { service: "toy".into(), only: true };
    let block = certify(&mut chain.clone(), &[command(&chain, observe, Time::MAX)]);
    let installed = chain.install(chain.certify(&[block]).unwrap().remove(0));
    disk.add(Record::Block(LoggedBlock::new(&installed, DAY.as_micros() as u64)));

    let mut host = Host::new(Time::ZERO, setup(me, Epoch(0)), disk).unwrap();
    let mut actions = step(&mut host, Time::ZERO, Input::Date(DAY + age));
    let module = Input::Module { digest: Digest::default(), loaded: true };
    actions.extend(step(&mut host, Time::ZERO, module));
    let presence = |from| {
        let own = chain.last().1;
        let head = if chain.committee().has(from) { own } else { head_of(from, own)? };
        Some(Presence { height: Height(1), head, ready: true, ..Presence::default() })
    };
    for now in (1..20).map(Time::from_secs) {
        let mut next = step(&mut host, now, Input::Tick);
        for action in &actions {
            if let Action::Send { to, message: Message::Freshness(message) } = action
                && let freshness::Message::Ask { nonce } = *message
            {
                let certificate = freshness_certificate(&chain, nonce, [1; 3]);
                let message = freshness::Message::FreshnessCertificate(certificate);
                next.extend(step(&mut host, now, freshness_message(to[0], message)));
            }
        }
        next.extend(answer(&mut host, now, actions, presence));
        actions = next;
    }
    host.is_ready()
}

#[test]
fn the_committee_of_an_old_disk_cannot_make_its_host_ready_alone() {
    let [me] = ordinary();
    assert!(is_ready(me, DAY, |_, _| None));
    assert!(!is_ready(me, 2 * DAY, |_, _| None));
}

#[test]
fn a_host_with_an_old_disk_is_ready_once_more_than_f_other_hosts_have_its_head() {
    let [me, first, second] = ordinary();
    let only = |hosts: Vec<HostId>| {
        move |host, head| Some(if hosts.contains(&host) { head } else { Digest([1; 32]) })
    };
    assert!(!is_ready(me, 2 * DAY, only(vec![first])));
    assert!(is_ready(me, 2 * DAY, only(vec![first, second])));
}
