//! `cordon explain`: says why an entry is in the log, or why a request or an attack is stopped. It
//! replays the evidence on this machine, and never shows a captured input.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use cordon_ledger::{HostId, LogIndex};
use cordon_sandbox::{BugId, Fault, Program};
use serde::Serialize;

use crate::client::evidence::{fetch_candidates, load_program};
use crate::client::lookup::{FoundSignature, not_found, try_find_signature};
use crate::client::names::HostNames;
use crate::client::session::Session;
use crate::client::unordered::{Unordered, list_unordered, unordered_candidates};
use crate::monitoring::attacks::{Attack, AttackId};
use crate::monitoring::decided::Decided;
use crate::monitoring::log::{EntryRow, entry_row};
use crate::monitoring::unreproduced::Unsigned;

#[derive(Default, Serialize)]
pub(crate) struct Explanation {
    /// For a request, what a current host with no override does. `hold` means that the host would
    /// report the request, and wait for the outcome, and `unchecked` that it cannot vouch for it.
    #[serde(skip_serializing_if = "Option::is_none")]
    verdict: Option<&'static str>,
    entries: Vec<Explained<EntryRow>>,
    unordered: Vec<Explained<Unordered>>,
    /// The request's faults that the log has no signature for.
    uncertified: Vec<Fault>,
    /// For a bug with no signature, what hosts say that they have seen of it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unsigned: Vec<Unsigned>,
}

/// An entry or an unordered signature, with what its evidence shows.
#[derive(Serialize)]
struct Explained<Subject> {
    #[serde(flatten)]
    row: Subject,
    faults: Vec<Fault>,
    reporters: Vec<HostId>,
    /// The names of the reporters and the signers.
    names: HostNames,
}

/// A host's record of an attack, and the entry for its bug if the log has one.
#[derive(Serialize, derive_more::Display)]
#[display("{attack}{why}")]
pub(crate) struct ExplainedAttack {
    attack: Attack,
    #[serde(flatten)]
    why: Explanation,
}

pub(crate) fn explain_attack(session: &mut Session, id: AttackId) -> Result<ExplainedAttack> {
    let attack = Attack::find(session, id)?;
    let entries = Vec::from_iter(attack.entry.map(|it| explained_entry(session, it)).transpose()?);
    Ok(ExplainedAttack { attack, why: Explanation { entries, ..Explanation::default() } })
}

pub(crate) fn explain_entry(session: &mut Session, name: &str) -> Result<Explanation> {
    let Some(found) = try_find_signature(session, name)? else {
        let unsigned = Unsigned::find(session, name);
        ensure!(
            !unsigned.is_empty(),
            "{}, and no host has counted it since its agent started",
            not_found(name)
        );
        return Ok(Explanation { unsigned, ..Explanation::default() });
    };
    let (entries, unordered) = match found {
        FoundSignature::Entry(index) => (vec![explained_entry(session, index)?], Vec::new()),
        FoundSignature::Unordered(found) => {
            (Vec::new(), vec![explained_unordered(session, found)?])
        }
    };
    Ok(Explanation { entries, unordered, ..Explanation::default() })
}

fn explained_unordered(session: &mut Session, row: Unordered) -> Result<Explained<Unordered>> {
    let (signature, mut faults, mut reporters) = (row.signature, Vec::new(), Vec::new());
    if let Some(candidate) =
        unordered_candidates(session, std::slice::from_ref(&row))?.remove(&signature)
    {
        faults =
            faults_of(&load_program(session, signature.build)?, &candidate.input, signature.bug)?;
        reporters = candidate.reporters().collect();
    }
    let names = HostNames::of(session.history(), reporters.iter().chain(&row.signers));
    Ok(Explained { row, faults, reporters, names })
}

pub(crate) fn explain_request(
    session: &mut Session,
    service: &str,
    request: &[u8],
) -> Result<Explanation> {
    let service = *session.chain().services().get(service).with_context(|| {
        format!("no service named `{service}` is enrolled; `cordon status` lists those that are")
    })?;
    let program = load_program(session, service.active)?;
    let services = session.chain().shared_services();
    let rulings = services.rulings(service.active);
    let entry = |bug| rulings.get(&bug).map(|it| it.entry);
    let is_shared =
        |it: &Unordered| services.sharing(service.active).any(|own| own.0 == it.signature.build);
    let confirmed = Vec::from_iter(list_unordered(session).into_iter().filter(is_shared));
    let decided = Arc::new(Decided::new(
        &services,
        service.active,
        confirmed.iter().map(|it| it.signature.bug),
    ));
    let (known, is_in_force) = (|| decided.bugs(), |bug: &_| decided.blocks(*bug));
    decided.arm(&program);
    let mut outcome = program.screen(request)?;
    outcome.match_signatures(known, |bug| is_in_force(&bug));
    let evidence = outcome.evidence(request).unwrap_or_else(|| request.into());
    let mut faults = program.explain(&evidence)?;
    for (bug, signature) in outcome.covered() {
        faults.iter_mut().filter(|it| it.bug == bug).for_each(|it| it.bug = signature);
    }
    let mut entries = Vec::new();
    let names: BTreeSet<_> = outcome.names(|bug| decided.has(*bug)).collect();
    // An access that lands in another object is a fault only for a signature that names its site.
    for &bug in names.iter().filter(|&&it| decided.has(it)) {
        let is_listed = faults.iter().any(|it| it.bug == bug);
        faults.extend((!is_listed).then(|| program.fault(&evidence, bug)).flatten());
    }
    for index in names.iter().copied().filter_map(entry) {
        // Show where this request trips the bug, which may differ from where the captured input
        // did.
        let faults = faults.extract_if(.., |fault| entry(fault.bug) == Some(index)).collect();
        let faults = with_first_stack(&program, &evidence, faults);
        entries.push(Explained { faults, ..explained_entry(session, index)? });
    }
    let mut unordered = Vec::new();
    for row in confirmed {
        let bug = row.signature.bug;
        if names.contains(&bug) {
            let faults = faults.extract_if(.., |fault| fault.bug == bug).collect();
            let faults = with_first_stack(&program, &evidence, faults);
            unordered.push(Explained { faults, ..explained_unordered(session, row)? });
        }
    }
    let enforces = known().iter().any(|it| rulings.get(it).is_none_or(|it| !it.is_revoked))
        && !service.observe_only;
    let suspects = match enforces && outcome.has_faults() {
        true => program.suspects(request, &known())?,
        false => Some(Vec::new()),
    };
    let unchecked = enforces
        && (outcome.is_unfinished()
            || outcome.depends_on_guess
            || outcome.possible_bugs().any(is_in_force)
            || suspects.iter().flatten().any(is_in_force)
            || outcome.unreported_read(|bug| decided.has(*bug)).is_some());
    let blocks = (names.iter().any(is_in_force) && !service.observe_only)
        || (unchecked && program.blocks_unchecked());
    let holds = outcome.reportable.iter().any(|bug| !decided.has(*bug)) && enforces;
    let verdict = Some(match (blocks, holds) {
        (true, _) => "block",
        (false, true) => "hold",
        (false, false) if unchecked || suspects.is_none() => "unchecked",
        (false, false) => "allow",
    });
    Ok(Explanation { verdict, entries, unordered, uncertified: faults, unsigned: Vec::new() })
}

