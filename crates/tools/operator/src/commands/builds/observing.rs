//! Carries over what `cordon observe` has said, from an export or from before a service was retired.
//!
//! Only a signature that is in the log can be observed by its entry, and by then it would have blocked. So while such
//! signatures are handed in, a *hold* has their observers observe all new ones. The log shows the hold, so a command
//! that was interrupted, or waited for an approval, ends it when it is run again.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use cordon_ledger::{BugId, BuildId, Command, Fleet, LogIndex, Observers, Services, Signature};

use super::decisions::Observation;
use crate::client::history::History;
use crate::client::session::Session;
use crate::commands::observe::{adds_hosts, pin_earlier};
use crate::commands::observers::Hold;
use crate::commands::submit::submit_command;

/// What is left to carry over of the words about a whole service.
pub(crate) struct Observing {
    service: String,
    hold: Hold,
    is_whole: bool,
    new: Observers,
    /// Whether `new` lacks hosts or datacenters that this fleet does not have.
    pub is_partial: bool,
}

impl Observing {
    /// `then` is the state to carry over, with its fleet. Whatever this fleet's operators have said since holds instead.
    pub fn new(
        log: &History,
        service: &str,
        hold: Hold,
        then: Option<(&Services, &Fleet)>,
    ) -> Self {
        let (is_whole, new, is_partial) = Default::default();
        let mut left = Self { service: service.into(), hold, is_whole, new, is_partial };
        let Some((then, fleet)) = then else { return left };
        let Some(old) = then.get(service) else { return left };
        let has_said_whole = since_enrolment(log, service)
            .any(|it| matches!(it.1, Command::Observe { service: it, .. } if it == service));
        let has_said_new = last_word_on_new(log, service).is_some();
        left.is_whole = old.observe_only && !has_said_whole;
        let new = then.observations(old.active).and_then(|it| it.new.as_ref());
        if let Some((_, observers)) = new.filter(|_| !has_said_new) {
            (left.new, left.is_partial) = translate(observers, fleet, log.chain.fleet());
        }
        left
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

    /// This comes after the enforced signatures are in. `groups` are the observers of those that are to follow.
    pub(super) fn hold(&self, session: &mut Session, groups: Vec<&Observers>) -> Result<()> {
        if groups.is_empty() && self.new.is_nobody() {
            return Ok(());
        }
        let present = self.present(session);
        let wanted = self.hold.on(groups.iter().copied().chain([&self.new]).chain(&present));
        if let Some(other) = present.as_ref().filter(|it| !self.hold.is_in(it)) {
            let is_enough = !groups.iter().any(|it| adds_hosts(session.chain().fleet(), other, it));
            if is_enough && (self.new.is_nobody() || !Hold::any_is_in(other)) {
                return Ok(());
            }
            ensure!(
                !Hold::any_is_in(other),
                "another command for {} has yet to run to its end; see `cordon status`",
                self.service
            );
            while let Some(pin) = pin_earlier(session.chain(), &self.service, &wanted) {
                submit_command(session, pin)?;
            }
        }
        if present.as_ref() != Some(&wanted) {
            self.observe_new(session, wanted)?;
        }
        Ok(())
    }

    /// Gives each bug that is in force the observers that it had, unless this fleet's operators have spoken of it.
    /// A word on one signature yields only to another such word. What came of `observe --new` also yields to that.
    pub(super) fn carry(
        &self,
        session: &mut Session,
        build: BuildId,
        bugs: &BTreeMap<BugId, Observation>,
    ) -> Result<()> {
        for (&bug, Observation { observers, follows_new }) in bugs {
            let (services, signature) = (session.chain().services(), Signature { build, bug });
            let ruling = services.ruling(signature).filter(|it| !it.is_revoked);
            let Some(entry) = ruling.map(|it| it.entry) else { continue };
            let outcome = match services.observers(signature) {
                Some(present) if self.hold.is_in(present) => self.after_hold(session.history()),
                present => present.cloned().unwrap_or_default(),
            };
            let is_right = match follows_new {
                _ if services.named_observers(signature).is_some() => true,
                true => {
                    outcome == *observers
                        || observers.is_nobody()
                        || self.is_decided_as_new(session.history(), entry)
                }
                // A later `observe off --new` must not enforce it.
                false => observers.is_nobody() && outcome.is_nobody(),
            };
            if !is_right {
                let observers = observers.clone();
                submit_command(session, Command::ObserveEntry { entry, observers })?;
            }
        }
        Ok(())
    }

    /// Whether `entry` came as a new signature, and operators have since said who observes those.
    fn is_decided_as_new(&self, log: &History, entry: LogIndex) -> bool {
        let before = words_on_new(log, &self.service).filter(|it| it.0 < entry).last();
        before.is_some_and(|it| !it.1.is_nobody())
            && last_word_on_new(log, &self.service).is_some_and(|it| it.0 > entry)
    }

    fn after_hold(&self, log: &History) -> Observers {
        last_word_on_new(log, &self.service).map_or(&self.new, |it| it.1).clone()
    }

    /// This comes once every build has its signatures.
    pub fn end(&self, session: &mut Session) -> Result<()> {
        if self.present(session).is_some_and(|it| self.hold.is_in(&it)) {
            self.observe_new(session, self.after_hold(session.history()))?;
        }
        Ok(())
    }

    fn present(&self, session: &Session) -> Option<Observers> {
        let services = session.chain().services();
        Some(services.observations(services.get(&self.service)?.active)?.new.clone()?.1)
    }

    fn observe_new(&self, session: &mut Session, observers: Observers) -> Result<()> {
        let command = Command::ObserveNew { service: self.service.clone(), observers };
        submit_command(session, command).map(drop)
    }
}

/// The commands since the service was last retired.
fn since_enrolment<'a>(
    log: &'a History,
    service: &str,
) -> impl Iterator<Item = (LogIndex, &'a Command)> {
    let retires = |it: &_| matches!(it, Command::Retire { service: it } if it == service);
    let retired = log.commands().filter(|it| retires(it.1)).last().map(|it| it.0);
    log.commands().filter(move |it| Some(it.0) > retired)
}

