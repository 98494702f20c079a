//! Inputs that were on their way to the log when their build was retired.
//!
//! A retired build takes no reports. So a host that has accepted a detection, or confirmed a signature,
//! replays its input on the newest build, and treats what that trips as a detection of its own.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use cordon_ledger::{BugId, BuildId, Context, Signature, Time};

use crate::interface::{Action, Detection, Job};
use crate::limits::UPGRADE_RETRY_AFTER;
use crate::storage::Modules;

#[derive(Default)]
pub(crate) struct Upgrades {
    /// The host has accepted these inputs already, within the limits of intake, so none is dropped.
    waiting: VecDeque<Waiting>,
    /// The position of the entry that is being replayed, and the build on which it is.
    running: Option<(usize, BuildId)>,
    retry_at: Option<Time>,
}

/// An input is replayed once for each of its signatures, and they all wait until the last is done.
struct Waiting {
    signature: Signature,
    input: Bytes,
    /// Whether this host knows that a detector has reported a faulting read in this input.
    has_reads: bool,
    /// What its last replay found, and on which build. The names mean nothing on any other.
    found: Option<(BuildId, Vec<BugId>)>,
}

impl Waiting {
    /// The build on which the input is to be replayed, if there still is one.
    fn target(&self, cx: Context) -> Option<BuildId> {
        cx.chain.services().overtaken_by(self.signature)
    }

    fn is_done_on(&self, build: BuildId) -> bool {
        self.found.as_ref().is_some_and(|found| found.0 == build)
    }
}

impl Upgrades {
    pub fn add(&mut self, signature: Signature, input: Bytes, has_reads: bool) {
        let covers = |it: &Waiting| {
            it.signature == signature && it.input == input && (it.has_reads || !has_reads)
        };
        if !self.waiting.iter().any(covers) {
            self.waiting.push_back(Waiting { signature, input, has_reads, found: None });
        }
    }

    pub fn advance(&mut self, cx: Context, modules: &Modules, out: &mut Vec<Action>) {
        self.retry_at.take_if(|until| *until <= cx.now);
        while let Some(first) = self.waiting.front()
            && (self.running, self.retry_at) == (None, None)
        {
            let target = first.target(cx);
            let Some((id, build)) =
                target.and_then(|id| Some((id, cx.chain.services().build(id)?)))
            else {
                self.waiting.pop_front();
                continue;
            };
            let module = build.module.digest;
            if modules.has(module) {
                // If the log has settled the signature that the others waited for, the first is repeated.
                let position = self.next_to_replay(cx, id).unwrap_or(0);
                let Waiting { signature, input, has_reads, .. } = &self.waiting[position];
                self.running = Some((position, id));
                out.push(Action::Replay {
                    job: Job::Upgrade(signature.build),
                    module,
                    input: input.clone(),
                    claim: (!has_reads).then_some(signature.bug),
                });
            }
            break;
        }
    }

    /// The position of a signature of the first input that still needs a replay on `build`.
    fn next_to_replay(&self, cx: Context, build: BuildId) -> Option<usize> {
        let first = self.waiting.front()?;
        self.waiting.iter().position(|it| {
            (it.signature.build, &it.input) == (first.signature.build, &first.input)
                && it.target(cx).is_some()
                && !it.is_done_on(build)
        })
    }

    /// Returns the input as a detection on the new build. The caller saves it even if it trips
    /// nothing there, since that record tells a later start that the input has been dealt with.
    pub fn on_replayed(&mut self, cx: Context, bugs: Option<Vec<BugId>>) -> Option<Detection> {
        let (position, build) = self.running.take()?;
        self.retry_at = bugs.is_none().then(|| cx.now + UPGRADE_RETRY_AFTER);
        self.waiting[position].found = Some((build, bugs?));
        if self.next_to_replay(cx, build).is_some() {
            return None;
        }
        let (input, mut bugs) = (self.waiting[position].input.clone(), BTreeSet::new());
        let mut has_reads = false;
        self.waiting.retain_mut(|it| {
            let done = it.found.take_if(|found| found.0 == build && it.input == input);
            has_reads |= done.is_some() && it.has_reads;
            done.map(|found| bugs.extend(found.1)).is_none()
        });
        Some(Detection { build, bugs: Vec::from_iter(bugs), input, has_reads })
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.retry_at
    }
}
