//! The hosts that cannot be seated, made cheap enough to run by the hundred thousand.
//!
//! Each is a whole [`cordon_host::Host`], but has no disk: all read their blocks from one store, and a restart
//! loses nothing. Of the checker's promises they are held to two: what they enforce is certified, and
//! their logs are the one log.
//!
//! No packet arrives sooner than [`NEAR`], so hosts cannot affect each other within a window of that length.
//! The crowd is split into shards, which take each window in parallel (Nicol, 1993). A run does not depend on the
//! number of threads.

mod build;
mod shard;

use std::collections::BTreeMap;
use std::sync::Arc;

use cordon_host::{Input, LoggedBlock, Message, Record};
use cordon_ledger::{Chain, HostId, Signature, Time};
use cordon_store::Store;
use rand::SeedableRng;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::daemon::Event;
use crate::network::NEAR;
use crate::{FakeDisk, Promise, SimRng, Verdict, World, sandbox};
pub(crate) use build::Build;
use shard::{Due, Seen, Shard, Surroundings, Task};
pub(crate) use shard::{Resident, TIMED_BUGS};

const SHARDS: usize = 32;
/// Hosts go to the shards in runs of this many, so that every datacenter keeps all the threads busy.
const RUN: usize = 16;
/// Fewer events than this are not worth waking other threads for.
const PARALLEL_FROM: usize = 100;
/// The crowd's machines are numbered from here, by their hosts' ids.
pub(crate) const FIRST_MACHINE: usize = 1 << 30;

pub(crate) struct Crowd {
    shards: Vec<Shard>,
    archive: Store<FakeDisk>,
    /// How many blocks the archive has.
    archived: usize,
    /// Every host's datacenter, and its machine unless it is in the crowd.
    places: Vec<(u8, Option<u16>)>,
    /// The old signatures whose evidence each host is taken to have.
    pub evidence: FxHashMap<HostId, Vec<Signature>>,
    pub build: Option<Build>,
}

/// A host's shard, and its place there.
fn locate(host: HostId) -> (usize, usize) {
    let id = host.0 as usize;
    (id / RUN % SHARDS, id / (RUN * SHARDS) * RUN + id % RUN)
}

fn window_of(time: Time) -> u64 {
    time.as_nanos() as u64 / NEAR.as_nanos() as u64
}

impl Crowd {
    pub fn resident(&mut self, host: HostId) -> &mut Resident {
        let (shard, at) = locate(host);
        &mut self.shards[shard].residents[at]
    }

    pub fn residents(&mut self) -> impl ParallelIterator<Item = &mut Resident> {
        self.shards.par_iter_mut().flat_map_iter(|shard| &mut shard.residents)
    }

    pub fn datacenter_of(&self, host: HostId) -> u8 {
        self.places[host.0 as usize].0
    }

    /// When each timed host first enforced the bug.
    pub fn enforced(&self, bug: u32) -> impl Iterator<Item = &[(Time, HostId)]> {
        self.shards.iter().filter_map(move |shard| Some(&shard.enforced.get(&bug)?[..]))
    }

    /// How many messages of gossip the crowd has sent since the last call, by their kind.
    pub fn take_sent(&mut self) -> BTreeMap<&'static str, usize> {
        let mut all = BTreeMap::new();
        for (kind, count) in self.shards.iter_mut().flat_map(|it| std::mem::take(&mut it.sent)) {
            *all.entry(kind).or_default() += count;
        }
        all
    }

    fn schedule(&mut self, at: Time, host: HostId, task: Task) {
        self.shards[locate(host).0].schedule(Due { at, host, task });
    }

    /// Starts the host with this log on its disk.
    pub fn start(&mut self, at: Time, host: HostId, log: Arc<Chain>) {
        self.schedule(at, host, Task::Start(log));
    }

    pub fn post(&mut self, at: Time, host: HostId, input: Input) {
        self.schedule(at, host, Task::Input(None, Box::new(input)));
    }

    pub fn deliver(&mut self, at: Time, from: HostId, to: HostId, message: Arc<Message>) {
        self.schedule(at, to, Task::Packet(from, message));
    }

    /// Hands each shard what the others have sent it.
    fn exchange(&mut self) {
        for from in 0..SHARDS {
            for to in 0..SHARDS {
                if !self.shards[from].outgoing[to].is_empty() {
                    let packets = std::mem::take(&mut self.shards[from].outgoing[to]);
                    self.shards[to].incoming.push(packets);
                }
            }
        }
    }
}

impl World {
    pub(crate) fn gather_crowd(&mut self) {
        let records = self.genesis_chain.fleet().roster().hosts();
        let places = records.iter().zip(&self.homes);
        let each = records.len().div_ceil(RUN * SHARDS) * RUN;
        self.crowd = Some(Crowd {
            places: places.map(|(it, home)| (it.datacenter(), home.0.try_into().ok())).collect(),
            shards: (0..SHARDS)
                .map(|_| Shard::new(each, SimRng::from_rng(&mut self.rng)))
                .collect(),
            archive: Store::open(Arc::default(), [7; 32]).expect("it is empty").0,
            archived: 0,
            build: None,
            evidence: FxHashMap::default(),
        });
    }

    pub(crate) fn crowd(&mut self) -> &mut Crowd {
        self.crowd.as_mut().expect("the plan has a crowd")
    }

    /// Stands in for [`World::run_for`], in a world with a crowd.
    pub(crate) fn run_window(&mut self) -> Verdict {
        self.run_crowd_for_window()?;
        self.run_for(NEAR)
    }

    fn run_crowd_for_window(&mut self) -> Verdict {
        let Some(crowd) = &mut self.crowd else { return Ok(()) };
        for logged in &self.checker.log[crowd.archived..] {
            crowd.archive.append(&Record::Block(LoggedBlock::new(&logged.installed, 0)));
        }
        crowd.archived = self.checker.log.len();
        let Crowd { shards, archive, places, evidence, build, .. } = crowd;
        let (network, roles, plan) = (&self.network, &self.adversary.roles, &self.plan);
        let window = window_of(self.now);
        let around =
            Surroundings { window, network, roles, plan, archive, places, evidence, build };
        if shards.iter().map(|shard| shard.load(window)).sum::<usize>() < PARALLEL_FROM {
            shards.iter_mut().for_each(|shard| shard.run(&around));
        } else {
            shards.par_iter_mut().with_max_len(1).for_each(|shard| shard.run(&around));
        }
        crowd.exchange();
        let packets = Vec::from_iter(crowd.shards.iter_mut().flat_map(|it| it.leaving.drain(..)));
        let seen = Vec::from_iter(crowd.shards.iter_mut().flat_map(|it| it.seen.drain(..)));
        for (at, from, to, message) in packets {
            self.schedule(at, Event::Packet { from, key_changes: 0, to, message });
        }
        seen.into_iter().try_for_each(|(host, seen)| self.check_seen(host, seen))
    }

    fn check_seen(&self, host: HostId, seen: Seen) -> Verdict {
        match seen {
            Seen::Enforced(it) => Promise::Certified
                .holds(self.checker.has_quorum_of_replays(it), || {
                    format!("h{host} enforces bug {}, which is not confirmed", sandbox::number(it))
                }),
            Seen::Installed(height, batch) => {
                let logged = self.log().get(height.0 as usize - 1);
                Promise::OneLog
                    .holds(logged.is_some_and(|it| it.installed.block.batch == batch), || {
                        format!("h{host} installed another #{height} than the members")
                    })
            }
            Seen::Spinning => Err(Promise::Progress.broken(format!("h{host} spins"))),
        }
    }
}
