//! Builds the false candidates of each kind of junk.

use std::collections::BTreeMap;

use bytes::Bytes;
use cordon_control_block::{Junk, JunkKind, Outbreak};
use cordon_host::{Message, gossip, intake};
use cordon_ledger::{BuildId, Candidate, Epoch, HostId, Signature};
use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::forge::{BlockPosition, Endorsers, forge_certificate};
use crate::{Context, Sample};

/// The size of a costly input. It is small, which causes the most work for the least sending.
const COSTLY_BYTES: usize = 600;
/// A replay's budget grows with its input, so a few inputs are nearly as large as a request can be.
const LARGEST_BYTES: usize = 60_000;
const LARGEST_ONE_IN: u32 = 256;
/// A liar sends requests only to its first 32 witnesses. Those further down its list would give the
/// request a low priority.
const WITNESSES: usize = 32;

pub(super) struct JunkFactory {
    junk: Junk,
    endorsers: BTreeMap<BuildId, Endorsers>,
    /// The version of the roles, the epoch and the draw that those were chosen for.
    chosen_for: (u64, Epoch, u64),
}

impl JunkFactory {
    pub fn new(junk: Junk) -> Self {
        Self { junk, endorsers: BTreeMap::new(), chosen_for: Default::default() }
    }

    /// How many reports each candidate holds.
    pub fn reports(&self) -> usize {
        self.endorsers.values().next().map_or(1, |endorsers| endorsers.len().max(1))
    }

    pub fn endorsers(&mut self, cx: &Context, build: BuildId) -> &Endorsers {
        let chain = cx.chain();
        let version = (cx.state.env.roles_version(), chain.committee().epoch(), chain.draws());
        if std::mem::replace(&mut self.chosen_for, version) != version {
            self.endorsers.clear();
        }
        self.endorsers.entry(build).or_insert_with(|| match self.junk.kind {
            JunkKind::Solo => Endorsers::alone(cx),
            // Members check seals last, so a forger can claim the best-ranked witnesses.
            JunkKind::Forged => Endorsers::impersonated(cx, build),
            _ => Endorsers::best(cx, build),
        })
    }

    pub fn candidate(&mut self, cx: &mut Context) -> Option<Candidate> {
        let (signature, input) = self.claim(cx)?;
        Some(self.endorsers(cx, signature.build).endorse(cx.chain(), signature, input))
    }

    fn claim(&self, cx: &mut Context) -> Option<(Signature, Bytes)> {
        let (chain, env, rng) = (cx.chain(), &cx.state.env, &mut cx.state.rng);
        let sample = match self.junk.kind {
            JunkKind::Costly if rng.random_ratio(1, LARGEST_ONE_IN) => {
                Sample::Costly { bytes: LARGEST_BYTES }
            }
            JunkKind::Costly => Sample::Costly { bytes: COSTLY_BYTES },
            JunkKind::Mislabel => match rng.random_ratio(1, 3).then(|| env.tolerated(chain)) {
                Some(Some(tolerated)) => return Some(tolerated),
                _ if self.junk.bugs > 0 => Sample::Exploit(self.junk.first_bug),
                _ => Sample::Harmless,
            },
            _ => Sample::Harmless,
        };
        let (build, input) = env.sample(chain, sample, rng.random())?;
        let open =
            |outbreak| env.outbreak_signature(chain, outbreak).filter(|&it| chain.is_open(it));
        let true_signature = match self.junk.kind {
            JunkKind::Poison => open(Outbreak::Newest).or_else(|| open(Outbreak::Coming)),
            JunkKind::Mislabel if rng.random() => open(Outbreak::Coming),
            _ => None,
        };
        Some((true_signature.unwrap_or(Signature { build, bug: rng.random() }), input))
    }

    /// Loads the ordinary hosts that a true detection would need: aggregators, witnesses and gossip
    /// neighbours.
    pub fn pester(&self, cx: &mut Context, candidate: &Candidate) {
        let (chain, me) = (cx.chain(), cx.me());
        let (signature, input) = (candidate.signature, candidate.input.clone());
        if self.junk.kind == JunkKind::Forged {
            let key = cx.state.env.identity(me);
            let forged = BlockPosition::next(chain).forge(chain, &[key], &mut cx.state.rng);
            let stranger = HostId(cx.state.rng.random_range(0..chain.fleet().ids()));
            let overlay = cx.host.overlay();
            cx.lie([&overlay.children, overlay.near(), &[stranger]].concat(), forged);
            let forged = forge_certificate(cx.host, &mut cx.state.rng);
            cx.lie([&overlay.children, overlay.near(), &[stranger]].concat(), forged);
            let sequence = cx.host.context().sequence().next();
            let claim = gossip::Message::Have(chain.height().next(), sequence);
            cx.send(vec![stranger], Message::Gossip(claim));
        } else if self.junk.kind == JunkKind::Poison || cx.state.rng.random_ratio(1, 4) {
            // An offer takes the aggregator's one slot for this bug, and a handoff makes it replay.
            let aggregators = intake::aggregators(chain, me, signature);
            cx.send(aggregators.clone(), Message::Intake(intake::Message::Offer(signature)));
            let one = aggregators.into_iter().choose(&mut cx.state.rng).into_iter().collect();
            cx.send(one, Message::Intake(intake::Message::Handoff { signature, input }));
        } else {
            let one = intake::witnesses(chain, me, signature.build)
                .take(WITNESSES)
                .choose(&mut cx.state.rng);
            let check = intake::Message::Check { signature, input };
            cx.send(one.into_iter().collect(), Message::Intake(check));
        }
    }
}
