//! This host's knowledge of the fleet's clock, by which pulses are dated.
//!
//! A pulse holds no nonce of this host's, so only its clock can show that it is recent. The host's own date
//! cannot be trusted for that. It keeps two offsets from its monotonic clock instead:
//!
//! - The *upper* bound comes from f+1 members' answers to its own nonces, and so from a correct member. It
//!   makes a pulse look at least as old as it is, however long liars have held that back. The lease uses it.
//! - The *lower* bound is the best that any pulse has shown. It says when the next pulse is to be expected,
//!   and a member dates its own beats by it.
//!
//! Liars who bring every pulse late would teach a host to expect them late. So it also keeps a *hint*, which is one
//! member's word, and can only make it poll sooner.
//!
//! A true pulse from beyond the upper bound shows that some clock has run at the wrong rate. Old pulses may then look
//! new, so the bound is *in doubt*, and renews no lease, until f+1 members have answered again.

use std::collections::BTreeMap;

use cordon_ledger::{Context, HostId, Time};

use super::format::millis;
use crate::config::{CLOCK_DRIFT_ONE_IN, CLOCK_TOLERANCE_MS, FALSE_ALARM_EVERY};

#[derive(Default)]
pub(crate) struct FleetClock {
    /// The offset of this host's own date, which is all that the members have after a cold start.
    date: i128,
    lower: Option<i128>,
    /// Whether the beats of 2f+1 members have set the lower bound. Until then it may come from a recorded pulse,
    /// or from the traitors' beats, and so be far behind.
    pub is_settled: bool,
    /// The upper bound as it was at time zero. It rises from there, to allow for drift.
    upper: Option<i128>,
    /// The offset that the latest f+1 answers gave, with no allowance for drift since.
    answered: Option<i128>,
    hint: Option<i128>,
    /// The clock of the pulse that has put the upper bound in doubt.
    doubt: Option<u64>,
    /// No pulse does so before this time.
    trusted_until: Time,
    /// The upper bound that each member has given, in the host's current pass over the committee.
    answers: BTreeMap<HostId, i128>,
}

impl FleetClock {
    pub fn set_date(&mut self, now: Time, date: Time) {
        self.date = millis(date) - millis(now);
    }

    /// Whether f+1 members have shown this host their clocks, by a pulse or by their beats.
    pub fn is_set(&self) -> bool {
        self.lower.is_some()
    }

    /// The time of a member's beats. Each new committee would lag the last by the time that a pulse takes,
    /// so the date may move the reading a little forward. That keeps a fleet with good clocks on the date.
    /// It may fall far behind the date only on the word of 2f+1 beats, or of f+1 answers to this host's own polls.
    pub fn read(&self, now: Time) -> u64 {
        let is_near = |lower: &i128| (0..CLOCK_TOLERANCE_MS).contains(&(self.date - lower));
        let offset = match self.lower {
            Some(lower) if self.is_settled && !is_near(&lower) => lower,
            lower => {
                let date = self.upper(now).map_or(self.date, |upper| upper.min(self.date));
                lower.map_or(date, |lower| lower.max(date))
            }
        };
        (millis(now) + offset).clamp(0, u64::MAX.into()) as u64
    }

    /// What a member answers, which hosts take as an upper bound. Beats may have been on their way for any time,
    /// so only answers to the member's own nonces can bring this behind the date. If they show the date to be wrong,
    /// they count for a little less, or members would push each other forward by the time that each poll takes.
    pub fn tell(&self, now: Time) -> u64 {
        let at_least = match self.answered {
            Some(it) if it + CLOCK_TOLERANCE_MS < self.date => it - CLOCK_TOLERANCE_MS,
            answered => answered.map_or(self.date, |it| it.min(self.date)),
        };
        self.read(now).max(time(millis(now) + at_least).as_millis() as u64)
    }

    /// Notes that a correct member's clock has shown at least `clock` by now. That time is rounded up, because
    /// members that are under a millisecond apart would otherwise push each other's clocks forward in every slot.
    pub fn has_passed(&mut self, now: Time, clock: u64) {
        self.lower = self.lower.max(Some(i128::from(clock) - millis(now) - 1));
    }

