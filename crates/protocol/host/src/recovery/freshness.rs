//! A member's side of freshness certificates: attesting its own height, and gathering the others'.
//!
//! To learn that it has the whole log and the newest certificate of confirmation, an ordinary host
//! needs height attestations from 2f+1 members, made after it started. If each host asked each
//! member, a fleet that restarts would cost every member 40,000 key derivations. So a host asks a
//! few members, and each of those asks the rest on behalf of hundreds of *callers* at once. The
//! members seal their heights together with a hash of the callers' nonces, so the member in between
//! can delay the certificate but cannot falsify it.

use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::{Context, Digest, Epoch, HostId, Seal, Seat, SecretKey, Time};

use crate::interface::Action;
use crate::interface::freshness::{FreshnessCertificate, Message, Progress, attestation, callers};
use crate::limits::{
    ATTESTATION_MARGIN, ATTESTATION_ROUND_EVERY, ATTESTATION_ROUNDS_MAX, CALLERS_PER_ROUND,
    FULL_ROUND_EVERY,
};

/// Sends this member's height attestation to the member `to`. The host must be sure of its log.
pub(crate) fn attest_height(
    cx: Context,
    key: &SecretKey,
    to: HostId,
    callers: Digest,
    clock: Option<u64>,
) -> Action {
    let progress = Progress { clock, ..Progress::of(cx) };
    let seal = key.seal(cx.chain.fleet().id(), &attestation(cx.chain, progress, callers));
    Action::send([to], Message::HeightAttestation { callers, progress, seal })
}

/// The gathering of one freshness certificate, for the callers in `hosts`.
struct Round {
    epoch: Epoch,
    hosts: Vec<HostId>,
    nonces: Vec<u64>,
    callers: Digest,
    attestations: BTreeMap<Seat, (Progress, Seal)>,
    ask_again: Time,
}

#[derive(Default)]
struct Caller {
    nonce: u64,
    /// How many rounds have included this caller.
    served: u32,
    is_waiting: bool,
}

/// A waiting caller's place in the queue. The least goes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    /// A member serves itself first, because it seals no beat until it is ready.
    is_other: bool,
    /// Liars that ask without end thus delay nobody.
    served: u32,
    /// Each member begins with another part of the fleet. A fleet that has waited for its committee has
    /// asked every member, and they would otherwise all serve the same hosts.
    part: u32,
    host: HostId,
}

/// A member's callers, and the rounds that it has under way for them.
#[derive(Default)]
pub(crate) struct AttestationCollector {
    /// There is at most one for each enrolled host, which bounds this map and `waiting`.
    callers: BTreeMap<HostId, Caller>,
    waiting: BTreeSet<Place>,
    rounds: Vec<Round>,
    last_began: Option<Time>,
    has_caught_up: bool,
}

impl AttestationCollector {
    pub fn on_ask(&mut self, cx: Context, from: HostId, nonce: u64) {
        // This member cannot miss the end of a round that it is a caller in.
        if from == cx.me && self.rounds.iter().any(|round| round.hosts.contains(&from)) {
            return;
        }
        let committee = cx.chain.committee();
        let Some(seat) = committee.hosts().position(|host| host == cx.me) else { return };
        let caller = self.callers.entry(from).or_default();
        caller.nonce = nonce;
        if !std::mem::replace(&mut caller.is_waiting, true) {
            let (is_other, served) = (from != cx.me, caller.served);
            let part = from.0.wrapping_add(seat as u32) % committee.size() as u32;
            self.waiting.insert(Place { is_other, served, part, host: from });
        }
    }

    pub fn on_attestation(
        &mut self,
        cx: Context,
        from: HostId,
        callers: Digest,
        progress: Progress,
        seal: Seal,
    ) {
        let committee = cx.chain.committee();
        if let Some(round) = self.rounds.iter_mut().find(|round| round.callers == callers)
            && let Some(seat) = committee.seat_of(from)
            && !round.can_use(cx, seat)
            && let key = committee.key_of(seat)
            && (from == cx.me
                || cx.chain.verify_seal(key, &attestation(cx.chain, progress, callers), seal))
        {
            round.attestations.insert(seat, (progress, seal));
        }
    }

