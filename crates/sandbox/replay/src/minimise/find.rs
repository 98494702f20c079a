//! Finds some part of a recording that has the fault. The whole may be too much for one replay, so the likeliest and
//! cheapest parts come first.

use std::collections::{BTreeMap, BTreeSet};

use cordon_native::Clock;

use super::draft::{CALLERS_MAX, Draft, Kept, Manner, Owner};
use super::replays::{Outcome, Shown};
use super::scout::Expected;
use super::{GaveUp, Search};

/// A client with more events than this is replayed whole only if the fault does not come otherwise.
const QUIET_EVENTS_MAX: usize = 32;
/// How many of a long connection's last events are tried. Most are whole numbers of requests of up to four reads.
const TAILS: [usize; 7] = [1, 2, 3, 12, 60, 420, 2520];
/// A connection with more events than this is too slow to replay whole on a guess.
const BURST_EVENTS_MAX: usize = 1024;
/// How many events at either end of a connection are likeliest to matter, as a login and an attack do.
const END_EVENTS: usize = 12;
/// How many clients are replayed together while the search goes back through the recording.
const WINDOW_CLIENTS: usize = 64;
/// The most clients whose input is tried in every manner.
const FEW_CLIENTS: usize = 4;
/// The most reads that a back end's greeting is taken to need.
const GREETING_READS_MAX: usize = 4;
/// How many events a set of clients may lose because the budget ran out at them.
const COSTLY_EVENTS_MAX: usize = 2;
/// The most joined events that are replayed one by one, to learn where their requests end.
const PARTED_EVENTS_MAX: usize = 4096;
/// So many events take tens of milliseconds to replay one by one.
const SLOW_EVENTS_MIN: usize = 256;

type Found = Result<Option<Kept>, GaveUp>;

/// The stages of a search, each of which tries only what the earlier ones have not.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reach {
    /// Most attacks are one connection, whatever the time and the random bytes.
    Suspects,
    Near,
    All,
}

/// How much of each client is replayed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Extent {
    Ends,
    Whole,
}

fn ends(events: &[usize], head: usize, tail: usize) -> Kept {
    let (first, rest) = events.split_at(head.min(events.len()));
    [first, &rest[rest.len().saturating_sub(tail)..]].concat()
}

fn first_found<T>(
    choices: impl IntoIterator<Item = T>,
    mut try_one: impl FnMut(T) -> Found,
) -> Found {
    choices.into_iter().find_map(|it| try_one(it).transpose()).transpose()
}

