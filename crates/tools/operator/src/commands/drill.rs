//! `cordon drill`: gets a harmless bug confirmed and enforced, and times that on the operator's
//! clock.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use cordon_fixtures::fresh;
use cordon_host::Presence;
use cordon_ledger::{BuildId, Command, HostId, LogIndex, Signature, SignatureState};
use serde::Serialize;

use crate::client::evidence::load_program;
use crate::client::names::HostNames;
use crate::client::session::Session;
use crate::commands::builds::on_retired_engine;
use crate::commands::exploits::{Exploits, ready_detectors, submit_through};
use crate::commands::services::enrol_module;
use crate::commands::submit::submit_command;
use crate::founding::roster::build_service;
use crate::limits;

/// The result of a drill. Both times are upper bounds, because they include sending the input to a
/// detector and polling hosts for the outcome.
#[derive(Serialize)]
pub(crate) struct Drill {
    entry: LogIndex,
    confirm_ms: u128,
    immunity_ms: u128,
    installed: usize,
    /// The hosts that were up before the drill, and still lack the signature.
    pub missing: Vec<HostId>,
    unreachable: usize,
    names: HostNames,
}

pub(crate) fn drill(session: &mut Session) -> Result<Drill> {
    let (signature, input) = fresh_exploit(session)?;
    let all = session.hosts();
    let up: Vec<HostId> =
        session.query_presence(&all, limits::THOROUGH_PASSES).into_keys().collect();
    let detectors = ready_detectors(session, [signature.build].into())?;

    let started = Instant::now();
    let exploits = Exploits::from([(signature, input.into())]);
    let is_logged = |session: &Session, it| !session.chain().is_open(it);
    submit_through(
        session,
        &detectors,
        exploits.clone(),
        |_| Duration::ZERO,
        |session, it| session.is_unordered(it) || is_logged(session, it),
    )?;
    let confirm_ms = started.elapsed().as_millis();
    // The signature is in either this log or this certificate, so a host that has both enforces it.
    let (entries, sequence) = (session.chain().last().0, session.sequence());
    let lacks_signature =
        |answer: &Presence| answer.entries < entries || answer.sequence() < sequence;
    let (mut missing, mut immunity_ms) = (up.clone(), confirm_ms);
    while !missing.is_empty() && started.elapsed() < limits::DRILL_SPREAD_TIMEOUT {
        let answers = session.query_presence(&missing, 1);
        let before = missing.len();
        missing.retain(|host| answers.get(host).is_none_or(lacks_signature));
        if missing.len() < before {
            immunity_ms = started.elapsed().as_millis();
        }
    }
    submit_through(session, &detectors, exploits, |_| Duration::ZERO, is_logged)?;
    let SignatureState::Ordered(entry) = session.chain().signature_state(signature) else {
        bail!("another operator changed the drill's service meanwhile; run it again");
    };
    let (installed, unreachable) = (up.len() - missing.len(), all.len() - up.len());
    let names = HostNames::of(session.history(), &missing);
    Ok(Drill { entry, confirm_ms, immunity_ms, installed, missing, unreachable, names })
}

/// Finds an input for a bug that the log does not have, in the drills' own service. No real server
/// runs that service.
fn fresh_exploit(session: &mut Session) -> Result<(Signature, Vec<u8>)> {
    let build = drill_build(session)?;
    let program = load_program(session, build)?;
    let first = rand::random_range(0..fresh::BUGS);
    for bug in (first..fresh::BUGS).chain(0..first) {
        let input = fresh::variant(bug, rand::random());
        let bugs = program.run(&input)?.bugs;
        ensure!(!bugs.is_empty(), "drills need the name `{}`; rename that service", fresh::NAME);
        let signature = Signature { build, bug: bugs[0] };
        if session.chain().is_open(signature) {
            return Ok((signature, input));
        }
    }
    bail!("the drill's bugs are used up; run `cordon retire {}` to start afresh", fresh::NAME)
}

/// The active build of the drills' service, which the first drill enrols.
fn drill_build(session: &mut Session) -> Result<BuildId> {
    if !on_retired_engine(session, fresh::NAME)?.is_empty() {
        submit_command(session, Command::Retire { service: fresh::NAME.into() })?;
    }
    if session.chain().services().get(fresh::NAME).is_none() {
        eprintln!("compiling and enrolling `{}`, the service that drills attack", fresh::NAME);
        let folder = tempfile::tempdir().context("cannot make a temporary folder")?;
        let built = build_service(&fresh::SERVICE.unpack(folder.path())?).context(
            "cannot build the drills' service here. Run the first drill where `cordon cc` works, or \
             `cordon enrol` a built copy of services/fresh",
        )?;
        // Nothing is carried over, so that retiring the service makes its bugs new again.
        enrol_module(session, built)?;
    }
    Ok(session
        .chain()
        .services()
        .get(fresh::NAME)
        .context("the drill's service was retired; try again")?
        .active)
}

impl fmt::Display for Drill {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { entry, confirm_ms, immunity_ms, installed, unreachable, missing, names } = self;
        writeln!(f, "entry {entry}: confirmed within {confirm_ms} ms")?;
        writeln!(
            f,
            "on {installed} hosts within {immunity_ms} ms; {unreachable} were unreachable"
        )?;
        if missing.is_empty() { Ok(()) } else { writeln!(f, "not on: {}", names.abridged(missing)) }
    }
}
