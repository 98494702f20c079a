//! Finds out whether this host is on a history that its fleet has given up, so that it is never ready on one.
//!
//! Beats and attestations give only heights, which a host with another and longer log has reached too. It can install
//! no block of the fleet's, so it loses its lease by itself once the fleet's log is the longer. Until then two rules hold.
//!
//! 1. A host that starts, or whose lease ends, gets a lease only once its log grows or the committee shows one as long.
//! 2. If the committee has shown a shorter one, or a member shows another head, the host asks the members for their heads.
//!    With f+1 others at its own height it has no lease until its log grows.

use std::collections::BTreeMap;

use cordon_ledger::{Context, Height, HostId, Time};
use rand::rngs::StdRng;

use super::next_block::next_call;
use crate::interface::{Action, Message, Presence};

pub(crate) struct OtherLog {
    /// The height of the host's log, which all the rest is about.
    height: Height,
    /// Whether the host started or lost its lease at this height, and the committee has not shown this height since.
    is_unmatched: bool,
    has_lease: bool,
    /// For each member that has answered at this height, whether it has this host's head.
    agrees: BTreeMap<HostId, bool>,
    call_at: Option<Time>,
}

impl OtherLog {
    pub fn new(height: Height) -> Self {
        Self {
            height,
            is_unmatched: true,
            has_lease: false,
            agrees: BTreeMap::new(),
            call_at: None,
        }
    }

    /// Whether the committee's word says nothing about this host's log.
    pub fn is_suspected(&self, cx: Context, shown: Option<Height>) -> bool {
        (self.is_unmatched && shown.is_some_and(|it| it < self.height)) || self.is_said(cx, false)
    }

    fn is_said(&self, cx: Context, agrees: bool) -> bool {
        self.agrees.values().filter(|&&it| it == agrees).count()
            >= cx.chain.committee().weak_quorum()
    }

    /// A correct member has only one head at each height, so it does not matter how old its answer is.
    pub fn on_present(&mut self, cx: Context, from: HostId, presence: &Presence, rng: &mut StdRng) {
        if cx.chain.committee().has(from) && presence.height == self.height && self.height.0 > 0 {
            let agrees = presence.head == cx.chain.last().1;
            self.agrees.insert(from, agrees);
            if !agrees {
                self.call_at.get_or_insert_with(|| next_call(cx, rng));
            }
        }
    }

    /// `shown` is the greatest height in the word on which the host has a lease, if it has one.
    pub fn advance(
        &mut self,
        cx: Context,
        shown: Option<Height>,
        rng: &mut StdRng,
        out: &mut Vec<Action>,
    ) {
        if self.height != cx.chain.height() {
            *self = Self { is_unmatched: false, ..Self::new(cx.chain.height()) };
        }
        let had_lease = std::mem::replace(&mut self.has_lease, shown.is_some());
        match shown {
            Some(shown) => self.is_unmatched &= shown < self.height,
            None => self.is_unmatched |= had_lease,
        }
        if self.is_said(cx, true) || self.is_said(cx, false) {
            self.call_at = None;
        } else if self.call_at.is_some_and(|at| at <= cx.now) {
            out.push(Action::send(
                cx.chain.committee().hosts(),
                Message::RecoveryQuery { nonce: 0 },
            ));
            self.call_at = Some(next_call(cx, rng));
        } else if self.is_suspected(cx, shown) {
            self.call_at.get_or_insert_with(|| next_call(cx, rng));
        }
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.call_at
    }
}
