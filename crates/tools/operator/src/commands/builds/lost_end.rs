//! Gives again what operators said in an end of this fleet's own log that was given up, and that an export still has.
//!
//! An import takes this log's word over an export's. But a word that both logs have is older than any that only the
//! export has, so those are first given again. Notes in the log tell them from what an operator has said since, so
//! several exports of one lost end can be imported in any order. The same goes for the words that another fleet
//! has said since an export of it was imported.

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::Bytes;
use cordon_ledger::{BugId, Command, Digest, LogIndex, Moved, Services, Signature};

use super::decisions::{decisions, foreign_number, observers_in};
use super::hold::{self, Hold};
use super::notes::{PEG, record};
use super::observing::{last_word_on_new, translate};
use super::receipts::Receipt;
use super::standing::{self, Standing};
use crate::audit::export::OpenExport;
use crate::client::evidence::{load_program, may_prove};
use crate::client::history::History;
use crate::client::session::Session;
use crate::client::versions::has_only_new_hosts;
use crate::commands::exploits;
use crate::commands::observers::is_partial;
use crate::commands::submit::submit_command;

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

/// What an import records of a lost word.
#[derive(serde::Serialize)]
enum Note<'a> {
    /// The lost end had a later word on its topic.
    Replaced(&'a Word),
    /// It is given again after this many of this log's words on its topic.
    GivenAfter(&'a Word, usize),
}

impl Note<'_> {
    fn number(&self) -> LogIndex {
        foreign_number(Digest::of("cordon lost word", self))
    }

    fn is_in(&self, services: &Services, topic: &Topic) -> bool {
        let bug = Moved::link(BugId::default(), self.number()).to;
        let service = services.get(topic.service());
        service.is_some_and(|it| services.knows(Signature { build: it.active, bug }))
    }
}

/// Whether two words on one topic ask for the same.
fn agree(one: &Word, other: &Word) -> bool {
    let wish = |word: &Word| match &word.1 {
        Command::ObserveBug { observers, .. } => Some(Standing::Observed(observers.clone())),
        command => Standing::of(command).map(|it| it.0),
    };
    wish(one).zip(wish(other)).map_or(one.1 == other.1, |(one, other)| one == other)
}

/// The words on each topic, in order.
fn words(log: &History) -> BTreeMap<Topic, Vec<Word>> {
    let bug = |command: &Command, topic: fn(String, BugId) -> Topic| {
        let signature = Standing::wish(log, command).map(|it| it.1).filter(|it| it.bug != PEG)?;
        Some(topic(
            log.service_name(signature.build)?.into(),
            log.chain.services().first_name(signature),
        ))
    };
    let topic = |command: &Command| match command {
        Command::Observe { service, .. } => Some(Topic::Service(service.clone())),
        Command::ObserveNew { service, observers } if !is_partial(observers) => {
            Some(Topic::NewSignatures(service.clone()))
        }
        Command::Revoke(_) | Command::Allow(_) => bug(command, Topic::Revocation),
        Command::ObserveEntry { .. } | Command::ObserveBug { .. } => {
            bug(command, Topic::Observation)
        }
        _ => None,
    };
    let (mut words, holds) = (BTreeMap::<_, Vec<_>>::new(), hold::entries(log));
    for (at, command) in log.commands().filter(|it| !holds.contains(&it.0)) {
        // A revocation also ends its signature's observation.
        let ended = match *command {
            Command::Revoke(_) => bug(command, Topic::Observation),
            _ => None,
        };
        for topic in topic(command).into_iter().chain(ended) {
            words.entry(topic).or_default().push((at, command.clone()));
        }
    }
    words
}

pub(super) fn words_on(log: &History, service: &str) -> Vec<Word> {
    words(log).into_iter().filter(|it| it.0.service() == service).flat_map(|it| it.1).collect()
}

/// Whether `theirs` is a lost end that has all which `log` decided before it last retired `service`.
pub(super) fn follows_retirements(log: &History, theirs: &History, service: &str) -> bool {
    shared_blocks(log, theirs).is_some_and(|shared| {
        let mut since = log.commands().filter(|it| it.0 > theirs.blocks[shared].previous.0);
        !since.any(|it| matches!(it.1, Command::Retire { service: it } if it == service))
    })
}

