//! Revokes, allows or observes a bug under every name that it has.
//!
//! The log does that for the names that an upgrade has linked. But a bug that was detected while several builds were
//! enrolled may have an entry of its own on each, and only its evidence shows that those are one bug. And variants that
//! were detected at one moment may have an entry each on one build.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use cordon_ledger::{Build, Command, LogIndex, Moved, Observers, Services, Signature};
use cordon_native::BugName;

use super::findings::{Findings, Name};
use super::heirs::latest_entries;
use super::observing::since_enrolment;
use crate::client::evidence::{load_program, read_module};
use crate::client::history::History;
use crate::client::session::Session;
use crate::commands::exploits;
use crate::commands::planning::replan;
use crate::commands::submit::{submit_command, submit_with_module};

/// Where an operator wants a bug to stand.
#[derive(PartialEq)]
pub(crate) enum Standing {
    Revoked,
    Allowed,
    Observed(Observers),
}

impl Standing {
    /// What `command` asks for, and for which entry.
    pub fn of(command: &Command) -> Option<(Self, LogIndex)> {
        match command.clone() {
            Command::Revoke(entry) => Some((Self::Revoked, entry)),
            Command::Allow(entry) => Some((Self::Allowed, entry)),
            Command::ObserveEntry { entry, observers } => Some((Self::Observed(observers), entry)),
            _ => None,
        }
    }

    /// What a command of `log` asks for, and for which bug.
    pub(super) fn wish(log: &History, command: &Command) -> Option<(Self, Signature)> {
        match command.clone() {
            Command::ObserveBug { signature, observers } => {
                Some((Self::Observed(observers), signature))
            }
            _ => Self::of(command).and_then(|(wish, entry)| Some((wish, log.signature_at(entry)?))),
        }
    }

    fn command(&self, entry: LogIndex) -> Command {
        match self {
            Self::Revoked => Command::Revoke(entry),
            Self::Allowed => Command::Allow(entry),
            Self::Observed(it) => Command::ObserveEntry { entry, observers: it.clone() },
        }
    }

    fn holds(&self, services: &Services, signature: Signature) -> bool {
        let is_revoked = services.ruling(signature).is_some_and(|it| it.is_revoked);
        match self {
            Self::Revoked => is_revoked,
            Self::Allowed => !is_revoked,
            Self::Observed(it) => services.named_observers(signature) == Some(it),
        }
    }

    /// Whether the log would take the command for `entry`, and be changed by it.
    fn changes(&self, services: &Services, entry: LogIndex) -> bool {
        match self {
            Self::Allowed => services.revoked_at(entry).is_some(),
            _ => services.in_force_at(entry).is_some_and(|it| !self.holds(services, it)),
        }
    }

    /// Gives the bug of the entry at `index` this standing, and calls `saved` with each new entry. If this is
    /// interrupted, running it again carries on where it stopped.
    pub fn give(
        &self,
        session: &mut Session,
        index: LogIndex,
        mut saved: impl FnMut(&Session, LogIndex) -> Result<()>,
    ) -> Result<()> {
        let (entries, mut has_given) = (latest_entries(session, index)?, false);
        self.spread(session, &entries, |session, entry| {
            has_given = true;
            saved(session, entry)
        })?;
        if !has_given {
            // The log refuses this with the reason, unless it only repeats an observation.
            let entry = submit_command(session, self.command(*entries.last().unwrap_or(&index)))?;
            saved(session, entry)?;
        }
        Ok(())
    }

    /// Gives only the commands that the bug of these `entries` still lacks. Their own come first, since a
    /// revocation is urgent and replays take time.
    pub fn spread(
        &self,
        session: &mut Session,
        entries: &BTreeSet<LogIndex>,
        mut saved: impl FnMut(&Session, LogIndex) -> Result<()>,
    ) -> Result<()> {
        replan(session, |session| self.spread_once(session, entries, &mut saved))
    }

