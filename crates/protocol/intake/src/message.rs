//! The messages between a submitter and its aggregators, its witnesses and the committee's members.
//!
//! The order of the variants is part of the wire format (`docs/protocol.md`).

use bytes::Bytes;
use cordon_ledger::{Candidate, HostId, Seal, Signature};
use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
pub enum Message {
    /// A submitter tells an aggregator or a member that it has an input for this signature.
    Offer(Signature),
    /// Answers an `Offer`: the sender lacks such an input, and asks for it.
    Want(Signature),
    /// Answers an `Offer` or a `Candidate`: the sender has replayed an input for this signature,
    /// and will itself work to get the signature into the log.
    Adopted(Signature),
    /// A submitter answers an aggregator's `Want` with the input. Operators submit exploits this way too.
    Handoff { signature: Signature, input: Bytes },
    /// A submitter asks a witness to replay the input.
    Check { signature: Signature, input: Bytes },
    /// A witness answers a `Check`: its replay tripped the bug, and this is its seal on that fact.
    Report { signature: Signature, seal: Seal },
    /// A submitter gives a member the input and f+1 reports.
    Candidate(Candidate),
    /// The sender cannot take the request now, and the submitter should try again later.
    Busy(Signature),
    /// A submitter whose first witnesses are silent asks whether this host would replay an input.
    Ask(Signature),
    /// Answers an `Ask`.
    Willing(Signature),
    /// A submitter that lacks witnesses asks a member who else has an input for this signature.
    Seek(Signature),
    /// Answers a `Seek`.
    Detectors { signature: Signature, hosts: Vec<HostId> },
}

impl Message {
    pub fn signature(&self) -> Signature {
        match *self {
            Self::Offer(signature) | Self::Want(signature) | Self::Adopted(signature) => signature,
            Self::Handoff { signature, .. } | Self::Check { signature, .. } => signature,
            Self::Report { signature, .. } | Self::Busy(signature) => signature,
            Self::Ask(signature) | Self::Willing(signature) | Self::Seek(signature) => signature,
            Self::Detectors { signature, .. } => signature,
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
