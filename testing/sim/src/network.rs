//! The fake network: whether a message arrives, and how long it takes.

use std::hash::BuildHasher;

use cordon_host::{Message, committee, gossip};
use cordon_ledger::{Entry, Phase, Time};
use rand::RngExt;
use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::{SimRng, sandbox};

/// The delay inside a datacenter.
pub(crate) const NEAR: Time = Time::from_micros(250);
/// A link with a limit drops what would have to wait for longer than this.
const LINK_QUEUE: Time = Time::from_millis(250);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct NetworkConditions {
    pub loss: f64,
    pub duplication: f64,
    /// One message in four is held up for as much as this, and so overtaken.
    pub lag: Time,
    /// The share of links that are down for one step of one round, chosen anew for each step.
    /// Ballots are repeated, so plain loss hardly ever makes members see different votes.
    pub blind_spots: f64,
    /// Whether every ballot with a precommit is lost, so that members lock on a batch and stay locked.
    pub loses_precommits: bool,
    /// A bug whose candidate is lost whenever one member sends it to another.
    pub loses_candidate: Option<u32>,
}

pub(crate) struct Network {
    pub network_conditions: NetworkConditions,
    /// The links that lose everything, each from any of some machines to any of others.
    pub cuts: Vec<[FxHashSet<usize>; 2]>,
    /// The links that delay everything by this much more.
    pub slow: Vec<([FxHashSet<usize>; 2], Time)>,
    /// Whether it loses each voucher that is pushed or handed back, under any conditions.
    pub loses_vouchers: bool,
    pub round_trip: Time,
    pub datacenters: u8,
    /// Whether the datacenters stand in a ring, with a whole round trip between opposite ones.
    pub is_ring: bool,
    pub salt: u64,
}

/// A machine's way out to the network.
#[derive(Default)]
pub(crate) struct Link {
    /// `None` if there is no limit.
    pub bytes_per_second: Option<u32>,
    idle_from: Time,
    /// How much the machine has tried to send.
    pub bytes: usize,
}

impl Link {
    /// Returns how long the message takes to leave, or `None` if the queue is full.
    pub fn send(&mut self, now: Time, bytes: usize) -> Option<Time> {
        self.bytes += bytes;
        let Some(rate) = self.bytes_per_second else { return Some(Time::ZERO) };
        (self.idle_from < now + LINK_QUEUE).then(|| {
            self.idle_from = self.idle_from.max(now) + Time::from_secs(bytes as u64) / rate;
            self.idle_from - now
        })
    }
}

/// A machine, and its datacenter.
pub(crate) type End = (usize, u8);

impl Network {
    /// Datacenters usually stand in a line, with a whole round trip between its ends.
    pub fn way(&self, from: u8, to: u8) -> Time {
        let hops = u32::from(from.abs_diff(to));
        let all = u32::from(self.datacenters.max(2));
        let (hops, most) =
            if self.is_ring { (hops.min(all - hops), all / 2) } else { (hops, all - 1) };
        NEAR + self.round_trip / 2 * hops / most
    }

    /// Returns the delay of each copy of `message` that arrives.
    pub fn carry(
        &self,
        (from, to): (End, End),
        message: &Message,
        rng: &mut SimRng,
    ) -> [Option<Time>; 2] {
        let NetworkConditions { loss, duplication, lag, .. } = self.network_conditions;
        if self.cuts.iter().any(|cut| cut[0].contains(&from.0) && cut[1].contains(&to.0))
            || (loss > 0.0 && rng.random_bool(loss))
            || self.is_blind(from.0, to.0, message)
        {
            return [None; 2];
        }
        let slow =
            self.slow.iter().filter(|(it, _)| it[0].contains(&from.0) && it[1].contains(&to.0));
        let way = self.way(from.1, to.1) + slow.map(|it| it.1).sum();
        let twice = duplication > 0.0 && rng.random_bool(duplication);
        let mut delay = || {
            let late = !lag.is_zero() && rng.random_ratio(1, 4);
            way + up_to(if late { lag } else { NEAR }, rng)
        };
        [Some(delay()), twice.then(delay)]
    }

    fn is_blind(&self, from: usize, to: usize, message: &Message) -> bool {
        let step = match message {
            Message::Committee(committee::Message::Ballot(ballot))
                if self.network_conditions.loses_precommits =>
            {
                return ballot.votes.iter().any(|vote| vote.phase == Phase::Precommit);
            }
            Message::Committee(committee::Message::Proof(Entry::Signature(it), _)) => {
                return self.network_conditions.loses_candidate.map(sandbox::signature)
                    == Some(*it);
            }
            Message::Gossip(gossip::Message::Voucher(_) | gossip::Message::HandBack(_)) => {
                return self.loses_vouchers;
            }
            _ if self.network_conditions.blind_spots == 0.0 => return false,
            Message::Committee(committee::Message::Ballot(ballot)) => {
                (ballot.height, ballot.votes.last().map(|vote| (vote.round, Some(vote.phase))))
            }
            Message::Committee(committee::Message::Polka { height, polka }) => {
                (*height, Some((polka.round, None)))
            }
            _ => return false,
        };
        let hash = FxBuildHasher.hash_one((self.salt, from, to, step));
        let mut rng = <SimRng as rand::SeedableRng>::seed_from_u64(hash);
        rng.random_bool(self.network_conditions.blind_spots)
    }
}

pub(crate) fn up_to(most: Time, rng: &mut SimRng) -> Time {
    Time::from_nanos(rng.random_range(0..=most.as_nanos() as u64))
}
