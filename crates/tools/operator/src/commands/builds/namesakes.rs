//! Finds the bug of this fleet that each name in its log, or in an export's, stands for.
//!
//! A log ties a bug's names together only until its service is retired, and two logs may have no name in common. So a
//! name that this log does not know now is followed by its evidence.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use bytes::Bytes;
use cordon_ledger::{BugId, Moved, Services, Signature};

use super::NativeBuild;
use super::decisions::{Origin, decisions, observers_in};
use crate::audit::export::OpenExport;
use crate::client::history::History;
use crate::client::session::Session;

/// The bugs of one log, by [`root`], each with its first name in this fleet.
#[derive(Default)]
pub(super) struct Namesakes {
    here: BTreeMap<Signature, BugId>,
    /// The evidence of a signature, with the bug that it trips on one of this fleet's builds.
    pub exploits: BTreeMap<Signature, (Signature, Bytes)>,
}

impl Namesakes {
    /// Those of this fleet's log, and of the export's, for these `services`. The `earlier` exports lend their evidence.
    pub fn find(
        session: &mut Session,
        (export, earlier): (&OpenExport, &[OpenExport]),
        services: &[&str],
    ) -> Result<[Self; 2]> {
        let (now, mut both) = (session.chain().shared_services(), <[Self; 2]>::default());
        for &service in services {
            let mut found = <[Vec<_>; 2]>::default();
            for (build, _) in now.enrolled(service) {
                let NativeBuild { mut findings, module, .. } =
                    NativeBuild::enrolled(session, build)?;
                findings.follow_bars(session, &module, Some(export), earlier)?;
                for (decision, finding) in findings.of(session, &module, Some(export))? {
                    let sure = finding.names.into_iter().filter(|it| it.1.is_same);
                    let own = decision.ruling.signature;
                    found[usize::from(decision.origin == Origin::Export)]
                        .extend(sure.map(|(bug, it)| (own, Signature { build, bug }, it.evidence)));
                }
            }
            let logs = [session.history(), &export.history].into_iter().zip(found);
            for ((log, found), it) in logs.zip(&mut both) {
                it.add_known(log, service, &now);
                it.add_found(log, found, &now);
                it.add_linked(log, service);
                it.part_rivals(log, service, &now);
            }
        }
        Ok(both)
    }

    /// The first name in this fleet of the bug of `log` that has this `signature`.
    pub fn name(&self, log: &History, signature: Signature) -> BugId {
        let root = root(log, signature);
        self.here.get(&root).copied().unwrap_or(root.bug)
    }

    /// Whether this fleet's log or one of its builds has that bug.
    pub fn has(&self, log: &History, signature: Signature) -> bool {
        self.here.contains_key(&root(log, signature))
    }

    /// That bug as `log` last had it, which may be after a second enrolment, with the state to look it up in.
    pub fn latest<'a>(&self, log: &'a History, signature: Signature) -> (Signature, &'a Services) {
        let (name, service) = (self.name(log, signature), log.service_name(signature.build));
        let same = self.here.iter().filter(|it| *it.1 == name).map(|it| *it.0);
        let same = same.filter(|it| log.service_name(it.build) == service);
        let weight = |&it: &Signature| (it.build, state(log, it).standing(it).is_some());
        let latest = same.chain([root(log, signature)]).max_by_key(weight).unwrap_or(signature);
        (latest, state(log, latest))
    }

    fn add_known(&mut self, log: &History, service: &str, now: &Services) {
        let roots = roots(log, service).into_iter();
        self.here.extend(roots.filter_map(|it| Some((it, known(log, it, now)?))));
    }

    /// Each of `found` is a signature of `log`, its name on one of this fleet's builds, and any evidence.
    fn add_found(
        &mut self,
        log: &History,
        mut found: Vec<(Signature, Signature, Bytes)>,
        now: &Services,
    ) {
        found.sort_by_cached_key(|it| (Reverse(now.knows(it.1)), it.2.is_empty()));
        for (own, here, evidence) in found {
            let name = *self.here.entry(root(log, own)).or_insert(now.first_name(here));
            if (name == now.first_name(here) || !now.knows(here)) && !evidence.is_empty() {
                self.exploits.entry(own).or_insert((here, evidence));
            }
        }
    }

    /// A bar has no evidence, but may share a name or a link with the same bug before or after a retirement.
    fn add_linked(&mut self, log: &History, service: &str) {
        let mut ties = BTreeMap::<_, BTreeSet<_>>::new();
        for it in decisions(log, service, false).into_iter().map(|it| it.ruling) {
            let names = state(log, it.signature).names_of(it.signature).into_iter();
            for name in names.chain([Moved::link(it.signature.bug, it.entry).to]) {
                ties.entry(name).or_default().insert(root(log, it.signature));
            }
        }
        loop {
            let before = self.here.len();
            for roots in ties.values() {
                let named = roots.iter().find_map(|it| Some((it.build, *self.here.get(it)?)));
                let Some((era, name)) = named else { continue };
                for &it in roots.iter().filter(|it| it.build != era) {
                    self.here.entry(it).or_insert(name);
                }
            }
            if self.here.len() == before {
                return;
            }
        }
    }

    /// Two bugs can come to share a name. If they stand differently, a word on one must not pass for the other's.
    fn part_rivals(&mut self, log: &History, service: &str, now: &Services) {
        let (roots, mut standings) = (roots(log, service), BTreeMap::<_, BTreeSet<_>>::new());
        for &it in &roots {
            let then = state(log, it);
            let standing = then.standing(it).map(|it| !it.is_revoked);
            let standing = standing.map(|holds| holds.then(|| observers_in(then, it)));
            standings.entry((it.build, self.name(log, it))).or_default().extend(standing);
        }
        for it in roots {
            let has_rival = standings[&(it.build, self.name(log, it))].len() > 1;
            if has_rival && known(log, it, now).is_none() {
                self.here.remove(&it);
            }
        }
    }
}

/// The last state in which `signature` counted.
fn state(log: &History, signature: Signature) -> &Services {
    log.before_retirement_of(signature.build).unwrap_or(log.chain.services())
}

/// The bug's first name, with the first of the builds that shared it.
pub(super) fn root(log: &History, signature: Signature) -> Signature {
    let then = state(log, signature);
    let build = then.sharing(signature.build).next().map_or(signature.build, |it| it.0);
    Signature { build, bug: then.first_name(signature) }
}

fn roots(log: &History, service: &str) -> BTreeSet<Signature> {
    decisions(log, service, false).iter().map(|it| root(log, it.ruling.signature)).collect()
}

/// This fleet's first name for the bug, if it knows any name that `log` has for it.
fn known(log: &History, root: Signature, now: &Services) -> Option<BugId> {
    let build = now.get(log.service_name(root.build)?)?.active;
    let here = |bug| Some(Signature { build, bug }).filter(|&it| now.knows(it));
    let later = || {
        let names = state(log, root).names_of(root).into_iter();
        names.filter(|&to| Moved { from: root.bug, to }.linked_entry().is_none()).find_map(here)
    };
    here(root.bug).or_else(later).map(|it| now.first_name(it))
}
