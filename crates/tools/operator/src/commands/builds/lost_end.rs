//! Gives again what operators said in an end of this fleet's own log that was given up, and that an export still has.
//!
//! An import takes this log's word over an export's. But a word that both logs have is older than any that only the
//! export has, so those are first given again. Notes in the log tell them from what an operator has said since, so
//! several exports of one lost end can be imported in any order.

use std::collections::BTreeMap;

use anyhow::Result;
use cordon_ledger::{BugId, Command, Digest, LogIndex, MOVED_BUGS_MAX, Moved, Services, Signature};

use super::decisions::{foreign_number, observers_in};
use super::observing::translate;
use super::standing::{self, Standing};
use crate::audit::export::OpenExport;
use crate::client::evidence::{may_prove, read_module};
use crate::client::history::History;
use crate::client::session::Session;
use crate::commands::exploits;
use crate::commands::submit::{submit_command, submit_with_module};

/// What a command speaks of. A bug goes by its service and its first name.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Topic {
    Service(String),
    Revocation(String, BugId),
    Observation(String, BugId),
    /// This comes last, so that a signature that is handed in again does not count as new.
    NewSignatures(String),
}

impl Topic {
    fn service(&self) -> &str {
        match self {
            Self::Service(it) | Self::NewSignatures(it) => it,
            Self::Revocation(it, _) | Self::Observation(it, _) => it,
        }
    }
}

/// A command, with its entry.
type Word = (LogIndex, Command);

/// What an import records of a lost word. The log holds it as a link from any bug of the word's service.
#[derive(serde::Serialize)]
enum Note<'a> {
    /// The lost end had a later word on its topic.
    Replaced(&'a Word),
    /// It is given again after this many of this log's words on its topic.
    GivenAfter(&'a Word, usize),
}

impl Note<'_> {
    fn link(&self, from: BugId) -> Moved {
        Moved::link(from, foreign_number(Digest::of("cordon lost word", self)))
    }

    fn is_in(&self, services: &Services, topic: &Topic) -> bool {
        let bug = self.link(BugId::default()).to;
        let service = services.get(topic.service());
        service.is_some_and(|it| services.knows(Signature { build: it.active, bug }))
    }
}

/// Whether two words on one topic ask for the same.
fn agree(one: &Word, other: &Word) -> bool {
    let wishes = Standing::of(&one.1).zip(Standing::of(&other.1));
    wishes.map_or(one.1 == other.1, |(one, other)| one.0 == other.0)
}

/// The words on each topic, in order.
fn words(log: &History) -> BTreeMap<Topic, Vec<Word>> {
    let bug = |entry, topic: fn(String, BugId) -> Topic| {
        let signature = log.signature_at(entry)?;
        Some(topic(
            log.service_name(signature.build)?.into(),
            log.chain.services().first_name(signature),
        ))
    };
    let topic = |command: &Command| match command {
        Command::Observe { service, .. } => Some(Topic::Service(service.clone())),
        Command::ObserveNew { service, .. } => Some(Topic::NewSignatures(service.clone())),
        Command::Revoke(entry) | Command::Allow(entry) => bug(*entry, Topic::Revocation),
        Command::ObserveEntry { entry, .. } => bug(*entry, Topic::Observation),
        _ => None,
    };
    let mut words = BTreeMap::<_, Vec<_>>::new();
    for (at, command) in log.commands() {
        if let Some(topic) = topic(command) {
            words.entry(topic).or_default().push((at, command.clone()));
        }
    }
    words
}

/// Returns the export's entries that could not be given again. It does nothing for another fleet's export.
/// If this is interrupted, running it again carries on where it stopped.
pub(crate) fn give_again(session: &mut Session, export: &OpenExport) -> Result<Vec<LogIndex>> {
    let mut missed = Vec::new();
    let (log, theirs) = (session.history(), &export.history);
    if log.chain.fleet().id() != theirs.chain.fleet().id() {
        return Ok(missed);
    }
    let shared =
        log.blocks.iter().zip(&theirs.blocks).take_while(|it| it.0.block.batch == it.1.block.batch);
    let Some(first_lost) = theirs.blocks.get(shared.count()) else { return Ok(missed) };
    let (last_shared, ours, theirs) = (first_lost.previous.0, words(log), words(theirs));
    let now = log.chain.shared_services();
    let (mut notes, mut due) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for (topic, lost) in &theirs {
        let lost = &lost[lost.partition_point(|it| it.0 <= last_shared)..];
        let Some((last, earlier)) = lost.split_last() else { continue };
        if Note::Replaced(last).is_in(&now, topic) {
            continue;
        }
        let own = ours.get(topic).map_or(&[][..], Vec::as_slice);
        let is_older = own.last().is_none_or(|word| {
            let repeats =
                |it| agree(word, it) && Note::GivenAfter(it, own.len() - 1).is_in(&now, topic);
            word.0 <= last_shared || earlier.iter().any(repeats)
        });
        if is_older {
            let is_news = own.last().is_none_or(|it| !agree(it, last));
            let given = is_news.then_some(Note::GivenAfter(last, own.len()));
            let all = earlier.iter().map(Note::Replaced).chain(given);
            notes
                .entry(topic.service())
                .or_default()
                .extend(all.filter(|it| !it.is_in(&now, topic)));
        }
        // The rest of the import carries a topic of which this log has no word.
        let is_due = own.last().is_some_and(|word| match (&word.1, &last.1) {
            // An `allow` that was given again may still lack the signature that followed it.
            (Command::Allow(_), Command::Allow(_)) => true,
            (Command::Observe { .. } | Command::ObserveNew { .. }, _) => {
                is_older && !holds(&now, &last.1)
            }
            _ => is_older,
        });
        due.extend(is_due.then(|| last.1.clone()));
    }
    // The notes come first, since a word that needs an approval ends this run.
    for (service, notes) in notes {
        record(session, service, &notes)?;
    }
    for lost in due {
        give(session, export, lost, &mut missed)?;
    }
    Ok(missed)
}

