//! The second phase of fetching candidates, for those that the sweep in `evidence.rs` missed.
//!
//! Silence does not show that evidence is lost: the link may be congested, or the hosts paused. So
//! only one holder at a time is asked for each candidate, within a [`Fetcher`]'s windows.

use std::collections::VecDeque;

use cordon_fetch::Fetcher;
use cordon_ledger::{HostId, Signature, Time};

use crate::limits;

pub(crate) struct Retries {
    /// Each with its holders. One that has been asked for goes to the back.
    wanted: VecDeque<(Signature, VecDeque<HostId>)>,
    fetcher: Fetcher<Signature>,
    progressed_at: Time,
}

impl Retries {
    pub fn new(missing: Vec<(Signature, VecDeque<HostId>)>, now: Time, timeout: Time) -> Self {
        let fetcher = Fetcher::new(limits::RETRY_FETCH, timeout);
        Self { wanted: missing.into(), fetcher, progressed_at: now }
    }

    /// Which holder to ask for which candidate, and when to call again if none arrives. `None` ends the retries.
    pub fn advance(&mut self, now: Time) -> Option<(Vec<(HostId, Signature)>, Time)> {
        self.fetcher.expire(now);
        let mut requests = Vec::new();
        while let Some((signature, holders)) = self.wanted.front()
            && !self.fetcher.is_asking_for(signature)
            && let Some(holder) = self.fetcher.choose(now, holders.iter().copied())
        {
            self.fetcher.ask(now, holder, *signature);
            requests.push((holder, *signature));
            self.wanted.rotate_left(1);
        }
        let is_over = self.wanted.is_empty() || now > self.progressed_at + limits::RETRY_TIMEOUT;
        (!is_over)
            .then(|| (requests, self.fetcher.next_expiry().unwrap_or(self.fetcher.next_probe())))
    }

    pub fn wants(&self, signature: Signature) -> bool {
        self.wanted.iter().any(|it| it.0 == signature)
    }

    pub fn on_accepted(&mut self, from: HostId, signature: Signature, now: Time) {
        self.wanted.retain(|it| it.0 != signature);
        self.fetcher.on_answer(now, from, |it| *it == signature);
        self.progressed_at = now;
    }
}

#[cfg(test)]
mod tests {
    use cordon_ledger::BuildId;

    use super::*;

    const WAIT: Time = Time::from_millis(400);

    /// Returns how many of 300 candidates arrived, and when retries ended. `delivers` is given the
    /// time, the holder, and how many candidates were requested at once.
    fn fetch(delivers: impl Fn(Time, HostId, usize) -> bool) -> (usize, Time) {
        let bug = u128::to_le_bytes;
        let signatures = (0..300).map(|number| Signature { build: BuildId(0), bug: bug(number) });
        let missing = signatures.map(|signature| (signature, (0..7).map(HostId).collect()));
        let (mut now, mut arrived) = (Time::ZERO, 0);
        let mut retries = Retries::new(missing.collect(), now, WAIT);
        while let Some((requests, _)) = retries.advance(now) {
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
