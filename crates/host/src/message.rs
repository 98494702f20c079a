//! Everything that hosts and operators say to each other.
//!
//! Variants are encoded by position: add new ones at the end, and an older host drops them.

use std::collections::BTreeMap;

use bytes::Bytes;
use cordon_ledger::{Case, Digest, Entry, Epoch, Height, HostId, LogIndex, Signature};
use serde::{Deserialize, Serialize};

use crate::Stage;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Gossip(cordon_gossip::Message),
    Intake(cordon_intake::Message),
    Committee(cordon_committee::Message),
    /// A host that has just started asks where the log stands. So does `cordon status`.
    Roll {
        nonce: u64,
    },
    Present {
        nonce: u64,
        presence: Presence,
    },
    /// An order or an acceptance, for a member to propose.
    Submit(Entry),
    /// Answered for members and operators only.
    WantEvidence(Signature),
    Evidence(Case),
    WantModule {
        digest: Digest,
        offset: u32,
    },
    Module {
        digest: Digest,
        offset: u32,
        bytes: Bytes,
    },
    /// When the signature at this index passed this host. Answered for operators only.
    WantTimeline(LogIndex),
    Timeline(LogIndex, Timeline),
}

/// In microseconds since 1970, by the sender's own clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    pub stages: BTreeMap<Stage, u64>,
    pub enforced_at_us: u64,
    /// Empty unless the sender holds the evidence.
    pub reporters: Vec<HostId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    pub height: Height,
    pub entries: LogIndex,
    pub epoch: Epoch,
    pub ready: bool,
    /// It has evidence that its disk lost something, and has not yet recovered.
    pub lost: bool,
    /// It has voted on the block after `height`.
    pub voting: bool,
    /// It is a member, and cannot confirm anything now.
    pub paused: bool,
    /// Its guard is set to allow something that the log blocks.
    pub overridden: bool,
    /// It lacks a module that the log names.
    pub fetching: bool,
}
