//! Everything that hosts and operators say to each other.
//!
//! Variants are encoded by position: add new ones at the end, and an older host drops them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cordon_fetch::Part;
use cordon_ledger::{
    Candidate, Committee, Digest, Entry, Epoch, Handover, Height, HostId, INPUT_BYTES_MAX,
    LogIndex, SEATS_MAX, Seal, Sequence, Signature, Statement, Time,
};
use serde::{Deserialize, Serialize};

use super::{Census, Copies, Harm, Rivals, Stop, freshness, restoration, transfer};
use crate::limits::{CHUNK_BYTES, LISTS_BYTES_MAX};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::From)]
pub enum Message {
    Gossip(cordon_gossip::Message),
    Intake(cordon_intake::Message),
    Committee(cordon_committee::Message),
    /// A member that has just started asks where the log stands. So do `cordon status`, and a host that would prune.
    RecoveryQuery {
        nonce: u64,
    },
    /// Answers `RecoveryQuery`, or a request for a freshness certificate.
    Present {
        nonce: u64,
        presence: Presence,
        /// What the sender may have sealed, and its log lacks. Only members are told.
        unordered: Vec<Signature>,
    },
    /// A command, an acceptance or a request to join, for a member to propose.
    Submit(Entry),
    /// A host answers this only for members, operators and the signature's evidence replicas.
    WantEvidence(Signature),
    Evidence(Candidate),
    WantModule {
        digest: Digest,
        offset: u32,
    },
    Module {
        digest: Digest,
        offset: u32,
        bytes: Bytes,
    },
    /// Asks when the signature at this index passed each stage. A host answers only operators.
    WantTimeline(LogIndex),
    Timeline(LogIndex, Timeline),
    /// Asks an operator to show that it is at the address that its packets name. The shell sends
    /// this, and checks the `Echo`.
    Challenge(u64),
    Echo(u64),
    #[from]
    Freshness(freshness::Message),
    /// One member tells another how old it counts the term to be.
    TermAge(TermAge),
    /// A host answers this only for operators.
    WantActivity,
    Activity(Activity),
    /// A host answers this only for operators.
    WantTimes(Height),
    /// When the sender installed each block from this height on, in microseconds since 1970.
    Times(Height, Vec<Option<u64>>),
    #[from]
    Transfer(transfer::Message),
    /// A host whose log is in this epoch asks who sealed a later committee's certificate.
    WantCommittee(Epoch),
    /// The latest committee that the sender knows, after the handovers that lead to it from that epoch.
    LaterCommittee(Vec<Handover>, Arc<Committee>),
    /// An operator's `RecoveryQuery`, to which a member's answer is sealed. The padding keeps that
    /// answer within what a host sends to an address that has not echoed a challenge.
    WantSealedPresence {
        nonce: u64,
        padding: [u8; 32],
    },
    /// An operator asks whether the receiver has the capture behind the evidence with this digest.
    FindOriginal(Digest),
    /// Answers `FindOriginal`. A host that has no such capture is silent.
    HasOriginal {
        evidence: Digest,
        original: Digest,
    },
    /// An operator asks for the capture with this digest.
    WantOriginal(Digest),
    Original(Bytes),
    #[from]
    Restoration(restoration::Message),
    /// Says that some host detects for each of these services. The shell sends and reads this.
    Beacons(Vec<Beacon>),
    /// An operator asks, with a nonce, for the receiver's version and servers.
    WantCensus(u64),
    Census(u64, Census),
    /// An operator asks the agent that started at this time for its records of stopped attacks.
    WantStops {
        started_us: u64,
        first: u64,
    },
    /// The records from the number `first` on. There are none if the sender does not have that one.
    Stops {
        started_us: u64,
        first: u64,
        stops: Vec<Stop>,
    },
    /// Answers `WantEvidence` if nothing shows which input is true.
    Rivals(Rivals<Candidate>),
    /// An operator's `RecoveryQuery` and `WantCensus` in one. The padding spares most answers a challenge.
    WantState {
        nonce: u64,
        padding: [u8; 32],
    },
    State(u64, Presence, Census),
    /// An operator asks for the counts that `Activity` leaves out: older ones, or an earlier agent's.
    WantTallies(TallyCursor),
    Tallies(TallyCursor, TallyPage),
    /// Answers `WantState` in place of `State`. Operators of any version then ask for its two parts by themselves.
    DiskFailing(u64),
    /// An operator's `RecoveryQuery`, with notice that a command may remove the receiver `within` this time.
    Leaving {
        nonce: u64,
        within: Time,
    },
    /// An operator asks what attacks have lately done to the receiver's servers.
    WantHarms(u64),
    /// A host that has any also answers `WantState` with this. The operator then asks for that one's two parts by themselves.
    Harms(u64, Vec<Harm>),
    /// A detector is making evidence, probably for this signature, so the receiver may start that build's sandbox.
    /// The shell sends and reads this.
    Standby(Signature),
}

