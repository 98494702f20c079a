//! Keeps an import's notes in the log, as links under hashed numbers, so that they need no new kind of entry.

use anyhow::Result;
use cordon_ledger::{BugId, BuildId, Command, LogIndex, MOVED_BUGS_MAX, Moved, Signature};

use super::on_retired_engine;
use super::standing::Standing;
use crate::client::evidence::read_module;
use crate::client::history::History;
use crate::client::session::Session;
use crate::commands::submit::{submit_command, submit_with_module};

/// A link must start at a name that the log knows. If it knows none, this one is barred and allowed again. It is the
/// name of a link to entry 0, so no fault has it.
pub(super) const PEG: BugId = [u8::MAX; 16];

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

/// The same for notes that concern no one service. Any with a native build can hold them.
pub(super) fn record_anywhere(session: &mut Session, notes: &[LogIndex]) -> Result<()> {
    for (service, _) in session.chain().shared_services().iter().filter(|_| !notes.is_empty()) {
        if on_retired_engine(session, service)?.is_empty() {
            return record(session, service, notes);
        }
    }
    Ok(())
}

/// Whether the log has ever had this note, even for a service that has been retired since.
pub(super) fn was_recorded(log: &History, note: LogIndex) -> bool {
    let has_it = |moved: &[Moved]| moved.iter().any(|it| it.linked_entry() == Some(note));
    log.commands().any(|it| matches!(it.1, Command::AddBuild { moved, .. } if has_it(moved)))
}

fn any_name(session: &mut Session, build: BuildId) -> Result<BugId> {
    let (log, now) = (session.history(), session.chain().shared_services());
    let named = log.commands().filter_map(|it| log.signature_at(Standing::of(it.1)?.1));
    let known = (now.each_ruling(build).map(|it| it.0).chain(named.map(|it| it.bug)))
        .find(|&bug| now.knows(Signature { build, bug }));
    let peg = Signature { build, bug: PEG };
    if known.is_none() {
        submit_command(session, Command::Bar(peg))?;
    }
    if let Some(bar) = session.chain().services().ruling(peg) {
        submit_command(session, Command::Allow(bar.entry))?;
    }
    Ok(known.unwrap_or(PEG))
}
