//! A host whose disk is old does not take the word of that disk's committee alone.
//!
//! That committee has probably retired. If 2f+1 of its members kept their term keys, they can attest the old
//! log, or seal another history on top of it. But the fleet may also have been switched off, so the host cannot
//! simply refuse them. It waits until f+1 other hosts, of its own choosing, have shown the same head as its own.
//! Section 7 of `docs/safety.md` says what this cannot prevent.

use std::collections::BTreeSet;

use cordon_ledger::{Context, HostId, Time};
use rand::rngs::StdRng;
use rand::seq::index;

use crate::interface::Presence;
use crate::limits::{DISK_EXPIRES_AFTER, ORDINARY_PER_CALL, SURVEY_PER_CALL};

pub(crate) struct OldDisk {
    /// The date after which the disk is old. A disk with no block has no date.
    expires: Option<Time>,
    has_expired: bool,
    /// This host, and the committee in which the disk's log ends.
    excluded: BTreeSet<HostId>,
    /// Only these hosts' answers count, because liars can learn a call's nonce without being asked.
    asked: BTreeSet<HostId>,
    agreed: BTreeSet<HostId>,
}

impl OldDisk {
    /// `last_logged` is the date on which the host last added a block to the log on this disk.
    pub fn new(cx: Context, last_logged: Option<Time>) -> Self {
        // Every term adds blocks, so a running fleet's log is never quiet for two terms.
        let terms = cx.chain.fleet().genesis().rotate_every.saturating_mul(2);
        Self {
            expires: last_logged.map(|date| (date + DISK_EXPIRES_AFTER).saturating_add(terms)),
            has_expired: false,
            excluded: cx.chain.committee().hosts().chain([cx.me]).collect(),
            asked: BTreeSet::new(),
            agreed: BTreeSet::new(),
        }
    }

    pub fn set_date(&mut self, date: Time) {
        self.has_expired = self.expires.is_some_and(|expires| date > expires);
    }

    /// Whether more hosts must agree. In a fleet with few other hosts, half of those are enough.
    pub fn is_doubted(&self, cx: Context) -> bool {
        let others = cx.chain.fleet().count().saturating_sub(self.excluded.len());
        let needed = cx.chain.committee().weak_quorum().min(others.div_ceil(2));
        self.has_expired && self.agreed.len() < needed
    }

    /// The hosts to call now, drawn at random. Each draw is as large as all before it, up to a limit.
    pub fn next_hosts(&mut self, cx: Context, rng: &mut StdRng) -> BTreeSet<HostId> {
        let fleet = cx.chain.fleet();
        let count = self.asked.len().clamp(ORDINARY_PER_CALL, SURVEY_PER_CALL).min(fleet.count());
        let drawn = index::sample(rng, fleet.count(), count).into_iter();
        let mut hosts = BTreeSet::from_iter(drawn.map(|at| fleet.nth(at as u32)));
        hosts.retain(|host| !self.excluded.contains(host) && !self.agreed.contains(host));
        self.asked.extend(&hosts);
        hosts
    }

    /// The heads must be equal. A shorter log would also fit under a false history.
    pub fn on_answer(&mut self, cx: Context, from: HostId, answer: &Presence) {
        if self.asked.contains(&from) && answer.head == cx.chain.last().1 {
            self.agreed.insert(from);
        }
    }
}
