//! Remembers how far each neighbour has come, so that no neighbour is sent what it already has.

use std::collections::BTreeMap;

use cordon_ledger::HostId;

use crate::config::NARROW_FLOOD;
use crate::overlay::Overlay;

/// The greatest height, or the newest certificate's number, that each neighbour has claimed or been
/// sent.
#[derive(Default)]
pub(crate) struct NeighbourProgress<T>(BTreeMap<HostId, T>);

impl<T: Copy + Ord> NeighbourProgress<T> {
    /// Records that `peer` has `theirs`, but never more than `mine`. A greater claim may be a lie,
    /// and the liar may be honest again, and need the block, by the time that the block exists.
    pub fn record(&mut self, overlay: &Overlay, peer: HostId, theirs: T, mine: T) {
        if overlay.neighbours.contains(&peer) || overlay.parent == Some(peer) {
            self.0.insert(peer, theirs.min(mine));
        }
    }

    /// Forgets the peers that are not neighbours in a new overlay.
    pub fn on_overlay(&mut self, overlay: &Overlay) {
        self.0.retain(|peer, _| overlay.neighbours.contains(peer));
    }

    /// As [`Self::tell`], for the near neighbours to which `news` is flooded. Unless the flood `is_wide` anyway, those
    /// are only the farthest few if the host's parent has sent it the news, since the tree then seems to work here.
    pub fn flood(&mut self, overlay: &Overlay, is_wide: bool, news: T) -> Vec<HostId> {
        let came_by_tree = match overlay.parent {
            Some(parent) => self.0.get(&parent) >= Some(&news),
            None => !overlay.leaves.is_empty(),
        };
        let near = overlay.near();
        let is_narrow = came_by_tree && !is_wide;
        self.tell(
            if is_narrow { &near[near.len().saturating_sub(NARROW_FLOOD)..] } else { near },
            news,
        )
    }

    /// Returns those of `neighbours` that may lack `news`, and records that they have been sent it.
    pub fn tell(&mut self, neighbours: &[HostId], news: T) -> Vec<HostId> {
        let lacks = |peer: &HostId| self.0.get(peer).is_none_or(|&known| known < news);
        let to: Vec<HostId> = neighbours.iter().copied().filter(lacks).collect();
        self.0.extend(to.iter().map(|&peer| (peer, news)));
        to
    }
}
