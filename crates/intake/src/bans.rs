//! Hosts that this host has caught lying.
//!
//! A ban only sends a host's requests to the back of the queue. It never voids a report: a liar
//! could then spoil an honest detector's case by witnessing it truthfully.

use std::collections::BTreeMap;

use cordon_ledger::{HostId, Time};

use crate::queue::Rank;

const BAN_FOR: Time = Time::from_secs(600);
const BANS_MAX: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Bans {
    until: BTreeMap<HostId, Time>,
}

impl Bans {
    /// Whether the ban is news.
    pub fn ban(&mut self, now: Time, liar: HostId) -> bool {
        if self.until.len() >= BANS_MAX {
            self.until.pop_first();
        }
        self.until.insert(liar, now + BAN_FOR).is_none_or(|until| until <= now)
    }

    pub fn has(&self, now: Time, host: HostId) -> bool {
        self.until.get(&host).is_some_and(|&until| now < until)
    }

    pub fn demote(&self, now: Time, host: HostId, rank: Rank) -> Rank {
        if self.has(now, host) { Rank::BANNED } else { rank }
    }
}
