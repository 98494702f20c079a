//! The messages between members. The order of variants and fields is the wire format (`crates/protocol/README.md`).

use cordon_ledger::{
    Batch, Candidate, Confirmation, Context, Digest, Entry, Epoch, Height, Phase, Quorum, Round,
    Seal, Seat, Sequence, Signature, Statement, Voucher,
};
use serde::{Deserialize, Serialize};

use crate::config::{BALLOT_TICKETS_MAX, BALLOT_VOTES_MAX, HOLDS_SIGNATURES_MAX};
use crate::leaders::Ticket;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Ballot(Ballot),
    /// Shows a polka to members that may have missed some of its prevotes.
    Polka {
        height: Height,
        polka: Polka,
    },
    /// Asks for the proofs of entries that the receiver has proposed and the sender has not checked.
    WantProofs(Vec<Entry>),
    /// Answers `WantProofs` or `WantCandidates`, for one entry.
    Proof(Entry, Proof),
    /// Shows that the sender is alive. It gives the height of the sender's log, the number of its newest
    /// certificate of confirmation, and all the reconfiguration votes that it now casts.
    Heartbeat {
        height: Height,
        sequence: Sequence,
        reconfiguration_votes: Vec<(Entry, Seal)>,
        /// The signatures for which the sender has only the outgoing committee's voucher. No list can name those, and
        /// nor can the first prevote of a member that has restarted.
        unlisted: Vec<Signature>,
    },
    /// Proves that a member has voted twice in one step.
    Accuse(Equivocation),
    /// Proposes a list for the next certificate of confirmation, with the sender's seal on that list.
    Confirm {
        list: Confirmation,
        seal: Seal,
        /// See [`Vote::unreplayed`].
        unreplayed: Vec<Signature>,
    },
    /// Gives the sender's seal on a list that the receiver proposed, which is named by its hash.
    Countersign {
        digest: Digest,
        seal: Seal,
        unreplayed: Vec<Signature>,
    },
    Holds(Holds),
    /// The sender's parts of the vouchers for these signatures, whose candidates it has staged. Each comes with
    /// the rest of its statement, so that a member whose log is behind or ahead is not taken for a forger, and with the size of its input.
    Replayed(Epoch, Vec<(Signature, Option<Height>, Seal, u32)>),
    /// Asks for the candidates of signatures that the receiver has named and the sender has not replayed.
    WantCandidates(Vec<Signature>),
}

/// Says that the sender, a member or a nominee, has the voucher of each of these signatures on its disk.
/// It keeps each until a block above `height` has the signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holds {
    pub height: Height,
    pub signatures: Vec<Signature>,
    /// Whether the receiver is to say which of them it has too.
    pub wants_answer: bool,
}

/// A member's latest votes at one height. Each ballot repeats the votes just before the newest,
/// so a lost ballot is repaired by the next.
///
/// Tendermint's proposal message does not exist here. A prevote carries its batch, and a leader
/// proposes by prevoting.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballot {
    pub height: Height,
    pub batches: Vec<Batch>,
    pub votes: Vec<Vote>,
    /// A bitmap of the seats whose prevote the sender lacks, in any round before its own.
    pub missed: u128,
    /// The sender's claims to lead the round of its latest vote, and the next.
    pub tickets: Vec<Ticket>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub round: Round,
    pub phase: Phase,
    /// A place in the ballot's `batches`, or `None` for a nil vote.
    pub batch: Option<u8>,
    pub seal: Seal,
    /// The member's seal on the cumulative precommit (see `agreement/decision.rs`). It is given with a
    /// precommit for a batch of signatures alone, by a member that has replayed every signature in the log.
    pub cumulative: Option<Seal>,
    /// The signatures in a precommit's batch that the member has not replayed, in ascending order. The seal
    /// covers them: see [`Statement::except`].
    pub unreplayed: Vec<Signature>,
}

/// 2f+1 prevotes for one batch in one round (Tendermint, line 36). PBFT calls this a prepared certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Polka {
    pub round: Round,
    pub batch: Batch,
    pub prevotes: Quorum,
}

