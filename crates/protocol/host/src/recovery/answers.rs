//! The answers to a recovery query, and which of them describe one moment.
//!
//! At most f members are without their disks at once, but a slow recovery query could hear from
//! each member just when that member is without its disk. So an answer counts towards voting only
//! if the same run of the member's program was heard before some call, and answered that call or a
//! later one. All the members that count for a call were then running when it was sent.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use cordon_committee::most_at_once;
use cordon_ledger::{Context, HostId};

use crate::interface::Presence;

struct Answer {
    presence: Presence,
    /// The numbers of the calls at whose sending this run is known to have been up. The range is
    /// empty until the run has answered twice.
    up: RangeInclusive<u64>,
}

pub(crate) struct Answers {
    /// A random number. Each call's nonce is this plus the call's number.
    first_nonce: u64,
    calls: u64,
    latest: BTreeMap<HostId, Answer>,
}

impl Answers {
    pub fn new(first_nonce: u64) -> Self {
        Self { first_nonce, calls: 0, latest: BTreeMap::new() }
    }

    /// Counts a new call, and returns its nonce.
    pub fn call(&mut self) -> u64 {
        self.calls += 1;
        self.first_nonce.wrapping_add(self.calls - 1)
    }

    pub fn has_called(&self, nonce: u64) -> bool {
        nonce.wrapping_sub(self.first_nonce) < self.calls
    }

    /// The calls at whose sending `host` is known to have been up, if its latest answer was to `nonce`.
    pub fn up_until(&self, host: HostId, nonce: u64) -> Option<&RangeInclusive<u64>> {
        let up = &self.latest.get(&host)?.up;
        (*up.end() == nonce.wrapping_sub(self.first_nonce)).then_some(up)
    }

    /// Notes an answer. Returns false if `nonce` belongs to none of this start's calls.
    pub fn add(&mut self, from: HostId, nonce: u64, presence: Presence) -> bool {
        if !self.has_called(nonce) {
            return false;
        }
        let call = nonce.wrapping_sub(self.first_nonce);
        let since = match self.latest.get(&from) {
            Some(known) if call < *known.up.end() => return true,
            Some(known) if known.presence.run == presence.run => *known.up.start(),
            _ => self.calls,
        };
        self.latest.insert(from, Answer { presence, up: since..=call });
        true
    }

    pub fn get(&self, host: HostId) -> Option<&Presence> {
        self.latest.get(&host).map(|answer| &answer.presence)
    }

    /// Whether `host` has answered with a height that this host's log has reached.
    pub fn is_within_log(&self, cx: Context, host: HostId) -> bool {
        self.get(host).is_some_and(|answer| answer.height <= cx.chain.height())
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Presence> {
        self.latest.values().map(|answer| &answer.presence)
    }

    /// The largest number of `hosts` whose answers pass `test`, and that were all up at one moment
    /// before they answered.
    pub fn count_simultaneous(
        &self,
        hosts: impl Iterator<Item = HostId>,
        test: impl Fn(&Presence) -> bool,
    ) -> usize {
        let answers = hosts.filter_map(|host| self.latest.get(&host));
        most_at_once(&Vec::from_iter(answers.filter(|a| test(&a.presence)).map(|a| a.up.clone())))
    }

    /// Whether `host` was heard before the last call, so that its answer to that one will count.
    pub fn was_up_for_last_call(&self, host: HostId) -> bool {
        self.latest.get(&host).is_some_and(|answer| *answer.up.start() < self.calls)
    }

    pub fn clear(&mut self) {
        self.latest.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes a call, which these pairs of a host and its run answer. Returns how many answers count
    /// together.
    fn round(answers: &mut Answers, runs: &[(u32, u64)]) -> usize {
        let nonce = answers.call();
        for &(host, run) in runs {
            assert!(answers.add(HostId(host), nonce, Presence { run, ..Presence::default() }));
        }
        answers.count_simultaneous((0..4).map(HostId), |_| true)
    }

    #[test]
    fn only_runs_that_overlap_count_together() {
        let answers = &mut Answers::new(u64::MAX);
        assert_eq!(round(answers, &[(0, 1)]), 0);
        assert_eq!(round(answers, &[(0, 1)]), 1);
        assert_eq!(round(answers, &[(1, 1)]), 1);
        assert_eq!(round(answers, &[(1, 1)]), 1, "host 0 may have been gone before host 1 came");
        assert_eq!(round(answers, &[(0, 2), (1, 1)]), 1, "host 0 has restarted");
        assert_eq!(round(answers, &[(0, 2), (1, 1)]), 2);
    }

    #[test]
    fn an_answer_to_no_call_is_refused() {
        let mut answers = Answers::new(7);
        answers.call();
        assert!(!answers.add(HostId(0), 6, Presence::default()));
        assert!(!answers.add(HostId(0), 8, Presence::default()));
    }
}