    /// When a pulse with this clock would arrive by the fastest way so far.
    pub fn arrival_of(&self, clock: u64) -> Option<Time> {
        self.lower.map(|lower| time(i128::from(clock) - lower))
    }

    pub fn take_hint(&mut self, now: Time, clock: u64) {
        self.hint = Some(i128::from(clock) - millis(now));
    }

    pub fn hinted_time_of(&self, clock: u64) -> Option<Time> {
        self.hint.map(|hint| time(i128::from(clock) - hint))
    }

    /// How long ago, at most, a correct member's clock showed `clock`. It is `None` until f+1 have answered.
    pub fn age_of(&self, now: Time, clock: u64) -> Option<Time> {
        let latest = millis(now) + self.upper(now)? + CLOCK_TOLERANCE_MS;
        Some(time(latest - i128::from(clock)))
    }

    /// Whether the fleet's clock cannot have come this far, as far as the host knows.
    pub fn is_in_future(&self, now: Time, clock: u64) -> bool {
        self.age_of(now, clock).is_some_and(|age| age.is_zero())
    }

    pub fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    /// Whether a pulse with this clock, if it is true, calls for [`FleetClock::doubt`].
    pub fn is_refuted_by(&self, now: Time, clock: u64) -> bool {
        !self.is_in_doubt() && self.trusted_until <= now && self.is_in_future(now, clock)
    }

    pub fn doubt(&mut self, clock: u64) {
        self.doubt = Some(clock);
        self.begin_pass();
    }

    /// Whether the host has an upper bound that costs its lease no more than `slack`.
    pub fn is_precise(&self, now: Time, slack: Time) -> bool {
        let is_near = |upper| self.lower.is_none_or(|lower| upper - lower <= millis(slack));
        self.upper(now).is_some_and(is_near) && !self.is_in_doubt()
    }

    fn upper(&self, now: Time) -> Option<i128> {
        self.upper.map(|upper| upper + drift(now))
    }

    /// Takes the `clock` that a member read after this host had `asked` it.
    pub fn on_answer(&mut self, cx: Context, member: HostId, asked: Time, clock: u64) {
        let committee = cx.chain.committee();
        self.answers.retain(|&host, _| committee.has(host));
        self.answers.insert(member, i128::from(clock) - millis(asked) - drift(asked));
        let mut bounds = Vec::from_iter(self.answers.values().copied());
        bounds.sort_unstable();
        // Of f+1 answers one is correct, so traitors can neither lower the bound nor have it raised.
        let Some(&least) = bounds.get(committee.weak_quorum() - 1) else { return };
        self.answered = Some(least + drift(asked));
        let greatest = bounds[bounds.len() - committee.weak_quorum()];
        let holds = |&upper: &i128| upper < least && greatest < upper + CLOCK_TOLERANCE_MS / 2;
        let doubt = self.doubt.take();
        self.upper = Some(self.upper.filter(|it| holds(it) && doubt.is_none()).unwrap_or(least));
        if doubt.is_some_and(|clock| self.is_in_future(cx.now, clock)) {
            self.trusted_until = cx.now + FALSE_ALARM_EVERY;
        }
        self.lower = self.lower.zip(self.upper(cx.now)).map(|(lower, upper)| lower.min(upper));
    }

    /// Forgets the answers so far, which would be wrong if the fleet's clock has been set since.
    pub fn begin_pass(&mut self) {
        self.answers.clear();
    }
}

fn drift(now: Time) -> i128 {
    millis(now) / CLOCK_DRIFT_ONE_IN
}

fn time(millis: i128) -> Time {
    Time::from_millis(millis.clamp(0, u64::MAX.into()) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each host's milliseconds begin at other moments, and a datagram within a rack takes a tenth of one.
    #[test]
    fn members_do_not_push_each_others_clocks_forward() {
        let mut clocks = [FleetClock::default(), FleetClock::default()];
        let local = |member: usize, micros: u64| Time::from_micros(micros + 500 * member as u64);
        for slot in 0..1000 {
            let (from, sent) = (slot as usize % 2, 500_000 * slot + 500 * (slot % 2));
            let clock = clocks[from].read(local(from, sent));
            clocks[1 - from].has_passed(local(1 - from, sent + 100), clock);
        }
        assert_eq!(clocks[0].read(Time::from_secs(500)), 500_000);
    }
}
