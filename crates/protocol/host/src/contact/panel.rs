//! A set of peers that a host probes in turn, and of which enough must show that it lacks nothing.
//!
//! A peer's last answer stands until it is probed again, so one probe a second is enough while nothing
//! changes. Each change leads at once to two more probes. A cut or a repair therefore reaches the whole
//! panel in a few round trips, while a peer that stays dead, or a lost packet, costs almost nothing.

use cordon_ledger::{Context, Height, HostId, RateLimiter, Sequence, Time};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::interface::{Action, Message};
use crate::limits::{
    CATCH_UP_PATIENCE, CONTACT_LASTS, PROBE_COST, PROBE_MARGIN, PROBE_PERIOD_MS, PROBES_PER_CHANGE,
    PROBES_PER_PERIOD,
};

/// What came of the last probe of a peer.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Silent,
    /// It claims a log or a certificate that this host lacks. A false claim spoils only this answer.
    Ahead,
    /// This host has all that the peer had.
    Level,
}

struct Probe {
    nonce: u64,
    sent: Time,
    answer: Option<(Height, Sequence)>,
    /// When the host stops waiting for the answer, or to catch up with it. It is `None` after that.
    deadline: Option<Time>,
}

struct Peer {
    id: HostId,
    standing: Standing,
    probe: Option<Probe>,
    /// Whether it is to be probed as soon as the budget allows.
    is_wanted: bool,
}

pub(super) struct Panel {
    /// The peer that was probed longest ago comes first.
    peers: Vec<Peer>,
    needed: usize,
    /// When the latest probe was sent whose answer this host has caught up with.
    last_level: Time,
    due: Time,
    budget: RateLimiter,
}

impl Panel {
    /// If the host has had word at `vouched_at`, every peer is taken to be level until it is probed.
    /// Otherwise they are all probed at once.
    pub fn new(
        cx: Context,
        rng: &mut StdRng,
        peers: Vec<HostId>,
        needed: usize,
        vouched_at: Option<Time>,
    ) -> Self {
        let standing = vouched_at.map_or(Standing::Silent, |_| Standing::Level);
        let peer = |id| Peer { id, standing, probe: None, is_wanted: vouched_at.is_none() };
        Self {
            budget: RateLimiter::new(PROBE_COST * 2 * peers.len() as u32),
            peers: peers.into_iter().map(peer).collect(),
            needed,
            last_level: vouched_at.unwrap_or(cx.now),
            due: cx.now + Time::from_millis(rng.random_range(0..PROBE_PERIOD_MS.start)),
        }
    }

    /// The time at which enough peers had nothing that this host lacks, unless too few are level now.
    pub fn vouched_at(&self) -> Option<Time> {
        self.has_enough(Standing::Level).then_some(self.last_level)
    }

    /// Whether enough peers claim something that this host lacks.
    pub fn is_ahead(&self) -> bool {
        self.has_enough(Standing::Ahead)
    }

    fn has_enough(&self, standing: Standing) -> bool {
        self.peers.iter().filter(|peer| peer.standing == standing).count() >= self.needed
    }

    /// Returns false unless this is the first answer to the last probe of `from`.
    pub fn on_answer(&mut self, from: HostId, nonce: u64, progress: (Height, Sequence)) -> bool {
        let probe =
            self.peers.iter_mut().find(|peer| peer.id == from).and_then(|it| it.probe.as_mut());
        let Some(probe) = probe.filter(|it| it.nonce == nonce && it.answer.is_none()) else {
            return false;
        };
        (probe.answer, probe.deadline) = (Some(progress), Some(probe.sent + CATCH_UP_PATIENCE));
        true
    }

    pub fn advance(&mut self, cx: Context, rng: &mut StdRng, out: &mut Vec<Action>) {
        // After a long silence, as when the process was stopped, the earlier answers show nothing.
        if cx.now > self.last_level + CONTACT_LASTS {
            let level = self.peers.iter_mut().filter(|peer| peer.standing == Standing::Level);
            level.for_each(|peer| peer.standing = Standing::Silent);
        }
        (0..self.peers.len()).for_each(|at| self.judge(cx, at));
        if self.due <= cx.now {
            self.due = cx.now + Time::from_millis(rng.random_range(PROBE_PERIOD_MS));
            self.want_next();
        }
        while let Some(at) = self.peers.iter().position(|peer| peer.is_wanted)
            && self.budget.admit(cx.now, PROBE_COST)
        {
            let (peer, nonce) = (self.peers.remove(at), rng.random());
            out.push(Action::send([peer.id], Message::Probe { nonce }));
            let deadline = Some(cx.now + cx.chain.fleet().genesis().round_trip + PROBE_MARGIN);
            let probe = Some(Probe { nonce, sent: cx.now, answer: None, deadline });
            self.peers.push(Peer { probe, is_wanted: false, ..peer });
        }
    }

    /// Updates the standing of the peer at `at`, and asks for more probes if it has changed.
    fn judge(&mut self, cx: Context, at: usize) {
        let peer = &mut self.peers[at];
        let Some(probe) = &mut peer.probe else { return };
        let has = |(height, sequence)| height <= cx.chain.height() && sequence <= cx.sequence();
        let standing = if probe.answer.is_some_and(has) {
            self.last_level = self.last_level.max(probe.sent);
            peer.probe = None;
            Standing::Level
        } else if probe.deadline.take_if(|deadline| *deadline <= cx.now).is_some() {
            probe.answer.map_or(Standing::Silent, |_| Standing::Ahead)
        } else {
            return;
        };
        match (std::mem::replace(&mut peer.standing, standing), standing) {
            (before, now) if before == now => {}
            (Standing::Level, now) => {
                // A packet may have been lost, so a peer that falls silent gets a second chance.
                peer.is_wanted |= now == Standing::Silent;
                self.want(PROBES_PER_CHANGE, |it| it == Standing::Level);
            }
            (_, Standing::Silent) => {}
            _ if self.vouched_at().is_some() => {}
            _ => self.want(PROBES_PER_CHANGE, |it| it == Standing::Silent),
        }
    }

    /// Chooses the probes of one period. While enough peers are level those are the next one that is, and
    /// a few that come before it, so that no peer is probed more often than the others.
    fn want_next(&mut self) {
        if self.vouched_at().is_none() {
            return self.want(PROBES_PER_PERIOD, |_| true);
        }
        let passed = self.peers.iter_mut().take_while(|peer| peer.standing != Standing::Level);
        let passed = passed.filter(|peer| peer.is_idle()).take(PROBES_PER_PERIOD - 1);
        passed.for_each(|peer| peer.is_wanted = true);
        self.want(1, |it| it == Standing::Level);
    }

    /// Chooses the `count` idle peers with such a standing that were probed longest ago.
    fn want(&mut self, count: usize, has: impl Fn(Standing) -> bool) {
        let peers = self.peers.iter_mut().filter(|peer| peer.is_idle() && has(peer.standing));
        peers.take(count).for_each(|peer| peer.is_wanted = true);
    }

    pub fn next_tick(&self) -> Time {
        let deadlines = self.peers.iter().filter_map(|peer| peer.probe.as_ref()?.deadline);
        let is_waiting = self.peers.iter().any(|peer| peer.is_wanted);
        deadlines.chain(is_waiting.then(|| self.budget.allowed_from())).fold(self.due, Time::min)
    }
}

impl Peer {
    fn is_idle(&self) -> bool {
        !self.is_wanted && self.probe.as_ref().is_none_or(|probe| probe.deadline.is_none())
    }
}
