//! What this member has observed of each seat: its heartbeats, its lies and its reconfiguration votes.

use cordon_ledger::{Context, Entry, Quorum, Seal, Seat, Statement, Time};

use crate::config::{ABSENT_AFTER, reconfiguration_votes_max};

#[derive(Clone, Default)]
struct Peer {
    /// When its last heartbeat arrived.
    heard: Time,
    /// Since when its heartbeats have voted for its own replacement.
    resigns_since: Option<Time>,
    /// When it was first found lying, which is a reason to replace it.
    first_lied: Option<Time>,
    /// Whether it has been found lying at this height, which is a reason not to wait for it. This mark
    /// must not outlast the height. Once a term has no substitutes left, more than f seats may have
    /// lied at some time, and the committee needs the votes of those that have been repaired.
    lies: bool,
    /// The reconfiguration votes in its last heartbeat. Their seals are not checked yet.
    votes: Vec<(Entry, Seal)>,
}

/// Indexed by seat, and includes this member's own.
pub(crate) struct Peers(Vec<Peer>);

impl Peers {
    pub fn new(seats: usize, now: Time) -> Self {
        Self(vec![Peer { heard: now, ..Peer::default() }; seats])
    }

    pub fn on_heartbeat(&mut self, now: Time, seat: Seat, mut votes: Vec<(Entry, Seal)>) {
        votes.truncate(reconfiguration_votes_max(self.0.len()));
        let peer = &mut self.0[seat.index()];
        (peer.heard, peer.votes) = (now, votes);
    }

    /// Records that `seat` has provably lied.
    pub fn convict(&mut self, now: Time, seat: Seat) {
        let peer = &mut self.0[seat.index()];
        peer.first_lied.get_or_insert(now);
        peer.lies = true;
    }

    pub fn on_new_height(&mut self) {
        self.0.iter_mut().for_each(|peer| peer.lies = false);
    }

    /// Whether `seat` has been found lying at this height.
    pub fn lies(&self, seat: Seat) -> bool {
        self.0[seat.index()].lies
    }

    pub fn first_lied(&self, seat: Seat) -> Option<Time> {
        self.0[seat.index()].first_lied
    }

    /// Notes whether the latest heartbeat of `seat` votes for its own replacement.
    pub fn set_resigns(&mut self, now: Time, seat: Seat, resigns: bool) {
        let since = &mut self.0[seat.index()].resigns_since;
        *since = resigns.then(|| since.unwrap_or(now));
    }

    /// Whether several heartbeats in a row have. The first after a pause or a partition may be out of date.
    pub fn has_resigned(&self, seat: Seat) -> bool {
        let peer = &self.0[seat.index()];
        peer.resigns_since.is_some_and(|since| peer.heard >= since + ABSENT_AFTER)
    }

    pub fn last_heard(&self, seat: Seat) -> Time {
        self.0[seat.index()].heard
    }

    pub fn is_present(&self, now: Time, seat: Seat) -> bool {
        now < self.last_heard(seat) + ABSENT_AFTER
    }

    pub fn is_worth_awaiting(&self, cx: Context, seat: Seat) -> bool {
        self.is_present(cx.now, seat) && !self.lies(seat)
    }

    /// Whether more than f seats have long been silent, so that the fault is probably this member's.
    pub fn is_cut_off(&self, cx: Context) -> bool {
        // This is shorter than the whole period, since the seats did not all fall silent at once.
        let period = cx.chain.fleet().genesis().replace_after;
        let long = (period / 2).max(ABSENT_AFTER).min(period);
        self.0.iter().filter(|peer| cx.now >= peer.heard + long).count()
            >= cx.chain.committee().weak_quorum()
    }

    /// 2f+1 valid votes for `entry` from members that are present, if there are that many. A seat whose
    /// seal proves to be forged loses all its votes until its next heartbeat.
    pub fn quorum_for(&mut self, cx: Context, entry: &Entry) -> Option<Quorum> {
        let committee = cx.chain.committee();
        let seal_of = |seat: Seat| {
            let vote = self.0[seat.index()].votes.iter().find(|vote| vote.0 == *entry)?;
            self.is_present(cx.now, seat).then_some((seat, vote.1))
        };
        let seals: Vec<_> = committee.seats().filter_map(seal_of).collect();
        let quorum = committee.gather(seals.iter().copied())?;
        let statement = Statement::ReconfigurationVote { epoch: committee.epoch(), entry };
        if cx.chain.verify_quorum(&quorum, &statement) {
            return Some(quorum);
        }
        let (valid, forged): (Vec<_>, Vec<_>) = seals.into_iter().partition(|&(seat, seal)| {
            cx.chain.verify_seal(committee.key_of(seat), &statement, seal)
        });
        forged.iter().for_each(|(seat, _)| self.0[seat.index()].votes.clear());
        committee.gather(valid)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_liar_is_heard_again_at_the_next_height_and_is_still_to_be_replaced() {
        let (mut peers, seat) = (Peers::new(4, Time::ZERO), Seat(1));
        peers.convict(Time::ZERO, seat);
        assert!(peers.lies(seat));
        peers.on_new_height();
        assert!(!peers.lies(seat) && peers.first_lied(seat).is_some());
    }
}
