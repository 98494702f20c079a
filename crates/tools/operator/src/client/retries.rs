//! The second phase of fetching candidates, for those that the sweep in `evidence.rs` missed.
//!
//! Silence does not show that evidence is lost: the link may be congested, or the hosts paused. So
//! each round asks only one holder for each candidate. As in TCP's congestion avoidance, the window
//! of candidates in flight grows by one after a complete round, and halves after a loss. This
//! module does no I/O, so its tests run in virtual time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use cordon_ledger::{HostId, Signature, Time};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::limits;

pub(crate) struct Retries {
    holders: BTreeMap<Signature, VecDeque<HostId>>,
    /// The order in which candidates are requested. It may still hold some that have arrived.
    queue: VecDeque<Signature>,
    in_flight: BTreeSet<Signature>,
    window: usize,
    /// The last host to deliver. It is asked first, once, for each candidate.
    helpful: Option<HostId>,
    /// The requests that have gone to a host because it was `helpful`.
    asked: BTreeSet<(HostId, Signature)>,
    progressed_at: Time,
}

impl Retries {
    pub fn new(missing: Vec<(Signature, VecDeque<HostId>)>, now: Time) -> Self {
        Self {
            queue: missing.iter().map(|(signature, _)| *signature).collect(),
            holders: missing.into_iter().collect(),
            in_flight: BTreeSet::new(),
            window: 0,
            helpful: None,
            asked: BTreeSet::new(),
            progressed_at: now,
        }
    }

    /// Starts a round, and returns which holder to ask for which candidate. `None` means that
    /// retries are over. Call it again once all of the round's replies have arrived or timed out.
    pub fn next_requests(
        &mut self,
        now: Time,
        rng: &mut impl Rng,
    ) -> Option<Vec<(HostId, Signature)>> {
        if self.holders.is_empty() || now > self.progressed_at + limits::RETRY_TIMEOUT {
            return None;
        }
        let window = if self.is_waiting() { self.window / 2 } else { self.window + 1 };
        self.window = window.clamp(1, limits::RETRY_WINDOW_MAX);
        self.queue.retain(|signature| self.holders.contains_key(signature));
        self.in_flight = self.queue.iter().copied().take(self.window).collect();
        self.queue.rotate_left(self.in_flight.len());
        let ask = |&signature: &Signature| {
            let holders = self.holders.get(&signature)?.iter().copied();
            let helpful = self.helpful.filter(|&host| self.asked.insert((host, signature)));
            Some((helpful.or_else(|| holders.choose(rng))?, signature))
        };
        Some(self.in_flight.iter().filter_map(ask).collect())
    }

    /// Whether any candidate of this round has yet to arrive.
    pub fn is_waiting(&self) -> bool {
        !self.in_flight.is_empty()
    }

    pub fn wants(&self, signature: Signature) -> bool {
        self.holders.contains_key(&signature)
    }

    pub fn on_accepted(&mut self, from: HostId, signature: Signature, now: Time) {
        self.holders.remove(&signature);
        self.in_flight.remove(&signature);
        (self.helpful, self.progressed_at) = (Some(from), now);
    }
}

#[cfg(test)]
mod tests {
    use cordon_ledger::BuildId;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    const WAIT: Time = Time::from_millis(400);

    /// Returns how many of 300 candidates arrived, and when retries ended. `delivers` is given the
    /// time, the holder, and how many candidates were requested at once.
    fn fetch(delivers: impl Fn(Time, HostId, usize) -> bool) -> (usize, Time) {
        let bug = u128::to_le_bytes;
        let signatures = (0..300).map(|number| Signature { build: BuildId(0), bug: bug(number) });
        let missing = signatures.map(|signature| (signature, (0..7).map(HostId).collect()));
        let (mut now, mut arrived) = (Time::ZERO, 0);
        let mut retries = Retries::new(missing.collect(), now);
        let mut rng = StdRng::seed_from_u64(1);
        while let Some(requests) = retries.next_requests(now, &mut rng) {
            now += WAIT;
            for &(holder, signature) in &requests {
                if delivers(now, holder, requests.len()) {
                    retries.on_accepted(holder, signature, now);
                    arrived += 1;
                }
            }
        }
        (arrived, now)
    }

    #[test]
    fn every_candidate_comes_over_a_link_that_loses_all_of_a_burst() {
        assert_eq!(fetch(|_, _, at_once| at_once <= 2).0, 300);
    }

    #[test]
    fn every_candidate_comes_after_a_pause_of_all_hosts() {
        assert_eq!(fetch(|now, _, _| now > Time::from_secs(8)).0, 300);
    }

    #[test]
    fn every_candidate_comes_though_only_one_holder_answers() {
        assert_eq!(fetch(|_, holder, _| holder == HostId(6)).0, 300);
    }

    #[test]
    fn retries_end_when_no_holder_has_the_candidates() {
        let (arrived, ended) = fetch(|_, _, _| false);
        assert!(arrived == 0 && ended <= limits::RETRY_TIMEOUT + WAIT);
    }
}
