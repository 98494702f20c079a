//! A member's own votes at one height. Each is synced, then sealed, and then resent until the height ends.

use std::collections::VecDeque;

use cordon_ledger::{Batch, Context, Phase, Signature, Time};

use crate::config::{
    BALLOT_BYTES_PER_MS, BALLOT_RESEND_MS, BALLOT_VOTES_MAX, LAGS_PER_REPEAT, ONE_PACKET_BYTES,
};
use crate::leaders::Ticket;
use crate::message::{Ballot, Vote};
use crate::pool::Pool;
use crate::wal::UnsealedVote;

/// What a vote's seals will say of this member's replays. That is decided before the vote's sync, so the sync makes
/// every candidate durable that they attest to.
#[derive(Default)]
pub(crate) struct Replays {
    /// See [`Vote::unreplayed`].
    pub unreplayed: Vec<Signature>,
    pub is_cumulative: bool,
}

impl Replays {
    pub fn of(vote: &UnsealedVote, pool: &Pool, has_all_evidence: bool) -> Self {
        let (Phase::Precommit, Some(batch)) = (vote.phase, &vote.batch) else {
            return Self::default();
        };
        let unreplayed =
            Vec::from_iter(batch.signatures().filter(|&it| pool.candidate(it).is_none()));
        let is_cumulative =
            has_all_evidence && batch.has_only_signatures() && unreplayed.is_empty();
        Self { unreplayed, is_cumulative }
    }
}

#[derive(Default)]
pub(crate) struct OwnVotes {
    /// Written, oldest first, and each waiting for its sync.
    pub unsynced: VecDeque<(UnsealedVote, Replays)>,
    /// How many of those have been synced since, and are yet to be sealed.
    pub synced: usize,
    /// The latest that were sealed, oldest first.
    sealed: VecDeque<(Vote, Option<Batch>)>,
    /// How many times the ballot has been sent since it last changed.
    sent: usize,
    resend: Option<Time>,
}

impl OwnVotes {
    pub fn has_voted(&self) -> bool {
        !self.sealed.is_empty() || !self.unsynced.is_empty()
    }

    /// The vote gets its batch's place in each ballot that it is sent with.
    pub fn on_sealed(&mut self, vote: Vote, batch: Option<Batch>) {
        if self.sealed.len() == BALLOT_VOTES_MAX {
            self.sealed.pop_front();
        }
        self.sealed.push_back((vote, batch));
        self.sent = 0;
    }

    pub fn times_sent(&self) -> usize {
        self.sent
    }

    /// Returns the ballot, which the caller must send, and schedules its next repeat.
    pub fn ballot_to_send(
        &mut self,
        cx: Context,
        lag: Time,
        missed: u128,
        tickets: Vec<Ticket>,
    ) -> Ballot {
        let (mut batches, mut votes) = (Vec::new(), Vec::new());
        for (vote, batch) in &self.sealed {
            let place = |batch: &Batch| {
                batches.iter().position(|other| other == batch).unwrap_or_else(|| {
                    batches.push(batch.clone());
                    batches.len() - 1
                }) as u8
            };
            votes.push(Vote { batch: batch.as_ref().map(place), ..vote.clone() });
        }
        let bulk = batches.iter().map(Batch::bytes).sum::<usize>().saturating_sub(ONE_PACKET_BYTES);
        let wait = BALLOT_RESEND_MS[self.sent.min(BALLOT_RESEND_MS.len() - 1)]
            + (bulk / BALLOT_BYTES_PER_MS) as u64;
        self.resend = Some(cx.now + Time::from_millis(wait) + lag * LAGS_PER_REPEAT);
        self.sent += 1;
        Ballot { height: cx.chain.height().next(), batches, votes, missed, tickets }
    }

    pub fn stop_resending(&mut self) {
        self.resend = None;
    }

    /// When the ballot is to be repeated.
    pub fn next_tick(&self) -> Option<Time> {
        self.resend
    }
}
