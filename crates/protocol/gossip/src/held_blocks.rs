//! Holds a branch's blocks back from its leaves, until it has to wake them anyway.
//!
//! A block that only orders confirmed signatures protects nobody, and costs a host as much as a certificate. On a busy
//! machine it would take the cores from hosts that have yet to check that certificate. It therefore goes just
//! before the next pulse, certificate or urgent block, any of which may need it. A leaf that gets none of those polls.

use std::collections::BTreeMap;

use cordon_ledger::{HostId, Time};

use crate::config::{NO_HOLD_FOR, PUSH_BLOCKS_MAX};
use crate::message::Message;
use crate::output::Output;

#[derive(Default)]
pub(crate) struct HeldBlocks {
    held: Vec<(Vec<HostId>, Message)>,
    /// The leaves that have asked for blocks at once, each with the time until which they get them so.
    hurried: BTreeMap<HostId, Time>,
}

impl HeldBlocks {
    pub fn is_hurried(&self, now: Time, leaf: HostId) -> bool {
        self.hurried.get(&leaf).is_some_and(|&until| now < until)
    }

    pub fn hold(&mut self, leaves: Vec<HostId>, blocks: Message, out: &mut Vec<Output>) {
        self.held.push((leaves, blocks));
        if self.held.len() >= PUSH_BLOCKS_MAX {
            self.release(out);
        }
    }

    pub fn release(&mut self, out: &mut Vec<Output>) {
        out.extend(self.held.drain(..).map(|(leaves, blocks)| Output::Send(leaves, blocks)));
    }

    /// Sends `leaf` what is held for it, and holds nothing more for it for a while.
    pub fn hurry(&mut self, now: Time, leaf: HostId, out: &mut Vec<Output>) {
        self.hurried.retain(|_, until| now < *until);
        self.hurried.insert(leaf, now + NO_HOLD_FOR);
        for (leaves, blocks) in &mut self.held {
            let to = leaves.extract_if(.., |it| *it == leaf).collect();
            out.push(Output::Send(to, blocks.clone()));
        }
    }
}
