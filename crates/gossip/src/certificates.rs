//! Spreads the newest certificate of confirmation, along the same overlay as blocks.
//!
//! Each certificate includes the earlier ones, so only the newest matters. A host that has fallen
//! behind skips to it, and there is never a gap to fill.

use std::collections::{BTreeMap, VecDeque};

use cordon_ledger::{Context, HostId, Sequence, Time};

use crate::{Message, Output, Overlay};

/// Room for every neighbour, member and polled peer. Past it the oldest claim is forgotten.
const CLAIMS_MAX: usize = 96;
/// One peer is asked this seldom, however often it claims to have something newer.
const ASK_AGAIN: Time = Time::from_millis(100);

/// A peer has said that it has this certificate. It may be lying.
struct Claim {
    peer: HostId,
    sequence: Sequence,
    asked_at: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Certificates {
    /// The newest that each neighbour has claimed or been sent.
    knows: BTreeMap<HostId, Sequence>,
    /// When to flood. That is at once, but after the host has read all that is waiting.
    due: Option<Time>,
    claims: VecDeque<Claim>,
}

impl Certificates {
    /// As with blocks, nobody is taken to have a certificate that this host has not seen.
    pub fn on_known(&mut self, cx: Context, overlay: &Overlay, peer: HostId, theirs: Sequence) {
        if overlay.neighbours.contains(&peer) {
            self.knows.insert(peer, theirs.min(cx.sequence()));
        }
    }

    pub fn on_overlay(&mut self, overlay: &Overlay) {
        self.knows.retain(|peer, _| overlay.neighbours.contains(peer));
    }

    /// Asks every peer that makes a claim, at once, so that no liar's claim makes the host wait.
    /// The answers cost little: only the first is checked.
    pub fn on_claim(&mut self, cx: Context, peer: HostId, theirs: Sequence, out: &mut Vec<Output>) {
        if theirs <= cx.sequence() || theirs.number == 0 {
            return;
        }
        let earlier = self.claims.iter().position(|claim| claim.peer == peer);
        let asked_at = earlier.and_then(|at| self.claims.remove(at)?.asked_at);
        let asked_at = asked_at.filter(|&at| cx.now < at + ASK_AGAIN);
        self.claims.truncate(CLAIMS_MAX - 1);
        self.claims.push_front(Claim { peer, sequence: theirs, asked_at });
        self.pull(cx, out);
    }

    /// A certificate of a later committee cannot be checked yet, so its claim waits for the handover.
    pub fn pull(&mut self, cx: Context, out: &mut Vec<Output>) {
        let mine = cx.sequence();
        self.claims.retain(|claim| claim.sequence > mine);
        for claim in self.claims.iter_mut().filter(|claim| claim.sequence.epoch == mine.epoch) {
            if claim.asked_at.is_none() {
                claim.asked_at = Some(cx.now);
                out.push(Output::Send(vec![claim.peer], Message::PullCertificate));
            }
        }
    }

    pub fn has_asked(&self, peer: HostId) -> bool {
        self.claims.iter().any(|claim| claim.peer == peer && claim.asked_at.is_some())
    }

    /// The host has taken a newer certificate.
    pub fn on_taken(&mut self, now: Time) {
        self.due = Some(now);
    }

    /// Those of `neighbours` to whom the newest is news. They are taken to be told of it.
    pub fn tell(&mut self, cx: Context, neighbours: &[HostId]) -> Vec<HostId> {
        let mine = cx.sequence();
        let is_news = |peer: &HostId| {
            mine.number > 0 && self.knows.get(peer).is_none_or(|&known| known < mine)
        };
        let to: Vec<HostId> = neighbours.iter().copied().filter(is_news).collect();
        self.knows.extend(to.iter().map(|&peer| (peer, mine)));
        to
    }

    pub fn flood(&mut self, cx: Context, overlay: &Overlay, out: &mut Vec<Output>) {
        if self.due.take().is_some()
            && let Some(newest) = cx.confirmed.newest(cx.chain)
        {
            let to = self.tell(cx, overlay.near());
            out.push(Output::Send(to, Message::Certificate(newest.clone())));
        }
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.due
    }
}
