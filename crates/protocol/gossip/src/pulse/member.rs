//! A member's part: it sends the others a beat in each slot, and makes a pulse of theirs.

use std::collections::BTreeMap;

use cordon_ledger::{Context, Epoch, HostId, Seat, SecretKey, Time};

use super::clock::FleetClock;
use super::format::{Beat, IN_DOUBT, Preimage, Proof, Pulse, beats_needed, claim, millis, rank};
use super::hash_chains::{ChainEnds, Checked, KnownChains, OwnChains};
use crate::config::{BEATS_KEPT_FOR, SHUN_FOR, SLOT, SLOT_MS};
use crate::message::Message;
use crate::output::Output;

struct Heard {
    beat: Beat,
    at: Time,
    /// Whether the seal is true. It is checked only when the beat is needed for a pulse.
    is_checked: bool,
}

impl Heard {
    /// Whether the beat says that its member knew of nothing which this one lacks.
    fn vouches(&self, cx: Context) -> bool {
        self.beat.is_reached(cx) && !self.beat.is_in_doubt()
    }
}

/// The beats of which a pulse is made.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// f+1 firm ones.
    Firm,
    /// Any 2f+1, which cost each host twice as much. A committee that is new or slow has no firm beats.
    Full,
    /// Any f+1, which show only that the host is not cut off from them.
    Weak,
}

