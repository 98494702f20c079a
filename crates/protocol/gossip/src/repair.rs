//! Polls, which a host sends only while it lacks a recent pulse or the members' clocks.
//!
//! Every poll comes out of one fixed budget, so no failure and no overload can make a host send more. A host
//! first asks the member or peer whose answer last brought it a pulse. It then asks members and random peers
//! in turn. It goes through the members in a private order, so f+1 polls reach a correct one, whoever else lies.
//! The random peers are the anti-entropy of Demers et al. (1987), and find the fleet if every member has gone.

use std::collections::VecDeque;

use cordon_ledger::{Context, Digest, HostId, RateLimiter, Shuffle, Time};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::config::{
    CLOCK_POLL_SPACING, CLOCK_SLACK_MS, HEDGE_AFTER, POLL_BURST, POLL_COST, POLL_PEERS,
    POLL_SPACING, REDRAW_EVERY, START_POLL_PERIOD,
};
use crate::message::Message;
use crate::output::Output;
use crate::pulse::Pulses;

struct Poll {
    peer: HostId,
    nonce: u64,
    sent: Time,
}

pub(crate) struct Repair {
    budget: RateLimiter,
    /// No poll is sent before this time.
    resumes: Time,
    /// The peer whose answer brought the newest pulse. A host that the flood misses costs it one poll a pulse.
    helper: Option<HostId>,
    /// The latest polls that have no answer, oldest first. A slow answer still counts.
    unanswered: VecDeque<Poll>,
    peers: [HostId; POLL_PEERS],
    peer_polls: usize,
    member_polls: u32,
    is_members_turn: bool,
    /// Seeds this host's order of the seats.
    order: Digest,
    /// How far the bounds on the fleet's clock may drift apart. It is random, so hosts do not renew them together.
    slack: Time,
}

impl Repair {
    pub fn new(cx: Context, rng: &mut StdRng) -> Self {
        let round_trip = cx.chain.fleet().genesis().round_trip;
        Self {
            budget: RateLimiter::new(POLL_COST * (POLL_BURST - 1)),
            resumes: cx.now + START_POLL_PERIOD.mul_f32(rng.random()),
            helper: None,
            unanswered: VecDeque::new(),
            peers: [(); POLL_PEERS].map(|()| random_peer(cx, rng)),
            peer_polls: 0,
            member_polls: 0,
            is_members_turn: false,
            order: Digest(rng.random()),
            slack: round_trip + Time::from_millis(rng.random_range(CLOCK_SLACK_MS)),
        }
    }

    /// Whether this host chose to poll `peer`.
    pub fn has(&self, peer: HostId) -> bool {
        self.peers.contains(&peer) || self.helper == Some(peer)
    }

    /// When the poll with this nonce was sent, if this is the first answer to it.
    pub fn on_answer(&mut self, from: HostId, nonce: u64) -> Option<Time> {
        let at = self.unanswered.iter().position(|it| (it.peer, it.nonce) == (from, nonce))?;
        self.unanswered.remove(at).map(|poll| poll.sent)
    }

    /// The host has accepted a recent pulse. `helper` is the peer whose answer brought it, if the flood did not.
    pub fn on_pulse(&mut self, helper: Option<HostId>) {
        (self.helper, self.is_members_turn) = (helper, false);
    }

    pub fn on_caught_up(&mut self, now: Time) {
        self.resumes = self.resumes.min(now);
    }

    pub fn on_tick(
        &mut self,
        cx: Context,
        pulses: &mut Pulses,
        rng: &mut StdRng,
        out: &mut Vec<Output>,
    ) {
        if cx.now < self.next_tick(cx.now, pulses) {
            return;
        }
        let (peer, pause) = match pulses.overdue_at() {
            // Its recovery query is asking the members already.
            None => (self.next_peer(cx, rng), START_POLL_PERIOD),
            Some(overdue) if cx.now < overdue => (self.next_member(cx, pulses), CLOCK_POLL_SPACING),
            Some(_) => match self.helper.take() {
                Some(helper) => (helper, cx.chain.fleet().genesis().round_trip + HEDGE_AFTER),
                None if self.takes_members_turn() => (self.next_member(cx, pulses), POLL_SPACING),
                None => (self.next_peer(cx, rng), POLL_SPACING),
            },
        };
        self.budget.charge(cx.now, POLL_COST);
        self.resumes = cx.now + pause;
        let (height, sequence) = (cx.chain.height(), cx.sequence());
        if !pulses.has_caught_up() {
            return out.push(Output::Send(vec![peer], Message::Poll(height, sequence)));
        }
        let (nonce, slot) = (rng.random(), pulses.next_slot());
        if self.unanswered.len() >= 2 * POLL_BURST as usize {
            self.unanswered.pop_front();
        }
        self.unanswered.push_back(Poll { peer, nonce, sent: cx.now });
        out.push(Output::Send(vec![peer], Message::WantPulse { nonce, height, sequence, slot }));
    }

    fn takes_members_turn(&mut self) -> bool {
        self.is_members_turn = !self.is_members_turn;
        !self.is_members_turn
    }

    fn next_member(&mut self, cx: Context, pulses: &mut Pulses) -> HostId {
        let members = cx.chain.committee().members();
        let seats = members.len() as u32;
        if self.member_polls >= seats {
            self.member_polls = 0;
            pulses.clock.begin_pass();
        }
        self.member_polls += 1;
        members[Shuffle::new(self.order, seats).at(self.member_polls - 1) as usize].host
    }

    /// A silent peer is not replaced for that, because a group that was cut off would end up polling only itself.
    fn next_peer(&mut self, cx: Context, rng: &mut StdRng) -> HostId {
        self.peer_polls += 1;
        let peer = &mut self.peers[self.peer_polls % POLL_PEERS];
        if self.peer_polls.is_multiple_of(REDRAW_EVERY) || cx.chain.fleet().get(*peer).is_none() {
            *peer = random_peer(cx, rng);
        }
        *peer
    }

    pub fn next_tick(&self, now: Time, pulses: &Pulses) -> Time {
        let needed = pulses.overdue_at().filter(|_| pulses.clock.is_precise(now, self.slack));
        needed.unwrap_or_default().max(self.resumes).max(self.budget.allowed_from())
    }
}

/// Any host of the fleet other than this one.
fn random_peer(cx: Context, rng: &mut StdRng) -> HostId {
    let fleet = cx.chain.fleet();
    fleet.nth(fleet.position(cx.me).unwrap_or_default() + rng.random_range(1..fleet.count() as u32))
}
