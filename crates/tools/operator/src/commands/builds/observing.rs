//! Carries over what `cordon observe` has said, from an export or from before a service was retired.
//!
//! A bug gets its observers by name before it is handed in, so that it never blocks on those hosts, and no other bug
//! is let through for its sake. A fleet that may have hosts of 0.2.0 needs a [`Hold`] instead.

use std::collections::BTreeMap;

use anyhow::Result;
use cordon_ledger::{
    BugId, BuildId, Command, Fleet, Lifted, LogIndex, MOVED_BUGS_MAX, Observers, Services,
    Signature,
};

use super::decisions::{Observation, last_words};
use super::hold::{self, Hold};
use super::plan::Plan;
use super::standing::Standing;
use crate::client::history::History;
use crate::client::session::Session;
use crate::client::versions::has_only_new_hosts;
use crate::commands::observers::{LACKING, is_partial};
use crate::commands::submit::submit_command;

/// What is left to carry over of the words about a whole service.
pub(crate) struct Observing {
    service: String,
    /// Whether the whole service is to be only observed, if that is yet to be said.
    whole: Option<bool>,
    /// The same for the observers of its new signatures.
    new: Option<Observers>,
    is_import: bool,
}

impl Observing {
    /// `then` is the state before the service was retired. Whatever operators have said since holds instead.
    pub fn new(log: &History, service: &str, then: Option<&Services>) -> Self {
        let old = then.and_then(|it| it.get(service));
        let new = then.zip(old).and_then(|(then, old)| then.observations(old.active)?.new.as_ref());
        let new = new.map(|it| translate(&it.1, log.chain.fleet(), log.chain.fleet()));
        Self::undecided(log, service, old.and_then(|it| it.observe_only.then_some(true)), new)
    }

    /// An export's `off` is carried over too, so that an earlier export of that log meets a decision.
    pub fn exported(log: &History, service: &str, theirs: &History) -> Self {
        let new = last_word_on_new(theirs, service);
        let new = new.map(|it| translate(it.1, theirs.chain.fleet(), log.chain.fleet()));
        Self { is_import: true, ..Self::undecided(log, service, whole_mode(theirs, service), new) }
    }

    fn undecided(
        log: &History,
        service: &str,
        whole: Option<bool>,
        new: Option<Observers>,
    ) -> Self {
        let is_retired = log.chain.services().get(service).is_none();
        Self {
            service: service.into(),
            whole: whole.filter(|_| is_retired || whole_mode(log, service).is_none()),
            new: new.filter(|_| is_retired || last_word_on_new(log, service).is_none()),
            is_import: false,
        }
    }

    /// The hosts that are yet to be told to observe new signatures.
    fn awaited(&self) -> Observers {
        self.new.clone().unwrap_or_default()
    }

    /// All that a second enrolment with this `plan` is going to let through, as far as one command holds it.
    pub(super) fn lifted(self, plan: &Plan) -> Lifted {
        let named = |&bug: &BugId| match plan.observers.get(&bug) {
            Some(it) if it.follows_new => None,
            Some(it) if !it.observers.is_nobody() => Some((bug, it.observers.clone())),
            // It would count as new when it is handed in.
            _ => (!self.awaited().is_nobody()).then(|| (bug, Observers::default())),
        };
        let observed = plan.exploits.keys().filter_map(named).collect();
        let revoked = plan.revoked.keys().copied().take(MOVED_BUGS_MAX).collect();
        let least = Lifted { revoked, observe_only: self.whole == Some(true), ..Lifted::default() };
        Some(Lifted { observed, new: self.awaited(), ..least.clone() })
            .filter(Lifted::fits)
            .unwrap_or(least)
    }

    /// This comes before anything is handed in.
    pub fn begin(&self, session: &mut Session) -> Result<()> {
        if let Some(only) = self.whole {
            if only {
                eprintln!("{} was only observed, and stays so", self.service);
            }
            submit_command(session, Command::Observe { service: self.service.clone(), only })?;
        }
        Ok(())
    }

    /// This comes after the enforced signatures are in, and before those that are observed.
    pub(super) fn observe_new(&self, session: &mut Session) -> Result<()> {
        let said = words_on_new(session.history(), &self.service).last().map(|it| it.1);
        if let Some(observers) = self.new.clone().filter(|it| said != Some(it)) {
            let service = self.service.clone();
            submit_command(session, Command::ObserveNew { service, observers })?;
        }
        Ok(())
    }

    /// Gives each bug the observers that it had, unless this fleet's operators have spoken of it.
    /// A word on one signature yields only to another such word. What came of `observe --new` also yields to that.
    pub(super) fn carry(
        &self,
        session: &mut Session,
        build: BuildId,
        bugs: &BTreeMap<BugId, Observation>,
    ) -> Result<()> {
        let awaited = self.awaited();
        for (&bug, Observation { observers, follows_new, is_named }) in bugs {
            let (log, signature) = (session.history(), Signature { build, bug });
            let services = log.chain.services();
            let entry = match services.standing(signature) {
                Some(ruling) if ruling.is_revoked => continue,
                None if observers.is_nobody() || !has_only_new_hosts(&log.chain) => continue,
                ruling => ruling.map(|it| it.entry),
            };
            let present = match services.observers(signature) {
                Some(it) if Hold::of(it).is_some() => observers_of_new(log, &self.service),
                present => present.cloned().unwrap_or_default(),
            };
            let awaits_new = !awaited.is_nobody()
                && services.named_observers(signature).is_none()
                && (entry.is_none() || is_partial(&present));
            let outcome = if awaits_new { &awaited } else { &present };
            // What followed this fleet's own `allow` is its decision too. Under a hold, it is this import's.
            let is_signed_afresh = self.is_import
                && entry.is_some()
                && services
                    .observers(signature)
                    .is_none_or(|it| Hold::of(it).is_none() && !is_partial(it))
                && last_words(log, build).contains_key(&services.first_name(signature));
            let is_right = match follows_new {
                _ if is_signed_afresh => true,
                _ if self.is_spoken_of(log, signature) => true,
                true => {
                    outcome == observers
                        || observers.is_nobody()
                        || entry.is_some_and(|it| self.is_decided_as_new(log, it))
                        // It would no longer follow `observe off --new`, so the operator must choose.
                        || (self.is_import && entry.is_some() && services.observers(signature).is_none())
                }
                false if observers.is_nobody() && !(self.is_import && *is_named) => {
                    outcome.is_nobody()
                }
                // A later `observe off --new` must not enforce it.
                false => services.named_observers(signature) == Some(observers),
            };
            if !is_right {
                let observers = observers.clone();
                let command = match entry {
                    Some(entry) => Command::ObserveEntry { entry, observers },
                    None => Command::ObserveBug { signature, observers },
                };
                submit_command(session, command)?;
            }
        }
        Ok(())
    }

