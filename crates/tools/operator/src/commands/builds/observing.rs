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

use super::decisions::Observation;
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
    is_whole: bool,
    new: Observers,
}

impl Observing {
    /// `then` is the state to carry over, with its fleet. Whatever this fleet's operators have said since holds instead.
    pub fn new(log: &History, service: &str, then: Option<(&Services, &Fleet)>) -> Self {
        let mut left = Self { service: service.into(), is_whole: false, new: Observers::default() };
        let Some((then, fleet)) = then else { return left };
        let Some(old) = then.get(service) else { return left };
        let has_said_whole = since_enrolment(log, service).any(|it| match it.1 {
            Command::Observe { service: it, .. } => it == service,
            Command::Reenrol { module, lifted } => module.name == service && lifted.observe_only,
            _ => false,
        });
        let has_said_new = last_word_on_new(log, service).is_some();
        left.is_whole = old.observe_only && !has_said_whole;
        let new = then.observations(old.active).and_then(|it| it.new.as_ref());
        if let Some((_, observers)) = new.filter(|_| !has_said_new) {
            left.new = translate(observers, fleet, log.chain.fleet());
        }
        left
    }

    /// Whether this fleet lacks some of the hosts or datacenters that are to observe new signatures.
    pub fn is_partial(&self) -> bool {
        is_partial(&self.new)
    }

    /// All that a second enrolment with this `plan` is going to let through, as far as one command holds it.
    pub(super) fn lifted(self, plan: &Plan) -> Lifted {
        let named = |&bug: &BugId| match plan.observers.get(&bug) {
            Some(it) if it.follows_new => None,
            Some(it) if !it.observers.is_nobody() => Some((bug, it.observers.clone())),
            // It would count as new when it is handed in.
            _ => (!self.new.is_nobody()).then(|| (bug, Observers::default())),
        };
        let observed = plan.exploits.keys().filter_map(named).collect();
        let revoked = plan.revoked.keys().copied().take(MOVED_BUGS_MAX).collect();
        let least = Lifted { revoked, observe_only: self.is_whole, ..Lifted::default() };
        Some(Lifted { observed, new: self.new, ..least.clone() })
            .filter(Lifted::fits)
            .unwrap_or(least)
    }

    /// This comes before anything is handed in.
    pub fn begin(&self, session: &mut Session) -> Result<()> {
        if self.is_whole {
            eprintln!("{} was only observed, and stays so", self.service);
            submit_command(
                session,
                Command::Observe { service: self.service.clone(), only: true },
            )?;
        }
        Ok(())
    }

    /// This comes after the enforced signatures are in, and before those that are observed.
    pub(super) fn observe_new(&self, session: &mut Session) -> Result<()> {
        if !self.new.is_nobody() && observers_of_new(session.history(), &self.service) != self.new {
            let (service, observers) = (self.service.clone(), self.new.clone());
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
        for (&bug, Observation { observers, follows_new }) in bugs {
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
            let awaits_new = !self.new.is_nobody()
                && services.named_observers(signature).is_none()
                && (entry.is_none() || is_partial(&present));
            let outcome = if awaits_new { &self.new } else { &present };
            let is_right = match follows_new {
                _ if self.is_spoken_of(log, signature) => true,
                true => {
                    outcome == observers
                        || observers.is_nobody()
                        || entry.is_some_and(|it| self.is_decided_as_new(log, it))
                }
                false if observers.is_nobody() => outcome.is_nobody(),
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

/// The commands since the service was last retired.
pub(super) fn since_enrolment<'a>(
    log: &'a History,
    service: &str,
) -> impl Iterator<Item = (LogIndex, &'a Command)> {
    let retires = |it: &_| matches!(it, Command::Retire { service: it } if it == service);
    let retired = log.commands().filter(|it| retires(it.1)).last().map(|it| it.0);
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
