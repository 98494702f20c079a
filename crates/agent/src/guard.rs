//! The guard: runs a request in the sandbox, and blocks it if it trips a certified bug.
//!
//! It has its own copy of the signatures, so a request never waits for the protocol.

use std::collections::BTreeMap;
use std::sync::RwLock;

use cordon_ledger::{BugId, BuildId, Chain, Digest, Installed, LogIndex, Standing};

use crate::Overrides;
use crate::programs::Programs;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Allow,
    Block(LogIndex),
    /// It trips this entry's bug, but observe-only mode or a local override lets it pass.
    Observed(LogIndex),
    /// It is too large or over budget, so it could not be checked to its end. `block` is the
    /// service's policy for that.
    Unchecked {
        block: bool,
    },
    /// This host may not know every signature yet.
    CatchingUp,
    UnknownService,
}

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
    modules: Vec<Digest>,
}

#[derive(Default)]
pub(crate) struct Guard {
    table: RwLock<Table>,
    overrides: RwLock<Overrides>,
}

impl Guard {
    /// Returns the modules that are no longer needed.
    pub fn rebuild(&self, chain: &Chain) -> Vec<Digest> {
        let mut table = Table::default();
        for (id, build) in chain.services().live() {
            table.modules.push(build.module.digest);
            table.signatures.insert(id, build.enforced.clone());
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
        for signature in
            installed.block.batch.entries().iter().filter_map(|entry| entry.signature())
        {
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

    fn signatures<T>(
        &self,
        build: BuildId,
        look: impl FnOnce(&BTreeMap<BugId, LogIndex>) -> Option<T>,
    ) -> Option<T> {
        self.table.read().expect("a panic aborts").signatures.get(&build).and_then(look)
    }

    /// `request` is `None` if it was too large to be read.
    pub fn check(&self, programs: &Programs, service: &str, request: Option<&[u8]>) -> Verdict {
        let Some(target) = self.target(service) else { return Verdict::UnknownService };
        if self.signatures(target.build, |all| all.keys().next().copied()).is_none() {
            return Verdict::Allow;
        }
        let Some(program) = programs.get(target.module) else { return Verdict::CatchingUp };
        let overrides = self.overrides.read().expect("a panic aborts");
        let observes = target.observe_only || overrides.covers(service);
        let unchecked = Verdict::Unchecked { block: program.blocks_unchecked() && !observes };
        let Some(request) = request.filter(|request| request.len() <= program.max_request_bytes())
        else {
            return unchecked;
        };
        let outcome = match program.run(request) {
            Ok(outcome) => outcome,
            Err(error) => {
                tracing::error!(service, %error, "the sandbox failed");
                return Verdict::CatchingUp;
            }
        };
        // An entry that still blocks comes before one that is overridden.
        match self.signatures(target.build, |all| {
            let entries = outcome.bugs.iter().filter_map(|bug| all.get(bug));
            entries.map(|&entry| (observes || overrides.entries.contains(&entry), entry)).min()
        }) {
            Some((false, entry)) => Verdict::Block(entry),
            Some((true, entry)) if observes || !outcome.over_budget => Verdict::Observed(entry),
            _ if outcome.over_budget => unchecked,
            _ => Verdict::Allow,
        }
    }
}
