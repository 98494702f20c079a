//! Finds out whether the fleet has given up a block that this host has obeyed and lost.
//!
//! A ready host may lack one decided block, since a quorum can attest its heights before installing that. But f+1
//! correct members have precommitted such a block, and each says that it is voting or has lost something. So the
//! block is gone if a quorum says neither.

use cordon_ledger::{Context, HostId, Time};
use rand::RngExt;
use rand::rngs::StdRng;

use super::answers::Answers;
use crate::interface::{Action, Message, Presence};
use crate::limits::{ASK_COST, NEXT_BLOCK_WAIT};

pub(crate) struct NextBlockQuery {
    answers: Answers,
    pub due: Time,
}

impl NextBlockQuery {
    pub fn new(cx: Context, rng: &mut StdRng) -> Self {
        Self { answers: Answers::new(rng.random()), due: next_call(cx, rng) }
    }

    pub fn on_present(&mut self, cx: Context, from: HostId, nonce: u64, presence: Presence) {
        if cx.chain.committee().has(from) {
            self.answers.add(from, nonce, presence);
        }
    }

    /// A member calls itself too.
    pub fn call_if_due(&mut self, cx: Context, rng: &mut StdRng, out: &mut Vec<Action>) {
        if self.due <= cx.now {
            let call = Message::RecoveryQuery { nonce: self.answers.call() };
            out.push(Action::send(cx.chain.committee().hosts(), call));
            self.due = next_call(cx, rng);
        }
    }

    pub fn is_given_up(&self, cx: Context) -> bool {
        // A member that has forgotten its vote stays lost until more than f have, and a survey has found no block.
        let is_idle = |it: &Presence| {
            it.height == cx.chain.height() && !it.lost && (!it.voting || it.forgot_vote)
        };
        let committee = cx.chain.committee();
        self.answers.count_simultaneous(committee.hosts(), is_idle) >= committee.quorum()
    }
}

/// Every host may have lost the same block, so they spread their calls.
pub(super) fn next_call(cx: Context, rng: &mut StdRng) -> Time {
    let spread = 2 * ASK_COST * cx.chain.fleet().count() as u32;
    cx.now + NEXT_BLOCK_WAIT + spread.mul_f32(rng.random())
}
