//! How much of this host's time each peer has lately used.

use std::collections::BTreeMap;

use cordon_ledger::{HostId, Time};

use crate::config::{ACCOUNTS_MAX, DEBT_HALF_LIFE, DEBT_MAX};

/// Each peer's debt, and when it was last charged. Debts fade, because a host that has lied may be
/// cleaned and then detect a real worm.
#[derive(Default)]
pub(crate) struct Accounts(BTreeMap<HostId, (Time, Time)>);

impl Accounts {
    pub fn debt(&self, now: Time, host: HostId) -> Time {
        let Some(&(debt, at)) = self.0.get(&host) else { return Time::ZERO };
        debt.mul_f64(0.5f64.powf(now.saturating_sub(at).div_duration_f64(DEBT_HALF_LIFE)))
    }

    pub fn charge(&mut self, now: Time, host: HostId, time: Time) {
        let debt = self.debt(now, host).saturating_add(time).min(DEBT_MAX);
        if self.0.len() >= ACCOUNTS_MAX && !self.0.contains_key(&host) {
            self.0.pop_first();
        }
        self.0.insert(host, (debt, now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_debt_adds_up_to_a_limit_and_fades() {
        let (mut accounts, [liar, other]) = (Accounts::default(), [1, 2].map(HostId));
        (0..1000).for_each(|_| accounts.charge(Time::ZERO, liar, Time::from_secs(1)));
        assert_eq!(accounts.debt(Time::ZERO, liar), DEBT_MAX);
        assert_eq!(accounts.debt(DEBT_HALF_LIFE * 2, liar), DEBT_MAX / 4);
        assert_eq!(accounts.debt(Time::ZERO, other), Time::ZERO);
    }
}
