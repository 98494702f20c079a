//! [`Gossip`]'s handling of beats, pulses and the polls for them.

use cordon_ledger::{Context, Height, HostId, SecretKey, Sequence, Time};

use super::Gossip;
use crate::message::{Answer, Message};
use crate::output::Output;
use crate::pull::is_long;
use crate::pulse::Pulse;

impl Gossip {
    /// Until when the host has recent word from a quorum, with nothing in it that the host lacks.
    pub fn current_until(&self) -> Time {
        self.pulses.current_until
    }

    /// Until when it has such word from f+1 members.
    pub fn in_touch_until(&self) -> Time {
        self.pulses.in_touch_until
    }

    /// When the host last had word from members who were in touch with a quorum.
    pub fn firm_pulse_at(&self) -> Time {
        self.pulses.firm_at()
    }

    /// The greatest height that those members had, if a pulse has brought their word.
    pub fn firm_height(&self) -> Option<Height> {
        self.pulses.firm_height
    }

    /// Gives the host's date. It is only a first guess at the fleet's clock, for a member.
    pub fn set_date(&mut self, now: Time, date: Time) {
        self.pulses.clock.set_date(now, date);
    }

    /// Call this after every step, once the log has caught up. `attested_at` is when the host asked for the
    /// freshness certificate that showed so. `key` gives a member's term key if it may speak for its committee,
    /// and whether it is in doubt, as [`crate::Beat::lag`] explains.
    pub fn keep_current(
        &mut self,
        cx: Context,
        attested_at: Option<Time>,
        key: impl FnOnce() -> Option<(SecretKey, bool)>,
        out: &mut Vec<Output>,
    ) {
        if !self.pulses.has_caught_up() {
            self.pulses.on_caught_up(cx.now, attested_at);
            self.repair.on_caught_up(cx.now);
        }
        self.pulses.beats.beat(cx, &self.pulses.clock, key, out);
    }

    /// This host's reading of the fleet's clock. Only a member that has caught up tells it.
    pub fn clock(&self, cx: Context) -> Option<u64> {
        let has_clock = self.pulses.has_caught_up() && cx.chain.committee().has(cx.me);
        has_clock.then(|| self.pulses.clock.tell(cx.now))
    }

    /// Takes such readings, which members made after this host had `asked` for them.
    pub fn on_clocks(&mut self, cx: Context, asked: Time, mut clocks: Vec<(HostId, u64)>) {
        clocks.sort_by_key(|&(_, clock)| clock);
        clocks.iter().for_each(|&(member, clock)| self.pulses.on_clock(cx, member, asked, clock));
        if let Some(&(_, clock)) = clocks.iter().nth_back(cx.chain.committee().weak_quorum() - 1) {
            self.pulses.clock.take_hint(cx.now, clock);
            self.pulses.clock.begin_pass();
        }
    }

    pub(super) fn answer(&mut self, cx: Context, from: HostId, nonce: u64, rank: u64) -> Message {
        Message::Answer(Answer {
            nonce,
            height: cx.chain.height(),
            sequence: cx.sequence(),
            clock: self.clock(cx),
            pulse: self.pulses.serve(from, rank),
        })
    }

    pub(super) fn on_poll_answered(
        &mut self,
        cx: Context,
        from: HostId,
        answer: Answer,
        out: &mut Vec<Output>,
    ) {
        let Some(poll) = self.repair.on_answer(from, &answer) else { return };
        if let Some(clock) = answer.clock.filter(|_| cx.chain.committee().has(from)) {
            self.pulses.on_clock(cx, from, poll.sent, clock);
            if !poll.is_of_burst {
                self.pulses.clock.take_hint(cx.now, clock);
            }
        }
        if is_long(cx, answer.height) {
            self.poll_near(cx, out);
        }
        self.on_heard(cx, from, (answer.height, answer.sequence), out);
        if let Some(pulse) = answer.pulse.filter(|pulse| pulse.rank() >= self.pulses.next_rank()) {
            self.answered.retain(|&peer| self.pulses.has_waiting(peer));
            self.answered.insert(from);
            self.on_pulse(cx, from, pulse, out);
        }
    }

