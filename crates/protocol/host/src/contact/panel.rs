//! The members, whom a host probes in turn, and of which enough must show that it lacks nothing.
//!
//! Each answer counts from when its probe was sent, and for itself alone. Otherwise a few peers on this
//! host's side of a cut would keep the others' old answers alive. The host probes as many peers as it
//! needs when their answers are half spent, and another for each that misses its deadline. If that is not
//! enough, the panel is *overdue*, and all are probed. A peer that stays dead costs almost nothing.

use cordon_ledger::{Context, Height, HostId, RateLimiter, Sequence, Time};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::interface::{Action, Message};
use crate::limits::{
    CONTACT_OVERDUE_AFTER, CONTACT_RENEWED_AFTER_MS, MISSES_MAX, OVERDUE_RETRIES_PER_SECOND,
    PROBE_MARGIN, RETRY_EVERY,
};

struct Probe {
    nonce: u64,
    sent: Time,
    answer: Option<(Height, Sequence)>,
    /// When the host stops waiting for the answer, or to catch up with it. It is `None` after that.
    deadline: Option<Time>,
}

struct Peer {
    id: HostId,
    /// When the latest probe was sent whose answer this host has caught up with.
    level_at: Option<Time>,
    /// When that answer is to be renewed.
    renew_at: Time,
    /// How many probes in a row have been of no use.
    misses: u32,
    probe: Option<Probe>,
}

pub(super) struct Panel {
    /// The peer that was probed longest ago comes first.
    peers: Vec<Peer>,
    needed: usize,
    renew_after: Time,
    vouched_at: Option<Time>,
    /// Whether every peer has had another chance since the panel became overdue, or a dead peer came back.
    has_retried_all: bool,
    /// When a peer that has missed a probe was last tried again.
    retried_at: Time,
    budget: RateLimiter,
    next_tick: Time,
}

impl Panel {
    /// If the host has had word at `vouched_at`, every peer is taken to have been level then.
    pub fn new(
        cx: Context,
        rng: &mut StdRng,
        peers: Vec<HostId>,
        needed: usize,
        vouched_at: Option<Time>,
    ) -> Self {
        let renew_after = Time::from_millis(rng.random_range(CONTACT_RENEWED_AFTER_MS));
        // Hosts that start together must not probe together.
        let staggered = cx.now + renew_after.mul_f32(rng.random());
        let renew_at = vouched_at.map_or(Time::ZERO, |at| staggered.min(at + renew_after));
        let level_at = vouched_at;
        let peer = |id| Peer { id, level_at, renew_at, misses: 0, probe: None };
        Self {
            budget: RateLimiter::new(probe_cost(needed) * MISSES_MAX * peers.len() as u32),
            peers: peers.into_iter().map(peer).collect(),
            needed,
            renew_after,
            vouched_at,
            has_retried_all: false,
            retried_at: cx.now,
            next_tick: cx.now,
        }
    }

    /// The latest time since which enough peers have each shown that they had nothing that this host lacks.
    pub fn vouched_at(&self) -> Option<Time> {
        self.vouched_at
    }

