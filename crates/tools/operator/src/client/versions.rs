//! Keeps an entry out of the log while a host runs a version that could not follow the log past it.

use anyhow::{Result, bail};
use cordon_host::Message;
use cordon_ledger::{Chain, Command, Time};

use crate::client::session::Session;
use crate::limits::THOROUGH_PASSES;

/// Whether 0.2.0 cannot follow this log anyway, so that it may have any kind of entry. Asking the hosts would miss
/// those that are down.
pub(crate) fn has_only_new_hosts(chain: &Chain) -> bool {
    chain.allows_redraws()
}

/// Fails if a host that answers runs 0.2.0, and that cannot read `command`.
pub(crate) fn ensure_hosts_read(session: &mut Session, command: &Command) -> Result<()> {
    if *command != Command::AllowRedraws {
        return Ok(());
    }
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