    fn spread_once(
        &self,
        session: &mut Session,
        entries: &BTreeSet<LogIndex>,
        mut saved: impl FnMut(&Session, LogIndex) -> Result<()>,
    ) -> Result<()> {
        let entries = &BTreeSet::from_iter(entries.iter().flat_map(|&it| with_twins(session, it)));
        for &entry in entries {
            self.give_one(session, entry)?.map_or(Ok(()), |it| saved(session, it))?;
        }
        let mut failure = None;
        for &entry in entries {
            let own = session.history().signature_at(entry);
            let Some(own) = own.filter(|&it| self.holds(session.chain().services(), it)) else {
                continue;
            };
            for (other, evidence) in self.other_names(session, own, &mut failure) {
                let given = match session.chain().services().standing(other) {
                    _ if *self == Self::Revoked => revoke(session, other, Some(own), &evidence)?,
                    Some(ruling) => self.give_one(session, ruling.entry)?,
                    None => self.give_ahead(session, other)?,
                };
                given.map_or(Ok(()), |it| saved(session, it))?;
            }
        }
        failure.map_or(Ok(()), |why| {
            Err(anyhow!(
                "that holds for the entry, but its bug may have another on some other build, since \
                 {why:#}; run this again once that is mended"
            ))
        })
    }

    fn give_one(&self, session: &mut Session, entry: LogIndex) -> Result<Option<LogIndex>> {
        let is_needed = self.changes(session.chain().services(), entry);
        is_needed.then(|| submit_command(session, self.command(entry))).transpose()
    }

