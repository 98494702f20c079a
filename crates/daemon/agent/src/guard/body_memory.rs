//! Limits the memory that large bodies take.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::limits::{CHECK_QUEUE_TIMEOUT, LARGE_BODIES_BYTES_MAX};

/// The memory that a large body has been given, with a permit for each byte.
pub(crate) type Room = OwnedSemaphorePermit;

pub(crate) struct BodyMemory {
    /// A body takes of this only what has arrived, so a slow one keeps out no other. Nobody waits for it.
    arrived: Arc<Semaphore>,
    /// Once that is full, a body waits here for all that it may need. Those that wait for parts could deadlock.
    declared: Arc<Semaphore>,
}

impl BodyMemory {
    pub fn new() -> Self {
        let pool = || Arc::new(Semaphore::new(LARGE_BODIES_BYTES_MAX));
        Self { arrived: pool(), declared: pool() }
    }

    /// Returns room for at least `bytes` of a body that may need `needed`, or `None` if none came in time.
    pub async fn grow(&self, room: Option<Room>, bytes: usize, needed: u32) -> Option<Room> {
        let lacking = bytes.saturating_sub(room.as_ref().map_or(0, Room::num_permits));
        if lacking == 0 {
            return room;
        }
        if let Ok(mut more) = self.arrived.clone().try_acquire_many_owned(lacking as u32) {
            room.into_iter().for_each(|room| more.merge(room));
            return Some(more);
        }
        timeout(CHECK_QUEUE_TIMEOUT, self.declared.clone().acquire_many_owned(needed))
            .await
            .ok()?
            .ok()
    }
}
