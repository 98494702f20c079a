//! Follows an entry through upgrades, to the entry that stands for its bug now.
//!
//! The log links most of them. But an upgrade of 0.1.0 linked only the signatures that it left in force, so any
//! entry that no later upgrade has linked is followed by its evidence.

use std::collections::BTreeSet;

use anyhow::Result;
use cordon_ledger::{BugId, BuildId, LogIndex, Services, Signature, SignatureState};

use super::findings::Findings;
use crate::client::evidence::load_program;
use crate::client::session::Session;

/// There are several if an upgrade of 0.1.0 has split the bug.
pub(super) fn latest_entries(session: &mut Session, index: LogIndex) -> Result<BTreeSet<LogIndex>> {
    let services = session.chain().shared_services();
    // An entry stands for the one that its signature has had since. A bar may have none.
    let stand_in = match session.history().signature_at(index) {
        Some(it) => services.ordered_at(it).or_else(|| heir_of_bar(session, it, index)),
        None => None,
    };
    follow(&services, stand_in.unwrap_or(index), |signature, build| {
        let names = Findings::names_on(session, signature, build);
        let names = names.inspect_err(|error| eprintln!("warning: {error:#}")).unwrap_or_default();
        Ok(names.into_iter().filter(|it| it.1.is_same).map(|it| it.0).collect())
    })
}

/// The entry that rules on a barred bug on the present builds, if the log does not link it to the bar at `index`.
fn heir_of_bar(session: &mut Session, barred: Signature, index: LogIndex) -> Option<LogIndex> {
    let services = session.chain().shared_services();
    let build = services.get(session.history().service_name(barred.build)?)?.active;
    let then = session.history().before_retirement_of(barred.build);
    let is_lost = then.is_some() && services.heirs(index).contains(&index);
    let names = then.unwrap_or(&services).names_of(barred);
    let ruling = |bug| Some(services.standing(Signature { build, bug })?.entry);
    let by_name = ruling(barred.bug);
    if by_name.is_some() || !is_lost {
        return by_name;
    }
    // No link leads to a bug that was allowed before a retirement. A bar has no evidence, so another's must lead to it.
    load_program(session, barred.build).ok()?;
    let mut rulings = services.rulings(build).into_values();
    let heir = rulings.find(|it| {
        let found = Findings::names_on(session, it.signature, barred.build).unwrap_or_default();
        found.iter().any(|(bug, it)| it.is_same && names.contains(bug))
    });
    heir.map(|it| it.entry)
}

/// `names_on` gives the names that a signature's bug has on another build.
fn follow(
    services: &Services,
    index: LogIndex,
    mut names_on: impl FnMut(Signature, BuildId) -> Result<Vec<BugId>>,
) -> Result<BTreeSet<LogIndex>> {
    // Such an entry may be linked to another bug that has come to share its name.
    if services.is_enforced_at(index) {
        return Ok([index].into());
    }
    let mut heirs = BTreeSet::new();
    for linked in services.heirs(index) {
        let mut found = Vec::new();
        if let Some(signature) = services.signature_at(linked)
            && services.signature_state(signature) == SignatureState::NoSuchBuild
            && let Some(left) = services.build(signature.build)
            && let Some(service) = services.get(&left.module.name)
        {
            for (build, _) in services.sharing(service.active) {
                let names = names_on(signature, build)?.into_iter();
                let rulings = names.filter_map(|bug| services.ruling(Signature { build, bug }));
                found.extend(rulings.map(|it| it.entry));
                if !found.is_empty() {
                    break;
                }
            }
        }
        heirs.extend(if found.is_empty() { vec![linked] } else { found });
    }
    Ok(heirs)
}

#[cfg(test)]
mod tests {
    use cordon_ledger::{Command, Moved, Ruling};

    use super::super::decisions::{Decision, Origin};
    use super::super::findings::{Finding, Name};
    use super::super::plan::Plan;
    use super::*;
    use crate::testing::{ToyLog, on, toy};

