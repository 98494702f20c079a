//! Tells a fresh packet from a replayed one.
//!
//! The memory lasts as long as the peer is cached. A replay that outlives it gets through once,
//! which the protocol tolerates: its messages are idempotent, and roll calls carry a nonce.

/// Two sessions, so that packets from before and after a peer's restart may cross.
#[derive(Default)]
pub(crate) struct Seen([Window; 2]);

#[derive(Default)]
struct Window {
    session: u64,
    highest: u32,
    /// Bit n: `highest - n` has been seen.
    recent: u128,
}

impl Seen {
    pub fn first_time(&mut self, session: u64, counter: u32) -> bool {
        if self.0[0].session != session {
            self.0.swap(0, 1);
        }
        let window = &mut self.0[0];
        if window.session != session {
            *window = Window { session, ..Window::default() };
        }
        if counter > window.highest {
            window.recent = window.recent.checked_shl(counter - window.highest).unwrap_or(0);
            window.highest = counter;
        }
        let bit = 1u128.checked_shl(window.highest - counter).unwrap_or(0);
        let fresh = bit != 0 && window.recent & bit == 0;
        window.recent |= bit;
        fresh
    }
}
