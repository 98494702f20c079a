//! Chooses a copy of evidence that no host can replay, because its build belongs to a retired engine.
//!
//! Any f+1 liars can seal reports on a harmless input, so the reports prove nothing here. Only the word of the
//! evidence's *keepers* counts. They are the committee that ordered it, the present and the last one, and its replicas.
//!
//! The first of those, the *certifiers*, once replayed their copies. One that has lost its own takes only what f+1
//! other certifiers have. So a correct certifier never has a false copy, and an operator's upgrade relies on that.

use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::{Context, Digest, HostId, Signature};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::evidence::certifiers;
use crate::limits::HEARSAY_PASSES;

/// Which input each keeper has sent for one signature.
pub(super) struct Hearsay {
    signature: Signature,
    heard: BTreeMap<HostId, Digest>,
    /// How often each keeper has been asked, since the first copy proved impossible to replay.
    asked: BTreeMap<HostId, u8>,
}

impl Hearsay {
    pub fn new(signature: Signature) -> Self {
        Self { signature, heard: BTreeMap::new(), asked: BTreeMap::new() }
    }

    /// The groups of keepers, the best informed first. All but the last are committees.
    fn keepers(&self, cx: Context) -> [Vec<HostId>; 4] {
        [
            certifiers(cx, self.signature).to_vec(),
            cx.chain.committee().hosts().collect(),
            cx.chain.outgoing().hosts().collect(),
            cx.chain.evidence_replicas(self.signature).to_vec(),
        ]
    }

    /// How many of each group have sent `input`.
    fn support(&self, keepers: &[Vec<HostId>; 4], input: Digest) -> [usize; 4] {
        let has_sent = |host: &&HostId| self.heard.get(host) == Some(&input);
        keepers.each_ref().map(|group| group.iter().filter(has_sent).count())
    }

    /// The keepers that may still answer.
    fn awaited(&self, cx: Context) -> BTreeSet<HostId> {
        let is_awaited = |host: &HostId| {
            *host != cx.me
                && !self.heard.contains_key(host)
                && self.asked.get(host).is_none_or(|&asks| asks <= HEARSAY_PASSES)
                && cx.chain.fleet().has(*host)
        };
        self.keepers(cx).into_iter().flatten().filter(is_awaited).collect()
    }

    /// An input that f+1 of one committee have sent is true. But correct members can hold different inputs, or
    /// be gone. So once no other keeper is awaited, the input with most support has to do.
    fn choice(&self, cx: Context) -> Option<Digest> {
        let (keepers, needed) = (self.keepers(cx), cx.chain.committee().weak_quorum());
        let rank = |&input: &Digest| {
            let support = self.support(&keepers, input);
            (support[..3].iter().any(|&it| it >= needed), support, input)
        };
        if certifiers(cx, self.signature).contains(&cx.me) {
            return self
                .heard
                .values()
                .copied()
                .find(|&it| self.support(&keepers, it)[0] >= needed);
        }
        let (is_true, _, input) = self.heard.values().map(rank).max()?;
        (is_true || self.awaited(cx).is_empty()).then_some(input)
    }

    /// Whether 2f other certifiers have answered, and still no copy may be taken.
    pub fn is_hopeless(&self, cx: Context) -> bool {
        let certifiers = certifiers(cx, self.signature);
        let has_answered = |host: &&HostId| **host == cx.me || self.heard.contains_key(host);
        certifiers.iter().filter(has_answered).count() >= cx.chain.committee().quorum()
            && self.awaited(cx).is_empty()
            && self.choice(cx).is_none()
    }

    /// Returns whether to keep this copy.
    pub fn on_copy(&mut self, cx: Context, from: HostId, input: Digest) -> bool {
        if self.keepers(cx).concat().contains(&from) {
            self.heard.insert(from, input);
        }
        self.choice(cx) == Some(input)
    }

    /// Whom to ask next, in order. No input is held meanwhile, so the chosen one is fetched again.
    pub fn sources(&mut self, cx: Context, rng: &mut StdRng) -> Vec<HostId> {
        let asks = |host: &HostId| self.asked.get(host).copied().unwrap_or(0);
        // A keeper that will not send its input again must not keep the others' from being chosen.
        self.heard.retain(|host, _| asks(host) <= 3 * HEARSAY_PASSES);
        let mut sources = match self.choice(cx) {
            Some(input) => self.heard.iter().filter(|it| *it.1 == input).map(|it| *it.0).collect(),
            None => Vec::from_iter(self.awaited(cx)),
        };
        sources.shuffle(rng);
        sources.sort_by_key(|host| (asks(host), !certifiers(cx, self.signature).contains(host)));
        if sources.is_empty() {
            self.asked.clear();
        }
        sources
    }

    pub fn on_asked(&mut self, host: HostId) {
        *self.asked.entry(host).or_default() += 1;
    }
}
