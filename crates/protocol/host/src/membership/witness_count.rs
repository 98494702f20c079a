//! A nominee's check that its handover would leave enough running hosts to report an exploit.
//!
//! A candidate needs reports from f+1 hosts outside the committee. A handover that gives a dead member's seat
//! to a running host takes one of those away, and a committee with dead members is better than one that can be
//! sent nothing. Every handover needs an acceptance from a host that has seen the final list of nominees, so
//! this one check covers replacements and draws. If it fails, the nominees time out, and the committee stays.

use std::collections::BTreeSet;

use cordon_ledger::{Context, Digest, HostId, Shuffle, Time};

use crate::interface::{Action, Message};
use crate::limits::ACCEPT_EVERY;

#[derive(Default)]
pub(super) struct WitnessCount {
    /// The hosts that have answered. Answers are taken only until there are enough, which bounds this set.
    running: BTreeSet<HostId>,
    /// How far this host has come in its own order of the fleet.
    asked: usize,
    /// When to ask more hosts. It is `None` unless answers are needed.
    ask_at: Option<Time>,
}

impl WitnessCount {
    pub fn on_answer(&mut self, cx: Context, from: HostId) {
        if self.ask_at.is_some() && cx.chain.fleet().has(from) {
            self.running.insert(from);
        }
    }

    /// Returns whether the handover would leave f+1 running witnesses, or no fewer than there are now. Until
    /// it would, this asks the departing members, and a fixed number of other hosts each time.
    pub fn is_enough(&mut self, cx: Context, out: &mut Vec<Action>) -> bool {
        let (fleet, committee) = (cx.chain.fleet(), cx.chain.committee());
        let is_unseated = |host: &HostId| !cx.chain.is_nominee(*host);
        let is_witness = |host: &HostId| self.running.contains(host) && !fleet.is_leaving(*host);
        let mut departing = committee.hosts().filter(is_unseated);
        let witnesses = self.running.iter().filter(|it| is_unseated(it) && is_witness(it));
        if witnesses.count() >= committee.weak_quorum() || departing.all(|it| is_witness(&it)) {
            self.ask_at = None;
            return true;
        }
        if self.ask_at.is_none_or(|at| at <= cx.now) {
            let (count, wave) = (fleet.count(), 2 * committee.weak_quorum());
            let order = Shuffle::new(Digest::of("cordon witness count", &cx.me), count as u32);
            let ranks = self.asked..self.asked + committee.size() + wave;
            self.asked = ranks.end % count;
            let others = ranks.map(|rank| fleet.nth(order.at((rank % count) as u32)));
            let mut to = BTreeSet::from_iter(committee.hosts().chain(others).filter(is_unseated));
            to.retain(|host| !self.running.contains(host) && fleet.has(*host));
            // Any answer shows that its sender runs, so the nonce is not checked.
            out.push(Action::send(to, Message::RecoveryQuery { nonce: 0 }));
            self.ask_at = Some(cx.now + ACCEPT_EVERY);
        }
        false
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.ask_at
    }
}
