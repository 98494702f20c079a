//! The one check that each command must pass. It runs before every seal: the drafter's, each approver's, and again
//! whenever another command has come first. So no command rests on a check that was made for an earlier state.

use std::path::Path;

use anyhow::Result;
use cordon_ledger::{Command, LogIndex};

use crate::client::session::Session;
use crate::commands::builds::NativeBuild;
use crate::commands::builds::standing::Standing;
use crate::commands::removal::{wait_after, wait_before};
use crate::commands::report::Consent;
use crate::commands::retirement;
use crate::commands::services::{add_build, is_restored};
use crate::commands::submit::{PendingCommand, approve, submit};
use crate::output::command_line;

/// A new build has [`NativeBuild::check`] instead, which keeps its replays from one check to the next.
fn check(session: &mut Session, command: &Command, force: bool) -> Result<()> {
    if !force {
        retirement::check(session, command)?;
    }
    wait_before(session, command, force)
}

/// Puts `command` in the log, and returns its entry once any host that it removes may be switched
/// off. With `force`, this waits only for a leaving member's seat to be filled.
pub(crate) fn submit_safely(
    session: &mut Session,
    command: Command,
    force: bool,
) -> Result<LogIndex> {
    let check = |it: &mut Session| check(it, &command, force);
    let index = submit(session, command.clone(), Default::default(), &Default::default(), check)?;
    wait_after(session, &command, force).map(|()| index)
}

/// Like [`submit_safely`], for another operator's draft. Any other command makes that void, so one check is enough.
/// This then gives whatever must follow at once, which may need an approval in its turn. It calls `saved` with each entry.
pub(crate) fn approve_safely(
    session: &mut Session,
    path: &Path,
    consent: &Consent,
    mut saved: impl FnMut(&Session, LogIndex) -> Result<()>,
) -> Result<()> {
    let pending = PendingCommand::open(path, session)?;
    pending.check(session)?;
    let (command, mut build) =
        (pending.signed.command.clone(), NativeBuild::of(session, &pending)?);
    let checked = match &mut build {
        Some(build) => build.review(session, &command, consent).and_then(|report| {
            report.ensure_consent(
                consent,
                &command_line("approve", path),
                "these entries are in doubt",
            )
        }),
        None => check(session, &command, consent.force),
    };
    // Another operator may have approved it during that check, which need not read the log to its end.
    session.catch_up();
    pending.ensure_not_in_log(session).and(checked)?;
    let is_rolled_out = matches!(&command, Command::AddBuild { module, is_newest, .. }
        if *is_newest || session.chain().services().live().all(|it| it.1.module != *module));
    let module = pending.module.clone();
    let index = approve(session, pending, path)?;
    wait_after(session, &command, consent.force)?;
    saved(session, index)?;
    if let Some((standing, entry)) = Standing::of(&command) {
        standing.spread(session, &[entry].into(), saved)?;
    }
    if let Command::Enrol(enrolled) | Command::Reenrol { module: enrolled, .. } = command
        && is_restored(session, &enrolled)
    {
        let line = "cordon enrol DIR";
        let report = add_build(session, (enrolled, module), consent, line)?;
        return report.ensure_consent(
            consent,
            line,
            "it is enrolled, but these entries are in doubt",
        );
    }
    // Servers may be rolled out as soon as this has succeeded.
    build.filter(|_| is_rolled_out).map_or(Ok(()), |mut it| it.hand_in(session))
}
