//! How often each peer has lied in a row, which decides for how long it is kept to the doubted lanes.

use std::collections::BTreeMap;

use cordon_ledger::{HostId, Time};

use crate::config::{ACCOUNTS_MAX, DOUBTED_PER_STRIKE, STRIKES_FORGOTTEN_AFTER};

/// Each liar's number of strikes, and until when it is doubted.
#[derive(Default)]
pub(super) struct Strikes(BTreeMap<HostId, (u32, Time)>);

impl Strikes {
    pub fn is_doubted(&self, now: Time, host: HostId) -> bool {
        self.0.get(&host).is_some_and(|&(_, until)| now < until)
    }

    pub fn add(&mut self, now: Time, liar: HostId) {
        if self.0.len() >= ACCOUNTS_MAX {
            self.0.pop_first();
        }
        let (strikes, until) = self.0.entry(liar).or_default();
        if *until <= now {
            *strikes = if now < *until + STRIKES_FORGOTTEN_AFTER { *strikes + 1 } else { 1 };
            *until = now + DOUBTED_PER_STRIKE * *strikes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_that_stops_lying_is_soon_trusted_again_and_one_that_goes_on_is_not() {
        let (mut strikes, liar, mut heard) = (Strikes::default(), HostId(1), Vec::new());
        for now in (0..600).map(Time::from_secs) {
            if !strikes.is_doubted(now, liar) {
                strikes.add(now, liar);
                heard.push(now.as_secs());
            }
        }
        assert_eq!((&heard[..4], heard.len()), (&[0, 4, 12, 24][..], 17));
    }
}
