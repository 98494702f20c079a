//! The messages that hosts exchange in gossip.

use cordon_ledger::{Block, Certificate, Context, Epoch, Height, Sequence, Voucher};
use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use crate::pulse::{Beat, ChainEnds, Preimage, Proof, Pulse};

/// A gossip message. The order of the variants is part of the wire format (`crates/protocol/README.md`).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr)]
pub enum Message {
    /// Consecutive blocks, from the height `first`. `more` is set if the sender's log goes on after
    /// them.
    Blocks {
        first: Height,
        blocks: Vec<Block>,
        more: bool,
    },
    /// The height of the sender's log, and the number of its newest certificate of confirmation.
    Have(Height, Sequence),
    /// As `Have`, and asks the receiver to answer with its own `Have`.
    Poll(Height, Sequence),
    /// Asks for a page of blocks, from the height `first`.
    Pull {
        first: Height,
    },
    /// A certificate of confirmation.
    Certificate(Certificate),
    /// Asks for the receiver's newest certificate.
    PullCertificate,
    /// One member's beat, for the other members of that epoch.
    Beat(Epoch, Beat),
    Pulse(Pulse),
    /// As `Poll`, and asks for a pulse of this [rank](Pulse::rank) or a higher one.
    WantPulse {
        nonce: u64,
        height: Height,
        sequence: Sequence,
        rank: u64,
    },
    Answer(Answer),
    /// Asks a nearby host for one pulse of this rank or a higher one, as soon as it has that.
    Graft {
        rank: u64,
    },
    /// As `Beat`, with a preimage that hashes to one of these ends.
    HashedBeat(Epoch, Beat<Preimage>, Box<ChainEnds>),
    /// A pulse in which some beats have preimages, with those of the seats' ends that the receiver may lack.
    HashedPulse(Pulse<Proof>, Vec<(u8, ChainEnds)>),
    /// Asks for the receiver's newest pulse again, with all of its ends.
    WantChainEnds,
    /// The sitting committee's voucher for a lone signature, which the receiver may enforce.
    Voucher(Voucher),
    /// Gives a member a voucher that the sender enforces, and for which no certificate or block has come.
    HandBack(Voucher),
    /// Asks the sender's parent to send it each certificate and block at once, for a while.
    DoNotHold,
    /// Asks a nearby host to push everything to the sender for a while, in place of its parent.
    Foster,
}

/// The answer to [`Message::WantPulse`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub nonce: u64,
    pub height: Height,
    pub sequence: Sequence,
    /// The fleet's clock, if the sender is a member.
    pub clock: Option<u64>,
    pub pulse: Option<Pulse>,
}

impl Message {
    pub fn have(cx: Context) -> Self {
        Self::Have(cx.chain.height(), cx.sequence())
    }

    pub fn poll(cx: Context) -> Self {
        Self::Poll(cx.chain.height(), cx.sequence())
    }

    /// `pulse`, in the form that every version reads if it has no preimage.
    pub(crate) fn pulse(pulse: Pulse<Proof>, ends: Vec<(u8, ChainEnds)>) -> Self {
        pulse.sealed().map_or(Self::HashedPulse(pulse, ends), Self::Pulse)
    }

    /// Whether this is a certificate, a voucher, a pulse or a single block, of which a host gets copies from many
    /// peers.
    pub fn is_push(&self) -> bool {
        matches!(
            self,
            Self::Certificate(_) | Self::Voucher(_) | Self::Pulse(_) | Self::HashedPulse(..)
        ) || self.pushed().is_some()
    }

    /// The height of the block, if this message is the push of a single block and not a page of a
    /// catch-up.
    pub fn pushed(&self) -> Option<Height> {
        match self {
            Self::Blocks { first, blocks, more: false } if blocks.len() == 1 => Some(*first),
            _ => None,
        }
    }
}
