//! Requests that a member could not answer at once, and that wait to be drawn by lot.
//!
//! If such requests were dropped, the answers would go to whoever asks most often, or at the right moment.
//! Here a host has one place however often it asks, and every place has the same chance. Each member draws
//! for itself, so a host that asks them all waits only for the first of them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use cordon_ledger::{Height, HostId, Time};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::interface::Query;
use crate::limits::{
    PULLS_TOGETHER_WITHIN, SHARED_READ_LOOKS_AT, TURN_GAP_MIN, WAITING_REQUEST_LASTS,
    WAITING_REQUESTS_MAX,
};

/// What a host needs in order to catch up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Wanted {
    Certificate,
    /// The page that begins at this height.
    Page(Height),
    /// A part of a module or of a state transfer.
    Other(Box<Query>),
}

/// A host has one place for the certificate, and one for anything else.
type Place = (HostId, bool);

#[derive(Default)]
pub(super) struct WaitingLine {
    /// What each place asks for, and when it last did so.
    requests: BTreeMap<Place, (Wanted, Time)>,
    /// The keys of `requests`, in a form from which one can be drawn in constant time.
    places: Vec<Place>,
    next_turn: Time,
    /// The host that was drawn last, until its answer has been charged.
    drawn: Option<HostId>,
}

impl WaitingLine {
    /// A new request replaces the host's earlier one. Of pages that it asks for together, it needs the lowest first.
    pub fn join(&mut self, now: Time, host: HostId, wanted: Wanted) {
        let place = (host, wanted == Wanted::Certificate);
        match self.requests.entry(place) {
            Entry::Occupied(mut entry) => {
                let (earlier, asked_at) = entry.get();
                let is_later = matches!((&wanted, earlier), (Wanted::Page(new), Wanted::Page(old)) if new > old);
                if !is_later || *asked_at + PULLS_TOGETHER_WITHIN <= now {
                    entry.insert((wanted, now));
                }
            }
            Entry::Vacant(entry) if self.places.len() < WAITING_REQUESTS_MAX => {
                entry.insert((wanted, now));
                self.places.push(place);
            }
            Entry::Vacant(_) => {}
        }
    }

    /// The request to answer now, if a turn is due.
    pub fn draw(&mut self, now: Time, rng: &mut StdRng) -> Option<(HostId, Wanted)> {
        while self.next_tick().is_some_and(|due| due <= now) {
            let place = self.places.swap_remove(rng.random_range(0..self.places.len()));
            let (wanted, asked_at) = self.requests.remove(&place)?;
            if now < asked_at + WAITING_REQUEST_LASTS {
                (self.next_turn, self.drawn) = (now + TURN_GAP_MIN, Some(place.0));
                return Some((place.0, wanted));
            }
        }
        None
    }

    /// Whether an answer to `host` is the one that was drawn. It says so only once.
    pub fn take_drawn(&mut self, host: HostId) -> bool {
        self.drawn.take_if(|drawn| *drawn == host).is_some()
    }

    /// Takes up to `count` of the hosts that wait for the page which begins at `first`.
    pub fn take_waiting_for(&mut self, first: Height, count: usize) -> Vec<HostId> {
        let wants_it = |place: &mut Place| self.requests[place].0 == Wanted::Page(first);
        let newest = self.places.len().saturating_sub(SHARED_READ_LOOKS_AT)..;
        let taken = Vec::from_iter(self.places.extract_if(newest, wants_it).take(count));
        taken.iter().for_each(|place| _ = self.requests.remove(place));
        taken.into_iter().map(|(host, _)| host).collect()
    }

    pub fn pause_until(&mut self, until: Time) {
        self.next_turn = self.next_turn.max(until);
    }

    /// Whether the last answer has yet to be paid for.
    pub fn is_paused(&self, now: Time) -> bool {
        now < self.next_turn
    }

    pub fn is_busy(&self, now: Time) -> bool {
        !self.places.is_empty() || self.is_paused(now)
    }

    pub fn next_tick(&self) -> Option<Time> {
        (!self.places.is_empty()).then_some(self.next_turn)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    fn drain(line: &mut WaitingLine, from: Time) -> Vec<(HostId, Wanted)> {
        let mut rng = StdRng::seed_from_u64(1);
        (0..10).filter_map(|turn| line.draw(from + TURN_GAP_MIN * turn, &mut rng)).collect()
    }

    #[test]
    fn a_host_has_one_place_which_holds_the_page_that_it_needs_next() {
        let (mut line, host) = (WaitingLine::default(), HostId(1));
        for (at, pages) in [(Time::ZERO, [1, 2, 3]), (PULLS_TOGETHER_WITHIN, [5, 4, 6])] {
            pages.into_iter().for_each(|it| line.join(at, host, Wanted::Page(Height(it))));
        }
        assert_eq!(drain(&mut line, PULLS_TOGETHER_WITHIN), [(host, Wanted::Page(Height(4)))]);
    }

    #[test]
    fn a_full_line_is_bounded_and_its_old_requests_are_not_answered() {
        let mut line = WaitingLine::default();
        (0..200_000).for_each(|host| line.join(Time::ZERO, HostId(host), Wanted::Certificate));
        assert_eq!(line.requests.len(), WAITING_REQUESTS_MAX);
        assert_eq!(drain(&mut line, WAITING_REQUEST_LASTS), []);
        assert_eq!((line.requests.len(), line.next_tick()), (0, None));
    }
}