/// The evidence with which any member can check an entry for itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proof {
    /// Lets a member replay a signature, but not vote for it. Version 0.1.0 had no vouchers, and stored only these.
    Candidate(Candidate),
    /// For a draw, a replacement or an expiry: 2f+1 members' reconfiguration votes.
    ReconfigurationVote(Quorum),
    /// The entry is its own proof. A command, an acceptance or a join carries its seals, and a
    /// checkpoint is compared with the member's own state.
    SelfContained,
    /// For a signature. On the disk it has the candidate too, if the host has replayed one.
    Vouched(Voucher, Option<Candidate>),
}

/// Two different votes that one member sealed for the same step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Equivocation {
    pub seat: Seat,
    pub height: Height,
    pub round: Round,
    pub phase: Phase,
    pub votes: [(Option<Digest>, Seal); 2],
    /// The [`Vote::unreplayed`] of each.
    pub unreplayed: [Vec<Signature>; 2],
}

impl Message {
    pub(crate) fn replayed(cx: Context, seals: &[(Signature, Seal, u32)]) -> Self {
        let part = |&(it, seal, bytes): &(_, _, _)| (it, cx.chain.ordered_in(it), seal, bytes);
        Self::Replayed(cx.chain.committee().epoch(), seals.iter().map(part).collect())
    }
}

impl Ballot {
    /// Whether the ballot is within its limits, and each vote names one of its batches.
    pub(crate) fn is_well_formed(&self) -> bool {
        let mut places = self.votes.iter().filter_map(|vote| vote.batch);
        self.votes.len() <= BALLOT_VOTES_MAX
            && self.batches.len() <= BALLOT_VOTES_MAX
            && self.tickets.len() <= BALLOT_TICKETS_MAX
            && self.batches.iter().all(Batch::is_well_formed)
            && places.all(|place| usize::from(place) < self.batches.len())
            && self.votes.iter().all(|vote| {
                let batch = vote.batch.filter(|_| vote.phase == Phase::Precommit);
                let batch = batch.map(|place| &self.batches[usize::from(place)]);
                are_among(&vote.unreplayed, |it| batch.is_some_and(|batch| batch.has_signature(it)))
            })
    }

    /// The height and the latest step at which the ballot votes. A newer ballot has a greater value.
    pub(crate) fn progress(&self) -> (Height, Option<(Round, Phase)>) {
        (self.height, self.votes.iter().map(|vote| (vote.round, vote.phase)).max())
    }
}

/// Whether a seal's `unreplayed` signatures are in order, and what it seals `has` them all.
pub(crate) fn are_among(unreplayed: &[Signature], has: impl Fn(Signature) -> bool) -> bool {
    unreplayed.is_sorted_by(|a, b| a < b) && unreplayed.iter().all(|&it| has(it))
}

impl Holds {
    pub(crate) fn is_well_formed(&self) -> bool {
        self.signatures.len() <= HOLDS_SIGNATURES_MAX
    }
}

impl Proof {
    pub fn candidate(&self) -> Option<&Candidate> {
        match self {
            Self::Candidate(candidate) => Some(candidate),
            Self::Vouched(_, candidate) => candidate.as_ref(),
            Self::ReconfigurationVote(_) | Self::SelfContained => None,
        }
    }

    pub fn voucher(&self) -> Option<&Voucher> {
        if let Self::Vouched(voucher, _) = self { Some(voucher) } else { None }
    }

    pub fn signature(&self) -> Option<Signature> {
        self.voucher().map(|it| it.signature).or(self.candidate().map(|it| it.signature))
    }

    /// What is sent to a member that wants the proof. An input is sent only on request, so no vote waits for one.
    pub(crate) fn without_candidate(&self) -> Self {
        self.voucher().map_or_else(|| self.clone(), |it| Self::Vouched(it.clone(), None))
    }
}

impl Equivocation {
    /// Whether the two votes differ, and the accused seat sealed both. The seat must exist.
    pub(crate) fn is_proved(&self, cx: Context) -> bool {
        let Self { seat, height, round, phase, votes, ref unreplayed } = *self;
        let committee = cx.chain.committee();
        let sealed = |((head, seal), unreplayed): (_, &Vec<_>)| {
            let vote = Statement::Vote { epoch: committee.epoch(), height, round, phase, head };
            cx.chain.verify_seal(committee.key_of(seat), &vote.except(cx.chain, unreplayed), seal)
        };
        votes[0].0 != votes[1].0 && votes.into_iter().zip(unreplayed).all(sealed)
    }
}
