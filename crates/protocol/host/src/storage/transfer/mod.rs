//! State transfer: how a host catches up when its peers have pruned the blocks that it lacks.
//!
//! 1. It asks some peers for their latest checkpoint, and each answers with a [`Manifest`].
//! 2. It follows the handovers from the last committee that it trusts to the one that signed.
//! 3. It fetches the state in chunks, each of which the manifest names by its hash.
//! 4. It fetches and checks the certificate of each signature that the state enforces.
//!
//! Every answer can be checked as it arrives, so a peer that lies wastes one request and is not
//! asked again. An offer that is never made good holds up no other, and changes nothing that the
//! host trusts. `docs/safety.md` says what is trusted.

mod download;
mod sources;

use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::{
    Anchor, Chain, Context, Excerpt, Handover, Height, HostId, Manifest, Rejection, Time,
    TrustedCommittees,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::interface::Action;
use crate::interface::transfer::Message;
use crate::limits::{
    OFFER_NEIGHBOURS, OFFERS_MARGIN, OFFERS_WANTED_FOR, PER_ANSWER_MAX, PRUNED_NOTICES_MAX,
};
use download::Downloads;
use sources::{Request, Sources};

/// A checked state, and a peer that has the blocks after it.
pub(crate) struct Transferred {
    pub chain: Chain,
    /// The block that holds its checkpoint.
    pub excerpt: Excerpt,
    pub source: HostId,
}

pub(crate) struct Transfer {
    /// The latest checkpoint that this host knew of when it started.
    anchor: Anchor,
    /// The peers that have said, since the last request for offers, that the next block is pruned.
    /// Each was asked for an offer at once.
    said_pruned: BTreeSet<HostId>,
    /// The peers that the last two requests for offers went to, newest last. Only they may offer,
    /// and only once each. Each is marked with whether this host chose it.
    asked: [BTreeMap<HostId, bool>; 2],
    ask_at: Time,
    /// The host has lately had proof that it is behind, and asks for offers until this time.
    behind_until: Time,
    /// From this time on, the host needs a checkpoint because its blocks may be false.
    doubted_at: Option<Time>,
    sources: Sources,
    /// These start from the later of the anchor's committee and the one in which the log ends.
    trusted_committees: TrustedCommittees,
    downloads: Downloads,
}

impl Transfer {
    pub fn new(cx: Context, anchor: Anchor) -> Self {
        Self {
            anchor,
            said_pruned: BTreeSet::new(),
            asked: Default::default(),
            ask_at: Time::ZERO,
            behind_until: Time::ZERO,
            doubted_at: None,
            sources: Sources::new(cx),
            trusted_committees: TrustedCommittees::new(anchor.epoch, anchor.committee),
            downloads: Downloads::default(),
        }
    }

    pub fn anchor(&self) -> Anchor {
        self.anchor
    }

    pub fn set_doubted_at(&mut self, at: Option<Time>) {
        self.doubted_at = at;
    }

    fn doubts_log(&self, cx: Context) -> bool {
        self.doubted_at.is_some_and(|at| at <= cx.now)
    }

    pub fn on_message(
        &mut self,
        cx: Context,
        from: HostId,
        message: Message,
        out: &mut Vec<Action>,
    ) {
        let outcome = match message {
            Message::Pruned
                if self.said_pruned.len() < PRUNED_NOTICES_MAX && self.said_pruned.insert(from) =>
            {
                return self.ask_for_offers(cx, BTreeSet::from([from]), false, out);
            }
            Message::Offer(manifest) => return self.on_offer(cx, from, manifest),
            Message::Handovers(handovers) => self.on_handovers(cx, from, &handovers),
            Message::Chunk(height, number, bytes) => {
                let asked = self
                    .sources
                    .fetcher
                    .on_answer(cx.now, from, |it| *it == Request::Chunk(height, number));
                asked.map_or(Ok(()), |_| self.downloads.on_chunk(height, number, bytes))
            }
            Message::Certificates(excerpts) => {
                let first = excerpts.first().map(|excerpt| excerpt.height);
                let is_answered = |asked: &Request| match (asked, first) {
                    (Request::Certificates(heights), Some(first)) => heights.contains(&first),
                    _ => false,
                };
                let asked = self.sources.fetcher.on_answer(cx.now, from, is_answered);
                asked.map_or(Ok(()), |_| self.downloads.on_certificates(excerpts, out))
            }
            _ => Ok(()),
        };
        if outcome.is_err() {
            self.sources.ban(cx.now, from);
        }
    }

    fn on_offer(&mut self, cx: Context, from: HostId, manifest: Manifest) {
        let Some(chosen) = self.asked.iter_mut().find_map(|all| all.remove(&from)) else { return };
        let anchor = self.anchor;
        // While every host keeps the whole log, no peer may persuade this host to skip a part of
        // it, unless that is the only way out of a false log.
        let may_skip = |it: &Anchor| it.pruned_through > Height(0) || self.doubts_log(cx);
        let is_usable = |it: &Anchor| it.height >= anchor.height && may_skip(it);
        if let Some(offered) = manifest.anchor().filter(is_usable) {
            self.sources.add(cx.now, from, chosen, offered, manifest);
        }
    }

    fn on_handovers(
        &mut self,
        cx: Context,
        from: HostId,
        all: &[Handover],
    ) -> Result<(), Rejection> {
        let asked = self
            .sources
            .fetcher
            .on_answer(cx.now, from, |asked| matches!(asked, Request::Handovers(_)));
        let Some(Request::Handovers(epoch)) = asked else { return Ok(()) };
        self.trusted_committees.extend(cx.chain, &all[..all.len().min(PER_ANSWER_MAX)])?;
        if self.trusted_committees.last_epoch() == epoch {
            self.sources.on_lacks_handover(from, epoch);
        } else {
            self.behind_until = cx.now + OFFERS_WANTED_FOR;
        }
        Ok(())
    }

    /// Does all that can be done now. `neighbours` are the first choice, since members are few.
    pub fn advance(
        &mut self,
        cx: Context,
        neighbours: &[HostId],
        rng: &mut StdRng,
        out: &mut Vec<Action>,
    ) -> Option<Transferred> {
        self.follow_log(cx);
        self.sources.prove(cx, &self.trusted_committees);
        if self.sources.proved().next().is_some() {
            self.behind_until = cx.now + OFFERS_WANTED_FOR;
        }
        if let Some((chain, excerpt)) = self.downloads.advance(cx, &mut self.sources, out) {
            // A newer state that is on its way is kept, or liars could replace it by one old
            // checkpoint after another.
            self.said_pruned.clear();
            self.behind_until = Time::ZERO;
            let source = self.sources.any().unwrap_or(cx.me);
            return Some(Transferred { chain, excerpt, source });
        }
        self.sources.ask_for_handovers(cx, self.trusted_committees.last_epoch(), out);
        self.sources.clear_if_idle();
        if self.wants_offers(cx) && self.ask_at <= cx.now {
            self.ask_new_peers(cx, neighbours, rng, out);
        }
        None
    }

    /// Stops trusting the committees that the log has left behind, since their keys may leak. Drops
    /// what they sealed, and whatever else the log has overtaken.
    fn follow_log(&mut self, cx: Context) {
        if cx.chain.height() > self.anchor.height
            && !self.trusted_committees.start_from(cx.chain.committee())
        {
            (self.sources, self.downloads) = (Sources::new(cx), Downloads::default());
        }
        let is_wanted = |offered: &Anchor| {
            offered.height > cx.chain.height() && offered.epoch >= self.trusted_committees.first()
        };
        self.sources.expire(cx, is_wanted);
        self.downloads.retain(is_wanted);
    }

    /// A host goes on asking for offers during a transfer, since sources fail or move on to a later
    /// checkpoint.
    fn wants_offers(&self, cx: Context) -> bool {
        !self.said_pruned.is_empty()
            || self.ask_at < self.behind_until
            || self.doubts_log(cx)
            || self.anchor.pruned_through > cx.chain.height()
    }

    fn ask_new_peers(
        &mut self,
        cx: Context,
        neighbours: &[HostId],
        rng: &mut StdRng,
        out: &mut Vec<Action>,
    ) {
        let members: Vec<HostId> = cx.chain.committee().hosts().collect();
        let mut to = BTreeSet::new();
        to.extend(neighbours.sample(rng, OFFER_NEIGHBOURS));
        to.extend(members.sample(rng, OFFER_NEIGHBOURS / 2));
        to.extend(cx.chain.archivists().sample(rng, OFFER_NEIGHBOURS / 2));
        to.remove(&cx.me);
        self.asked = [std::mem::take(&mut self.asked[1]), BTreeMap::new()];
        self.said_pruned.clear();
        self.ask_for_offers(cx, to, true, out);
        self.ask_at = cx.now + cx.chain.fleet().genesis().round_trip + OFFERS_MARGIN;
    }

    fn ask_for_offers(
        &mut self,
        cx: Context,
        to: BTreeSet<HostId>,
        chosen: bool,
        out: &mut Vec<Action>,
    ) {
        out.push(Action::send(to.iter().copied(), Message::WantOffer(cx.chain.height())));
        to.into_iter().for_each(|host| *self.asked[1].entry(host).or_default() |= chosen);
    }

    pub fn next_tick(&self, cx: Context) -> Option<Time> {
        let ask = if self.wants_offers(cx) { Some(self.ask_at) } else { self.doubted_at };
        ask.into_iter().chain(self.sources.next_tick()).min()
    }
}
