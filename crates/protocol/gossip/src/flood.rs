//! Sends urgent blocks to near neighbours that have not sent them to this host.
//!
//! Most blocks only order signatures that the host already enforces, and whose certificate it has flooded.
//! Those go only down the tree, and along its [grafts](crate::graft). Any other block is urgent.
//!
//! Being woken costs a host far more than a packet does. The flood therefore goes out at once, but
//! only after the host has read every message that is waiting. Of two neighbours, the first to have
//! a block sends it to the other, which had to be woken anyway and sends nothing back.
//! Certificates of confirmation have a flood of their own, in `certificates`.

use cordon_ledger::{Block, Context, Height, HostId, Time};

use crate::config::PUSH_BLOCKS_MAX;
use crate::message::Message;
use crate::output::Output;
use crate::overlay::Overlay;
use crate::progress::{NeighbourProgress, Peers};

#[derive(Default)]
pub(crate) struct Flood {
    /// The blocks at the end of the log that have yet to be flooded. It is `None` if they cannot be
    /// flooded, and then peers get only a `Have`.
    fresh: Option<Vec<Block>>,
    due: Option<Time>,
    is_urgent: bool,
    /// Whether they came as a page. The neighbours may then have been cut off too, and need this host as their source.
    is_page: bool,
    /// The height that each neighbour has claimed or been sent.
    pub progress: NeighbourProgress<Height>,
}

impl Flood {
    /// Records that `peer` has claimed `height`, or has been sent the blocks up to there.
    pub fn on_height(&mut self, cx: Context, overlay: &Overlay, peer: HostId, height: Height) {
        self.progress.record(overlay, peer, height, cx.chain.height());
    }

    pub fn on_installed(&mut self, due: Time, blocks: Vec<Block>, is_urgent: bool) {
        self.is_urgent |= is_urgent;
        self.is_page |= blocks.len() > PUSH_BLOCKS_MAX;
        let earlier =
            if self.due.replace(due).is_some() { self.fresh.take() } else { Some(vec![]) };
        // Blocks are flooded one at a time, and a covered block cannot be checked alone.
        let can_flood = |earlier: &Vec<Block>| {
            earlier.len() + blocks.len() <= PUSH_BLOCKS_MAX && !blocks.iter().any(Block::is_covered)
        };
        self.fresh = earlier.filter(can_flood);
        self.fresh.iter_mut().for_each(|fresh| fresh.extend_from_slice(&blocks));
    }

    pub fn send(&mut self, cx: Context, peers: Peers, out: &mut Vec<Output>) {
        let (overlay, grafts, patience) = peers;
        if self.due.take().is_none() {
            return;
        }
        let (height, is_urgent) = (cx.chain.height(), std::mem::take(&mut self.is_urgent));
        let is_news = std::mem::take(&mut self.is_page) || !patience.is_starved(cx.now);
        let Some(fresh) = self.fresh.take() else {
            let to = if is_urgent && is_news { overlay.near() } else { &grafts.granted(cx.now) };
            let to = self.progress.tell(to, height);
            return out.push(Output::Send(to, Message::have(cx)));
        };
        for (first, block) in (height.next().0 - fresh.len() as u64..).map(Height).zip(fresh) {
            let has_only_signatures = block.batch.has_only_signatures();
            let message = Message::Blocks { first, blocks: vec![block], more: false };
            let to = match (is_urgent, has_only_signatures) {
                (false, _) => &grafts.granted(cx.now),
                // Such blocks are rare, and a host that missed a handover could check no certificate.
                (true, false) => overlay.near(),
                (true, true) => {
                    self.progress.flood(cx.now, peers, (first, message), out);
                    continue;
                }
            };
            out.push(Output::Send(self.progress.tell(to, first), message));
        }
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.due
    }
}
