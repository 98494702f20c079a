//! Fetches checkpoints whose manifests have been proved: their states, and then the certificates.
//!
//! A true checkpoint may be known only to liars, who then withhold it. So each source is asked for
//! the state that it offered, and no state is given up for another until that other has arrived.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cordon_ledger::{
    Anchor, Chain, Context, Digest, Excerpt, Height, Manifest, Rejection, Snapshot,
    UnprovedCheckpoint,
};

use super::sources::{Request, Sources};
use crate::interface::{Action, LoggedBlock, Record};
use crate::limits::{PER_ANSWER_MAX, UNOFFERED_STATES_MAX};

/// A state that has not arrived whole.
struct Partial {
    offered: Anchor,
    manifest: Manifest,
    /// The chunks that have arrived, by number.
    chunks: BTreeMap<u32, Bytes>,
}

/// A state that has arrived. Any source can give the certificates that it still needs.
struct Whole {
    offered: Anchor,
    excerpt: Excerpt,
    state: UnprovedCheckpoint,
}

#[derive(Default)]
pub(super) struct Downloads {
    /// The states that are newer than `whole`, by height.
    partial: BTreeMap<Height, Partial>,
    whole: Option<Whole>,
    /// The blocks whose certificates have been checked, for `whole` or an earlier state.
    checked: BTreeSet<Height>,
}

impl Downloads {
    /// Gives up the checkpoints that are not `is_wanted`.
    pub fn retain(&mut self, is_wanted: impl Fn(&Anchor) -> bool) {
        self.partial.retain(|_, partial| is_wanted(&partial.offered));
        self.whole.take_if(|whole| !is_wanted(&whole.offered));
        if self.partial.is_empty() && self.whole.is_none() {
            self.checked.clear();
        }
    }

    pub fn on_chunk(&mut self, height: Height, number: u32, bytes: Bytes) -> Result<(), Rejection> {
        let Some(partial) = self.partial.get_mut(&height) else { return Ok(()) };
        if partial.manifest.chunks.get(number as usize) != Some(&Digest::of_bytes(&bytes)) {
            return Err(Rejection::FalseCheckpoint);
        }
        partial.chunks.insert(number, bytes);
        Ok(())
    }

    /// Checks certificates and saves them, so that this host can serve them in its turn.
    pub fn on_certificates(
        &mut self,
        excerpts: Vec<Excerpt>,
        out: &mut Vec<Action>,
    ) -> Result<(), Rejection> {
        let Some(whole) = &mut self.whole else { return Ok(()) };
        for block in whole.state.prove(&excerpts)? {
            self.checked.insert(block.height);
            out.push(Action::Save(Record::Block(LoggedBlock::new(&block, 0))));
        }
        Ok(())
    }

    /// Asks for what is missing. Returns a checkpoint's chain and block once it is complete.
    pub fn advance(
        &mut self,
        cx: Context,
        sources: &mut Sources,
        out: &mut Vec<Action>,
    ) -> Option<(Chain, Excerpt)> {
        self.decode_newest(cx);
        self.follow_offers(sources);
        if let Some(chain) = self.whole.as_ref().and_then(|whole| whole.state.finish()) {
            return Some((chain, self.whole.take()?.excerpt));
        }
        sources.ask(cx, |offered, sources| self.next_request(offered, sources), out);
        None
    }

    /// Makes the newest state whose chunks have all arrived the whole one, and drops the older ones.
    fn decode_newest(&mut self, cx: Context) {
        let has_arrived = |it: &&Partial| it.chunks.len() == it.manifest.chunks.len();
        let Some(height) = self.partial.values().rfind(has_arrived).map(|it| it.offered.height)
        else {
            return;
        };
        self.partial = self.partial.split_off(&height);
        let Some(Partial { offered, manifest, chunks }) = self.partial.remove(&height) else {
            return;
        };
        let state = Vec::from_iter(chunks.into_values()).concat().into();
        let snapshot = Snapshot { manifest, state };
        let checked = |height| self.checked.contains(&height);
        if let Ok(state) = cx.chain.receive(&snapshot, offered.committee, checked) {
            self.whole = Some(Whole { offered, excerpt: snapshot.manifest.excerpt, state });
        }
    }

    /// Begins each newer state that a source offers, and bounds those that none offers any more.
    fn follow_offers(&mut self, sources: &Sources) {
        let newest_whole = self.whole.as_ref().map(|whole| whole.offered.height);
        for (offered, manifest) in sources.proved() {
            if Some(offered.height) > newest_whole {
                self.partial.entry(offered.height).or_insert_with(|| Partial {
                    offered,
                    manifest: manifest.clone(),
                    chunks: BTreeMap::new(),
                });
            }
        }
        let mut unoffered: Vec<Height> = self.partial.keys().copied().collect();
        unoffered.retain(|&height| sources.proved().all(|(offered, _)| offered.height != height));
        unoffered.sort_by_key(|height| self.partial[height].chunks.len());
        for height in unoffered.iter().rev().skip(UNOFFERED_STATES_MAX) {
            self.partial.remove(height);
        }
    }

    /// What to ask of a source that offers the state at the height `offered`.
    fn next_request(&self, offered: Height, sources: &Sources) -> Option<Request> {
        if let Some(partial) = self.partial.get(&offered) {
            let numbers = 0..partial.manifest.chunks.len() as u32;
            let missing = numbers.filter(|number| !partial.chunks.contains_key(number));
            let mut requests = missing.map(|number| Request::Chunk(offered, number));
            if let Some(request) = requests.find(|it| sources.requests().all(|open| open != it)) {
                return Some(request);
            }
        }
        let mut asked = BTreeSet::<Height>::new();
        for request in sources.requests() {
            if let Request::Certificates(heights) = request {
                asked.extend(heights);
            }
        }
        let needed = self.whole.as_ref()?.state.owed().filter(|height| !asked.contains(height));
        let needed: Vec<Height> = needed.take(PER_ANSWER_MAX).collect();
        (!needed.is_empty()).then_some(Request::Certificates(needed))
    }
}
