//! A member's part: it sends the others a beat in each slot, and makes a pulse of any f+1 beats.

use std::collections::BTreeMap;

use cordon_ledger::{Context, Epoch, HostId, Seat, SecretKey, Time};

use super::clock::FleetClock;
use super::format::{Beat, Pulse, millis, rank};
use crate::config::{BEATS_KEPT_FOR, FIRM_SLOTS, SHUN_FOR, SLOT, SLOT_MS};
use crate::message::Message;
use crate::output::Output;

struct Heard {
    beat: Beat,
    at: Time,
    /// Whether the seal is true. It is checked only when the beat is needed for a pulse.
    is_checked: bool,
}

#[derive(Default)]
pub(crate) struct Beats {
    epoch: Epoch,
    /// The latest beat of each seat.
    heard: BTreeMap<Seat, Heard>,
    /// The slot of each seat's latest beat whose progress this member has made too.
    matched: BTreeMap<Seat, u64>,
    /// The seats that have sent a false seal, each with the time until which it is ignored.
    ignored: BTreeMap<Seat, Time>,
    /// When this member's next beat is due. It is `None` while the host has no seat.
    due: Option<Time>,
}

impl Beats {
    /// Sends this member's beat if that is due, and if `key` says that it may speak for its committee.
    pub fn beat(
        &mut self,
        cx: Context,
        clock: &FleetClock,
        key: impl FnOnce() -> Option<SecretKey>,
        out: &mut Vec<Output>,
    ) {
        let committee = cx.chain.committee();
        if !committee.has(cx.me) {
            return self.due = None;
        }
        // A member that has restarted first listens for the others' clocks, since its date may be wrong.
        let listens_for = SLOT + cx.chain.fleet().genesis().round_trip;
        let first = if clock.is_set() { cx.now } else { cx.now + listens_for };
        if *self.due.get_or_insert(first) <= cx.now
            && let Some(key) = key()
        {
            let now = clock.read(cx.now);
            let beat = Beat::new(cx, &key, now, self.is_firm(cx, now / SLOT_MS));
            self.due = Some(cx.now + Time::from_millis(SLOT_MS - beat.clock % SLOT_MS));
            let message = Message::Beat(committee.epoch(), beat);
            out.push(Output::Send(committee.hosts().collect(), message));
        }
    }

    /// Whether this member has kept up with 2f others. Then f+1 correct members had no more than it has, and every
    /// quorum needs one of those.
    fn is_firm(&mut self, cx: Context, slot: u64) -> bool {
        let committee = cx.chain.committee();
        self.follow_committee(cx);
        // Before its first beat, a freshness certificate or a handover has shown the same.
        if committee.seat_of(cx.me).is_some_and(|seat| !self.matched.contains_key(&seat)) {
            self.matched = committee.seats().map(|seat| (seat, slot.saturating_sub(1))).collect();
        }
        let reached = self.heard.iter().filter(|(_, it)| it.beat.is_reached(cx));
        self.matched.extend(reached.map(|(&seat, it)| (seat, it.beat.slot())));
        self.matched.extend(committee.seat_of(cx.me).map(|seat| (seat, slot)));
        self.matched.values().filter(|&&it| it + FIRM_SLOTS >= slot).count() >= committee.quorum()
    }

    fn follow_committee(&mut self, cx: Context) {
        let committee = cx.chain.committee();
        if std::mem::replace(&mut self.epoch, committee.epoch()) != committee.epoch() {
            (self.heard, self.matched, self.ignored) = Default::default();
        }
    }

    /// Keeps a member's beat, and moves the clock forward to what f+1 members have reached.
    pub fn on_beat(&mut self, cx: Context, from: HostId, beat: Beat, clock: &mut FleetClock) {
        let committee = cx.chain.committee();
        let Some(seat) = committee.seat_of(from).filter(|_| committee.has(cx.me)) else { return };
        self.follow_committee(cx);
        if self.ignored.get(&seat).is_some_and(|&until| cx.now < until) {
            return;
        }
        self.heard.retain(|_, heard| cx.now < heard.at + BEATS_KEPT_FOR);
        let earlier =
            self.heard.insert(seat, Heard { beat, at: cx.now, is_checked: from == cx.me });
        let reached = earlier.filter(|it| it.beat.is_reached(cx));
        self.matched.extend(reached.map(|it| (seat, it.beat.slot())));
        let mut heard = Vec::from_iter(self.heard.values());
        heard.sort_by_key(|it| millis(it.at) - i128::from(it.beat.clock));
        if let Some(it) = heard.get(committee.weak_quorum() - 1) {
            clock.has_passed(it.at, it.beat.clock);
        }
        clock.is_settled |= heard.len() >= committee.quorum();
    }

    /// Makes a pulse of a rank from `first` on, if there are enough beats. It uses only progress that this
    /// member has made itself, so a traitor's false height cannot keep hosts waiting. Also returns when
    /// the last of those beats arrived.
    pub fn gather(&mut self, cx: Context, first: u64, clock: &FleetClock) -> Option<(Time, Pulse)> {
        // A firm member gives the firm pulse a slot to come about. One slow member would otherwise cost the
        // fleet two pulses in every slot.
        let own = cx.chain.committee().seat_of(cx.me).and_then(|seat| self.heard.get(&seat));
        let waits = own.is_some_and(|it| {
            it.beat.is_firm && it.beat.slot() <= first.div_ceil(2) && cx.now < it.at + 2 * SLOT
        });
        let firm = self.gather_if(cx, true, first, clock);
        if firm.is_some() || waits { firm } else { self.gather_if(cx, false, first, clock) }
    }

    fn gather_if(
        &mut self,
        cx: Context,
        only_firm: bool,
        first: u64,
        clock: &FleetClock,
    ) -> Option<(Time, Pulse)> {
        let committee = cx.chain.committee();
        let is_usable = |(_, it): &(&Seat, &mut Heard)| {
            rank(it.beat.slot(), only_firm) >= first
                && (it.beat.is_firm || !only_firm)
                && it.beat.is_reached(cx)
                && !clock.is_in_future(it.at, it.beat.clock)
        };
        let mut usable = Vec::from_iter(self.heard.iter_mut().filter(is_usable));
        if self.epoch != committee.epoch() || usable.len() < committee.weak_quorum() {
            return None;
        }
        usable.sort_by_key(|(_, it)| std::cmp::Reverse(it.beat.clock));
        let (mut beats, mut arrived) = (Vec::new(), Time::ZERO);
        for (&seat, it) in usable {
            it.is_checked = it.is_checked || cx.chain.verify(&[it.beat.claim(cx, seat)]);
            if !it.is_checked {
                self.ignored.insert(seat, cx.now + SHUN_FOR);
                continue;
            }
            beats.push((seat.index() as u8, it.beat));
            arrived = arrived.max(it.at);
            if beats.len() == committee.weak_quorum() {
                break;
            }
        }
        self.heard.retain(|seat, _| self.ignored.get(seat).is_none_or(|&until| until <= cx.now));
        beats.sort_by_key(|&(seat, _)| seat);
        (beats.len() == committee.weak_quorum())
            .then_some((arrived, Pulse { epoch: self.epoch, beats }))
    }

    /// A beat that is overdue waits for the key, which no timer brings.
    pub fn next_tick(&self, now: Time) -> Option<Time> {
        self.due.filter(|&due| due > now)
    }
}