    /// An upgrade that is under way may have named the observers of a signature that it has yet to hand in.
    fn give_ahead(&self, session: &mut Session, signature: Signature) -> Result<Option<LogIndex>> {
        let services = session.chain().services();
        let is_named = services.named_observers(signature).is_some();
        match self {
            Self::Observed(it) if is_named && services.live_build(signature.build).is_some() => {
                let command = Command::ObserveBug { signature, observers: it.clone() };
                submit_command(session, command).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// The names of the bug of `own` that the log has not linked to it, each with its evidence. `failure` is set if an
    /// entry may have been missed.
    fn other_names(
        &self,
        session: &mut Session,
        own: Signature,
        failure: &mut Option<anyhow::Error>,
    ) -> BTreeMap<Signature, Bytes> {
        let (services, mut found) = (session.chain().shared_services(), BTreeMap::new());
        let is_own = |it: Signature| services.first_name(it) == services.first_name(own);
        let proved = |it| services.kin(it).into_iter().max_by_key(|it| it.1).map(|it| it.0);
        let (source, kin) = (proved(own), services.kin(own));
        let home = source.unwrap_or(own).build;
        // Whether another bug's evidence trips this one on its build, if it surely trips any there.
        let leads_back = |session: &mut Session, other| -> Result<Option<bool>> {
            let Some(other) = proved(other) else { return Ok(None) };
            let mut names = Findings::names_on(session, other, home)?;
            names.retain(|_, it| it.is_same);
            let is_own = names.keys().any(|&bug| is_own(Signature { build: home, bug }));
            Ok((!names.is_empty()).then_some(is_own))
        };
        let is_other = |it: &(_, &Build)| it.0 != home && kin.iter().all(|own| own.0.build != it.0);
        for (build, state) in services.sharing(own.build).filter(is_other) {
            let list = if *self == Self::Allowed { &state.revoked } else { &state.ordered };
            let entries = list.keys().map(|&bug| Signature { build, bug });
            let bars = services.bars().map(|it| it.signature);
            let bars = bars.filter(|it| *self == Self::Allowed && it.build == build);
            let candidates = Vec::from_iter(entries.chain(bars).filter(|&it| !is_own(it)));
            let mut named = services.observations(build).into_iter().flat_map(|it| it.bugs.keys());
            let may_be_signed = services.live_build(build).is_some()
                && match self {
                    Self::Revoked => true,
                    Self::Allowed => false,
                    Self::Observed(_) => {
                        named.any(|&bug| services.standing(Signature { build, bug }).is_none())
                    }
                };
            let mut search = || {
                let Some(source) = source else {
                    // A bar has no evidence, so the others' must lead to it.
                    for &other in &candidates {
                        let is_same = leads_back(session, other)? == Some(true);
                        found.extend(is_same.then(|| (other, Bytes::new())));
                    }
                    return Ok(());
                };
                for (bug, Name { evidence, is_same }) in Findings::names_on(session, source, build)?
                {
                    let other = Signature { build, bug };
                    if is_own(other) || self.holds(&services, other) {
                        continue;
                    }
                    // Two bugs can come to share a name, and neither may be lifted for the other.
                    if is_same && leads_back(session, other)? != Some(false) {
                        found.insert(other, evidence);
                    } else if let Some(entry) = services.standing(other).map(|it| it.entry)
                        && self.changes(&services, entry)
                    {
                        eprintln!(
                            "warning: on build {}, the same exploit trips the bug of entry {entry}. That \
                             may be another bug, so it is left as it is",
                            build.0
                        );
                    }
                }
                anyhow::Ok(())
            };
            match (may_be_signed || !candidates.is_empty()).then(&mut search) {
                Some(Err(why)) if candidates.is_empty() => {
                    eprintln!(
                        "warning: this bug may have another name on build {}: {why:#}",
                        build.0
                    )
                }
                Some(Err(why)) => *failure = Some(why),
                _ => {}
            }
        }
        found
    }
}

/// This entry, and those that its own would have made needless if it had been confirmed sooner. Two bugs that came to
/// share a place only in a later build are not twins.
pub(super) fn with_twins(session: &Session, entry: LogIndex) -> Vec<LogIndex> {
    let (services, mut entries) = (session.chain().services(), vec![entry]);
    let Some(own) = session.history().signature_at(entry) else { return entries };
    let is_twin = |other: Signature| {
        let (first, its_first) = (services.first_name(own), services.first_name(other));
        first != its_first
            && services.names_of(own).into_iter().any(|it| BugName::id_covers(it, other.bug))
            && (BugName::id_covers(first, its_first)
                || had_moved_to(session.history(), own, other)
                || had_moved_to(session.history(), other, own))
    };
    for (build, state) in services.sharing(own.build) {
        let all = state.ordered.iter().chain(state.revoked.iter());
        entries.extend(all.filter(|it| is_twin(Signature { build, bug: *it.0 })).map(|it| *it.1));
    }
    let is_shared = |it: Signature| services.sharing(own.build).any(|own| own.0 == it.build);
    let bars = services.bars().filter(|it| is_shared(it.signature) && is_twin(it.signature));
    entries.extend(bars.map(|it| it.entry));
    entries
}

/// Whether `elder` had moved to a name that covers the first name of `younger`, before the log had that.
fn had_moved_to(log: &History, elder: Signature, younger: Signature) -> bool {
    let (services, Some(service)) = (log.chain.services(), log.service_name(elder.build)) else {
        return false;
    };
    let (names, first) = (services.names_of(elder), services.first_name(younger));
    let covers = |it: &Moved| names.contains(&it.to) && BugName::id_covers(it.to, first);
    let moved = since_enrolment(log, service).find(|it| {
        matches!(it.1, Command::AddBuild { module, moved, .. }
            if module.name == service && moved.iter().any(covers))
    });
    let is_younger = |it: Signature| {
        it.bug == first && services.sharing(elder.build).any(|shared| shared.0 == it.build)
    };
    moved.is_some_and(|(at, _)| {
        !(1..at.0).filter_map(|it| log.signature_at(LogIndex(it))).any(is_younger)
    })
}

/// Has this name revoked, whatever the log says of it, and returns the entry that did so. `kin` is a name of the same
/// bug that is revoked already.
pub(super) fn revoke(
    session: &mut Session,
    signature: Signature,
    kin: Option<Signature>,
    evidence: &Bytes,
) -> Result<Option<LogIndex>> {
    loop {
        let services = session.chain().shared_services();
        // What a second enrolment has revoked still needs an entry of its own.
        let standing = services.standing(signature).filter(|_| services.knows(signature));
        let given = match (standing, kin, services.live_build(signature.build)) {
            (Some(ruling), ..) => return Standing::Revoked.give_one(session, ruling.entry),
            (None, _, None) => return Ok(None),
            // No command revokes a name that was allowed, until it has an entry again.
            _ if services.knows(signature) => {
                ensure!(
                    !evidence.is_empty(),
                    "bug {} was allowed, and there is no exploit to get it an entry; revoke it once it is signed again",
                    signature.short_name()
                );
                let program = load_program(session, signature.build)?;
                exploits::submit(session, [(signature, evidence.clone())].into(), &program)?;
                continue;
            }
            (None, None, Some(_)) => submit_command(session, Command::Bar(signature)),
            (None, Some(kin), Some(Build { module, .. })) => {
                let moved = vec![Moved { from: kin.bug, to: signature.bug }];
                let command = Command::AddBuild { module: module.clone(), moved, is_newest: false };
                let bytes = read_module(session, signature.build)?;
                submit_with_module(session, command, bytes.into())
            }
        };
        // A detection may have got the name signed just before that command.
        if session.chain().services().ruling(signature).is_none_or(|it| it.is_revoked) {
            return given.map(Some);
        }
    }
}
