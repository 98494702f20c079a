//! When to tell the far neighbours that the log has grown.
//!
//! They need it only if everything near them has failed. Sent early, it would slow the very flood
//! that makes it needless, so it waits until that is over.

use std::ops::Range;

use cordon_ledger::{Block, Order, Time};
use rand::RngExt;
use rand::rngs::StdRng;

/// In push times after the install.
const DELAY: Range<f32> = 3.0..5.0;
/// In a stream of blocks, announcements are this many of their own delays apart.
const REST: u32 = 2;
/// A change of seats has no deadline, so polls will do for any host that the flood misses. But the
/// gap must stay short enough to be pulled at once when a signature follows.
const UNTOLD_MAX: usize = 2;

pub(crate) struct Announcer {
    push_time: Time,
    due: Option<Time>,
    sent: Option<Time>,
    /// How many blocks have come since then.
    untold: usize,
}

impl Announcer {
    pub fn new(push_time: Time) -> Self {
        Self { push_time, due: None, sent: None, untold: 0 }
    }

    pub fn on_installed(&mut self, now: Time, blocks: &[Block], rng: &mut StdRng) {
        self.untold += blocks.len();
        if self.untold <= UNTOLD_MAX && blocks.iter().all(only_changes_seats) {
            return;
        }
        let delay = self.push_time.mul_f32(rng.random_range(DELAY));
        let rested = self.sent.map_or(now, |sent| sent + REST * delay);
        self.due.get_or_insert((now + delay).max(rested));
    }

    /// Whether to announce now.
    pub fn on_tick(&mut self, now: Time) -> bool {
        let due = self.due.take_if(|due| *due <= now).is_some();
        if due {
            (self.sent, self.untold) = (Some(now), 0);
        }
        due
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.due
    }
}

fn only_changes_seats(block: &Block) -> bool {
    block.batch.signatures().next().is_none()
        && matches!(block.batch.order(), None | Some(Order::Rotate { .. }))
}
