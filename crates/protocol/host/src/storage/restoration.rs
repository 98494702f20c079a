//! Makes new evidence for a signature in the log, if every copy of the old evidence is lost.
//!
//! A host that detects a known bug offers its input to a few members in turn. Usually they have the
//! evidence, and ignore the offer. If f+1 want it, and so a correct one does, the host has witnesses
//! replay the input, under intake's scheduler, and sends the members the resulting candidate. They check it as they check any
//! copy of evidence ([`super::evidence`]). Nothing here changes the log, or what a guard blocks.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cordon_ledger::{Candidate, Context, HostId, Report, Seal, Signature, SignatureState, Time};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;

use crate::interface::restoration::Message;
use crate::interface::{self, Action, Detection};
use crate::limits::{
    RESTORATION_ATTEMPTS, RESTORATION_BYTES_MAX, RESTORATION_INPUTS_MAX, RESTORATION_OFFERS,
    RESTORATION_RETRY_AFTER,
};

#[derive(Default)]
pub(crate) struct Restoration {
    /// When this is full, further detections are not offered.
    offers: BTreeMap<Signature, Offer>,
    /// How many offers this host has sent, which says whose turn it is among the members.
    offered: usize,
}

struct Offer {
    /// The input, with the reports that it has so far.
    candidate: Candidate,
    wanted_by: BTreeSet<HostId>,
    /// The members that have been sent the candidate in this attempt. A liar gets no more by asking again.
    served: BTreeSet<HostId>,
    /// The witnesses that have been asked, and have not answered since. Checking a report hashes the whole input.
    awaited: BTreeSet<HostId>,
    attempts_left: u8,
    due: Time,
}

impl Restoration {
    pub fn on_detected(&mut self, cx: Context, detection: &Detection) {
        for signature in detection.signatures() {
            let is_ordered =
                matches!(cx.chain.signature_state(signature), SignatureState::Ordered(_));
            let held = self.offers.values().map(|offer| &offer.candidate.input);
            if is_ordered && has_room(held, &detection.input) {
                let input = detection.input.clone();
                self.offers.entry(signature).or_insert(Offer {
                    candidate: Candidate { signature, input, reports: Vec::new() },
                    wanted_by: BTreeSet::new(),
                    served: BTreeSet::new(),
                    awaited: BTreeSet::new(),
                    attempts_left: RESTORATION_OFFERS,
                    // The first offer waits too, so that it never competes with an outbreak.
                    due: cx.now + RESTORATION_RETRY_AFTER,
                });
            }
        }
    }

    pub fn on_tick(&mut self, cx: Context, rng: &mut StdRng, out: &mut Vec<Action>) {
        let committee = cx.chain.committee();
        self.offers.retain(|_, offer| cx.now < offer.due || offer.attempts_left > 0);
        for (&signature, offer) in self.offers.iter_mut().filter(|it| it.1.due <= cx.now) {
            offer.attempts_left -= 1;
            offer.served.clear();
            offer.due = cx.now + RESTORATION_RETRY_AFTER;
            if offer.wanted_by.is_empty() {
                self.offered += 1;
                let turn = (cx.me.0 as usize + self.offered) % committee.size();
                out.push(Action::send(committee.hosts().nth(turn), Message::Offer(signature)));
            } else if offer.is_wanted(cx) && !offer.is_backed(cx) {
                offer.ask_witnesses(cx, rng, out);
            } else {
                out.push(Action::send(committee.hosts(), Message::Offer(signature)));
            }
        }
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.offers.values().map(|offer| offer.due).min()
    }

    pub fn on_wanted(
        &mut self,
        cx: Context,
        from: HostId,
        signature: Signature,
        rng: &mut StdRng,
        out: &mut Vec<Action>,
    ) {
        let is_member = cx.chain.committee().has(from) && !cx.chain.fleet().is_leaving(from);
        let Some(offer) = self.offers.get_mut(&signature).filter(|_| is_member) else { return };
        if offer.wanted_by.is_empty() {
            offer.attempts_left = RESTORATION_ATTEMPTS;
            out.push(Action::send(cx.chain.committee().others(from), Message::Offer(signature)));
        }
        let was_wanted = offer.is_wanted(cx);
        offer.wanted_by.insert(from);
        if offer.is_backed(cx) && offer.served.insert(from) {
            offer.deliver([from], out);
        } else if offer.is_wanted(cx) && !was_wanted {
            offer.ask_witnesses(cx, rng, out);
        }
    }

    pub fn on_report(
        &mut self,
        cx: Context,
        from: HostId,
        (signature, seal): (Signature, Seal),
        out: &mut Vec<Action>,
    ) {
        let Some(offer) = self.offers.get_mut(&signature) else { return };
        let report = Report { host: from, seal };
        if offer.awaited.remove(&from)
            && !offer.is_backed(cx)
            && offer.may_ask(cx, from)
            && offer.candidate.are_sealed(cx.chain, &[report])
        {
            offer.candidate.reports.push(report);
            offer.candidate.reports.sort_by_key(|report| report.host);
            if offer.is_backed(cx) {
                offer.deliver(offer.wanted_by.iter().copied(), out);
            }
        }
    }
}

impl Offer {
    /// One lying member must not be able to have a detector's input shown around.
    fn is_wanted(&self, cx: Context) -> bool {
        self.wanted_by.len() >= cx.chain.committee().weak_quorum()
    }

    fn is_backed(&self, cx: Context) -> bool {
        self.candidate.reports.len() >= cx.chain.committee().weak_quorum()
    }

    fn may_ask(&self, cx: Context, host: HostId) -> bool {
        may_witness(cx, host, self.candidate.signature)
            && self.candidate.reporters().all(|it| it != host)
    }

    fn ask_witnesses(&mut self, cx: Context, rng: &mut StdRng, out: &mut Vec<Action>) {
        let Candidate { signature, input, .. } = self.candidate.clone();
        let among = cx.chain.witnesses_of(signature.build);
        let has_build = |&host: &HostId| among.include(host) || cx.chain.holds_every_build(host);
        let hosts = cx.chain.fleet().hosts().filter(has_build).filter(|&it| self.may_ask(cx, it));
        let witnesses = hosts.sample(rng, cx.chain.committee().quorum());
        self.awaited.extend(&witnesses);
        out.push(Action::send(witnesses, Message::Check { signature, input }));
    }

    fn deliver(&self, to: impl IntoIterator<Item = HostId>, out: &mut Vec<Action>) {
        out.push(Action::send(to, interface::Message::Evidence(self.candidate.clone())));
    }
}

/// Whether a report that `host` makes now passes [`Candidate::backs_the_log`].
pub(crate) fn may_witness(cx: Context, host: HostId, signature: Signature) -> bool {
    let SignatureState::Ordered(index) = cx.chain.signature_state(signature) else { return false };
    let fleet = cx.chain.fleet();
    !cx.chain.certifiers(index).contains(&host)
        && fleet.get(host).is_some_and(|it| fleet.identity_at(host, index) == Some(it.identity()))
}

fn has_room<'a>(held: impl ExactSizeIterator<Item = &'a Bytes>, input: &Bytes) -> bool {
    held.len() < RESTORATION_INPUTS_MAX
        && held.map(Bytes::len).sum::<usize>() + input.len() <= RESTORATION_BYTES_MAX
}
