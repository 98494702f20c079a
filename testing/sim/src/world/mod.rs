//! A simulated fleet and its queue of events. `observe` has what a script can see, and `control` what
//! it can do.

mod control;
mod observe;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt;
use std::sync::Arc;

use cordon_host::Host;
use cordon_ledger::{BuildId, Chain, HostId, Roster, Time, Verifier};
use rand::{RngExt, SeedableRng};

use crate::adversary::Adversary;
use crate::checker::Checker;
use crate::crowd::{Crowd, FIRST_MACHINE};
use crate::daemon::{Cores, Event, Machine};
use crate::joining::Joiners;
use crate::network::Network;
use crate::operator::Operator;
use crate::seals::CachingVerifier;
use crate::trace::note;
use crate::{Broken, NetworkConditions, Plan, Promise, SimRng, Verdict};

pub type Trace = Box<dyn FnMut(fmt::Arguments)>;

pub struct World {
    pub(crate) plan: Plan,
    pub(crate) now: Time,
    pub(crate) rng: SimRng,
    /// The chain of a host that has an empty disk.
    pub(crate) genesis_chain: Chain,
    pub(crate) machines: Vec<Machine>,
    /// Each host's machine, and its twin's.
    pub(crate) homes: Vec<(usize, Option<usize>)>,
    pub(crate) cores: Option<Cores>,
    pub(crate) crowd: Option<Crowd>,
    pub(crate) network: Network,
    pub(crate) operator: Operator,
    pub(crate) joiners: Joiners,
    pub(crate) adversary: Adversary,
    pub(crate) checker: Checker,
    pub(crate) trace: Option<Trace>,
    pub(crate) steps: u64,
    /// Whether detectors hand their inputs to hosts that are not ready.
    pub(crate) takes_early_detections: bool,
    /// Whether a host that calls itself current is held to that.
    pub(crate) checks_leases: bool,
    queue: Queue,
}

/// Events by time, and then in the order in which they were made.
#[derive(Default)]
struct Queue {
    /// Nanoseconds, a serial number and a slot.
    order: BinaryHeap<Reverse<(u64, u32, u32)>>,
    slots: Vec<Option<Event>>,
    free: Vec<u32>,
    serial: u32,
}

impl World {
    /// Builds the fleet of `plan`, with no host running yet.
    pub fn new(plan: Plan) -> Self {
        let roster: Arc<Roster> = Arc::new(plan.roster());
        let verifier: Arc<dyn Verifier> = Arc::new(CachingVerifier);
        let genesis_chain = Chain::new(roster.clone(), verifier);
        let mut rng = SimRng::seed_from_u64(plan.seed);
        let mut world = Self {
            now: Time::ZERO,
            machines: Vec::new(),
            homes: Vec::new(),
            cores: None,
            crowd: None,
            network: Network {
                network_conditions: NetworkConditions::default(),
                cuts: Default::default(),
                slow: Vec::new(),
                round_trip: plan.round_trip,
                datacenters: plan.datacenters,
                loses_vouchers: false,
                is_ring: false,
                salt: rng.random(),
            },
            operator: Operator::default(),
            joiners: Joiners::default(),
            adversary: Adversary::default(),
            checker: Checker::new(genesis_chain.clone()),
            trace: None,
            steps: 0,
            takes_early_detections: false,
            checks_leases: false,
            queue: Queue::default(),
            genesis_chain,
            rng,
            plan,
        };
        for (id, record) in roster.hosts().iter().enumerate() {
            if world.plan.has_crowd && !record.eligible() {
                world.homes.push((FIRST_MACHINE + id, None));
                world.checker.add_host();
            } else {
                world.add_host(record.datacenter());
            }
        }
        if world.plan.has_crowd {
            world.gather_crowd();
        }
        let first = world.plan.module(BuildId(0)).digest;
        world.machines.iter_mut().for_each(|machine| _ = machine.programs.files.insert(first));
        world
    }

    pub(crate) fn add_host(&mut self, datacenter: u8) {
        let host = HostId(self.homes.len() as u32);
        self.homes.push((self.machines.len(), None));
        self.machines.push(Machine::new(host, datacenter));
        self.checker.add_host();
    }

    pub fn trace_to(&mut self, trace: Trace) {
        self.trace = Some(trace);
    }

    pub(crate) fn schedule(&mut self, at: Time, event: Event) {
        let queue = &mut self.queue;
        let slot = queue.free.pop().unwrap_or_else(|| {
            queue.slots.push(None);
            queue.slots.len() as u32 - 1
        });
        queue.slots[slot as usize] = Some(event);
        queue.serial += 1;
        queue.order.push(Reverse((at.max(self.now).as_nanos() as u64, queue.serial, slot)));
    }

    /// Handles the next event, unless it is after `limit`. Returns whether it did.
    fn advance(&mut self, limit: Time) -> Result<bool, Broken> {
        let next = self.queue.order.peek().map(|next| (Time::from_nanos(next.0.0), next.0.2));
        let Some((at, slot)) = next.filter(|next| next.0 <= limit) else {
            self.now = limit;
            return Ok(false);
        };
        self.queue.order.pop();
        self.queue.free.push(slot);
        self.now = at;
        let event = self.queue.slots[slot as usize].take().expect("each slot is queued once");
        self.handle(event).map(|()| true)
    }

    pub fn run_for(&mut self, time: Time) -> Verdict {
        self.run_events(usize::MAX, time)
    }

    /// Stops after this many events or this long, whichever comes first.
    pub fn run_events(&mut self, events: usize, time: Time) -> Verdict {
        let limit = self.now + time;
        for _ in 0..events {
            if !self.advance(limit)? {
                break;
            }
        }
        Ok(())
    }

    /// Whether `done` came true `within` this long. It is tested once a millisecond at most.
    pub fn run_until(
        &mut self,
        within: Time,
        done: impl Fn(&Self) -> bool,
    ) -> Result<bool, Broken> {
        let (limit, mut test_at) = (self.now + within, self.now);
        loop {
            if test_at <= self.now {
                if done(self) {
                    return Ok(true);
                }
                test_at = self.now + crate::ms(1);
            }
            if !self.advance(limit)? {
                return Ok(done(self));
            }
        }
    }

    /// As [`World::run_until`], where it is a broken promise if `done` does not come true.
    pub fn expect(&mut self, what: &str, within: Time, done: impl Fn(&Self) -> bool) -> Verdict {
        if self.run_until(within, done)? {
            return Ok(());
        }
        for host in self.hosts() {
            let status = self.host(host).map(Host::status);
            note!(self, "h{host} ends with {status:?}");
        }
        Err(Promise::Progress.broken(format!("{what}: not within {within:?}")))
    }
}
