//! The messages between a submitter and its aggregators, its witnesses and the committee's members.
//!
//! The order of the variants is part of the wire format (`crates/protocol/README.md`).

use bytes::Bytes;
use cordon_ledger::{Candidate, Seal, Signature};
use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
pub enum Message {
    /// A submitter tells an aggregator that it has an input for this signature.
    Offer(Signature),
    /// Answers an `Offer` or a `Claim`: the sender lacks such an input, and asks for it.
    Want(Signature),
    /// Answers an `Offer`, a `Claim` or a `Candidate`: the signature is on its way without more from the submitter.
    Adopted(Signature),
    /// A submitter that has no candidate answers `Want` with the input. Operators submit exploits this way too.
    Handoff { signature: Signature, input: Bytes },
    /// A submitter asks a witness to replay the input.
    Check { signature: Signature, input: Bytes },
    /// A witness answers a `Check`: its replay tripped the bug, and this is its seal on that fact.
    Report { signature: Signature, seal: Seal },
    /// A submitter gives a member the input and f+1 reports.
    Candidate(Candidate),
    /// The sender cannot take the request now, and the submitter should try again later.
    Busy(Signature),
    /// A submitter that the members have told to `Recruit` asks whether this host would replay an input.
    Ask(Signature),
    /// Answers an `Ask`.
    Willing(Signature),
    /// A submitter whose signature is still not in the log turns to a member.
    Claim(Claim),
    /// Answers a `Claim`: the member has fewer than f+1 reports, so the submitter may look for witnesses.
    Recruit(Signature),
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub signature: Signature,
    /// The sender's seal over [`cordon_ledger::Statement::detection`].
    pub seal: Seal,
    pub input_bytes: u32,
    pub has_candidate: bool,
}

impl Message {
    pub fn signature(&self) -> Signature {
        match *self {
            Self::Offer(signature) | Self::Want(signature) | Self::Adopted(signature) => signature,
            Self::Handoff { signature, .. } | Self::Check { signature, .. } => signature,
            Self::Report { signature, .. } | Self::Busy(signature) => signature,
            Self::Ask(signature) | Self::Willing(signature) | Self::Recruit(signature) => signature,
            Self::Claim(Claim { signature, .. }) => signature,
            Self::Candidate(ref candidate) => candidate.signature,
        }
    }
}

/// Never prints an input, because an input is a working exploit and may hold a customer's data.
impl std::fmt::Debug for Message {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let name: &str = self.into();
        write!(f, "{name}({:?})", self.signature())
    }
}