/// Whether `log` has every block of `theirs`.
pub(super) fn is_part_of(log: &History, theirs: &History) -> bool {
    log.chain.fleet().id() == theirs.chain.fleet().id() && shared_blocks(log, theirs).is_none()
}

/// How many blocks the logs share, if `theirs` is this fleet's and has others after those.
pub(super) fn shared_blocks(log: &History, theirs: &History) -> Option<usize> {
    let pairs = log.blocks.iter().zip(&theirs.blocks);
    let shared = pairs.take_while(|it| it.0.block.batch == it.1.block.batch).count();
    let is_own = log.chain.fleet().id() == theirs.chain.fleet().id();
    (is_own && shared < theirs.blocks.len()).then_some(shared)
}

/// Whether `theirs` is another fleet's, or has a signature or a word for `service` in blocks that `log` lacks.
pub(super) fn has_news(log: &History, theirs: &History, service: &str) -> bool {
    let Some(shared) = shared_blocks(log, theirs) else {
        return log.chain.fleet().id() != theirs.chain.fleet().id();
    };
    let words = words_on(theirs, service).into_iter();
    let entries = decisions(theirs, service, true).into_iter().map(|it| it.ruling.entry);
    entries.chain(words.map(|it| it.0)).any(|it| it > theirs.blocks[shared].previous.0)
}

/// What could not be given again.
#[derive(Default)]
pub(crate) struct Missed {
    /// The export's entries whose build or evidence is missing.
    pub entries: Vec<LogIndex>,
    /// The services whose `observe --new` named hosts or datacenters that this fleet lacks.
    pub observers: Vec<String>,
}

