//! What a member proposes in each round.
//!
//! In PBFT and Tendermint every round waits for its leader, so ten traitors in a row hold up the log
//! for seconds. Cordon's members have mostly replayed the same candidates, so each member proposes for
//! itself, by rules that make the proposals equal. A round in which they differ is *split*.
//!
//! - **Round 0:** a member proposes its pool, without the acceptances and joins that can wait. The
//!   round itself waits 200 ms after the first signature was pooled, unless that is a lone one (`Pool::signatures_wait`).
//! - **Later rounds:** it proposes the batch of the highest polka, if there is one, and otherwise the
//!   union of what the earlier rounds proposed. New candidates stay out of the union, so a stream of
//!   them cannot keep members apart, and a traitor must spend a fresh, true bug to split one round.
//! - **Round 2** first tries the entries that f+1 seats prevoted in round 1, which leaves out a bug that
//!   only traitors proposed. This rule is used only once, because under it members can swap sides for ever.
//!   If an earlier height of the term needed a leader, this round has one too.
//! - **From round 3** members follow a leader (see `leaders`), which guarantees that the height ends.
//!   Unless there is a polka, the leader adds new candidates, so that they need not wait for another
//!   height. A silent leader costs a timeout, after which the round goes on without it. A leader that
//!   leaves out what a quorum has just prevoted is not followed.
//!
//! If a rule yields more signatures than a batch can hold, `precedence` says which it takes.
//!
//! This file holds the rules, and `agreement/propose.rs` picks the one that applies.

use std::collections::BTreeMap;

use cordon_ledger::{Batch, Context, Entry, Round, Time};

use crate::config::PROOFS_PER_ASK_MAX;
use crate::pool::Pool;
use crate::precedence::Precedence;

pub(crate) enum Choice {
    Propose(Batch),
    /// Choose again at this time, or sooner if a proof or a vote arrives.
    Wait(Time),
    Nothing,
}

/// The entries that votes at this height have named, each with the first round that named it.
#[derive(Default)]
pub(crate) struct NamedEntries(BTreeMap<Entry, Round>);

impl NamedEntries {
    /// Keeps the entries that pass `matters`. For other members' votes those are the entries that the pool
    /// has or is fetching, so the pool's limits bound this map too.
    pub fn add(&mut self, round: Round, batch: &Batch, matters: impl Fn(&Entry) -> bool) {
        for entry in batch.entries().iter().filter(|entry| matters(entry)) {
            self.0
                .entry(entry.clone())
                .and_modify(|first| *first = round.min(*first))
                .or_insert(round);
        }
    }

    /// The union of the rounds before `round`, without the entries that nobody has proved in time.
    ///
    /// An entry that is first named long after this member `entered` the round does not lengthen the wait
    /// for proofs. Traitors could otherwise prolong the wait by taking turns to name something new.
    pub fn union(
        &self,
        cx: Context,
        pool: &Pool,
        precedence: &Precedence,
        round: Round,
        entered: Time,
    ) -> Choice {
        let earlier = || self.0.iter().filter(|&(_, &first)| first < round).map(|(entry, _)| entry);
        let latest_start = entered + cx.chain.fleet().genesis().round_trip / 2;
        // Round 1 ends most heights, so it also waits for the replays that spare the block its vouchers.
        let is_awaited = |it: &&Entry| it.signature().is_some_and(|it| pool.awaits_candidate(it));
        let unreplayed = earlier().filter(|_| round == Round(1)).filter(is_awaited);
        let replays = pool.candidates.awaited_until(cx, unreplayed, entered);
        if let Some(until) = pool.fetcher.awaited_until(cx, earlier(), latest_start).max(replays) {
            return Choice::Wait(until);
        }
        precedence
            .select(earlier().filter(|entry| pool.may_propose(entry)))
            .map_or_else(|| own(cx, pool), Choice::Propose)
    }
}

/// Round 2's rule: the entries that are in f+1 of `batches`. Returns `None` if this member has checked
/// none of them and has stopped waiting for their proofs.
pub(crate) fn common<'a>(
    cx: Context,
    pool: &Pool,
    precedence: &Precedence,
    batches: impl Iterator<Item = &'a Batch>,
    entered: Time,
) -> Option<Choice> {
    let entries = named_by(cx.chain.committee().weak_quorum(), batches);
    if let Some(until) = pool.fetcher.awaited_until(cx, entries.iter().copied(), entered) {
        return Some(Choice::Wait(until));
    }
    precedence
        .select(entries.into_iter().filter(|entry| pool.may_propose(entry)))
        .map(Choice::Propose)
}

/// A leader's rule: the entries that are in f+1 of `batches`, and as many others as a member can fetch
/// in one request. Without that limit, traitors could give a correct leader more candidates than the
/// other members can check in time.
pub(crate) fn lead<'a>(
    cx: Context,
    pool: &Pool,
    batches: impl Iterator<Item = &'a Batch>,
    entered: Time,
) -> Choice {
    let mut known = named_by(cx.chain.committee().weak_quorum(), batches);
    if let Some(until) = pool.fetcher.awaited_until(cx, known.iter().copied(), entered) {
        return Choice::Wait(until);
    }
    known.retain(|entry| pool.may_propose(entry));
    let more = pool.due(cx).filter(|entry| known.binary_search(entry).is_err());
    pool.select_oldest(more.take(PROOFS_PER_ASK_MAX).chain(known.iter().copied()))
        .map_or(Choice::Nothing, Choice::Propose)
}

/// The entries that are in at least `seats` of `batches`, in ascending order.
pub(crate) fn named_by<'a>(
    seats: usize,
    batches: impl Iterator<Item = &'a Batch>,
) -> Vec<&'a Entry> {
    let mut tally = BTreeMap::new();
    batches.flat_map(Batch::entries).for_each(|entry| *tally.entry(entry).or_insert(0) += 1);
    tally.into_iter().filter(|&(_, count)| count >= seats).map(|(entry, _)| entry).collect()
}

/// Round 0's rule: everything in the pool that is due.
pub(crate) fn own(cx: Context, pool: &Pool) -> Choice {
    pool.select_oldest(pool.due(cx)).map_or(Choice::Nothing, Choice::Propose)
}

/// Replaces a handover that would leave out an inherited signature. If the outgoing committee confirmed that, f+1
/// correct members have had it since the term began, so no such handover gets a polka.
pub(crate) fn without_early_handover(cx: Context, pool: &Pool, batch: Batch) -> Batch {
    let is_early = pool.inherited().any(|entry| batch.entries().binary_search(entry).is_err())
        && cx.chain.successor(&batch).is_some();
    Batch::select(pool.inherited().filter(|_| is_early)).unwrap_or(batch)
}

/// Follows a leader's batch, unless an entry in it has expired.
pub(crate) fn led(cx: Context, pool: &Pool, batch: &Batch) -> Choice {
    let has_expired = |entry| pool.has_expired(entry);
    if batch.entries().iter().any(has_expired) { Choice::Nothing } else { checked(cx, pool, batch) }
}

/// Follows a leader's or a polka's batch, but only once this member has checked every entry in it.
pub(crate) fn checked(cx: Context, pool: &Pool, batch: &Batch) -> Choice {
    if batch.entries().iter().all(|entry| pool.has(entry)) {
        return Choice::Propose(batch.clone());
    }
    pool.fetcher.awaited_until(cx, batch.entries(), cx.now).map_or(Choice::Nothing, Choice::Wait)
}