    /// Returns false unless this is the first answer to the last probe of `from`.
    pub fn on_answer(&mut self, from: HostId, nonce: u64, progress: (Height, Sequence)) -> bool {
        let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == from) else { return false };
        let Some(probe) = peer.probe.as_mut().filter(|it| it.nonce == nonce && it.answer.is_none())
        else {
            return false;
        };
        // A cut may have healed, so the other silent peers are worth asking too.
        self.has_retried_all &= peer.misses < MISSES_MAX;
        (probe.answer, peer.misses) = (Some(progress), 1);
        true
    }

    pub fn advance(&mut self, cx: Context, rng: &mut StdRng, out: &mut Vec<Action>) {
        let judge = |peer: &mut Peer| usize::from(peer.judge(cx, self.renew_after));
        if self.peers.iter_mut().map(judge).sum::<usize>() > 0 {
            let mut times = Vec::from_iter(self.peers.iter().filter_map(|peer| peer.level_at));
            times.sort_unstable();
            self.vouched_at = times.into_iter().nth_back(self.needed - 1);
        }
        let overdue_at = self.vouched_at.map_or(Time::ZERO, |at| at + CONTACT_OVERDUE_AFTER);
        let is_overdue = overdue_at <= cx.now;
        if !std::mem::replace(&mut self.has_retried_all, is_overdue) && is_overdue {
            self.peers.iter_mut().for_each(|peer| peer.misses = peer.misses.min(MISSES_MAX - 1));
        }
        let cost = probe_cost(self.needed);
        while let Some(at) = self.next_needed(cx.now, is_overdue)
            && self.budget.admit(cx.now, cost)
        {
            self.probe(cx, at, rng, out);
        }
        let (every, count) = if is_overdue {
            (Time::from_secs(1), OVERDUE_RETRIES_PER_SECOND)
        } else {
            (RETRY_EVERY, 1)
        };
        if self.retried_at + every <= cx.now {
            self.retried_at = cx.now;
            for _ in 0..count {
                let has_missed = |peer: &Peer| peer.misses > 0 && self.may_probe(cx.now, peer);
                if let Some(at) = self.peers.iter().position(has_missed) {
                    self.probe(cx, at, rng, out);
                }
            }
        }
        let waits = self.peers.iter().flat_map(|it| [it.deadline(), Some(it.renew_at)]).flatten();
        let waits = waits.chain([overdue_at, self.budget.allowed_from()]);
        self.next_tick = waits.filter(|&at| at > cx.now).fold(self.retried_at + every, Time::min);
    }

    /// The place of the peer to probe now, if the answers that are recent or awaited are too few.
    fn next_needed(&self, now: Time, is_overdue: bool) -> Option<usize> {
        let counts = |peer: &&Peer| now < peer.renew_at || peer.deadline().is_some();
        if !is_overdue && self.peers.iter().filter(counts).count() >= self.needed {
            return None;
        }
        let peers = self.peers.iter().enumerate();
        let usable = peers.filter(|(_, it)| it.misses < MISSES_MAX && self.may_probe(now, it));
        usable.min_by_key(|(_, peer)| peer.misses).map(|(at, _)| at)
    }

    /// A peer that is ahead is left alone for a while, or a host that lags a little could never catch up
    /// with its answer.
    fn may_probe(&self, now: Time, peer: &Peer) -> bool {
        let is_over = |probe: &Probe| {
            probe.deadline.is_none()
                && (probe.answer.is_none() || probe.sent + self.renew_after <= now)
        };
        peer.renew_at <= now && peer.probe.as_ref().is_none_or(is_over)
    }

    fn probe(&mut self, cx: Context, at: usize, rng: &mut StdRng, out: &mut Vec<Action>) {
        let peer = self.peers.remove(at);
        // A recent probe is repeated and not replaced, since its answer may only be slow.
        let is_awaited = |it: &&Probe| it.answer.is_none() && cx.now < it.sent + self.renew_after;
        let awaited = peer.probe.as_ref().filter(is_awaited);
        let (nonce, sent) =
            awaited.map_or_else(|| (rng.random(), cx.now), |it| (it.nonce, it.sent));
        out.push(Action::send([peer.id], Message::Probe { nonce }));
        let deadline = Some(cx.now + cx.chain.fleet().genesis().round_trip + PROBE_MARGIN);
        let probe = Some(Probe { nonce, sent, answer: None, deadline });
        self.peers.push(Peer { probe, ..peer });
    }

    pub fn next_tick(&self) -> Time {
        self.next_tick
    }
}

/// Whatever the peers do, a host sends in the long run at most twice the probes that it needs, besides
/// the retries.
fn probe_cost(needed: usize) -> Time {
    Time::from_millis(CONTACT_RENEWED_AFTER_MS.end) / (2 * needed as u32)
}

impl Peer {
    fn deadline(&self) -> Option<Time> {
        self.probe.as_ref()?.deadline
    }

    /// Notes what has come of the last probe. Returns whether the host has just caught up with its answer.
    fn judge(&mut self, cx: Context, renew_after: Time) -> bool {
        let has = |(height, sequence)| height <= cx.chain.height() && sequence <= cx.sequence();
        if let Some(probe) = self.probe.take_if(|probe| probe.answer.is_some_and(has)) {
            (self.level_at, self.renew_at) = (Some(probe.sent), probe.sent + renew_after);
            self.misses = 0;
            return true;
        }
        if let Some(probe) = &mut self.probe
            && probe.deadline.take_if(|deadline| *deadline <= cx.now).is_some()
            && probe.answer.is_none()
        {
            self.misses = self.misses.saturating_add(1);
        }
        false
    }
}
