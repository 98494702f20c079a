//! [`Gossip`], the crate's entry point, which joins the parts together.

mod pulses;
mod vouchers;

use std::collections::BTreeSet;

use cordon_ledger::{Block, Certificate, Context, Digest, Epoch, Height, HostId, Sequence, Time};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::backlog::Backlog;
use crate::certificates::Certificates;
use crate::config::{
    CERTIFICATE_NEWS_FOR, FAR_DELAY_MAX, FAR_DELAY_PER_HOST, NARROW_FLOOD, NEAR_POLL_INTERVAL,
    NEAR_POLLED, PAGE_TIME, PUSH_BLOCKS_MAX, SEEDERS, TELLS_ALL_MEMBERS_LAG_MAX,
};
use crate::flood::Flood;
use crate::graft::Grafts;
use crate::held::Held;
use crate::message::Message;
use crate::output::Output;
use crate::overlay::Overlay;
use crate::pull::{HeightClaim, PeerKind, Puller, is_long};
use crate::pulse::{OwnChains, Pulses};
use crate::repair::Repair;
use crate::vouchers::Vouchers;

/// One host's part in gossip. It routes each event to the flood, the pulse, the repair and the
/// puller.
pub struct Gossip {
    overlay: Overlay,
    /// The epoch and the count of the fleet's changes for which the overlay was derived.
    derived_at: (Epoch, u64),
    flood: Flood,
    grafts: Grafts,
    held: Held,
    backlog: Backlog,
    /// Until when the host need not ask its parent again to hold no blocks.
    hurried_until: Time,
    certificates: Certificates,
    /// Until when the newest certificate is news.
    news_until: Time,
    vouchers: Vouchers,
    pulses: Pulses,
    own_chains: OwnChains,
    repair: Repair,
    /// The polled peers whose answers have brought a pulse, since the host last accepted one.
    answered: BTreeSet<HostId>,
    /// When the near neighbours were last polled.
    polled_near: Option<Time>,
    puller: Puller,
    rng: StdRng,
    /// How long this host's inputs have lately waited for processor time. The host keeps it up to date.
    pub lag: Time,
}

impl Gossip {
    pub fn new(cx: Context, mut rng: StdRng, out: &mut Vec<Output>) -> Self {
        let overlay = Overlay::derive(cx.chain, cx.me);
        out.push(Output::Warm(overlay.peers().collect()));
        Self {
            overlay,
            derived_at: (cx.chain.committee().epoch(), cx.chain.fleet().changes()),
            flood: Flood::default(),
            grafts: Grafts::default(),
            held: Held::default(),
            backlog: Backlog::default(),
            hurried_until: Time::ZERO,
            certificates: Certificates::default(),
            news_until: Time::ZERO,
            vouchers: Vouchers::new(cx),
            pulses: Pulses::default(),
            repair: Repair::new(cx, &mut rng),
            own_chains: OwnChains::new(Digest(rng.random())),
            answered: BTreeSet::new(),
            polled_near: None,
            puller: Puller::default(),
            rng,
            lag: Time::ZERO,
        }
    }

    pub fn overlay(&self) -> &Overlay {
        &self.overlay
    }

