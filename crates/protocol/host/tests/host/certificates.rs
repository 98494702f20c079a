//! Which certificates of confirmation a host checks, and what it makes of them.

use std::collections::BTreeSet;

use cordon_host::Query;
use cordon_ledger::{Certificate, Confirmation, Sequence, Statement};

use super::*;

/// A certificate that the first seats of `chain`'s committee have sealed.
pub fn certificate(chain: &Chain, number: u64, bugs: &[u8]) -> Certificate {
    let committee = chain.committee();
    let confirmation = Confirmation {
        sequence: Sequence { epoch: committee.epoch(), number },
        height: chain.height(),
        signatures: bugs.iter().map(|&bug| signature(bug)).collect(),
    };
    let statement = Statement::Confirmation(&confirmation);
    let seal = |host| term_key(committee.epoch(), host).seal(chain.fleet().id(), &statement);
    let quorum = committee.gather(committee.seats().zip(committee.hosts().map(seal))).unwrap();
    Certificate { confirmation, quorum }
}

/// Gives the host all these certificates at once, as if they had queued in its socket. Returns what
/// it enforces afterwards.
fn deliver(host: &mut Host, all: impl IntoIterator<Item = (HostId, Certificate)>) -> Vec<u8> {
    for (from, certificate) in all {
        let message = Message::Gossip(gossip::Message::Certificate(certificate));
        step(host, Time::ZERO, Input::Message { from, message });
    }
    (0..10).for_each(|_| drop(step(host, Time::ZERO, Input::Tick)));
    host.confirmed().iter(host.chain()).map(|(signature, _)| signature.bug[0]).collect()
}

#[test]
fn a_host_checks_one_certificate_for_each_number_and_skips_to_the_newest() {
    let (chain, [member]) = (genesis_chain(), members());
    let mut host = start(genesis_chain(), ordinary::<1>()[0], Epoch(0));
    let rivals = (1..=100).map(|bug| (member, certificate(&chain, 1, &[bug])));
    assert_eq!(deliver(&mut host, rivals).len(), 1);
    assert_eq!(host.status().certificates_checked, 1);
    let stream = (2..=6).map(|number| (member, certificate(&chain, number, &[200 + number as u8])));
    assert_eq!(deliver(&mut host, stream).last(), Some(&206));
    assert_eq!(host.status().certificates_checked, 2);
}

#[test]
fn a_forger_costs_one_check_and_hides_no_true_certificate() {
    let (chain, [forger, member]) = (genesis_chain(), members());
    let mut host = start(genesis_chain(), ordinary::<1>()[0], Epoch(0));
    let forge = |number| {
        let quorum = certificate(&chain, 1, &[1]).quorum;
        (forger, Certificate { quorum, ..certificate(&chain, number, &[9]) })
    };
    let all = [(member, certificate(&chain, 1, &[1]))].into_iter().chain((2..50).map(forge));
    assert_eq!(deliver(&mut host, all), [1]);
    assert_eq!(host.status().certificates_checked, 2);
}

#[test]
fn a_retired_committee_confirms_nothing_and_one_that_overtakes_its_handover_is_fetched_again() {
    let (old, mut new, [member]) = (genesis_chain(), genesis_chain(), members());
    let blocks = rotate(&mut new, |host| term_key(Epoch(1), host).public());
    let me = (0..).map(HostId).find(|&it| !old.committee().has(it) && !new.committee().has(it));
    let mut host = start(genesis_chain(), me.unwrap(), Epoch(0));
    assert_eq!(deliver(&mut host, [(member, certificate(&new, 1, &[1]))]), []);
    let pulls = |action: &Action| {
        matches!(
            action,
            Action::Send { message: Message::Gossip(gossip::Message::PullCertificate), .. }
        )
    };
    assert!(step(&mut host, Time::ZERO, first_blocks(member, blocks)).iter().any(pulls));
    let both = [(member, certificate(&old, 7, &[7])), (member, certificate(&new, 1, &[1]))];
    assert_eq!(deliver(&mut host, both), [1]);
}

/// A log that has handed over once and gone on for ten blocks, the proof of that handover, and a host
/// that has none of it.
fn far_behind(anchor: Option<fn(&Chain) -> Anchor>) -> (Chain, Vec<Handover>, Host) {
    let (mut new, mut copy) = (genesis_chain(), genesis_chain());
    let install = |block| copy.install(copy.certify(&[block]).unwrap().remove(0)).excerpt();
    let blocks = rotate(&mut new, |host| term_key(Epoch(1), host).public());
    let handovers = blocks.into_iter().map(install).filter_map(Excerpt::into_handover).collect();
    (100..110).for_each(|bug| drop(certify(&mut new, &[Entry::Signature(signature(bug))])));
    let old = genesis_chain();
    let me = (0..).map(HostId).find(|&it| !old.committee().has(it) && !new.committee().has(it));
    let mut disk = Recovery::new(old);
    anchor.iter().for_each(|anchor| disk.trust(anchor(&new)));
    (new, handovers, Host::new(Time::ZERO, setup(me.unwrap(), Epoch(0)), disk).unwrap())
}

