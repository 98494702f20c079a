//! `cordon enrol`, which also upgrades a service or rolls it back, and `cordon import`.
//!
//! A further build is enrolled beside the service's others: see `builds`.

use std::collections::BTreeSet;
use std::fmt;
use std::path::Path;
use std::time::Instant;

use anyhow::{Result, ensure};
use bytes::Bytes;
use cordon_agent::setup::module_path;
use cordon_fixtures::fresh;
use cordon_ledger::{BuildId, Command, LogIndex, Module};
use serde::Serialize;

use crate::audit::export::{Export, OpenExport};
use crate::client::session::Session;
use crate::commands::builds::hold::Hold;
use crate::commands::builds::observing::Observing;
use crate::commands::builds::receipts::{self, Receipt};
use crate::commands::builds::{NativeBuild, left_out, lost_changes, lost_end, on_retired_engine};
use crate::commands::planning::replan;
use crate::commands::report::{Consent, EarlierExports, Report};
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

#[derive(Default, Serialize)]
pub(crate) struct Imported {
    /// How many of the export's signatures are in force here.
    signatures: usize,
    /// How many of its entries could not be carried over.
    pub doubtful: usize,
    /// A report for each enrolled build.
    services: Vec<Report>,
    /// The services whose `observe --new` named hosts or datacenters that this fleet lacks.
    partly_observed: Vec<String>,
    /// The entries from a lost end of this fleet's own log whose build or evidence is missing.
    missed: Vec<LogIndex>,
    /// That end's changes to operators, tokens, hosts and builds which this fleet still lacks.
    not_restored: Vec<String>,
    /// The services that must be enrolled before their decisions can be carried over.
    not_enrolled: Vec<String>,
}

/// Carries another fleet's signatures, revocations and observations over to all of this fleet's builds.
pub(crate) fn import(
    session: &mut Session,
    export: Export,
    earlier: &EarlierExports,
) -> Result<Imported> {
    let (export, earlier) = (export.open()?, earlier.open()?);
    replan(session, |session| import_once(session, &export, &earlier))
}

fn import_once(
    session: &mut Session,
    export: &OpenExport,
    earlier: &[OpenExport],
) -> Result<Imported> {
    let here = session.chain().shared_services();
    let not_restored = lost_changes::restore(session, &export.history)?;
    let mut services = Vec::new();
    for (name, _) in here.iter() {
        let Some(then) = export.history.last_state_of(name) else { continue };
        ensure!(
            on_retired_engine(session, name)?.is_empty(),
            "{name} is built for a retired engine; first upgrade it"
        );
        services.push((name, then));
    }
    let lost_end::Missed { entries: missed, observers: partly_observed } =
        lost_end::give_again(session, export, earlier)?;
    let is_given_whole = missed.is_empty() && partly_observed.is_empty();
    let not_enrolled = left_out::services(session.history(), &export.history);
    let doubtful = missed.len() + partly_observed.len() + not_restored.len() + not_enrolled.len();
    let mut imported = Imported {
        doubtful,
        partly_observed,
        missed,
        not_restored,
        not_enrolled,
        ..Imported::default()
    };
    for (name, then) in services {
        let receipt = Receipt::find(session.history(), &export.history, name);
        let then = (!receipt.is_some_and(Receipt::is_whole))
            .then_some((then, export.history.chain.fleet()));
        let (observing, doubts) =
            (Observing::new(session.history(), name, then), imported.doubtful);
        observing.begin(session)?;
        let mut builds = Vec::from_iter(here.enrolled(name).map(|it| it.0));
        let reports = loop {
            let reports = import_to(session, &builds, (export, earlier), &observing)?;
            // An upgrade that is saved after this finds all of the import in the log. An earlier one may not have.
            session.catch_up_or_fail(limits::COMMAND_TIMEOUT)?;
            session.ensure_current()?;
            let now = Vec::from_iter(session.chain().services().enrolled(name).map(|it| it.0));
            if now.iter().all(|it| builds.contains(it)) {
                break reports;
            }
            builds = now;
        };
        Hold::Import.end(session, name)?;
        let fixed = imported
            .add(reports, |it| lost_end::is_signed_here(export, it, session.chain().services()));
        if observing.is_partial() {
            imported.doubtful += 1;
            imported.partly_observed.push(name.into());
        }
        if is_given_whole && imported.doubtful == doubts + fixed.len() {
            receipts::give(session, &export.history, name, &fixed)?;
        }
    }
    session.catch_up();
    for (name, _) in session.chain().services().iter().filter(|it| it.0 != fresh::NAME) {
        ensure!(
            here.get(name).is_some() || export.history.last_state_of(name).is_none(),
            "another operator has enrolled {name} meanwhile; run this import again"
        );
    }
    Ok(imported)
}

/// Gives an export's decisions to these builds of one service.
fn import_to(
    session: &mut Session,
    ids: &[BuildId],
    exports: (&OpenExport, &[OpenExport]),
    observing: &Observing,
) -> Result<Vec<Report>> {
    let mut builds = Vec::new();
    for &id in ids {
        let mut build = NativeBuild::enrolled(session, id)?;
        build.prepare_import(session, exports, observing)?;
        builds.push(build);
    }
    builds.into_iter().map(|mut it| it.import(session, exports, observing)).collect()
}

impl Imported {
    /// Adds the reports for all the builds of one service. An entry that `is_here` already needs no exploit. Returns
    /// the others whose exploits trip nothing.
    fn add(
        &mut self,
        mut reports: Vec<Report>,
        is_here: impl Fn(LogIndex) -> bool,
    ) -> BTreeSet<LogIndex> {
        reports.retain(|it| it.imported.is_some());
        let mut all = Vec::from_iter(reports.iter_mut().filter_map(|it| it.imported.as_mut()));
        let fixed = all.iter().map(|it| BTreeSet::from_iter(it.fixed.iter().copied()));
        let mut lost = fixed.reduce(|a, b| &a & &b).unwrap_or_default();
        lost.retain(|&it| !is_here(it));
        for fates in &mut all {
            let why = "its exploit trips nothing on this fleet's builds";
            fates.fixed.retain(|it| !lost.contains(it));
            fates.doubtful.extend(lost.iter().map(|&it| (it, why.into())));
        }
        self.signatures += BTreeSet::from_iter(all.iter().flat_map(|it| &it.carried)).len();
        self.doubtful += BTreeSet::from_iter(all.iter().flat_map(|it| it.doubtful.keys())).len();
        self.services.extend(reports);
        lost
    }
}

impl fmt::Display for Imported {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.services.iter().try_for_each(|report| report.fmt(f))?;
        for entry in &self.missed {
            writeln!(
                f,
                "the export's entry {entry} is not restored: it lacks its build or its evidence"
            )?;
        }
        for change in &self.not_restored {
            writeln!(f, "not restored from the lost end of the log: {change}")?;
        }
        for name in &self.not_enrolled {
            writeln!(
                f,
                "{name} is not enrolled, so its signatures and decisions are left out; if you enrol it, import this again"
            )?;
        }
        for name in &self.partly_observed {
            writeln!(
                f,
                "{name}: `observe --new` named hosts or datacenters that this fleet lacks; give it again"
            )?;
        }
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