    /// Handles a peer's message, and returns any blocks that may come next in the log. The caller
    /// checks those blocks, and then calls [`Gossip::on_installed`] or [`Gossip::on_forged`].
    pub fn on_message(
        &mut self,
        cx: Context,
        from: HostId,
        message: Message,
        out: &mut Vec<Output>,
    ) -> Vec<Block> {
        let height = cx.chain.height();
        self.pulses.patience.on_turn(cx.now);
        self.puller.is_reading |=
            self.pulses.patience.is_starved(cx.now) && !cx.chain.committee().has(cx.me);
        if matches!(message, Message::Certificate(_) | Message::Voucher(_))
            || message.pushed().is_some()
        {
            self.note_wide_flood(cx, from, &message);
        }
        match message {
            Message::Pull { first } => {
                out.push(match first <= height {
                    true => Output::Serve { to: from, first },
                    false => Output::Send(vec![from], Message::have(cx)),
                });
            }
            Message::Poll(theirs, sequence) => {
                out.push(Output::Send(vec![from], Message::have(cx)));
                self.on_heard(cx, from, (theirs, sequence), out);
            }
            Message::Have(theirs, sequence) => self.on_heard(cx, from, (theirs, sequence), out),
            Message::Beat(epoch, beat) if epoch == cx.chain.committee().epoch() => {
                self.pulses.beats.on_beat(cx, from, beat, &mut self.pulses.clock);
                self.pulses.is_check_due = true;
            }
            Message::HashedBeat(epoch, beat, ends) if epoch == cx.chain.committee().epoch() => {
                self.pulses.beats.on_hashed_beat(cx, from, beat, ends)
            }
            Message::Beat(..) | Message::HashedBeat(..) => {}
            Message::Pulse(pulse) => {
                self.on_pushed_pulse(cx, from, (pulse.into(), Vec::new()), out)
            }
            Message::HashedPulse(pulse, ends) => self.on_hashed_pulse(cx, from, (pulse, ends), out),
            Message::WantChainEnds => self.give_ends(cx, from, out),
            Message::WantPulse { nonce, height, sequence, rank } => {
                // A host takes a member's certificate unasked, which saves it a round trip.
                let mine = cx.sequence();
                if sequence < mine
                    && sequence.epoch == mine.epoch
                    && cx.chain.committee().has(cx.me)
                    && self.pulses.would_serve(from, rank)
                {
                    out.push(Output::ServeCertificate(from));
                }
                self.answer(cx, from, (nonce, rank), out);
                self.on_heard(cx, from, (height, sequence), out);
            }
            Message::Answer(answer) => self.on_poll_answered(cx, from, answer, out),
            Message::Graft { rank } => self.on_graft(cx, from, rank, out),
            Message::Voucher(voucher) => self.on_pushed_voucher(cx, from, voucher, out),
            Message::HandBack(voucher) => out.push(Output::HandedBack(from, voucher)),
            Message::DoNotHold if self.overlay.leaves.contains(&from) => {
                if self.news_until <= cx.now {
                    self.held.forget_certificate();
                }
                self.held.hurry(cx.now, from, out)
            }
            Message::Foster if self.overlay.may_graft(from) => {
                let is_new = !self.grafts.granted(cx.now).contains(&from);
                out.extend(
                    (is_new && cx.now < self.news_until).then_some(Output::ServeCertificate(from)),
                );
                self.grafts.foster(cx.now, from)
            }
            Message::DoNotHold | Message::Foster => {}
            Message::PullCertificate => out.push(Output::ServeCertificate(from)),
            Message::Certificate(certificate) if self.will_check(cx, from, &certificate) => {
                self.certificates.queue_for_check(from, certificate, out)
            }
            Message::Certificate(certificate) => {
                // The certificate cannot be checked against the log. Usually it is a copy, but it may
                // have arrived before the handover to its committee, and then this host is behind.
                let theirs = (certificate.confirmation.height, certificate.sequence());
                self.certificates.note_peer_has(cx, &self.overlay, from, theirs.1);
                if theirs.1.epoch > cx.chain.committee().epoch() {
                    // Any peer can get itself asked for a certificate, so here only sources count.
                    let is_expected = self.is_source(cx, from) && !self.puller.shuns(cx, from);
                    if is_long(cx, theirs.0) && is_expected {
                        out.push(Output::LookAhead(from, certificate));
                    }
                    self.on_heard(cx, from, theirs, out);
                }
            }
            Message::Blocks { first, mut blocks, more } => {
                // Checking a block costs 400 µs, so a block is checked only if its sender was asked
                // for it or is expected to push to this host.
                let last = first.0.saturating_add(blocks.len() as u64).saturating_sub(1);
                let asked = self.puller.on_reply(cx, from);
                let expected = asked || self.is_source(cx, from);
                let theirs = Height(last.saturating_add(more.into()));
                self.flood.on_height(cx, &self.overlay, from, theirs);
                if theirs <= height || !expected || self.puller.shuns(cx, from) {
                    self.puller.pull(cx, out);
                    return Vec::new();
                }
                if self.overlay.parent == Some(from)
                    && !(asked || more || cx.chain.committee().has(cx.me))
                    && self.backlog.keep(cx, from, first, &blocks)
                {
                    self.puller.has_backlog = true;
                    return Vec::new();
                }
                // Any stranger can get itself asked, so an answer counts for more only if it is of use.
                let comes_next = first <= height.next() && last > height.0;
                let known = comes_next || self.is_known(cx, from);
                self.on_claim(cx, from, if more { Height(u64::MAX) } else { theirs }, known);
                if comes_next {
                    // A block would be flooded if its certificate of confirmation were still waiting.
                    self.check_certificate(cx, out);
                    return blocks.split_off((height.next().0 - first.0) as usize);
                }
                match self.backlog.is_empty() {
                    true => self.puller.prefetcher.keep(from, first, blocks),
                    // The backlog is full, or this block cannot wait. It comes next once that has been checked.
                    false => {
                        self.puller.prefetcher.keep_next(from, first, blocks);
                        self.check_certificate(cx, out);
                        out.push(Output::CheckBacklog);
                    }
                }
                self.puller.pull(cx, out);
            }
        }
        Vec::new()
    }

