//! Notes in the log that an export's entry was revoked and allowed, when the log has no name for its bug.
//!
//! A note is a link under a hashed number, so that it needs no new kind of entry.

use anyhow::Result;
use cordon_ledger::{BugId, BuildId, Command, LogIndex, MOVED_BUGS_MAX, Moved, Signature};

use super::standing::Standing;
use crate::client::evidence::read_module;
use crate::client::session::Session;
use crate::commands::submit::{submit_command, submit_with_module};

/// A link must start at a name that the log knows. If it knows none, this one is barred and allowed again. It is the
/// name of a link to entry 0, so no fault has it.
pub(super) const PLACEHOLDER: BugId = [u8::MAX; 16];

pub(super) fn record(session: &mut Session, service: &str, notes: &[LogIndex]) -> Result<()> {
    let now = session.chain().shared_services();
    let Some((build, known)) = now.enrolled(service).next() else { return Ok(()) };
    for notes in notes.chunks(MOVED_BUGS_MAX) {
        let bug = any_name(session, build)?;
        let moved = notes.iter().map(|&it| Moved::link(bug, it)).collect();
        let command = Command::AddBuild { module: known.module.clone(), moved, is_newest: false };
        let bytes = read_module(session, build)?;
        submit_with_module(session, command, bytes.into())?;
    }
    Ok(())
}

fn any_name(session: &mut Session, build: BuildId) -> Result<BugId> {
    let (log, now) = (session.history(), session.chain().shared_services());
    let named = log.commands().filter_map(|it| log.signature_at(Standing::of(it.1)?.1));
    let known = (now.each_ruling(build).map(|it| it.0).chain(named.map(|it| it.bug)))
        .find(|&bug| now.knows(Signature { build, bug }));
    let placeholder = Signature { build, bug: PLACEHOLDER };
    if known.is_none() {
        submit_command(session, Command::Bar(placeholder))?;
    }
    if let Some(bar) = session.chain().services().ruling(placeholder) {
        submit_command(session, Command::Allow(bar.entry))?;
    }
    Ok(known.unwrap_or(PLACEHOLDER))
}
