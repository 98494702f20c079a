//! Works out which signatures a build should have, from the latest decision about each bug.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use bytes::Bytes;
use cordon_ledger::{BugId, Build, BuildId, Digest, LogIndex, Services, Signature};
use cordon_sandbox::Program;

use super::successors::{Comparison, Successors};
use super::variants::Dropped;
use crate::audit::export::OpenExport;
use crate::client::copies::{Copies, fetch_copies};
use crate::client::evidence::load_program;
use crate::client::originals::fetch_original;
use crate::client::session::Session;
use crate::commands::report::{Fate, Report};

/// What a log last said about a bug. Of two decisions that are equally late, the greater wins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum State {
    /// It was revoked and then allowed, so it has no signature and may get one.
    Allowed,
    Revoked,
    InForce,
}

struct Decision {
    /// Whether it comes from an export. Any decision of this fleet is later than those.
    imported: bool,
    signature: Signature,
    entry: LogIndex,
    state: State,
    /// Whether its build is the active one of its fleet.
    is_current: bool,
    successors: Successors,
}

impl Decision {
    fn key(&self) -> (bool, LogIndex, State) {
        (self.imported, self.entry, self.state)
    }

    /// Whether this fleet's guards block by its signature now.
    fn is_blocked_here(&self) -> bool {
        !self.imported && self.is_current && self.state == State::InForce
    }

    fn age(&self) -> (bool, BuildId) {
        (!self.imported, self.signature.build)
    }
}

pub(super) struct Plan {
    /// The state that each bug should have on the build, with an input that trips it there.
    pub wanted: BTreeMap<BugId, (State, Bytes)>,
    /// For each bug that should be in force or revoked, the entries that it is carried over from.
    pub origins: Vec<(BugId, LogIndex)>,
    pub report: Report,
}

/// The successors that earlier plans for one build found beyond doubt, by [`Decision::key`]. A new
/// signature voids an activation, so each further plan must take time only for what is new.
#[derive(Default)]
pub(super) struct Findings {
    successors: BTreeMap<(bool, LogIndex, State), Successors>,
    /// The service's revocations when those were found, since a finding can depend on them.
    revoked: Vec<LogIndex>,
    /// The active build's signatures that look fixed, and that no detector has been asked about.
    pub dropped: Dropped,
}

/// Plans for `target`, which is the active or the staged build. An active build keeps its own decisions.
pub(super) fn plan(
    session: &mut Session,
    target: BuildId,
    export: Option<&OpenExport>,
    force: bool,
    findings: &mut Findings,
) -> Result<Plan> {
    let (services, new) = (session.chain().shared_services(), load_program(session, target)?);
    let own = services.build(target).expect("its module was loaded");
    let mut decisions = all_decisions(&services, &own.module.name, false);
    decisions.retain(|it| it.signature.build != target);
    let revoked =
        decisions.iter().filter(|it| it.state == State::Revoked).map(|it| it.entry).collect();
    if findings.revoked != revoked {
        *findings = Findings { revoked, ..Findings::default() };
    }
    let weak_quorum = session.chain().committee().weak_quorum();
    let session = RefCell::new(session);
    replay(
        &mut decisions,
        &services,
        findings,
        (&new, weak_quorum, force),
        |build, signatures| {
            let session = &mut *session.borrow_mut();
            let old = load_program(session, build)?;
            let trips = |it: Signature, input: &[u8]| old.proves(input, it.bug).unwrap_or(false);
            Ok((fetch_copies(session, signatures, trips), old))
        },
        |evidence| fetch_original(&mut session.borrow_mut(), evidence),
    )?;
    if let Some(export) = export {
        let (services, weak_quorum) =
            (export.chain.services(), export.chain.committee().weak_quorum());
        let mut imported = all_decisions(services, &own.module.name, true);
        replay(
            &mut imported,
            services,
            findings,
            (&new, weak_quorum, force),
            |build, signatures| Ok((export.copies(signatures), export.program(build)?)),
            |_| None,
        )?;
        decisions.extend(imported);
    }
    Ok(resolve(&decisions, own, force))
}

fn states(build: &Build) -> impl Iterator<Item = (BugId, LogIndex, State)> {
    let Build { ordered, revoked, allowed, .. } = build;
    [(ordered, State::InForce), (revoked, State::Revoked), (allowed, State::Allowed)]
        .into_iter()
        .flat_map(|(bugs, state)| bugs.iter().map(move |(&bug, &entry)| (bug, entry, state)))
}

/// The decisions on every build, in the order of the builds. Earlier builds count, because a rollback
/// brings back the bugs that were fixed since.
fn all_decisions(services: &Services, name: &str, imported: bool) -> Vec<Decision> {
    let mut decisions = Vec::new();
    for (build, known) in services.history(name) {
        let is_current = services.get(name).is_some_and(|service| service.active == build);
        decisions.extend(states(known).map(|(bug, entry, state)| {
            let (signature, successors) = (Signature { build, bug }, Successors::default());
            Decision { imported, signature, entry, state, is_current, successors }
        }));
    }
    decisions
}