    /// Bug 1 is revoked, bug 2 is carried over and bug 3 is left behind, as 0.1.0 did it. A native build then has
    /// all three. Each build adds ten to a name.
    fn upgraded_twice() -> (ToyLog, [LogIndex; 3], [LogIndex; 3]) {
        let mut log = ToyLog::new();
        let old = [1, 2, 3].map(|bug| log.order(on(0, bug)));
        log.give(Command::Revoke(old[0]));
        log.give(Command::Enrol(toy(1)));
        let [revoked, carried] = [11, 12].map(|bug| log.order(on(1, bug)));
        let carried_through = log.give(Command::Revoke(revoked));
        let successors = vec![cordon_ledger::Successor { entry: carried, from: old[1] }];
        log.give(Command::Activate { build: BuildId(1), carried_through, successors });
        let moved = [11, 12].map(|it| Moved { from: [it; 16], to: [it + 10; 16] }).into();
        log.give(Command::AddBuild { module: toy(2), moved, is_newest: true });
        let back = log.order(on(2, 23));
        log.give(Command::RetireBuilds([BuildId(1)].into()));
        (log, old, [revoked, carried, back])
    }

    fn native_names(old: Signature, build: BuildId) -> Result<Vec<BugId>> {
        Ok(Vec::from_iter((build.0 == 2).then_some([old.bug[0] + 20; 16])))
    }

    #[test]
    fn an_entry_from_before_an_activation_still_names_its_bug() {
        let (mut log, old, now) = upgraded_twice();
        assert_eq!(
            old.map(|it| follow(log.services(), it, native_names).unwrap()),
            now.map(|it| BTreeSet::from([it]))
        );
        let fixed = old.map(|it| follow(log.services(), it, |_, _| Ok(Vec::new())).unwrap());
        assert_eq!(fixed, [old[0], now[1], old[2]].map(|it| BTreeSet::from([it])));

        log.give(Command::Allow(now[0]));
        log.give(Command::Revoke(now[1]));
        log.give(Command::Revoke(now[2]));
        let is_revoked = |bug| Some(log.services().ruling(on(2, bug))?.is_revoked);
        assert_eq!([21, 22, 23].map(is_revoked), [None, Some(true), Some(true)]);
    }

    #[test]
    fn a_bug_that_came_back_under_another_name_is_found_by_its_first() {
        let mut log = ToyLog::new();
        let first = log.order(on(0, 1));
        let moved = vec![Moved { from: [1; 16], to: [11; 16] }];
        log.give(Command::AddBuild { module: toy(1), moved, is_newest: true });
        let second = log.order(on(1, 11));
        assert_eq!(log.services().current_entry(on(0, 1)), Some(first));
        log.give(Command::Revoke(second));
        log.give(Command::Allow(first));
        assert_eq!(log.services().current_entry(on(0, 1)), Some(first));
        let back = log.order(on(1, 11));
        assert_eq!(log.services().in_force_at(first), None);
        assert_eq!(log.services().current_entry(on(0, 1)), Some(back));
    }

    /// An override goes by the log alone.
    #[test]
    fn the_log_links_a_signature_that_came_back_to_its_old_entry() {
        let (mut log, old, now) = upgraded_twice();
        let links = |log: &ToyLog| {
            let decisions = [0, 2].map(|at| {
                let (signature, name) =
                    (on(0, at + 1), Name { evidence: "".into(), is_same: true });
                let ruling = Ruling { entry: old[usize::from(at)], signature, is_revoked: at == 0 };
                let names = [([at + 21; 16], name)].into();
                (Decision::new(Origin::Earlier, ruling), Finding { names, ..Finding::default() })
            });
            Plan::new(log.history(), BuildId(2), &toy(2), decisions.into()).moved
        };
        log.give(Command::AddBuild { module: toy(2), moved: links(&log), is_newest: false });
        for (earlier, later) in old.into_iter().zip(now) {
            let lineage = log.services().lineage(later);
            assert!(old.iter().all(|it| lineage.contains(it) == (*it == earlier)));
            assert_eq!(log.services().heirs(earlier), [later].into());
        }
        assert_eq!(links(&log), []);
    }
}
