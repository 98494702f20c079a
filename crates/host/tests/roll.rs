//! A member with an empty disk reads its way through a handover, and back to its seat.

use std::sync::Arc;

use cordon_host::{
    Action, Host, Input, Message, Presence, Protocol, Recovery, Setup, Waiting, gossip,
};
use cordon_ledger::{
    Accept, Batch, Block, Chain, Charter, Digest, Ed25519, Entry, Epoch, Height, HostId,
    HostRecord, Operator, Phase, Roster, Round, SecretKey, Statement, Time,
};

fn identity(host: HostId) -> SecretKey {
    SecretKey::from_seed([host.0 as u8; 32])
}

fn term_key(epoch: Epoch, host: HostId) -> SecretKey {
    SecretKey::from_seed(Digest::of("term", &(epoch, host)).0)
}

fn genesis() -> Chain {
    let charter = Charter {
        operators: vec![Operator { key: identity(HostId(99)).public(), link: [0; 32] }],
        operators_needed: 1,
        committee: 4,
        seed: Digest::default(),
        round_trip: Time::ZERO,
        rotate_every: Time::from_secs(3600),
        replace_after: Time::from_secs(3600),
        datacenters: vec!["only".into()],
        services: Vec::new(),
    };
    let record = |host| {
        let (key, first_term) = (identity(host).public(), term_key(Epoch(0), host).public());
        HostRecord::new(key, [0; 32], first_term, ([127, 0, 0, 1], 1).into(), 0, true)
    };
    let hosts: Vec<_> = (0..12).map(HostId).map(record).collect();
    Chain::new(Arc::new(Roster::draft(charter, &hosts).unwrap()), Arc::new(Ed25519))
}

fn certify(chain: &mut Chain, entries: &[Entry]) -> Block {
    let (batch, committee) = (Batch::select(entries).unwrap(), chain.committee().clone());
    let vote = chain.vote(Round(0), Phase::Precommit, Some(batch.after(chain.last()).1));
    let seal = |host| term_key(committee.epoch(), host).seal(chain.fleet().id(), &vote);
    let certificate = committee.gather(committee.seats().zip(committee.hosts().map(seal))).unwrap();
    let block = Block { batch, round: Round(0), certificate };
    chain.extend(std::slice::from_ref(&block), |_, _| ()).unwrap();
    block
}

fn rotate(chain: &mut Chain) -> Vec<Block> {
    let draw = certify(chain, &[Entry::Draw { epoch: Epoch(0), draw: 0 }]);
    let accept = |host| {
        let (epoch, key) = (Epoch(1), term_key(Epoch(1), host).public());
        let seal = identity(host).seal(chain.fleet().id(), &Statement::Accept { epoch, key });
        Entry::Accept(Box::new(Accept { host, epoch, key, seal }))
    };
    let accepts: Vec<_> = chain.nominees().iter().map(|nominee| accept(nominee.host)).collect();
    vec![draw, certify(chain, &accepts)]
}

/// Lets a call go out, which all those asked answer as `run` of their programs.
fn answer_a_call(host: &mut Host, now: &mut Time, height: Height, run: u64) {
    *now += Time::from_secs(1);
    let mut actions = Vec::new();
    host.step(*now, Input::Tick, &mut actions);
    for action in actions {
        let Action::Send { to, message: Message::Roll { nonce } } = action else { continue };
        for from in to {
            let presence = Presence { height, ready: true, run, ..Presence::default() };
            let message = Message::Present { nonce, presence };
            host.step(*now, Input::Message { from, message }, &mut Vec::new());
        }
    }
}

#[test]
fn a_retired_committee_cannot_vouch_for_a_seat_in_a_later_one() {
    let (first, mut chain) = (genesis(), genesis());
    let blocks = rotate(&mut chain);
    let me = chain.committee().hosts().find(|&host| !first.committee().has(host)).unwrap();
    let term_keys = vec![(Epoch(1), term_key(Epoch(1), me))];
    let setup = Setup {
        me,
        identity: identity(me),
        term_keys,
        high_water: Height(0),
        push_time: cordon_host::gossip::PUSH_TIME,
        seed: [0; 32],
    };
    let from = first.committee().members()[0].host;
    let (mut host, mut now) = (Host::new(Time::ZERO, setup, Recovery::new(first)), Time::ZERO);

    // The first committee lies that nothing has happened, and then shows the handover.
    answer_a_call(&mut host, &mut now, Height(0), 1);
    assert!(host.is_ready());
    let message =
        Message::Gossip(gossip::Message::Blocks { first: Height(1), blocks, more: false });
    host.step(now, Input::Message { from, message }, &mut Vec::new());
    assert_eq!(host.chain().height(), Height(2));
    assert_eq!(host.status().waiting, Some(Waiting::RollCall));

    // Its own committee will do, once each member has answered twice without a restart.
    for (run, waiting) in [(2, Some(Waiting::RollCall)), (3, Some(Waiting::RollCall)), (3, None)] {
        answer_a_call(&mut host, &mut now, Height(2), run);
        assert_eq!(host.status().waiting, waiting);
    }
}
