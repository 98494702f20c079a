//! Remembers which exports a fleet has imported whole, so that another of the same log is known to be older or newer.
//!
//! A receipt is a note for each of the export's words on a service. A later export has the words of every earlier one.
//! The export's own receipts are noted too, as inherited, since the fleet that imported those has superseded them.
//! A word on a bug that this fleet's builds lack has a note of another kind, since a later build may need it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use cordon_ledger::{Command, Digest, LogIndex};

use super::decisions::{RECEIPTS, hashed_number};
use super::lost_end::{is_part_of, words_on};
use super::namesakes::root;
use super::notes::record;
use super::standing::Standing;
use crate::client::history::History;
use crate::client::session::Session;

/// The last of an export's words on a service for which this log has a receipt.
#[derive(Clone, Copy)]
pub(crate) struct Receipt {
    /// The word's entry in the export.
    pub word: LogIndex,
    /// The receipt's entry in this log.
    pub at: LogIndex,
    /// Whether the export has no later word, and so says nothing new.
    is_last: bool,
    is_complete: bool,
    is_superseded: bool,
}

/// The two notes that a word can have.
#[derive(Clone, Copy)]
struct Numbers {
    carried: LogIndex,
    left_out: LogIndex,
}

impl Receipt {
    pub fn find(log: &History, theirs: &History, service: &str) -> Option<Self> {
        let (noted, due) = (noted(log, service), numbers(theirs, service));
        let is_complete = due.values().all(|it| entry_of(&noted, it.left_out).is_none());
        due.iter().rev().enumerate().find_map(|(nth, (&word, it))| {
            let at = entry_of(&noted, it.carried).or(entry_of(&noted, it.left_out))?;
            let is_superseded =
                nth == 0 && is_complete && noted.contains_key(&inherited(it.carried));
            Some(Self { word, at, is_last: nth == 0, is_complete, is_superseded })
        })
    }

    /// The entry of each word's receipt, by the word's own. It is `None` for a word that has only been left out.
    pub fn of_each_word(
        log: &History,
        theirs: &History,
        service: &str,
    ) -> BTreeMap<LogIndex, Option<LogIndex>> {
        let noted = noted(log, service);
        let receipt = |(word, it): (_, Numbers)| {
            let at = entry_of(&noted, it.carried);
            at.or(entry_of(&noted, it.left_out)).map(|_| (word, at))
        };
        numbers(theirs, service).into_iter().filter_map(receipt).collect()
    }

    /// Whether all of the export's words have been weighed before.
    pub fn is_whole(self) -> bool {
        self.is_last
    }

    /// Whether an import of those words lacked a build for one of the export's bugs.
    pub fn has_gap(self) -> bool {
        !self.is_complete
    }

    /// Whether that was done by another fleet, whose own export this one has imported.
    pub fn is_superseded(self) -> bool {
        self.is_superseded
    }
}

/// This comes last, and only if nothing was left out but the `fixed` entries, whose exploits trip nothing here.
pub(crate) fn give(
    session: &mut Session,
    theirs: &History,
    service: &str,
    fixed: &BTreeSet<LogIndex>,
) -> Result<()> {
    if is_part_of(session.history(), theirs) {
        return Ok(());
    }
    let (own, earlier) = (noted(session.history(), service), noted(theirs, service));
    let is_successor = session.chain().fleet().id() != theirs.chain.fleet().id();
    let earlier = earlier.into_keys().map(|it| if is_successor { inherited(it) } else { it });
    let fixed = fixed.iter().filter_map(|&it| Some(root(theirs, theirs.signature_at(it)?)));
    let (fixed, numbers) = (BTreeSet::from_iter(fixed), numbers(theirs, service));
    let note = |(word, command): (_, Command)| {
        let is_fixed =
            Standing::wish(theirs, &command).is_some_and(|it| fixed.contains(&root(theirs, it.1)));
        let Numbers { carried, left_out } = numbers[&word];
        if is_fixed { left_out } else { carried }
    };
    // A bar may have no word, and a third fleet must not take it for superseded.
    let gap = numbers.values().last().filter(|_| !fixed.is_empty()).map(|it| it.left_out);
    let due = BTreeSet::from_iter(words_on(theirs, service).into_iter().map(note).chain(gap));
    let due = due.into_iter().chain(earlier);
    record(session, service, &Vec::from_iter(due.filter(|it| !own.contains_key(it))))
}

/// The notes for each word, by its entry. They are even.
fn numbers(theirs: &History, service: &str) -> BTreeMap<LogIndex, Numbers> {
    let numbers = |word| {
        let [carried, left_out] = ["cordon receipt", "cordon word left out"].map(|label| {
            let digest = Digest::of(label, &(theirs.chain.fleet().id(), &word));
            LogIndex(hashed_number(RECEIPTS, digest).0 & !1)
        });
        Numbers { carried, left_out }
    };
    words_on(theirs, service).into_iter().map(|it| (it.0, numbers(it))).collect()
}

fn entry_of(noted: &BTreeMap<LogIndex, LogIndex>, number: LogIndex) -> Option<LogIndex> {
    noted.get(&inherited(number)).or(noted.get(&number)).copied()
}

fn inherited(number: LogIndex) -> LogIndex {
    LogIndex(number.0 | 1)
}

/// The entry of each note, even if the service has been retired since.
fn noted(log: &History, service: &str) -> BTreeMap<LogIndex, LogIndex> {
    let mut noted = BTreeMap::new();
    for (at, command) in log.commands() {
        if let Command::AddBuild { module, moved, .. } = command
            && module.name == service
        {
            let numbers = moved.iter().filter_map(|it| it.linked_entry());
            noted.extend(numbers.filter(|it| it.0 / RECEIPTS == 1).map(|it| (it, at)));
        }
    }
    noted
}
