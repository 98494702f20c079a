//! Chooses the holder that streams a module to this host, among those that have sent a true chunk of it.
//!
//! While a stream is quick, the host asks for no chunks. Otherwise it does so as if there were none, and the first
//! holder to answer may take the stream over. So a holder that lies, or is too old to stream, costs little.

use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::{HostId, Time};

use crate::limits::{
    MODULE_CREDIT_PER_CHUNK, STREAM_ANSWER_MARGIN, STREAM_CREDIT_PER_CHUNK, STREAM_GRACE,
    STREAM_HOLDER_RESTS,
};

pub(super) struct Streams {
    /// How long a holder takes to answer, at most.
    pub patience: Time,
    /// How many chunks the shell has, from the first on.
    pub extent: u32,
    current: Option<Current>,
    next_ask: Time,
    /// The holders that have been asked, and whose streams have not begun.
    asked: BTreeSet<HostId>,
    /// The holders that may not be asked again before some time. Each has answered, so they are few.
    resting: BTreeMap<HostId, Time>,
}

struct Current {
    holder: HostId,
    /// Until then no chunk is asked for. For a while after that, only other holders are asked.
    trusted_until: Time,
    /// How many chunks it has brought since it last had its grace.
    brought: u32,
}

impl Streams {
    pub fn new(round_trip: Time) -> Self {
        let (current, next_ask, asked, resting) = Default::default();
        Self {
            patience: round_trip + STREAM_ANSWER_MARGIN,
            extent: 0,
            current,
            next_ask,
            asked,
            resting,
        }
    }

    pub fn holder(&self) -> Option<HostId> {
        self.current.as_ref().map(|it| it.holder)
    }

    /// Until when no chunk need be asked for, if that is after `now`.
    pub fn trusted_until(&mut self, now: Time) -> Option<Time> {
        let grace = self.grace();
        let current = self.current.as_mut()?;
        if now >= current.trusted_until + 2 * self.patience {
            // No other holder has done better, so the link itself may be slow. If it is very slow, chunks may do better.
            if MODULE_CREDIT_PER_CHUNK * std::mem::take(&mut current.brought) >= grace {
                current.trusted_until = now + grace;
            } else {
                self.end(now);
            }
        }
        self.current.as_ref().map(|it| it.trusted_until).filter(|&until| now < until)
    }

    /// A new stream needs some round trips to reach its speed.
    fn grace(&self) -> Time {
        STREAM_GRACE + 2 * self.patience
    }

    /// Whether to ask this holder now. The caller must do so if this returns true.
    pub fn ask(&mut self, now: Time, holder: HostId) -> bool {
        self.resting.retain(|_, until| now < *until);
        let may_ask = now >= self.next_ask
            && self.trusted_until(now).is_none()
            && self.holder() != Some(holder)
            && !self.resting.contains_key(&holder);
        if may_ask {
            self.next_ask = now + self.patience;
            self.asked.insert(holder);
            self.resting.insert(holder, now + 3 * self.patience);
        }
        may_ask
    }

    /// Returns how many chunks are new.
    pub fn on_progress(&mut self, now: Time, holder: HostId, extent: u32) -> u32 {
        let (new, most) = (extent.saturating_sub(self.extent), now + self.grace());
        self.extent += new;
        if self.asked.remove(&holder) {
            self.end(now);
            self.current = Some(Current { holder, trusted_until: most, brought: 0 });
        }
        if let Some(current) = self.current.as_mut().filter(|it| it.holder == holder) {
            current.brought += new;
            // Credit counts from the end of the last, or a trickle of chunks would keep the others from being asked.
            current.trusted_until =
                (current.trusted_until + STREAM_CREDIT_PER_CHUNK * new).min(most);
        }
        new
    }

    pub fn end(&mut self, now: Time) {
        self.resting.extend(self.current.take().map(|it| (it.holder, now + STREAM_HOLDER_RESTS)));
    }
}