    /// A push from one of the nearest neighbours is part of a wide flood, so the tree has failed there. It may have
    /// failed all around, and the host floods more of its own neighbours. That does not make them do the same.
    fn note_wide_flood(&mut self, cx: Context, from: HostId, push: &Message) {
        if self.overlay.near().contains(&from)
            && !self.overlay.farthest_near(NARROW_FLOOD).contains(&from)
            && self.overlay.parent != Some(from)
            && !self.overlay.uncles.contains(&from)
            && !self.grafts.has_asked(cx.now, from)
            && !cx.chain.committee().has(from)
        {
            match push {
                Message::Certificate(it) if it.sequence() >= cx.sequence() => {
                    self.certificates.progress.is_alarmed = true;
                    if it.sequence() == cx.sequence() {
                        self.certificates.schedule_flood(cx, &self.overlay)
                    }
                }
                Message::Voucher(it) => self.vouchers.on_alarm(cx, it.signature),
                _ => self.flood.progress.is_alarmed |= push.pushed() > Some(cx.chain.height()),
            }
        }
    }

    /// Blocks that arrived early and now come next, with their sender. The caller treats them like
    /// the result of [`Gossip::on_message`].
    pub fn take_early(&mut self, cx: Context) -> Option<(HostId, Vec<Block>)> {
        if self.puller.checking_since.is_some() { None } else { self.puller.prefetcher.take(cx) }
    }

    /// The blocks for [`Output::CheckBacklog`], with their sender. The caller treats them in the same way, and then
    /// calls [`Gossip::resume`].
    pub fn take_backlog(&mut self, cx: Context) -> Option<(HostId, Vec<Block>)> {
        self.puller.has_backlog = false;
        self.backlog.take(cx).filter(|&(from, _)| !self.puller.shuns(cx, from))
    }

    /// Asks to begin the slow check of a page of `blocks` that come next. Returns the page unless
    /// another check is under way. In that case the page is kept, in case the other page turns out
    /// to be false.
    pub fn begin_check(
        &mut self,
        cx: Context,
        from: HostId,
        blocks: Vec<Block>,
    ) -> Option<Vec<Block>> {
        if self.puller.checking_since.is_none() {
            self.puller.checking_since = Some(cx.now);
            return Some(blocks);
        }
        self.puller.prefetcher.keep_next(from, cx.chain.height().next(), blocks);
        None
    }

    /// Ends the check that [`Gossip::begin_check`] began.
    pub fn end_check(&mut self, now: Time) {
        self.puller.end_check(now);
    }

    /// Makes the pulls that were held back during a check.
    pub fn resume(&mut self, cx: Context, out: &mut Vec<Output>) {
        self.puller.pull(cx, out);
    }

    /// Whether `message` is a certificate, a voucher or a push of the next block, that this host will check.
    /// A liar can make this true of only one forgery, because the liar is then shunned.
    pub fn is_news(&self, cx: Context, from: HostId, message: &Message) -> bool {
        match message {
            Message::Certificate(certificate) => return self.will_check(cx, from, certificate),
            Message::Voucher(voucher) => return self.will_check_voucher(cx, from, voucher),
            _ => {}
        }
        message.pushed() == Some(cx.chain.height().next())
            && self.is_source(cx, from)
            && !self.puller.shuns(cx, from)
    }

    /// Whether a newer certificate, or that of a block, waits for the next tick.
    pub fn has_unchecked_certificate(&self) -> bool {
        self.certificates.has_unchecked() || !self.backlog.is_empty()
    }

    fn will_check(&self, cx: Context, from: HostId, certificate: &Certificate) -> bool {
        is_newer(cx, certificate)
            && (self.is_source(cx, from) || self.certificates.has_asked(from))
            && !self.puller.shuns(cx, from)
    }

    /// Whether `peer` is expected to push to this host: a nearby host or a member.
    fn is_source(&self, cx: Context, peer: HostId) -> bool {
        self.overlay.is_nearby(peer) || cx.chain.committee().has(peer)
    }

