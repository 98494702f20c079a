//! `cordon audit`: verifies every certificate, report and replay again, starting from the roster.
//!
//! An audit does not trust the committee. Even if every member lies, a signature passes only with
//! f+1 valid reports and an input that trips its bug when it is replayed here.

pub mod export;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;
use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use cordon_ledger::{
    BackedCandidate, Block, BuildId, Candidate, Chain, Entry, LogIndex, Roster, Signature,
};
use cordon_sandbox::{Error, Program};
use serde::Serialize;

use crate::audit::export::Export;
use crate::client::catch_up::Reached;
use crate::client::copies::{Copies, fetch_copies};
use crate::client::evidence::{fetch_candidates, load_program, may_prove, read_module};
use crate::client::history::History;
use crate::client::session::Session;
use crate::client::unordered::{Unordered, list_unordered, unordered_candidates};
use crate::limits;

/// The result of an audit.
#[derive(Debug, Serialize)]
pub struct Audit {
    pub ok: bool,
    pub fleet: String,
    pub height: LogIndex,
    pub head: String,
    pub certificates: u64,
    pub signatures: usize,
    /// How many signatures are confirmed and not in the log yet. An export has none.
    pub unordered: usize,
    /// How many of the signatures are of builds for the retired engine, and so were not replayed.
    pub retired_engine: usize,
    /// Empty if all is well.
    pub problems: Vec<String>,
}

/// An audit in progress. [`Auditor::new`] verifies the log, and [`Auditor::accept`] the evidence.
struct Auditor {
    history: History,
    /// The signatures that still lack evidence. Each has its entries, with the chain whose
    /// committee and host keys were current at that entry. A signature has several entries only if
    /// it was revoked and confirmed again, and then hosts keep only its newest candidate.
    unproved: BTreeMap<Signature, Vec<(LogIndex, Rc<Chain>)>>,
    /// Why this machine could not replay some evidence that has its reports.
    unreplayed: BTreeMap<Signature, String>,
    signatures: Vec<Signature>,
    programs: BTreeMap<BuildId, Program>,
    problems: Vec<String>,
}

impl Auditor {
    /// `checked_before` skips the certificates' seals, which the caller has then just verified.
    fn new(roster: Roster, blocks: &[Block], checked_before: bool) -> Self {
        let mut history = History::new(roster);
        let (mut unproved, mut problems) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let mut then = Rc::new(history.chain.clone());
        let membership = |chain: &Chain| (chain.committee().epoch(), chain.fleet().changes());
        let outcome = history.add(blocks, checked_before, |chain, block| {
            for (index, _, entry) in block.batch.hashed(chain.last()) {
                if let Err(why) = chain.admits(entry) {
                    problems.push(format!("entry {index} should not have been certified: {why}"));
                } else if let Entry::Join(join) = entry {
                    if !chain.verify(&join.claims(chain.fleet().id())) {
                        problems.push(format!(
                            "entry {index}: the token's holder did not ask for this join"
                        ));
                    }
                } else if let Entry::Signature(signature) = entry {
                    if membership(&then) != membership(chain) {
                        then = Rc::new(chain.clone());
                    }
                    unproved.entry(*signature).or_default().push((index, then.clone()));
                }
            }
        });
        if let Err(why) = outcome {
            problems.push(format!("a certificate after entry {}: {why}", history.chain.last().0));
        }
        let signatures =
            unproved.iter().flat_map(|(&it, entries)| vec![it; entries.len()]).collect();
        Self {
            history,
            unproved,
            unreplayed: BTreeMap::new(),
            signatures,
            programs: BTreeMap::new(),
            problems,
        }
    }

    fn builds(&self) -> BTreeSet<BuildId> {
        self.unproved.keys().map(|signature| signature.build).collect()
    }

    /// Returns whether `candidate` proves a signature that lacked evidence. It makes the two checks
    /// that each signer had to make: f+1 reports, and a replay that trips the bug.
    fn accept(&mut self, candidate: &Candidate) -> bool {
        let mut proves = || {
            let mut entries = self.unproved.get(&candidate.signature)?.iter();
            // Evidence that a later detection has restored may have reporters that joined since.
            let is_backed = self.history.is_backed_by(candidate)
                || entries
                    .any(|(_, then)| BackedCandidate::verify(candidate.clone(), then).is_ok());
            let Signature { build, bug } = candidate.signature;
            match self.programs.get(&build).filter(|_| is_backed)?.backs(&candidate.input, bug) {
                Ok(trips) => Some(trips),
                // On a build of the retired engine, only the reports can be checked.
                Err(Error::Retired) => Some(true),
                Err(Error::TooLarge { .. }) => None,
                Err(why) => {
                    self.unreplayed.insert(candidate.signature, why.to_string());
                    None
                }
            }
        };
        proves() == Some(true) && self.unproved.remove(&candidate.signature).is_some()
    }

    /// Fetches the members' inputs for an export, which is incomplete without f+1 for each signature.
    fn members_copies(
        &mut self,
        session: &mut Session,
        signatures: Vec<Signature>,
    ) -> BTreeMap<Signature, Copies> {
        let trips =
            |it: Signature, input: &[u8]| may_prove(&self.programs[&it.build], input, it.bug);
        let copies = fetch_copies(session, signatures, trips);
        let needed = session.chain().committee().weak_quorum();
        for (signature, _) in copies.iter().filter(|(_, copies)| copies.holders() < needed) {
            let bug = signature.short_name();
            self.problems.push(format!("bug {bug}: fewer than f+1 members sent its evidence"));
        }
        copies
    }

