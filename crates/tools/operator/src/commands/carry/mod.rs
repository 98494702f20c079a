//! Carries signatures and revocations over to a WebAssembly build: for an upgrade, a rollback and an import alike.
//!
//! A signature holds only for the build that it was proved on. So every known exploit is replayed on
//! the build (`successors`), and the latest decision about each bug wins (`plan`). This file makes the
//! log agree with that plan, checks that it does, and only then activates the build.
//!
//! A signature whose exploits no longer work is not lifted: it stays *watched* on its own build
//! ([`cordon_ledger::Services::watched`]). One that is in doubt stops the upgrade, until the operator names it.

mod plan;
mod successors;
mod variants;

use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use cordon_ledger::{
    BuildId, Command, Module, SUCCESSORS_MAX, Service, Signature, SignatureState, Successor,
};

use crate::audit::export::OpenExport;
use crate::client::evidence::module_file;
use crate::client::session::Session;
use crate::commands::exploits::{Exploits, submit};
use crate::commands::report::{Consent, Report};
use crate::commands::submit::{submit_command, submit_with_module};
use crate::{file, limits};
use plan::{Findings, Plan, State, plan};
use variants::find_variants;

/// Returns once the service's active build has `module`, and all that its earlier builds and `export`
/// have decided. The module must be active or staged. If this is interrupted, running it again
/// carries on where it stopped. `command` is what the operator has run, for an error to quote.
pub(crate) fn carry_over(
    session: &mut Session,
    module: &Module,
    export: Option<&OpenExport>,
    (consent, command): (&Consent, &str),
) -> Result<Report> {
    let Service { active, staged, .. } = service(session, module)?;
    if has_module(session, active, module) {
        let plan = plan(session, active, export, consent.force, &mut Findings::default())?;
        if plan.wanted.values().all(|(state, _)| *state != State::Revoked) {
            apply(session, active, &plan)?;
            ensure!(service(session, module)?.active == active, OVERTAKEN);
            return Ok(plan.report);
        }
        // Only a signature that is in the log can be revoked. On the active build it would block
        // legitimate requests meanwhile, so the same module is staged again.
        if !staged.is_some_and(|staged| has_module(session, staged, module)) {
            let bytes = file::read(&module_file(session, active)?)?;
            submit_with_module(session, Command::Enrol(module.clone()), bytes.into())?;
        }
    }
    let staged = service(session, module)?.staged.filter(|&it| has_module(session, it, module));
    let staged = staged.context(OVERTAKEN)?;
    // Activation is refused if a signature was ordered, revoked or allowed meanwhile.
    let changed_at = |it: &Session| it.chain().services().build(active).map(|old| old.changed_at);
    let (mut findings, mut deadline) = (Findings::default(), None);
    loop {
        let before = changed_at(session);
        let outcome = activate(session, staged, export, (consent, command), &mut findings);
        let deadline = *deadline.get_or_insert(Instant::now() + limits::UPGRADE_RETRY_TIMEOUT);
        if outcome.is_ok() || changed_at(session) == before || deadline < Instant::now() {
            return outcome;
        }
    }
}

const OVERTAKEN: &str =
    "another operator has changed this service's build meanwhile; see `cordon log`";

fn service(session: &Session, module: &Module) -> Result<Service> {
    session.chain().services().get(&module.name).copied().context(OVERTAKEN)
}

fn has_module(session: &Session, build: BuildId, module: &Module) -> bool {
    session.chain().services().build(build).is_some_and(|build| build.module == *module)
}

fn activate(
    session: &mut Session,
    build: BuildId,
    export: Option<&OpenExport>,
    (consent, command): (&Consent, &str),
    findings: &mut Findings,
) -> Result<Report> {
    session.poll_log();
    let carried_through = session.chain().last().0;
    let mut plan = plan(session, build, export, consent.force, findings)?;
    // Lying hosts can slow the search, so it is not made for a signature that the operator has named.
    findings.dropped.retain(|entry, _| !consent.lift.contains(entry));
    for (entry, host) in find_variants(session, build, &plan, &mut findings.dropped)? {
        plan.report.add_survivor(entry, host);
    }
    if let Some(objection) = plan.report.objection(consent, command) {
        bail!("the old build stays active, because of these entries:\n{objection}");
    }
    apply(session, build, &plan)?;
    let successors = send_ahead(session, build, &successors(session, build, &plan))?;
    submit_command(session, Command::Activate { build, carried_through, successors })?;
    Ok(plan.report)
}

