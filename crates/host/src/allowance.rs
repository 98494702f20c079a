//! Bounds the large answers that small questions can draw from a host.

use std::collections::BTreeMap;

use cordon_ledger::{Context, HostId, Time};

const BURST: Time = Time::from_millis(250);
/// Each member and operator has its own allowance, so that others cannot use it up.
const OWN_BYTES_PER_US: u64 = 4;
const SHARED_BYTES_PER_US: u64 = 16;

#[derive(Default)]
pub(crate) struct Allowances {
    /// When each account will have paid off what it drew. `None` is everybody else.
    paid_at: BTreeMap<Option<HostId>, Time>,
}

impl Allowances {
    pub fn allows(&self, cx: Context, peer: HostId) -> bool {
        self.paid_at.get(&account(cx, peer)).is_none_or(|&paid| paid <= cx.now + BURST)
    }

    pub fn charge(&mut self, cx: Context, peer: HostId, bytes: usize) {
        self.paid_at.retain(|_, paid| *paid > cx.now);
        let account = account(cx, peer);
        let is_member = account.is_some_and(|peer| peer.as_operator().is_none());
        let rate = if is_member { OWN_BYTES_PER_US } else { SHARED_BYTES_PER_US };
        *self.paid_at.entry(account).or_insert(cx.now) += Time::from_micros(bytes as u64 / rate);
    }
}

fn account(cx: Context, peer: HostId) -> Option<HostId> {
    (peer.as_operator().is_some() || cx.chain.committee().has(peer)).then_some(peer)
}