    /// Whether the overlay or this host chose `peer`. Any other peer chose to speak to this host.
    fn is_known(&self, cx: Context, peer: HostId) -> bool {
        self.is_source(cx, peer) || self.overlay.far().contains(&peer) || self.repair.has(peer)
    }

    /// Handles the claim of `peer` to have this height and this certificate. The claim may be
    /// false.
    pub fn on_heard(
        &mut self,
        cx: Context,
        peer: HostId,
        (height, sequence): (Height, Sequence),
        out: &mut Vec<Output>,
    ) {
        self.flood.on_height(cx, &self.overlay, peer, height);
        self.certificates.note_peer_has(cx, &self.overlay, peer, sequence);
        // A certificate omits what the log held at its height. While this host lacks those blocks, a member's
        // older certificate may have signatures that it lacks too. The member has the blocks by now.
        let newest = cx.confirmed.newest(cx.chain).filter(|_| cx.chain.committee().has(peer));
        let height = newest.map_or(height, |it| it.confirmation.height.max(height));
        if height <= cx.chain.height() && sequence <= cx.sequence() {
            return;
        }
        let known = self.is_known(cx, peer);
        if known && !self.puller.shuns(cx, peer) {
            self.certificates.ask_if_newer(cx, (peer, sequence), self.puller.is_reading, out);
            if sequence.epoch > cx.chain.committee().epoch() && is_long(cx, height) {
                self.grafts.on_left_behind(cx.now, &self.overlay, out);
                self.hurry_parent(cx, out);
            }
        }
        if height > cx.chain.height() {
            self.on_claim(cx, peer, height, known);
            self.puller.pull(cx, out);
        }
    }

    /// As [`Gossip::on_heard`], for a peer that this host itself chose to ask.
    pub fn on_answer(
        &mut self,
        cx: Context,
        peer: HostId,
        (height, sequence): (Height, Sequence),
        out: &mut Vec<Output>,
    ) {
        if is_long(cx, height) {
            self.poll_near(cx, out);
        }
        self.certificates.ask_if_newer(cx, (peer, sequence), self.puller.is_reading, out);
        self.on_claim(cx, peer, height, true);
        self.puller.pull(cx, out);
    }

    /// Polls some near neighbours, so that a host that is far behind finds a source nearby.
    fn poll_near(&mut self, cx: Context, out: &mut Vec<Output>) {
        if self.polled_near.is_none_or(|at| cx.now > at + NEAR_POLL_INTERVAL) {
            self.polled_near = Some(cx.now);
            let some = self.overlay.near().iter().copied().take(NEAR_POLLED).collect();
            out.push(Output::Send(some, Message::poll(cx)));
        }
    }

    /// Queues a peer's claim to a greater height. `known` is false if the peer is a stranger to
    /// this host.
    ///
    /// A datacenter that was cut off should fetch its pages from afar only once, and then pass them
    /// round. A host therefore waits for a random time before it pulls a long gap from a peer that
    /// is not near. The wait is logarithmic in a uniform draw, which makes it short for only a few
    /// of the datacenter's hosts.
    fn on_claim(&mut self, cx: Context, peer: HostId, height: Height, known: bool) {
        let (fleet, mut long_from) = (cx.chain.fleet(), cx.now);
        let near = self.overlay.is_nearby(peer);
        if let Some(home) =
            fleet.datacenter_of(cx.me).filter(|_| !near && !cx.chain.committee().has(cx.me))
        {
            let hosts = fleet.positions(home);
            let most = (FAR_DELAY_PER_HOST * hosts).min(FAR_DELAY_MAX);
            let most = if fleet.datacenter_of(peer) == Some(home) { most / 2 } else { most };
            long_from +=
                most.mul_f64(f64::from(self.rng.random_range(1..=hosts)).log(f64::from(hosts + 1)));
        }
        let kind = PeerKind::of(cx, peer, known);
        self.puller.on_claim(cx, HeightClaim { peer, kind, height, long_from });
    }

