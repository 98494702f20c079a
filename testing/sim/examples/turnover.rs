//! Times what one host does for a fleet that replaces 1% of its hosts each day. No seal is checked.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;

use clap::Parser;
use cordon_ledger::*;

#[derive(Parser)]
struct Options {
    #[arg(default_value_t = 500_000)]
    hosts: u32,
}

struct Unchecked;

impl Verifier for Unchecked {
    fn verify(&self, _: &[SealClaim]) -> bool {
        true
    }
}

fn record(id: u32) -> HostRecord {
    let key = PublicKey(Digest::of("host", &id).0);
    let address = SocketAddr::from((Ipv4Addr::from_bits((10 << 24) + id), 7400));
    HostRecord::new(key, key.0, key, address, 0, id.is_multiple_of(2))
}

fn operator() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

/// Returns how long the host takes to install the command's block.
fn order(chain: &mut Chain, command: Command) -> Time {
    let (mut signed, committee) = (chain.draft(command), chain.committee());
    signed.approve(chain.fleet().id(), 0, &operator(), Time::MAX);
    let batch = Batch::select(&[Entry::Command(signed.into())]).expect("it has an entry");
    let seals = committee.gather(committee.seats().map(|seat| (seat, Seal::default())));
    let block = Block::new(batch, Round(0), seals.expect("every seat has a seal"));
    let certified = chain.certify(&[block]).expect("nothing is checked").remove(0);
    time(|| chain.install(certified))
}

fn time<T>(work: impl FnOnce() -> T) -> Time {
    let began = Instant::now();
    std::hint::black_box(work());
    began.elapsed()
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (hosts, day) = (Options::parse().hosts, Time::from_secs(86_400));
    let genesis = Genesis {
        operators: vec![Operator { key: Some(operator().public()), link: [0; 32] }],
        operators_needed: 1,
        names: Default::default(),
        allows_redraws: false,
        committee: 31,
        seed: Digest::default(),
        round_trip: Time::from_millis(340),
        rotate_every: day,
        replace_after: day,
        retention: Retention { checkpoint_every: 2, ..Default::default() },
        datacenters: vec!["all".into()],
        services: Vec::new(),
    };
    let roster = Roster::draft(genesis, &Vec::from_iter((0..hosts).map(record)))?;
    let mut chain = Chain::new(roster.into(), Arc::new(Unchecked));
    let resident = || -> Option<usize> {
        std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()
    };
    let (with_roster, daily) = (resident().unwrap_or_default(), hosts / 100);
    println!("| Day | A join and a departure | A draw | A checkpoint | MB beyond the roster |");
    for day in 1..=100 {
        let mut took = Time::ZERO;
        for ids in Vec::from_iter((day - 1) * daily..day * daily).chunks(COMMAND_JOINS_MAX) {
            let new =
                ids.iter().map(|id| (format!("web{id:06}.site00.example"), record(hosts + id)));
            took += order(
                &mut chain,
                Command::Join { first: HostId(hosts + ids[0]), hosts: new.collect() },
            );
            for &id in ids {
                if !chain.committee().has(HostId(id)) {
                    took += order(&mut chain, Command::Leave(HostId(id)));
                }
            }
        }
        if [1, 10, 30, 100].contains(&day) {
            assert_eq!(chain.fleet().ids(), hosts + day * daily);
            let grown =
                resident().unwrap_or_default().saturating_sub(with_roster) * 4096 / 1_000_000;
            let draw = order(&mut chain.clone(), Command::Rotate { entropy: Digest::default() });
            let checkpoint = time(|| chain.due_checkpoint());
            println!("| {day} | {:.0?} | {draw:.1?} | {checkpoint:.1?} | {grown} |", took / daily);
        }
    }
    Ok(())
}
