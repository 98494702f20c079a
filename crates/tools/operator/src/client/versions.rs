//! Keeps an entry out of the log while a host runs a version that could not follow the log past it.

use anyhow::{Result, bail, ensure};
use cordon_host::Message;
use cordon_ledger::{Chain, Command, Time};

use crate::client::session::Session;
use crate::limits::THOROUGH_PASSES;

/// Whether 0.2.0 cannot follow this log anyway, so that it may have any kind of entry. Asking the hosts would miss
/// those that are down.
pub(crate) fn has_only_new_hosts(chain: &Chain) -> bool {
    chain.allows_redraws()
}

/// Versions before 0.4.0 refuse a log that enrols a larger module.
const OLD_MODULE_BYTES_MAX: u32 = 64 << 20;

/// Fails if a host that answers runs a version that cannot follow the log past `command`.
pub(crate) fn ensure_hosts_read(session: &mut Session, command: &Command) -> Result<()> {
    match command.module() {
        Some(module) if module.bytes > OLD_MODULE_BYTES_MAX => {
            ensure_hosts_take_large_modules(session)
        }
        _ if *command == Command::AllowRedraws => ensure_hosts_take_redraws(session, command),
        _ => Ok(()),
    }
}

fn ensure_hosts_take_large_modules(session: &mut Session) -> Result<()> {
    let asked = rand::random();
    let is_old = |_, message| match message {
        Message::Census(nonce, census) if nonce == asked => {
            Some(["0.2.", "0.3."].iter().any(|it| census.version.starts_with(it)))
        }
        _ => None,
    };
    let answers =
        session.survey(&session.hosts(), &Message::WantCensus(asked), THOROUGH_PASSES, is_old);
    let old = Vec::from_iter(answers.into_iter().filter(|it| it.1).map(|it| it.0));
    ensure!(
        old.is_empty(),
        "a build of over 64 MiB needs Cordon 0.4.0 on every host; first upgrade Cordon on {}",
        session.history().some_names(&old)
    );
    Ok(())
}

fn ensure_hosts_take_redraws(session: &mut Session, command: &Command) -> Result<()> {
    // A notice of no length changes nothing, and only later versions answer it.
    let new = |nonce| Message::Leaving { nonce, within: Time::ZERO };
    let mut old =
        Vec::from_iter(session.query_presence(&session.hosts(), THOROUGH_PASSES).into_keys());
    // A host that is only restarting must not pass for an old one.
    for _ in 0..2 {
        let answers = session.query_presence_with(&old, THOROUGH_PASSES, new);
        old.retain(|it| !answers.contains_key(it));
        old = Vec::from_iter(session.query_presence(&old, THOROUGH_PASSES).into_keys());
        if old.is_empty() {
            return Ok(());
        }
    }
    bail!(
        "this needs an entry of the kind `{}`, which these hosts cannot read; first upgrade Cordon on {}",
        command.kind(),
        session.history().some_names(&old)
    )
}

#[cfg(test)]
mod tests {
    use cordon_host::Census;
    use cordon_ledger::{Digest, Module};

    use super::*;
    use crate::testing::session_with_scripts;

    #[test]
    fn a_large_build_is_refused_while_an_old_host_answers() {
        let enrols = |bytes, oldest: &'static str| {
            let mut session = session_with_scripts(|number| {
                move |_: &_, message| {
                    let Message::WantCensus(nonce) = message else { return None };
                    let version = if number == 2 { oldest } else { "0.4.0" }.into();
                    Some(Message::Census(nonce, Census { version, rows: Vec::new() }))
                }
            });
            let module = Module { name: "large".into(), digest: Digest::default(), bytes };
            ensure_hosts_read(&mut session, &Command::Enrol(module)).is_ok()
        };
        assert!(enrols(OLD_MODULE_BYTES_MAX, "0.3.0") && enrols(OLD_MODULE_BYTES_MAX + 1, "0.4.0"));
        assert!(!enrols(OLD_MODULE_BYTES_MAX + 1, "0.3.0"));
    }
}