fn prove(host: &mut Host, from: HostId, handovers: &[Handover], chain: &Chain) -> Vec<Action> {
    let message = Message::LaterCommittee(handovers.to_vec(), chain.committee().clone());
    step(host, Time::ZERO, Input::Message { from, message });
    step(host, Time::ZERO, Input::Tick)
}

#[test]
fn a_host_that_is_far_behind_enforces_and_passes_on_what_a_later_committee_confirms() {
    let ((new, handovers, mut host), [member]) = (far_behind(None), members());
    assert_eq!(deliver(&mut host, [(member, certificate(&new, 1, &[1]))]), []);
    let passes_on = |action: &Action| {
        matches!(
            action,
            Action::Send { message: Message::Gossip(gossip::Message::Certificate(_)), .. }
        )
    };
    assert!(prove(&mut host, member, &handovers, &new).iter().any(passes_on));
    assert_eq!(deliver(&mut host, [(member, certificate(&new, 2, &[2]))]), [1, 2]);
    assert_eq!(host.context().sequence(), Sequence::default(), "it claims no progress");
    let ask = Input::Message { from: member, message: Message::WantCommittee(Epoch(0)) };
    let has_proof = |action: &Action| matches!(action, Action::Serve { query: Query::Committee { unlogged, .. }, .. } if *unlogged == handovers);
    assert!(step(&mut host, Time::ZERO, ask).iter().any(has_proof));
    let blocks = rotate(&mut genesis_chain(), |host| term_key(Epoch(1), host).public());
    step(&mut host, Time::ZERO, first_blocks(member, blocks));
    assert_eq!(deliver(&mut host, []), [1, 2]);
    let newest = Sequence { epoch: Epoch(1), number: 2 };
    assert_eq!(host.context().sequence(), newest, "its log has now reached that committee");
}

#[test]
fn a_later_committee_counts_only_if_the_handovers_lead_to_it() {
    let ([member], mut rival) = (members(), genesis_chain());
    rotate(&mut rival, |host| identity(host).public());
    let lies: [fn(&mut Vec<Handover>, &Chain); 3] = [
        |all, _| all.clear(),
        |_, _| (),
        |all, rival| all[0].seats.successor = Some(rival.committee().digest()),
    ];
    for lie in lies {
        let (new, mut handovers, mut host) = far_behind(None);
        let mut forged = certificate(&new, 1, &[1]);
        let (fleet, committee) = (new.fleet().id(), rival.committee());
        let seal =
            |host| identity(host).seal(fleet, &Statement::Confirmation(&forged.confirmation));
        forged.quorum =
            committee.gather(committee.seats().zip(committee.hosts().map(seal))).unwrap();
        deliver(&mut host, [(member, forged)]);
        lie(&mut handovers, &rival);
        prove(&mut host, member, &handovers, &rival);
        assert_eq!(deliver(&mut host, []), []);
    }
}

#[test]
fn a_committee_from_before_the_anchor_confirms_nothing_and_proves_no_successor() {
    let anchor = |chain: &Chain| Anchor {
        height: chain.height(),
        epoch: chain.committee().epoch(),
        committee: chain.committee().digest(),
        pruned_through: Height(1),
    };
    let ((new, handovers, mut host), [member]) = (far_behind(Some(anchor)), members());
    let both = [certificate(&genesis_chain(), 1, &[1]), certificate(&new, 1, &[2])];
    deliver(&mut host, both.map(|certificate| (member, certificate)));
    prove(&mut host, member, &handovers, &new);
    assert_eq!(deliver(&mut host, []), []);
}

/// Lets the host run from `now` for `time`. Returns whom it asks for a committee, in order.
fn asked(host: &mut Host, now: Time, time: Time) -> Vec<HostId> {
    let ticks = (0..time.as_millis() as u64 / 10).map(|nth| now + Time::from_millis(10 * nth));
    let asks = |action| match action {
        Action::Send { to, message: Message::WantCommittee(_) } => to,
        _ => Vec::new(),
    };
    ticks.flat_map(|now| step(host, now, Input::Tick)).flat_map(asks).collect()
}