    fn finish(mut self) -> Audit {
        let unproved = self
            .unproved
            .iter()
            .flat_map(|(it, entries)| entries.iter().map(move |entry| (entry.0, it)));
        for (index, signature) in BTreeMap::from_iter(unproved) {
            self.problems.push(match self.unreplayed.get(signature) {
                Some(why) => format!("entry {index}: its evidence has f+1 reports, but this machine could not replay it: {why}"),
                None => format!("entry {index}: found no evidence that has f+1 reports and trips the bug"),
            });
        }
        let chain = &self.history.chain;
        let programs = self.signatures.iter().filter_map(|it| self.programs.get(&it.build));
        Audit {
            ok: self.problems.is_empty(),
            fleet: chain.fleet().id().to_string(),
            height: chain.last().0,
            head: chain.last().1.to_string(),
            certificates: chain.height().0,
            signatures: self.signatures.len(),
            retired_engine: programs.filter(|it| it.is_retired()).count(),
            unordered: 0,
            problems: self.problems,
        }
    }
}

/// Audits the log that the fleet has now. With `export`, also saves the log and its evidence there.
pub fn audit(config: &Path, export: Option<&Path>) -> Result<Audit> {
    let mut session = Session::open(config)?;
    let roster = session.chain().fleet().roster().clone();
    let remembered = session.forget_log();
    session.catch_up_or_fail(limits::READ_TIMEOUT)?;
    let blocks = session.history().bare_blocks();
    let mut auditor = Auditor::new(roster.clone(), &blocks, true);
    auditor.problems.extend(session.ensure_current().err().map(|error| error.to_string()));
    let kept = |(then, now): (&cordon_ledger::Installed, &Block)| then.block.batch == now.batch;
    if blocks.len() < remembered.blocks.len() || !remembered.blocks.iter().zip(&blocks).all(kept) {
        auditor.problems.push("the log has lost or changed entries that were seen here".into());
    } else {
        session.keeps_cache = false;
        session.save_cache();
    }
    let unordered = list_unordered(&session);
    let proved = unordered_candidates(&mut session, &unordered)?;
    if proved.len() < unordered.len() {
        session.catch_up();
    }
    // A signature that has entered the log meanwhile is left to the next audit.
    let is_unproved = |it: &&Unordered| {
        !proved.contains_key(&it.signature) && session.chain().is_open(it.signature)
    };
    auditor.problems.extend(unordered.iter().filter(is_unproved).map(|it| {
        format!("bug {} is confirmed, but found no evidence with f+1 reports that trips it", it.bug)
    }));
    let (mut modules, mut candidates) = (BTreeMap::new(), Vec::new());
    for build in auditor.builds() {
        auditor.programs.insert(build, load_program(&mut session, build)?);
        if export.is_some() {
            modules.insert(build, read_module(&mut session, build)?.into());
        }
    }
    let newest =
        |(&signature, entries): (_, &Vec<(LogIndex, _)>)| Some((signature, entries.last()?.0));
    let wanted: Vec<_> = auditor.unproved.iter().filter_map(newest).collect();
    fetch_candidates(&mut session, wanted, |candidate| {
        let accepted = auditor.accept(&candidate);
        candidates.extend((accepted && export.is_some()).then_some(candidate));
        accepted
    });
    let is_cut_off = !auditor.unproved.is_empty() && session.catch_up() == Reached::Nobody;
    ensure!(!is_cut_off, "the hosts stopped answering before the audit was done; run it again");
    let proved = candidates.iter().map(|candidate| candidate.signature).collect();
    let copies = auditor.members_copies(&mut session, proved);
    let mut audit = Audit { unordered: unordered.len(), ..auditor.finish() };
    if let Some(path) = export {
        let export =
            Export { roster: roster.to_bytes().into(), blocks, modules, candidates, copies };
        audit.problems.extend(export.save_without_loss(path, audit.ok)?);
        audit.ok = audit.problems.is_empty();
    }
    Ok(audit)
}

/// Audits a saved export, with no fleet and no key. The export brings its own roster, so the user
/// must check that [`Audit::fleet`] is the fleet that they meant.
pub(crate) fn audit_export(export: Export) -> Result<Audit> {
    let mut auditor = Auditor::new(export.roster()?, &export.blocks, false);
    let folder = tempfile::tempdir().context("cannot make a temporary folder")?;
    for build in auditor.builds() {
        if export.modules.contains_key(&build) {
            let program = export.program(&auditor.history.chain, build, folder.path())?;
            auditor.programs.insert(build, program);
        }
    }
    for candidate in &export.candidates {
        auditor.accept(candidate);
    }
    Ok(auditor.finish())
}

impl fmt::Display for Audit {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { fleet, height, head, certificates, signatures, .. } = self;
        writeln!(f, "fleet {fleet}\nhead  {head}")?;
        writeln!(f, "{height} entries, {certificates} certificates, {signatures} signatures")?;
        if self.unordered > 0 {
            writeln!(f, "{} more are confirmed, and not in the log yet", self.unordered)?;
        }
        if self.retired_engine > 0 {
            writeln!(
                f,
                "the evidence of {} belongs to a retired engine: its seals and reports are checked, and it is not replayed",
                self.retired_engine
            )?;
        }
        self.problems.iter().try_for_each(|problem| writeln!(f, "problem: {problem}"))?;
        writeln!(f, "{}", if self.ok { "The log and its evidence verify." } else { "FAILED" })
    }
}

#[cfg(test)]
mod tests;
