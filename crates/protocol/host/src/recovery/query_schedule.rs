//! Whom a recovery query asks, and when. None of this bears on safety.

use std::collections::{BTreeSet, VecDeque};

use cordon_ledger::{Context, Digest, HostId, Shuffle, Time};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::limits::{
    ASK_COST, ASKS_KEPT_FOR, CALL_AFTER_HANDOVER, CALL_DOUBLINGS_MAX, CALL_WAIT, CROWDED_WAIT_MAX,
    FRESHNESS_WAIT_MAX, IMMEDIATE_CALLS_MAX, MEMBERS_PER_CALL, ORDINARY_PER_CALL, SURVEY_PER_CALL,
};

/// How much of the fleet a call goes to, besides the members.
pub(crate) enum QueryReach {
    Nobody,
    Few,
    /// Twice as many hosts with each call, up to a limit.
    Widening,
    /// The whole fleet, a part with each call.
    Survey,
}

pub(crate) struct QuerySchedule {
    pub due: Time,
    /// How often the host has waited for answers, since the start or the last handover.
    waits: u32,
    /// How many calls were sent without a wait, since the last one that was due.
    immediate_calls: u32,
    /// Seeds this host's own order of the fleet, and of the seats.
    order: Digest,
    /// The position in that order of the next host to be asked.
    cursor: u32,
    /// The time and the nonce of each recent request for a freshness certificate.
    asks: VecDeque<(Time, u64)>,
}

impl QuerySchedule {
    pub fn new(now: Time, order: Digest) -> Self {
        Self { due: now, waits: 0, immediate_calls: 0, order, cursor: 0, asks: VecDeque::new() }
    }

    pub fn on_handover(&mut self, now: Time) {
        (self.due, self.waits) = (self.due.min(now + CALL_AFTER_HANDOVER), 0);
    }

    pub fn on_ask(&mut self, now: Time, nonce: u64) {
        self.asks.retain(|&(at, _)| now < at + ASKS_KEPT_FOR);
        self.asks.push_back((now, nonce));
    }

    /// When the latest request with one of these nonces was sent. An old one is forgotten.
    pub fn asked_at(&self, nonces: &[u64]) -> Option<Time> {
        self.asks.iter().rfind(|(_, nonce)| nonces.contains(nonce)).map(|&(at, _)| at)
    }

    pub fn has_widened_fully(&self) -> bool {
        self.waits > CALL_DOUBLINGS_MAX
    }

    /// The hosts for a call that is due.
    pub fn next_hosts(&mut self, cx: Context, reach: QueryReach) -> BTreeSet<HostId> {
        let count = match reach {
            QueryReach::Nobody => 0,
            QueryReach::Few => ORDINARY_PER_CALL,
            QueryReach::Widening => ORDINARY_PER_CALL << self.waits.min(CALL_DOUBLINGS_MAX),
            QueryReach::Survey => SURVEY_PER_CALL,
        };
        self.immediate_calls = 0;
        let fleet = cx.chain.fleet();
        self.next_in_order(fleet.count() as u32, count)
            .map(|position| fleet.nth(position))
            .collect()
    }

    /// The members to ask for a freshness certificate.
    pub fn next_members(&mut self, cx: Context) -> Vec<HostId> {
        let members = cx.chain.committee().members();
        let seats = self.next_in_order(members.len() as u32, self.members_per_call() as usize);
        seats.map(|seat| members[seat as usize].host).collect()
    }

    fn members_per_call(&self) -> u32 {
        (MEMBERS_PER_CALL.start() + self.waits).min(*MEMBERS_PER_CALL.end())
    }

    /// The whole fleet may be asking too, and must not ask faster than the members can answer.
    fn freshness_wait(&self, cx: Context) -> Time {
        let hosts_per_member = (cx.chain.fleet().count() / cx.chain.committee().size()) as u32;
        let crowded = (ASK_COST * hosts_per_member * self.members_per_call()).min(CROWDED_WAIT_MAX);
        (CALL_WAIT * (2 + self.waits.min(4))).min(FRESHNESS_WAIT_MAX).max(crowded)
    }

    /// The next `count` of the numbers below `len`, in this host's private order.
    fn next_in_order(&mut self, len: u32, count: usize) -> impl Iterator<Item = u32> + use<> {
        let (order, first) = (Shuffle::new(self.order, len), self.cursor % len);
        let count = len.min(count as u32);
        self.cursor = first + count;
        (first..first + count).map(move |rank| order.at(rank % len))
    }

    pub fn may_call_immediately(&self) -> bool {
        self.immediate_calls < IMMEDIATE_CALLS_MAX
    }

    pub fn on_immediate_call(&mut self) {
        self.immediate_calls += 1;
    }

    /// Sets the time of the next call. The wait is random, so that hosts that started together do
    /// not call together.
    pub fn wait(&mut self, cx: Context, rng: &mut StdRng, for_freshness_certificate: bool) {
        // Requests for a freshness certificate back off, and a member's calls do not.
        let (trips, most) = match for_freshness_certificate {
            true => (2, self.freshness_wait(cx)),
            false => (1, CALL_WAIT),
        };
        let wait = most.mul_f32(rng.random_range(0.5..1.0));
        self.due = cx.now + trips * cx.chain.fleet().genesis().round_trip + wait;
        self.waits += 1;
    }
}
