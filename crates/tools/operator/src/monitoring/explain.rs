//! `cordon explain`: says why an entry is in the log, or why a request or an attack is stopped. It
//! replays the evidence on this machine, and never shows a captured input.

use std::collections::BTreeSet;
use std::fmt;

use anyhow::{Context, Result};
use cordon_ledger::{HostId, LogIndex, Signature};
use cordon_sandbox::Fault;
use serde::Serialize;

use crate::client::evidence::{fetch_candidates, load_program};
use crate::client::lookup::{FoundSignature, find_signature};
use crate::client::names::HostNames;
use crate::client::session::Session;
use crate::client::unordered::{Unordered, list_unordered, unordered_candidates};
use crate::monitoring::attacks::{Attack, AttackId};
use crate::monitoring::log::{EntryRow, entry_row};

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
    let (entries, unordered) = match find_signature(session, name)? {
        FoundSignature::Entry(index) => (vec![explained_entry(session, index)?], Vec::new()),
        FoundSignature::Unordered(found) => {
            (Vec::new(), vec![explained_unordered(session, found)?])
        }
    };
    Ok(Explanation { verdict: None, entries, unordered, uncertified: Vec::new() })
}

fn explained_unordered(session: &mut Session, row: Unordered) -> Result<Explained<Unordered>> {
    let (signature, mut faults, mut reporters) = (row.signature, Vec::new(), Vec::new());
    if let Some(candidate) =
        unordered_candidates(session, std::slice::from_ref(&row))?.remove(&signature)
    {
        faults =
            load_program(session, signature.build)?.explain(&candidate.input).unwrap_or_default();
        faults.retain(|fault| fault.bug == signature.bug);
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
    let is_in_force = |bug: &_| rulings.get(bug).is_some_and(|it| !it.is_revoked);
    let mut outcome = program.screen(request)?;
    let known = || Vec::from_iter(rulings.keys().copied());
    outcome.match_signatures(known, |bug| is_in_force(&bug));
    let mut faults = program.explain(outcome.evidence(request).as_deref().unwrap_or(request))?;
    for (bug, signature) in outcome.covered() {
        faults.iter_mut().filter(|it| it.bug == bug).for_each(|it| it.bug = signature);
    }
    let mut entries = Vec::new();
    let names: BTreeSet<_> = outcome.names(|bug| entry(*bug).is_some()).collect();
    for index in names.iter().copied().filter_map(entry) {
        // Show where this request trips the bug, which may differ from where the captured input
        // did.
        let faults = faults.extract_if(.., |fault| entry(fault.bug) == Some(index)).collect();
        entries.push(Explained { faults, ..explained_entry(session, index)? });
    }
    let mut unordered = Vec::new();
    for row in list_unordered(session) {
        let Signature { build, bug } = row.signature;
        if services.sharing(service.active).any(|it| it.0 == build) && names.contains(&bug) {
            let faults = faults.extract_if(.., |fault| fault.bug == bug).collect();
            unordered.push(Explained { faults, ..explained_unordered(session, row)? });
        }
    }
    let enforces = rulings.keys().any(is_in_force) && !service.observe_only;
    let suspects = match enforces && outcome.has_faults() {
        true => program.suspects(request, &known())?,
        false => Some(Vec::new()),
    };
    let unchecked = enforces
        && (outcome.is_unfinished()
            || outcome.depends_on_guess
            || outcome.possible_bugs().any(is_in_force)
            || suspects.iter().flatten().any(is_in_force)
            || outcome.unreported_read(|bug| entry(*bug).is_some()).is_some());
    let blocks = entries.iter().any(|entry| entry.row.state == Some("in_force"))
        || (!unordered.is_empty() && !service.observe_only)
        || (unchecked && program.blocks_unchecked());
    let holds = outcome.reportable.iter().any(|bug| entry(*bug).is_none()) && enforces;
    let verdict = Some(match (blocks, holds) {
        (true, _) => "block",
        (false, true) => "hold",
        (false, false) if unchecked || suspects.is_none() => "unchecked",
        (false, false) => "allow",
    });
    Ok(Explanation { verdict, entries, unordered, uncertified: faults })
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
        fetch_candidates(session, [(signature, latest)], |candidate| {
            if !candidate.backs_the_log_after(&chain, outgoing.as_deref()) {
                return false;
            }
            faults = program.explain(&candidate.input).unwrap_or_default();
            faults.retain(|fault| fault.bug == signature.bug);
            let is_evidence = program.is_retired() || !faults.is_empty();
            reporters = candidate.reporters().filter(|_| is_evidence).collect();
            is_evidence
        });
    }
    let names = HostNames::of(session.history(), reporters.iter().chain(&row.signers));
    Ok(Explained { row, faults, reporters, names })
}

impl fmt::Display for Explanation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.verdict.map_or(Ok(()), |verdict| writeln!(f, "verdict: {verdict}"))?;
        for Explained { row, faults, reporters, names } in &self.entries {
            writeln!(f, "entry {}", row.to_string().trim())?;
            faults.iter().try_for_each(|fault| writeln!(f, "  fault      {fault}"))?;
            match (row.state, reporters.as_slice()) {
                (None, _) => {}
                (_, []) => writeln!(f, "  no host that answers has the evidence")?,
                _ => writeln!(f, "  reporters  {}", names.all(reporters))?,
            }
            writeln!(f, "  signers    {}", names.all(&row.signers))?;
        }
        for Explained { row, faults, reporters, names } in &self.unordered {
            writeln!(f, "confirmed  {row}")?;
            faults.iter().try_for_each(|fault| writeln!(f, "  fault      {fault}"))?;
            writeln!(f, "  reporters  {}", names.all(reporters))?;
            writeln!(f, "  signers    {}", names.all(&row.signers))?;
        }
        self.uncertified.iter().try_for_each(|fault| {
            writeln!(f, "{}: {fault}", if fault.tolerated { "tolerated" } else { "no signature" })
        })
    }
}