    /// Passes on `blocks`, which now end the log. `from` is their sender, or `None` if this host
    /// made their certificate itself. They are urgent unless they only order what the host had seen confirmed.
    pub fn on_installed(
        &mut self,
        cx: Context,
        from: Option<HostId>,
        (blocks, is_urgent): (Vec<Block>, bool),
        out: &mut Vec<Output>,
    ) {
        let height = cx.chain.height();
        let paging = self.puller.on_installed(cx, from, &blocks, out);
        let (mut to, message) = if blocks.len() <= PUSH_BLOCKS_MAX {
            let first = Height(height.next().0 - blocks.len() as u64);
            (
                self.push_targets(cx, from),
                Message::Blocks { first, blocks: blocks.clone(), more: false },
            )
        } else {
            (self.overlay.children.clone(), Message::have(cx))
        };
        for &peer in to.iter().chain(&from) {
            self.flood.on_height(cx, &self.overlay, peer, height);
        }
        if is_urgent {
            self.held.release(cx, out);
        } else {
            self.held.hold(cx, &self.overlay, (&mut to, &message), out);
        }
        out.push(Output::Send(to, message));
        // A host in the middle of a catch-up is too busy to serve its neighbours, so it delays
        // telling them.
        let busy = paging && blocks.len() > PUSH_BLOCKS_MAX;
        self.pulses.is_check_due = true;
        self.vouchers.on_progress(cx);
        self.flood.on_installed(
            cx.now + if busy { PAGE_TIME } else { Time::ZERO },
            blocks,
            is_urgent,
        );
        let overlay_inputs = (cx.chain.committee().epoch(), cx.chain.fleet().changes());
        if overlay_inputs != self.derived_at {
            // The block that changes the overlay is flooded along the old overlay, because that is
            // the one that its receivers still have.
            self.flood.send(cx, (&self.overlay, &self.grafts, &self.pulses.patience), out);
            (self.overlay, self.derived_at) = (Overlay::derive(cx.chain, cx.me), overlay_inputs);
            self.flood.progress.on_overlay(&self.overlay);
            self.certificates.progress.on_overlay(&self.overlay);
            self.vouchers.progress.on_overlay(&self.overlay);
            self.pulses.progress.on_overlay(&self.overlay);
            out.push(Output::Warm(self.overlay.peers().collect()));
        }
        if paging {
            self.poll_near(cx, out);
        }
        self.puller.pull(cx, out);
        self.certificates.pull(cx, out);
    }

    /// Passes on a newer certificate that the host has accepted. `from` is its sender, or `None` if
    /// this host made the certificate itself. It is urgent unless it only follows a voucher or a block that the host has passed on.
    pub fn on_certificate(
        &mut self,
        cx: Context,
        from: Option<HostId>,
        is_urgent: bool,
        out: &mut Vec<Output>,
    ) {
        let Some(newest) = cx.confirmed.newest(cx.chain) else { return };
        self.news_until = cx.now + CERTIFICATE_NEWS_FOR;
        let mut to = self.push_targets(cx, from);
        for &peer in to.iter().chain(&from) {
            self.certificates.note_peer_has(cx, &self.overlay, peer, newest.sequence());
        }
        // Members go last, because they have most likely made the certificate themselves.
        to.sort_by_key(|&peer| cx.chain.committee().has(peer));
        let message = Message::Certificate(newest.clone());
        if is_urgent {
            out.push(Output::Send(to, message));
            self.held.forget_certificate();
            self.held.release(cx, out);
            self.certificates.schedule_flood(cx, &self.overlay);
        } else {
            self.certificates.drop_copies(cx, &self.overlay);
            self.held.hold(cx, &self.overlay, (&mut to, &message), out);
            let grafted = self.grafts.granted(cx.now);
            to.extend(self.certificates.progress.tell(&grafted, newest.sequence()));
            out.push(Output::Send(to, message));
        }
        self.vouchers.on_progress(cx);
        self.pulses.is_check_due = true;
        // A certificate omits the signatures that the log held at its height, so a host with a
        // shorter log must fetch those blocks. A parent sends those that it has held just after the certificate, so
        // a host that has one waits for the flood's tick.
        if let Some(from) = from.filter(|_| newest.confirmation.height > cx.chain.height()) {
            self.on_claim(cx, from, newest.confirmation.height, true);
            if self.overlay.parent.is_none() {
                self.puller.pull(cx, out);
            }
        }
    }

    /// Passes on a certificate of a later committee, which the host has checked by looking ahead. Its
    /// neighbours were probably cut off together with it. `senders` have the certificate already.
    pub fn on_later_certificate(
        &mut self,
        cx: Context,
        senders: &[HostId],
        certificate: &Certificate,
        out: &mut Vec<Output>,
    ) {
        self.certificates.on_looked_ahead(cx, certificate.sequence(), out);
        let all = self.overlay.children.iter().chain(self.overlay.near()).copied();
        let to = BTreeSet::from_iter(all.filter(|peer| !senders.contains(peer)));
        out.push(Output::Send(to.into_iter().collect(), Message::Certificate(certificate.clone())));
    }

