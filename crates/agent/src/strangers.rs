//! Bounds the time that an ordinary host gives to peers whose keys it has not derived.
//!
//! Each costs 50 µs before anything is known of the packet. Without a bound, a flood from many
//! identities would fill the socket, and the next block would wait behind it.

use cordon_ledger::Time;

/// A tenth of a core, after a burst that lets a marshal hear a whole datacenter's detectors.
const COST: Time = Time::from_micros(500);
const BURST: Time = Time::from_millis(250);

#[derive(Default)]
pub(crate) struct Strangers {
    paid_at: Time,
}

impl Strangers {
    pub fn admit(&mut self, now: Time) -> bool {
        let admitted = self.paid_at <= now + BURST;
        if admitted {
            self.paid_at = self.paid_at.max(now) + COST;
        }
        admitted
    }
}