    pub(super) fn on_graft(&mut self, cx: Context, from: HostId, rank: u64, out: &mut Vec<Output>) {
        if self.grafts.grant(cx.now, &self.overlay, from)
            && let Some(pulse) = self.pulses.serve(from, rank)
        {
            out.push(Output::Send(vec![from], Message::Pulse(pulse)));
        }
    }

    /// Takes a pulse from a peer that is expected to push to this host, or that was polled.
    pub(super) fn on_pulse(
        &mut self,
        cx: Context,
        from: HostId,
        pulse: Pulse,
        out: &mut Vec<Output>,
    ) {
        if self.puller.shuns(cx, from) {
            return;
        }
        // A correct peer passes on only a pulse that it has reached.
        let theirs: (Height, Sequence) = pulse.highest();
        if theirs.0 > cx.chain.height() || theirs.1 > cx.sequence() {
            self.on_heard(cx, from, theirs, out);
        }
        let (after, mine) = (pulse.rank() + 1, self.pulses.next_rank());
        self.pulses.progress.record(&self.overlay, from, after, mine);
        if after > mine
            && self.pulses.has_caught_up()
            && pulse.epoch == cx.chain.committee().epoch()
            && pulse.is_well_formed(cx)
        {
            if self.pulses.clock.is_refuted_by(cx.now, pulse.clock()) {
                if !pulse.verify(cx) {
                    return out.push(Output::Forged(from));
                }
                self.pulses.clock.doubt(pulse.clock());
            }
            self.pulses.keep(cx.now, from, pulse);
        }
    }

    /// Accepts the newest pulse that the host can make or has been sent. Each check of seals either
    /// brings a new pulse, or has its sender shunned.
    pub(super) fn check_pulses(&mut self, cx: Context, out: &mut Vec<Output>) {
        if !std::mem::take(&mut self.pulses.is_check_due) || !self.pulses.has_caught_up() {
            return;
        }
        let (first, firm_at) = (self.pulses.next_rank(), self.pulses.firm_at());
        if let Some((arrived, pulse)) =
            self.pulses.beats.gather(cx, first, firm_at, &self.pulses.clock)
        {
            self.accept(cx, None, arrived, pulse, out);
        }
        while let Some((from, arrived, pulse)) = self.pulses.best_waiting(cx) {
            if pulse.verify(cx) {
                self.accept(cx, Some(from), arrived, pulse, out);
            } else {
                self.pulses.forget(from);
                out.push(Output::Forged(from));
            }
        }
    }

    fn accept(
        &mut self,
        cx: Context,
        from: Option<HostId>,
        arrived: Time,
        pulse: Pulse,
        out: &mut Vec<Output>,
    ) {
        self.pulses.accept(cx.now, arrived, pulse.clone());
        // A liar with a store of old pulses could otherwise stay the helper, and get all of this host's polls.
        if self.pulses.overdue_at().is_some_and(|overdue| cx.now < overdue) {
            self.repair.on_pulse(cx, from.filter(|from| self.answered.contains(from)));
        }
        self.answered.clear();
        let (overlay, after, senders) =
            (&self.overlay, self.pulses.next_rank(), self.pulses.senders());
        let mut to = Vec::new();
        let neighbours = self.pulses.progress.tell(&self.grafts.granted(cx.now), after);
        for &peer in [&overlay.pulse_roots, &overlay.children, &overlay.leaves, &neighbours]
            .into_iter()
            .flatten()
        {
            if peer != cx.me && !senders.contains(&peer) && !to.contains(&peer) {
                to.push(peer);
            }
        }
        self.held.release(out);
        out.push(Output::Send(to, Message::Pulse(pulse)));
    }
}
