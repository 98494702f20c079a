//! Works out what the log lacks for a new build, and what becomes of each earlier decision.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cordon_ledger::{BugId, BuildId, LogIndex, Module, Moved, Ruling, Services, Signature};
use cordon_native::BugName;

use super::decisions::{Decision, Observation, Origin, is_foreign, last_words, observers_in};
use super::findings::{Finding, Name, OTHER_FAULT, STILL_STOPPED};
use crate::client::history::History;
use crate::commands::exploits::Exploits;
use crate::commands::report::{Fate, Report};

pub(super) struct Plan {
    /// The bugs that a detector got signed before their revocations were carried over.
    pub outweighed: BTreeSet<BugId>,
    /// The revoked bugs come first, so that the build is never enrolled without them.
    pub moved: Vec<Moved>,
    /// The names to revoke that no move can reach, each with its evidence.
    pub revoked: BTreeMap<BugId, Bytes>,
    /// The bugs to confirm, each with its evidence.
    pub exploits: BTreeMap<BugId, Bytes>,
    /// Who is to observe each bug whose observation no move carries over.
    pub observers: BTreeMap<BugId, Observation>,
    /// Ties each entry of a build that was left behind to its bug, once the log has that bug.
    pub links: Vec<Moved>,
    pub report: Report,
}

impl Plan {
    /// The plan for `module`, which shares the signatures of `build` or is going to.
    pub fn new(
        log: &History,
        build: BuildId,
        module: &Module,
        decisions: Vec<(Decision, Finding)>,
    ) -> Self {
        let (outweighed, moved, revoked, exploits, observers, links) = Default::default();
        let report = Report::new(module);
        let mut planner = Planner {
            plan: Self { outweighed, moved, revoked, exploits, observers, links, report },
            services: log.chain.services(),
            build,
            last_words: last_words(log, build),
            pending: BTreeMap::new(),
            outcomes: BTreeMap::new(),
        };
        planner.weigh_pending(&decisions);
        decisions.into_iter().for_each(|(decision, finding)| planner.add(&decision, finding));
        planner.finish()
    }

    /// The exploits of the bugs that are to be enforced on `build`, and then of those that some hosts only observe.
    pub fn take_exploits(&mut self, build: BuildId) -> (Exploits, Exploits) {
        let exploits = std::mem::take(&mut self.exploits).into_iter();
        let exploits = exploits.map(|(bug, it)| (Signature { build, bug }, it));
        exploits
            .partition(|it| self.observers.get(&it.0.bug).is_none_or(|it| it.observers.is_nobody()))
    }

    pub fn needs_only_moves(&self) -> bool {
        self.exploits.is_empty() && self.revoked.is_empty() && self.outweighed.is_empty()
    }
}

struct Planner<'a> {
    plan: Plan,
    services: &'a Services,
    build: BuildId,
    last_words: BTreeMap<BugId, LogIndex>,
    /// Whether each name is revoked by the decisions that have yet to be carried over.
    pending: BTreeMap<BugId, bool>,
    /// Whether each name is to be revoked. It is `None` for a bug that was revoked and then allowed.
    outcomes: BTreeMap<BugId, Option<bool>>,
}

