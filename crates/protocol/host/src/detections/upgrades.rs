//! Inputs that were on their way to the log when their service was upgraded.
//!
//! An operator's upgrade carries over only the signatures that the log has. So a host that has
//! accepted a detection, or confirmed a signature, replays its input on the new build, and treats
//! what that trips as a detection of its own. A member that has voted for an activation does the same
//! on the staged build, before it confirms a signature of the old one.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use cordon_ledger::{BugId, BuildId, Context, Signature, Time};

use crate::interface::{Action, Detection, Job};
use crate::limits::UPGRADE_RETRY_AFTER;
use crate::storage::Modules;

#[derive(Default)]
pub(crate) struct Upgrades {
    /// The host has accepted these inputs already, within the limits of intake, so none is dropped.
    waiting: VecDeque<(Signature, Bytes)>,
    /// An input is replayed once for each of its signatures. These are the bugs found so far for the
    /// inputs that have more signatures waiting.
    found: BTreeMap<Bytes, Vec<BugId>>,
    /// The build on which the first input is being replayed.
    running: Option<BuildId>,
    retry_at: Option<Time>,
}

impl Upgrades {
    pub fn add(&mut self, signature: Signature, input: Bytes) {
        if self.waiting.iter().all(|(it, other)| *it != signature || *other != input) {
            self.waiting.push_back((signature, input));
        }
    }

    pub fn advance(&mut self, cx: Context, modules: &Modules, out: &mut Vec<Action>) {
        self.retry_at.take_if(|until| *until <= cx.now);
        let services = cx.chain.services();
        while let Some((signature, input)) = self.waiting.front()
            && (self.running, self.retry_at) == (None, None)
        {
            let new = services.overtaken_by(*signature).or(services.staged_after(signature.build));
            let Some((id, build)) = new.and_then(|id| Some((id, services.build(id)?))) else {
                self.found.remove(input);
                self.waiting.pop_front();
                continue;
            };
            let module = build.module.digest;
            if modules.has(module) {
                self.running = Some(id);
                out.push(Action::Replay {
                    job: Job::Upgrade(signature.build),
                    module,
                    input: input.clone(),
                    claim: Some(signature.bug),
                });
            }
            break;
        }
    }

    /// Returns the input as a detection on the new build. The caller saves it even if it trips
    /// nothing there, since that record tells a later start that the input has been dealt with.
    pub fn on_replayed(&mut self, now: Time, bugs: Option<Vec<BugId>>) -> Option<Detection> {
        let build = self.running.take()?;
        self.retry_at = bugs.is_none().then(|| now + UPGRADE_RETRY_AFTER);
        let (mut bugs, (signature, input)) = (bugs?, self.waiting.pop_front()?);
        bugs.extend(self.found.remove(&input).unwrap_or_default());
        bugs.sort();
        bugs.dedup();
        if self.waiting.iter().any(|(it, other)| it.build == signature.build && *other == input) {
            self.found.insert(input, bugs);
            return None;
        }
        Some(Detection { build, bugs, input })
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.retry_at
    }
}