    /// The peers that this host pushes to: its children and leaves in the tree and, if it is a member, the
    /// nominees and the roots of the trees.
    fn push_targets(&self, cx: Context, from: Option<HostId>) -> Vec<HostId> {
        let mut to = Vec::new();
        // Only a member sends to roots.
        let is_member = !self.overlay.roots.is_empty();
        if is_member {
            // Members and nominees come first, because they must act on the block. Only a member
            // that made the certificate itself tells the other members.
            if from.is_none() {
                let members = Vec::from_iter(cx.chain.committee().hosts());
                let others = match members.iter().position(|&it| it == cx.me) {
                    Some(seat) if self.lag > TELLS_ALL_MEMBERS_LAG_MAX => {
                        members.iter().cycle().skip(seat + 1).take(SEEDERS).copied().collect()
                    }
                    _ => members,
                };
                to.extend(others);
            }
            to.extend(cx.chain.nominees().iter().map(|nominee| nominee.host));
        }
        to.extend(
            self.overlay.roots.iter().chain(&self.overlay.children).chain(&self.overlay.leaves),
        );
        let mut told: BTreeSet<HostId> = [cx.me].into_iter().chain(from).collect();
        to.retain(|&host| told.insert(host));
        to
    }

    /// Shuns a peer that has sent a false block or certificate.
    pub fn on_forged(&mut self, cx: Context, from: HostId, out: &mut Vec<Output>) {
        self.puller.shun(cx, from);
        self.puller.pull(cx, out);
    }

    fn check_certificate(&mut self, cx: Context, out: &mut Vec<Output>) {
        let is_wanted = |(from, waiting): &(HostId, Certificate)| {
            is_newer(cx, waiting) && !self.puller.shuns(cx, *from)
        };
        self.certificates.check_newest(is_wanted, out);
    }

    pub fn on_tick(&mut self, cx: Context, out: &mut Vec<Output>) {
        self.pulses.patience.on_turn(cx.now);
        self.puller.is_reading = false;
        let extra = self.pulses.patience.extra;
        self.certificates.on_tick(cx, (&self.overlay, &self.grafts, &self.pulses.patience), out);
        self.certificates.progress.widen(cx.now, extra, &self.overlay, out);
        self.check_certificate(cx, out);
        if !self.backlog.is_empty() {
            // The blocks may end what the other timers are for.
            return out.push(Output::CheckBacklog);
        }
        self.vouchers.on_tick(cx, (&self.overlay, &self.grafts, &self.pulses.patience), out);
        self.vouchers.progress.widen(cx.now, extra, &self.overlay, out);
        if self.flood.next_tick().is_some_and(|due| due <= cx.now) {
            self.flood.send(cx, (&self.overlay, &self.grafts, &self.pulses.patience), out);
        }
        self.flood.progress.widen(cx.now, extra, &self.overlay, out);
        self.check_pulses(cx, out);
        self.grafts.on_tick(cx.now, &self.overlay, &self.pulses, out);
        self.repair.on_tick(cx, &mut self.pulses, &mut self.rng, out);
        self.puller.pull(cx, out);
    }

    fn next_widening_or_graft(&self) -> Option<Time> {
        let extra = self.pulses.patience.extra;
        let widenings = [
            self.certificates.progress.next_tick(extra),
            self.vouchers.progress.next_tick(extra),
            self.flood.progress.next_tick(extra),
        ];
        widenings
            .into_iter()
            .flatten()
            .chain(self.grafts.next_tick(&self.overlay, &self.pulses))
            .min()
    }

    pub fn next_tick(&self, now: Time) -> Time {
        let others = [
            (!self.backlog.is_empty() || self.puller.is_reading).then_some(Time::ZERO),
            self.certificates.next_tick(),
            self.vouchers.next_tick(),
            self.flood.next_tick(),
            self.next_widening_or_graft(),
            self.pulses.next_tick(now),
            self.puller.next_tick(),
        ];
        others.into_iter().flatten().fold(self.repair.next_tick(now, &self.pulses), Time::min)
    }
}

/// Whether `certificate` is by the sitting committee, and newer than any that the host has.
fn is_newer(cx: Context, certificate: &Certificate) -> bool {
    let (theirs, mine) = (certificate.sequence(), cx.sequence());
    theirs > mine && theirs.epoch == mine.epoch
}
