//! Once a host has let a request pass because a signature was lifted, no restart may make it block that again.
//!
//! The log alone cannot promise that, since a power cut or a restored disk shortens it. So a host notes each
//! [`Lift`] beside its keys, and keeps two rules:
//!
//! 1. It allows nothing on the strength of a lift until that note is synced.
//! 2. After a start, it does not block by a noted signature until its log has reached the note's height.

use std::collections::BTreeMap;

use cordon_ledger::{Chain, Command, Height, Signature, Time};

/// The block at `height` has made the host allow what it used to block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lift {
    /// The signature that was revoked. `None` stands for any number of signatures.
    pub signature: Option<Signature>,
    pub height: Height,
}

impl Lift {
    /// What `command` lifts. Its block has this `height`, and is in `chain`.
    pub(crate) fn all_of(chain: &Chain, height: Height, command: &Command) -> Vec<Self> {
        let (services, lift) = (chain.services(), |signature| Self { signature, height });
        match *command {
            Command::ObserveEntry { ref observers, .. }
            | Command::ObserveNew { ref observers, .. }
                if observers.is_nobody() =>
            {
                Vec::new()
            }
            // An older log may have the signature under its name on an earlier build. An entry has no signature
            // if a later block has ordered that again.
            Command::Revoke(index) | Command::ObserveEntry { entry: index, .. } => services
                .lineage(index)
                .into_iter()
                .map(|it| lift(services.signature_at(it)))
                .collect(),
            Command::Observe { only: true, .. } | Command::ObserveNew { .. } => vec![lift(None)],
            _ => Vec::new(),
        }
    }

    /// Whether a note of this lift makes one of `other` needless.
    pub fn covers(self, other: Self) -> bool {
        self.signature == other.signature && self.height >= other.height
    }
}

/// The lifts on which the host's log and its notes do not agree yet. The shell's guard must go by them.
#[derive(Clone, Debug, Default)]
pub struct Lifts {
    /// The notes that the log has yet to reach.
    ahead: BTreeMap<Option<Signature>, Height>,
    /// The lifts in the log whose notes are not synced, each with the time at which it was noted.
    unsynced: BTreeMap<Option<Signature>, (Height, Time)>,
}

impl Lifts {
    pub(crate) fn new(notes: &[Lift], height: Height) -> Self {
        let mut ahead = Vec::from_iter(notes.iter().filter(|it| it.height > height));
        ahead.sort_by_key(|it| it.height);
        Self {
            ahead: ahead.iter().map(|it| (it.signature, it.height)).collect(),
            ..Self::default()
        }
    }

    pub(crate) fn on_noted(&mut self, now: Time, lift: Lift) {
        self.unsynced.insert(lift.signature, (lift.height, now));
    }

    pub(crate) fn on_synced(&mut self, lift: Lift) {
        self.unsynced
            .retain(|&signature, &mut (height, _)| !lift.covers(Lift { signature, height }));
    }

    /// These lifts with only the notes ahead whose heights are still awaited, if that changes them.
    pub(crate) fn after(&self, is_awaited: impl Fn(Height) -> bool) -> Option<Self> {
        self.ahead.values().any(|&it| !is_awaited(it)).then(|| {
            let mut later = self.clone();
            later.ahead.retain(|_, it| is_awaited(*it));
            later
        })
    }

    /// Whether the log has yet to reach some note.
    pub(crate) fn is_ahead(&self) -> bool {
        !self.ahead.is_empty()
    }

    /// Whether the log lacks a block that may have lifted any signature.
    pub(crate) fn suspends_all(&self) -> bool {
        self.ahead.contains_key(&None)
    }

    /// Whether the host must not block by `signature`, because its log lacks a revocation that it has obeyed.
    pub fn suspends(&self, signature: Signature) -> bool {
        self.ahead.contains_key(&Some(signature))
    }

    /// Whether a power cut could bring back `signature`, if the log has lifted it.
    pub fn may_come_back(&self, signature: Signature) -> bool {
        [None, Some(signature)].iter().any(|it| self.unsynced.contains_key(it))
    }

    /// When each lift that is not synced was noted.
    pub fn unsynced_since(&self) -> impl Iterator<Item = Time> {
        self.unsynced.values().map(|&(_, at)| at)
    }
}
