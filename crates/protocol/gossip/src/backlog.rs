//! Lets the blocks that a parent has pushed wait until the host has read its socket.
//!
//! A host that has waited long for a core finds several there, between certificates that they supersede. It then checks
//! the newest certificate first, and the blocks as one run under the seals of the last. So the further behind it is,
//! the less each block costs it.

use cordon_ledger::{Block, Context, Height, HostId, fill_page};

use crate::config::PUSH_BLOCKS_MAX;

#[derive(Default)]
pub(crate) struct Backlog(Option<(HostId, Height, Vec<Block>)>);

impl Backlog {
    /// Keeps `blocks`, which begin at `first`, if they come next and there is room. Blocks with other entries than
    /// signatures never wait, since they may change how the next message is read.
    pub fn keep(&mut self, cx: Context, from: HostId, first: Height, blocks: &[Block]) -> bool {
        let empty = (from, cx.chain.height().next(), Vec::new());
        let (sender, begins, kept) = self.0.as_ref().unwrap_or(&empty);
        let can_wait = (*sender, begins.0 + kept.len() as u64) == (from, first.0)
            && kept.len() + blocks.len() <= PUSH_BLOCKS_MAX
            && blocks.last().is_some_and(|it| !it.is_covered())
            && blocks.iter().all(|it| it.batch.has_only_signatures());
        if can_wait {
            self.0.get_or_insert(empty).2.extend_from_slice(blocks);
        }
        can_wait
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// The sender, and those of the blocks that the log still lacks.
    pub fn take(&mut self, cx: Context) -> Option<(HostId, Vec<Block>)> {
        let (from, first, blocks) = self.0.take()?;
        let known = cx.chain.height().next().0.checked_sub(first.0)?;
        Some((from, fill_page(blocks.into_iter().skip(known as usize))))
    }
}
