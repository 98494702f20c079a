//! Reads from a log where each of a service's bugs stands: in force, observed, revoked or allowed again.

use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::{
    BugId, BuildId, Command, Digest, LogIndex, Moved, Observers, Ruling, Services, Signature,
};
use cordon_native::BugName;

use super::notes::PLACEHOLDER;
use crate::client::history::History;

/// Where a decision was made. Of two about one bug, the lesser wins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Origin {
    /// On a build whose signatures the new one shares.
    Shared,
    /// On a build that this fleet has left behind, by an activation or by retiring the service.
    Earlier,
    Export,
}

#[derive(Clone)]
pub(super) struct Decision {
    pub origin: Origin,
    pub ruling: Ruling,
    /// The first of the builds that shared this decision.
    pub era: BuildId,
    /// Whether the revocation has since been undone. It then only outweighs earlier decisions.
    pub is_undone: bool,
    /// Whether it is a bar, which has no evidence.
    pub is_bar: bool,
    /// Whether it comes from an export or a retired service, and the log does not say that it has been carried over.
    pub is_pending: bool,
    /// Whether the operator has asked for this decision of an export in place of the fleet's `allow`.
    pub is_taken: bool,
    /// Whether the export observes the signature only as a new one, and this fleet has said otherwise of those.
    /// It could not follow `observe --new` here, so it waits for the operator.
    pub is_withheld: bool,
    /// Every name that a revocation held for.
    pub revoked_names: Vec<BugId>,
    /// Who only observed the signature, if that is to be carried over.
    pub observation: Option<Observation>,
    /// For an export's bug that is not revoked, its earlier entries, which were revoked and allowed. See [`foreign`].
    pub undone: Vec<LogIndex>,
}

#[derive(Clone)]
pub(super) struct Observation {
    pub observers: Observers,
    /// Whether the signature only went by `observe --new`, or by the lack of one.
    pub follows_new: bool,
    /// Whether operators have named this very bug's observers, even as nobody.
    pub is_named: bool,
}

impl Observation {
    pub fn of(services: &Services, signature: Signature) -> Self {
        let observers = observers_in(services, signature);
        let new = services.observations(signature.build).and_then(|it| it.new.as_ref());
        let follows_new =
            services.named_observers(signature).is_none() && new.is_none_or(|it| it.1 == observers);
        Self { observers, follows_new, is_named: services.named_observers(signature).is_some() }
    }
}

impl Decision {
    pub fn new(origin: Origin, ruling: Ruling) -> Self {
        let (is_undone, is_bar, is_pending, revoked_names, observation, undone) =
            Default::default();
        let era = ruling.signature.build;
        Self {
            origin,
            ruling,
            era,
            is_undone,
            is_bar,
            is_pending,
            is_taken: false,
            is_withheld: false,
            revoked_names,
            observation,
            undone,
        }
    }

    pub fn key(&self) -> (Origin, Signature) {
        (self.origin, self.ruling.signature)
    }
}