impl Planner<'_> {
    fn here(&self, bug: BugId) -> Signature {
        Signature { build: self.build, bug }
    }

    fn first_name(&self, bug: BugId) -> BugId {
        self.services.first_name(self.here(bug))
    }

    fn last_word(&self, bug: BugId) -> Option<LogIndex> {
        self.last_words.get(&self.first_name(bug)).copied()
    }

    /// A signature is revoked because legitimate requests trip it, so detectors soon get it signed again wherever the
    /// revocation is missing. That is no operator's decision, and the revocation outweighs it.
    fn weigh_pending(&mut self, decisions: &[(Decision, Finding)]) {
        let sure = |it: &Finding| {
            Vec::from_iter(it.names.iter().filter(|it| it.1.is_same).map(|it| *it.0))
        };
        let (mut named, mut kept) = (BTreeMap::new(), BTreeSet::new());
        for (it, finding) in decisions.iter().filter(|it| it.0.origin != Origin::Shared) {
            let mut names = sure(finding);
            let is_elsewhere = names.is_empty();
            // What an export had before a retirement does not stand against what it has had since.
            let is_level = |bug| {
                named.get(bug).is_none_or(|&(origin, era)| origin != it.origin || era == it.era)
            };
            let is_exported = it.origin == Origin::Export && names.iter().any(is_level);
            names.retain(|bug| !named.contains_key(bug));
            named.extend(names.iter().map(|&bug| (bug, (it.origin, it.era))));
            if it.is_pending && !it.is_undone {
                self.pending.extend(names.iter().map(|&bug| (bug, it.ruling.is_revoked)));
            }
            if !it.ruling.is_revoked && (is_elsewhere || !names.is_empty() || is_exported) {
                let own = Some(it.ruling.signature.bug).filter(|it| !named.contains_key(it));
                kept.extend(names.into_iter().chain(own).map(|it| self.first_name(it)));
            }
        }
        let revoked = Vec::from_iter(self.pending.iter().filter(|it| *it.1).map(|it| *it.0));
        if revoked.is_empty() {
            return;
        }
        let is_import = decisions.iter().any(|it| it.0.origin == Origin::Export);
        let is_covered = |bug: &BugId| match named.contains_key(bug) {
            true => self.pending.get(bug) == Some(&true),
            false => revoked.iter().any(|&it| BugName::id_covers(it, *bug)),
        };
        let in_force = self.services.each_ruling(self.build).filter(|it| !it.1.is_revoked);
        let renamed = decisions.iter().filter(|(it, finding)| {
            it.origin == Origin::Shared
                && !it.ruling.is_revoked
                && sure(finding).iter().any(is_covered)
        });
        let bugs =
            in_force.map(|it| it.0).filter(is_covered).chain(renamed.map(|it| it.0.key().1.bug));
        // An import has linked a bug that another fleet's operators revoked and allowed, which is a decision too.
        let was_allowed_elsewhere = |bug| {
            let mut names = self.services.names_of(self.here(bug)).into_iter();
            is_import && names.any(|to| is_foreign(&Moved { from: bug, to }))
        };
        // To say who observes a bug, even nobody, is to decide that it stays signed.
        let has_observers =
            |bug| is_import && self.services.named_observers(self.here(bug)).is_some();
        let is_undecided = |&it: &BugId| {
            self.last_word(it).is_none()
                && !kept.contains(&self.first_name(it))
                && !was_allowed_elsewhere(it)
                && !has_observers(it)
        };
        self.plan.outweighed = bugs.filter(is_undecided).collect();
    }

    fn add(&mut self, decision: &Decision, finding: Finding) {
        let Finding { mut names, mut doubt, is_partial } = finding;
        let Decision { origin, ruling: Ruling { entry, signature, is_revoked }, .. } = *decision;
        if is_revoked && !names.is_empty() {
            names.retain(|_, it| it.is_same);
            doubt = doubt.or(names.is_empty().then_some(OTHER_FAULT));
        }
        let is_unsure = !names.is_empty() && !names.values().any(|it| it.is_same);
        if is_unsure && decision.observation.as_ref().is_some_and(|it| !it.observers.is_nobody()) {
            doubt = Some(
                "it is observed, and its exploit trips what may be another bug; --force blocks that",
            );
        }
        if decision.is_withheld && !names.is_empty() {
            let fate = doubt.map_or(Fate::Overruled, Fate::Doubtful);
            // It still outweighs the export's earlier decisions about its bug.
            for &bug in names.keys() {
                let standing = self.services.standing(self.here(bug));
                self.outcomes.entry(bug).or_insert(standing.map(|it| it.is_revoked));
            }
            return self.plan.report.add(true, entry, fate, Vec::new());
        }
        let bars = self.plan.revoked.len();
        names.iter().for_each(|(&bug, name)| self.add_name(decision, bug, name));
        self.link(decision, &names);
        if decision.is_undone {
            if origin == Origin::Export && !decision.is_pending && decision.undone.is_empty() {
                self.plan.report.add(true, entry, Fate::Overruled, Vec::new());
            }
            return;
        }
        // The operator decides once, when the revocation first comes to a native build.
        let is_leaving =
            origin == Origin::Shared && self.services.live_build(signature.build).is_some();
        if is_revoked && is_partial && (is_leaving || self.plan.revoked.len() > bars) {
            doubt.get_or_insert(PARTIAL);
        }
        if let Some(fate) = self.fate(decision, &names, doubt) {
            let renamed = names.into_keys().filter(|&bug| bug != signature.bug);
            let renamed = renamed.map(|bug| self.here(bug).short_name()).collect();
            self.plan.report.add(origin == Origin::Export, entry, fate, renamed);
        }
    }

    fn add_name(&mut self, decision: &Decision, bug: BugId, name: &Name) {
        let Ruling { signature: Signature { bug: from, .. }, is_revoked, .. } = decision.ruling;
        let (services, signature) = (self.services, self.here(bug));
        let (is_shared, is_known) = (decision.origin == Origin::Shared, services.knows(signature));
        let wish = (!decision.is_undone).then_some(is_revoked);
        // An export can have a bug in force under one name and revoked under another. Each keeps its standing.
        let differs = self.pending.get(&bug).is_some_and(|&it| Some(it) != wish);
        if is_shared && !is_known && differs && self.last_word(from).is_none() {
            return;
        }
        let mut outcome = match self.outcomes.get(&bug) {
            Some(&outcome) => outcome,
            None if is_known => services.standing(signature).map(|it| it.is_revoked),
            None if is_shared && name.is_same => {
                self.plan.moved.push(Moved { from, to: bug });
                wish
            }
            None => {
                self.plan
                    .revoked
                    .extend((wish == Some(true)).then(|| (bug, name.evidence.clone())));
                wish
            }
        };
        // This name was allowed, and the bug has since been signed or revoked under one that no move ties to it.
        if is_shared && outcome.is_none() {
            outcome = wish.filter(|_| !is_revoked || self.last_word(from) > self.last_word(bug));
            self.plan.revoked.extend((outcome == Some(true)).then(|| (bug, name.evidence.clone())));
        }
        if decision.is_taken && name.is_same && outcome.is_none() {
            outcome = wish;
            self.plan.revoked.extend((outcome == Some(true)).then(|| (bug, name.evidence.clone())));
        }
        self.outcomes.insert(bug, outcome);
        if outcome == Some(false) && !is_revoked {
            if services.ruling(signature).is_none() {
                self.plan.exploits.insert(bug, name.evidence.clone());
            }
            let is_apart =
                self.last_word(bug).is_some() && self.first_name(bug) != self.first_name(from);
            if let Some(observers) =
                decision.observation.as_ref().filter(|_| name.is_same && (!is_shared || is_apart))
            {
                self.plan.observers.entry(bug).or_insert_with(|| observers.clone());
            }
        }
    }

    /// An override names an entry, and follows it by the log alone. So an entry is tied to its bug if no move does that.
    fn link(&mut self, decision: &Decision, names: &BTreeMap<BugId, Name>) {
        let Ruling { entry, signature, is_revoked } = decision.ruling;
        let is_apart = |&bug: &BugId| match decision.origin {
            Origin::Shared if self.services.knows(self.here(bug)) => {
                !is_revoked && self.first_name(bug) != self.first_name(signature.bug)
            }
            Origin::Shared => {
                let taker = self.plan.moved.iter().rfind(|it| it.to == bug);
                !is_revoked
                    && taker.is_some_and(|it| {
                        self.first_name(it.from) != self.first_name(signature.bug)
                    })
            }
            origin => origin == Origin::Earlier,
        };
        let bug = names.iter().filter(|it| it.1.is_same).map(|it| *it.0).find(is_apart);
        let link = bug.map(|bug| Moved::link(bug, entry));
        // A later build may have a bug that this one lacks.
        let same = names.iter().find(|it| it.1.is_same).map_or(signature.bug, |it| *it.0);
        let undone = decision.undone.iter().map(|&it| Moved::link(same, it));
        let (services, build) = (self.services, self.build);
        self.plan.links.extend(
            undone.chain(link).filter(|it| !services.knows(Signature { build, bug: it.to })),
        );
    }

    /// There is none for an entry that an earlier command has dealt with.
    fn fate(
        &self,
        decision: &Decision,
        names: &BTreeMap<BugId, Name>,
        doubt: Option<&'static str>,
    ) -> Option<Fate> {
        let is_revoked = decision.ruling.is_revoked;
        // An unsure name, which a traitor can bring about, counts only if there is no other.
        let is_sure = names.values().any(|it| it.is_same);
        let mut telling = names.iter().filter(|it| it.1.is_same == is_sure);
        let holds = telling.all(|(bug, _)| self.outcomes.get(bug) == Some(&Some(is_revoked)));
        let service = self.services.get(&self.services.build(self.build)?.module.name)?;
        let is_observed = |bug: &BugId| {
            let moved = self.plan.moved.iter().find(|it| it.to == *bug);
            let known = self.here(moved.map_or(*bug, |it| it.from));
            self.plan.observers.get(bug).is_some_and(|it| !it.observers.is_nobody())
                || !observers_in(self.services, known).is_nobody()
                || service.observe_only
        };
        Some(match (decision.origin, doubt) {
            (Origin::Shared, Some(STILL_STOPPED)) if is_revoked => Fate::StillRevoked,
            (Origin::Shared, Some(STILL_STOPPED))
                if is_observed(&decision.ruling.signature.bug) =>
            {
                Fate::Observed
            }
            (Origin::Shared, Some(STILL_STOPPED)) => Fate::Carried,
            (Origin::Shared, Some(why)) if names.is_empty() && !is_revoked => Fate::Endangered(why),
            (_, Some(why)) => Fate::Doubtful(why),
            (Origin::Earlier, _) if names.is_empty() || !(holds || decision.is_pending) => {
                return None;
            }
            _ if names.is_empty() => Fate::Fixed,
            _ if holds && is_revoked => Fate::StillRevoked,
            _ if holds && names.keys().any(is_observed) => Fate::Observed,
            _ if holds => Fate::Carried,
            _ if names.keys().all(|it| self.outcomes.get(it).is_none_or(Option::is_none)) => {
                Fate::Overruled
            }
            (Origin::Shared, _) if is_revoked => Fate::Doubtful(
                "a revoked bug and one in force now share a name; --force blocks both",
            ),
            (Origin::Shared, _) => Fate::Endangered("its exploit now trips a bug that is revoked"),
            _ => Fate::Overruled,
        })
    }

    fn finish(self) -> Plan {
        let Self { mut plan, services, build, pending, .. } = self;
        let ruling = |it: &Moved| services.ruling(Signature { build, bug: it.from });
        plan.moved.reverse();
        plan.moved.sort_by_cached_key(|it| ruling(it).is_none());
        // A link to a bug that the log has already goes with the moves, and so needs no approval of its own. But it
        // says that the entry has been carried over, so after a retirement it comes last.
        let known_as = BTreeMap::from_iter(plan.moved.iter().map(|it| (it.to, it.from)));
        plan.links.iter_mut().for_each(|it| it.from = *known_as.get(&it.from).unwrap_or(&it.from));
        let is_known = |it: &mut Moved| services.knows(Signature { build, bug: it.from });
        if pending.is_empty() {
            plan.moved.extend(plan.links.extract_if(.., is_known));
        }
        plan
    }
}

const PARTIAL: &str = "its revocation may have covered other places too, which can be signed again; \
                       only the fault of its exploit stays revoked";

#[cfg(test)]
mod tests {
    use cordon_ledger::Command;

    use super::*;
    use crate::commands::report::Consent;
    use crate::testing::{ToyLog, on, toy};

    #[test]
    fn a_revocation_that_maps_in_part_stops_the_first_upgrade_until_it_is_forced() {
        let plan = |log: &ToyLog, is_partial| {
            let names = [([2; 16], Name { evidence: Bytes::new(), is_same: true })].into();
            let finding = Finding { names, doubt: None, is_partial };
            let ruling = log.services().ruling(on(0, 1)).unwrap();
            let decision = Decision::new(Origin::Shared, ruling);
            Plan::new(log.history(), BuildId(0), &toy(1), vec![(decision, finding)])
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
