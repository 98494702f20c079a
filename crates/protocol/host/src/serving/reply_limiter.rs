//! Bounds the bytes and the processor time that peers can draw from a host with small requests.
//!
//! Each answer puts an account in debt for the time that its bytes take at the account's rate, or for a
//! multiple of the time that it took to read if that is more.
//! The account is refused while its debt exceeds a burst. Each member, nominee and operator has an
//! account of its own, and all other hosts share one. A greedy host could use that one up, so it has a
//! *reserve* of a second burst, of which each host gets only an equal share.

use std::collections::BTreeMap;

use cordon_ledger::{Context, HostId, Time};

use crate::limits::{
    MEMBER_READING_FACTOR, MEMBER_REPLY_BYTES_PER_US, READING_FACTOR, REPLY_BURST,
    REPLY_BYTES_PER_US, RESERVE_SHARE_BURST, RESERVE_SHARES_MAX,
};

#[derive(Default)]
pub(crate) struct ReplyRateLimiter {
    /// When each account will have paid off its debt. `None` is the shared account.
    paid_at: BTreeMap<Option<HostId>, Time>,
    /// When each host will have paid off what it drew from the reserve. These hosts get equal parts
    /// of half the shared account's rate.
    reserve_shares: BTreeMap<HostId, Time>,
}

impl ReplyRateLimiter {
    pub fn allows(&self, cx: Context, peer: HostId) -> bool {
        let account = account(cx, peer);
        let has_share = match self.reserve_shares.get(&peer) {
            Some(&paid) => paid <= cx.now + RESERVE_SHARE_BURST,
            None => self.reserve_shares.len() < RESERVE_SHARES_MAX,
        };
        self.debt(cx, account)
            <= if account.is_none() && has_share { 2 * REPLY_BURST } else { REPLY_BURST }
    }

    pub fn charge(&mut self, cx: Context, peer: HostId, bytes: usize, took: Time) {
        self.paid_at.retain(|_, paid| *paid > cx.now);
        self.reserve_shares.retain(|_, paid| *paid > cx.now);
        // An urgent answer goes out regardless, and a flood of them must not run up a debt.
        if !self.allows(cx, peer) {
            return;
        }
        let account = account(cx, peer);
        let cost = self.cost(cx, account, bytes, took);
        if self.debt(cx, account) > REPLY_BURST {
            let hosts =
                self.reserve_shares.len() + usize::from(!self.reserve_shares.contains_key(&peer));
            *self.reserve_shares.entry(peer).or_insert(cx.now) += cost * 2 * hosts as u32;
        }
        *self.paid_at.entry(account).or_insert(cx.now) += cost;
    }

    /// How long `account` takes to pay for an answer.
    pub fn cost(&self, cx: Context, account: Option<HostId>, bytes: usize, took: Time) -> Time {
        let is_member = account.is_some_and(|peer| peer.as_operator().is_none());
        let rate = if is_member { MEMBER_REPLY_BYTES_PER_US } else { REPLY_BYTES_PER_US };
        Time::from_micros(bytes as u64 / rate).max(self.reading_cost(cx, account, took))
    }

    /// The accounts of members and operators divide one share of the processor between those that are in
    /// debt, so f traitors get no more of it than one does. The shared account has another such share.
    fn reading_cost(&self, cx: Context, account: Option<HostId>, took: Time) -> Time {
        let is_seated = cx.chain.committee().has(cx.me);
        let factor = if is_seated { MEMBER_READING_FACTOR } else { READING_FACTOR };
        let is_rival =
            |other: &&Option<HostId>| account.is_some() && other.is_some() && **other != account;
        took.saturating_mul(factor * (1 + self.paid_at.keys().filter(is_rival).count() as u32))
    }

    fn debt(&self, cx: Context, account: Option<HostId>) -> Time {
        self.paid_at.get(&account).map_or(Time::ZERO, |paid| paid.saturating_sub(cx.now))
    }
}

pub(super) fn shares_account(cx: Context, peer: HostId) -> bool {
    account(cx, peer).is_none()
}

fn account(cx: Context, peer: HostId) -> Option<HostId> {
    (peer.as_operator().is_some() || cx.chain.committee().has(peer) || cx.chain.is_nominee(peer))
        .then_some(peer)
}
