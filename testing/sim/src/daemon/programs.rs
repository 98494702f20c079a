//! Loads modules, serves their files and runs replays, each of which may be slow or fail.
//!
//! Unless the plan gives modules files, every module loads at once and no replay needs one.

use std::collections::BTreeSet;

use bytes::Bytes;
use cordon_host::{Detection, Input, Job, Message};
use cordon_ledger::{BugId, Digest, HostId, Signature, Time};
use rand::RngExt;

use super::Task;
use crate::network::up_to;
use crate::trace::note;
use crate::{Promise, Verdict, World, ms, sandbox};

/// How well a machine's sandbox works.
#[derive(Clone, Copy, Debug)]
pub struct SandboxConditions {
    /// The longest that a replay takes, and the longest that the load of a module does.
    pub replay_takes: Time,
    pub load_takes: Time,
    /// The share of replays that cannot be run, and of loads that fail.
    pub replay_failures: f64,
    pub load_failures: f64,
}

impl Default for SandboxConditions {
    fn default() -> Self {
        Self { replay_takes: ms(2), load_takes: ms(20), replay_failures: 0.0, load_failures: 0.0 }
    }
}

#[derive(Default)]
pub(crate) struct Programs {
    pub conditions: SandboxConditions,
    /// The modules on the disk.
    pub files: BTreeSet<Digest>,
    /// The modules that the running process has loaded.
    pub loaded: BTreeSet<Digest>,
    /// The bugs that no input trips on this machine, if the plan is native.
    pub unseen_bugs: BTreeSet<u32>,
    /// The inputs that trip nothing on it, although others for the same bug do.
    pub unseen_inputs: BTreeSet<Bytes>,
    /// The same, but their replays end cleanly, and do not abstain.
    pub clean_inputs: BTreeSet<Bytes>,
}

impl World {
    pub(crate) fn has_loaded(&self, at: usize, module: Digest) -> bool {
        !self.plan.has_module_files || self.machines[at].programs.loaded.contains(&module)
    }

    fn fails(&mut self, share: f64) -> bool {
        share > 0.0 && self.rng.random_bool(share)
    }

    pub(super) fn start_replay(&mut self, at: usize, job: Job, module: Digest, input: &[u8]) {
        match self.replay(at, module, input) {
            (takes, None) => self.post(at, takes, Input::Replayed { job, bugs: None }),
            (takes, Some(bugs)) => {
                let task = Task::Replayed { job, build: sandbox::build_of(module), bugs };
                self.task(at, self.now + takes, task);
            }
        }
    }

    /// Like the agent, this leaves out the names that are being submitted, and those that are in force.
    pub(super) fn start_follow(
        &mut self,
        at: usize,
        origin: Detection,
        module: Digest,
        submitted: &[BugId],
    ) {
        let ((takes, bugs), build) =
            (self.replay(at, module, &origin.input), sandbox::build_of(module));
        let services = self.machines[at].process().protocol.host().chain().services();
        let is_new = |&bug: &BugId| {
            !submitted.contains(&bug)
                && services.ruling(Signature { build, bug }).is_none_or(|it| it.is_revoked)
        };
        let bugs = bugs.map(|all| all.into_iter().filter(is_new).collect());
        let found = bugs.map(|bugs| Detection { build, bugs, ..origin }.into());
        self.post(at, takes, Input::Followed(found));
    }

