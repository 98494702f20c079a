//! Holds back from a branch's leaves what protects nobody, until the branch has to wake them anyway.
//!
//! That is a block or a certificate whose signatures are all enforced already. It costs a host as much as an urgent one,
//! and on a busy machine would take the cores from hosts that have yet to enforce them. It therefore goes just before
//! the next pulse, or the next urgent certificate or block, any of which may need it. A leaf that gets none of those polls.
//!
//! A certificate that the log has overtaken by then goes only if a pulse names it. So a lone signature usually costs a
//! leaf its voucher and its block, and no certificate.

use std::collections::BTreeMap;

use cordon_ledger::{Context, HostId, Time};

use crate::config::{NO_HOLD_FOR, PUSH_BLOCKS_MAX};
use crate::message::Message;
use crate::output::Output;
use crate::overlay::Overlay;

#[derive(Default)]
pub(crate) struct Held {
    /// Each message is kept with the leaves that have yet to get it.
    blocks: Vec<(Vec<HostId>, Message)>,
    certificate: Option<(Vec<HostId>, Message)>,
    /// The leaves that have asked for everything at once, each with the time until which they get it so.
    hurried: BTreeMap<HostId, Time>,
}

impl Held {
    /// Takes the leaves that can wait out of `to`, and keeps `message` for them.
    pub fn hold(
        &mut self,
        cx: Context,
        overlay: &Overlay,
        (to, message): (&mut Vec<HostId>, &Message),
        out: &mut Vec<Output>,
    ) {
        self.hurried.retain(|_, until| cx.now < *until);
        let can_wait = |&mut peer: &mut HostId| {
            overlay.leaves.contains(&peer)
                && !self.hurried.contains_key(&peer)
                && !cx.chain.committee().has(peer)
                && !cx.chain.is_nominee(peer)
        };
        let held = (to.extract_if(.., can_wait).collect(), message.clone());
        match message {
            Message::Certificate(_) => self.certificate = Some(held),
            _ => self.blocks.push(held),
        }
        if self.blocks.len() >= PUSH_BLOCKS_MAX {
            self.release(cx, out);
        }
    }

    /// Sends the blocks, and the certificate unless the log has overtaken it.
    pub fn release(&mut self, cx: Context, out: &mut Vec<Output>) {
        if cx.unordered_number() > 0 {
            self.release_certificate(out);
        }
        out.extend(self.blocks.drain(..).map(|(leaves, message)| Output::Send(leaves, message)));
    }

    pub fn release_certificate(&mut self, out: &mut Vec<Output>) {
        out.extend(self.certificate.take().map(|(leaves, it)| Output::Send(leaves, it)));
    }

    /// The leaves have been sent a newer one, or this one is no news any more.
    pub fn forget_certificate(&mut self) {
        self.certificate = None;
    }

    /// Sends one of the host's leaves what is held for it, and holds nothing more for it for a while.
    pub fn hurry(&mut self, now: Time, leaf: HostId, out: &mut Vec<Output>) {
        self.hurried.retain(|_, until| now < *until);
        self.hurried.insert(leaf, now + NO_HOLD_FOR);
        for (leaves, message) in self.certificate.iter_mut().chain(&mut self.blocks) {
            let to = leaves.extract_if(.., |it| *it == leaf).collect();
            out.push(Output::Send(to, message.clone()));
        }
    }
}
