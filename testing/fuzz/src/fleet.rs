//! The fleet that the targets run in: ten hosts, a committee of four, and one service.

use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};

use cordon_agent::setup::{HostPublicKeys, Secret, sign_roster};
use cordon_ledger::{
    Aggregate, Chain, Digest, Genesis, Module, PublicKey, Roster, SealClaim, Time, Verifier,
};

pub const HOSTS: u8 = 10;
pub const SEATS: u8 = 4;

pub static ROSTER: LazyLock<Arc<Roster>> = LazyLock::new(|| {
    let addresses = [SocketAddr::from(([127, 0, 0, 1], 1)); HOSTS as usize];
    let service = Module { name: "toy".into(), digest: Digest([1; 32]), bytes: 100 };
    Arc::new(roster(&addresses, SEATS, service))
});

pub fn secret(host: u8) -> Secret {
    Secret([host; 32])
}

pub fn first_term(host: u8) -> [u8; 32] {
    [!host; 32]
}

/// Two hosts more than the committee are eligible, if there are that many.
pub fn roster(addresses: &[SocketAddr], committee: u8, service: Module) -> Roster {
    let operator = secret(100);
    let record = |(host, address): (u8, &SocketAddr)| {
        HostPublicKeys::new(&secret(host), first_term(host)).record(
            *address,
            host / 5,
            host < committee + 2,
        )
    };
    let genesis = Genesis {
        operators: vec![operator.operator()],
        operators_needed: 1,
        names: Default::default(),
        allows_redraws: false,
        committee,
        seed: Digest::default(),
        round_trip: Time::from_millis(10),
        rotate_every: Time::from_secs(86_400),
        replace_after: Time::from_secs(3),
        retention: Default::default(),
        datacenters: vec!["east".into(), "west".into()],
        services: vec![service],
    };
    let records: Vec<_> = (0..).zip(addresses).map(record).collect();
    sign_roster(genesis, &records, &operator).expect("a sound roster")
}

/// A fuzzer cannot forge a seal, so this verifier accepts nearly all, as if every other host were a
/// traitor.
struct Credulous;

impl Verifier for Credulous {
    fn verify(&self, claims: &[SealClaim]) -> bool {
        // No real seal ends with this byte, so an input can still make a seal fail.
        claims.iter().all(|claim| claim.seal.0[1][31] != 0xff)
    }

    fn verify_aggregate(&self, aggregate: &Aggregate, _: &[(PublicKey, Digest)]) -> bool {
        aggregate.sum[31] != 0xff
    }
}

pub fn chain() -> Chain {
    static FIRST: LazyLock<Chain> =
        LazyLock::new(|| Chain::new(ROSTER.clone(), Arc::new(Credulous)));
    FIRST.clone()
}
