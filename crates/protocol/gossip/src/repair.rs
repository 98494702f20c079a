//! Polls, which a host sends only while it lacks a recent pulse or the members' clocks.
//!
//! Every poll comes out of one fixed budget, so no failure and no overload can make a host send more. A host
//! first asks its *usual* member, and keeps that one until it fails. A correct member does not fail, so liars
//! that make pulses late soon cost the host only one poll a slot, which is less than the budget brings in.
//!
//! It then goes through the members in a private order, so f+1 polls reach a correct one, whoever else lies.
//! After those it asks members and random peers in turn.
//! The random peers are the anti-entropy of Demers et al. (1987), and find the fleet if every member has gone.

use std::collections::VecDeque;

use cordon_ledger::{Context, Digest, HostId, RateLimiter, Shuffle, Time};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::config::{
    CLOCK_POLL_SPACING, CLOCK_SLACK_MAX, CLOCK_SLACK_MS, CLOCK_TURN, HEDGE_AFTER, POLL_BURST,
    POLL_COST, POLL_PEERS, POLL_SPACING, REDRAW_EVERY, START_POLL_PERIOD,
};
use crate::message::{Answer, Message};
use crate::output::Output;
use crate::pulse::Pulses;

pub(crate) struct Poll {
    peer: HostId,
    nonce: u64,
    pub sent: Time,
    /// A burst goes to many members, of whom any traitor can be the last to answer.
    pub is_of_burst: bool,
}

/// How the usual member has dealt with its last poll.
#[derive(Clone, Copy, PartialEq)]
enum Standing {
    /// It has yet to answer the poll with this nonce.
    Asked(u64),
    Answered,
    Failed,
}

pub(crate) struct Repair {
    budget: RateLimiter,
    /// No poll is sent before this time.
    resumes: Time,
    /// The usual member's place in this host's order of the seats, counted backwards so that a burst begins with others.
    usual: u32,
    standing: Standing,
    /// When the host began to poll for the pulse that is overdue, and how many polls it has sent for that.
    wait: Option<(Time, usize)>,
    /// The ordinary peer whose answer brought the newest pulse, when no member's did. It is asked before them.
    helper: Option<HostId>,
    /// The latest polls that have no answer, oldest first. A slow answer still counts.
    unanswered: VecDeque<Poll>,
    peers: [HostId; POLL_PEERS],
    peer_polls: usize,
    member_polls: u32,
    /// Seeds this host's order of the seats.
    order: Digest,
    /// How far the bounds on the fleet's clock may drift apart. It is random, so hosts do not renew them together.
    slack: Time,
    /// Until this time the host makes do with looser bounds, in case the whole fleet has started with it.
    tightens_from: Time,
}

impl Repair {
    pub fn new(cx: Context, rng: &mut StdRng) -> Self {
        let round_trip = cx.chain.fleet().genesis().round_trip;
        let place = cx.chain.fleet().position(cx.me).unwrap_or_default();
        Self {
            tightens_from: cx.now + CLOCK_TURN * place,
            budget: RateLimiter::new(POLL_COST * (POLL_BURST - 1)),
            resumes: cx.now + START_POLL_PERIOD.mul_f32(rng.random()),
            usual: 0,
            standing: Standing::Failed,
            wait: None,
            helper: None,
            unanswered: VecDeque::new(),
            peers: [(); POLL_PEERS].map(|()| random_peer(cx, rng)),
            peer_polls: 0,
            member_polls: 0,
            order: Digest(rng.random()),
            slack: round_trip + Time::from_millis(rng.random_range(CLOCK_SLACK_MS)),
        }
    }

    /// Whether this host chose to poll `peer`.
    pub fn has(&self, peer: HostId) -> bool {
        self.peers.contains(&peer) || self.helper == Some(peer)
    }

    /// Whether `peer` has yet to answer a poll.
    pub fn awaits(&self, peer: HostId) -> bool {
        self.unanswered.iter().any(|poll| poll.peer == peer)
    }

    /// The poll, if this is the first answer to it.
    pub fn on_answer(&mut self, from: HostId, answer: &Answer) -> Option<Poll> {
        let nonce = answer.nonce;
        let at = self.unanswered.iter().position(|it| (it.peer, it.nonce) == (from, nonce))?;
        if self.standing == Standing::Asked(nonce) && answer.pulse.is_some() {
            self.standing = Standing::Answered;
        }
        self.unanswered.remove(at)
    }

