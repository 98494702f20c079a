//! Fetches missing blocks from peers who claim to have them, any of whom may be lying.
//!
//! A claim earns a place in a short queue and nothing else: no claim, however high, makes a host
//! wait. Two peers race for every page, so a slow liar loses to an honest peer instead of
//! setting the pace.

use std::collections::VecDeque;

use cordon_ledger::{Context, Height, HostId, Time};

use crate::{Message, Output};

const CLAIMS_MAX: usize = 32;
/// Strangers are many, so they get only this much of the queue.
const STRANGERS_CLAIMS_MAX: usize = 4;
const RACERS: usize = 2;
/// After this long the next peer is asked too. A late reply is still welcome.
const HEDGE: Time = Time::from_millis(30);
/// One peer is asked for one page this seldom. Liars who answer each pull with a new claim would
/// otherwise keep the queue full for ever.
const ASK_AGAIN: Time = Time::from_millis(500);
const ASKED_MAX: usize = 64;
const SHUNNED_MAX: usize = 128;
const SHUN_FOR: Time = Time::from_secs(60);

#[derive(Default)]
pub(crate) struct Puller {
    claims: VecDeque<(HostId, Height)>,
    /// The recent pulls for the next block, oldest first, and when each stops holding others back.
    racing: Vec<(HostId, Time)>,
    /// Those who owe a reply, oldest first.
    asked: VecDeque<HostId>,
    shunned: VecDeque<(HostId, Time)>,
}

impl Puller {
    pub fn on_claim(&mut self, cx: Context, peer: HostId, height: Height, known: bool) {
        if height <= cx.chain.height() || self.shuns(cx, peer) || peer.as_operator().is_some() {
            return;
        }
        if let Some(claim) = self.claims.iter_mut().find(|claim| claim.0 == peer) {
            claim.1 = height;
        } else if self.claims.len() < if known { CLAIMS_MAX } else { STRANGERS_CLAIMS_MAX } {
            // One that still owes a reply goes behind all who do not.
            let owes = |peer: &HostId| self.asked.contains(peer);
            let first_debtor = self.claims.iter().position(|claim| owes(&claim.0));
            let at = first_debtor.filter(|_| !owes(&peer)).unwrap_or(self.claims.len());
            self.claims.insert(at, (peer, height));
        }
    }

    /// Whether `peer` was asked.
    pub fn on_reply(&mut self, peer: HostId) -> bool {
        self.asked
            .iter()
            .position(|&asked| asked == peer)
            .and_then(|at| self.asked.remove(at))
            .is_some()
    }

    /// The winner of the last race runs in the next.
    pub fn on_installed(&mut self, cx: Context, winner: Option<HostId>) {
        self.racing.clear();
        self.claims.retain(|claim| claim.1 > cx.chain.height());
        if let Some(at) = self.claims.iter().position(|claim| Some(claim.0) == winner) {
            self.claims.make_contiguous()[..=at].rotate_right(1);
        }
    }

    pub fn pull(&mut self, cx: Context, out: &mut Vec<Output>) {
        self.racing.retain(|racer| racer.1 + ASK_AGAIN > cx.now);
        while self.next_turn() <= cx.now
            && let Some((peer, _)) = self.claims.pop_front()
        {
            if self.racing.iter().all(|racer| racer.0 != peer) {
                self.racing.push((peer, cx.now + HEDGE));
                self.asked.truncate(ASKED_MAX - 1);
                self.asked.push_front(peer);
                out.push(Output::Send(
                    vec![peer],
                    Message::Pull { first: cx.chain.height().next() },
                ));
            }
        }
    }

    pub fn shun(&mut self, cx: Context, peer: HostId) {
        self.claims.retain(|claim| claim.0 != peer);
        self.racing.retain(|racer| racer.0 != peer);
        self.shunned.truncate(SHUNNED_MAX - 1);
        self.shunned.push_front((peer, cx.now + SHUN_FOR));
    }

    pub fn shuns(&self, cx: Context, peer: HostId) -> bool {
        self.shunned.iter().any(|&(shunned, until)| shunned == peer && cx.now < until)
    }

    pub fn next_tick(&self) -> Option<Time> {
        (!self.claims.is_empty()).then(|| self.next_turn())
    }

    /// From when fewer than [`RACERS`] are running.
    fn next_turn(&self) -> Time {
        self.racing.iter().nth_back(RACERS - 1).map_or(Time::ZERO, |racer| racer.1)
    }
}
