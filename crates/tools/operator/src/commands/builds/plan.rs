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
    /// Ties each entry of a build that was left behind to its bug, once the log has that bug.
    pub links: Vec<Moved>,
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
        let (moved, barred, exploits, links) = Default::default();
        let mut plan = Self { moved, barred, exploits, links, report: Report::new(module) };
        let is_revoked_in_log = |bug| Some(services.ruling(Signature { build, bug })?.is_revoked);
        // Whether each name is to be revoked. It is `None` for a bug that was revoked and then allowed.
        let mut outcomes = BTreeMap::new();
        for Decision { origin, ruling, is_undone, finding } in decisions {
            let Finding { mut names, mut doubt, is_partial } = finding;
            let Ruling { entry, signature: Signature { bug: from, .. }, is_revoked } = ruling;
            if is_revoked && !names.is_empty() {
                names.retain(|_, it| it.is_same);
                doubt = doubt.or(names.is_empty().then_some(OTHER_FAULT));
            }
            let same = names.iter().find(|it| it.1.is_same && origin == Origin::Earlier);
            let link = same.map(|(&bug, _)| Moved::link(bug, entry));
            plan.links.extend(link.filter(|it| !services.knows(Signature { build, bug: it.to })));
            if is_undone {
                names.retain(|&bug, _| !services.knows(Signature { build, bug }));
                names.into_keys().for_each(|bug| _ = outcomes.entry(bug).or_insert(None));
                continue;
            }
            let bars = plan.barred.len();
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
            // The operator decides once, when the revocation first comes to a native build.
            let is_leaving =
                origin == Origin::Shared && services.live_build(ruling.signature.build).is_some();
            if is_revoked && is_partial && (is_leaving || plan.barred.len() > bars) {
                doubt.get_or_insert(PARTIAL);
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
        // A link to a bug that the log has already goes with the moves, and so needs no approval of its own.
        let known_as = BTreeMap::from_iter(plan.moved.iter().map(|it| (it.to, it.from)));
        plan.links.iter_mut().for_each(|it| it.from = *known_as.get(&it.from).unwrap_or(&it.from));
        let is_known = |it: &mut Moved| services.knows(Signature { build, bug: it.from });
        plan.moved.extend(plan.links.extract_if(.., is_known));
        plan
    }
}

const PARTIAL: &str = "its revocation may have covered other places too, which can be signed again; \
                       only the fault of its exploit stays revoked";

#[cfg(test)]
mod tests {
    use cordon_ledger::Command;

    use super::super::findings::Name;
    use super::*;
    use crate::commands::report::Consent;
    use crate::testing::{ToyLog, on, toy};

    #[test]
    fn a_revocation_that_maps_in_part_stops_the_first_upgrade_until_it_is_forced() {
        let plan = |log: &ToyLog, is_partial| {
            let names = [([2; 16], Name { evidence: Bytes::new(), is_same: true })].into();
            let finding = Finding { names, doubt: None, is_partial };
            let ruling = log.services().ruling(on(0, 1)).unwrap();
            let decision = Decision { origin: Origin::Shared, ruling, is_undone: false, finding };
            Plan::new(log.services(), BuildId(0), &toy(1), vec![decision])
        };
        let stops = |plan: Plan, force| {
            plan.report.objection(&Consent { force, ..Consent::default() }, "").is_some()
        };
        let mut log = ToyLog::new();
        let entry = log.order(on(0, 1));
        assert!(!stops(plan(&log, true), false), "a signature in force");
        log.give(Command::Revoke(entry));
        assert!(!stops(plan(&log, false), false), "a whole revocation");
        assert_eq!([false, true].map(|force| stops(plan(&log, true), force)), [true, false]);

        let moved = plan(&log, true).moved;
        log.give(Command::AddBuild { module: toy(1), moved, is_newest: true });
        log.give(Command::RetireBuilds([BuildId(0)].into()));
        assert!(log.services().ruling(on(1, 2)).unwrap().is_revoked);
        assert!(!stops(plan(&log, true), false), "a later upgrade");
    }
}
