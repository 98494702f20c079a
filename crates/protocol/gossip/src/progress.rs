//! Remembers how far each neighbour has come, so that no neighbour is sent what it already has.

use std::collections::BTreeMap;

use cordon_ledger::{HostId, Time};

use crate::config::{NARROW_FLOOD, WIDEN_FLOOD_AFTER};
use crate::graft::Grafts;
use crate::message::Message;
use crate::output::Output;
use crate::overlay::Overlay;
use crate::patience::Patience;

/// What decides whom a host floods.
pub(crate) type Peers<'a> = (&'a Overlay, &'a Grafts, &'a Patience);

/// News that has yet to come from the parent or the foster parent.
struct Unwidened<T> {
    /// When to stop waiting for that.
    due: Time,
    news: T,
    message: Message,
    parents: [Option<HostId>; 2],
}

/// The greatest height, or the newest certificate's number, that each neighbour has claimed or been
/// sent.
#[derive(Default)]
pub(crate) struct NeighbourProgress<T> {
    known: BTreeMap<HostId, T>,
    unwidened: Option<Unwidened<T>>,
    /// Whether a neighbour has found the tree broken since the last flood.
    pub is_alarmed: bool,
}

impl<T: Copy + Ord> NeighbourProgress<T> {
    /// Records that `peer` has `theirs`, but never more than `mine`. A greater claim may be a lie,
    /// and the liar may be honest again, and need the block, by the time that the block exists.
    pub fn record(&mut self, overlay: &Overlay, peer: HostId, theirs: T, mine: T) {
        if overlay.neighbours.contains(&peer) || overlay.is_nearby(peer) {
            self.known.insert(peer, theirs.min(mine));
        }
        self.unwidened.take_if(|it| it.parents.contains(&Some(peer)) && it.news <= theirs);
    }

    /// Forgets the peers that are not neighbours in a new overlay.
    pub fn on_overlay(&mut self, overlay: &Overlay) {
        self.known.retain(|peer, _| overlay.neighbours.contains(peer));
    }

    /// Floods `message`, which brings `news`, to this host's nephews and to those that have grafts. Its neighbours get
    /// it only if the tree has failed here. An uncle's copy often just outruns the parent's, so a leaf
    /// [waits](Self::widen) a moment for that. A starved host cannot tell a failed tree from a slow one, and leaves
    /// its neighbours alone.
    pub fn flood(
        &mut self,
        now: Time,
        (overlay, grafts, patience): Peers,
        (news, message): (T, Message),
        out: &mut Vec<Output>,
    ) {
        let groups = if grafts.is_lossy(now) { overlay.nephews.len() } else { 1 };
        let mut to = grafts.granted(now);
        to.extend(overlay.nephews.iter().take(groups).flatten());
        let is_starved = patience.is_starved(now);
        if std::mem::take(&mut self.is_alarmed) && !is_starved {
            to.extend(overlay.farthest_near(NARROW_FLOOD));
        }
        let earlier = self.unwidened.take().map(|it| it.due);
        let parents = [overlay.parent, grafts.foster_parent(now)];
        let has_come = parents.iter().flatten().any(|it| self.known.get(it) >= Some(&news));
        match overlay.parent {
            _ if has_come || !overlay.leaves.is_empty() => {}
            Some(_) if is_starved => {}
            Some(_) => {
                let due = earlier.unwrap_or(now + WIDEN_FLOOD_AFTER);
                self.unwidened = Some(Unwidened { due, news, message: message.clone(), parents });
            }
            // The datacenter is too small for a tree.
            None => to.extend(overlay.near()),
        }
        out.push(Output::Send(self.tell(&to, news), message));
    }

    /// Floods the remaining near neighbours, if the parent's copy is overdue by the `extra` time.
    pub fn widen(&mut self, now: Time, extra: Time, overlay: &Overlay, out: &mut Vec<Output>) {
        if let Some(Unwidened { news, message, .. }) =
            self.unwidened.take_if(|it| it.due + extra <= now)
        {
            out.push(Output::Send(self.tell(overlay.near(), news), message));
        }
    }

    pub fn next_tick(&self, extra: Time) -> Option<Time> {
        self.unwidened.as_ref().map(|it| it.due + extra)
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