/// The lowest ticket among the hosts that run a detector for a service. It does not say whose it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beacon {
    pub service: String,
    pub ticket: u64,
    /// It grows with each beacon that the ticket's holder sends.
    pub stamp: u64,
    /// How much longer the beacon counts. It is zero if the host has stopped detecting.
    pub life: Time,
}

/// A member's count of how far the committee is through its term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermAge {
    /// The number of the draw.
    pub draw: u64,
    /// At least this long has passed since that draw.
    pub age: Time,
}

/// The steps that a signature passes on its way from a detection to the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Detected,
    Witnessed,
    Admitted,
    Confirmed,
    Prevoted,
    Precommitted,
    Certified,
}

/// When one signature passed each stage at the sender, in microseconds since 1970 by its own clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    pub stages: BTreeMap<Stage, u64>,
    /// When the sender began to enforce the signature. Absent unless the sender had caught up by
    /// then, and has not restarted since.
    pub enforced_at_us: Option<u64>,
    /// Empty unless the sender holds the evidence.
    pub reporters: Vec<HostId>,
}

/// What a host has detected and blocked since it started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    pub started_us: u64,
    /// The most recently active signatures, newest first.
    pub tallies: Vec<(Signature, Tally)>,
    /// How many records of stopped attacks it has made.
    pub stops: u64,
}

impl Activity {
    /// This many tallies fit one datagram.
    pub const TALLIES_MAX: usize = 40;
    /// A host gives up to this many, if they have all risen within [`Self::RECENT_US`].
    pub const RECENT_TALLIES_MAX: usize = 1000;
    pub const RECENT_US: u64 = 30_000_000;
}

/// A place in the counts of the agent that started at `started_us`, which are in order of signature.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TallyCursor {
    pub started_us: u64,
    pub after: Option<Signature>,
}

impl TallyCursor {
    pub fn start_of(started_us: u64) -> Self {
        Self { started_us, after: None }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TallyPage {
    /// Up to [`Activity::TALLIES_MAX`].
    pub tallies: Vec<(Signature, Tally)>,
    /// Where the counts go on, which may be with the next agent. It is `None` after the running agent's last.
    pub next: Option<TallyCursor>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub detections: u64,
    pub blocks: u64,
    /// Faults of the host's servers that its replay did not have.
    pub unreproduced: u64,
    /// Faults that the host's servers would have stopped, but only observed.
    pub observed: u64,
    /// When any count last rose, in microseconds since 1970.
    pub last_us: u64,
}

impl Message {
    /// The contents of an answer to `WantEvidence`.
    pub fn into_copies(self) -> Option<Copies> {
        match self {
            Self::Evidence(candidate) => Some(Copies::One(candidate)),
            Self::Rivals(rivals) => Some(Copies::Rivals(rivals)),
            _ => None,
        }
    }

    /// The most blocks in one [`Message::Times`].
    pub const TIMES_MAX: usize = 512;

    /// The largest message that a correct host sends, which the link must be able to carry. It has the
    /// largest input, the f+1 reports of the largest committee at 69 bytes each, a voucher, and some small fields.
    pub const BYTES_MAX: usize = INPUT_BYTES_MAX + 69 * (SEATS_MAX / 3 + 1) + 64 * SEATS_MAX + 64;

    /// Asks for a part of the module with this digest.
    pub fn want_part(digest: Digest, part: Part) -> Self {
        match part {
            Part::Hashes => transfer::Message::WantModuleHashes(digest).into(),
            Part::Chunk(number) => Self::WantModule { digest, offset: number * CHUNK_BYTES as u32 },
        }
    }

    /// Decodes what a peer sent, and refuses an input that is too large to pass on.
    ///
    /// A list of empty items takes 50 times as much memory as it took on the wire. So only the
    /// kinds of message that carry a captured input may be large.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        // These bytes begin `Intake`, `Evidence`, `Original`, a `Committee` message with a
        // signature's proof, a `Restoration` message with a `Check`, and under 256 `Rivals`.
        let carries_input = matches!(
            bytes,
            [1 | 7 | 27, ..] | [2, 3, 0, ..] | [28, 2, ..] | [34, ..128, ..] | [34, _, 1, ..]
        );
        let fits = carries_input || bytes.len() <= LISTS_BYTES_MAX;
        let message: Self = fits.then(|| cordon_ledger::decode(bytes))??;
        message.input().is_none_or(|input| input.len() <= INPUT_BYTES_MAX).then_some(message)
    }

    /// The captured input that this message carries, if it carries one.
    fn input(&self) -> Option<&Bytes> {
        use cordon_committee::Message::Proof;
        use cordon_intake::Message as Intake;
        match self {
            Self::Intake(Intake::Handoff { input, .. } | Intake::Check { input, .. }) => {
                Some(input)
            }
            Self::Intake(Intake::Candidate(candidate)) | Self::Evidence(candidate) => {
                Some(&candidate.input)
            }
            Self::Rivals(rivals) => {
                rivals.all.iter().map(|it| &it.0.input).max_by_key(|it| it.len())
            }
            Self::Committee(Proof(_, proof)) => proof.candidate().map(|it| &it.input),
            Self::Original(input)
            | Self::Restoration(restoration::Message::Check { input, .. }) => Some(input),
            _ => None,
        }
    }
}

/// What a host says of itself, in answer to a recovery query.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    pub height: Height,
    pub entries: LogIndex,
    pub epoch: Epoch,
    pub ready: bool,
    /// The host has evidence that its disk lost something, and has not yet recovered.
    pub lost: bool,
    /// The host has voted on the block after `height`.
    pub voting: bool,
    /// The host is a member and cannot confirm, or is no member and cannot replay as a witness.
    pub paused: bool,
    /// The host's guard is set to allow something that the log blocks.
    pub overridden: bool,
    /// The host lacks a module that the log names.
    pub fetching: bool,
    /// The host has caught up once, and has no recent word from the committee.
    pub isolated: bool,
    /// A number drawn at each start, which shows whether the host has restarted between two
    /// answers.
    pub run: u64,
    /// The number of its newest certificate of confirmation by the committee of `epoch`.
    pub certificate: u64,
    /// The host has had work for the log for some seconds, and the log has not moved.
    pub stalled: bool,
    /// The host has yet to copy evidence or old blocks that it should keep.
    pub copying: bool,
    /// The host's disk has lost a binding vote on the block after `height`.
    pub forgot_vote: bool,
    /// How many candidates the host should keep, and has yet to copy.
    pub candidates_missing: u64,
    /// The hash of its last entry.
    pub head: Digest,
    /// Its wall clock, in seconds since 1970. Operators set a command's expiry by the members' clocks.
    pub date_seconds: u64,
    /// The host is a member, and knows that it has precommitted no handover as the next block.
    pub in_office: bool,
    /// The host has accepted a detection that is not confirmed yet, and may have its only copy.
    pub keeps_detection: bool,
    /// If the host keeps the whole log, it has synced every block up to this height.
    pub archived_through: Height,
    /// Only in a member's answer to `WantSealedPresence`: its term key's seal over [`Presence::statement`].
    /// Correct members erase those keys, so a retired committee cannot vouch for an old log.
    pub seal: Option<Seal>,
}