/// This does nothing for the first export of another fleet.
/// If this is interrupted, running it again carries on where it stopped.
pub(crate) fn give_again(session: &mut Session, export: &OpenExport) -> Result<Missed> {
    let mut missed = Missed::default();
    let (log, theirs) = (session.history(), &export.history);
    let fork = shared_blocks(log, theirs).map(|it| theirs.blocks[it].previous.0);
    let (ours, now) = (words(log), log.chain.shared_services());
    let receipts = BTreeMap::from_iter(
        now.iter().filter_map(|it| Some((it.0, Receipt::find(log, theirs, it.0)?))),
    );
    let theirs = words(theirs);
    let (mut notes, mut due) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for (topic, lost) in &theirs {
        // The last entry of each log at which they agreed.
        let (their_last, last_shared) = match (fork, receipts.get(topic.service())) {
            (Some(fork), Some(it)) if it.is_whole() => (it.word, fork),
            (Some(fork), _) => (fork, fork),
            (None, Some(it)) => (it.word, it.at),
            (None, None) => continue,
        };
        let (known, lost) = lost.split_at(lost.partition_point(|it| it.0 <= their_last));
        let own = ours.get(topic).map_or(&[][..], Vec::as_slice);
        let Some((last, earlier)) = lost.split_last() else {
            // Both logs may end with one `allow`, and only the signature that followed it was lost.
            if let Some((_, allow @ Command::Allow(entry))) = known.last()
                && own
                    .last()
                    .is_some_and(|it| it.0 <= last_shared && matches!(it.1, Command::Allow(_)))
                && !is_signed_here(export, *entry, &now)
            {
                due.push((topic, allow.clone()));
            }
            continue;
        };
        if Note::Replaced(last).is_in(&now, topic) {
            continue;
        }
        let is_older = own.last().is_none_or(|word| {
            let repeats =
                |it| agree(word, it) && Note::GivenAfter(it, own.len() - 1).is_in(&now, topic);
            // An operator may have spoken here before the earlier import, and that word held.
            let came_by_import = |it: &Word| agree(word, &(it.0, as_given(log, export, &it.1)));
            (word.0 <= last_shared && (fork.is_some() || known.iter().any(came_by_import)))
                || earlier.iter().any(repeats)
        });
        if is_older {
            let is_news = own.last().is_none_or(|it| !agree(it, last));
            let given = is_news.then_some(Note::GivenAfter(last, own.len()));
            let all = earlier.iter().map(Note::Replaced).chain(given);
            notes
                .entry(topic.service())
                .or_default()
                .extend(all.filter(|it| !it.is_in(&now, topic)).map(|it| it.number()));
        }
        let is_due = match (own.last().map(|it| &it.1), &last.1) {
            // An `allow` that was given again may still lack the signature that followed it.
            (Some(Command::Allow(_)), Command::Allow(_)) | (None, Command::Allow(_)) => true,
            // A signature from before a retirement would outweigh it in the rest of the import.
            (None, Command::Revoke(_)) => log.before_retirements(topic.service()).next().is_some(),
            // Even if it changes nothing, this keeps an earlier export's word out.
            (None, Command::Observe { only, .. }) => !only,
            (None, Command::ObserveNew { observers, .. }) => observers.is_nobody(),
            // A second enrolment names a bug's observers with no word of its own, and they would outweigh this too.
            (None, word @ (Command::ObserveEntry { .. } | Command::ObserveBug { .. })) => {
                let named = Standing::wish(&export.history, word);
                let bug = named.and_then(|it| bug_here(export, it.1, &now));
                bug.is_some_and(|it| now.named_observers(it).is_some())
            }
            // The rest of the import carries any other topic of which this log has no word.
            (None, _) => false,
            (_, Command::Observe { .. } | Command::ObserveNew { .. }) => {
                is_older && !holds(log, &as_given(log, export, &last.1))
            }
            _ => is_older,
        };
        // The lost end lifted a signature that is in force here, and its `allow` needs that first.
        if let (true, Command::Allow(entry), Some(revocation)) = (is_due, &last.1, earlier.last())
            && is_lifted(export, *entry, &now, last_shared)
        {
            let both =
                [Note::GivenAfter(revocation, own.len()), Note::GivenAfter(last, own.len() + 1)];
            let both = both.iter().filter(|it| !it.is_in(&now, topic)).map(Note::number);
            notes.entry(topic.service()).or_default().extend(both);
            due.push((topic, revocation.1.clone()));
        }
        due.extend(is_due.then(|| (topic, last.1.clone())));
    }
    // The notes come first, since a word that needs an approval ends this run.
    for (service, notes) in notes {
        record(session, service, &notes)?;
    }
    // An exploit gets signed on every build, so all its names have their observers before it is handed in.
    let on_new = due.split_off(due.partition_point(|it| !matches!(it.0, Topic::NewSignatures(_))));
    for words in [due, on_new] {
        let mut unsigned = Vec::new();
        for (topic, lost) in words {
            give(session, export, topic, lost, (&mut unsigned, &mut missed))?;
        }
        for (signature, input) in unsigned {
            let program = load_program(session, signature.build)?;
            exploits::submit(session, [(signature, input)].into(), &program)?;
        }
    }
    Ok(missed)
}

/// The export's command, with this fleet's numbers for its hosts and datacenters.
fn as_given(log: &History, export: &OpenExport, command: &Command) -> Command {
    let mut command = command.clone();
    if let Command::ObserveEntry { observers, .. }
    | Command::ObserveBug { observers, .. }
    | Command::ObserveNew { observers, .. } = &mut command
    {
        *observers = translate(observers, export.history.chain.fleet(), log.chain.fleet());
    }
    command
}

/// Whether this is a word about a whole service that would change nothing.
fn holds(log: &History, command: &Command) -> bool {
    match command {
        Command::Observe { service, only } => {
            log.chain.services().get(service).is_some_and(|it| it.observe_only == *only)
        }
        Command::ObserveNew { service, observers } => {
            last_word_on_new(log, service).map_or(observers.is_nobody(), |it| it.1 == observers)
        }
        _ => false,
    }
}

/// This log's name for the bug of the export's signature.
fn bug_here(export: &OpenExport, named: Signature, now: &Services) -> Option<Signature> {
    let build = now.get(export.history.service_name(named.build)?)?.active;
    Some(Signature { build, bug: export.history.chain.services().first_name(named) })
}

/// Whether this log has a signature for the bug of the export's `entry`.
pub(crate) fn is_signed_here(export: &OpenExport, entry: LogIndex, now: &Services) -> bool {
    let bug = export.history.signature_at(entry).and_then(|it| bug_here(export, it, now));
    bug.is_some_and(|it| now.standing(it).is_some())
}