fn push(host: &mut Host, from: HostId, certificate: Certificate) {
    let message = Message::Gossip(gossip::Message::Certificate(certificate));
    step(host, Time::ZERO, Input::Message { from, message });
}

#[test]
fn a_sender_whose_answer_is_lost_is_asked_again_but_not_for_ever() {
    let ((new, _, mut host), [member]) = (far_behind(None), members());
    push(&mut host, member, certificate(&new, 1, &[1]));
    assert_eq!(asked(&mut host, Time::ZERO, Time::from_secs(1)), [member; 2]);
    assert_eq!(asked(&mut host, Time::from_secs(3), Time::from_secs(2)), []);
}

#[test]
fn silent_senders_delay_the_question_to_the_last_by_less_than_half_a_second() {
    let (new, _, mut host) = far_behind(None);
    let members = members::<4>();
    let senders = BTreeSet::from_iter(host.overlay().near().iter().copied().chain(members));
    assert!(senders.len() >= 8, "{senders:?}");
    senders.iter().for_each(|&from| push(&mut host, from, certificate(&new, 1, &[1])));
    assert_eq!(BTreeSet::from_iter(asked(&mut host, Time::ZERO, Time::from_millis(450))), senders);
}

#[test]
fn a_silent_sender_that_once_answered_slowly_holds_up_no_other() {
    let ((_, _, mut host), [honest, liar], mut new) =
        (far_behind(None), members(), genesis_chain());
    (100..110).for_each(|bug| drop(certify(&mut new, &[Entry::Signature(signature(bug))])));
    let (mut copy, mut handovers, mut now) = (new.clone(), Vec::new(), Time::ZERO);
    let send =
        |host: &mut Host, now, from, message| step(host, now, Input::Message { from, message });
    let news =
        |chain: &Chain| Message::Gossip(gossip::Message::Certificate(certificate(chain, 1, &[1])));
    for (epoch, from) in [(Epoch(1), honest), (Epoch(2), liar)] {
        let install = |block| copy.install(copy.certify(&[block]).unwrap().remove(0)).excerpt();
        let blocks = rotate(&mut new, |host| term_key(epoch, host).public());
        handovers.extend(blocks.into_iter().map(install).filter_map(Excerpt::into_handover));
        send(&mut host, now, from, news(&new));
        assert_eq!(asked(&mut host, now, Time::from_millis(100)), [from]);
        now += Time::from_millis(1900);
        send(
            &mut host,
            now,
            from,
            Message::LaterCommittee(handovers.clone(), new.committee().clone()),
        );
        step(&mut host, now, Input::Tick);
    }
    rotate(&mut new, |host| term_key(Epoch(3), host).public());
    send(&mut host, now, liar, news(&new));
    assert_eq!(asked(&mut host, now, Time::from_millis(100)), [liar]);
    now += Time::from_millis(100);
    send(&mut host, now, honest, news(&new));
    assert_eq!(asked(&mut host, now, Time::from_millis(100)), [honest]);
}

/// A host that has pruned its own copy of an early handover would serve the liar's, and be shunned for it.
#[test]
fn a_host_passes_on_no_handover_that_it_has_not_checked() {
    let (mut new, mut copy, mut handovers) = (genesis_chain(), genesis_chain(), Vec::new());
    let mut logs = Vec::new();
    for epoch in [1, 2].map(Epoch) {
        let install = |block| copy.install(copy.certify(&[block]).unwrap().remove(0)).excerpt();
        let blocks = rotate(&mut new, |host| term_key(epoch, host).public());
        handovers.extend(blocks.into_iter().map(install).filter_map(Excerpt::into_handover));
        logs.push(new.clone());
    }
    (100..110).for_each(|bug| drop(certify(&mut new, &[Entry::Signature(signature(bug))])));
    let me = (0..).map(HostId).find(|&it| logs.iter().all(|log| !log.committee().has(it)));
    let liar = logs[0].committee().host_of(Seat(0));
    let mut host = start(logs.remove(0), me.unwrap(), Epoch(0));
    deliver(&mut host, [(liar, certificate(&new, 1, &[1]))]);
    handovers[0].hash = Digest::default();
    prove(&mut host, liar, &handovers, &new);
    assert_eq!(deliver(&mut host, []), [1]);
    let ask = Input::Message { from: liar, message: Message::WantCommittee(Epoch(0)) };
    let served = step(&mut host, Time::ZERO, ask).into_iter().find_map(|action| match action {
        Action::Serve { query: Query::Committee { unlogged, .. }, .. } => Some(unlogged),
        _ => None,
    });
    assert_eq!(served.unwrap(), handovers[1..]);
}
