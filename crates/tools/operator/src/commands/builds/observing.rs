//! Carries over what `cordon observe` has said, from an export or from before a service was retired.
//!
//! Only a signature that is in the log can be observed by its entry, and by then it would have blocked. So while such
//! signatures are handed in, a *hold* has their observers observe all new ones. The log shows the hold, so a command
//! that was interrupted, or waited for an approval, ends it when it is run again.

use std::collections::BTreeMap;

use anyhow::Result;
use cordon_ledger::{BugId, BuildId, Command, Fleet, Observers, Services, Signature};

use crate::client::history::History;
use crate::client::session::Session;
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
        let (mut has_said_whole, mut has_said_new) = (false, false);
        for (_, command) in log.commands() {
            match command {
                Command::Retire { service: it } if it == service => {
                    (has_said_whole, has_said_new) = (false, false)
                }
                Command::Observe { service: it, .. } => has_said_whole |= it == service,
                Command::ObserveNew { service: it, observers } => {
                    has_said_new |= it == service && !hold.is_in(observers)
                }
                _ => {}
            }
        }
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
        let (present, is_needed) =
            (self.present(session), !groups.is_empty() || !self.new.is_nobody());
        let wanted = self.hold.on(groups.into_iter().chain([&self.new]).chain(&present));
        if is_needed && present.is_none_or(|it| self.hold.is_in(&it) && it != wanted) {
            self.observe_new(session, wanted)?;
        }
        Ok(())
    }

    /// Gives each bug its observers, unless it has been given some, or will have these once the hold ends.
    pub(super) fn carry(
        &self,
        session: &mut Session,
        build: BuildId,
        bugs: BTreeMap<BugId, Observers>,
    ) -> Result<()> {
        for (bug, observers) in bugs {
            let (services, signature) = (session.chain().services(), Signature { build, bug });
            let is_right = match services.observers(signature) {
                _ if services.named_observers(signature).is_some() => true,
                Some(present) if self.hold.is_in(present) => observers == self.new,
                present => observers.is_nobody() || present == Some(&observers),
            };
            if !is_right && let Some(it) = services.ruling(signature).filter(|it| !it.is_revoked) {
                submit_command(session, Command::ObserveEntry { entry: it.entry, observers })?;
            }
        }
        Ok(())
    }

    /// This comes once every build has its signatures.
    pub fn end(&self, session: &mut Session) -> Result<()> {
        if self.present(session).is_some_and(|it| self.hold.is_in(&it)) {
            self.observe_new(session, self.new.clone())?;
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
