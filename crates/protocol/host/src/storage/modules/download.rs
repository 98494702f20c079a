//! Fetches one module's bytes from peers.
//!
//! The hashes of the chunks come first, and are checked against the module's digest. Each chunk is
//! then checked as it arrives, so a false answer is the same as none: its request expires, and goes to
//! another peer. Nothing that has arrived is ever fetched again.

use std::collections::BTreeMap;

use bytes::Bytes;
use cordon_ledger::{Context, Digest, HostId, Module, Time};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::interface::{Action, Message, transfer};
use crate::limits::{CHUNK_BYTES, MODULE_MARGIN, MODULE_REQUESTS_MAX};

#[derive(Clone, Copy, PartialEq)]
enum Part {
    Hashes,
    Chunk(u32),
}

struct Request {
    part: Part,
    source: HostId,
    expires: Time,
}

pub(super) struct Download {
    module: Module,
    /// Empty until they have arrived, and for a module of one chunk.
    hashes: Vec<Digest>,
    chunks: BTreeMap<u32, Bytes>,
    requests: Vec<Request>,
    /// How many sources have been chosen, and how many requests have expired since the last answer.
    choices: u32,
    failures: u32,
    /// When to choose sources for the parts that no request covers.
    choose_at: Option<Time>,
}

impl Download {
    pub fn new(module: Module, start_at: Time) -> Self {
        Self {
            module,
            hashes: Vec::new(),
            chunks: BTreeMap::new(),
            requests: Vec::new(),
            choices: 0,
            failures: 0,
            choose_at: Some(start_at),
        }
    }

    /// Starts at once, if the download has yet to start.
    pub fn hurry(&mut self) {
        self.choose_at = self.choose_at.map(|_| Time::ZERO);
    }

    pub fn on_hashes(&mut self, cx: Context, hashes: Vec<Digest>, out: &mut Vec<Action>) {
        if self.hashes.is_empty() && self.module.has_chunk_hashes(&hashes) {
            (self.hashes, self.choose_at) = (hashes, Some(cx.now));
            self.on_arrived(cx, Part::Hashes, out);
        }
    }

    /// Returns the whole module, if this was its last chunk.
    pub fn on_chunk(
        &mut self,
        cx: Context,
        offset: u32,
        bytes: Bytes,
        out: &mut Vec<Action>,
    ) -> Option<Bytes> {
        let number = offset / CHUNK_BYTES as u32;
        if self.chunks.contains_key(&number) || !self.module.has_chunk(&self.hashes, number, &bytes)
        {
            return None;
        }
        self.chunks.insert(number, bytes);
        self.on_arrived(cx, Part::Chunk(number), out);
        (self.chunks.len() == self.module.chunks() as usize)
            .then(|| Vec::from_iter(self.chunks.values().cloned()).concat().into())
    }

    /// A source that has delivered is asked for the next part.
    fn on_arrived(&mut self, cx: Context, part: Part, out: &mut Vec<Action>) {
        self.failures = 0;
        if let Some(at) = self.requests.iter().position(|request| request.part == part) {
            let source = self.requests.remove(at).source;
            self.next_part().into_iter().for_each(|part| self.ask(cx, part, source, out));
        }
    }

    /// `near` are the hosts to try first.
    pub fn on_tick(
        &mut self,
        cx: Context,
        near: &[HostId],
        rng: &mut StdRng,
        out: &mut Vec<Action>,
    ) {
        if self.next_tick().is_none_or(|due| cx.now < due) {
            return;
        }
        self.choose_at = None;
        let expired = self.requests.extract_if(.., |request| request.expires <= cx.now).count();
        self.failures = self.failures.saturating_add(expired as u32);
        while self.requests.len() < MODULE_REQUESTS_MAX
            && let Some(part) = self.next_part()
        {
            // Members are sure to have the module, but are few. They are one choice in four.
            self.choices = self.choices.wrapping_add(1);
            let near = near.choose(rng).copied().filter(|_| self.choices % 4 != 3);
            let member = cx.chain.committee().members().choose(rng).map(|member| member.host);
            self.ask(cx, part, near.or(member).unwrap_or(cx.me), out);
        }
    }

    fn next_part(&self) -> Option<Part> {
        let is_unasked = |part: &Part| self.requests.iter().all(|request| request.part != *part);
        if self.hashes.is_empty() && self.module.chunks() > 1 {
            return Some(Part::Hashes).filter(is_unasked);
        }
        let missing = (0..self.module.chunks()).filter(|number| !self.chunks.contains_key(number));
        missing.map(Part::Chunk).find(is_unasked)
    }

    fn ask(&mut self, cx: Context, part: Part, source: HostId, out: &mut Vec<Action>) {
        let margin = MODULE_MARGIN * (1 + self.failures / 8).min(16);
        let expires = cx.now + cx.chain.fleet().genesis().round_trip + margin;
        self.requests.push(Request { part, source, expires });
        let digest = self.module.digest;
        let message = match part {
            Part::Hashes => transfer::Message::WantModuleHashes(digest).into(),
            Part::Chunk(number) => {
                Message::WantModule { digest, offset: number * CHUNK_BYTES as u32 }
            }
        };
        out.push(Action::Send { to: vec![source], message });
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.requests.iter().map(|request| request.expires).chain(self.choose_at).min()
    }
}
