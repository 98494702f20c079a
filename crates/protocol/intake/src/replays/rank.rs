//! Ranks requests for a replay, so that true detections run ahead of junk.
//!
//! Any f+1 liars can seal reports for junk, so the number of reports shows nothing. But the roster
//! fixes each host's list of witnesses, and a liar cannot move its accomplices to the top of its own
//! list. A candidate is therefore ranked by how early its reporters come in its sender's list.

use cordon_ledger::{Candidate, Context, HostId, Signature};

use crate::assign::{aggregators, witnesses};
use crate::config::{NEAR_WITNESSES, TRUSTED_PLACE};

/// A place in a list of witnesses, in sixteenths so that a mean keeps its fraction. Lower is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank(u32);

/// The bands of ranks, best first. Within a band, senders take turns.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Class {
    Proof,
    Trusted,
    Untrusted,
    Banned,
}

impl Rank {
    const PLACE: u32 = 16;
    /// A candidate that this member has fetched from another member. Nothing else ranks so well.
    pub const PROOF: Self = Self(0);
    /// The worst rank that is still trusted.
    pub const TRUSTED: Self = Self(TRUSTED_PLACE * Self::PLACE);
    /// A request from a host that the roster has not assigned to this one.
    pub const UNASSIGNED: Self = Self(NEAR_WITNESSES as u32 * Self::PLACE);
    pub const BANNED: Self = Self(u32::MAX);

    /// The mean place of the candidate's reporters, with the sender itself in place 0.
    pub fn of_candidate(cx: Context, sender: HostId, candidate: &Candidate) -> Self {
        let assigned: Vec<_> =
            [sender].into_iter().chain(witnesses(cx.chain, sender)).take(NEAR_WITNESSES).collect();
        let place =
            |host| assigned.iter().position(|&other| other == host).unwrap_or(NEAR_WITNESSES);
        let total: usize = candidate.reporters().map(place).sum();
        let rank = Self(1 + total as u32 * Self::PLACE / candidate.reports.len().max(1) as u32);
        // After a handover, members pass on the candidates that they held. The reporters of those
        // come from the original submitter's list, and would rank as junk in the member's own.
        let was_member = cx.chain.outgoing().has(sender) || cx.chain.committee().has(sender);
        if was_member { rank.min(Self::TRUSTED) } else { rank }
    }

    pub fn of_check(cx: Context, sender: HostId) -> Self {
        let assigned = witnesses(cx.chain, sender).take(NEAR_WITNESSES).any(|host| host == cx.me);
        if assigned { Self(Self::PLACE) } else { Self::UNASSIGNED }
    }

    /// A handoff ranks behind an assigned check. Aggregators are assigned by bug, so a liar can reach
    /// any aggregator in its datacenter by inventing a suitable bug.
    pub fn of_handoff(cx: Context, sender: HostId, signature: Signature) -> Self {
        let assigned = aggregators(cx.chain, sender, signature).contains(&cx.me);
        if assigned || sender.as_operator().is_some() { Self::TRUSTED } else { Self::UNASSIGNED }
    }

    pub fn class(self) -> Class {
        match self {
            Self::PROOF => Class::Proof,
            Self::BANNED => Class::Banned,
            _ if self.is_trusted() => Class::Trusted,
            _ => Class::Untrusted,
        }
    }

    pub fn is_trusted(self) -> bool {
        self <= Self::TRUSTED
    }
}