/// Where each signature of `build` comes from, once the log has them all.
fn successors(session: &Session, build: BuildId, plan: &Plan) -> Vec<Successor> {
    let successor = |&(bug, from)| {
        let entry = session.chain().services().ordered_at(Signature { build, bug })?;
        Some(Successor { entry, from })
    };
    let mut successors = Vec::from_iter(plan.origins.iter().filter_map(successor));
    successors.sort();
    successors
}

/// The successors that earlier commands have given the staged `build`.
fn sent_ahead(session: &Session, build: BuildId) -> &[Successor] {
    session.chain().services().build(build).map_or(&[], |it| &it.successors)
}

/// Puts the start of `wanted` in the log until the rest fits an activation, and returns that rest.
/// This also replaces any successors of an earlier attempt that no longer hold.
fn send_ahead(
    session: &mut Session,
    build: BuildId,
    wanted: &[Successor],
) -> Result<Vec<Successor>> {
    loop {
        let sent = sent_ahead(session, build);
        let kept = sent.iter().zip(wanted).take_while(|(a, b)| a == b).count();
        let successors = Vec::from_iter(wanted[kept..].iter().copied().take(SUCCESSORS_MAX));
        if kept == sent.len() && kept + successors.len() == wanted.len() {
            return Ok(successors);
        }
        submit_command(session, Command::Successors { build, kept: kept as u64, successors })?;
    }
}

/// Repeats the upgrade's work on the staged `build`, for an operator who is asked to approve its
/// activation. Fails if a signature or a revocation has not been carried over.
pub(crate) fn check_activation(
    session: &mut Session,
    build: BuildId,
    claimed: &[Successor],
) -> Result<Report> {
    let plan = plan(session, build, None, false, &mut Findings::default())?;
    ensure!(
        is_met(session, build, &plan),
        "that build lacks signatures or revocations of the active one; run `cordon upgrade` again"
    );
    ensure!(
        [sent_ahead(session, build), claimed].concat() == successors(session, build, &plan),
        "that activation misstates where its signatures come from; run `cordon upgrade` again"
    );
    Ok(plan.report)
}

fn is_met(session: &Session, build: BuildId, plan: &Plan) -> bool {
    plan.wanted.iter().all(|(&bug, (state, _))| {
        matches!(
            (state, session.chain().signature_state(Signature { build, bug })),
            (State::InForce, SignatureState::Ordered(_))
                | (State::Revoked, SignatureState::Revoked)
                | (State::Allowed, SignatureState::Open)
        )
    })
}

/// Gives each bug of the plan its state, whichever state an earlier attempt has left it in.
fn apply(session: &mut Session, build: BuildId, plan: &Plan) -> Result<()> {
    let wanted = || plan.wanted.iter().map(|(&bug, it)| (Signature { build, bug }, it.0, &it.1));
    for (signature, state, _) in wanted() {
        if state == State::Allowed {
            revoke(session, signature)?;
        }
        if state != State::Revoked
            && session.chain().signature_state(signature) == SignatureState::Revoked
            && let Some(index) = session.chain().services().ordered_at(signature)
        {
            submit_command(session, Command::Allow(index))?;
        }
    }
    let needed = wanted().filter(|it| it.1 != State::Allowed && session.chain().is_open(it.0));
    let exploits = Exploits::from_iter(needed.map(|(it, _, input)| (it, input.clone())));
    if !exploits.is_empty() {
        submit(session, exploits)?;
    }
    wanted().filter(|it| it.1 == State::Revoked).try_for_each(|it| revoke(session, it.0))?;
    ensure!(
        is_met(session, build, plan),
        "the service or its signatures were changed meanwhile; see `cordon log`, and run this again"
    );
    Ok(())
}

fn revoke(session: &mut Session, signature: Signature) -> Result<()> {
    if let SignatureState::Ordered(index) = session.chain().signature_state(signature) {
        submit_command(session, Command::Revoke(index))?;
    }
    Ok(())
}