/// Whether the export has no signature for the bug of its `entry`, while one from before the loss is in force here.
fn is_lifted(export: &OpenExport, entry: LogIndex, now: &Services, last_shared: LogIndex) -> bool {
    let (theirs, then) = (&export.history, export.history.chain.services());
    let named = theirs
        .signature_at(entry)
        .filter(|&it| theirs.before_retirement_of(it.build).unwrap_or(then).standing(it).is_none());
    let ruling = named.and_then(|it| now.standing(bug_here(export, it, now)?));
    ruling.is_some_and(|it| !it.is_revoked && it.entry <= last_shared)
}

/// The export's evidence for `proved`, with that bug on a build here on which it trips. The same module is tried first.
fn prove_here(
    session: &mut Session,
    export: &OpenExport,
    service: &str,
    proved: Signature,
) -> Result<Option<(Signature, Bytes)>> {
    let module = export.history.chain.services().build(proved.build).map(|it| &it.module);
    let now = session.chain().shared_services();
    let mut builds = Vec::from_iter(now.enrolled(service));
    builds.sort_by_key(|it| Some(&it.1.module) != module);
    let copies = export.copies(vec![proved]);
    for (build, _) in builds {
        let program = load_program(session, build)?;
        let mut inputs = copies.values().flat_map(|it| it.0.keys());
        if let Some(input) = inputs.find(|it| may_prove(&program, it, proved.bug)) {
            return Ok(Some((Signature { build, ..proved }, input.clone())));
        }
    }
    Ok(None)
}

/// `unsigned` gains the exploits that are to be handed in again.
fn give(
    session: &mut Session,
    export: &OpenExport,
    topic: &Topic,
    lost: Command,
    (unsigned, missed): (&mut Vec<(Signature, Bytes)>, &mut Missed),
) -> Result<()> {
    let (theirs, now) = (&export.history, session.chain().shared_services());
    let then = theirs.chain.services();
    let here =
        |session: &Session, it| translate(&it, theirs.chain.fleet(), session.chain().fleet());
    let Some((wish, named)) = Standing::wish(theirs, &lost) else {
        let command = match lost {
            Command::Observe { ref service, .. } if now.get(service).is_some() => lost,
            Command::ObserveNew { service, observers } if now.get(&service).is_some() => {
                let observers = here(session, observers);
                // A part of the word could let through what the word before it blocks.
                if is_partial(&observers) {
                    missed.observers.push(service);
                    return Ok(());
                }
                Command::ObserveNew { service, observers }
            }
            _ => return Ok(()),
        };
        return submit_command(session, command).map(drop);
    };
    let Some(bug) = bug_here(export, named, &now).filter(|&it| now.knows(it)) else {
        return Ok(());
    };
    let give_one = |session: &mut Session, wish: Standing| {
        let ruling = session.chain().services().standing(bug);
        ruling.map_or(Ok(()), |it| wish.give_one(session, it.entry).map(drop))
    };
    let observers = here(session, observers_in(then, named));
    if let Topic::Observation(..) = topic {
        let has_ended = wish == Standing::Revoked && now.named_observers(bug).is_none();
        return if has_ended { Ok(()) } else { give_one(session, Standing::Observed(observers)) };
    }
    give_one(session, wish)?;

    // A bug that this log has allowed needs its evidence, to be signed or revoked again.
    let ruling =
        then.standing(named).filter(|_| session.chain().services().standing(bug).is_none());
    let Some(ruling) = ruling else { return Ok(()) };
    match prove_here(session, export, topic.service(), ruling.signature)? {
        Some((signature, input)) if ruling.is_revoked => {
            standing::revoke(session, signature, None, &input).map(drop)
        }
        Some((signature, input)) => {
            if !has_only_new_hosts(session.chain()) {
                Hold::Import.begin(session, topic.service(), &[&observers])?;
            } else if !observers.is_nobody() && now.observers(signature) != Some(&observers) {
                submit_command(session, Command::ObserveBug { signature, observers })?;
            }
            unsigned.push((signature, input));
            Ok(())
        }
        None => {
            missed.entries.push(ruling.entry);
            Ok(())
        }
    }
}