    pub fn advance(&mut self, cx: Context, has_caught_up: bool, out: &mut Vec<Action>) {
        let committee = cx.chain.committee();
        if !committee.has(cx.me) {
            return *self = Self::default();
        }
        self.has_caught_up = has_caught_up;
        // A round for an earlier committee is dropped. Its callers ask again when they see the
        // handover.
        self.rounds.retain(|round| round.epoch == committee.epoch());
        self.rounds.retain_mut(|round| {
            let Some(certificate) = round.freshness_certificate(cx) else { return true };
            out.push(Action::send(
                round.hosts.drain(..),
                Message::FreshnessCertificate(certificate),
            ));
            false
        });
        if self.next_round().is_some_and(|due| due <= cx.now) {
            let round = self.begin_round(committee.epoch());
            self.rounds.push(round);
            self.last_began = Some(cx.now);
        }
        for round in self.rounds.iter_mut().filter(|round| round.ask_again <= cx.now) {
            let seats = committee.seats().zip(committee.hosts());
            let silent = seats.filter(|&(seat, _)| !round.can_use(cx, seat));
            out.push(Action::send(silent.map(|(_, host)| host), Message::Call(round.callers)));
            round.ask_again = cx.now + cx.chain.fleet().genesis().round_trip + ATTESTATION_MARGIN;
        }
    }

    /// Only full rounds overlap. They wait until this member has caught up, since the others have probably
    /// done so too by then, and will attest their clocks.
    fn next_round(&self) -> Option<Time> {
        let pause = if self.has_caught_up && self.waiting.len() >= CALLERS_PER_ROUND {
            (self.rounds.len() < ATTESTATION_ROUNDS_MAX).then_some(FULL_ROUND_EVERY)?
        } else {
            (self.rounds.is_empty() && !self.waiting.is_empty())
                .then_some(ATTESTATION_ROUND_EVERY)?
        };
        Some(self.last_began.map_or(Time::ZERO, |began| began + pause))
    }

    fn begin_round(&mut self, epoch: Epoch) -> Round {
        let first = std::iter::from_fn(|| self.waiting.pop_first()).take(CALLERS_PER_ROUND);
        let mut hosts: Vec<HostId> = first.map(|place| place.host).collect();
        hosts.sort_unstable();
        let serve = |&host: &HostId| {
            let caller = self.callers.entry(host).or_default();
            (caller.served, caller.is_waiting) = (caller.served.saturating_add(1), false);
            caller.nonce
        };
        let nonces: Vec<u64> = hosts.iter().map(serve).collect();
        let (attestations, ask_again) = Default::default();
        Round { epoch, hosts, callers: callers(&nonces), nonces, attestations, ask_again }
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.rounds.iter().map(|round| round.ask_again).chain(self.next_round()).min()
    }
}

impl Round {
    /// Whether the seat has attested progress that this member has made itself. No other attestation is
    /// used, so a traitor's false one cannot keep the callers waiting. Such a seat is asked again,
    /// because a correct member may have had a rival of this member's certificate.
    ///
    /// Nor is a hash of the newest certificate used once the log has all its signatures. No certificate
    /// need follow then, so a caller that holds a rival could never match the hash.
    fn can_use(&self, cx: Context, seat: Seat) -> bool {
        self.attestations.get(&seat).is_some_and(|(progress, _)| {
            let has_hash = progress.unordered.is_some() && progress.number == cx.sequence().number;
            progress.is_reached(cx) && !(has_hash && Progress::of(cx).unordered.is_none())
        })
    }

    fn freshness_certificate(&self, cx: Context) -> Option<FreshnessCertificate> {
        if self.attestations.len() < cx.chain.committee().quorum() {
            return None;
        }
        let reached = self.attestations.iter().filter(|&(&seat, _)| self.can_use(cx, seat));
        let seals = reached.map(|(&seat, &(_, seal))| (seat, seal));
        let attestations = cx.chain.committee().gather(seals)?;
        let progress = attestations.iter().map(|(seat, _)| self.attestations[&seat].0).collect();
        Some(FreshnessCertificate {
            epoch: self.epoch,
            nonces: self.nonces.clone(),
            progress,
            attestations,
        })
    }
}
