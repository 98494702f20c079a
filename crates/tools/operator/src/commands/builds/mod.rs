//! Adds a native build to a service, and retires those that no longer run.
//!
//! The service's signatures hold for every enrolled build, so nothing is carried over. But an edit can give a bug
//! another name. `findings` replays the stored evidence to learn those names, and `plan` says what the log lacks.

mod findings;
pub mod heirs;
mod plan;
mod retired;
pub mod siblings;

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use cordon_agent::setup::module_path;
use cordon_ledger::{
    BuildId, Command, Digest, HostId, LogIndex, MOVED_BUGS_MAX, Module, Moved, Signature,
};
use cordon_sandbox::Program;

use crate::audit::export::{Export, OpenExport};
use crate::client::evidence::read_module;
use crate::client::session::Session;
use crate::commands::exploits::submit;
use crate::commands::report::{Consent, Report};
use crate::commands::services::await_modules;
use crate::commands::submit::{submit_command, submit_with_module};
use crate::file::{self, Format};
use crate::limits;
use crate::monitoring::servers::FleetCensus;
use findings::Findings;
use plan::Plan;

pub(crate) struct NativeBuild {
    module: Module,
    bytes: Bytes,
    findings: Findings,
}

impl NativeBuild {
    pub fn load(session: &Session, module: Module, bytes: Bytes) -> Result<Self> {
        ensure!(
            Digest::of_bytes(&bytes) == module.digest && Program::is_native(&bytes),
            "the build of {} is damaged, or not native",
            module.name
        );
        let cache = &session.config().cache;
        let path = module_path(cache, module.digest);
        file::replace(&path, &bytes)?;
        let findings = Findings::on(Program::load(&path, &cache.join("code"))?);
        Ok(Self { module, bytes, findings })
    }

    /// Returns once this is the newest build of its service, which must be enrolled already. If this is interrupted,
    /// running it again carries on where it stopped. `command` is what the operator has run, for an error to quote.
    pub fn add(
        &mut self,
        session: &mut Session,
        consent: &Consent,
        command: &str,
    ) -> Result<Report> {
        self.follow_bars(session, consent)?;
        let before = newest(session, &self.module.name)?;
        if self.id(session).ok() != Some(before) {
            let plan = self.plan(session, None)?;
            if let Some(objection) = plan.report.objection(consent, command) {
                bail!("the upgrade has stopped, because of these entries:\n{objection}");
            }
            if self.id(session).is_err() {
                // Guards go on checking requests on the old build, until the new one has all its signatures.
                let moved = &plan.moved[..plan.moved.len().min(MOVED_BUGS_MAX)];
                let is_whole =
                    moved == plan.moved && plan.exploits.is_empty() && plan.barred.is_empty();
                self.submit(session, moved, is_whole)?;
            }
            await_modules(session);
        }
        let (report, id) = (self.complete(session, None)?, self.id(session)?);
        let retired = on_retired_engine(session, &self.module.name)?;
        if !retired.is_empty() {
            submit_command(session, Command::RetireBuilds(retired))?;
            return self.complete(session, None);
        }
        if newest(session, &self.module.name)? != id {
            ensure!(newest(session, &self.module.name)? == before, OVERTAKEN);
            self.submit(session, &[], true)?;
        }
        Ok(report)
    }

    /// Gives this build, which is enrolled, all that the service's other builds and `export` have decided.
    pub fn complete(
        &mut self,
        session: &mut Session,
        export: Option<&OpenExport>,
    ) -> Result<Report> {
        session.poll_log();
        let (Plan { moved, barred, exploits, mut links, report }, build) =
            (self.plan(session, export)?, self.id(session)?);
        moved.chunks(MOVED_BUGS_MAX).try_for_each(|it| self.submit(session, it, false))?;
        for bug in barred {
            submit_command(session, Command::Bar(Signature { build, bug }))?;
        }
        if !exploits.is_empty() {
            let exploits = exploits.into_iter().map(|(bug, it)| (Signature { build, bug }, it));
            submit(session, exploits.collect(), &self.findings.new)?;
        }
        ensure!(self.id(session)? == build, OVERTAKEN);
        links.retain(|it| session.chain().services().knows(Signature { build, bug: it.from }));
        links.chunks(MOVED_BUGS_MAX).try_for_each(|it| self.submit(session, it, false))?;
        Ok(report)
    }

