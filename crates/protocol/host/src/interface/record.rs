//! The records that a host appends to its disk, and reads back at a start.

use std::collections::BTreeSet;

use bytes::Bytes;
use cordon_committee::WalRecord;
use cordon_ledger::{
    Block, BlockCommittee, BugId, BuildId, Candidate, Certificate, CertificateKind, Chain, Digest,
    Entry, Epoch, Excerpt, Height, HostId, Installed, LogIndex, Signature, SignatureState, Time,
    decode_start,
};
use serde::{Deserialize, Serialize};

use super::copies::Rivals;
use super::message::TermAge;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    Block(LoggedBlock),
    /// A member's proofs, votes and locks for the block at this height.
    WalRecord(Height, WalRecord),
    /// A detection, with the height of the host's log when it was saved. A shorter log cannot say
    /// that it is ordered, since its signature may have been revoked and allowed in between.
    Detection(Height, Detection),
    /// Whether this disk is known to have lost something that the host has not yet recovered. The
    /// last such record holds.
    Lost(bool),
    /// A copy of the evidence for a signature that the block at this height certified.
    Candidate(Height, Candidate),
    /// How far a member had counted through the term. The last such record holds.
    TermAge(TermAge),
    /// A certificate of confirmation, so that a restart does not forget what it enforces.
    Certificate(Certificate),
    /// An exploit as it was captured, after the digest of the trimmed input that this host submitted in its
    /// place. It is never dropped, because any later build may need bytes that the evidence lacks.
    Original(Digest, Bytes),
    /// The loss was of a block or a vote, which no power cut can cause. It holds until `Lost(false)`.
    Forgotten,
    /// Only 0.1.0 wrote this. It names the `Original` that this host first detected for these signatures.
    Captured(Vec<Signature>, Digest),
    /// A candidate for which this member has sealed its part of a voucher, in this epoch. It is the evidence if that
    /// voucher orders the signature and the host has no other, but it commits the host to nothing.
    Staged(Epoch, Candidate),
    /// Stands in for `Candidate` if nothing shows which input is true.
    Rivals(Height, Rivals<Candidate>),
    /// Comes before the detection with this [`Detection::id`], and says that no log settles it, but only `Settled`.
    /// Unless the host `was_current`, blocks above the detection's height may be older than the detection.
    Unsettled {
        id: Digest,
        was_current: bool,
    },
    /// That detection needs nothing more on any enrolled build.
    Settled(Digest),
    /// An operator's command may remove the host `within` this long of this `date`.
    NoticeOfRemoval {
        date: Time,
        within: Time,
    },
    /// Stands in for `Candidate` while this host cannot reproduce the input, which f+1 members have sent.
    Unreproduced(Height, Candidate),
}

impl Record {
    /// The candidate in this record, if any, with the height of the block for which it was checked.
    pub fn candidate(&self) -> Option<(Height, &Candidate)> {
        match self {
            Self::Candidate(height, candidate) => Some((*height, candidate)),
            Self::WalRecord(height, WalRecord::Proof(_, proof)) => {
                Some((*height, proof.candidate()?))
            }
            _ => None,
        }
    }

    /// The signature whose proof a member or a nominee has saved in this record, with the height for which it did.
    pub fn proved(&self) -> Option<(Height, Signature)> {
        let Self::WalRecord(height, WalRecord::Proof(entry, _)) = self else { return None };
        Some((*height, entry.signature()?))
    }

    /// Reads only the start of an encoded record. For a block, returns its height, its epoch, the
    /// entry before it and its kind of certificate.
    pub fn block_heading(
        encoded: &[u8],
    ) -> Option<(Height, Epoch, (LogIndex, Digest), CertificateKind)> {
        decode_start(encoded.strip_prefix(&[0])?)
    }

    /// Whether a record other than a block can be dropped, once the host has a snapshot of `state`
    /// and prunes its log up to the height `through`. Evidence is never dropped, nor is a detection that is `unsettled`.
    pub fn is_obsolete(
        &self,
        state: &Chain,
        through: Height,
        unsettled: &BTreeSet<Digest>,
    ) -> bool {
        match self {
            Self::WalRecord(height, _) => *height <= through && self.candidate().is_none(),
            Self::Certificate(Certificate { confirmation, .. }) => {
                confirmation.height <= through
                    && confirmation.signatures.iter().all(|&signature| !state.is_open(signature))
            }
            Self::TermAge(age) => age.draw < state.terms(),
            Self::Detection(height, detection) => {
                detection.is_ordered(*height, state) && !unsettled.contains(&detection.id())
            }
            Self::Unsettled { id, .. } => !unsettled.contains(id),
            Self::Settled(_) => true,
            _ => false,
        }
    }
}

