//! `cordon enrol`, which also upgrades a service or rolls it back, and `cordon import`.
//!
//! A new build is first *staged*. `carry` then gives it the service's signatures and revocations, and
//! only then makes it active. A known bug is never unguarded.

use std::fmt;
use std::path::Path;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use cordon_agent::setup::module_path;
use cordon_ledger::{Command, Module};
use serde::Serialize;

use crate::audit::export::Export;
use crate::client::names::HostNames;
use crate::client::session::Session;
use crate::commands::carry::carry_over;
use crate::commands::carry::report::{Consent, Report};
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
    let (module, command) = (enrol_module(session, folder)?, command_line("upgrade", folder));
    carry_over(session, &module, None, (consent, &command))
}

/// The first step of [`enrol`]. The build is then staged, or active if the service had none.
pub(crate) fn enrol_module(session: &mut Session, folder: &Path) -> Result<Module> {
    let (module, bytes) = build_service(folder)?;
    if !session.chain().services().live().any(|(_, build)| build.module == module) {
        file::replace(&module_path(&session.config().cache, module.digest), &bytes)?;
        submit_with_module(session, Command::Enrol(module.clone()), bytes)?;
    }
    await_modules(session);
    Ok(module)
}

#[derive(Default, Serialize)]
pub(crate) struct Imported {
    /// How many of the export's signatures are in force here.
    signatures: usize,
    /// How many of its entries could not be carried over.
    pub doubtful: usize,
    services: Vec<Report>,
}

/// Carries another fleet's signatures and revocations over to this fleet's active builds.
pub(crate) fn import(session: &mut Session, export: Export) -> Result<Imported> {
    let (export, here) = (export.open()?, session.chain().shared_services());
    let (theirs, mut modules) = (export.chain.services(), Vec::new());
    for (name, service) in theirs.iter() {
        match (here.get(name).and_then(|it| here.build(it.active)), theirs.build(service.active)) {
            (Some(build), _) => modules.push(&build.module),
            (None, Some(build)) if build.ordered.is_empty() && build.revoked.is_empty() => {}
            (None, _) => bail!("first enrol the service {name}"),
        }
    }
    let mut imported = Imported::default();
    for module in modules {
        let report = carry_over(
            session,
            module,
            Some(&export),
            (&Consent::default(), "cordon upgrade SERVICE_DIR"),
        )?;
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
fn await_modules(session: &mut Session) {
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
        eprintln!(
            "warning: these hosts lack the module: {}",
            HostNames::of(session.history(), &waiting).abridged(&waiting)
        );
    }
}
