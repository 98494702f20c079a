//! Keeps a step from resting on a log that another operator has changed since it was planned.
//!
//! Some subcommands work out their commands from the log, and give several. Such a command is right only for the log
//! that it was worked out from. So once someone else has given a command for the same service, it is not sealed, and the
//! subcommand starts again. Each of them carries on where it stopped.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use cordon_ledger::{Command, LogIndex};

use crate::client::history::History;
use crate::client::session::Session;
use crate::limits;

#[derive(Debug, thiserror::Error)]
#[error("another operator's command came first")]
struct Overtaken;

/// Runs `steps` until they end with no other operator's command between them.
pub(crate) fn replan<T>(
    session: &mut Session,
    mut steps: impl FnMut(&mut Session) -> Result<T>,
) -> Result<T> {
    for _ in 0..limits::COMMAND_ATTEMPTS_MAX {
        let outer = session.planned_at.replace(session.chain().last().0);
        let outcome = steps(session);
        session.planned_at = outer;
        if !outcome.as_ref().is_err_and(|error| error.is::<Overtaken>()) {
            return outcome;
        }
    }
    bail!("other operators' commands kept coming first; run this again")
}

/// Fails if `command` is a step of a plan that is out of date. Any other is what the operator has typed, and means
/// the same later.
pub(super) fn ensure_plan_holds(session: &Session, command: &Command) -> Result<()> {
    match session.planned_at {
        Some(at) if is_overtaken(session.history(), at, &session.own_entries, command) => {
            bail!(Overtaken)
        }
        _ => Ok(()),
    }
}

fn is_overtaken(
    log: &History,
    planned_at: LogIndex,
    own: &BTreeSet<LogIndex>,
    command: &Command,
) -> bool {
    let mut others = log.commands().filter(|it| it.0 > planned_at && !own.contains(&it.0));
    service(log, command).is_some_and(|name| others.any(|it| service(log, it.1) == Some(name)))
}

/// The service whose builds or bugs `command` is about.
fn service<'a>(log: &'a History, command: &'a Command) -> Option<&'a str> {
    match command {
        Command::Observe { service, .. } | Command::ObserveNew { service, .. } => Some(service),
        Command::Revoke(entry) | Command::Allow(entry) | Command::ObserveEntry { entry, .. } => {
            log.service_name(log.signature_at(*entry)?.build)
        }
        Command::Bar(signature) | Command::ObserveBug { signature, .. } => {
            log.service_name(signature.build)
        }
        _ => log.service_of(command),
    }
}

#[cfg(test)]
mod tests {
    use cordon_ledger::{Module, Observers};

    use super::*;
    use crate::testing::{ToyLog, on, toy};

    #[test]
    fn a_step_is_overtaken_by_any_other_command_for_its_service_and_by_nothing_else() {
        let mut log = ToyLog::new();
        let (entry, observers) = (log.order(on(0, 1)), Observers::everyone());
        let commands = [
            Command::Observe { service: "toy".into(), only: true },
            Command::ObserveNew { service: "toy".into(), observers: observers.clone() },
            Command::ObserveEntry { entry, observers },
            Command::Bar(on(0, 2)),
            Command::Revoke(entry),
            Command::Allow(entry),
            Command::AddBuild { module: toy(1), moved: Vec::new(), is_newest: true },
            Command::Retire { service: "toy".into() },
        ];
        let overtaken = |log: &ToyLog, at, own: &[LogIndex]| {
            let own = own.iter().copied().collect();
            commands.iter().filter(|it| is_overtaken(log.history(), at, &own, it)).count()
        };
        log.order(on(0, 3));
        let mut last = log.give(Command::Enrol(Module { name: "other".into(), ..toy(9) }));
        assert_eq!(overtaken(&log, entry, &[]), 0);
        for command in &commands {
            let planned_at = std::mem::replace(&mut last, log.give(command.clone()));
            assert_eq!(overtaken(&log, planned_at, &[]), commands.len(), "{command:?}");
            assert_eq!(overtaken(&log, planned_at, &[last]), 0, "{command:?}");
        }
    }
}
