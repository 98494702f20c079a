//! Fetches one module's bytes.
//!
//! The hashes of the chunks come first, and are checked against the module's digest. Each chunk is
//! then checked as it arrives, so a false answer is the same as none: its request expires, and goes to
//! another peer. Nothing that has arrived is ever fetched again.

use std::collections::BTreeMap;

use bytes::Bytes;
use cordon_ledger::{Digest, HostId, MODULE_CHUNK_BYTES, Module, Time};

use crate::fetcher::{Fetcher, Limits};

/// One peer 80 ms away gives 13 MB/s. All of them have 1 MB in flight, which the socket's buffer must hold.
const LIMITS: Limits = Limits {
    first_window: 1,
    window_max: 32,
    requests_max: 32,
    margin: Time::from_millis(100),
    timeouts_burst: 8,
    timeout_cost: Time::from_millis(100),
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Part {
    Hashes,
    Chunk(u32),
}

pub struct Download {
    module: Module,
    /// Empty until they have arrived, and for a module of one chunk.
    hashes: Vec<Digest>,
    chunks: BTreeMap<u32, Bytes>,
    extent: u32,
    fetcher: Fetcher<Part>,
}

impl Download {
    pub fn new(module: Module, round_trip: Time) -> Self {
        let fetcher = Fetcher::new(LIMITS, round_trip);
        Self { module, hashes: Vec::new(), chunks: BTreeMap::new(), extent: 0, fetcher }
    }

    pub fn module(&self) -> &Module {
        &self.module
    }

    /// How many chunks have arrived before the first that is missing.
    pub fn extent(&self) -> u32 {
        self.extent
    }

    pub fn hashes(&self) -> Option<&[Digest]> {
        Some(&self.hashes[..]).filter(|hashes| !hashes.is_empty())
    }

    pub fn chunk(&self, number: u32) -> Option<&Bytes> {
        self.chunks.get(&number)
    }

    /// The chunks before the first that is missing.
    pub fn first_chunks(&self) -> Vec<Bytes> {
        self.chunks.range(..self.extent).map(|it| it.1.clone()).collect()
    }

    pub fn on_hashes(&mut self, now: Time, from: HostId, hashes: Vec<Digest>) {
        if self.hashes.is_empty() && self.module.has_chunk_hashes(&hashes) {
            self.hashes = hashes;
            self.fetcher.on_answer(now, from, |part| *part == Part::Hashes);
        }
    }

    /// Returns whether the chunk is true and new.
    pub fn on_chunk(&mut self, now: Time, from: HostId, offset: u32, bytes: Bytes) -> bool {
        let number = offset / MODULE_CHUNK_BYTES as u32;
        let known = self.chunks.get(&number);
        if !known
            .map_or_else(|| self.module.has_chunk(&self.hashes, number, &bytes), |it| *it == bytes)
        {
            return false;
        }
        // A second copy still shows how long its sender takes.
        self.fetcher.on_answer(now, from, |part| *part == Part::Chunk(number));
        let is_new = known.is_none();
        self.chunks.entry(number).or_insert(bytes);
        while self.chunks.contains_key(&self.extent) {
            self.extent += 1;
        }
        is_new
    }

    /// `from` has only this many chunks, so its requests for others go elsewhere at once, and cost no timeout.
    /// It loses its standing by that, or a liar could hold a chunk for ever by refusing it quickly.
    pub fn on_extent(&mut self, now: Time, from: HostId, extent: u32) {
        let is_lacked = |part: &Part| match *part {
            Part::Hashes => extent == 0,
            Part::Chunk(number) => number >= extent,
        };
        while self.fetcher.on_answer(now, from, is_lacked).is_some() {
            self.fetcher.demote(now, from);
        }
    }

    pub fn has_failed(&self, source: HostId) -> bool {
        self.fetcher.has_failed(source)
    }

    /// The module, if all of it has arrived. The chunks then share its memory.
    pub fn assemble(&mut self) -> Option<Bytes> {
        (self.extent == self.module.chunks()).then(|| {
            let whole = Bytes::from(Vec::from_iter(self.chunks.values().cloned()).concat());
            self.chunks =
                (0..).zip(whole.chunks(MODULE_CHUNK_BYTES).map(|it| whole.slice_ref(it))).collect();
            whole
        })
    }

    /// The requests to send now. Each of `sources` comes with the number of chunks that it may have.
    pub fn advance(&mut self, now: Time, sources: &[(HostId, u32)]) -> Vec<(HostId, Part)> {
        self.fetcher.expire(now);
        let mut requests = Vec::new();
        let lacks_hashes = self.hashes.is_empty() && self.module.chunks() > 1;
        let end = if lacks_hashes { 1 } else { self.module.chunks() };
        for number in (self.extent..end).filter(|number| !self.chunks.contains_key(number)) {
            let part = if lacks_hashes { Part::Hashes } else { Part::Chunk(number) };
            if !self.fetcher.is_asking_for(&part) {
                let able = sources.iter().filter(|it| number < it.1).map(|it| it.0);
                let Some(source) = self.fetcher.choose(now, able) else { break };
                self.fetcher.ask(now, source, part);
                requests.push((source, part));
            }
        }
        requests
    }

    /// When to call [`Download::advance`] again if nothing arrives, after a call at `now`.
    pub fn next_tick(&self, now: Time) -> Time {
        let probe = Some(self.fetcher.next_probe()).filter(|&at| at > now);
        self.fetcher
            .next_expiry()
            .into_iter()
            .chain(probe)
            .min()
            .unwrap_or(now + LIMITS.timeout_cost)
    }
}
