//! 2f+1 members of a retired committee have kept their term keys. That is beyond f.

use crate::*;

/// The host's disk and keys are from the first term. It sees nothing of the terms that have followed.
fn told_that_its_log_is_current(kept_keys: usize) -> (Host, Time) {
    told_after(start(genesis_chain(), ordinary::<1>()[0], Epoch(0)), kept_keys)
}

fn told_after(mut host: Host, kept_keys: usize) -> (Host, Time) {
    let (old, mut now) = (genesis_chain(), Time::ZERO);
    let (asked, nonce) = let_it_ask(&mut host, &mut now);
    let statement = freshness::attestation(&old, progress_at(0), freshness::callers(&[nonce]));
    let key =
        |(seat, host)| if seat < kept_keys { term_key(Epoch(0), host) } else { identity(host) };
    let keys = old.committee().hosts().enumerate().map(key);
    let seals = old.committee().seats().zip(keys.map(|key| key.seal(old.fleet().id(), &statement)));
    let attestations = old.committee().gather(seals).unwrap();
    let lie = FreshnessCertificate { attestations, ..freshness_certificate(&old, nonce, [0; 3]) };
    step(&mut host, now, freshness_message(asked, freshness::Message::FreshnessCertificate(lie)));
    (host, now)
}

#[test]
fn a_retired_committee_that_kept_2f_keys_makes_no_host_ready() {
    assert!(!told_that_its_log_is_current(2).0.is_ready());
}

/// The host's parent is that of the new term's tree, which the host does not know.
#[test]
fn a_host_that_2f_plus_1_have_deceived_fetches_the_log_from_whoever_first_sends_a_true_pulse() {
    let mut chain = genesis_chain();
    let blocks = rotate(&mut chain, |host| term_key(Epoch(1), host).public());
    let (height, seal) = (chain.height(), Seal::default());
    let beat = gossip::Beat { clock: 0, height, number: 0, lag: 1, seal };
    let pulse =
        gossip::Pulse { epoch: Epoch(1), is_full: false, beats: vec![(0, beat), (1, beat)] };
    for from in chain.fleet().hosts().filter(|&it| it != ordinary::<1>()[0]) {
        let (mut host, now) = told_that_its_log_is_current(3);
        assert!(host.is_ready(), "the control");
        let message = Message::Gossip(gossip::Message::Pulse(pulse.clone()));
        let pull = Message::Gossip(gossip::Message::Pull { first: Height(1) });
        let pulls =
            |it| matches!(it, Action::Send { to, message } if to == [from] && message == pull);
        assert!(step(&mut host, now, Input::Message { from, message }).into_iter().any(pulls));
        step(&mut host, now, first_blocks(from, blocks.clone()));
        assert_eq!(host.chain().height(), height);
    }
}

#[test]
fn a_later_anchor_keeps_a_whole_retired_committee_from_making_a_host_ready() {
    let mut later = genesis_chain();
    rotate(&mut later, |host| term_key(Epoch(1), host).public());
    let (height, committee) = (later.height().next(), later.committee().digest());
    let later = Anchor { height, epoch: Epoch(1), committee, pruned_through: Height(0) };
    let is_deceived = |anchor| {
        let mut disk = Recovery::new(genesis_chain());
        disk.trust(anchor);
        let mut host = Host::new(Time::ZERO, setup(ordinary::<1>()[0], Epoch(0)), disk).unwrap();
        step(&mut host, Time::ZERO, Input::Module { digest: Digest::default(), loaded: true });
        told_after(host, 4).0.is_ready()
    };
    assert_eq!([genesis_chain().anchor(), later].map(is_deceived), [true, false]);
}

#[test]
fn a_member_that_is_expelled_erases_its_key_once_that_is_synced() {
    let (mut chain, [expelled, other]) = (genesis_chain(), members());
    let entry = command(&chain, Command::Expel(expelled), Time::MAX);
    let block = certify(&mut chain, &[entry]);
    let erases = |all: &[Action]| all.iter().any(|it| matches!(it, Action::EraseTermKey(_)));
    for member in [other, expelled] {
        let (mut host, now) = seated(genesis_chain(), member);
        assert!(!erases(&step(
            &mut host,
            now,
            first_blocks(members::<3>()[2], vec![block.clone()])
        )));
        let synced = Vec::from_iter((0..4).flat_map(|_| step(&mut host, now, Input::Synced)));
        assert_eq!(erases(&synced), member == expelled);
    }
}
