//! Decides when to give up on a step or a round.
//!
//! This takes the place of PBFT's view change. No message is sent for it and it carries no pending
//! work, so its cost cannot grow with a backlog.
//!
//! A member that is seen voting at a later step counts as having passed all the earlier ones. A member
//! that is behind therefore always finds a quorum to follow, and nobody has to store or forward the
//! votes of old rounds.

use cordon_ledger::{Context, Phase, Round, Seat, Time};

use crate::config::{LAG_WITHIN_TIMEOUT, first_late_round, timeout};

/// A step of a round. Later steps are greater.
pub(crate) type RoundStep = (Round, Phase);

#[derive(Default)]
pub(crate) struct Pacemaker {
    /// The furthest step at which each seat has been seen to vote.
    furthest: Vec<Option<RoundStep>>,
    /// Whether each seat has let a timeout run out, and has not sent a prevote in time since.
    slow: Vec<bool>,
    /// See [`crate::Member::lag`].
    pub lag: Time,
    round: Round,
    /// When this member entered the round.
    entered: Time,
    /// When this member would have entered the round, had it waited out the last round's timeout.
    entered_at_latest: Time,
    /// When a quorum was first seen to have passed each phase of the round.
    passed: [Option<Time>; 2],
}

impl Pacemaker {
    pub fn new(seats: usize, now: Time) -> Self {
        let (furthest, slow) = (vec![None; seats], vec![false; seats]);
        Self { furthest, slow, entered: now, entered_at_latest: now, ..Self::default() }
    }

    /// The wait for votes of `phase` has run out, which marks the seats that have not voted as slow.
    pub fn on_timeout(&mut self, phase: Phase) {
        for (slow, step) in self.slow.iter_mut().zip(&self.furthest) {
            *slow |= *step < Some((self.round, phase));
        }
    }

    /// The seat has sent this vote itself, and a prevote in time clears its mark. A prevote for the last
    /// round is still in time if this member left that round early.
    pub fn on_vote(&mut self, now: Time, seat: Seat, (round, phase): RoundStep) {
        self.observe(seat, (round, phase));
        let in_time =
            round >= self.round || (round.next() == self.round && now < self.entered_at_latest);
        if phase == Phase::Prevote && in_time {
            self.slow[seat.index()] = false;
        }
    }

    /// Whether to wait for the seat's vote. Slow seats are not awaited, so traitors that withhold their
    /// votes cost one timeout in all and not two in every round. Late rounds wait for everyone again, so
    /// that a correct but slow member is not left out for ever.
    pub fn awaits(&self, cx: Context, seat: Seat) -> bool {
        !self.slow[seat.index()] || self.is_late_round(cx)
    }

    pub fn is_late_round(&self, cx: Context) -> bool {
        self.round >= first_late_round(cx.chain)
    }

    /// The seat is known to have voted at this step, whoever passed that on.
    pub fn observe(&mut self, seat: Seat, step: RoundStep) {
        let known = &mut self.furthest[seat.index()];
        *known = Some(step).max(*known);
    }

    pub fn has_passed(&self, seat: Seat, phase: Phase) -> bool {
        self.furthest[seat.index()] >= Some((self.round, phase))
    }

    /// Whether f+1 seats, which include a correct member, have voted at this height.
    pub fn has_begun(&self, cx: Context) -> bool {
        self.furthest.iter().flatten().count() >= cx.chain.committee().weak_quorum()
    }

    /// The highest round that f+1 seats, which include a correct member, have reached. A member that is
    /// behind skips to that round (Tendermint, lines 55-56).
    pub fn round_of_weak_quorum(&self, cx: Context) -> Round {
        let mut rounds: Vec<Round> =
            self.furthest.iter().map(|p| p.map_or(Round(0), |p| p.0)).collect();
        rounds.sort();
        rounds[rounds.len() - cx.chain.committee().weak_quorum()]
    }

    /// Records that the member is in `round`, and returns whether it has only now entered it.
    pub fn enter(&mut self, cx: Context, round: Round) -> bool {
        let new = round != self.round;
        if new {
            let passed = self.passed[Phase::Precommit as usize].unwrap_or(cx.now);
            self.entered_at_latest = cx.now.max(passed + self.timeout(cx));
            (self.round, self.entered, self.passed) = (round, cx.now, [None; 2]);
        }
        new
    }

    pub fn entered(&self) -> Time {
        self.entered
    }

    fn timeout(&self, cx: Context) -> Time {
        timeout(cx.chain, self.round) + self.lag.saturating_sub(LAG_WITHIN_TIMEOUT)
    }

    /// How much longer than usual to wait for a leader's proofs. This grows in late rounds, because
    /// inputs that are always slow to fetch or replay would otherwise defeat every leader.
    pub fn grace(&self, cx: Context) -> Time {
        if self.is_late_round(cx) { self.timeout(cx) } else { Time::ZERO }
    }

    /// When to stop waiting for something to propose, and prevote nil (Tendermint, line 57).
    pub fn proposal_deadline(&self, cx: Context) -> Time {
        self.entered + self.timeout(cx)
    }

    /// When to stop waiting for the leader's prevote. Traitors can let some members leave a round early
    /// while the next leader waits it out, so this counts from when that round would have timed out.
    pub fn leader_deadline(&self, cx: Context) -> Time {
        self.entered_at_latest + self.timeout(cx)
    }

    /// When to stop waiting for more votes of `phase`. No timer runs until a quorum has voted
    /// (Tendermint, lines 34 and 47), so a committee that agrees never times out, however slow its network.
    pub fn vote_deadline(&mut self, cx: Context, phase: Phase) -> Option<Time> {
        let committee = cx.chain.committee();
        if committee.seats().filter(|&seat| self.has_passed(seat, phase)).count()
            >= committee.quorum()
        {
            self.passed[phase as usize].get_or_insert(cx.now);
        }
        self.passed[phase as usize].map(|passed| passed + self.timeout(cx))
    }
}
