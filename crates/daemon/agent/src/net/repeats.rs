//! Thins a member's repeats while it is short of processor time.
//!
//! A member repeats its ballot and its list within milliseconds, in case a datagram was lost. A member that
//! itself waits for a core cannot tell loss from delay that soon. Where members share cores, their repeats
//! would take the time that the others need to answer. To the protocol, a dropped repeat is a lost datagram.

use cordon_host::committee::Message::{Ballot, Confirm, Polka};
use cordon_host::{Message, committee};
use cordon_ledger::{HostId, Time};

use crate::limits::{LAG_FADES_ONE_IN, LAG_MAX, LAGS_PER_AMENDMENT, LAGS_PER_REPEAT};

#[derive(Default)]
pub(crate) struct Repeats {
    /// The longest recent lag, and when it was seen.
    worst: (Time, Time),
    /// The last ballot, polka and list, each with the time at which it was last let through.
    last: [Option<(committee::Message, Time)>; 3],
    /// A list that waits until the given time, in case it is amended again.
    amended: Option<(Time, Vec<HostId>, Message)>,
}

impl Repeats {
    /// A turn of the engine has ended `lag` after it should have begun.
    pub fn on_turn(&mut self, now: Time, lag: Time) {
        self.worst = (self.lag(now).max(lag).min(LAG_MAX), now);
    }

    fn lag(&self, now: Time) -> Time {
        self.worst.0.saturating_sub(now.saturating_sub(self.worst.1) / LAG_FADES_ONE_IN)
    }

    /// Whether to send `message` now. Each kind that is thinned always goes `to` all the other members.
    pub fn admits(&mut self, now: Time, to: &[HostId], message: &Message) -> bool {
        let (Message::Committee(new), lag) = (message, self.lag(now)) else { return true };
        let last = match new {
            Ballot(_) => &mut self.last[0],
            Polka { .. } => &mut self.last[1],
            Confirm { .. } => {
                self.amended = None;
                &mut self.last[2]
            }
            _ => return true,
        };
        match (&*last, new) {
            (Some((old, at)), _) if now < *at + lag * LAGS_PER_REPEAT && old == new => false,
            (Some((Confirm { list: old, .. }, at)), Confirm { list, .. })
                if now < *at + lag * LAGS_PER_AMENDMENT
                    && (old.sequence, old.height) == (list.sequence, list.height) =>
            {
                self.amended = Some((*at + lag * LAGS_PER_AMENDMENT, to.to_vec(), message.clone()));
                false
            }
            _ => {
                *last = Some((new.clone(), now));
                true
            }
        }
    }

    /// The amended list and its recipients, if its wait is over.
    pub fn take_due(&mut self, now: Time) -> Option<(Vec<HostId>, Message)> {
        self.amended.take_if(|it| it.0 <= now).map(|(_, to, message)| (to, message))
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.amended.as_ref().map(|it| it.0)
    }
}

#[cfg(test)]
mod tests {
    use cordon_ledger::Height;

    use super::*;

    fn ballot(height: u64) -> Message {
        let ballot = committee::Ballot {
            height: Height(height),
            batches: vec![],
            votes: vec![],
            missed: Default::default(),
        };
        Message::Committee(Ballot(ballot))
    }

    #[test]
    fn only_repeats_are_dropped_and_only_for_a_while_after_a_lag() {
        let (mut repeats, at) = (Repeats::default(), Time::from_millis);
        repeats.on_turn(at(0), at(1));
        assert!([0, 5].iter().all(|&now| repeats.admits(at(now), &[], &ballot(1))));
        repeats.on_turn(at(10), at(60_000));
        let sent =
            [10, 15, 40, 190, 1000, 1005].map(|now| repeats.admits(at(now), &[], &ballot(2)));
        assert_eq!(sent, [true, false, false, true, true, true]);
    }
}