/// The service's signatures in the order of their builds, except those that an activation has carried over to a
/// later entry, and then its bars.
pub(super) fn decisions(log: &History, service: &str, is_export: bool) -> Vec<Decision> {
    let (now, mut all) = (log.chain.services(), Vec::new());
    let active = now.get(service).map(|it| it.active);
    let allowed = Vec::from_iter(log.commands().filter_map(|(ref at, command)| match *command {
        Command::Allow(entry) if is_export => Some((log.signature_at(entry)?, entry, *at)),
        _ => None,
    }));
    let decision = |ruling: Ruling, is_undone: bool| {
        let signature @ Signature { build, .. } = ruling.signature;
        let retired = log.before_retirement_of(build);
        let then = retired.unwrap_or(now);
        let origin = match now.sharing(build).any(|it| Some(it.0) == active) {
            _ if is_export => Origin::Export,
            true => Origin::Shared,
            false => Origin::Earlier,
        };
        let bug = Moved::link(signature.bug, ruling.entry).to;
        let is_linked = active.is_some_and(|build| now.knows(Signature { build, bug }));
        let is_pending = is_export || (retired.is_some() && !is_linked);
        let has_observation = match origin {
            _ if ruling.is_revoked => false,
            Origin::Shared => now.named_observers(signature).is_some(),
            _ => is_pending,
        };
        let names = (ruling.is_revoked && !is_undone).then(|| then.names_of(signature));
        let era = then.sharing(build).next().map_or(build, |it| it.0);
        let is_kin = |it: Signature| {
            log.service_name(it.build) == Some(service)
                && then.first_name(it) == then.first_name(signature)
        };
        let undone = allowed.iter().filter(|it| (is_undone || !ruling.is_revoked) && is_kin(it.0));
        let undone = undone.flat_map(|&(named, entry, at)| {
            // An earlier export may have the bug by another entry, of another build or from before a retirement.
            let linked = then.names_of(named).into_iter();
            let linked = linked.filter_map(|to| Moved { from: named.bug, to }.linked_entry());
            let is_retired = |it: &LogIndex| log.signature_at(*it).is_some_and(|it| it.build < era);
            let kin = then.kin(named).into_iter().map(|it| it.1).filter(move |&it| it < at);
            let linked = Vec::from_iter(linked.filter(|it| *it < at && is_retired(it)));
            kin.chain(linked).chain([entry])
        });
        Decision {
            undone: BTreeSet::from_iter(undone).into_iter().map(|it| foreign(log, it)).collect(),
            era,
            revoked_names: names.unwrap_or_default(),
            is_undone,
            is_pending,
            observation: has_observation.then(|| Observation::of(then, signature)),
            ..Decision::new(origin, ruling)
        }
    };
    let carried = now.carried_over(service);
    for (build, it) in now.history(service) {
        for (bugs, is_revoked, is_undone) in
            [(&it.ordered, false, false), (&it.revoked, true, false), (&it.allowed, true, true)]
        {
            for (&bug, &entry) in bugs.iter().filter(|it| !carried.contains(it.1)) {
                let signature = Signature { build, bug };
                all.push(decision(Ruling { entry, signature, is_revoked }, is_undone));
            }
        }
    }
    // The state forgets a bar that is allowed or whose service is retired, so these come from the entries.
    for (entry, command) in log.commands() {
        if let Command::Bar(signature) = *command
            && log.service_name(signature.build) == Some(service)
            && signature.bug != PLACEHOLDER
            && now.ordered_at(signature).is_none()
        {
            let then = log.before_retirement_of(signature.build).unwrap_or(now);
            let is_undone = then.ruling(signature).is_none_or(|it| !it.is_revoked);
            let ruling = Ruling { entry, signature, is_revoked: true };
            all.push(Decision { is_bar: true, ..decision(ruling, is_undone) });
        }
    }
    all
}

/// No log is this long. Each of these begins a range of numbers, which ends at twice its value. Only 0.3.0 wrote receipts.
const RECEIPTS: u64 = 1 << 51;
const FOREIGN: u64 = 2 * RECEIPTS;

/// The number by which another fleet links an `entry` of `log`. An import links each entry that was revoked and allowed,
/// so that an earlier export of that log brings back neither the signature nor the revocation.
pub(super) fn foreign(log: &History, entry: LogIndex) -> LogIndex {
    let digest = Digest::of(
        "cordon foreign entry",
        &(log.chain.fleet().id(), entry, log.signature_at(entry)),
    );
    LogIndex(FOREIGN + u64::from_le_bytes(std::array::from_fn(|at| digest.0[at])) % FOREIGN)
}

/// Whether `log` has imported a later export than `theirs`, in which `entry` was revoked and allowed.
pub(super) fn was_undone(log: &History, theirs: &History, entry: LogIndex) -> bool {
    let now = log.chain.services();
    let service = theirs.signature_at(entry).and_then(|it| now.get(theirs.service_name(it.build)?));
    let bug = Moved::link(BugId::default(), foreign(theirs, entry)).to;
    service.is_some_and(|it| now.knows(Signature { build: it.active, bug }))
}

pub(super) fn is_foreign(link: &Moved) -> bool {
    link.linked_entry().is_some_and(|it| it.0 >= RECEIPTS)
}

pub(super) fn observers_in(services: &Services, signature: Signature) -> Observers {
    let groups = services.observing_groups(signature, BugName::id_covers);
    groups.and(services.observers(signature)).cloned().unwrap_or_default()
}

/// The last entry by which operators revoked or allowed each bug that `build` shares, by the bug's first name.
pub(super) fn last_words(log: &History, build: BuildId) -> BTreeMap<BugId, LogIndex> {
    let services = log.chain.services();
    let word = |(at, command): (_, &Command)| {
        let (Command::Revoke(entry) | Command::Allow(entry)) = *command else { return None };
        let signature = log.signature_at(entry)?;
        let is_shared = services.sharing(build).any(|it| it.0 == signature.build);
        is_shared.then(|| (services.first_name(signature), at))
    };
    log.commands().filter_map(word).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{ToyLog, on};

    #[test]
    fn only_a_signature_in_force_has_observers_to_carry_over() {
        let mut log = ToyLog::new();
        log.give(Command::ObserveNew { service: "toy".into(), observers: Observers::everyone() });
        let [_, revoked] = [1, 2].map(|bug| log.order(on(0, bug)));
        log.give(Command::Revoke(revoked));
        let observers = decisions(log.history(), "toy", true)
            .into_iter()
            .map(|it| it.observation.map(|it| it.observers));
        assert_eq!(Vec::from_iter(observers), [Some(Observers::everyone()), None]);
    }
}
