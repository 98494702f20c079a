//! Limits how many submitters of one bug an aggregator lets go ahead, over a sliding window.
//!
//! A liar can take a `Want` and do nothing. So a host that has lately had one, or that is in another
//! datacenter, gets only what the others leave: its `Want`s do not count against a *newcomer*.

use std::collections::{BTreeSet, VecDeque};

use cordon_ledger::{Context, HostId, Signature, Time};

use crate::config::{DEADLINE, NEWCOMERS_MAX, WANT_WINDOW, WANTS_MAX};

struct Want {
    at: Time,
    signature: Signature,
    is_to_newcomer: bool,
}

#[derive(Default)]
pub(crate) struct WantLimiter {
    /// The `Want`s that this host has sent lately, newest first.
    wants: VecDeque<Want>,
    /// The hosts that have had a `Want` as newcomers in the last second, oldest first, and the same as a set.
    newcomers: VecDeque<(Time, HostId)>,
    served: BTreeSet<HostId>,
}

impl WantLimiter {
    /// Returns whether a `Want` for `signature` may be sent to `host` now, and counts it if so.
    pub fn allows(&mut self, cx: Context, host: HostId, signature: Signature) -> bool {
        let recent = self.wants.partition_point(|want| cx.now < want.at + WANT_WINDOW);
        self.wants.truncate(recent.min(WANTS_MAX));
        while let Some((_, host)) = self.newcomers.pop_front_if(|it| it.0 + DEADLINE <= cx.now) {
            self.served.remove(&host);
        }
        let fleet = cx.chain.fleet();
        let is_newcomer = fleet.datacenter_of(host) == fleet.datacenter_of(cx.me)
            && !self.served.contains(&host)
            && self.served.len() < NEWCOMERS_MAX;
        let counts =
            |want: &Want| want.signature == signature && (want.is_to_newcomer || !is_newcomer);
        let allowed = !self.wants.iter().any(counts);
        if allowed {
            self.wants.push_front(Want { at: cx.now, signature, is_to_newcomer: is_newcomer });
            if is_newcomer {
                self.newcomers.push_back((cx.now, host));
                self.served.insert(host);
            }
        }
        allowed
    }
}
