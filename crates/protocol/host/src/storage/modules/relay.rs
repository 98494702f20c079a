//! Fetches one module from the neighbours, and passes it on while it is still arriving.
//!
//! Only the members have a new module at first. A few hosts turn to them, and tell their neighbours how far they have
//! come. The module then streams through the fleet, so its time is that of one copy and not of one for each hop.
//!
//! The host asks for chunks only until it has found a holder that [streams](super::streams) it the rest.
//!
//! If only some hosts witness for the module's service, few neighbours have it. The host then asks its nearest witnesses too.

use std::collections::BTreeMap;

use bytes::Bytes;
use cordon_fetch::Download;
use cordon_ledger::{Context, Digest, HostId, Module, Time, Witnesses};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::streams::Streams;
use crate::interface::{Action, Message, WantedStream, transfer};
use crate::limits::{
    MODULE_CREDIT_PER_CHUNK, MODULE_EXTENT_EVERY, MODULE_EXTENT_LASTS, MODULE_FLEET_BYTES_PER_US,
    MODULE_HEAD_WAIT, MODULE_STALLED_AFTER, MODULE_WAIT_MAX, MODULE_WITNESSES_ASKED,
    STREAMED_CHUNKS_MIN,
};

pub(super) struct Relay {
    pub download: Download,
    starts: Time,
    due: Time,
    /// The members are not asked before this time. It is drawn when the download starts.
    members_from: Option<Time>,
    /// How many chunks each neighbour has said that it has, and when. Any other neighbour may have them all.
    extents: BTreeMap<HostId, (u32, Time)>,
    /// What this host last told them.
    told: u32,
    /// When the last new chunk arrived.
    pub progressed: Option<Time>,
    /// When the download first had its turn.
    began: Option<Time>,
    /// Whether more than the head is needed. Every host fetches each head, which the members alone could not serve.
    pub is_urgent: bool,
    witnesses: Witnesses,
    /// The witnesses that it asks besides the neighbours.
    further_sources: Vec<HostId>,
    /// How many chunks the shell has been shown.
    shown: u32,
    streams: Streams,
    may_stream: bool,
}

impl Relay {
    pub fn new(cx: Context, module: Module, starts: Time) -> Self {
        let witnesses = cx.chain.witness_share().of(cx.chain, &module.name);
        let nearest = || {
            cordon_intake::witnesses_among(cx.chain, cx.me, witnesses).take(MODULE_WITNESSES_ASKED)
        };
        let further_sources =
            if witnesses.are_every_host() { Vec::new() } else { nearest().collect() };
        let download = Download::new(module, cx.chain.fleet().genesis().round_trip);
        Self {
            download,
            starts,
            due: cx.now,
            members_from: None,
            extents: BTreeMap::new(),
            told: 0,
            progressed: None,
            began: None,
            is_urgent: true,
            witnesses,
            further_sources,
            shown: 0,
            streams: Streams::new(cx.chain.fleet().genesis().round_trip),
            may_stream: false,
        }
    }

    pub fn asks(&self, host: HostId) -> bool {
        self.further_sources.contains(&host)
    }

    /// How many chunks streams have brought.
    pub fn streamed(&self) -> u32 {
        self.streams.extent
    }

    /// How many chunks this host has, from the first on.
    pub fn extent(&self) -> u32 {
        self.download.extent().max(self.streamed())
    }

    pub fn allow_streams(&mut self, may_stream: bool) {
        if std::mem::replace(&mut self.may_stream, may_stream) != may_stream {
            self.due = Time::ZERO;
        }
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        let last = self.progressed.max(self.began);
        now < self.starts || last.is_some_and(|at| now >= at + MODULE_STALLED_AFTER)
    }

    /// The chunks from the first on, if there are many more than at the last such answer.
    pub fn longer_prefix(&mut self) -> Option<Vec<Bytes>> {
        let extent = self.download.extent();
        let enough = self.shown + self.shown.clamp(1, MODULE_EXTENT_EVERY);
        (extent > self.shown && extent >= enough.min(self.download.module().chunks())).then(|| {
            self.shown = extent;
            self.download.first_chunks()
        })
    }

    /// Starts at once, if the download has yet to start.
    pub fn hurry(&mut self) {
        self.starts = Time::ZERO;
    }

    pub fn on_extent(&mut self, now: Time, neighbour: HostId, extent: u32) {
        self.extents.insert(neighbour, (extent, now));
        self.download.on_extent(now, neighbour, extent);
        self.due = now;
    }

    pub fn on_hashes(&mut self, now: Time, from: HostId, hashes: Vec<Digest>) {
        self.download.on_hashes(now, from, hashes);
        self.due = now;
    }

    /// Returns the whole module, if this was its last chunk.
    pub fn on_chunk(
        &mut self,
        cx: Context,
        from: HostId,
        (offset, bytes): (u32, Bytes),
        neighbours: &[HostId],
        out: &mut Vec<Action>,
    ) -> Option<Bytes> {
        self.due = cx.now;
        if !self.download.on_chunk(cx.now, from, offset, bytes) {
            return None;
        }
        self.on_progress(cx, from, 1, neighbours, out);
        self.ask_for_stream(cx.now, from, out);
        self.download.assemble()
    }

    fn ask_for_stream(&mut self, now: Time, holder: HostId, out: &mut Vec<Action>) {
        let (module, extent) = (self.download.module(), self.extent());
        // One that has no more than this host may be getting its own stream from here.
        let is_ahead = self.extents.get(&holder).is_none_or(|it| it.0 > extent);
        if let Some(hashes) = self.download.hashes()
            && self.may_stream
            && is_ahead
            && module.chunks() - extent > STREAMED_CHUNKS_MIN
            && self.streams.ask(now, holder)
        {
            let (module, hashes) = (module.clone(), hashes.into());
            let first_chunks = self.download.first_chunks();
            out.push(Action::Stream(WantedStream { module, holder, hashes, first_chunks }));
        }
    }

