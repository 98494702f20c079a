//! Makes a block's certificate from the precommits, in the best form that they allow.
//!
//! A member that has replayed every signature in the log adds a second seal to its precommit, which
//! says so. If 2f+1 members do that, those seals become a *cumulative* certificate, and a host that is far
//! behind need not check the certificates before it. At the other extreme, a certificate must carry the
//! vouchers of the signatures that any of its signers has not replayed. The first 2f+1 precommits may not be
//! the best, so a member waits briefly for the rest.

use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::{
    Batch, Block, CertificateKind, Context, Digest, Quorum, Round, Seat, Signature, Time,
};

use crate::batches::Batches;
use crate::config::CUMULATIVE_WAIT;
use crate::message::Vote;
use crate::pool::Pool;

#[derive(Default)]
pub(super) struct Decision {
    /// The precommits that the member has counted, each with its batch's head.
    precommits: BTreeMap<Round, BTreeMap<Seat, (Option<Digest>, Vote)>>,
    /// Rounds with a new precommit, or with a quorum for which this member lacks a voucher.
    to_tally: BTreeSet<Round>,
    /// The round, the head and the batch that have been decided, and the time when the wait ends.
    decided: Option<(Round, Digest, Batch, Time)>,
}

impl Decision {
    /// The vote's own seal has been checked, but not its cumulative one.
    pub fn add(&mut self, seat: Seat, head: Option<Digest>, precommit: Vote) {
        self.to_tally.extend(head.map(|_| precommit.round));
        self.precommits.entry(precommit.round).or_default().insert(seat, (head, precommit));
    }

    /// The signatures that the seat's precommit in `round` named as unreplayed.
    pub fn unreplayed(&self, round: Round, seat: Seat) -> Vec<Signature> {
        let precommit = self.precommits.get(&round).and_then(|it| it.get(&seat));
        precommit.map(|(_, vote)| vote.unreplayed.clone()).unwrap_or_default()
    }

    fn votes_for(&self, round: Round, head: Digest) -> impl Iterator<Item = (Seat, &Vote)> {
        let all = self.precommits.get(&round).into_iter().flatten();
        all.filter(move |(_, it)| it.0 == Some(head)).map(|(&seat, it)| (seat, &it.1))
    }

    fn ordinary(&self, cx: Context, round: Round, head: Digest, pool: &Pool) -> Option<Quorum> {
        let seals =
            self.votes_for(round, head).map(|(seat, it)| (seat, it.seal, &it.unreplayed[..]));
        Quorum::on_vouchers(cx.chain, seals, |signature| pool.voucher(signature))
    }

    /// Looks for a round that has 2f+1 precommits for one batch.
    fn tally(&mut self, cx: Context, batches: &Batches, pool: &Pool) {
        for round in std::mem::take(&mut self.to_tally).into_iter().rev() {
            let has_quorum = |&head: &Digest| {
                self.votes_for(round, head).count() >= cx.chain.committee().quorum()
            };
            let heads = BTreeSet::from_iter(self.precommits[&round].values().filter_map(|it| it.0));
            if self.decided.is_none()
                && let Some(head) = heads.into_iter().find(has_quorum)
                && let Some(batch) = batches.get(head)
            {
                match self.ordinary(cx, round, head, pool) {
                    Some(_) => {
                        self.decided = Some((round, head, batch.clone(), cx.now + CUMULATIVE_WAIT))
                    }
                    None => _ = self.to_tally.insert(round),
                }
            }
        }
    }

    /// The decided block, once it has a cumulative certificate or there is no hope of a better one.
    pub fn block(
        &mut self,
        cx: Context,
        batches: &Batches,
        pool: &Pool,
        is_awaited: impl Fn(Seat) -> bool,
    ) -> Option<Block> {
        self.tally(cx, batches, pool);
        let (committee, &(round, head, ref batch, until)) =
            (cx.chain.committee(), self.decided.as_ref()?);
        let votes = || self.votes_for(round, head);
        let cumulative = votes().filter_map(|(seat, vote)| Some((seat, vote.cumulative?)));
        let cumulative = Vec::from_iter(cumulative.filter(|_| batch.has_only_signatures()));
        let plain = votes().filter(|(_, vote)| vote.unreplayed.is_empty()).count();
        let may_yet_vote =
            |seat: &Seat| is_awaited(*seat) && !self.precommits[&round].contains_key(seat);
        let awaited = committee.seats().filter(may_yet_vote).count();
        let may_be_reached =
            |seals| seals < committee.quorum() && seals + awaited >= committee.quorum();
        if cx.now < until && (may_be_reached(cumulative.len()) || may_be_reached(plain)) {
            return None;
        }
        let statement = cx.chain.cumulative_precommit(round, head);
        let cumulative =
            committee.gather(cumulative).filter(|it| cx.chain.verify_quorum(it, &statement));
        let (kind, certificate) = match cumulative {
            Some(certificate) => (CertificateKind::Cumulative, certificate),
            None => (CertificateKind::Ordinary, self.ordinary(cx, round, head, pool)?),
        };
        let (_, _, batch, _) = self.decided.take()?;
        Some(Block { kind, batch, round, certificate })
    }

    /// When the wait ends, if the member is waiting.
    pub fn next_tick(&self) -> Option<Time> {
        self.decided.as_ref().map(|(.., until)| *until)
    }
}
