//! A member's memory of which hosts have lately said that they have an input for each signature.
//!
//! Nothing here is verified. It serves to introduce the detectors of one bug to each other, and to tell
//! which signatures f+1 hosts vouch for. Liars can spoil both for a signature that they know, and can
//! then do no more than take that help away.

use std::collections::{BTreeMap, VecDeque};

use cordon_ledger::{HostId, Signature, Time};

use crate::config::{DETECTORS_KEPT_FOR, DETECTORS_MAX, INTRODUCTIONS_MAX};

#[derive(Default)]
pub(crate) struct Detectors {
    /// How many of the notes in `notes` each host has, for each signature.
    counts: BTreeMap<(Signature, HostId), u32>,
    /// Oldest first.
    notes: VecDeque<(Time, Signature, HostId)>,
}

impl Detectors {
    /// Returns whether `host` is new for this signature.
    pub fn note(&mut self, now: Time, signature: Signature, host: HostId) -> bool {
        while let Some(&(at, signature, host)) = self.notes.front()
            && (at + DETECTORS_KEPT_FOR <= now || self.notes.len() >= DETECTORS_MAX)
        {
            self.notes.pop_front();
            match self.counts.get_mut(&(signature, host)) {
                Some(count) if *count > 1 => *count -= 1,
                _ => drop(self.counts.remove(&(signature, host))),
            }
        }
        self.notes.push_back((now, signature, host));
        let count = self.counts.entry((signature, host)).or_default();
        *count += 1;
        *count == 1
    }

    fn hosts_from(&self, signature: Signature, first: HostId) -> impl Iterator<Item = HostId> {
        self.counts.range((signature, first)..=(signature, HostId(u32::MAX))).map(|(key, _)| key.1)
    }

    /// How many hosts vouch for `signature`, counting no further than `limit`.
    pub fn count(&self, signature: Signature, limit: usize) -> usize {
        self.hosts_from(signature, HostId(0)).take(limit).count()
    }

    /// The hosts whose ids follow the seeker's. Members thus name the same hosts to one seeker, and
    /// different hosts to different seekers.
    pub fn introductions(&self, signature: Signature, seeker: HostId) -> Vec<HostId> {
        let later = self.hosts_from(signature, seeker).filter(|&host| host != seeker);
        let earlier = self.hosts_from(signature, HostId(0)).take_while(|&host| host < seeker);
        later.chain(earlier).take(INTRODUCTIONS_MAX).collect()
    }
}

#[cfg(test)]
mod tests {
    use cordon_ledger::BuildId;

    use super::*;

    #[test]
    fn a_flood_of_claims_takes_bounded_memory_and_is_soon_forgotten() {
        let signature = |bug: u128| Signature { build: BuildId(0), bug: bug.to_be_bytes() };
        let mut detectors = Detectors::default();
        (0..100_000).for_each(|host| _ = detectors.note(Time::ZERO, signature(1), HostId(host)));
        assert_eq!(detectors.count(signature(1), usize::MAX), DETECTORS_MAX);
        assert_eq!(detectors.introductions(signature(1), HostId(99_990)).len(), INTRODUCTIONS_MAX);
        detectors.note(DETECTORS_KEPT_FOR, signature(2), HostId(1));
        assert_eq!((detectors.counts.len(), detectors.notes.len()), (1, 1));
    }
}