    /// Whether the bug's observers are this fleet's word. A second enrolment names none only to say that it is not new.
    fn is_spoken_of(&self, log: &History, signature: Signature) -> bool {
        let services = log.chain.services();
        let mut wishes =
            since_enrolment(log, &self.service).filter_map(|it| Standing::wish(log, it.1));
        services.named_observers(signature).is_some_and(|it| match it.is_nobody() {
            true => wishes.any(|it| services.first_name(it.1) == services.first_name(signature)),
            false => !is_partial(it) && Hold::of(it).is_none(),
        })
    }

    /// Whether `entry` came as a new signature, and operators have since said who observes those.
    fn is_decided_as_new(&self, log: &History, entry: LogIndex) -> bool {
        let before = words_on_new(log, &self.service).filter(|it| it.0 < entry).last();
        before.is_some_and(|it| !it.1.is_nobody())
            && last_word_on_new(log, &self.service).is_some_and(|it| it.0 > entry)
    }
}

/// Who observes new signatures, apart from any hold.
pub(super) fn observers_of_new(log: &History, service: &str) -> Observers {
    words_on_new(log, service).last().map(|it| it.1.clone()).unwrap_or_default()
}

/// Whether the whole service is only observed, if operators have said so or the opposite.
pub(super) fn whole_mode(log: &History, service: &str) -> Option<bool> {
    let mode = |(_, command): (_, &Command)| match command {
        Command::Observe { service: it, only } if it == service => Some(*only),
        Command::Reenrol { module, lifted } if module.name == service => {
            lifted.observe_only.then_some(true)
        }
        _ => None,
    };
    since_enrolment(log, service).filter_map(mode).last()
}

/// The commands of the service's latest enrolment. If it is retired, those are the ones before that.
pub(super) fn since_enrolment<'a>(
    log: &'a History,
    service: &str,
) -> impl Iterator<Item = (LogIndex, &'a Command)> {
    let retires = |it: &_| matches!(it, Command::Retire { service: it } if it == service);
    let enrols = |it: &Command| it.module().is_some_and(|it| it.name == service);
    let enrolled = log.commands().filter(|it| enrols(it.1)).last().map(|it| it.0);
    let retired =
        log.commands().filter(|it| retires(it.1) && Some(it.0) < enrolled).last().map(|it| it.0);
    log.commands().filter(move |it| Some(it.0) > retired)
}

/// Each `observe --new` of the service.
fn words_on_new<'a>(
    log: &'a History,
    service: &str,
) -> impl Iterator<Item = (LogIndex, &'a Observers)> {
    let holds = hold::entries(log);
    since_enrolment(log, service).filter_map(move |(at, command)| match command {
        _ if holds.contains(&at) => None,
        Command::ObserveNew { service: it, observers } if it == service => Some((at, observers)),
        Command::Reenrol { module, lifted } if module.name == service => {
            Some((at, &lifted.new)).filter(|it| !it.1.is_nobody())
        }
        _ => None,
    })
}

/// The last of those that is whole.
pub(super) fn last_word_on_new<'a>(
    log: &'a History,
    service: &str,
) -> Option<(LogIndex, &'a Observers)> {
    words_on_new(log, service).filter(|it| !is_partial(it.1)).last()
}

/// Whether `log` lacks some of the hosts or datacenters that observe new signatures in `theirs`.
pub(crate) fn lacks_observers_of_new(log: &History, theirs: &History, service: &str) -> bool {
    last_word_on_new(theirs, service)
        .is_some_and(|it| is_partial(&translate(it.1, theirs.chain.fleet(), log.chain.fleet())))
}

/// The hosts and datacenters with the same names in another fleet, with [`LACKING`] for those that it lacks.
pub(super) fn translate(observers: &Observers, from: &Fleet, to: &Fleet) -> Observers {
    let Observers { except, datacenters, hosts } = observers;
    let names = datacenters.iter().filter_map(|&it| from.datacenter_names().nth(it.into()));
    let datacenters = Vec::from_iter(names.map(|it| to.datacenter_named(it)));
    let hosts =
        Vec::from_iter(hosts.iter().filter_map(|&it| from.name(it)).map(|it| to.named(&it)));
    let lacking = (datacenters.contains(&None) || hosts.contains(&None)).then_some(LACKING);
    let hosts = hosts.into_iter().flatten().chain(lacking).collect();
    Observers { except: *except, datacenters: datacenters.into_iter().flatten().collect(), hosts }
}