impl Presence {
    pub fn statement(&self, nonce: u64) -> Statement<'static> {
        let Self { epoch, height, head, .. } = *self;
        Statement::Presence { nonce, epoch, height, head }
    }

    pub fn sequence(&self) -> Sequence {
        Sequence { epoch: self.epoch, number: self.certificate }
    }
}

#[cfg(test)]
mod tests {
    use cordon_committee::{self as committee, Ballot, Proof};
    use cordon_ledger::{Batch, BuildId, Report, SecretKey, encode};

    use super::*;

    #[test]
    fn the_largest_proof_is_within_the_bound() {
        let signature = Signature { build: BuildId(u32::MAX), bug: [0; 16] };
        let seal = SecretKey::from_seed([0; 32]).seal(Digest::default(), &Statement::Roster);
        let reports = vec![Report { host: HostId(u32::MAX), seal }; SEATS_MAX / 3 + 1];
        let candidate = Candidate { signature, input: vec![0; INPUT_BYTES_MAX].into(), reports };
        let proof =
            committee::Message::Proof(Entry::Signature(signature), Proof::Candidate(candidate));
        assert!(encode(&Message::Committee(proof)).len() <= Message::BYTES_MAX);
    }

    #[test]
    fn only_a_captured_input_makes_a_message_large() {
        let signature = Signature { build: BuildId(0), bug: [0; 16] };
        let candidate =
            Candidate { signature, input: vec![0; 4 << 20].into(), reports: Vec::new() };
        let proof = committee::Message::Proof(
            Entry::Signature(signature),
            Proof::Candidate(candidate.clone()),
        );
        let submitted = Message::Intake(cordon_intake::Message::Candidate(candidate.clone()));
        let original = Message::Original(candidate.input.clone());
        let check = restoration::Message::Check { signature, input: candidate.input.clone() };
        for message in [
            submitted,
            original,
            check.into(),
            Message::Evidence(candidate),
            Message::Committee(proof),
        ] {
            assert_eq!(Message::decode(&encode(&message)), Some(message));
        }
        let batches = vec![Batch([].into()); 1 << 20];
        let ballot = committee::Message::Ballot(Ballot {
            height: Height(1),
            batches,
            votes: vec![],
            missed: 0,
            tickets: vec![],
        });
        assert_eq!(Message::decode(&encode(&Message::Committee(ballot))), None);
    }
}