#[derive(Default)]
pub(crate) struct Beats {
    epoch: Epoch,
    /// The latest beat of each seat.
    heard: BTreeMap<Seat, Heard>,
    /// The latest hashed beat of each seat, which has not been checked.
    hashed: BTreeMap<Seat, (Beat<Preimage>, Box<ChainEnds>)>,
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
        chains: &mut OwnChains,
        key: impl FnOnce() -> Option<(SecretKey, bool)>,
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
            && let Some((key, is_in_doubt)) = key()
        {
            let now = clock.read(cx.now);
            let lag = if is_in_doubt { IN_DOUBT } else { self.lag(cx, now / SLOT_MS) };
            let beat = Beat::new(cx, &key, now, lag);
            self.due = Some(cx.now + Time::from_millis(SLOT_MS - beat.clock % SLOT_MS));
            // The hashed beat goes first, because the sealed one may complete a pulse.
            if let Some((hashed, ends)) = chains.reveal(cx, &key, &beat) {
                let message = Message::HashedBeat(committee.epoch(), hashed, ends.into());
                out.push(Output::Send(committee.hosts().collect(), message));
            }
            let message = Message::Beat(committee.epoch(), beat);
            out.push(Output::Send(committee.hosts().collect(), message));
        }
    }

    /// How many slots ago 2f others had no more than this member has. Every quorum needs a correct one of those.
    fn lag(&mut self, cx: Context, slot: u64) -> u8 {
        let committee = cx.chain.committee();
        self.follow_committee(cx);
        let reached = self.heard.iter().filter(|(_, it)| it.vouches(cx));
        self.matched.extend(reached.map(|(&seat, it)| (seat, it.beat.slot())));
        self.matched.extend(committee.seat_of(cx.me).map(|seat| (seat, slot)));
        let mut lags = Vec::from_iter(self.matched.values().map(|&it| slot.saturating_sub(it)));
        lags.sort_unstable();
        let lag = lags.get(committee.quorum() - 1).and_then(|&it| it.try_into().ok());
        lag.filter(|&it| it < IN_DOUBT).unwrap_or(u8::MAX)
    }

    fn follow_committee(&mut self, cx: Context) {
        let committee = cx.chain.committee();
        if std::mem::replace(&mut self.epoch, committee.epoch()) != committee.epoch() {
            (self.heard, self.hashed, self.matched, self.ignored) = Default::default();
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
        let reached = earlier.filter(|it| it.vouches(cx));
        self.matched.extend(reached.map(|it| (seat, it.beat.slot())));
        let mut heard = Vec::from_iter(self.heard.values());
        heard.sort_by_key(|it| millis(it.at) - i128::from(it.beat.clock));
        if let Some(it) = heard.get(committee.weak_quorum() - 1) {
            clock.has_passed(it.at, it.beat.clock);
        }
        clock.is_settled |= heard.len() >= committee.quorum();
    }

    pub fn on_hashed_beat(
        &mut self,
        cx: Context,
        from: HostId,
        beat: Beat<Preimage>,
        ends: Box<ChainEnds>,
    ) {
        let committee = cx.chain.committee();
        let Some(seat) = committee.seat_of(from).filter(|_| committee.has(cx.me)) else { return };
        self.follow_committee(cx);
        self.hashed.insert(seat, (beat, ends));
    }

    /// The same pulse, with preimages in place of as many of its seals as this member has true ones for.
    pub fn with_preimages(
        &self,
        cx: Context,
        mut pulse: Pulse<Proof>,
        known: &mut KnownChains,
    ) -> Pulse<Proof> {
        let is_usual = pulse.is_firm()
            && !pulse.is_full
            && [pulse.epoch, self.epoch] == [cx.sequence().epoch; 2];
        for (seat, beat) in pulse.beats.iter_mut().filter(|_| is_usual) {
            let Some((hashed, ends)) = self.hashed.get(&Seat(*seat)) else { continue };
            let offer = (*seat, hashed.with(Proof::Preimage(hashed.seal)));
            if (hashed.slot(), hashed.height, hashed.number)
                == (beat.slot(), beat.height, beat.number)
                && known.check(cx, &[offer], &[(*seat, ChainEnds::clone(ends))]) == Checked::Genuine
            {
                *beat = offer.1;
            }
        }
        pulse
    }

    /// Makes a pulse of a rank from `first` on, if there are enough beats. It uses only progress that this
    /// member has made itself, so a traitor's false height cannot keep hosts waiting. Also returns when
    /// the last of those beats arrived.
    pub fn gather(
        &mut self,
        cx: Context,
        first: u64,
        firm_at: Time,
        clock: &FleetClock,
    ) -> Option<(Time, Pulse)> {
        // A weak pulse would cost the fleet a second check in its slot, or hide the firm one of the slot before.
        let is_of_use = |it: &&Heard| cx.now < it.at + BEATS_KEPT_FOR && it.vouches(cx);
        let expects_firm = cx.now < firm_at + 2 * SLOT
            || self.heard.values().filter(is_of_use).count() >= cx.chain.committee().quorum();
        let kinds = [Kind::Firm, Kind::Full].into_iter();
        let mut kinds = kinds.chain((!expects_firm).then_some(Kind::Weak));
        kinds.find_map(|kind| self.gather_as(cx, kind, first, clock))
    }

    fn gather_as(
        &mut self,
        cx: Context,
        kind: Kind,
        first: u64,
        clock: &FleetClock,
    ) -> Option<(Time, Pulse)> {
        let (committee, is_full) = (cx.chain.committee(), kind == Kind::Full);
        let needed = beats_needed(cx, is_full);
        let is_usable = |(_, it): &(&Seat, &mut Heard)| {
            rank(it.beat.slot(), kind != Kind::Weak) >= first
                && (it.beat.is_firm() || kind != Kind::Firm)
                && (!it.beat.is_in_doubt() || kind == Kind::Weak)
                && it.beat.is_reached(cx)
                && !clock.is_in_future(it.at, it.beat.clock)
        };
        let mut usable = Vec::from_iter(self.heard.iter_mut().filter(is_usable));
        if self.epoch != committee.epoch() || usable.len() < needed {
            return None;
        }
        usable.sort_by_key(|(_, it)| std::cmp::Reverse(it.beat.clock));
        let (mut beats, mut arrived) = (Vec::new(), Time::ZERO);
        for (&seat, it) in usable {
            let (number, statement) = (seat.index() as u8, it.beat.statement(self.epoch));
            it.is_checked = it.is_checked
                || claim(cx, number, &statement, it.beat.seal)
                    .is_some_and(|it| cx.chain.verify(&[it]));
            if !it.is_checked {
                self.ignored.insert(seat, cx.now + SHUN_FOR);
                continue;
            }
            beats.push((number, it.beat));
            arrived = arrived.max(it.at);
            if beats.len() == needed {
                break;
            }
        }
        self.heard.retain(|seat, _| self.ignored.get(seat).is_none_or(|&until| until <= cx.now));
        beats.sort_by_key(|&(seat, _)| seat);
        (beats.len() == needed).then_some((arrived, Pulse { epoch: self.epoch, is_full, beats }))
    }

    /// A beat that is overdue waits for the key, which no timer brings.
    pub fn next_tick(&self, now: Time) -> Option<Time> {
        self.due.filter(|&due| due > now)
    }
}
