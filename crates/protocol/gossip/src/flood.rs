//! Sends urgent blocks to each near neighbour that has not sent them to this host.
//!
//! Most blocks only order signatures that the host already enforces, and whose certificate it has flooded.
//! Those go only down the tree. A host whose parent fails learns of them from the next pulse or certificate,
//! and pulls them from a neighbour, which then pushes to it for a while. Any other block is urgent.
//!
//! Being woken costs a host far more than a packet does. The flood therefore goes out at once, but
//! only after the host has read every message that is waiting. Of two neighbours, the first to have
//! a block sends it to the other, which had to be woken anyway and sends nothing back.
//! Certificates of confirmation have a flood of their own, in `certificates`.

use std::collections::BTreeMap;

use cordon_ledger::{Block, Context, Height, HostId, Time};

use crate::config::{GRAFT_FOR, PUSH_BLOCKS_MAX};
use crate::message::Message;
use crate::output::Output;
use crate::overlay::Overlay;
use crate::progress::NeighbourProgress;

#[derive(Default)]
pub(crate) struct Flood {
    /// The blocks at the end of the log that have yet to be flooded. It is `None` if they cannot be
    /// flooded, and then the neighbours get only a `Have`.
    fresh: Option<Vec<Block>>,
    due: Option<Time>,
    is_urgent: bool,
    /// The near neighbours that have pulled from this host, each with the time until which it gets every block.
    grafts: BTreeMap<HostId, Time>,
    /// The height that each neighbour has claimed or been sent.
    pub progress: NeighbourProgress<Height>,
}

impl Flood {
    /// Records that `peer` has claimed `height`, or has been sent the blocks up to there.
    pub fn on_height(&mut self, cx: Context, overlay: &Overlay, peer: HostId, height: Height) {
        self.progress.record(overlay, peer, height, cx.chain.height());
    }

    pub fn on_pulled(&mut self, cx: Context, overlay: &Overlay, peer: HostId) {
        self.grafts.retain(|_, until| cx.now < *until);
        if overlay.near().contains(&peer) {
            self.grafts.insert(peer, cx.now + GRAFT_FOR);
        }
    }

    pub fn on_installed(&mut self, due: Time, blocks: Vec<Block>, is_urgent: bool) {
        self.is_urgent |= is_urgent;
        let earlier =
            if self.due.replace(due).is_some() { self.fresh.take() } else { Some(vec![]) };
        // Blocks are flooded one at a time, and a covered block cannot be checked alone.
        let can_flood = |earlier: &Vec<Block>| {
            earlier.len() + blocks.len() <= PUSH_BLOCKS_MAX && !blocks.iter().any(Block::is_covered)
        };
        self.fresh = earlier.filter(can_flood);
        self.fresh.iter_mut().for_each(|fresh| fresh.extend_from_slice(&blocks));
    }

    pub fn send(&mut self, cx: Context, overlay: &Overlay, out: &mut Vec<Output>) {
        if self.due.take().is_none() {
            return;
        }
        let (height, is_urgent) = (cx.chain.height(), std::mem::take(&mut self.is_urgent));
        let Some(fresh) = self.fresh.take() else {
            let to = self.progress.tell(overlay.near(), height);
            return out.push(Output::Send(to, Message::have(cx)));
        };
        let wants =
            |peer: &HostId| is_urgent || self.grafts.get(peer).is_some_and(|&until| cx.now < until);
        let wanting = Vec::from_iter(overlay.near().iter().copied().filter(wants));
        for (first, block) in (height.next().0 - fresh.len() as u64..).map(Height).zip(fresh) {
            let message = Message::Blocks { first, blocks: vec![block], more: false };
            out.push(Output::Send(self.progress.tell(&wanting, first), message));
        }
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.due
    }
}
