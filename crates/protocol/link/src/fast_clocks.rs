//! What a host must remember across a restart about peers whose clocks are ahead of its own.
//!
//! A new link refuses the timestamps from before its start. That covers all that an earlier one accepted,
//! except from such peers. Saving their timestamps would take a write for each datagram. So the host saves
//! how far ahead each has been, rounded up to a power of two, which no peer can change more than 44 times in a run.

use std::collections::BTreeMap;

use cordon_ledger::{HostId, Time, decode, encode};
use serde::{Deserialize, Serialize};

use crate::limits::{CLOCK_LEAD_MIN, CORRECTED_TIMESTAMPS};
use crate::replay_window::Timestamp;
use crate::{KeyPrefix, Link, prefix, timestamp_of};

/// Each timestamp accepted from a peer was at most `ceiling`, or at most `lead` ahead of this host's clock.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Note {
    ceiling: Timestamp,
    lead: Timestamp,
}

/// There is at most one note for each key that was ever enrolled.
#[derive(Default)]
pub struct FastClocks {
    notes: BTreeMap<(HostId, KeyPrefix), Note>,
    is_changed: bool,
}

impl FastClocks {
    /// Has the new `links` refuse whatever an earlier run may have accepted. `saved` is the last result of
    /// [`FastClocks::take_changed`], and counts as empty if it is damaged.
    ///
    /// Each lead becomes a ceiling, which lapses once the clock has passed it. So one run with a
    /// wrong clock does not cost a datagram from every peer at each later start.
    pub fn restore(saved: &[u8], links: &mut [Link]) -> Self {
        let started = links.iter().map(|link| link.started).max().unwrap_or(0);
        let mut notes: BTreeMap<_, Note> = decode(saved).unwrap_or_default();
        let is_changed = !notes.is_empty();
        notes.retain(|&name, note| {
            let floor = note.ceiling.max(started.saturating_add(note.lead));
            if floor > started {
                links.iter_mut().for_each(|link| _ = link.evicted_floors.insert(name, floor));
            }
            *note = Note { ceiling: floor.saturating_add(CORRECTED_TIMESTAMPS), lead: 0 };
            floor > started
        });
        Self { notes, is_changed }
    }

    /// Takes note of `from`, whose datagram [`Link::open`] has just accepted, if its clock is ahead.
    pub fn observe(&mut self, now: Time, link: &Link, from: HostId) {
        let Some(peer) = link.peers.peek(&from) else { return };
        let (name, highest) = ((from, prefix(peer.key)), peer.received.highest());
        let ahead = highest.saturating_sub(timestamp_of(now));
        let note = self.notes.get(&name).copied().unwrap_or_default();
        if highest > note.ceiling && ahead > note.lead {
            let lead = ahead.max(CLOCK_LEAD_MIN).checked_next_power_of_two();
            self.notes.insert(name, Note { lead: lead.unwrap_or(Timestamp::MAX), ..note });
            self.is_changed = true;
        }
    }

    /// The bytes to save, if they have changed since the last call.
    pub fn take_changed(&mut self) -> Option<Vec<u8>> {
        std::mem::take(&mut self.is_changed).then(|| encode(&self.notes))
    }
}
