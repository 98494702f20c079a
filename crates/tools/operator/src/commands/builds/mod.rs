//! Adds a native build to a service, and gives it every decision that has been made about the service's bugs.
//!
//! The service's signatures hold for every enrolled build. But an edit can give a bug another name, and an export or a
//! retired service shares nothing. `decisions` reads what was decided, `findings` replays the stored evidence to learn each
//! bug's names, and `plan` says what the log lacks. An upgrade, a rollback, an enrolment and an import all go that one way.

pub mod conflicts;
mod decisions;
mod findings;
mod heirs;
pub mod hold;
pub mod left_out;
pub mod lost_changes;
mod notes;
pub mod observing;
mod plan;
mod renamed;
#[cfg(test)]
mod retired_tests;
pub mod standing;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cordon_agent::setup::module_path;
use cordon_ledger::{
    Build, BuildId, Command, Digest, Lifted, LogIndex, MOVED_BUGS_MAX, Module, Moved, Signature,
};
use cordon_sandbox::Program;

use crate::audit::export::OpenExport;
use crate::client::evidence::read_module;
use crate::client::history::History;
use crate::client::session::Session;
use crate::client::versions::has_only_new_hosts;
use crate::commands::exploits;
use crate::commands::planning::replan;
use crate::commands::report::{Consent, Report};
use crate::commands::services::await_modules;
use crate::commands::submit::{PendingCommand, submit, submit_command, submit_with_module};
use crate::file;
use conflicts::Conflicts;
use decisions::{Decision, Origin, is_foreign};
use findings::Findings;
use hold::Hold;
use observing::Observing;
use plan::Plan;
use renamed::places_kept;

