//! A rate limiter, which works as a token bucket whose tokens are units of time.

use crate::Time;

/// Each piece of work adds its cost to a debt, and the passing of time pays the debt off. Work is
/// allowed while the debt is no greater than `burst`.
#[derive(Clone, Copy, Debug)]
pub struct RateLimiter {
    /// The greatest debt at which work is still allowed.
    burst: Time,
    /// When the debt will have been paid off.
    paid_at: Time,
}

impl RateLimiter {
    pub const fn new(burst: Time) -> Self {
        Self { burst, paid_at: Time::ZERO }
    }

    /// The earliest time at which more work is allowed.
    pub fn allowed_from(&self) -> Time {
        self.paid_at.saturating_sub(self.burst)
    }

    pub fn charge(&mut self, now: Time, cost: Time) {
        self.paid_at = self.paid_at.max(now) + cost;
    }

    /// Takes back an earlier charge.
    pub fn refund(&mut self, cost: Time) {
        self.paid_at = self.paid_at.saturating_sub(cost);
    }

    /// Gives up what has been saved for a burst.
    pub fn forfeit_burst(&mut self, now: Time) {
        self.paid_at = self.paid_at.max(now + self.burst);
    }

    /// Returns whether work is allowed now, and charges `cost` if it is.
    pub fn admit(&mut self, now: Time, cost: Time) -> bool {
        let allowed = self.allowed_from() <= now;
        if allowed {
            self.charge(now, cost);
        }
        allowed
    }
}