impl Search<'_> {
    pub(super) fn find(&mut self, clock: Clock, reach: Reach) -> Found {
        // If the thread was serving one client, a busy one that sent the last event is probably a bystander.
        let Draft { suspects, by_owner, .. } = &self.draft;
        let is_likely = |it: &Owner| *it == suspects[0] || by_owner[it].len() <= QUIET_EVENTS_MAX;
        let is_due = |it: &Owner| reach == if is_likely(it) { Reach::Suspects } else { Reach::All };
        let due = Vec::from_iter(suspects.iter().copied().filter(is_due));
        let found = first_found(due, |it| self.find_alone(it))?;
        if found.is_some() || reach == Reach::Suspects || self.draft.suspects.is_empty() {
            return Ok(found);
        }
        self.draft.clock = clock;
        let mut seen = BTreeSet::from([Owner::Nobody]);
        let owners = self.draft.suspects.iter().chain(self.draft.owners.iter().rev());
        let recent = Vec::from_iter(owners.copied().filter(|owner| seen.insert(*owner)));
        if reach == Reach::All {
            return match self.find_company(&recent, reach)? {
                None => self.find_with_later_clients(&recent),
                found => Ok(found),
            };
        }
        // A worker remembers what its back ends told it for earlier clients, and may end if their answers are out of step.
        let count = self.draft.events.len();
        if self.draft.has_start_up
            && count <= BURST_EVENTS_MAX
            && let Some(kept) = self.find_manner(Vec::from_iter(0..count))?
        {
            return Ok(Some(kept));
        }
        let callers = recent.iter().filter(|it| it.is_client()).take(FEW_CLIENTS);
        match first_found(callers, |it| self.find_with_replies(*it))? {
            None => self.find_company(&recent, reach),
            found => Ok(found),
        }
    }

    fn find_alone(&mut self, client: Owner) -> Found {
        if !client.is_client() {
            return Ok(None);
        }
        let events = self.draft.plain_events_of(client);
        let is_opening =
            |at: usize| self.draft.opens(at) || self.draft.events[at].note_kind().is_some();
        let opening = events.iter().take_while(|at| is_opening(**at)).count();
        let is_worth_trying = |tail: &usize| events.len() > QUIET_EVENTS_MAX.max(4 * tail);
        let tails = TAILS.into_iter().filter(is_worth_trying);
        let parts =
            tails.flat_map(|tail| [0, END_EVENTS].map(|it| ends(&events, opening + it, tail)));
        let mut choices = Vec::from_iter(parts.chain([events.clone()]));
        // Reads with no pause between them are probably one request, which the server took in small pieces.
        let is_one_burst = events[opening..].windows(2).all(|it| self.draft.runs_on(it[0], it[1]));
        if is_one_burst && events.len() <= BURST_EVENTS_MAX {
            choices.rotate_right(1);
        }
        first_found(choices, |kept| self.find_manner(kept))
    }

    /// A session may need each connection that it has asked for, as for FTP transfers. Earlier clients, or the time
    /// that has passed, may leave the listener asleep in a replay while those arrive. So this has neither.
    fn find_with_later_clients(&mut self, recent: &[Owner]) -> Found {
        let (draft, began) = (&self.draft, self.draft.by_owner[&recent[0]][0]);
        let is_later = |it: &&Owner| it.is_client() && draft.by_owner[it][0] >= began;
        let clients = Vec::from_iter(recent.iter().filter(is_later));
        if !(2..=WINDOW_CLIENTS).contains(&clients.len()) {
            return Ok(None);
        }
        let mut kept = Vec::from_iter(clients.iter().flat_map(|it| draft.plain_events_of(**it)));
        kept.sort_unstable();
        self.draft.clock = Clock::default();
        self.find_manner(kept)
    }

    /// Tries a client with the replies that it drew from connections that were dialled before it came.
    fn find_with_replies(&mut self, client: Owner) -> Found {
        let draft = &self.draft;
        let own = ends(&draft.by_owner[&client], 1 + END_EVENTS, END_EVENTS);
        let until_next_client = |at: &usize| {
            (at + 1..draft.events.len()).take_while(|it| !draft.owners[*it].is_client())
        };
        let mut replies = Vec::from_iter(own.iter().flat_map(until_next_client));
        replies.extend(draft.by_owner[&draft.suspects[0]].last());
        replies.retain(|at| draft.owners[*at].is_back_end());
        let back_ends = BTreeSet::from_iter(replies.iter().map(|at| draft.owners[*at]));
        let older = back_ends.iter().map(|it| &draft.by_owner[it]).filter(|it| it[0] < own[0]);
        if older.clone().next().is_none() {
            return Ok(None);
        }
        let with_greetings = |reads: usize| {
            let greetings = older.clone().flat_map(|events| events.iter().take(1 + reads));
            Vec::from_iter(BTreeSet::from_iter(greetings.chain(&own).chain(&replies).copied()))
        };
        let choices = Vec::from_iter((0..=GREETING_READS_MAX).map(with_greetings));
        first_found(choices, |kept| self.find_manner(kept))
    }

    /// Tries these events in each manner that makes a difference to them.
    fn find_manner(&mut self, kept: Kept) -> Found {
        let mut kept = self.draft.after_start_up(kept);
        let mut manners =
            [Manner::AsRead, Manner::FullReadsJoined, Manner::Joined, Manner::Ticking];
        // A witness's budget grows with the bytes, and may not cover an event for each.
        if kept.len() > QUIET_EVENTS_MAX {
            manners.swap(0, 1);
        }
        // If the fault comes with these joined, they are played one by one only once, to learn where requests end.
        if (SLOW_EVENTS_MIN..=PARTED_EVENTS_MAX).contains(&kept.len()) {
            manners[..3].rotate_right(1);
        }
        let mut lengths = BTreeSet::new();
        for manner in manners {
            self.draft.set_manner(manner);
            let trial = self.trial(&kept);
            if lengths.insert(trial.positions.len())
                && let Outcome::Reproduced(Shown { last, .. }) = self.play(&trial)?
            {
                kept.retain(|at| *at <= last);
                if matches!(manner, Manner::FullReadsJoined | Manner::Joined) {
                    self.part_requests(&kept, manner)?;
                }
                return Ok(Some(kept));
            }
        }
        self.draft.set_manner(Manner::AsRead);
        Ok(None)
    }

    /// Joined reads may span several clients' requests, which can be dropped only if their ends are known.
    fn part_requests(&mut self, kept: &[usize], manner: Manner) -> Result<(), GaveUp> {
        self.draft.set_manner(Manner::AsRead);
        if kept.len() <= PARTED_EVENTS_MAX && self.reproduces(kept, Expected::All)? {
            self.draft.set_manner_between(manner, &self.shown.answered);
            if self.reproduces(kept, Expected::All)? {
                return Ok(());
            }
        }
        self.draft.set_manner(manner);
        Ok(())
    }

    fn find_company(&mut self, recent: &[Owner], reach: Reach) -> Found {
        let (draft, last) = (&self.draft, recent[0]);
        let dial = if last.is_back_end() { draft.by_owner[&last][0] } else { 0 };
        let callers = draft.owners[..dial].iter().rev().filter(|owner| **owner != Owner::Nobody);
        let mut plans =
            Vec::from_iter(callers.take(CALLERS_MAX).map(|it| (vec![last, *it], 2, Extent::Whole)));

        let (suspects, others) = recent.split_at(draft.suspects.len());
        let is_quiet = |owner: &Owner| draft.by_owner[owner].len() <= QUIET_EVENTS_MAX;
        let (quiet, busy): (Vec<_>, Vec<_>) = others.iter().copied().partition(is_quiet);
        let (near, far) = quiet.split_at(quiet.len().min(WINDOW_CLIENTS - suspects.len()));
        plans.push(([suspects, near].concat(), 1, Extent::Ends));
        let near_plans = plans.len();
        if !suspects.iter().all(is_quiet) {
            plans.push(([suspects, near].concat(), 1, Extent::Whole));
        }
        let windows = far.chunks(WINDOW_CLIENTS).chain(busy.chunks(WINDOW_CLIENTS));
        plans.extend(windows.map(|it| ([suspects, it].concat(), usize::MAX, Extent::Ends)));
        if !far.is_empty() {
            plans.push(([suspects, &quiet].concat(), 4 * WINDOW_CLIENTS, Extent::Whole));
        }
        if !busy.is_empty() {
            plans.push((recent.to_vec(), FEW_CLIENTS, Extent::Whole));
        }
        let further = plans.split_off(near_plans);
        let plans = if reach == Reach::Near { plans } else { further };
        first_found(plans, |(set, count, extent)| self.widen(&set, count, extent))
    }

    /// Begins with `count` of these clients, and adds more until the fault comes. The recording may hold earlier
    /// attacks, which the live server survived, so an event that stops the replay is left out from then on.
    fn widen(&mut self, clients: &[Owner], count: usize, extent: Extent) -> Found {
        let mut left_out = BTreeSet::new();
        let found = self.widen_without(clients, count, extent, &mut left_out)?;
        if found.is_some() || left_out.is_empty() {
            return Ok(found);
        }
        // Such an attack may have come in pieces, of which the first would garble its client's next request.
        let (draft, stopped) = (&self.draft, left_out.len());
        let stops: BTreeMap<_, _> = left_out.iter().map(|at| (draft.owners[*at], *at)).collect();
        for (owner, stop) in stops {
            left_out.extend(
                draft.by_owner[&owner].iter().filter(|at| **at < stop && !draft.opens(**at)),
            );
        }
        if left_out.len() == stopped {
            return Ok(None);
        }
        self.widen_without(clients, count, extent, &mut left_out)
    }

    fn widen_without(
        &mut self,
        clients: &[Owner],
        mut count: usize,
        extent: Extent,
        left_out: &mut BTreeSet<usize>,
    ) -> Found {
        let mut costly = 0..COSTLY_EVENTS_MAX;
        loop {
            count = count.min(clients.len());
            let mut kept = self.draft.by_owner[&Owner::Nobody].clone();
            for events in clients[..count].iter().map(|it| &self.draft.by_owner[it]) {
                let is_cut = extent == Extent::Ends && events.len() > QUIET_EVENTS_MAX;
                kept.extend(ends(
                    events,
                    if is_cut { 1 + END_EVENTS } else { usize::MAX },
                    END_EVENTS,
                ));
            }
            kept.retain(|at| !left_out.contains(at));
            kept.sort_unstable();
            kept = self.draft.after_start_up(kept);
            // Without its last event, the recording cannot be expected to fault.
            let is_last = |at| Some(&at) == kept.last();
            match self.play(&self.trial(&kept))? {
                Outcome::Reproduced(Shown { last, .. }) => {
                    kept.retain(|at| *at <= last);
                    return Ok(Some(kept));
                }
                Outcome::StoppedBy(at) if !is_last(at) => _ = left_out.insert(at),
                Outcome::ExhaustedAt(at) if !is_last(at) && costly.next().is_some() => {
                    left_out.insert(at);
                }
                Outcome::ExhaustedAt(_) if costly.is_empty() => return Ok(None),
                _ => {
                    let found = if count <= FEW_CLIENTS { self.find_manner(kept)? } else { None };
                    if found.is_some() || count == clients.len() {
                        return Ok(found);
                    }
                    count *= 4;
                }
            }
        }
    }
}
