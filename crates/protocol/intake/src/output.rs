//! What intake asks its host to do, and what it tells its host.

use bytes::Bytes;
use cordon_ledger::{HostId, ReplayedCandidate, Seal, Signature};

use crate::message::Message;

/// Identifies one replay, from [`Output::Replay`] until its result comes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct JobId(pub(crate) u64);

pub enum Output {
    Send(Vec<HostId>, Message),
    /// The host must run `input` in the sandbox, and then call [`crate::Intake::on_replayed`].
    Replay {
        job: JobId,
        signature: Signature,
        input: Bytes,
    },
    /// This member has checked the candidate's reports and replayed its input.
    Admitted {
        from: HostId,
        replayed: ReplayedCandidate,
    },
    /// The host must send this report to the peer that asked for it with [`crate::Intake::on_restoration`].
    Restored {
        to: HostId,
        signature: Signature,
        seal: Seal,
    },
    /// This peer is still submitting a signature that the log already has, so its log is behind.
    PeerIsBehind(HostId),
    /// This host has gone ahead, or its aggregators are silent. It may have the only input for a signature,
    /// and should sync that.
    WentAhead,
    /// This host has gathered f+1 reports for the signature.
    Witnessed(Signature),
}

impl Output {
    pub(crate) fn reply(to: HostId, message: Message) -> Self {
        Self::Send(vec![to], message)
    }
}
