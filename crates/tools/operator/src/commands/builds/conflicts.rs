//! Compares this fleet with an export, once an import has filled in all that was undecided here.
//!
//! Nothing in two logs says which of their decisions is the later. So an import replaces none, and gives the operator the
//! command that would.

use std::collections::BTreeSet;

use cordon_ledger::{BuildId, LogIndex, Observers, Signature};
use serde::Serialize;

use super::decisions::{Decision, Origin, observers_in};
use super::findings::Finding;
use super::observing::{last_word_on_new, observers_of_new, translate, whole_mode};
use super::standing::with_twins;
use crate::client::history::History;
use crate::client::session::Session;
use crate::commands::observers::{arguments, describe, is_partial};

/// Something that stands otherwise here than in the export.
#[derive(Serialize)]
pub(crate) struct Conflict {
    pub what: String,
    /// The commands that make this fleet agree with the export.
    pub commands: Vec<String>,
}

/// Writes the commands for one service's conflicts.
pub(crate) struct Conflicts<'a> {
    service: &'a str,
    /// The arguments of this import.
    import: &'a str,
    /// What every command needs to reach this fleet.
    options: &'a str,
    /// Each set has entries of both logs that stand for one bug.
    ties: Vec<BTreeSet<(Origin, LogIndex)>>,
    /// A conflict about a bug comes with the export's entry.
    found: Vec<(Option<LogIndex>, Conflict)>,
}

impl<'a> Conflicts<'a> {
    pub fn new(service: &'a str, import: &'a str, options: &'a str) -> Self {
        Self { service, import, options, ties: Vec::new(), found: Vec::new() }
    }

    /// One command covers all the entries of a bug, and a second would be refused. So each bug has only its first conflict.
    pub fn finish(mut self) -> Vec<Conflict> {
        let mut listed = BTreeSet::new();
        self.found.retain(|(entry, _)| {
            let is_first = entry.is_none_or(|it| listed.insert((Origin::Export, it)));
            while let Some(at) = self.ties.iter().position(|it| !it.is_disjoint(&listed)) {
                listed.append(&mut self.ties.swap_remove(at));
            }
            is_first
        });
        self.found.into_iter().map(|it| it.1).collect()
    }

    fn push(&mut self, entry: Option<LogIndex>, what: String, commands: &[String]) {
        let commands = commands.iter().map(|it| format!("cordon {it}{}", self.options)).collect();
        self.found.push((entry, Conflict { what: format!("{}: {what}", self.service), commands }));
    }

    fn observe(&self, log: &History, which: &str, observers: &Observers) -> String {
        let switch = if observers.is_nobody() { "off" } else { "on" };
        format!("observe {} {switch}{which}{}", self.service, arguments(log, observers))
    }

    /// Compares what was said of the whole service, and of its new signatures.
    pub fn add_service(&mut self, session: &Session, theirs: &History) {
        let (log, name) = (session.history(), self.service);
        let is_observed = log.chain.services().get(name).is_some_and(|it| it.observe_only);
        if let Some(only) = whole_mode(theirs, name).filter(|&it| it != is_observed) {
            let mode = |only| if only { "only observed" } else { "enforced" };
            let what =
                format!("it is {} here, and {} in the export", mode(is_observed), mode(only));
            let observers = if only { Observers::everyone() } else { Observers::default() };
            self.push(None, what, &[self.observe(log, "", &observers)]);
        }
        let here = observers_of_new(log, name);
        let wanted = last_word_on_new(theirs, name)
            .map(|it| translate(it.1, theirs.chain.fleet(), log.chain.fleet()));
        if let Some(wanted) = wanted.filter(|it| *it != here && !is_partial(it)) {
            let [here, there] = [&here, &wanted].map(|it| describe(session, it));
            let what = format!("new signatures are observed {here}, and in the export {there}");
            self.push(None, what, &[self.observe(log, " --new", &wanted)]);
        }
    }

