//! The entries that the log holds, and the hash chain that links them.

use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use crate::{
    BugId, BuildId, Checkpoint, Digest, Epoch, Height, HostId, Join, LogIndex, PublicKey, Seal,
    SignedCommand,
};

/// The name of one bug of one build. A signature holds no pattern, so a liar cannot widen it to
/// match legitimate requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Signature {
    pub build: BuildId,
    pub bug: BugId,
}

impl Signature {
    /// The name of the bug in logs, metrics and commands. It has twelve hexadecimal digits, which
    /// makes it too long to be mistaken for a log index.
    pub fn short_name(self) -> String {
        hex::encode(&self.bug[..6])
    }
}

/// A nominee's acceptance of its seat, which announces the fresh key that it will vote with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Accept {
    pub host: HostId,
    pub epoch: Epoch,
    pub key: PublicKey,
    /// The seal of the host's identity key over [`crate::Statement::Accept`].
    pub seal: Seal,
}

/// One item of the log. A variant's position is its number on the wire, and its discriminant gives the
/// order within a batch.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[repr(u8)]
pub enum Entry {
    Signature(Signature),
    Accept(Box<Accept>),
    /// A member or nominee has failed: draw another host for that seat alone.
    Replace {
        epoch: Epoch,
        draw: u64,
        host: HostId,
    },
    /// The term is over: draw a whole committee.
    Draw {
        epoch: Epoch,
        draw: u64,
    },
    Checkpoint(Checkpoint),
    /// The token with this key has expired, by the clocks of 2f+1 members.
    Expire {
        epoch: Epoch,
        token: PublicKey,
    },
    /// A host enrols itself with a token, or takes a new address.
    Join(Box<Join>),
    /// Has no effect. It ends a height at which members prevoted for a command that has since
    /// expired, so that a traitor cannot complete the polka later.
    Lapse {
        epoch: Epoch,
        height: Height,
    },
    Command(Box<SignedCommand>) = 9,
    /// Nominates one of the term's two lists afresh: that of the last draw if `same`, or else the other.
    Redraw {
        epoch: Epoch,
        draw: u64,
        same: bool,
    } = 8,
}

impl Entry {
    /// This entry's hash, which commits to the whole log before it and to where each block begins.
    /// Covered blocks have no seals of their own, so a liar could otherwise move entries between them.
    pub fn hash(&self, previous: Digest, index: LogIndex, begins_block: bool) -> Digest {
        // With labels this short, a signature's entry fits one 64-byte block of BLAKE3.
        Digest::of(if begins_block { "block" } else { "entry" }, &(previous, index, self))
    }

    pub fn signature(&self) -> Option<Signature> {
        match self {
            Self::Signature(signature) => Some(*signature),
            _ => None,
        }
    }

    /// The epoch whose members must vote for this entry, if the entry needs 2f+1 reconfiguration
    /// votes.
    pub fn reconfiguration_vote_epoch(&self) -> Option<Epoch> {
        match *self {
            Self::Replace { epoch, .. }
            | Self::Draw { epoch, .. }
            | Self::Redraw { epoch, .. }
            | Self::Expire { epoch, .. }
            | Self::Lapse { epoch, .. } => Some(epoch),
            _ => None,
        }
    }

    pub fn command(&self) -> Option<&SignedCommand> {
        if let Self::Command(signed) = self { Some(signed) } else { None }
    }

    pub fn is_join(&self) -> bool {
        matches!(self, Self::Join(_))
    }

    /// The `kind` that the API shows.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Command(signed) => signed.command.kind(),
            _ => self.into(),
        }
    }
}
