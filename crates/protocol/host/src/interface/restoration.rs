//! The messages with which a later detection replaces evidence that every host has lost.

use bytes::Bytes;
use cordon_ledger::{Seal, Signature};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Tells a member that the sender has just detected a bug which the log has already.
    Offer(Signature),
    /// Answers `Offer`. The member has asked for that evidence repeatedly, and has not got it.
    Wanted(Signature),
    /// Asks a witness to replay the input.
    Check { signature: Signature, input: Bytes },
    /// Answers `Check`, if the input trips the bug.
    Report { signature: Signature, seal: Seal },
    /// An operator asks a member which evidence it lacks.
    WantMissing { nonce: u64 },
    /// Answers `WantMissing` with a few signatures in force, those asked for most often first.
    Missing { nonce: u64, signatures: Vec<Signature> },
}
