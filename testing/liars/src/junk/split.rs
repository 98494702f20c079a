//! The `split` flood: it reveals true bugs, each to only some members, so that their first
//! proposals differ.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use cordon_control_block::{Counter, Junk};
use cordon_host::{Action, Job, Message, intake};
use cordon_ledger::{BugId, BuildId, Signature};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::candidates::JunkFactory;
use crate::{Context, Sample};

pub(super) struct Split {
    unreleased: Range<u32>,
    /// Exploits that this host's sandbox is replaying to learn their bugs' names, by job number.
    replaying: BTreeMap<u64, (BuildId, Bytes)>,
}

impl Split {
    pub fn new(junk: Junk) -> Self {
        let unreleased = junk.first_bug..junk.first_bug.saturating_add(junk.bugs);
        Self { unreleased, replaying: BTreeMap::new() }
    }

    pub fn release(&mut self, cx: &mut Context) {
        let (chain, Some(bug)) = (cx.chain(), self.unreleased.next()) else { return };
        let sample = cx.state.env.sample(chain, Sample::Exploit(bug), cx.state.rng.random());
        let Some((build, input)) = sample else { return };
        let Some(module) = chain.services().build(build).map(|b| b.module.digest) else { return };
        self.replaying.insert(bug.into(), (build, input.clone()));
        cx.out.push(Action::Replay { job: Job::Other(bug.into()), module, input, claim: None });
    }

    pub fn on_replayed(
        &mut self,
        cx: &mut Context,
        factory: &mut JunkFactory,
        job: u64,
        bugs: Option<Vec<BugId>>,
    ) {
        let Some((build, input)) = self.replaying.remove(&job) else { return };
        let Some(&bug) = bugs.iter().flatten().next() else { return };
        let candidate =
            factory.endorsers(cx, build).endorse(cx.chain(), Signature { build, bug }, input);
        cx.state.env.count(Counter::JunkOffered, candidate.reports.len() as u64);
        // Telling one member makes all the others ask for the proof. Telling half of them makes the
        // most even split.
        let (_, correct) = cx.members();
        let count = if cx.state.rng.random() { 1 } else { correct.len().div_ceil(2) };
        let to = correct.into_iter().sample(&mut cx.state.rng, count);
        cx.lie(to, Message::Intake(intake::Message::Candidate(candidate)));
    }
}