    /// The host has accepted a recent, firm pulse. `helper` is the peer whose answer brought it, if the flood did not.
    pub fn on_pulse(&mut self, cx: Context, helper: Option<HostId>) {
        (self.helper, self.wait) = (helper.filter(|&it| !cx.chain.committee().has(it)), None);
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
        let nonce = rng.random();
        let (peer, pause) = match pulses.overdue_at() {
            // Its recovery query is asking the members already.
            None => (self.next_peer(cx, rng), START_POLL_PERIOD),
            Some(overdue) if cx.now < overdue => (self.next_member(cx, pulses), CLOCK_POLL_SPACING),
            Some(_) => self.next_for_pulse(cx, nonce, pulses, rng),
        };
        self.budget.charge(cx.now, POLL_COST);
        self.resumes = cx.now + pause;
        let (height, sequence) = (cx.chain.height(), cx.sequence());
        if !pulses.has_caught_up() {
            return out.push(Output::Send(vec![peer], Message::Poll(height, sequence)));
        }
        let rank = pulses.next_rank();
        if self.unanswered.len() >= 2 * POLL_BURST as usize {
            self.unanswered.pop_front();
        }
        let is_of_burst = self.wait.is_some_and(|(_, polls)| polls > 0);
        self.unanswered.push_back(Poll { peer, nonce, sent: cx.now, is_of_burst });
        out.push(Output::Send(vec![peer], Message::WantPulse { nonce, height, sequence, rank }));
    }

    /// Whom to ask for a pulse that is overdue, and how long to wait for that peer.
    fn next_for_pulse(
        &mut self,
        cx: Context,
        nonce: u64,
        pulses: &mut Pulses,
        rng: &mut StdRng,
    ) -> (HostId, Time) {
        let patience = cx.chain.fleet().genesis().round_trip + HEDGE_AFTER;
        if let Some(helper) = self.helper.take() {
            return (helper, patience);
        }
        let Some((began, polls)) = &mut self.wait else {
            let has_helped = self.standing == Standing::Answered;
            self.usual = self.usual.wrapping_add((!has_helped).into());
            (self.standing, self.wait) = (Standing::Asked(nonce), Some((cx.now, 0)));
            return (
                self.member(cx, !self.usual),
                if has_helped { patience } else { POLL_SPACING },
            );
        };
        // This also undoes an answer whose pulse was of no use.
        if cx.now >= *began + patience {
            self.standing = Standing::Failed;
        }
        *polls += 1;
        match *polls <= cx.chain.committee().weak_quorum() || polls.is_multiple_of(2) {
            true => (self.next_member(cx, pulses), POLL_SPACING),
            false => (self.next_peer(cx, rng), POLL_SPACING),
        }
    }

    fn member(&self, cx: Context, place: u32) -> HostId {
        let members = cx.chain.committee().members();
        let seats = members.len() as u32;
        members[Shuffle::new(self.order, seats).at(place % seats) as usize].host
    }

    fn next_member(&mut self, cx: Context, pulses: &mut Pulses) -> HostId {
        if self.member_polls as usize >= cx.chain.committee().size() {
            self.member_polls = 0;
            pulses.clock.begin_pass();
        }
        self.member_polls += 1;
        self.member(cx, self.member_polls - 1)
    }

    /// A silent peer is not replaced for that, because a group that was cut off would end up polling only itself.
    fn next_peer(&mut self, cx: Context, rng: &mut StdRng) -> HostId {
        self.peer_polls += 1;
        let peer = &mut self.peers[self.peer_polls % POLL_PEERS];
        if self.peer_polls.is_multiple_of(REDRAW_EVERY) || !cx.chain.fleet().has(*peer) {
            *peer = random_peer(cx, rng);
        }
        *peer
    }

    pub fn next_tick(&self, now: Time, pulses: &Pulses) -> Time {
        let clocks_due =
            match [self.slack, CLOCK_SLACK_MAX].map(|it| pulses.clock.is_precise(now, it)) {
                [true, _] => Time::MAX,
                [false, true] => self.tightens_from,
                [false, false] => Time::ZERO,
            };
        let needed = pulses.overdue_at().map(|it| it.min(clocks_due));
        needed.unwrap_or_default().max(self.resumes).max(self.budget.allowed_from())
    }
}

/// Any host of the fleet other than this one.
fn random_peer(cx: Context, rng: &mut StdRng) -> HostId {
    let fleet = cx.chain.fleet();
    fleet.nth(fleet.position(cx.me).unwrap_or_default() + rng.random_range(1..fleet.count() as u32))
}
