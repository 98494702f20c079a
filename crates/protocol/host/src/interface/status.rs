//! What a host says of itself to its operators.

use std::collections::BTreeSet;

use cordon_intake as intake;
use cordon_ledger::{BuildId, Digest, Round};
use serde::Serialize;

use super::lease::NotReady;
use super::message::Presence;

#[derive(Clone, Debug)]
pub struct Status {
    pub presence: Presence,
    pub not_ready: Option<NotReady>,
    /// Why this host cannot confirm anything, if it is a member and cannot.
    pub waiting: Option<Waiting>,
    /// The round that this host is in, if it is a member.
    pub round: Option<Round>,
    /// Whether this host leads that round.
    pub leads: bool,
    /// Entries that this member has checked and that are not in the log yet.
    pub pending: usize,
    /// The total size of the inputs that this member keeps in its memory for those.
    pub input_bytes: usize,
    pub queued: usize,
    pub submitting: usize,
    /// Candidates that this host should keep, and has yet to copy. For a member, that includes the
    /// candidates of signatures that are confirmed and not yet ordered.
    pub candidates_missing: usize,
    pub counts: intake::Counts,
    /// Signatures that this host enforces, and that are not in its log yet.
    pub unordered: usize,
    /// Certificates of confirmation from peers whose seals this host has checked.
    pub certificates_checked: u64,
    pub forged_blocks: u64,
    /// The committee is sitting beyond its term, because a draw could not fill its seats.
    pub rotation_stalled: bool,
}

/// Why a member is not voting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Waiting {
    /// It has started, and too few peers have confirmed that its log is whole.
    RecoveryQuery,
    /// Its log was once longer, and no host that it can reach has the rest.
    LogLost,
    /// More than f members have lost their disks, so it is asking every host for the log.
    Survey,
    /// Its disk has lost a vote on the next block, so the other members must certify that block.
    VoteLost,
    /// It is still loading the modules on its disk.
    NoModule,
    /// The key for its term is missing.
    NoKey,
    /// Fewer than 2f+1 members are in touch.
    NoQuorum,
    /// It cannot write its store, and a vote must be saved before it is cast.
    DiskFailing,
    /// It cannot start the sandbox of some live build, and so can confirm nothing there.
    NoSandbox,
}

/// A job for which [`crate::Host::unfit_for`] judges the host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Taking a seat.
    Nominee,
    /// Keeping one.
    Member,
    /// Being a witness, an aggregator or the host of a detector, for this build.
    Replayer(BuildId),
}

/// What the shell knows of its sandboxes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sandboxes {
    /// The machine lacks something that every sandbox needs.
    pub is_unsupported: bool,
    /// The modules whose sandboxes failed to start when they were last tried.
    pub broken: BTreeSet<Digest>,
    /// Whether a module could not be saved, and runs from memory.
    pub has_unsaved_module: bool,
}

impl Sandboxes {
    pub fn can_start(&self, module: Digest) -> bool {
        !self.is_unsupported && !self.broken.contains(&module)
    }
}
