//! Tests of the ledger through its public interface, and the helpers that they share.

mod abstentions;
mod aggregates;
mod builds;
mod candidates;
mod certificates;
mod commands;
mod draws;
mod log_loader;
mod membership;
mod randomness;
mod runs;

use std::sync::Arc;
use std::time::Duration;

use cordon_ledger::*;

const OPERATOR: HostId = HostId(u32::MAX);

/// Each host uses one key for everything.
fn key(host: HostId) -> SecretKey {
    SecretKey::from_seed(Digest::of("test key", &host).0)
}

/// The datacenters have equal numbers of hosts, and hosts with odd ids are not eligible.
fn chain(seats: u8, datacenters: u32, hosts: u32, seed: u64) -> Chain {
    let genesis = Genesis {
        operators: vec![Operator { key: Some(key(OPERATOR).public()), link: [0; 32] }],
        operators_needed: 1,
        names: Default::default(),
        allows_redraws: false,
        committee: seats,
        seed: Digest::of("test seed", &seed),
        round_trip: Duration::from_millis(80),
        rotate_every: Duration::from_secs(60),
        replace_after: Duration::from_secs(30),
        retention: Default::default(),
        datacenters: (0..datacenters).map(|number| number.to_string()).collect(),
        services: vec![Module { name: "toy".into(), digest: Digest::default(), bytes: 1 }],
    };
    let record = |id| {
        let (key, datacenter) = (key(HostId(id)).public(), (id * datacenters / hosts) as u8);
        HostRecord::new(key, [0; 32], key, ([127, 0, 0, 1], 1).into(), datacenter, id % 2 == 0)
    };
    let roster = Roster::draft(genesis, &(0..hosts).map(record).collect::<Vec<_>>()).unwrap();
    Chain::new(Arc::new(roster), Arc::new(Ed25519))
}

fn signature(bug: u8) -> Signature {
    Signature { build: BuildId(0), bug: [bug; 16] }
}

/// The first 2f+1 members' seals.
fn quorum(chain: &Chain, statement: &Statement) -> Quorum {
    let committee = chain.committee();
    let seals = committee.hosts().map(|host| key(host).seal(chain.fleet().id(), statement));
    committee.gather(committee.seats().zip(seals)).unwrap()
}

fn certified(chain: &Chain, batch: Batch) -> Block {
    let vote = chain.vote(Round(0), Phase::Precommit, Some(chain.head(&batch)));
    Block::new(batch, Round(0), quorum(chain, &vote))
}

fn append(chain: &mut Chain, entries: &[Entry]) -> Block {
    let block = certified(chain, Batch::select(entries).unwrap());
    extend(chain, std::slice::from_ref(&block)).unwrap();
    block
}

/// Installs as many of `blocks` as are valid, in the longest runs that the chain will certify.
fn extend(chain: &mut Chain, mut blocks: &[Block]) -> Result<(), Rejection> {
    while !blocks.is_empty() {
        for certified in chain.certify(blocks)? {
            chain.install(certified);
            blocks = &blocks[1..];
        }
    }
    Ok(())
}

fn draw(chain: &mut Chain) -> Block {
    append(chain, &[Entry::Draw { epoch: chain.committee().epoch(), draw: chain.draws() }])
}

fn acceptances(chain: &Chain) -> Vec<Entry> {
    let epoch = chain.committee().epoch().next();
    let accept = |nominee: &Nominee| {
        let (host, secret) = (nominee.host, key(nominee.host));
        let key = secret.public();
        let seal = secret.seal(chain.fleet().id(), &Statement::Accept { epoch, key });
        Entry::Accept(Box::new(Accept { host, epoch, key, seal }))
    };
    chain.nominees().iter().filter(|nominee| nominee.key.is_none()).map(accept).collect()
}

fn command(chain: &Chain, by: HostId, command: Command) -> Entry {
    let mut signed = chain.draft(command);
    signed.approve(chain.fleet().id(), 0, &key(by), Time::MAX);
    Entry::Command(Box::new(signed))
}
