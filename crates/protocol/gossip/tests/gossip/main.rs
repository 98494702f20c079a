//! Gossip over a roster alone, with no blocks.

mod overlay;
mod poll;

use std::sync::Arc;

use cordon_ledger::{
    Chain, Digest, Ed25519, Genesis, HostRecord, Operator, PublicKey, Roster, Time,
};

fn chain(datacenters: u8, each: u32) -> Chain {
    let key = PublicKey([0; 32]);
    let record = |dc| HostRecord::new(key, key.0, key, ([127, 0, 0, 1], 1).into(), dc, true);
    let hosts: Vec<_> =
        (0..datacenters).flat_map(|dc| (0..each).map(move |_| record(dc))).collect();
    let genesis = Genesis {
        operators: vec![Operator { key: Some(key), link: key.0 }],
        operators_needed: 1,
        names: Default::default(),
        allows_redraws: false,
        committee: 4,
        seed: Digest::default(),
        round_trip: Time::ZERO,
        rotate_every: Time::from_secs(60),
        replace_after: Time::from_secs(60),
        retention: Default::default(),
        datacenters: (0..datacenters).map(|dc| dc.to_string()).collect(),
        services: Vec::new(),
    };
    Chain::new(Arc::new(Roster::draft(genesis, &hosts).unwrap()), Arc::new(Ed25519))
}
