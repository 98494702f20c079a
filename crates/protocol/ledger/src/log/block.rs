//! A batch of entries and the certificate that orders it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::limits::{BATCH_ENTRIES_MAX, BATCH_JOINS_MAX};
use crate::{Checkpoint, Command, Digest, Entry, LogIndex, Quorum, Round, Signature};

/// The entries of one block, in ascending order. A batch holds no reports and no inputs, so members
/// who hold different variants of one worm still propose the same batch.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Batch(pub Arc<[Entry]>);

impl Batch {
    /// Makes a well-formed batch of as many of `entries` as fit. The order of `entries` does not
    /// matter, so members who hold the same set make the same batch.
    ///
    /// If they do not all fit, the command comes first, and signatures and the other kinds each have a
    /// right to half of the rest. A backlog of one kind therefore cannot keep another out of the log.
    pub fn select<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Option<Self> {
        Self::select_by(entries, |_| ())
    }

    /// As [`Batch::select`]. If the signatures do not all fit, it takes those of the lowest `rank`.
    pub fn select_by<'a, Rank: Ord>(
        entries: impl IntoIterator<Item = &'a Entry>,
        rank: impl Fn(Signature) -> Rank,
    ) -> Option<Self> {
        let mut sorted: Vec<&Entry> = entries.into_iter().collect();
        sorted.sort();
        sorted.dedup_by(|a, b| a == b || are_from_one_nominee(a, b));
        let mut joins = 0;
        sorted.retain(|entry| {
            joins += usize::from(entry.is_join());
            !entry.is_join() || joins <= BATCH_JOINS_MAX
        });
        // Commands sort last. A batch takes only the first command, so that a command is never
        // voted on before the effect of an earlier command is known.
        let (rest, commands) = sorted.split_at(sorted.partition_point(|e| e.command().is_none()));
        let (signatures, others) = rest.split_at(rest.partition_point(|e| e.signature().is_some()));
        let command = commands.first();
        let room = BATCH_ENTRIES_MAX - usize::from(command.is_some());
        let others = &others[..others.len().min(room - signatures.len().min(room / 2))];
        let mut signatures = signatures.to_vec();
        if signatures.len() > room - others.len() {
            signatures.sort_by_cached_key(|entry| entry.signature().map(&rank));
            signatures.truncate(room - others.len());
            signatures.sort();
        }
        let chosen = signatures.iter().chain(others).chain(command);
        (!sorted.is_empty()).then(|| Self(chosen.map(|&entry| entry.clone()).collect()))
    }

    pub fn is_well_formed(&self) -> bool {
        let Some((_, before_last)) = self.0.split_last() else { return false };
        self.0.len() <= BATCH_ENTRIES_MAX
            && self.0.iter().filter(|entry| entry.is_join()).count() <= BATCH_JOINS_MAX
            && self.0.is_sorted_by(|a, b| a < b && !are_from_one_nominee(a, b))
            && !before_last.iter().any(|entry| matches!(entry, Entry::Command(_)))
    }

    pub fn entries(&self) -> &[Entry] {
        &self.0
    }

    /// The approximate size of the encoded batch.
    pub fn bytes(&self) -> usize {
        let bytes = |entry: &Entry| match entry {
            Entry::Signature(_) => 20,
            Entry::Join(_) => 300,
            Entry::Command(signed) => crate::encode(signed).len(),
            _ => 100,
        };
        self.0.iter().map(bytes).sum()
    }

    pub fn has_only_signatures(&self) -> bool {
        self.0.iter().all(|entry| matches!(entry, Entry::Signature(_)))
    }

    pub fn signatures(&self) -> impl Iterator<Item = Signature> {
        self.0.iter().filter_map(Entry::signature)
    }

    /// The batch's command. A well-formed batch has at most one, as its last entry.
    pub fn command(&self) -> Option<&Command> {
        if let Some(Entry::Command(signed)) = self.0.last() { Some(&signed.command) } else { None }
    }

    pub fn has_signature(&self, signature: Signature) -> bool {
        self.0.binary_search(&Entry::Signature(signature)).is_ok()
    }

    pub fn checkpoint(&self) -> Option<Checkpoint> {
        self.0.iter().rev().find_map(|entry| match entry {
            Entry::Checkpoint(checkpoint) => Some(*checkpoint),
            _ => None,
        })
    }

    /// The log's last index and hash once this batch follows `last`.
    pub fn after(&self, last: (LogIndex, Digest)) -> (LogIndex, Digest) {
        self.hashed(last).last().map_or(last, |(index, hash, _)| (index, hash))
    }

    /// Each entry with its index and hash, if this batch follows `last`.
    pub fn hashed(
        &self,
        last: (LogIndex, Digest),
    ) -> impl Iterator<Item = (LogIndex, Digest, &Entry)> {
        self.0.iter().enumerate().scan(last, |last, (place, entry)| {
            *last = (last.0.next(), entry.hash(last.1, last.0.next(), place == 0));
            Some((last.0, last.1, entry))
        })
    }
}

/// A nominee can seal any number of acceptances, with different keys. A batch has room for only one.
fn are_from_one_nominee(a: &Entry, b: &Entry) -> bool {
    matches!((a, b), (Entry::Accept(a), Entry::Accept(b)) if a.host == b.host)
}

/// Which statement the seals of a [`Block`] are over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CertificateKind {
    /// The seals are precommits, so their signers have replayed the signatures of this block, apart from
    /// those whose vouchers it carries.
    Ordinary,
    /// The seals are cumulative precommits, so their signers have also replayed every earlier
    /// signature.
    Cumulative,
    /// The block has no seals. It relies on the next cumulative certificate: see
    /// [`crate::fill_page`].
    Covered,
}

/// A batch with the certificate that orders it, which is Tendermint's commit (Buchman, Kwon and
/// Milosevic, "The latest gossip on BFT consensus", 2018).
///
/// The height, the epoch and the previous hash are sealed but not sent. A host that can install the
/// block already knows them, and every host receives each block several times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub kind: CertificateKind,
    pub batch: Batch,
    pub round: Round,
    /// The seals of 2f+1 members, or none if the block is covered.
    pub certificate: Quorum,
}

impl Block {
    pub fn new(batch: Batch, round: Round, certificate: Quorum) -> Self {
        Self { kind: CertificateKind::Ordinary, batch, round, certificate }
    }

    /// A block that has no certificate of its own, and therefore no round either.
    pub fn covered(batch: Batch) -> Self {
        Self { kind: CertificateKind::Covered, ..Self::new(batch, Round(0), Quorum::default()) }
    }

    pub fn is_covered(&self) -> bool {
        self.kind == CertificateKind::Covered
    }

    /// The approximate size of the encoded block.
    pub fn bytes(&self) -> usize {
        self.certificate.bytes() + self.batch.bytes()
    }
}