#[derive(Debug, thiserror::Error)]
#[error("{0}; run `cordon upgrade` again")]
struct Outdated(&'static str);

pub(crate) struct NativeBuild {
    module: Module,
    bytes: Bytes,
    findings: Findings,
    /// Whether hosts may still be fetching the module.
    is_spreading: bool,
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
        crate::client::spent_modules::sweep(cache, session.chain().services());
        let findings = Findings::on(Program::load(&path, &cache.join("code"))?);
        // Otherwise every signature would seem to be in doubt.
        let started = findings.new.native().map(|it| it.start()).transpose();
        started.with_context(|| format!("this machine cannot replay {}", module.name))?;
        Ok(Self { module, bytes, findings, is_spreading: false })
    }

    pub fn enrolled(session: &mut Session, build: BuildId) -> Result<Self> {
        let bytes = read_module(session, build)?;
        let known = session.chain().services().build(build).context("no such build")?;
        Self::load(session, known.module.clone(), bytes.into())
    }

    /// The build that a draft adds, if it adds one.
    pub fn of(session: &Session, pending: &PendingCommand) -> Result<Option<Self>> {
        let Command::AddBuild { module, .. } = &pending.signed.command else { return Ok(None) };
        Self::load(session, module.clone(), pending.module.clone()).map(Some)
    }

    /// Returns once this is the newest build of its service. If this is interrupted, running it again carries on
    /// where it stopped. `command` is what the operator has run, for an error to quote.
    pub fn add(
        &mut self,
        session: &mut Session,
        consent: &Consent,
        command: &str,
    ) -> Result<Report> {
        self.follow_bars(session, consent)?;
        let name = self.module.name.clone();
        replan(session, |session| {
            if session.chain().services().get(&name).is_none() {
                let enrolment = self.enrolment(session)?;
                submit_with_module(session, enrolment, self.bytes.clone())?;
                self.is_spreading = true;
            }
            Ok(())
        })?;
        let (before, began) = (newest(session, &name)?, session.chain().last().0);
        replan(session, |session| {
            ensure!(!self.was_retired_after(session.history(), began), OVERTAKEN);
            self.make_newest(session, before, consent, command)
        })
    }

    fn was_retired_after(&self, log: &History, entry: LogIndex) -> bool {
        let is_own = |&it: &BuildId| {
            log.chain.services().build(it).is_some_and(|it| it.module == self.module)
        };
        log.commands().filter(|it| it.0 > entry).any(|it| match it.1 {
            Command::Retire { service } => *service == self.module.name,
            Command::RetireBuilds(builds) => builds.iter().any(is_own),
            _ => false,
        })
    }

    /// The service is enrolled, and its newest build was `before` when the operator gave the command.
    fn make_newest(
        &mut self,
        session: &mut Session,
        before: BuildId,
        consent: &Consent,
        command: &str,
    ) -> Result<Report> {
        let (name, observing) = (self.module.name.clone(), self.left_to_observe(session));
        let first = newest(session, &name)?;
        ensure!(first == before || self.id(session).ok() == Some(first), OVERTAKEN);
        observing.begin(session)?;
        let retired = on_retired_engine(session, &name)?;
        while self.id(session).ok() != Some(first) {
            let plan = self.plan(session, None)?;
            plan.report.ensure_consent(consent, command, STOPPED)?;
            self.is_spreading = true;
            // Guards go on checking requests on the old build, until the new one has all its signatures.
            let moved = &plan.moved[..plan.moved.len().min(MOVED_BUGS_MAX)];
            let is_whole = moved == plan.moved && plan.needs_only_moves();
            if self.id(session).is_ok() && !(is_whole && retired.is_empty()) {
                break;
            }
            let addition = self.addition(moved, is_whole);
            let bytes = self.bytes.clone();
            let check = |session: &mut Session| {
                self.check(session, &addition)?.ensure_consent(consent, command, STOPPED)
            };
            match submit(session, addition.clone(), bytes, &Default::default(), check) {
                Err(error) if error.is::<Outdated>() => {}
                Err(error) => return Err(error),
                Ok(_) => break,
            }
        }
        let (mut report, id) = (self.complete(session, None, &observing)?, self.id(session)?);
        if !retired.is_empty() {
            submit_command(session, Command::RetireBuilds(retired))?;
            return self.catch_up(session);
        }
        if newest(session, &name)? != id {
            ensure!(newest(session, &name)? == before, OVERTAKEN);
            // Detectors sign each later bug on this build too, so no new signature may hold this up.
            report.ensure_consent(consent, command, STOPPED)?;
            self.submit(session, &[], true)?;
            report = self.catch_up(session)?;
        }
        Ok(report)
    }

    /// The command that adds the service. Servers enforce from then on, so it lifts what was lifted before a retirement.
    /// For hosts of 0.2.0, that has to follow in commands of its own.
    fn enrolment(&mut self, session: &mut Session) -> Result<Command> {
        let (decisions, module) =
            (self.findings.of(session, &self.module, None)?, self.module.clone());
        let log = session.history();
        let then = log.before_retirements(&module.name).next();
        let plan = Plan::new(log, NO_BUILD, &module, decisions);
        let lifted = Observing::new(log, &module.name, then).lifted(&plan);
        Ok(match lifted == Lifted::default() || !has_only_new_hosts(&log.chain) {
            true => Command::Enrol(module),
            false => Command::Reenrol { module, lifted },
        })
    }

    /// What was observed when the service was retired, unless its enrolment since has gone past that. Only the
    /// enrolment itself brings that back, since an upgrade must not stop a service from blocking.
    fn left_to_observe(&self, session: &Session) -> Observing {
        let (log, name) = (session.history(), &self.module.name);
        let services = log.chain.services();
        let is_first = services.get(name).is_some_and(|it| {
            self.id(session).is_ok()
                && services.sharing(it.active).count() == 1
                && !services.has_links(it.active)
        });
        let then = log.before_retirements(name).next().filter(|_| is_first);
        Observing::new(log, name, then)
    }

    /// Gives this build's bugs the observers that `export` has for them. An exploit gets signed on every build, so
    /// all need this before any is imported.
    pub fn prepare_import(
        &mut self,
        session: &mut Session,
        (export, earlier): (&OpenExport, &[OpenExport]),
        observing: &Observing,
    ) -> Result<()> {
        self.findings.follow_bars(session, &self.module, Some(export), earlier)?;
        let Plan { mut observers, moved, .. } = self.plan(session, Some(export))?;
        observers.retain(|bug, _| moved.iter().all(|it| it.to != *bug));
        observing.carry(session, self.id(session)?, &observers)
    }

    /// Gives this build, which is enrolled and prepared, all that `export` has decided.
    pub fn import(
        &mut self,
        session: &mut Session,
        (export, earlier): (&OpenExport, &[OpenExport]),
        observing: &Observing,
    ) -> Result<Report> {
        // Another build's import may have given bars since, to which this build's names must be tied.
        self.findings.follow_bars(session, &self.module, Some(export), earlier)?;
        self.complete(session, Some(export), observing)
    }

    /// Lists the bugs of this build, which has had its import, that stand otherwise than in `export`.
    pub fn compare(
        &mut self,
        session: &mut Session,
        export: &OpenExport,
        conflicts: &mut Conflicts,
    ) -> Result<()> {
        let decisions = self.findings.of(session, &self.module, Some(export))?;
        conflicts.add_bugs(session, self.id(session)?, &decisions);
        Ok(())
    }

    /// Gives this build whatever the log has gained since its last plan.
    fn catch_up(&mut self, session: &mut Session) -> Result<Report> {
        let observing = Observing::new(session.history(), &self.module.name, None);
        self.complete(session, None, &observing)
    }

    /// Gets the signatures confirmed that this build, which is enrolled, is to enforce. That needs no operator's seal.
    pub fn hand_in(&mut self, session: &mut Session) -> Result<()> {
        let (enforced, _) = self.plan(session, None)?.take_exploits(self.id(session)?);
        if !enforced.is_empty() {
            await_modules(session);
        }
        exploits::submit(session, enforced, &self.findings.new)
    }

    /// Carries the standing of each bug to this build, which is enrolled, from the service's other builds and `export`.
    /// What lets requests through comes before what blocks them.
    fn complete(
        &mut self,
        session: &mut Session,
        export: Option<&OpenExport>,
        observing: &Observing,
    ) -> Result<Report> {
        session.catch_up();
        let (plan, build) = (self.revoke_outweighed(session, export)?, self.id(session)?);
        let Plan { moved, revoked, exploits, mut observers, mut links, report, .. } = plan;
        moved.chunks(MOVED_BUGS_MAX).try_for_each(|it| self.submit(session, it, false))?;
        for (bug, evidence) in revoked {
            standing::revoke(session, Signature { build, bug }, None, &evidence)?;
        }
        // A move does nothing if a detector has just got its new name signed.
        let mut plan = self.revoke_outweighed(session, export)?;
        if std::mem::take(&mut self.is_spreading) || !exploits.is_empty() {
            await_modules(session);
            // Another operator may have changed a bug's observers during that wait.
            session.catch_up();
            plan = self.plan(session, export)?;
        }
        plan.observers.retain(|bug, _| observers.contains_key(bug) || exploits.contains_key(bug));
        observers.append(&mut plan.observers);
        (plan.exploits, plan.observers) = (exploits, observers);
        let ((enforced, observed), observers) = (plan.take_exploits(build), plan.observers);
        observing.carry(session, build, &observers)?;
        exploits::submit(session, enforced, &self.findings.new)?;
        observing.carry(session, build, &observers)?;
        observing.observe_new(session)?;
        let hold = if export.is_some() { Hold::Import } else { Hold::Enrol };
        let groups = Vec::from_iter(observed.keys().map(|it| &observers[&it.bug].observers));
        hold.begin(session, &self.module.name, &groups)?;
        exploits::submit(session, observed, &self.findings.new)?;
        ensure!(self.id(session)? == build, OVERTAKEN);
        observing.carry(session, build, &observers)?;
        if export.is_none() {
            hold.end(session, &self.module.name)?;
        }
        let services = session.chain().shared_services();
        let loose = links.extract_if(.., |it| !services.knows(Signature { build, bug: it.from }));
        let notes = Vec::from_iter(loose.filter(is_foreign).filter_map(|it| it.linked_entry()));
        notes::record(session, &self.module.name, &notes)?;
        links.chunks(MOVED_BUGS_MAX).try_for_each(|it| self.submit(session, it, false))?;
        Ok(report)
    }

    /// Revokes what detectors got signed before its revocation was carried over, and returns the plan for the rest.
    fn revoke_outweighed(
        &mut self,
        session: &mut Session,
        export: Option<&OpenExport>,
    ) -> Result<Plan> {
        let (plan, build) = (self.plan(session, export)?, self.id(session)?);
        if plan.outweighed.is_empty() {
            return Ok(plan);
        }
        for bug in plan.outweighed {
            standing::revoke(session, Signature { build, bug }, None, &Bytes::new())?;
        }
        self.plan(session, export)
    }

    /// Repeats the replays, for an operator who is asked to approve `command`.
    pub fn review(
        &mut self,
        session: &mut Session,
        command: &Command,
        consent: &Consent,
    ) -> Result<Report> {
        self.follow_bars(session, consent)?;
        self.plan(session, None)?;
        self.check(session, command)
    }

    /// Fails unless `command` fits the log as it is now. It replays only what is new since the last plan.
    fn check(&mut self, session: &mut Session, command: &Command) -> Result<Report> {
        session.catch_up();
        let (plan, build) = (self.plan(session, None)?, newest(session, &self.module.name)?);
        let Command::AddBuild { moved, is_newest, .. } = command else { return Ok(plan.report) };
        let services = session.chain().services();
        let plain = |it: &Moved| (services.first_name(Signature { build, bug: it.from }), it.to);
        let found = BTreeSet::from_iter(plan.moved.iter().chain(&plan.links).map(plain));
        let claimed = BTreeSet::from_iter(moved.iter().filter(|it| !is_foreign(it)).map(plain));
        let misstated = "that command misstates which bugs have moved, unless it needs --imported";
        ensure!(claimed.is_subset(&found), Outdated(misstated));
        if self.id(session).is_ok() && !is_newest {
            // It only adds names, and so accepts no doubt.
            return Ok(Report::new(&self.module));
        }
        let ruling = |it: &Moved| services.ruling(Signature { build, bug: it.from });
        let mut needed = plan.moved.iter().filter(|it| it.linked_entry().is_none());
        let revoked = needed.clone().filter(|it| ruling(it).is_some_and(|it| it.is_revoked));
        let is_claimed = |it: &Moved| claimed.contains(&plain(it));
        ensure!(revoked.take(MOVED_BUGS_MAX).all(is_claimed), Outdated(misstated));
        let is_whole =
            plan.needs_only_moves() && needed.all(|it| is_claimed(it) || ruling(it).is_none());
        ensure!(
            is_whole || !is_newest,
            Outdated("that build would lack a signature that is newer than the command")
        );
        Ok(plan.report)
    }

    /// Whether this build, which is enrolled, has every signature and revocation that it can be given.
    pub fn is_whole(&mut self, session: &mut Session) -> Result<bool> {
        match self.review(session, &self.addition(&[], true), &Consent::default()) {
            Err(error) if error.is::<Outdated>() => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    fn follow_bars(&mut self, session: &mut Session, consent: &Consent) -> Result<()> {
        self.findings.follow_bars(session, &self.module, None, &consent.imported.open()?)
    }

    fn plan(&mut self, session: &mut Session, export: Option<&OpenExport>) -> Result<Plan> {
        let decisions = self.findings.of(session, &self.module, export)?;
        let build = newest(session, &self.module.name)?;
        let places = |(it, _): &(Decision, _)| {
            let bugs = session.chain().services().names_of(it.ruling.signature);
            let is_in_force = it.origin == Origin::Shared && !it.ruling.is_revoked;
            is_in_force.then(|| (it.ruling.entry, places_kept(&self.findings.new, bugs)))
        };
        let mut places = BTreeMap::from_iter(decisions.iter().filter_map(places));
        let mut plan = Plan::new(session.history(), build, &self.module, decisions);
        places.retain(|entry, it| plan.report.own.fixed.contains(entry) && !it.is_empty());
        plan.report.own.still_armed = places;
        Ok(plan)
    }

    fn id(&self, session: &Session) -> Result<BuildId> {
        let mut enrolled = session.chain().services().enrolled(&self.module.name);
        enrolled.find(|it| it.1.module == self.module).map(|it| it.0).context(OVERTAKEN)
    }

    fn addition(&self, moved: &[Moved], is_newest: bool) -> Command {
        Command::AddBuild { module: self.module.clone(), moved: moved.to_vec(), is_newest }
    }

    /// For a build that is enrolled. It must not be enrolled again if another operator has retired it.
    fn submit(&self, session: &mut Session, moved: &[Moved], is_newest: bool) -> Result<()> {
        self.id(session)?;
        submit_with_module(session, self.addition(moved, is_newest), self.bytes.clone()).map(drop)
    }
}

/// A line for each build whose upgrade or enrolment has not run to its end, so that its servers may lack signatures.
pub(crate) fn unfinished_upgrades(log: &History) -> Vec<String> {
    let services = log.chain.services();
    // The modules that have been the newest since they were last enrolled.
    let mut finished = BTreeSet::from_iter(&log.chain.fleet().genesis().services);
    for (_, command) in log.commands() {
        match command {
            Command::Enrol(module)
            | Command::Reenrol { module, .. }
            | Command::AddBuild { module, is_newest: true, .. } => {
                finished.insert(module);
            }
            Command::Retire { service } => finished.retain(|it| it.name != *service),
            Command::RetireBuilds(builds) => {
                for build in builds.iter().filter_map(|&it| services.build(it)) {
                    finished.remove(&build.module);
                }
            }
            _ => {}
        }
    }
    let older = services.iter().flat_map(|(name, _)| services.enrolled(name).skip(1));
    let line = |(id, build): (BuildId, &Build)| {
        format!(
            "{}: the upgrade to build {} is unfinished; run `cordon upgrade` again",
            build.module.name, id.0
        )
    };
    let enrolments =
        services.iter().filter(|it| lacks_own_decision(log, it.0, it.1.active)).map(|it| {
            format!(
                "{}: it lacks decisions from before it was retired; run `cordon enrol` again",
                it.0
            )
        });
    older.filter(|it| !finished.contains(&it.1.module)).map(line).chain(enrolments).collect()
}

/// Whether the module of `build` had an entry when its service was retired, whose bug the log has not known since.
/// For any other module, only a replay can tell what is missing.
fn lacks_own_decision(log: &History, service: &str, build: BuildId) -> bool {
    let now = log.chain.services();
    let module = |build| now.build(build).map(|it| &it.module);
    let then = log.before_retirements(service).next();
    let rulings = then.and_then(|it| Some(it.each_ruling(it.get(service)?.active)));
    let mut signatures = rulings.into_iter().flatten().map(|it| it.1.signature);
    // The signatures of drills protect nothing, and are not brought back.
    service != cordon_fixtures::fresh::NAME
        && signatures
            .any(|it| module(it.build) == module(build) && !now.knows(Signature { build, ..it }))
}

/// Stands for a build that is not enrolled yet, and so shares nothing.
const NO_BUILD: BuildId = BuildId(u32::MAX);

const STOPPED: &str = "the upgrade has stopped, because of these entries";

const OVERTAKEN: &str =
    "another operator has changed this service's builds meanwhile; see `cordon log`";

pub(super) fn newest(session: &Session, service: &str) -> Result<BuildId> {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{ToyLog, on, toy};

    #[test]
    fn an_enrolment_is_a_gap_until_its_module_has_its_signatures_back() {
        let mut log = ToyLog::new();
        log.order(on(0, 1));
        log.give(Command::Retire { service: "toy".into() });
        log.give(Command::Enrol(toy(0)));
        assert_eq!(unfinished_upgrades(log.history()).len(), 1);
        log.order(on(1, 1));
        assert_eq!(unfinished_upgrades(log.history()).len(), 0);
    }

    #[test]
    fn a_rollback_to_a_retired_build_is_a_gap_even_after_a_later_upgrade() {
        let add = |version, is_newest| Command::AddBuild {
            module: toy(version),
            moved: Vec::new(),
            is_newest,
        };
        let mut log = ToyLog::new();
        for (command, gaps) in [
            (add(1, true), 0),
            (add(2, true), 0),
            (Command::RetireBuilds([BuildId(1)].into()), 0),
            (add(1, false), 1),
            (add(3, true), 1),
            (add(1, true), 0),
        ] {
            log.give(command);
            assert_eq!(unfinished_upgrades(log.history()).len(), gaps);
        }
    }

    #[test]
    fn an_upgrade_is_a_gap_until_its_build_has_been_the_newest() {
        let mut log = ToyLog::new();
        for (version, is_newest, gaps) in [(1, false, 1), (1, true, 0), (0, true, 0)] {
            log.give(Command::AddBuild { module: toy(version), moved: Vec::new(), is_newest });
            assert_eq!(unfinished_upgrades(log.history()).len(), gaps);
        }
    }
}
