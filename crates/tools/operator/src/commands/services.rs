//! `cordon enrol`, which also upgrades a service or rolls it back.
//!
//! A further build is enrolled beside the service's others: see `builds`.

use std::path::Path;
use std::time::Instant;

use anyhow::{Result, ensure};
use bytes::Bytes;
use cordon_agent::setup::module_path;
use cordon_fixtures::fresh;
use cordon_ledger::{Command, Module};

use crate::client::session::Session;
use crate::commands::builds::NativeBuild;
use crate::commands::report::{Consent, Report};
use crate::commands::submit::{AwaitsApproval, submit_with_module};
use crate::founding::roster::build_service;
use crate::output::command_line;
use crate::{file, limits};

/// Builds the service in `folder`, and enrols or upgrades it. If this is interrupted, running it
/// again carries on where it stopped.
pub(crate) fn enrol(session: &mut Session, folder: &Path, consent: &Consent) -> Result<Report> {
    for &entry in &consent.lift {
        let signature = session.chain().services().signature_at(entry);
        ensure!(signature.is_some(), "--lift {entry}: that entry is not a signature");
    }
    let ((module, bytes), command) = (build_service(folder)?, command_line("upgrade", folder));
    let name = &module.name;
    let report = add_build(session, (module.clone(), bytes), consent, &command)?;
    if session.chain().services().enrolled(name).count() > 1 {
        eprintln!("once every server runs this build, run `cordon retire {name} --older`");
    }
    Ok(report)
}

/// Whether `module` is, or will be, the first build since its service was retired. A drill's has nothing to get back.
pub(super) fn is_restored(session: &Session, module: &Module) -> bool {
    module.name != fresh::NAME
        && session.history().before_retirements(&module.name).next().is_some()
        && session.chain().services().enrolled(&module.name).all(|it| it.1.module == *module)
}

/// See [`NativeBuild::add`].
pub(super) fn add_build(
    session: &mut Session,
    (module, bytes): (Module, Bytes),
    consent: &Consent,
    command: &str,
) -> Result<Report> {
    let has_steps = is_restored(session, &module);
    let added = NativeBuild::load(session, module, bytes)?.add(session, consent, command);
    added.map_err(|it| {
        if has_steps { AwaitsApproval::as_step(it, "enrol", &consent.imported.paths) } else { it }
    })
}

/// Adds a service, with this as its first build.
pub(crate) fn enrol_module(session: &mut Session, (module, bytes): (Module, Bytes)) -> Result<()> {
    if !session.chain().services().live().any(|(_, build)| build.module == module) {
        file::replace(&module_path(&session.config().cache, module.digest), &bytes)?;
        submit_with_module(session, Command::Enrol(module.clone()), bytes)?;
    }
    await_modules(session);
    Ok(())
}

/// Waits for the hosts to fetch the new module, and for its witnesses to start it. Hosts that are down or lying must
/// not hold up the rest, so it waits only while their number is falling.
pub(super) fn await_modules(session: &mut Session) {
    let (mut waiting, mut since) = (session.hosts(), Instant::now());
    let (hosts, mut shown_at) = (waiting.len(), since);
    while !waiting.is_empty() && since.elapsed() < limits::STALL_TIMEOUT {
        std::thread::sleep(session.reply_timeout());
        let height = session.chain().height();
        let mut answers = session.query_presence(&waiting, limits::THOROUGH_PASSES);
        answers.retain(|_, answer| answer.fetching || answer.height < height);
        if answers.len() < waiting.len() {
            since = Instant::now();
        }
        waiting = answers.into_keys().collect();
        if !waiting.is_empty() && shown_at.elapsed() >= limits::PROGRESS_EVERY {
            shown_at = Instant::now();
            let members = waiting.iter().filter(|it| session.chain().committee().has(**it)).count();
            eprintln!(
                "still fetching or starting the build: {} of {hosts} hosts, with {members} of the members",
                waiting.len()
            );
        }
    }
    if !waiting.is_empty() {
        let names = session.history().some_names(&waiting);
        eprintln!("warning: these hosts lack the module: {names}");
    }
}