/// Each `observe --new` of the service, and each hold.
fn words_on_new<'a>(
    log: &'a History,
    service: &str,
) -> impl Iterator<Item = (LogIndex, &'a Observers)> {
    since_enrolment(log, service).filter_map(move |(at, command)| match command {
        Command::ObserveNew { service: it, observers } if it == service => Some((at, observers)),
        _ => None,
    })
}

/// The last of those that is not a hold.
pub(super) fn last_word_on_new<'a>(
    log: &'a History,
    service: &str,
) -> Option<(LogIndex, &'a Observers)> {
    words_on_new(log, service).filter(|it| !Hold::any_is_in(it.1)).last()
}

/// The hosts and datacenters with the same names in another fleet, and whether it lacks any.
pub(super) fn translate(observers: &Observers, from: &Fleet, to: &Fleet) -> (Observers, bool) {
    let Observers { except, datacenters, hosts } = observers;
    let names = datacenters.iter().filter_map(|&it| from.datacenter_names().nth(it.into()));
    let datacenters = Vec::from_iter(names.map(|it| to.datacenter_named(it)));
    let hosts =
        Vec::from_iter(hosts.iter().filter_map(|&it| from.name(it)).map(|it| to.named(&it)));
    let is_partial = datacenters.contains(&None) || hosts.contains(&None);
    let (datacenters, hosts) =
        (datacenters.into_iter().flatten().collect(), hosts.into_iter().flatten().collect());
    (Observers { except: *except, datacenters, hosts }, is_partial)
}

#[cfg(test)]
mod known_bugs {
    use super::*;
    use crate::testing::{ToyLog, on};

    #[test]
    #[should_panic(expected = "tools-54: a hold has a bug observed that is not in the export")]
    fn a_bug_that_is_confirmed_during_a_hold_is_blocked() {
        let mut log = ToyLog::new();
        log.order(on(0, 1));
        let observers = Hold::Import.on([&Observers::everyone()]);
        log.give(Command::ObserveNew { service: "toy".into(), observers });
        log.order(on(0, 2));
        let is_blocked = |bug| log.services().observers(on(0, bug)).is_none();
        assert!(is_blocked(1), "the control");
        assert!(is_blocked(2), "tools-54: a hold has a bug observed that is not in the export");
    }
}
