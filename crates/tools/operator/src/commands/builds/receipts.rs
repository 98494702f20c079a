//! Remembers which exports a fleet has imported whole, so that another of the same log is known to be older or newer.
//!
//! A receipt is a note for each of the export's words on a service. A later export has the words of every earlier one.
//! The export's own receipts are noted too, as inherited, since the fleet that imported those has superseded them.

use std::collections::BTreeMap;

use anyhow::Result;
use cordon_ledger::{Command, Digest, LogIndex};

use super::decisions::{RECEIPTS, hashed_number};
use super::lost_end::{is_part_of, words_on};
use super::notes::record;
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
    is_inherited: bool,
}

impl Receipt {
    pub fn find(log: &History, theirs: &History, service: &str) -> Option<Self> {
        let (noted, due) = (noted(log, service), numbers(theirs, service));
        due.iter().rev().enumerate().find_map(|(nth, (&word, &number))| {
            let inherited = noted.get(&inherited(number));
            let at = *inherited.or(noted.get(&number))?;
            Some(Self { word, at, is_last: nth == 0, is_inherited: inherited.is_some() })
        })
    }

    /// Whether all of the export's words have been weighed before.
    pub fn is_whole(self) -> bool {
        self.is_last
    }

    /// Whether that was done by another fleet, whose own export this one has imported.
    pub fn is_superseded(self) -> bool {
        self.is_last && self.is_inherited
    }
}

/// This comes last, and only if nothing was left out.
pub(crate) fn give(session: &mut Session, theirs: &History, service: &str) -> Result<()> {
    if is_part_of(session.history(), theirs) {
        return Ok(());
    }
    let (own, earlier) = (noted(session.history(), service), noted(theirs, service));
    let is_successor = session.chain().fleet().id() != theirs.chain.fleet().id();
    let earlier = earlier.into_keys().map(|it| if is_successor { inherited(it) } else { it });
    let due = numbers(theirs, service).into_values().chain(earlier);
    record(session, service, &Vec::from_iter(due.filter(|it| !own.contains_key(it))))
}

/// The note for each word, by its entry. It is even.
fn numbers(theirs: &History, service: &str) -> BTreeMap<LogIndex, LogIndex> {
    let number = |word| {
        let digest = Digest::of("cordon receipt", &(theirs.chain.fleet().id(), word));
        LogIndex(hashed_number(RECEIPTS, digest).0 & !1)
    };
    words_on(theirs, service).iter().map(|it| (it.0, number(it.clone()))).collect()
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
