//! Remembers how far each neighbour has come, so that no neighbour is sent what it already has.

use std::collections::BTreeMap;

use cordon_ledger::{HostId, Time};

use crate::config::{NARROW_FLOOD, WIDEN_FLOOD_AFTER};
use crate::graft::Grafts;
use crate::message::Message;
use crate::output::Output;
use crate::overlay::Overlay;

/// The greatest height, or the newest certificate's number, that each neighbour has claimed or been
/// sent.
#[derive(Default)]
pub(crate) struct NeighbourProgress<T> {
    known: BTreeMap<HostId, T>,
    /// The news that has yet to come from the parent, and when to stop waiting for that.
    unwidened: Option<(Time, T, Message)>,
}

impl<T: Copy + Ord> NeighbourProgress<T> {
    /// Records that `peer` has `theirs`, but never more than `mine`. A greater claim may be a lie,
    /// and the liar may be honest again, and need the block, by the time that the block exists.
    pub fn record(&mut self, overlay: &Overlay, peer: HostId, theirs: T, mine: T) {
        if overlay.neighbours.contains(&peer) || overlay.parent == Some(peer) {
            self.known.insert(peer, theirs.min(mine));
        }
        self.unwidened.take_if(|it| overlay.parent == Some(peer) && it.1 <= theirs);
    }

    /// Forgets the peers that are not neighbours in a new overlay.
    pub fn on_overlay(&mut self, overlay: &Overlay) {
        self.known.retain(|peer, _| overlay.neighbours.contains(peer));
    }

    /// Floods `message`, which brings `news`, to the farthest few near neighbours and those that have grafts. The
    /// others get it only if the tree has failed here. A neighbour's copy often just outruns the parent's, so a host that
    /// has had no need of a graft [waits](Self::widen) a moment for that.
    pub fn flood(
        &mut self,
        now: Time,
        (overlay, grafts): (&Overlay, &Grafts),
        (news, message): (T, Message),
        out: &mut Vec<Output>,
    ) {
        let near = overlay.near();
        let mut to = grafts.granted(now);
        to.extend(&near[near.len().saturating_sub(NARROW_FLOOD)..]);
        let earlier = self.unwidened.take().map(|it| it.0);
        match overlay.parent {
            Some(parent) if self.known.get(&parent) >= Some(&news) => {}
            Some(_) if !grafts.has_asked(now) => {
                let due = earlier.unwrap_or(now + WIDEN_FLOOD_AFTER);
                self.unwidened = Some((due, news, message.clone()));
            }
            None if !overlay.leaves.is_empty() => {}
            _ => to.extend(near),
        }
        out.push(Output::Send(self.tell(&to, news), message));
    }

    /// Floods the remaining near neighbours, if the parent's copy is overdue.
    pub fn widen(&mut self, now: Time, overlay: &Overlay, out: &mut Vec<Output>) {
        if let Some((_, news, message)) = self.unwidened.take_if(|it| it.0 <= now) {
            out.push(Output::Send(self.tell(overlay.near(), news), message));
        }
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.unwidened.as_ref().map(|it| it.0)
    }

    /// Returns those of `neighbours` that may lack `news`, and records that they have been sent it.
    pub fn tell(&mut self, neighbours: &[HostId], news: T) -> Vec<HostId> {
        let mut to = Vec::new();
        for &peer in neighbours {
            if self.known.get(&peer) < Some(&news) {
                self.known.insert(peer, news);
                to.push(peer);
            }
        }
        to
    }
}
