//! `cordon enrol`, which also upgrades a service or rolls it back, and `cordon import`.
//!
//! A further build is enrolled beside the service's others: see `builds`.

use std::fmt;
use std::path::Path;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use cordon_agent::setup::module_path;
use cordon_fixtures::fresh;
use cordon_ledger::{Command, Module};
use serde::Serialize;

use crate::audit::export::Export;
use crate::client::evidence::read_module;
use crate::client::session::Session;
use crate::commands::builds::{NativeBuild, on_retired_engine};
use crate::commands::report::{Consent, Report};
use crate::commands::submit::submit_with_module;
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
    if session.chain().services().get(name).is_none() {
        enrol_module(session, (module.clone(), bytes.clone()))?;
    }
    let report =
        NativeBuild::load(session, module.clone(), bytes)?.add(session, consent, &command)?;
    if session.chain().services().enrolled(name).count() > 1 {
        eprintln!("once every server runs this build, run `cordon retire {name} --older`");
    }
    Ok(report)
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

#[derive(Default, Serialize)]
pub(crate) struct Imported {
    /// How many of the export's signatures are in force here.
    signatures: usize,
    /// How many of its entries could not be carried over.
    pub doubtful: usize,
    services: Vec<Report>,
}

/// Carries another fleet's signatures and revocations over to this fleet's newest builds.
pub(crate) fn import(session: &mut Session, export: Export) -> Result<Imported> {
    let (export, here) = (export.open()?, session.chain().shared_services());
    let (theirs, mut modules, mut missing) = (export.chain.services(), Vec::new(), Vec::new());
    // The signatures of drills protect nothing.
    for (name, service) in theirs.iter().filter(|it| it.0 != fresh::NAME) {
        match (here.enrolled(name).next(), theirs.rulings(service.active).is_empty()) {
            (Some((id, build)), _) if on_retired_engine(session, name)?.is_empty() => {
                modules.push((id, &build.module))
            }
            (Some(_), _) => bail!("{name} is built for a retired engine; first upgrade it"),
            (None, true) => {}
            (None, false) => missing.push(name),
        }
    }
    ensure!(missing.is_empty(), "first enrol the service {}", missing.join(", and "));
    let mut imported = Imported::default();
    for (build, module) in modules {
        let bytes = read_module(session, build)?;
        let mut build = NativeBuild::load(session, module.clone(), bytes.into())?;
        let report = build.complete(session, Some(&export))?;
        if let Some(fates) = &report.imported {
            imported.signatures += fates.carried.len();
            imported.doubtful += fates.doubtful.len();
            imported.services.push(report);
        }
    }
    Ok(imported)
}

impl fmt::Display for Imported {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.services.iter().try_for_each(|report| report.fmt(f))?;
        writeln!(f, "{} signatures from the export are in the log", self.signatures)
    }
}

/// Waits for the hosts to fetch the new module. Hosts that are down or lying must not hold up the
/// rest, so it waits only while their number is falling.
pub(super) fn await_modules(session: &mut Session) {
    let (mut waiting, mut since) = (session.hosts(), Instant::now());
    while !waiting.is_empty() && since.elapsed() < limits::STALL_TIMEOUT {
        std::thread::sleep(session.reply_timeout());
        let height = session.chain().height();
        let mut answers = session.query_presence(&waiting, limits::THOROUGH_PASSES);
        answers.retain(|_, answer| answer.fetching || answer.height < height);
        if answers.len() < waiting.len() {
            since = Instant::now();
        }
        waiting = answers.into_keys().collect();
    }
    if !waiting.is_empty() {
        let names = session.history().some_names(&waiting);
        eprintln!("warning: these hosts lack the module: {names}");
    }
}