fn explained_entry(session: &mut Session, index: LogIndex) -> Result<Explained<EntryRow>> {
    let last = session.chain().last().0;
    let row =
        entry_row(session, index).with_context(|| format!("give an entry from 1 to {last}"))?;
    let (mut faults, mut reporters) = (Vec::new(), Vec::new());
    if let Some(signature) = session.history().entry(index).and_then(|(_, entry)| entry.signature())
    {
        let (program, chain) = (load_program(session, signature.build)?, session.chain().clone());
        if program.is_retired() {
            eprintln!(
                "the evidence of entry {index} belongs to a retired engine, and is not replayed"
            );
        }
        // If the signature was revoked and confirmed again, hosts have only the later candidate.
        let latest = chain.services().ordered_at(signature).unwrap_or(index);
        let outgoing = session.history().outgoing_for(signature);
        let mut failure = None;
        fetch_candidates(session, [(signature, latest)], |candidate| {
            if !candidate.backs_the_log_after(&chain, outgoing.as_deref()) {
                return false;
            }
            faults = faults_of(&program, &candidate.input, signature.bug).unwrap_or_else(|error| {
                failure = Some(error);
                Vec::new()
            });
            let is_evidence = program.is_retired() || !faults.is_empty();
            reporters = candidate.reporters().filter(|_| is_evidence).collect();
            is_evidence
        });
        failure.filter(|_| reporters.is_empty()).map_or(Ok(()), Err)?;
    }
    let names = HostNames::of(session.history(), reporters.iter().chain(&row.signers));
    Ok(Explained { row, faults, reporters, names })
}

fn faults_of(program: &Program, evidence: &[u8], bug: BugId) -> Result<Vec<Fault>> {
    if program.is_retired() {
        return Ok(Vec::new());
    }
    let mut faults =
        program.explain(evidence).context("this machine could not replay the evidence")?;
    faults.retain(|fault| fault.bug == bug);
    // The bug may lie behind a write that is revoked.
    faults.extend(faults.is_empty().then(|| program.fault(evidence, bug)).flatten());
    Ok(with_first_stack(program, evidence, faults))
}

fn with_first_stack(program: &Program, evidence: &[u8], faults: Vec<Fault>) -> Vec<Fault> {
    let mut faults = faults.into_iter();
    faults.next().map(|it| program.with_stack(evidence, it)).into_iter().chain(faults).collect()
}

fn write_fault(f: &mut fmt::Formatter, fault: &Fault) -> fmt::Result {
    writeln!(f, "  fault      {fault}")?;
    if let Some(binary) = &fault.binary {
        let package = fault.package.as_ref().map(|it| format!(", from the package {it}"));
        writeln!(f, "  in         {binary}{}", package.unwrap_or_default())?;
    }
    let labels = std::iter::once("stack").chain(std::iter::repeat(""));
    labels.zip(&fault.stack).try_for_each(|(label, call)| writeln!(f, "  {label:10} {call}"))
}

impl fmt::Display for Explanation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.verdict.map_or(Ok(()), |verdict| writeln!(f, "verdict: {verdict}"))?;
        for Explained { row, faults, reporters, names } in &self.entries {
            writeln!(f, "entry {}", row.to_string().trim())?;
            faults.iter().try_for_each(|fault| write_fault(f, fault))?;
            match (row.state, reporters.as_slice()) {
                (None, _) => {}
                (_, []) => writeln!(f, "  no host that answers has the evidence")?,
                _ => writeln!(f, "  reporters  {}", names.all(reporters))?,
            }
            writeln!(f, "  signers    {}", names.all(&row.signers))?;
        }
        for Explained { row, faults, reporters, names } in &self.unordered {
            writeln!(f, "confirmed  {row}")?;
            faults.iter().try_for_each(|fault| write_fault(f, fault))?;
            writeln!(f, "  reporters  {}", names.all(reporters))?;
            writeln!(f, "  signers    {}", names.all(&row.signers))?;
        }
        self.unsigned.iter().try_for_each(|it| it.fmt(f))?;
        self.uncertified.iter().try_for_each(|fault| {
            writeln!(f, "{}: {fault}", if fault.tolerated { "tolerated" } else { "no signature" })
        })
    }
}
