//! Keeps an observed signature from blocking while it is handed in, in a fleet that may still have hosts of 0.2.0.
//!
//! Those can observe a signature only once it is in the log. So meanwhile a *hold* has its observers observe all new
//! ones. The log shows the hold, so a command that was interrupted, or waited for an approval, ends it when run again.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use cordon_ledger::{Command, HostId, LogIndex, Observers};

use super::observing::observers_of_new;
use crate::client::history::History;
use crate::client::session::Session;
use crate::client::versions::has_only_new_hosts;
use crate::commands::observe::{adds_hosts, pin_earlier};
use crate::commands::observers::LACKING;
use crate::commands::submit::submit_command;

/// The command that a hold belongs to. No other may end it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Hold {
    Enrol = 1,
    Import,
}

impl Hold {
    /// No host can have this id, so `cordon observe` never names it.
    pub fn mark(self) -> HostId {
        HostId(LACKING.0 - self as u32)
    }

    pub fn command(self) -> &'static str {
        if self == Self::Enrol { "enrol" } else { "import" }
    }

    pub fn of(observers: &Observers) -> Option<Self> {
        [Self::Enrol, Self::Import].into_iter().find(|it| observers.hosts.contains(&it.mark()))
    }

    /// This comes after the enforced signatures are in. `groups` are the observers of those that are to follow.
    pub(super) fn begin(
        self,
        session: &mut Session,
        service: &str,
        groups: &[&Observers],
    ) -> Result<()> {
        let present = present(session, service);
        let adds = |it: &&Observers| adds_hosts(session.chain().fleet(), &present, it);
        if has_only_new_hosts(session.chain()) || !groups.iter().any(adds) {
            return Ok(());
        }
        let other = Self::of(&present);
        ensure!(
            other.is_none_or(|it| it == self),
            "another command for {service} has yet to run to its end; see `cordon status`"
        );
        eprintln!(
            "warning: until this has run to its end, some hosts only observe new signatures of {service}. \
             That is not needed after `cordon rotate --allow-redraws`"
        );
        let observers = self.on(groups.iter().copied().chain([&present]));
        while other.is_none()
            && let Some(pin) = pin_earlier(session.chain(), service, &observers)
        {
            submit_command(session, pin)?;
        }
        submit_command(session, Command::ObserveNew { service: service.into(), observers })
            .map(drop)
    }

    /// This comes once every build has its signatures, and each has its own observers.
    pub fn end(self, session: &mut Session, service: &str) -> Result<()> {
        if Self::of(&present(session, service)) == Some(self) {
            let observers = observers_of_new(session.history(), service);
            submit_command(session, Command::ObserveNew { service: service.into(), observers })?;
        }
        Ok(())
    }

    /// A hold on the hosts of all these groups. It is on every host if no list can name them.
    fn on<'a>(self, groups: impl Iterator<Item = &'a Observers>) -> Observers {
        let mark = Observers { hosts: [self.mark()].into(), ..Observers::default() };
        let mut all = mark.clone();
        for group in groups {
            all.except |= group.except;
            all.datacenters.extend(&group.datacenters);
            all.hosts.extend(group.hosts.iter().filter(|&&it| it != LACKING));
        }
        let is_everyone = all.except || all.hosts.len() > Observers::HOSTS_MAX;
        if is_everyone { Observers { except: true, ..mark } } else { all }
    }
}

/// The entries that begin or end a hold. They are no operator's word on new signatures.
pub(super) fn entries(log: &History) -> BTreeSet<LogIndex> {
    let (mut entries, mut words) = (BTreeSet::new(), BTreeMap::<_, (Observers, bool)>::new());
    for (at, command) in log.commands() {
        match command {
            Command::Retire { service } => _ = words.remove(service),
            Command::ObserveNew { service, observers } => {
                let (word, was_held) = words.entry(service).or_default();
                let is_held = Hold::of(observers).is_some();
                match is_held || (*was_held && word == observers) {
                    true => _ = entries.insert(at),
                    false => *word = observers.clone(),
                }
                *was_held = is_held;
            }
            _ => {}
        }
    }
    entries
}

/// Who observes new signatures at this moment, by a hold or otherwise.
fn present(session: &Session, service: &str) -> Observers {
    let services = session.chain().services();
    let new = services.get(service).and_then(|it| services.observations(it.active)?.new.clone());
    new.map(|it| it.1).unwrap_or_default()
}
