//! Gives again what operators said in an end of this fleet's own log that was given up, and that an export still has.
//!
//! An import takes this log's word over an export's. But a word that both logs have is older than any that only the
//! export has, so those are first given again. Notes in the log tell them from what an operator has said since, so
//! several exports of one lost end can be imported in any order. The same goes for the words that another fleet
//! has said since an export of it was imported.

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::Bytes;
use cordon_ledger::{BugId, Command, Digest, LogIndex, Moved, Observers, Services, Signature};

use super::decisions::{Observation, decisions, foreign_number, observers_in, was_undone};
use super::hold::{self, Hold};
use super::namesakes::Namesakes;
use super::notes::{PEG, record};
use super::observing::{last_word_on_new, translate};
use super::receipts::Receipt;
use super::standing::{self, Standing};
use crate::audit::export::OpenExport;
use crate::client::evidence::load_program;
use crate::client::history::History;
use crate::client::session::Session;
use crate::client::versions::has_only_new_hosts;
use crate::commands::exploits;
use crate::commands::observers::is_partial;
use crate::commands::submit::submit_command;

/// What a command speaks of. A bug goes by its service and its first name in this fleet.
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
    fn number(&self, topic: &Topic) -> LogIndex {
        let (Self::Replaced(word) | Self::GivenAfter(word, _)) = self;
        // A revocation is a word on two topics, and a later word may replace it on only one.
        let label = match (topic, &word.1) {
            (Topic::Observation(..), Command::Revoke(_)) => "cordon lost end of an observation",
            _ => "cordon lost word",
        };
        foreign_number(Digest::of(label, self))
    }

    fn is_in(&self, services: &Services, topic: &Topic) -> bool {
        let bug = Moved::link(BugId::default(), self.number(topic)).to;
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
fn words(log: &History, names: &Namesakes) -> BTreeMap<Topic, Vec<Word>> {
    let bug = |command: &Command, topic: fn(String, BugId) -> Topic| {
        let signature = Standing::wish(log, command).map(|it| it.1).filter(|it| it.bug != PEG)?;
        Some(topic(log.service_name(signature.build)?.into(), names.name(log, signature)))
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
    let words = words(log, &Namesakes::default());
    words.into_iter().filter(|it| it.0.service() == service).flat_map(|it| it.1).collect()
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
pub(crate) fn give_again(
    session: &mut Session,
    export: &OpenExport,
    earlier: &[OpenExport],
) -> Result<Missed> {
    let mut missed = Missed::default();
    let (log, theirs) = (session.history(), &export.history);
    let fork = shared_blocks(log, theirs).map(|it| theirs.blocks[it].previous.0);
    let now = log.chain.shared_services();
    let receipts = BTreeMap::from_iter(
        now.iter().filter_map(|it| Some((it.0, Receipt::find(log, theirs, it.0)?))),
    );
    let services = now.iter().map(|it| it.0).filter(|it| {
        (fork.is_some() || receipts.contains_key(it)) && !words_on(theirs, it).is_empty()
    });
    let services = Vec::from_iter(services);
    let [own_names, names] = &Namesakes::find(session, (export, earlier), &services)?;
    let log = session.history();
    let (ours, theirs) = (words(log, own_names), words(theirs, names));
    let bug_of = |word: &Command| {
        let named = Standing::wish(&export.history, word)?.1;
        bug_here(export, names, named, &now)
    };
    let each_word = BTreeMap::from_iter(
        receipts.keys().flat_map(|it| Receipt::of_each_word(log, &export.history, it)),
    );
    // The export's words on a topic that this log has weighed, the rest, and its last entry from that time.
    let split = |topic: &Topic| {
        let (their_last, last_shared) = match (fork, receipts.get(topic.service())) {
            (Some(fork), Some(it)) if it.is_whole() => (it.word, fork),
            (Some(fork), _) => (fork, fork),
            (None, Some(it)) => (it.word, it.at),
            (None, None) => return None,
        };
        let all = theirs.get(topic)?;
        let is_weighed = |it: &&Word| {
            it.0 <= their_last && (Some(it.0) <= fork || each_word.get(&it.0) != Some(&None))
        };
        let (known, lost) = all.split_at(all.iter().take_while(is_weighed).count());
        let given =
            known.iter().filter_map(|it| *each_word.get(&it.0).filter(|_| fork.is_none())?);
        Some((known, lost, given.fold(last_shared, LogIndex::max)))
    };
    // Whether this log's last word on a topic is older than the export's.
    let is_older = |topic: &Topic| {
        let Some((known, lost, last_shared)) = split(topic) else { return false };
        let own = ours.get(topic).map_or(&[][..], Vec::as_slice);
        own.last().is_none_or(|word| {
            // If a bug was signed again, the end that its revocation put to an observation is given as `observe off`.
            let is_off =
                matches!(&word.1, Command::ObserveEntry { observers, .. } if observers.is_nobody());
            let stands_for =
                |it: &Word| agree(word, it) || (is_off && matches!(it.1, Command::Revoke(_)));
            let repeats =
                |it| stands_for(it) && Note::GivenAfter(it, own.len() - 1).is_in(&now, topic);
            // An operator may have spoken here before the earlier import, and that word held.
            let came_by_import = |it: &Word| stands_for(&(it.0, as_given(log, export, &it.1)));
            let said_at = first_said(log, topic, own).unwrap_or(word.0);
            (said_at <= last_shared && (fork.is_some() || known.iter().any(came_by_import)))
                || lost.iter().rev().skip(1).any(repeats)
        })
    };
    let (mut notes, mut due) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for topic in theirs.keys() {
        let Some((known, lost, last_shared)) = split(topic) else { continue };
        let own = ours.get(topic).map_or(&[][..], Vec::as_slice);
        let Some((last, earlier)) = lost.split_last() else {
            // Both logs may end with one `allow`, and only the signature that followed it was lost.
            if let Some((_, allow @ Command::Allow(_))) = known.last()
                && own
                    .last()
                    .is_some_and(|it| it.0 <= last_shared && matches!(it.1, Command::Allow(_)))
                && bug_of(allow).is_none_or(|it| now.standing(it).is_none())
            {
                due.push((topic, allow.clone()));
            }
            continue;
        };
        if Note::Replaced(last).is_in(&now, topic) {
            continue;
        }
        let may_observe = |bug| is_older(&Topic::Observation(topic.service().into(), bug));
        let is_older = is_older(topic);
        if is_older {
            let is_news = own.last().is_none_or(|it| !agree(it, last));
            let given = is_news.then_some(Note::GivenAfter(last, own.len()));
            // The approval of a twin's `allow` allows this bug too, and its later revocation must still follow.
            let by_twin = earlier
                .last()
                .filter(|it| matches!((&it.1, &last.1), (Command::Allow(_), Command::Revoke(_))));
            let standing = bug_of(&last.1).and_then(|it| now.standing(it));
            let count = own.len() + usize::from(standing.is_some_and(|it| !it.is_revoked));
            let by_twin = by_twin.map(|it| Note::GivenAfter(it, count));
            let all = earlier.iter().map(Note::Replaced).chain(given).chain(by_twin);
            notes
                .entry(topic.service())
                .or_default()
                .extend(all.filter(|it| !it.is_in(&now, topic)).map(|it| it.number(topic)));
        }
        let is_due = match (own.last().map(|it| &it.1), &last.1) {
            // An `allow` that was given again may still lack the signature that followed it.
            (Some(Command::Allow(_)), Command::Allow(_)) | (None, Command::Allow(_)) => true,
            // A signature from before a retirement would outweigh it in the rest of the import.
            (None, Command::Revoke(_)) => log.before_retirements(topic.service()).next().is_some(),
            // Even if it changes nothing, this keeps an earlier export's word out.
            (None, Command::Observe { only, .. }) => !only,
            (None, Command::ObserveNew { observers, .. }) => {
                // A signature that is handed in again as new needs it first.
                let needs_it = |(its, word): &(&Topic, Command)| {
                    its.service() == topic.service() && as_new(log, export, names, word).is_some()
                };
                observers.is_nobody() || due.iter().any(needs_it)
            }
            // A second enrolment names a bug's observers with no word of its own, and they would outweigh this too.
            (None, word @ (Command::ObserveEntry { .. } | Command::ObserveBug { .. })) => {
                bug_of(word).is_some_and(|it| now.named_observers(it).is_some())
                    || each_word.get(&last.0) == Some(&None)
            }
            // The rest of the import carries any other topic of which this log has no word.
            (None, _) => false,
            (_, Command::Observe { .. } | Command::ObserveNew { .. }) => {
                is_older && !holds(log, &as_given(log, export, &last.1))
            }
            _ => is_older,
        };
        // The lost end lifted a signature that is in force here, and its `allow` needs that first.
        if let (true, Command::Allow(_), Some(revocation)) = (is_due, &last.1, earlier.last())
            && let Some(bug) = bug_of(&last.1)
            && is_in_force_since(log, bug, last_shared, is_older)
            && is_lifted(log, (export, names), &last.1, bug, may_observe(bug.bug))
        {
            let both =
                [Note::GivenAfter(revocation, own.len()), Note::GivenAfter(last, own.len() + 1)];
            let both = both.iter().filter(|it| !it.is_in(&now, topic)).map(|it| it.number(topic));
            notes.entry(topic.service()).or_default().extend(both);
            due.push((topic, revocation.1.clone()));
        }
        due.extend(is_due.then(|| (topic, last.1.clone())));
    }
    // The notes come first, since a word that needs an approval ends this run.
    for (service, notes) in notes {
        record(session, service, &notes)?;
    }
    let on_new = due.split_off(due.partition_point(|it| !matches!(it.0, Topic::NewSignatures(_))));
    let mut unsigned = Vec::new();
    for (topic, lost) in due {
        let topic = (topic, ours.contains_key(topic));
        give(session, (export, names), topic, lost, (&mut unsigned, &mut missed))?;
    }
    let (new, others) = unsigned.into_iter().partition(|it| it.is_new);
    hand_in(session, others)?;
    for (topic, lost) in on_new {
        give(session, (export, names), (topic, true), lost, (&mut Vec::new(), &mut missed))?;
    }
    hand_in(session, new)?;
    Ok(missed)
}

/// The entry of the last of these `words` that does not only repeat the one before it, as a second enrolment does.
fn first_said(log: &History, topic: &Topic, words: &[Word]) -> Option<LogIndex> {
    let retires =
        |it: &Command| matches!(it, Command::Retire { service } if service == topic.service());
    let is_echo = |pair: &&[Word]| {
        agree(&pair[0], &pair[1])
            && log.commands().any(|it| (pair[0].0..pair[1].0).contains(&it.0) && retires(it.1))
    };
    words.windows(2).rev().take_while(is_echo).last().map(|it| it[0].0)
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
fn bug_here(
    export: &OpenExport,
    names: &Namesakes,
    named: Signature,
    now: &Services,
) -> Option<Signature> {
    let build = now.get(export.history.service_name(named.build)?)?.active;
    Some(Signature { build, bug: names.name(&export.history, named) })
}

/// Whether this log has a signature for the bug of the export's `entry`.
pub(crate) fn is_signed_here(export: &OpenExport, entry: LogIndex, now: &Services) -> bool {
    let named = export.history.signature_at(entry);
    let bug = named.and_then(|it| bug_here(export, &Namesakes::default(), it, now));
    bug.is_some_and(|it| now.standing(it).is_some())
}

/// Whether a signature from before the loss is in force for `bug`. A second enrolment may have given it another entry,
/// which counts if this log `is_silent` on the bug since.
fn is_in_force_since(
    log: &History,
    bug: Signature,
    last_shared: LogIndex,
    is_silent: bool,
) -> bool {
    let now = log.chain.services();
    let was_in_force = |entry: LogIndex| {
        let then = log.signature_at(entry).and_then(|it| log.before_retirement_of(it.build));
        entry <= last_shared && then.is_some_and(|it| it.in_force_at(entry).is_some())
    };
    now.standing(bug).filter(|it| !it.is_revoked).is_some_and(|it| {
        it.entry <= last_shared
            || (is_silent && now.lineage(it.entry).into_iter().any(was_in_force))
    })
}

/// Who observes the signature that followed the export's `allow`, if they do so only because it is new.
fn as_new(
    log: &History,
    export: &OpenExport,
    names: &Namesakes,
    allow: &Command,
) -> Option<Observers> {
    let (wish, named) = Standing::wish(&export.history, allow)?;
    let (named, then) = names.latest(&export.history, named);
    let ruling = then.standing(named).filter(|it| wish == Standing::Allowed && !it.is_revoked)?;
    let Observation { observers, follows_new } = Observation::of(then, named);
    let observers = translate(&observers, export.history.chain.fleet(), log.chain.fleet());
    let can_be_signed = names.exploits.contains_key(&ruling.signature);
    (follows_new && can_be_signed && !observers.is_nobody() && !is_partial(&observers))
        .then_some(observers)
}

/// Whether this log's signature for `bug` cannot stand for what followed the export's `allow`. That was either none, or
/// a new one, which `observe off --new` must enforce. That counts only if the import `may_observe` the bug.
fn is_lifted(
    log: &History,
    (export, names): (&OpenExport, &Namesakes),
    allow: &Command,
    bug: Signature,
    may_observe: bool,
) -> bool {
    let Some((_, named)) = Standing::wish(&export.history, allow) else { return false };
    let ((named, then), now) = (names.latest(&export.history, named), log.chain.services());
    let is_new_here = now.named_observers(bug).is_none() && now.observers(bug).is_some();
    then.standing(named).is_none()
        || (may_observe && !is_new_here && as_new(log, export, names, allow).is_some())
}

/// An exploit that is to be handed in again.
struct Unsigned {
    service: String,
    exploit: (Signature, Bytes),
    observers: Observers,
    /// Whether they observe it only by `observe --new`, which must therefore come first.
    is_new: bool,
}

fn hand_in(session: &mut Session, all: Vec<Unsigned>) -> Result<()> {
    // An exploit gets signed on every build, so all its names have their observers before it is handed in.
    for Unsigned { service, exploit: (signature, _), observers, .. } in &all {
        let (signature, observers) = (*signature, observers.clone());
        if !has_only_new_hosts(session.chain()) {
            Hold::Import.begin(session, service, &[&observers])?;
        } else if !observers.is_nobody()
            && session.chain().services().observers(signature) != Some(&observers)
        {
            submit_command(session, Command::ObserveBug { signature, observers })?;
        }
    }
    for Unsigned { exploit, .. } in all {
        let program = load_program(session, exploit.0.build)?;
        exploits::submit(session, [exploit].into(), &program)?;
    }
    Ok(())
}

/// `is_spoken_of` says whether this log has any word on the topic.
fn give(
    session: &mut Session,
    (export, names): (&OpenExport, &Namesakes),
    (topic, is_spoken_of): (&Topic, bool),
    lost: Command,
    (unsigned, missed): (&mut Vec<Unsigned>, &mut Missed),
) -> Result<()> {
    let (theirs, now) = (&export.history, session.chain().shared_services());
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
    // The rest of the import brings a bug that this log lacks, unless an `allow` from before a retirement outweighs it.
    let is_wanted = is_spoken_of && names.has(theirs, named);
    let bug = bug_here(export, names, named, &now).filter(|&it| is_wanted || now.knows(it));
    let Some(bug) = bug else { return Ok(()) };
    let (named, then) = names.latest(theirs, named);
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
    let ruling = ruling.filter(|it| !was_undone(session.history(), theirs, it.entry));
    let Some(ruling) = ruling else { return Ok(()) };
    match names.exploits.get(&ruling.signature).cloned() {
        Some((signature, input)) if ruling.is_revoked => {
            standing::revoke(session, signature, None, &input).map(drop)
        }
        Some(exploit) => {
            let is_new = as_new(session.history(), export, names, &lost).is_some();
            unsigned.push(Unsigned { service: topic.service().into(), exploit, observers, is_new });
            Ok(())
        }
        // A bar needs no evidence.
        None if ruling.is_revoked && !now.knows(bug) => {
            standing::revoke(session, bug, None, &Bytes::new()).map(drop)
        }
        None => {
            missed.entries.push(ruling.entry);
            Ok(())
        }
    }
}
