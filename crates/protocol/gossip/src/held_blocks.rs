//! Holds a branch's blocks back from its leaves, until it has to wake them anyway.
//!
//! A block that only orders confirmed signatures protects nobody, and costs a host as much as a certificate. On a busy
//! machine it would take the cores from hosts that have yet to check that certificate. It therefore goes just
//! before the next pulse, certificate or urgent block, any of which may need it. A leaf that gets none of those polls.

use cordon_ledger::HostId;

use crate::config::PUSH_BLOCKS_MAX;
use crate::message::Message;
use crate::output::Output;

#[derive(Default)]
pub(crate) struct HeldBlocks(Vec<Output>);

impl HeldBlocks {
    pub fn hold(&mut self, leaves: Vec<HostId>, blocks: Message, out: &mut Vec<Output>) {
        self.0.push(Output::Send(leaves, blocks));
        if self.0.len() >= PUSH_BLOCKS_MAX {
            self.release(out);
        }
    }

    pub fn release(&mut self, out: &mut Vec<Output>) {
        out.append(&mut self.0);
    }
}