    /// Repeats the replays, for an operator who is asked to approve this build with the `claimed` moves.
    pub fn review(
        &mut self,
        session: &mut Session,
        claimed: &[Moved],
        consent: &Consent,
    ) -> Result<Report> {
        self.follow_bars(session, consent)?;
        let plan = self.plan(session, None)?;
        let found = BTreeSet::from_iter(plan.moved.iter().chain(&plan.links));
        let claimed = BTreeSet::from_iter(claimed);
        let build = newest(session, &self.module.name)?;
        let ruling = |bug| session.chain().services().ruling(Signature { build, bug });
        let revoked = plan.moved.iter().filter(|it| {
            it.linked_entry().is_none() && ruling(it.from).is_some_and(|it| it.is_revoked)
        });
        ensure!(
            claimed.is_subset(&found)
                && revoked.take(MOVED_BUGS_MAX).all(|it| claimed.contains(it)),
            "that command misstates which bugs have moved; run `cordon upgrade` again"
        );
        Ok(plan.report)
    }

    fn follow_bars(&mut self, session: &mut Session, consent: &Consent) -> Result<()> {
        let export = consent.imported.as_deref().map(|it| Export::load(it)?.open()).transpose()?;
        self.findings.follow_bars(session, &self.module, export.as_ref())
    }

    fn plan(&mut self, session: &mut Session, export: Option<&OpenExport>) -> Result<Plan> {
        let decisions = self.findings.of(session, &self.module, export)?;
        let build = newest(session, &self.module.name)?;
        Ok(Plan::new(session.chain().services(), build, &self.module, decisions))
    }

    fn id(&self, session: &Session) -> Result<BuildId> {
        let mut enrolled = session.chain().services().enrolled(&self.module.name);
        enrolled.find(|it| it.1.module == self.module).map(|it| it.0).context(OVERTAKEN)
    }

    fn submit(&self, session: &mut Session, moved: &[Moved], is_newest: bool) -> Result<()> {
        let (module, moved) = (self.module.clone(), moved.to_vec());
        let command = Command::AddBuild { module, moved, is_newest };
        submit_with_module(session, command, self.bytes.clone()).map(drop)
    }
}

const OVERTAKEN: &str =
    "another operator has changed this service's builds meanwhile; see `cordon log`";

fn newest(session: &Session, service: &str) -> Result<BuildId> {
    let known = session.chain().services().get(service);
    known.map(|it| it.active).with_context(|| format!("no service named `{service}` is enrolled"))
}

/// The service's build for the retired engine, if that is still enrolled. Only its first build can be one.
pub(crate) fn on_retired_engine(session: &mut Session, service: &str) -> Result<BTreeSet<BuildId>> {
    let first = session.chain().services().enrolled(service).map(|it| it.0).min();
    let Some(first) = first else { return Ok(BTreeSet::new()) };
    let is_native = Program::is_native(&read_module(session, first)?);
    Ok(BTreeSet::from_iter((!is_native).then_some(first)))
}

/// Retires the `named` builds of a service, or with none named, all but its newest.
pub(crate) fn retire(
    session: &mut Session,
    service: &str,
    named: &[u32],
    force: bool,
) -> Result<LogIndex> {
    let newest = newest(session, service)?;
    let mut builds =
        BTreeSet::from_iter(session.chain().services().enrolled(service).map(|it| it.0));
    if let Some(unknown) = named.iter().find(|&&it| !builds.contains(&BuildId(it))) {
        bail!("{service} has no build {unknown}; `cordon status` lists its builds");
    }
    ensure!(builds.len() > 1, "{service} has only one build");
    builds.retain(|&it| named.contains(&it.0) || (named.is_empty() && it != newest));
    if !force {
        ensure_unused(session, service, |build| build.is_some_and(|it| builds.contains(&it)))?;
    }
    submit_command(session, Command::RetireBuilds(builds))
}

/// Fails if a host says that a server of `service` runs a build that `is_retired`.
pub(crate) fn ensure_unused(
    session: &mut Session,
    service: &str,
    is_retired: impl Fn(Option<BuildId>) -> bool,
) -> Result<()> {
    let mut hosts = session.hosts();
    let census = FleetCensus::take(session, &hosts, limits::THOROUGH_PASSES);
    let names = |hosts: &[HostId]| session.history().some_names(hosts);
    let builds = census.servers(session, service).unwrap_or_default().builds.into_iter();
    let users =
        BTreeSet::from_iter(builds.filter(|it| is_retired(it.build)).flat_map(|it| it.hosts));
    ensure!(
        users.is_empty(),
        "servers still run what this would retire, on {}; replace or stop them, or add --force",
        names(&Vec::from_iter(users))
    );
    hosts.retain(|&host| census.version(host).is_none());
    if !hosts.is_empty() {
        eprintln!("warning: these hosts did not say what their servers run: {}", names(&hosts));
    }
    Ok(())
}