/// Finds each decision's successors on the `new` program. `evidence` gives one build's inputs and program,
/// and `original` gives the capture behind a trimmed input.
fn replay(
    decisions: &mut [Decision],
    services: &Services,
    findings: &mut Findings,
    (new, weak_quorum, force): (&Program, usize, bool),
    mut evidence: impl FnMut(BuildId, Vec<Signature>) -> Result<(BTreeMap<Signature, Copies>, Program)>,
    mut original: impl FnMut(&[u8]) -> Option<Bytes>,
) -> Result<()> {
    let mut unknown = Vec::new();
    for decision in decisions {
        match findings.successors.get(&decision.key()) {
            Some(found) => decision.successors = found.clone(),
            None => unknown.push(decision),
        }
    }
    for decisions in unknown.chunk_by_mut(|a, b| a.signature.build == b.signature.build) {
        let build = decisions[0].signature.build;
        let known = services.build(build).expect("it has decisions");
        let (copies, old) = match evidence(build, decisions.iter().map(|it| it.signature).collect())
        {
            Ok(found) => found,
            Err(error) => {
                eprintln!("warning: {error:#}");
                let doubt = Some("the module of its build cannot be loaded");
                decisions.iter_mut().for_each(|it| it.successors.doubt = doubt);
                continue;
            }
        };
        let comparison = Comparison { known, old: &old, new, weak_quorum, force };
        for decision in decisions {
            let key = decision.key();
            let Decision { signature, is_current, successors, .. } = decision;
            let copies = &copies[signature];
            *successors = comparison.successors(signature.bug, copies, &mut original)?;
            // An operator has already accepted such a doubt, in the upgrade that replaced the build.
            successors.doubt.take_if(|_| !*is_current);
            if copies.holders() < weak_quorum {
                successors.doubt = Some("fewer than f+1 members that answer have its evidence");
            }
            if successors.doubt.is_none() {
                if let (false, entry, State::InForce) = key
                    && *is_current
                    && successors.bugs.is_empty()
                {
                    let tried = copies.0.keys().map(|it| Digest::of_bytes(it)).collect();
                    findings.dropped.insert(entry, (*signature, tried));
                }
                findings.successors.insert(key, successors.clone());
            }
        }
    }
    Ok(())
}

/// Gives each name on the `own` build the latest decision that leads to it.
fn resolve(decisions: &[Decision], own: &Build, force: bool) -> Plan {
    let mut claims = BTreeMap::<BugId, Vec<&Decision>>::new();
    for decision in decisions {
        decision
            .successors
            .bugs
            .keys()
            .for_each(|&bug| claims.entry(bug).or_default().push(decision));
    }
    let kept = states(own).filter(|_| own.was_active).map(|(bug, _, state)| (bug, state));
    let (mut outcomes, mut wanted) = (BTreeMap::from_iter(kept), BTreeMap::new());
    claims.retain(|bug, _| !outcomes.contains_key(bug));
    // An earlier build's entry is reported only if it decides something.
    let (mut deciding, mut origins) = (BTreeSet::new(), Vec::new());
    for (bug, claims) in claims {
        let winner = claims.iter().max_by_key(|it| (it.age(), it.state)).expect("never empty");
        let is_rival = |it: &&Decision| {
            it.age() == winner.age() && it.state == State::Revoked && winner.state == State::InForce
        };
        if force || !winner.is_current || !claims.iter().any(is_rival) {
            deciding.insert((winner.imported, winner.entry));
            outcomes.insert(bug, winner.state);
            let carried = claims.iter().filter(|it| {
                !it.imported
                    && it.age() == winner.age()
                    && it.state == winner.state
                    && it.state != State::Allowed
            });
            origins.extend(carried.map(|it| (bug, it.entry)));
            wanted.insert(bug, (winner.state, winner.successors.bugs[&bug].clone()));
        }
    }
    let mut report = Report::new(&own.module);
    for it in decisions.iter().filter(|it| it.state != State::Allowed) {
        let Successors { bugs, doubt } = &it.successors;
        let states: Option<Vec<State>> =
            bugs.keys().map(|bug| outcomes.get(bug).copied()).collect();
        let fate = match (doubt, states) {
            (Some(why), _) if bugs.is_empty() && it.is_blocked_here() => Fate::Endangered(why),
            (Some(why), _) => Fate::Doubtful(why),
            _ if !it.is_current && !deciding.contains(&(it.imported, it.entry)) => continue,
            (_, None) => Fate::Doubtful(
                "a revoked bug and one in force now share a name; --force blocks both",
            ),
            _ if bugs.is_empty() && it.imported && it.state == State::InForce => {
                Fate::Doubtful("its exploit trips nothing on this fleet's build")
            }
            _ if bugs.is_empty() => Fate::Fixed,
            (_, Some(states)) if !states.contains(&it.state) => Fate::Overruled,
            _ if it.state == State::Revoked => Fate::StillRevoked,
            _ => Fate::Carried,
        };
        let renamed = bugs.keys().filter(|&&bug| bug != it.signature.bug);
        let names = renamed.map(|&bug| Signature { bug, ..it.signature }.short_name());
        report.add(it.imported, it.entry, fate, names.collect());
    }
    Plan { wanted, origins, report }
}