/// A block, with all that is needed to serve it without reading the log before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedBlock {
    pub height: Height,
    pub epoch: Epoch,
    pub previous: (LogIndex, Digest),
    pub block: Block,
    /// Who sealed its certificate, or the cumulative one that covers it.
    pub signers: Vec<HostId>,
    /// When this host installed the block, by its wall clock since 1970. Zero for a block that it
    /// fetched only for a state transfer or to have the whole log.
    pub logged_at_us: u64,
    /// For each signature in turn, how long before that this host had begun to enforce it.
    pub enforced_before_us: Vec<u64>,
    /// The committee that sealed the block. It is kept only if a state transfer may ask for the
    /// block.
    pub seats: Option<BlockCommittee>,
}

impl LoggedBlock {
    pub fn new(installed: &Installed, logged_at_us: u64) -> Self {
        let Installed { height, previous, successor, .. } = *installed;
        let block = installed.block.clone();
        let is_wanted = |entry: &Entry| matches!(entry, Entry::Signature(_) | Entry::Checkpoint(_));
        let wanted = successor.is_some() || block.batch.entries().iter().any(is_wanted);
        Self {
            height,
            epoch: installed.committee.epoch(),
            previous,
            seats: (wanted && !block.is_covered()).then(|| installed.seats()),
            block,
            signers: installed.signers().collect(),
            logged_at_us,
            enforced_before_us: Vec::new(),
        }
    }

    /// The members whose seals stand behind `entry`, and their epoch. For a signature, each correct one of them has replayed it.
    pub fn signers_of(&self, entry: &Entry) -> (Epoch, Vec<HostId>) {
        let vouched = self.seats.as_ref().zip(entry.signature()).and_then(|(seats, signature)| {
            self.block.certificate.vouchers_signers(&seats.committee, signature)
        });
        vouched.unwrap_or_else(|| (self.epoch, self.signers.clone()))
    }

    /// When this host first enforced the block's entry at `index`. Signatures come first in a block.
    pub fn enforced_at_us(&self, index: LogIndex) -> u64 {
        let nth = index.0.saturating_sub(self.previous.0.next().0) as usize;
        self.logged_at_us.saturating_sub(self.enforced_before_us.get(nth).copied().unwrap_or(0))
    }

    pub fn into_excerpt(self) -> Option<Excerpt> {
        let Self { height, previous, block, seats, .. } = self;
        Some(Excerpt { height, previous, covered: Vec::new(), block, seats: seats? })
    }
}

/// An exploit that this host's detector handed in, and the bugs that it trips.
///
/// The input is an exploit, so it is never printed.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, derive_more::Debug)]
#[debug("Detection({:?}, {} bytes)", self.signatures().collect::<Vec<_>>(), input.len())]
pub struct Detection {
    pub build: BuildId,
    pub bugs: Vec<BugId>,
    pub input: Bytes,
    /// Whether a detector has reported a bug that a guard would not, such as a faulting read. Such
    /// bugs are then submitted after an upgrade too.
    pub has_reads: bool,
}

impl Detection {
    /// Tells this detection from every other.
    pub fn id(&self) -> Digest {
        let input = Digest::of_bytes(&self.input);
        Digest::of("cordon detection", &(self.build, &self.bugs, input, self.has_reads))
    }

    pub(crate) fn is_ordered(&self, saved_at: Height, chain: &Chain) -> bool {
        chain.height() >= saved_at
            && self.signatures().all(|signature| {
                // It may have been revoked since, in blocks that a start from a snapshot does not read.
                matches!(chain.signature_state(signature), SignatureState::Ordered(_))
                    || chain.ordered_in(signature) > Some(saved_at)
            })
    }

    pub fn signatures(&self) -> impl Iterator<Item = Signature> {
        self.bugs.iter().map(|&bug| Signature { build: self.build, bug })
    }
}

/// A detection, with what the shell has prepared for its submission.
#[derive(derive_more::Debug)]
#[debug("{detection:?}")]
pub struct Finding {
    pub detection: Detection,
    /// What to submit in place of the captured input, which is then kept as a [`Record::Original`].
    pub trimmed: Option<Bytes>,
    /// How long the replay of what is submitted took.
    pub took: Time,
    /// The input has further bugs on this build, which need other evidence. The host then follows it there again.
    pub has_more: bool,
}

impl From<Detection> for Finding {
    fn from(detection: Detection) -> Self {
        Self { detection, trimmed: None, took: Time::ZERO, has_more: false }
    }
}

/// A detection that a start finds unsettled.
pub(crate) struct SavedDetection {
    pub detection: Detection,
    pub saved_at: Height,
    /// The id in its [`Record::Unsettled`], if it has one.
    pub mark: Option<Digest>,
    pub was_current: bool,
}
