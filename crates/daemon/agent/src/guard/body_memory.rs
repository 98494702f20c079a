//! Limits the memory that large bodies take.

use std::sync::Arc;

use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

use crate::limits::{CHECK_QUEUE_TIMEOUT, LARGE_BODIES_BYTES_MAX, LARGE_BODY_STALL_TIMEOUT};

/// The memory that a large body has been given, with a permit for each byte.
pub(crate) type Room = OwnedSemaphorePermit;

pub(crate) struct BodyMemory {
    /// A body takes of this only what has arrived, so a slow one keeps out no other. Nobody waits for it.
    arrived: Arc<Semaphore>,
    /// Once that is full, a body waits here for all that it may need. Those that wait for parts could deadlock.
    declared: Arc<Semaphore>,
    /// Is told each time that a body finds `arrived` full.
    shortage: Notify,
}

impl BodyMemory {
    pub fn new() -> Self {
        let pool = || Arc::new(Semaphore::new(LARGE_BODIES_BYTES_MAX));
        Self { arrived: pool(), declared: pool(), shortage: Notify::new() }
    }

    /// Completes when a body that gets no further must give up its room: after a while, and only if another needs it.
    pub async fn is_reclaimed(&self) {
        sleep(LARGE_BODY_STALL_TIMEOUT).await;
        self.shortage.notified().await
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
        self.shortage.notify_waiters();
        timeout(CHECK_QUEUE_TIMEOUT, self.declared.clone().acquire_many_owned(needed))
            .await
            .ok()?
            .ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_stalled_body_gives_up_its_room_only_when_another_lacks_some() {
        let (memory, all) = (BodyMemory::new(), LARGE_BODIES_BYTES_MAX);
        let mut reclaimed = std::pin::pin!(memory.is_reclaimed());
        let _stalled = memory.grow(None, all - 1, all as u32).await.unwrap();
        assert!(timeout(10 * LARGE_BODY_STALL_TIMEOUT, &mut reclaimed).await.is_err());
        let fits = memory.grow(None, 1, 2).await;
        assert!(timeout(LARGE_BODY_STALL_TIMEOUT, &mut reclaimed).await.is_err());
        assert!(memory.grow(fits, 2, 2).await.is_some());
        assert!(timeout(std::time::Duration::ZERO, reclaimed).await.is_ok());
    }
}