    /// How long a replay takes, and what it finds if it can be run.
    fn replay(&mut self, at: usize, module: Digest, input: &[u8]) -> (Time, Option<Vec<BugId>>) {
        let conditions = self.machines[at].programs.conditions;
        let (takes, build) =
            (up_to(conditions.replay_takes, &mut self.rng), sandbox::build_of(module));
        if !self.has_loaded(at, module) || self.fails(conditions.replay_failures) {
            note!(self, "h{} cannot replay on build {}", self.machines[at].host, build.0);
            return (takes, None);
        }
        let Programs { unseen_bugs, unseen_inputs, clean_inputs, .. } = &self.machines[at].programs;
        let is_unseen = |&bug| unseen_bugs.contains(&sandbox::number(Signature { build, bug }));
        let bugs = if clean_inputs.contains(input) {
            Vec::new()
        } else {
            sandbox::replay_on(build, input)
        };
        if bugs.iter().any(is_unseen) || unseen_inputs.contains(input) {
            return (takes, None);
        }
        (takes + sandbox::extra_time(build, input), Some(bugs))
    }

    /// Returns the answer, if it comes at once.
    pub(super) fn start_load(
        &mut self,
        at: usize,
        digest: Digest,
        fetched: Option<Bytes>,
    ) -> Option<Input> {
        if !self.plan.has_module_files {
            return Some(Input::Module { digest, loaded: true });
        }
        let takes = up_to(self.machines[at].programs.conditions.load_takes, &mut self.rng);
        self.task(at, self.now + takes, Task::Load { digest, fetched });
        None
    }

    /// From now on the host abstains on every input for this bug.
    pub fn hide_bug(&mut self, host: HostId, bug: u32) {
        note!(self, "h{host} CANNOT REPRODUCE bug {bug}");
        let home = self.home(host);
        self.machines[home].programs.unseen_bugs.insert(bug);
    }

    pub(super) fn load(&mut self, at: usize, digest: Digest, fetched: Option<Bytes>) -> Verdict {
        let (host, build) = (self.machines[at].host, sandbox::build_of(digest).0);
        let fails = self.fails(self.machines[at].programs.conditions.load_failures);
        let programs = &mut self.machines[at].programs;
        if let Some(bytes) = fetched {
            Promise::Verified.holds(Digest::of_bytes(&bytes) == digest, || {
                format!("h{host} loads a false module for build {build}")
            })?;
            programs.files.insert(digest);
        }
        let loaded = !fails && programs.files.contains(&digest);
        programs.loaded.extend(loaded.then_some(digest));
        note!(self, "h{host} loads build {build}: {loaded}");
        self.step(at, Input::Module { digest, loaded })
    }

    pub(super) fn module_chunk(&self, at: usize, digest: Digest) -> Option<Message> {
        self.machines[at].programs.files.contains(&digest).then(|| chunk(digest))
    }

    /// The operator's tool serves the module that it asks the members to enrol.
    pub(super) fn ask_operator_for_module(&mut self, at: usize, to: &[HostId], message: &Message) {
        let from = HostId::of_operator(0);
        if let &Message::WantModule { digest, .. } = message
            && to.contains(&from)
            && self.has_commands()
        {
            self.post(at, self.plan.round_trip, Input::Message { from, message: chunk(digest) });
        }
    }

    /// A host that calls itself ready must be able to replay requests on the build that it uses, and on
    /// each enrolled build that has a signature.
    pub(super) fn check_can_guard(&self, at: usize) -> Verdict {
        let process = self.machines[at].process.as_ref().filter(|_| self.plan.has_module_files);
        let Some(host) = process.map(|it| it.protocol.host()) else { return Ok(()) };
        let build =
            host.build_in_use("toy").unwrap_or(sandbox::active_signature(host.chain(), 0).build);
        let module = host.chain().services().build(build).expect("it is active").module.digest;
        let signed = host.chain().services().enrolled("toy").filter(|it| !it.1.ordered.is_empty());
        let mut needed = signed.map(|it| it.1.module.digest).chain([module]);
        let is_true =
            needed.all(|it| self.has_loaded(at, it)) || host.not_ready_because().is_some();
        Promise::CaughtUp.holds(is_true, || format!("h{} is ready without its module", host.id()))
    }
}

fn chunk(digest: Digest) -> Message {
    Message::Module { digest, offset: 0, bytes: sandbox::module_file(sandbox::build_of(digest)) }
}