    /// Returns whether the shell has all of the module.
    pub fn on_streamed(
        &mut self,
        cx: Context,
        (holder, extent): (HostId, Option<u32>),
        neighbours: &[HostId],
        out: &mut Vec<Action>,
    ) -> bool {
        self.due = cx.now;
        let Some(extent) = extent else {
            if self.streams.holder() == Some(holder) {
                self.streams.end(cx.now);
            }
            return false;
        };
        if let new @ 1.. = self.streams.on_progress(cx.now, holder, extent) {
            self.on_progress(cx, holder, new, neighbours, out);
        }
        extent == self.download.module().chunks()
    }

    fn on_progress(
        &mut self,
        cx: Context,
        from: HostId,
        chunks: u32,
        neighbours: &[HostId],
        out: &mut Vec<Action>,
    ) {
        self.progressed = Some(cx.now);
        // An operator streams to only a few members, so the others must not put off asking those.
        let earns_credit = !(cx.chain.committee().has(from) || from.as_operator().is_some());
        if let Some(at) = self.members_from.as_mut().filter(|_| earns_credit) {
            *at =
                (cx.now.max(*at) + MODULE_CREDIT_PER_CHUNK * chunks).min(cx.now + MODULE_WAIT_MAX);
        }
        let (module, extent) = (self.download.module(), self.extent());
        let step = |extent: u32| extent.div_ceil(MODULE_EXTENT_EVERY);
        if step(extent) > step(self.told) || extent == module.chunks() {
            self.told = extent;
            out.push(Action::send(
                neighbours.iter().copied(),
                transfer::Message::ModuleExtent(module.digest, extent),
            ));
        }
    }

    /// A module that is not enrolled yet comes from its `proposer`, since no neighbour has it.
    pub fn on_tick(
        &mut self,
        cx: Context,
        proposer: Option<HostId>,
        neighbours: &[HostId],
        rng: &mut StdRng,
        out: &mut Vec<Action>,
    ) {
        if cx.now < self.next_tick() {
            return;
        }
        self.began.get_or_insert(cx.now);
        if let Some(until) = self.streams.trusted_until(cx.now).filter(|_| self.may_stream) {
            return self.due = until;
        }
        let (committee, module) = (cx.chain.committee(), self.download.module());
        let members_from = *self.members_from.get_or_insert_with(|| match proposer {
            Some(_) => cx.now + 2 * self.streams.patience,
            None => cx.now + wait_for_neighbours(cx, module, rng),
        });
        let members_from = members_from + MODULE_HEAD_WAIT * u32::from(!self.is_urgent);
        let mut sources = Vec::new();
        // Perhaps no member has a proposed module, so they must not use up the proposer's turns.
        if members_from <= cx.now && (proposer.is_none() || rng.random()) {
            sources.extend(committee.others(cx.me).map(|member| (member, u32::MAX)));
            sources.shuffle(rng);
        }
        self.extents.retain(|_, (_, at)| cx.now < *at + MODULE_EXTENT_LASTS);
        let extent = |&host: &HostId| (host, self.extents.get(&host).map_or(u32::MAX, |it| it.0));
        // To try a dead neighbour again would hold up the next chunk, and with it every host downstream.
        let is_served = self.progressed.is_some_and(|at| cx.now < at + MODULE_EXTENT_LASTS)
            || self.extents.values().any(|it| it.0 > self.download.extent());
        let is_source = |&&host: &&HostId| {
            let seems_dead = self.download.has_failed(host) && !self.extents.contains_key(&host);
            !(committee.has(host) || (is_served && seems_dead))
        };
        let mut others = match proposer {
            Some(proposer) => vec![(proposer, u32::MAX)],
            None => {
                let holds = |&&host: &&HostId| {
                    self.witnesses.include(host) || cx.chain.holds_every_build(host)
                };
                let near = neighbours.iter().filter(holds).filter(|it| !self.asks(**it));
                near.chain(&self.further_sources).filter(is_source).map(extent).collect()
            }
        };
        others.shuffle(rng);
        sources.extend(others);
        sources.retain(|it| !self.may_stream || Some(it.0) != self.streams.holder());
        sources.sort_by_key(|&(_, extent)| extent == u32::MAX);
        if !self.is_urgent {
            // The whole module could otherwise arrive while one chunk of its head is late.
            let reach = 2 * self.download.extent() + 1;
            sources.iter_mut().for_each(|it| it.1 = it.1.min(reach));
        }
        let digest = module.digest;
        for (source, part) in self.download.advance(cx.now, &sources) {
            out.push(Action::send([source], Message::want_part(digest, part)));
        }
        self.due = self.download.next_tick(cx.now);
    }

    pub fn next_tick(&self) -> Time {
        self.due.max(self.starts)
    }
}

/// The wait is logarithmic in a uniform draw, which makes it short for only a few of the fleet's hosts.
fn wait_for_neighbours(cx: Context, module: &Module, rng: &mut StdRng) -> Time {
    let hosts = cx.chain.fleet().count() as u32;
    let all_copies =
        Time::from_micros(u64::from(hosts) * u64::from(module.bytes) / MODULE_FLEET_BYTES_PER_US);
    let share = f64::from(rng.random_range(1..=hosts)).log(f64::from(hosts + 1));
    if cx.chain.committee().has(cx.me) {
        Time::ZERO
    } else {
        all_copies.min(MODULE_WAIT_MAX).mul_f64(share)
    }
}
