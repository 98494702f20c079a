//! [`Gossip`]'s handling of beats, pulses and the polls for them.

use cordon_ledger::{Context, Height, HostId, SecretKey, Sequence, Time};

use super::Gossip;
use crate::config::OUTRUN_BY;
use crate::message::{Answer, Message};
use crate::output::Output;
use crate::pull::is_long;
use crate::pulse::{ChainEnds, Checked, Offer, Proof, Pulse};

/// A pulse, and the ends of hash chains that came with it.
type WithEnds = (Pulse<Proof>, Vec<(u8, ChainEnds)>);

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
        self.pulses.patience.on_turn(cx.now);
        let waits =
            [self.next_widening_or_graft(), Some(self.repair.next_tick(cx.now, &self.pulses))];
        self.pulses.patience.expect_turn(cx.now, waits.into_iter().flatten().min());
        self.pulses.beats.beat(cx, &self.pulses.clock, &mut self.own_chains, key, out);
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

    /// A hashed pulse goes beside the answer. It has all of its ends, since a host that polls is late already.
    pub(super) fn answer(
        &mut self,
        cx: Context,
        from: HostId,
        (nonce, rank): (u64, u64),
        out: &mut Vec<Output>,
    ) {
        let served = self.pulses.serve(cx.now, from, rank);
        let pulse = served.as_ref().and_then(Pulse::sealed);
        if let Some(hashed) = served.filter(Pulse::is_hashed) {
            self.send_with_ends(from, hashed, out);
        }
        let (height, sequence, clock) = (cx.chain.height(), cx.sequence(), self.clock(cx));
        let answer = Answer { nonce, height, sequence, clock, pulse };
        out.push(Output::Send(vec![from], Message::Answer(answer)));
    }

    pub(super) fn give_ends(&mut self, cx: Context, to: HostId, out: &mut Vec<Output>) {
        if let Some(pulse) = self.pulses.serve_again(cx.now, to) {
            let hashed = self.pulses.beats.with_preimages(cx, pulse, &mut self.pulses.chains);
            self.send_with_ends(to, hashed, out);
        }
    }

    fn send_with_ends(&self, to: HostId, pulse: Pulse<Proof>, out: &mut Vec<Output>) {
        let ends = self.pulses.chains.ends_for(&pulse);
        out.push(Output::Send(vec![to], Message::pulse(pulse, ends)));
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
        if let Some(pulse) = answer.pulse {
            self.on_polled_pulse(cx, from, (pulse.into(), Vec::new()), out);
        }
    }

    fn on_polled_pulse(
        &mut self,
        cx: Context,
        from: HostId,
        sent: WithEnds,
        out: &mut Vec<Output>,
    ) {
        if sent.0.rank() >= self.pulses.next_rank() {
            self.answered.retain(|&peer| self.pulses.has_waiting(peer));
            self.answered.insert(from);
            self.on_pulse(cx, from, sent, out);
        }
    }

    pub(super) fn on_pushed_pulse(
        &mut self,
        cx: Context,
        from: HostId,
        sent: WithEnds,
        out: &mut Vec<Output>,
    ) {
        if self.is_source(cx, from) {
            self.on_pulse(cx, from, sent, out)
        } else if sent.0.epoch > cx.chain.committee().epoch() {
            // The sender goes by a later overlay. A retired committee's pulses must not hide that.
            self.on_heard(cx, from, sent.0.highest(), out)
        }
    }

    pub(super) fn on_hashed_pulse(
        &mut self,
        cx: Context,
        from: HostId,
        sent: WithEnds,
        out: &mut Vec<Output>,
    ) {
        match !self.is_source(cx, from) && (self.repair.awaits(from) || self.repair.has(from)) {
            true => self.on_polled_pulse(cx, from, sent, out),
            false => self.on_pushed_pulse(cx, from, sent, out),
        }
    }

    pub(super) fn on_graft(&mut self, cx: Context, from: HostId, rank: u64, out: &mut Vec<Output>) {
        let is_below = self.overlay.is_below(from);
        if !is_below && !self.overlay.may_graft(from) {
            return;
        }
        if let Some(pulse) = self.pulses.serve(cx.now, from, rank) {
            if is_below && self.pulses.accepted_at + OUTRUN_BY <= cx.now {
                self.grafts.on_loss(cx.now);
            }
            out.push(Output::Send(vec![from], Message::pulse(pulse, Vec::new())));
        } else if !is_below {
            self.grafts.owe_pulse(cx.now, from);
        }
    }

    /// Takes a pulse from a peer that is expected to push to this host, or that was polled.
    fn on_pulse(
        &mut self,
        cx: Context,
        from: HostId,
        (pulse, ends): WithEnds,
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
        self.grafts.on_copy(cx, &self.overlay, from, pulse.rank());
        if after > mine
            && self.pulses.has_caught_up()
            && pulse.epoch == cx.chain.committee().epoch()
            && pulse.is_well_formed(cx)
            && ends.len() <= pulse.beats.len()
            // A member must have the sealed form, for the hosts that poll it.
            && !(pulse.is_hashed() && cx.chain.committee().has(cx.me))
        {
            let offer = Offer { arrived: cx.now, pulse, ends };
            if self.pulses.clock.is_refuted_by(cx.now, offer.pulse.clock()) {
                if self.check(cx, from, &offer, out) != Checked::Genuine {
                    return;
                }
                self.pulses.clock.doubt(offer.pulse.clock());
            }
            self.pulses.keep(from, offer);
        }
    }

    /// Checks a well-formed pulse of the sitting committee, and takes any failure up with its sender.
    fn check(
        &mut self,
        cx: Context,
        from: HostId,
        offer: &Offer,
        out: &mut Vec<Output>,
    ) -> Checked {
        let checked = self.pulses.chains.check(cx, &offer.pulse.beats, &offer.ends);
        match checked {
            Checked::Genuine => {}
            Checked::LacksEnds => out.push(Output::Send(vec![from], Message::WantChainEnds)),
            Checked::Forged => out.push(Output::Forged(from)),
        }
        checked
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
            self.accept(cx, None, arrived, pulse.into(), out);
        }
        while let Some((from, offer)) = self.pulses.best_waiting(cx) {
            match self.check(cx, from, &offer, out) {
                Checked::Genuine => self.accept(cx, Some(from), offer.arrived, offer.pulse, out),
                Checked::LacksEnds => self.pulses.await_ends(from),
                Checked::Forged => self.pulses.forget(from),
            }
        }
    }

    fn accept(
        &mut self,
        cx: Context,
        from: Option<HostId>,
        arrived: Time,
        pulse: Pulse<Proof>,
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
        self.grafts.on_pulse_sent(cx.now);
        if pulse.is_firm() {
            let senders = Vec::from_iter(from.into_iter().chain(senders));
            self.grafts.on_firm_pulse(cx, overlay, (pulse.rank(), &senders), out);
        }
        if pulse.highest().1.number > 0 {
            self.held.release_certificate(out);
        }
        self.held.release(cx, out);
        let sealed = pulse.sealed();
        let hashed = self.pulses.beats.with_preimages(cx, pulse, &mut self.pulses.chains);
        if hashed.is_hashed() {
            let ends = self.pulses.chains.pass_on(&hashed);
            out.push(Output::Send(to.clone(), Message::HashedPulse(hashed, ends)));
        }
        // A member sends this too, because a datacenter that runs 0.3.0 reads no other form.
        out.extend(sealed.map(|pulse| Output::Send(to, Message::Pulse(pulse))));
    }
}
