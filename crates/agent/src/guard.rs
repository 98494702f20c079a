//! The guard: runs a request in the sandbox, and blocks it if it trips a certified bug.
//!
//! It has its own copy of the signatures, so a request never waits for the protocol.

use std::collections::BTreeMap;
use std::sync::RwLock;

use cordon_ledger::{BugId, BuildId, Chain, Digest, Installed, LogIndex, Standing};

use crate::Overrides;
use crate::body::Body;
use crate::programs::Programs;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Allow,
    Block(LogIndex),
    /// It trips this entry's bug, but observe-only mode or a local override lets it pass.
    Observed(LogIndex),
    /// It is too large or over budget, so it could not be checked to its end. `block` is the
    /// service's policy for that, unless the request had tripped a real fault by then.
    Unchecked {
        block: bool,
    },
    /// This host may not know every signature yet.
    CatchingUp,
    UnknownService,
}

impl Verdict {
    /// Its label in the metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Allow => "allow",
            Self::Block(_) => "block",
            Self::Observed(_) => "observed",
            Self::Unchecked { block: false } => "unchecked_allow",
            Self::Unchecked { block: true } => "unchecked_block",
            Self::CatchingUp => "catching_up",
            Self::UnknownService => "unknown_service",
        }
    }
}

/// A service's active build.
#[derive(Clone, Copy)]
pub(crate) struct Target {
    pub build: BuildId,
    pub module: Digest,
    pub observe_only: bool,
}

#[derive(Default)]
struct Table {
    services: BTreeMap<String, Target>,
    signatures: BTreeMap<BuildId, BTreeMap<BugId, LogIndex>>,
    revoked: BTreeMap<BuildId, BTreeMap<BugId, LogIndex>>,
    modules: Vec<Digest>,
}

#[derive(Default)]
pub(crate) struct Guard {
    table: RwLock<Table>,
    overrides: RwLock<Overrides>,
}

impl Guard {
    /// Reads the services and their signatures afresh. Returns the modules no longer needed.
    pub fn rebuild(&self, chain: &Chain) -> Vec<Digest> {
        let mut table = Table::default();
        for (id, build) in chain.services().live() {
            table.modules.push(build.module.digest);
            table.signatures.insert(id, build.enforced.clone());
            table.revoked.insert(id, build.revoked.clone());
            if let Some(service) =
                chain.services().get(&build.module.name).filter(|service| service.active == id)
            {
                let target = Target {
                    build: id,
                    module: build.module.digest,
                    observe_only: service.observe_only,
                };
                table.services.insert(build.module.name.clone(), target);
            }
        }
        let live = table.modules.clone();
        let old = std::mem::replace(&mut *self.table.write().expect("a panic aborts"), table);
        old.modules.into_iter().filter(|module| !live.contains(module)).collect()
    }

    /// `chain` may be further on than `installed`, and has the last word.
    pub fn add_signatures(&self, chain: &Chain, installed: &Installed) {
        let mut table = self.table.write().expect("a panic aborts");
        for signature in installed.block.batch.signatures() {
            if let Standing::Enforced(index) = chain.standing(signature) {
                table.signatures.entry(signature.build).or_default().insert(signature.bug, index);
            }
        }
    }

    pub fn overrides(&self) -> Overrides {
        self.overrides.read().expect("a panic aborts").clone()
    }

    pub fn set_overrides(&self, overrides: Overrides) {
        *self.overrides.write().expect("a panic aborts") = overrides;
    }

    pub fn target(&self, service: &str) -> Option<Target> {
        self.table.read().expect("a panic aborts").services.get(service).copied()
    }

    fn has_signatures(&self, build: BuildId) -> bool {
        let table = self.table.read().expect("a panic aborts");
        table.signatures.get(&build).is_some_and(|all| !all.is_empty())
    }

    /// The entries that certify any of `bugs`.
    fn entries(&self, build: BuildId, bugs: impl Iterator<Item = BugId>) -> Vec<LogIndex> {
        let table = self.table.read().expect("a panic aborts");
        bugs.filter_map(|bug| table.signatures.get(&build)?.get(&bug).copied()).collect()
    }

    fn is_in_the_log(&self, build: BuildId, bug: &BugId) -> bool {
        let table = self.table.read().expect("a panic aborts");
        let lists = [&table.signatures, &table.revoked];
        lists.iter().filter_map(|list| list.get(&build)).any(|bugs| bugs.contains_key(bug))
    }

    pub fn check(&self, programs: &Programs, service: &str, request: &Body) -> Verdict {
        let Some(target) = self.target(service) else { return Verdict::UnknownService };
        if !self.has_signatures(target.build) {
            return Verdict::Allow;
        }
        let Some(program) = programs.get(target.module) else { return Verdict::CatchingUp };
        let overrides = self.overrides.read().expect("a panic aborts");
        let observes = target.observe_only || overrides.covers(service);
        // A proxy that fails closed refuses an unchecked request, and observing must refuse nothing.
        let unchecked =
            |block| if observes { Verdict::Allow } else { Verdict::Unchecked { block } };
        let Body::Whole(request) = request else { return unchecked(program.blocks_unchecked()) };
        let outcome = match program.screen(request) {
            Ok(outcome) => outcome,
            Err(error) => {
                tracing::error!(service, %error, "the sandbox failed");
                return Verdict::CatchingUp;
            }
        };
        // This matters only when no bug's own entry blocks, so one in force has been overridden.
        let is_lifted = |bug: &BugId| self.is_in_the_log(target.build, bug);
        let entries = self.entries(target.build, outcome.names(is_lifted));
        let blocks = |entry: &&LogIndex| !observes && !overrides.entries.contains(entry);
        // A fault in a request too large to report can never be decided. It may be a padded
        // variant of a certified bug, or the harness may not be made for so large a request.
        let unreportable =
            || request.len() > program.max_request_bytes() && !outcome.bugs.iter().all(is_lifted);
        match (entries.iter().filter(blocks).min(), entries.iter().min()) {
            (Some(&entry), _) => Verdict::Block(entry),
            (None, Some(&entry)) if observes || !outcome.over_budget => Verdict::Observed(entry),
            _ if outcome.may_hide_a_bug(is_lifted) => unchecked(true),
            _ if outcome.over_budget || unreportable() => unchecked(program.blocks_unchecked()),
            _ => Verdict::Allow,
        }
    }
}