    /// Compares the bugs of `build`. The weightiest of the `decisions` about each comes first, and counts.
    pub(super) fn add_bugs(
        &mut self,
        session: &Session,
        build: BuildId,
        decisions: &[(Decision, Finding)],
    ) {
        let (services, mut compared) = (session.chain().services(), BTreeSet::new());
        let exported = decisions.iter().filter(|it| it.0.origin == Origin::Export);
        for (decision, finding) in exported.filter(|it| it.0.is_pending) {
            let found = finding.names.iter().filter(|it| it.1.is_same).map(|it| *it.0);
            // The export may have no evidence that trips a bug which this log knows by the same name.
            let own = Signature { build, bug: decision.ruling.signature.bug };
            let own = (finding.names.is_empty() && services.knows(own)).then_some(own);
            for here in found.map(|bug| Signature { build, bug }).chain(own) {
                let twins = services.standing(here).map(|it| with_twins(session, it.entry));
                let twins = twins.into_iter().flatten().map(|it| (Origin::Shared, it));
                self.ties.push(twins.chain([(Origin::Export, decision.ruling.entry)]).collect());
                if compared.insert(services.first_name(here)) {
                    self.add_bug(session, decision, here, own.is_none());
                }
            }
        }
    }

    /// `has_evidence` says whether the export's exploit works on this build, and so could be signed again.
    fn add_bug(
        &mut self,
        session: &Session,
        theirs: &Decision,
        bug: Signature,
        has_evidence: bool,
    ) {
        let (log, entry) = (session.history(), theirs.ruling.entry);
        let ours = log.chain.services().standing(bug);
        let there = (!theirs.is_undone).then_some(theirs.ruling.is_revoked);
        let take = format!("import {} --take {entry}", self.import);
        let standing = |is_revoked| match is_revoked {
            None => "allowed".to_owned(),
            Some(false) => "in force".to_owned(),
            Some(true) => "revoked".to_owned(),
        };
        let mut both = [ours.map(|it| it.is_revoked), there].map(standing);
        if ours.is_none() && theirs.is_withheld {
            both[0] = "left out, for the conflict about new signatures,".into();
        }
        let commands = match (ours.map(|it| (it.entry, it.is_revoked)), there) {
            (None, Some(_)) if has_evidence => vec![take],
            (Some((at, true)), Some(false)) if has_evidence => vec![format!("allow {at}"), take],
            (Some((at, true)), None) => vec![format!("allow {at}")],
            (Some((at, false)), None) => vec![format!("revoke {at}"), format!("allow {at}")],
            (Some((at, false)), Some(true)) => vec![format!("revoke {at}")],
            (Some((at, false)), Some(false)) => {
                let (services, Some(wanted)) = (log.chain.services(), &theirs.observation) else {
                    return;
                };
                let (here, is_named) =
                    (observers_in(services, bug), services.named_observers(bug).is_some());
                let is_new = wanted.follows_new && !wanted.observers.is_nobody() && has_evidence;
                let follows_here = !is_named && !here.is_nobody();
                // The conflict about new signatures covers one that follows them in both logs.
                if is_partial(&wanted.observers)
                    || (is_new && follows_here && theirs.is_withheld)
                    || (wanted.observers == here && !(is_new && is_named))
                {
                    return;
                }
                both = [&here, &wanted.observers]
                    .map(|it| format!("observed {}", describe(session, it)));
                if is_new {
                    // Only a signature that is signed afresh is enforced by a later `observe off --new`.
                    both[1] += ", as a new one";
                    vec![format!("revoke {at}"), format!("allow {at}"), take]
                } else {
                    vec![self.observe(log, &format!(" --entry {at}"), &wanted.observers)]
                }
            }
            _ => return,
        };
        let ([here, there], name) = (both, bug.short_name());
        let what = format!("bug {name} is {here} here, and the export's entry {entry} is {there}");
        self.push(Some(entry), what, &commands);
    }
}
