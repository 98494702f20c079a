//! A host that calls itself current must have what the fleet had a few seconds before.

use cordon_ledger::{Height, HostId, Time};

use super::{Checker, Promise, Verdict};

impl Checker {
    /// Notes when a height is first on the disks of 2f+1 correct members. Traitors do not count here,
    /// because they can tell a host that they lack what they have.
    pub fn note_held(&mut self, now: Time, height: Height) {
        if height <= self.held.last().map_or(Height(0), |last| last.1) {
            return;
        }
        let has_it = |member: &HostId| {
            self.hosts.get(member.0 as usize).is_some_and(|it| !it.lies && it.synced >= height)
        };
        if self.committee(height).hosts().filter(has_it).count() > 2 * self.f() {
            self.held.push((now, height));
        }
    }

    /// The host has just renewed its lease, on the committee's word as of `vouched_at`.
    pub fn on_lease(&self, host: HostId, vouched_at: Time) -> Verdict {
        let Some(&(at, held)) = self.held.iter().rfind(|it| it.0 < vouched_at) else {
            return Ok(());
        };
        let height = self.height_of(host);
        Promise::CaughtUp.holds(self.lies(host) || height >= held, || {
            format!("h{host} is current as of {vouched_at:?} at #{height}, and #{held} was saved at {at:?}")
        })
    }
}
