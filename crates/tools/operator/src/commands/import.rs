//! `cordon import`: fills in, from an export, whatever this fleet has not decided.
//!
//! It replaces no decision, whether an operator or an earlier import made it. Each that differs from the export's is a
//! conflict, for which it prints the command. So it succeeds only if the fleet agrees with the export.

use std::collections::BTreeSet;
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use cordon_fixtures::fresh;
use cordon_ledger::{LogIndex, Signature};
use serde::Serialize;

use crate::audit::export::{Export, OpenExport};
use crate::client::session::Session;
use crate::commands::builds::conflicts::{Conflict, Conflicts};
use crate::commands::builds::hold::Hold;
use crate::commands::builds::observing::{Observing, lacks_observers_of_new};
use crate::commands::builds::{NativeBuild, left_out, lost_changes, on_retired_engine};
use crate::commands::planning::replan;
use crate::commands::report::{EarlierExports, Report};
use crate::commands::submit::AwaitsApproval;
use crate::file::Format;
use crate::limits;
use crate::output::quoted;

#[derive(clap::Args)]
#[group(skip)]
pub struct Import {
    export: PathBuf,
    /// Have the bug of this entry of the export signed or revoked as it is there, though this fleet has allowed it. May be repeated
    #[arg(long, value_name = "INDEX", value_parser = |text: &str| text.parse().map(LogIndex))]
    take: Vec<LogIndex>,
    #[command(flatten)]
    earlier: EarlierExports,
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
    /// The changes to operators, tokens, hosts and builds in a lost end of this fleet's own log, which it still lacks.
    not_restored: Vec<String>,
    /// The services that must be enrolled before their decisions can be carried over.
    not_enrolled: Vec<String>,
    pub conflicts: Vec<Conflict>,
}

impl Import {
    /// Carries the export's signatures, revocations and observations over to all of this fleet's builds. `config` is the
    /// operator's file, for the commands that this prints.
    pub(crate) fn run(self, session: &mut Session, config: &Path) -> Result<Imported> {
        let (mut export, earlier) = (Export::load(&self.export)?.open()?, self.earlier.open()?);
        for &entry in &self.take {
            let is_bug = export.history.signature_at(entry).is_some();
            ensure!(is_bug, "--take {entry}: that entry of the export is not a signature");
        }
        export.taken = self.take;
        let imported = self.earlier.paths.iter().map(|it| format!(" --imported {}", quoted(it)));
        let arguments = quoted(&self.export) + &String::from_iter(imported);
        let options = match config == "operator.toml" {
            true => String::new(),
            false => format!(" --config {}", quoted(config)),
        };
        let paths = [self.earlier.paths, vec![self.export]].concat();
        replan(session, |session| import(session, (&export, &earlier), (&arguments, &options)))
            .map_err(|it| AwaitsApproval::as_step(it, "import", &paths))
    }
}

fn import(
    session: &mut Session,
    exports @ (export, _): (&OpenExport, &[OpenExport]),
    (arguments, options): (&str, &str),
) -> Result<Imported> {
    let (here, theirs) = (session.chain().shared_services(), &export.history);
    let not_restored = lost_changes::restore(session, theirs)?;
    let services = here.iter().map(|it| it.0).filter(|it| theirs.last_state_of(it).is_some());
    let services = Vec::from_iter(services);
    for name in &services {
        ensure!(
            on_retired_engine(session, name)?.is_empty(),
            "{name} is built for a retired engine; first upgrade it"
        );
    }
    let not_enrolled = left_out::services(session.history(), theirs);
    let doubtful = not_restored.len() + not_enrolled.len();
    let mut imported = Imported { doubtful, not_restored, not_enrolled, ..Imported::default() };
    for name in services {
        let (builds, reports) = fill(session, name, exports)?;
        let mut conflicts = Conflicts::new(name, arguments, options);
        conflicts.add_service(session, theirs);
        for mut build in builds {
            build.compare(session, export, &mut conflicts)?;
        }
        imported.conflicts.extend(conflicts.finish());
        let now = session.chain().services();
        imported.add(reports, |entry| {
            let both = theirs.signature_at(entry).zip(now.get(name));
            both.is_some_and(|(it, service)| {
                let then = theirs.before_retirement_of(it.build).unwrap_or(theirs.chain.services());
                let is_signed =
                    |bug| now.standing(Signature { build: service.active, bug }).is_some();
                then.names_of(it).into_iter().any(is_signed)
            })
        });
        if lacks_observers_of_new(session.history(), theirs, name) {
            imported.doubtful += 1;
            imported.partly_observed.push(name.into());
        }
    }
    session.catch_up();
    for (name, _) in session.chain().services().iter().filter(|it| it.0 != fresh::NAME) {
        ensure!(
            here.get(name).is_some() || theirs.last_state_of(name).is_none(),
            "another operator has enrolled {name} meanwhile; run this import again"
        );
    }
    Ok(imported)
}

/// Gives the export's decisions to every build of one service, and returns each with its report.
fn fill(
    session: &mut Session,
    service: &str,
    exports: (&OpenExport, &[OpenExport]),
) -> Result<(Vec<NativeBuild>, Vec<Report>)> {
    let observing = Observing::exported(session.history(), service, &exports.0.history);
    observing.begin(session)?;
    let enrolled =
        |it: &Session| Vec::from_iter(it.chain().services().enrolled(service).map(|it| it.0));
    loop {
        let (ids, mut builds) = (enrolled(session), Vec::new());
        for &id in &ids {
            let mut build = NativeBuild::enrolled(session, id)?;
            build.prepare_import(session, exports, &observing)?;
            builds.push(build);
        }
        let reports = builds.iter_mut().map(|it| it.import(session, exports, &observing));
        let reports = reports.collect::<Result<_>>()?;
        // An upgrade that is saved after this finds all of the import in the log. An earlier one may not have.
        session.catch_up_or_fail(limits::COMMAND_TIMEOUT)?;
        session.ensure_current()?;
        if enrolled(session).iter().all(|it| ids.contains(it)) {
            Hold::Import.end(session, service)?;
            return Ok((builds, reports));
        }
    }
}

impl Imported {
    /// Adds the reports for all the builds of one service. An entry that `is_here` already needs no exploit.
    fn add(&mut self, mut reports: Vec<Report>, is_here: impl Fn(LogIndex) -> bool) {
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
    }
}

impl fmt::Display for Imported {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.services.iter().try_for_each(|report| report.fmt(f))?;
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
        for Conflict { what, commands } in &self.conflicts {
            writeln!(f, "conflict: {what}. To follow the export:\n  {}", commands.join(" && "))?;
        }
        writeln!(f, "{} signatures from the export are in the log", self.signatures)
    }
}
