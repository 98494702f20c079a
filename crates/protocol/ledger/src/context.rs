//! What the other protocol crates may read of their host.

use crate::{Chain, ConfirmedSignatures, HostId, Sequence, Signature, Time};

/// The read-only view of its host that each part of the protocol is given at every step.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub now: Time,
    pub me: HostId,
    pub chain: &'a Chain,
    pub confirmed: &'a ConfirmedSignatures,
}

impl Context<'_> {
    /// The number of the newest certificate of confirmation that this host has from the sitting
    /// committee.
    pub fn sequence(&self) -> Sequence {
        self.confirmed.sequence(self.chain)
    }

    /// The same number, or 0 if the log has settled every signature of this host's certificates. A peer with as long
    /// a log, and a certificate of at least this number, lacks nothing that this host has seen confirmed.
    pub fn unordered_number(&self) -> u64 {
        if self.confirmed.has_unordered() { self.sequence().number } else { 0 }
    }

    /// Whether this host has a certificate for `signature`, and its log does not have the signature yet. The signature
    /// then reaches the log whatever becomes of this host.
    pub fn is_confirmed(&self, signature: Signature) -> bool {
        self.confirmed.has(self.chain, signature)
    }

    /// Whether this host enforces `signature` ahead of its log, on a certificate or on a voucher.
    pub fn enforces(&self, signature: Signature) -> bool {
        self.is_confirmed(signature) || self.confirmed.voucher(self.chain, signature).is_some()
    }
}
