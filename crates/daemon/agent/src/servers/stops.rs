//! The latest records of the attacks that this host's servers have stopped, numbered from 0.
//!
//! A server counts a stopped fault first, and how it was contained afterwards. So a record stays open for
//! a moment, and operators get it only once it is closed.

use std::collections::VecDeque;

use cordon_host::{Containment, Stop};
use cordon_ledger::Time;
use cordon_native::BugName;

use crate::servers::limits::{STOP_OPEN_FOR, STOPS_KEPT_MAX};

/// A server's number on this host, and its fault.
type Origin = (u64, BugName);

struct Kept {
    closes: Time,
    origin: Option<Origin>,
    stop: Stop,
}

#[derive(Default)]
pub(crate) struct Stops {
    dropped: u64,
    kept: VecDeque<Kept>,
}

impl Stops {
    /// A record with no `origin` is of a flood, and joins any such record of its service that is open.
    pub(super) fn add(&mut self, now: Time, origin: Option<Origin>, stop: Stop) {
        let sums_up = |it: &&mut Kept| it.origin.is_none() && it.stop.service == stop.service;
        if origin.is_none()
            && let Some(summary) = self.open(now).find(sums_up)
        {
            summary.stop.count = summary.stop.count.saturating_add(stop.count);
            return;
        }
        if self.kept.len() == STOPS_KEPT_MAX {
            self.kept.pop_front();
            self.dropped += 1;
        }
        self.kept.push_back(Kept { closes: now + STOP_OPEN_FOR, origin, stop });
    }

    pub(super) fn contain(&mut self, now: Time, origin: Origin, how: Containment) {
        let same = self.open(now).filter(|it| it.origin == Some(origin));
        for (age, detail) in same.filter_map(|it| it.stop.detail.as_mut()).enumerate() {
            if age == 0 || detail.contained.is_none() {
                detail.contained = detail.contained.max(Some(how));
            }
        }
    }

    /// The open records, newest first.
    fn open(&mut self, now: Time) -> impl Iterator<Item = &mut Kept> {
        self.kept.iter_mut().rev().take_while(move |it| it.closes > now)
    }

    /// How many records have been closed since the agent started.
    pub fn closed(&self, now: Time) -> u64 {
        self.dropped + self.kept.partition_point(|it| it.closes <= now) as u64
    }

    /// The closed records from the number `first` on, or none if that one has been dropped.
    pub fn page(&self, now: Time, first: u64) -> Vec<Stop> {
        let get = |number: u64| self.kept.get(number.checked_sub(self.dropped)? as usize);
        let numbers = (first..self.closed(now)).take(Stop::PAGE_MAX);
        numbers.map_while(get).map(|it| it.stop.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use cordon_ledger::BuildId;

    use super::*;

    #[test]
    fn a_flood_is_summed_up_and_only_the_latest_records_are_kept() {
        let (mut stops, records) = (Stops::default(), STOPS_KEPT_MAX as u32 + 1);
        for now in (0..records).flat_map(|it| [it * STOP_OPEN_FOR; 3]) {
            stops.add(now, None, Stop { at_us: 0, service: BuildId(0), count: 2, detail: None });
        }
        let (end, last) = (records * STOP_OPEN_FOR, u64::from(records) - 1);
        assert_eq!([end - STOP_OPEN_FOR, end].map(|now| stops.closed(now)), [last, last + 1]);
        let counts = |first| Vec::from_iter(stops.page(end, first).iter().map(|it| it.count));
        assert_eq!([0, 1, last, u64::MAX].map(counts), [&[][..], &[6; Stop::PAGE_MAX], &[6], &[]]);
    }
}
