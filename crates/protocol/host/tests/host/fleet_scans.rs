//! No join costs a pass over the whole fleet.
//!
//! These two measure real time, so they are compiled here but run only with the feature
//! `timed-tests`. `testing/known-bugs/run ledger-4 committee-9` runs them.
#![cfg_attr(not(feature = "timed-tests"), expect(dead_code))]

use std::time::Instant;

use cordon_host::committee::{self, Ballot};

use crate::*;

/// How long a host takes over the blocks in which 12,800 hosts join a fleet of `founders`.
fn catch_up(founders: u32) -> Time {
    let genesis = genesis_chain_of(founders, 1, Arc::new(Ed25519));
    let (mut chain, secret) = (genesis.clone(), identity(HostId(98)));
    let (key, fleet) = (secret.public(), chain.fleet().id());
    let token =
        Token { key, datacenter: "dc0".into(), uses: 20_000, expires: Time::MAX, eligible: false };
    let command = Command::Token(token);
    let issue = crate::command(&chain, command, Time::MAX);
    let mut blocks = vec![certify(&mut chain, &[issue])];
    let join = |n: u16| {
        let own = SecretKey::from_seed(Digest::of("joiner", &n).0);
        let (identity, address) = (own.public(), ([127, 0, 0, 2], n + 1).into());
        let (host, name, link) = (None, format!("joiner-{n}"), identity.0);
        let applicant = Applicant {
            token: key,
            host,
            name,
            identity,
            link,
            first_term: identity,
            address,
            seen: LogIndex(0),
            supersedes: None,
        };
        Entry::Join(Box::new(Join::new(applicant, fleet, &secret, &own)))
    };
    let joins = Vec::from_iter((0..12_800).map(join));
    blocks.extend(joins.chunks(64).map(|joins| certify(&mut chain, joins)));
    assert_eq!(chain.fleet().ids(), founders + 12_800);

    let from = genesis.committee().members()[0].host;
    let me = genesis.fleet().hosts().find(|&it| !genesis.committee().has(it)).unwrap();
    let (mut host, began) = (start(genesis, me, Epoch(0)), Instant::now());
    while host.chain().height() < chain.height() {
        let height = host.chain().height();
        let blocks = fill_page(blocks[height.0 as usize..].iter().cloned());
        let page = gossip::Message::Blocks { first: height.next(), blocks, more: false };
        step(&mut host, Time::ZERO, Input::Message { from, message: Message::Gossip(page) });
    }
    began.elapsed()
}

#[cfg_attr(feature = "timed-tests", test)]
fn a_host_catches_up_with_many_joins_in_five_seconds() {
    assert!(catch_up(12) < Time::from_secs(5), "the control, in a small fleet");
    assert!(catch_up(27_200) < Time::from_secs(5), "ledger-4: the catch-up is late");
}

/// The least time that a member of 40,000 hosts takes to drop a ballot that holds no vote. While
/// there are nominees, it applies each batch to a copy of its state before it checks any seal.
fn cost(has_nominees: bool) -> Time {
    let mut chain = genesis_chain_of(40_000, 12, Arc::new(Ed25519));
    let [me, traitor] = [0, 1].map(|seat| chain.committee().members()[seat].host);
    let (mut host, now) = seated(chain.clone(), me);
    let key = |number: u32| PublicKey(Digest::of("key", &number).0);
    let (datacenter, expires) = ("dc0".into(), Time::MAX);
    let command =
        Command::Token(Token { key: key(0), datacenter, uses: 1000, expires, eligible: false });
    let mut entries = vec![crate::command(&chain, command, Time::MAX)];
    entries.extend(has_nominees.then_some(Entry::Draw { epoch: Epoch(0), draw: 0 }));
    step(&mut host, now, first_blocks(traitor, vec![certify(&mut chain, &entries)]));
    assert_eq!(host.chain().serial(), 1);

    // The traitor needs only the token's public key, which is in the log.
    let join = |n: u32| {
        let applicant = Applicant {
            token: key(0),
            host: None,
            name: format!("new-{n}"),
            identity: key(n),
            link: [0; 32],
            first_term: key(n),
            address: ([127, 0, 0, 2], n as u16).into(),
            seen: LogIndex(0),
            supersedes: None,
        };
        Entry::Join(Box::new(Join { applicant, seals: Default::default() }))
    };
    let stale = Entry::Replace { epoch: Epoch(9), draw: 0, host: me };
    let batch = |first| Vec::from_iter((first..first + 64).map(join).chain([stale.clone()]));
    let batches = [1, 2, 3, 4].map(|first| Batch::select(&batch(first)).unwrap()).to_vec();
    let ballot = committee::Message::Ballot(Ballot {
        height: Height(2),
        batches,
        votes: vec![],
        missed: 0,
        tickets: vec![],
    });
    let time = |_| {
        let (began, message) = (Instant::now(), Message::Committee(ballot.clone()));
        step(&mut host, now, Input::Message { from: traitor, message });
        began.elapsed()
    };
    (0..5).map(time).min().unwrap()
}

#[cfg_attr(feature = "timed-tests", test)]
fn a_ballot_without_a_seal_costs_a_member_little_during_a_handover() {
    assert!(cost(false) < Time::from_millis(10), "the control, with no nominees");
    assert!(cost(true) < Time::from_millis(10), "committee-9: the ballot is costly");
}