/// Whether this is a word about a whole service that would change nothing.
fn holds(now: &Services, command: &Command) -> bool {
    match command {
        Command::Observe { service, only } => {
            now.get(service).is_some_and(|it| it.observe_only == *only)
        }
        Command::ObserveNew { service, observers } => {
            let new = now.get(service).and_then(|it| now.observations(it.active)?.new.as_ref());
            new.map_or(observers.is_nobody(), |it| it.1 == *observers)
        }
        _ => false,
    }
}

/// A service of which the log knows no bug can hold no note.
fn record(session: &mut Session, service: &str, notes: &[Note]) -> Result<()> {
    let (log, now) = (session.history(), session.chain().shared_services());
    let Some(build) = now.get(service).map(|it| it.active) else { return Ok(()) };
    let named = log.commands().filter_map(|it| log.signature_at(Standing::of(it.1)?.1));
    let bug = (now.each_ruling(build).map(|it| it.0).chain(named.map(|it| it.bug)))
        .find(|&bug| now.knows(Signature { build, bug }));
    let Some((bug, known)) = bug.zip(now.build(build)) else { return Ok(()) };
    for notes in notes.chunks(MOVED_BUGS_MAX) {
        let moved = notes.iter().map(|it| it.link(bug)).collect();
        let command = Command::AddBuild { module: known.module.clone(), moved, is_newest: false };
        let bytes = read_module(session, build)?;
        submit_with_module(session, command, bytes.into())?;
    }
    Ok(())
}

fn give(
    session: &mut Session,
    export: &OpenExport,
    lost: Command,
    missed: &mut Vec<LogIndex>,
) -> Result<()> {
    let (theirs, now) = (&export.history, session.chain().shared_services());
    let then = theirs.chain.services();
    let here =
        |session: &Session, it| translate(&it, theirs.chain.fleet(), session.chain().fleet()).0;
    let Some((wish, entry)) = Standing::of(&lost) else {
        let command = match lost {
            Command::Observe { ref service, .. } if now.get(service).is_some() => lost,
            Command::ObserveNew { service, observers } if now.get(&service).is_some() => {
                Command::ObserveNew { service, observers: here(session, observers) }
            }
            _ => return Ok(()),
        };
        return submit_command(session, command).map(drop);
    };
    let Some(named) = theirs.signature_at(entry) else { return Ok(()) };
    let Some(service) = theirs.service_name(named.build).and_then(|it| now.get(it)) else {
        return Ok(());
    };
    let bug = Signature { build: service.active, bug: then.first_name(named) };
    let give_one = |session: &mut Session, wish: Standing| {
        let ruling = session.chain().services().standing(bug);
        ruling.map_or(Ok(()), |it| wish.give_one(session, it.entry).map(drop))
    };
    if let Standing::Observed(_) = wish {
        let observers = here(session, observers_in(then, named));
        return give_one(session, Standing::Observed(observers));
    }
    give_one(session, wish)?;

    // A bug that this log has allowed needs its evidence, to be signed or revoked again.
    let ruling =
        then.standing(named).filter(|_| session.chain().services().standing(bug).is_none());
    let Some(ruling) = ruling else { return Ok(()) };
    let proved = ruling.signature;
    let module = then.build(proved.build).map(|it| &it.module);
    let Some((build, _)) = now.live().find(|it| Some(&it.1.module) == module) else {
        missed.push(ruling.entry);
        return Ok(());
    };
    let (program, signature) = (export.program(proved.build)?, Signature { build, ..proved });
    let mut inputs = export.copies(vec![proved]).into_values().flat_map(|it| it.0.into_keys());
    match inputs.find(|it| may_prove(&program, it, proved.bug)) {
        Some(input) if ruling.is_revoked => {
            standing::revoke(session, signature, None, &input).map(drop)
        }
        Some(input) => exploits::submit(session, [(signature, input)].into(), &program),
        None => {
            missed.push(ruling.entry);
            Ok(())
        }
    }
}
