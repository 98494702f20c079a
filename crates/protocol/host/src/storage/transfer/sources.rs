//! The peers that have offered a checkpoint, and the requests that each has yet to answer.
//!
//! Requests go to these sources in turn, a few to each, so that a slow or silent source holds up
//! only its own few. A source that lets a request expire is dropped until it offers again, and
//! then goes to the back of the queue. No source can make another lose its place.

use std::collections::VecDeque;

use cordon_fetch::Fetcher;
use cordon_ledger::{Anchor, Context, Epoch, Height, HostId, Manifest, Time, TrustedCommittees};

use crate::interface::Action;
use crate::interface::transfer::Message;
use crate::limits::{PRUNED_NOTICES_MAX, SOURCES_MAX, SOURCES_PER_HANDOVER_PAGE, TRANSFER_FETCH};

#[derive(PartialEq)]
pub(super) enum Request {
    Handovers(Epoch),
    Chunk(Height, u32),
    Certificates(Vec<Height>),
}

struct Source {
    host: HostId,
    offered: Anchor,
    manifest: Manifest,
    /// Whether this host chose to ask the source, which otherwise put itself forward.
    chosen: bool,
    /// Whether the manifest's certificate has been checked against a trusted committee.
    proved: bool,
    /// The epoch whose handover the source has failed to give, since its last offer.
    lacks: Option<Epoch>,
}

pub(super) struct Sources {
    /// The next source to be asked comes first.
    all: VecDeque<Source>,
    pub fetcher: Fetcher<Request>,
}

impl Sources {
    pub fn new(cx: Context) -> Self {
        Self {
            all: VecDeque::new(),
            fetcher: Fetcher::new(TRANSFER_FETCH, cx.chain.fleet().genesis().round_trip),
        }
    }

    pub fn any(&self) -> Option<HostId> {
        self.all.iter().rev().find(|source| source.proved).map(|source| source.host)
    }

    /// `chosen` says whether this host chose to ask `host`. Any number of liars can put themselves
    /// forward, so such sources get only a few places.
    pub fn add(
        &mut self,
        now: Time,
        host: HostId,
        chosen: bool,
        offered: Anchor,
        manifest: Manifest,
    ) {
        if let Some(source) = self.all.iter_mut().find(|source| source.host == host) {
            source.proved &= source.manifest == manifest;
            source.chosen |= chosen;
            (source.offered, source.manifest, source.lacks) = (offered, manifest, None);
            // A source serves only its newest state, so it will not answer for an older one.
            self.fetcher.cancel(|peer, request| {
                peer == host && matches!(request, Request::Chunk(at, _) if *at < offered.height)
            });
            return;
        }
        let has_room = self.all.len() < SOURCES_MAX
            && (chosen || self.all.iter().filter(|it| !it.chosen).count() < PRUNED_NOTICES_MAX);
        if has_room && !self.fetcher.is_banned(now, host) {
            let (proved, lacks) = (false, None);
            self.all.push_back(Source { host, offered, manifest, chosen, proved, lacks });
        }
    }

    pub fn ban(&mut self, now: Time, host: HostId) {
        self.all.retain(|source| source.host != host);
        self.fetcher.ban(now, host);
    }

    /// Drops the sources that have let a request expire, or whose offer is not `is_wanted`.
    pub fn expire(&mut self, cx: Context, is_wanted: impl Fn(&Anchor) -> bool) {
        let silent = self.fetcher.expire(cx.now);
        self.all.retain(|source| is_wanted(&source.offered) && !silent.contains(&source.host));
    }

    /// Call this when all that can be asked has been. If that is nothing, no source is of any use.
    pub fn clear_if_idle(&mut self) {
        if self.requests().next().is_none() {
            self.all.clear();
        }
    }

    /// Checks the offers of the epochs that `trusted_committees` has reached, and bans the senders
    /// of false ones.
    pub fn prove(&mut self, cx: Context, trusted_committees: &TrustedCommittees) {
        let mut liars = Vec::new();
        for at in 0..self.all.len() {
            let Source { host, offered, manifest, proved, .. } = &self.all[at];
            if *proved || offered.epoch > trusted_committees.last_epoch() {
                continue;
            }
            let is_known = |other: &Source| other.proved && other.manifest == *manifest;
            let verifies = |committee| manifest.verify(cx.chain, committee).is_ok();
            if self.all.iter().any(is_known)
                || trusted_committees.committee(offered.epoch).is_some_and(verifies)
            {
                self.all[at].proved = true;
            } else {
                liars.push(*host);
            }
        }
        liars.into_iter().for_each(|host| self.ban(cx.now, host));
    }

    /// The offers that have been proved true.
    pub fn proved(&self) -> impl Iterator<Item = (Anchor, &Manifest)> {
        self.all.iter().filter(|it| it.proved).map(|it| (it.offered, &it.manifest))
    }

    pub fn on_lacks_handover(&mut self, from: HostId, epoch: Epoch) {
        self.all.iter_mut().filter(|it| it.host == from).for_each(|it| it.lacks = Some(epoch));
    }

    pub fn requests(&self) -> impl Iterator<Item = &Request> {
        self.fetcher.requests().map(|(_, request)| request)
    }

    /// Asks for the handovers that follow `epoch`, which is the last epoch whose committee is
    /// known.
    pub fn ask_for_handovers(&mut self, cx: Context, epoch: Epoch, out: &mut Vec<Action>) {
        let is_for_epoch =
            |request: &&Request| matches!(request, Request::Handovers(at) if *at == epoch);
        for _ in self.requests().filter(is_for_epoch).count()..SOURCES_PER_HANDOVER_PAGE {
            let can_answer = |it: &Source| {
                it.offered.epoch > epoch
                    && it.lacks != Some(epoch)
                    && self.fetcher.may_ask(cx.now, it.host)
                    && self.fetcher.requests().all(|(peer, _)| peer != it.host)
            };
            if let Some(at) = self.all.iter().position(can_answer) {
                self.send(cx, at, Request::Handovers(epoch), out);
            }
        }
    }

    /// Asks the proved sources in turn, for as long as there is room. `next` says what to ask of a
    /// source, given the height that it offers.
    pub fn ask(
        &mut self,
        cx: Context,
        next: impl Fn(Height, &Self) -> Option<Request>,
        out: &mut Vec<Action>,
    ) {
        loop {
            let has_room = |it: &Source| it.proved && self.fetcher.may_ask(cx.now, it.host);
            let mut able = self.all.iter().enumerate().filter(|(_, source)| has_room(source));
            match able.find_map(|(at, source)| Some((at, next(source.offered.height, self)?))) {
                Some((at, request)) => self.send(cx, at, request, out),
                None => break,
            }
        }
    }

    /// Sends `request` to the source at this place in the queue, and moves it to the back.
    fn send(&mut self, cx: Context, at: usize, request: Request, out: &mut Vec<Action>) {
        let Some(source) = self.all.remove(at) else { return };
        let message = match &request {
            Request::Handovers(epoch) => Message::WantHandovers(*epoch),
            Request::Chunk(height, number) => Message::WantChunk(*height, *number),
            Request::Certificates(heights) => Message::WantCertificates(heights.clone()),
        };
        if self.fetcher.ask(cx.now, source.host, request) {
            out.push(Action::send([source.host], message));
        }
        self.all.push_back(source);
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.fetcher.next_expiry()
    }
}
