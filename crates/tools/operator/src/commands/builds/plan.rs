//! Works out what the log lacks for a new build, and what becomes of each earlier decision.

use std::collections::BTreeMap;

use bytes::Bytes;
use cordon_ledger::{BugId, BuildId, Module, Moved, Ruling, Services, Signature};

use super::findings::{Decision, Finding, OTHER_FAULT, Origin};
use crate::commands::report::{Fate, Report};

pub(super) struct Plan {
    /// The revoked bugs come first, so that the build is never enrolled without them.
    pub moved: Vec<Moved>,
    /// The bugs that were revoked on builds that the new one shares nothing with.
    pub barred: Vec<BugId>,
    /// The bugs to confirm, each with its evidence.
    pub exploits: BTreeMap<BugId, Bytes>,
    pub report: Report,
}

impl Plan {
    /// The plan for `module`, which shares the signatures of `build` or is going to.
    pub fn new(
        services: &Services,
        build: BuildId,
        module: &Module,
        decisions: Vec<Decision>,
    ) -> Self {
        let (moved, barred, exploits) = Default::default();
        let mut plan = Self { moved, barred, exploits, report: Report::new(module) };
        let is_revoked_in_log = |bug| Some(services.ruling(Signature { build, bug })?.is_revoked);
        // Whether each name is to be revoked. It is `None` for a bug that was revoked and then allowed.
        let mut outcomes = BTreeMap::new();
        for Decision { origin, ruling, is_undone, finding: Finding { mut names, mut doubt } } in
            decisions
        {
            let Ruling { entry, signature: Signature { bug: from, .. }, is_revoked } = ruling;
            if is_revoked && !names.is_empty() {
                names.retain(|_, it| it.is_same);
                doubt = doubt.or(names.is_empty().then_some(OTHER_FAULT));
            }
            if is_undone {
                names.retain(|&bug, _| !services.knows(Signature { build, bug }));
                names.into_keys().for_each(|bug| _ = outcomes.entry(bug).or_insert(None));
                continue;
            }
            for (&bug, name) in &names {
                let signature = Signature { build, bug };
                let outcome = outcomes.entry(bug).or_insert_with(|| {
                    if services.knows(signature) {
                        return is_revoked_in_log(bug)
                            .or(is_revoked_in_log(services.first_name(signature)));
                    } else if origin == Origin::Shared && name.is_same {
                        plan.moved.push(Moved { from, to: bug });
                    } else if is_revoked {
                        plan.barred.push(bug);
                    }
                    Some(is_revoked)
                });
                if origin == Origin::Shared && !is_revoked {
                    outcome.get_or_insert(false);
                }
                if *outcome == Some(false) && !is_revoked && is_revoked_in_log(bug).is_none() {
                    plan.exploits.insert(bug, name.evidence.clone());
                }
            }
            // An unsure name, which a traitor can bring about, counts only if there is no other.
            let is_sure = names.values().any(|it| it.is_same);
            let mut telling = names.iter().filter(|it| it.1.is_same == is_sure);
            let holds = telling.all(|(bug, _)| outcomes[bug] == Some(is_revoked));
            let fate = match (origin, doubt) {
                (Origin::Shared, Some(why)) if names.is_empty() && !is_revoked => {
                    Fate::Endangered(why)
                }
                (_, Some(why)) => Fate::Doubtful(why),
                (Origin::Earlier, _) if names.is_empty() || !holds => continue,
                (Origin::Export, _) if names.is_empty() && !is_revoked => {
                    Fate::Doubtful("its exploit trips nothing on this fleet's build")
                }
                _ if names.is_empty() => Fate::Fixed,
                _ if holds && is_revoked => Fate::StillRevoked,
                _ if holds => Fate::Carried,
                (Origin::Shared, _) if is_revoked => Fate::Doubtful(
                    "a revoked bug and one in force now share a name; --force blocks both",
                ),
                (Origin::Shared, _) => {
                    Fate::Endangered("its exploit now trips a bug that is revoked")
                }
                _ => Fate::Overruled,
            };
            let renamed = names.into_keys().filter(|&bug| bug != from);
            let renamed = renamed.map(|bug| Signature { build, bug }.short_name());
            plan.report.add(origin == Origin::Export, entry, fate, renamed.collect());
        }
        plan.moved.reverse();
        plan
    }
}
