//! Messages from peers whose clocks are ahead, which wait until a restart could not let them in again.
//!
//! [`cordon_link::FastClocks`] says why. The wait is one write to the key folder, and happens only
//! when a peer is further ahead than has been noted.

use std::collections::VecDeque;

use cordon_host::Message;
use cordon_ledger::{HostId, Time};
use cordon_link::{Ahead, FastClocks};

use crate::limits::{HELD_BYTES_MAX, HELD_MESSAGES_MAX};

/// A decoded message, with its sender and the size that it had on the wire.
pub(super) struct Arrival {
    pub from: HostId,
    pub message: Message,
    pub bytes: usize,
}

/// The oldest is first.
#[derive(Default)]
pub(super) struct HeldMessages(VecDeque<(Ahead, Arrival)>);

impl HeldMessages {
    /// Returns false if there is no room. The message is then lost, as if by the network.
    pub fn hold(&mut self, ahead: Ahead, arrival: Arrival) -> bool {
        let bytes = arrival.bytes + self.0.iter().map(|(_, held)| held.bytes).sum::<usize>();
        let has_room = self.0.len() < HELD_MESSAGES_MAX && bytes <= HELD_BYTES_MAX;
        self.0.extend(has_room.then_some((ahead, arrival)));
        has_room
    }

    /// The oldest message that need not wait any longer. `date` is the system's clock.
    pub fn release(&mut self, date: Time, clocks: &FastClocks) -> Option<Arrival> {
        let at = self.0.iter().position(|(ahead, _)| clocks.is_safe(date, *ahead))?;
        self.0.remove(at).map(|(_, arrival)| arrival)
    }

    /// How long it is until the system's clock releases a message, even if the write never ends.
    pub fn wait(&self, date: Time) -> Option<Time> {
        self.0.iter().map(|(ahead, _)| ahead.passed_at().saturating_sub(date)).min()
    }
}
