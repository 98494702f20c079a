//! What a host must remember across a restart in case its own clock is set back meanwhile.
//!
//! [`crate::FastClocks`] bounds each accepted timestamp by this host's clock. This bounds those readings of the clock
//! in turn, in two ways. While the machine stays up, its uptime says exactly how far the clock can have come. For a
//! reboot there is a ceiling, which is saved a little ahead of the readings.

use cordon_ledger::Time;

use crate::limits::{OWN_CEILING_AHEAD, OWN_CEILING_RENEWED_WITHIN, OWN_LEAD_SLACK};
use crate::replay_window::Timestamp;
use crate::timestamp_of;

/// A clock that nobody can set: the random id of the machine's present boot, and the time since then.
#[derive(Clone, Copy)]
pub struct Boot {
    pub id: [u8; 16],
    pub uptime: Time,
}

#[derive(Default)]
pub(crate) struct OwnClock {
    pub boot: [u8; 16],
    /// No reading is above this.
    pub ceiling: Timestamp,
    /// No reading is further than this ahead of the uptime.
    pub lead: Timestamp,
    /// The highest reading so far.
    pub reached: Timestamp,
}

/// Why the bounds have changed.
#[derive(PartialEq, Eq)]
pub(crate) enum Renewal {
    InAdvance,
    /// The old bounds do not cover the reading.
    Overdue,
}

impl OwnClock {
    /// The highest reading that a run with these bounds can have had.
    pub fn floor(&self, boot: Boot) -> Timestamp {
        let exact = timestamp_of(boot.uptime).saturating_add(self.lead);
        if self.boot == boot.id { exact.min(self.ceiling) } else { self.ceiling }
    }

    /// The bounds with which a new run begins. They need not be saved, since the old ones imply them.
    pub fn restored(self, boot: Boot) -> Self {
        let reached = self.floor(boot);
        if self.boot == boot.id {
            return Self { reached, ..self };
        }
        let lead = reached.saturating_sub(timestamp_of(boot.uptime));
        Self { boot: boot.id, ceiling: reached, lead, reached }
    }

    /// A reading counts only as far as the `accepted` timestamp, so a clock that jumps ahead of the fleet's
    /// leaves no trace.
    pub fn read(&mut self, now: Time, uptime: Time, accepted: Timestamp) -> Option<Renewal> {
        let (now, uptime) = (timestamp_of(now), timestamp_of(uptime));
        self.reached = self.reached.max(accepted.min(now));
        let is_covered = self.reached <= self.ceiling.min(uptime.saturating_add(self.lead));
        if is_covered && self.reached.saturating_add(OWN_CEILING_RENEWED_WITHIN) <= self.ceiling {
            return None;
        }
        self.ceiling = self.reached.saturating_add(OWN_CEILING_AHEAD);
        self.lead = self.reached.max(now).saturating_sub(uptime).saturating_add(OWN_LEAD_SLACK);
        Some(if is_covered { Renewal::InAdvance } else { Renewal::Overdue })
    }
}
