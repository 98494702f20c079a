//! What `events` and `dashboard` both track: hosts' counts of detections and blocked requests, and
//! the fault behind each signature.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use cordon_host::{Activity, Message, Tally, TallyCursor, TallyPage};
use cordon_ledger::{HostId, Signature};
use cordon_sandbox::Fault;

use crate::client::evidence::{load_program, sweep_for_candidates, try_module_file};
use crate::client::session::Session;
use crate::limits;
use crate::monitoring::attacks::AttackId;

/// Turns hosts' running totals into increments. A host's totals start from zero whenever its agent
/// starts.
#[derive(Default)]
pub(crate) struct ActivityTracker {
    hosts: BTreeMap<HostId, HostCounts>,
    next_attacks: BTreeMap<HostId, AttackId>,
    since_us: u64,
}

impl ActivityTracker {
    /// A host's first answer, however late, gives no count that last rose before this time.
    pub fn since(since_us: u64) -> Self {
        Self { since_us, ..Self::default() }
    }

    /// Asks `hosts`, and returns what each has counted since it last answered.
    pub fn poll(
        &mut self,
        session: &mut Session,
        hosts: &[HostId],
    ) -> Vec<(Signature, HostId, Tally)> {
        let answers =
            session.survey(hosts, &Message::WantActivity, limits::QUICK_PASSES, |_, message| {
                if let Message::Activity(activity) = message { Some(activity) } else { None }
            });
        let is_logged = |signature| session.chain().services().ordered_at(signature).is_some();
        let (mut news, answered) = (Vec::new(), answers.keys().copied().collect());
        for (host, activity) in answers {
            let next = AttackId { host, started_us: activity.started_us, number: activity.stops };
            self.next_attacks.insert(host, next);
            let new = self.update(host, &activity, is_logged);
            news.extend(new.into_iter().map(|(signature, tally)| (signature, host, tally)));
        }
        news.extend(self.read_pages(session, answered));
        news
    }

    /// The id that each host's next record of an attack will get.
    pub fn next_attacks(&self) -> impl Iterator<Item = AttackId> {
        self.next_attacks.values().copied()
    }

    fn update(
        &mut self,
        host: HostId,
        activity: &Activity,
        is_logged: impl Fn(Signature) -> bool,
    ) -> Vec<(Signature, Tally)> {
        let &Activity { started_us, ref tallies, .. } = activity;
        let counts = self.hosts.entry(host).or_insert_with(|| HostCounts {
            first_agent: started_us,
            running_agent: started_us,
            known: BTreeMap::new(),
            unread: (tallies.len() >= Activity::TALLIES_MAX)
                .then_some(TallyCursor::start_of(started_us)),
            silences: 0,
            since_us: self.since_us,
        });
        let ended = std::mem::replace(&mut counts.running_agent, started_us);
        if ended != started_us && counts.unread.is_none_or(|it| it.started_us == ended) {
            (counts.unread, counts.silences) = (Some(TallyCursor::start_of(ended)), 0);
        }
        counts.add(started_us, tallies, is_logged)
    }

    /// Asks for the counts that those hosts' answers have left out. What takes too long is left for the next poll.
    fn read_pages(
        &mut self,
        session: &mut Session,
        mut hosts: Vec<HostId>,
    ) -> Vec<(Signature, HostId, Tally)> {
        let (until, mut news) = (Instant::now() + session.reply_timeout(), Vec::new());
        loop {
            let unread = |&host: &HostId| Some((host, self.hosts.get(&host)?.unread?));
            let asked = BTreeMap::from_iter(hosts.iter().filter_map(unread));
            if asked.is_empty() || Instant::now() > until {
                return news;
            }
            let mut pages = BTreeMap::from_iter(session.survey_each(
                &Vec::from_iter(asked.keys().map(|&host| (host, 0))),
                |(host, _)| Message::WantTallies(asked[&host]),
                (limits::QUICK_PASSES, session.reply_timeout()),
                |host, message| match message {
                    Message::Tallies(at, page) if asked.get(&host) == Some(&at) => Some((0, page)),
                    _ => None,
                },
            ));
            hosts = pages.keys().copied().collect();
            let is_logged = |signature| session.chain().services().ordered_at(signature).is_some();
            for (host, at) in asked {
                let counts = self.hosts.get_mut(&host).expect("it has unread counts");
                let new = counts.on_page(at, pages.remove(&host), is_logged);
                news.extend(new.into_iter().map(|(signature, tally)| (signature, host, tally)));
            }
        }
    }
}

/// What one host has said. Each of its agents is known by when it started.
struct HostCounts {
    first_agent: u64,
    running_agent: u64,
    /// The highest totals of each agent.
    known: BTreeMap<(u64, Signature), Tally>,
    /// Where the counts begin that the host must still be asked for.
    unread: Option<TallyCursor>,
    /// For how many polls it has left that question unanswered.
    silences: u32,
    /// Until the first agent's counts have all been read, one that last rose before this is no news.
    since_us: u64,
}

impl HostCounts {
    fn on_page(
        &mut self,
        at: TallyCursor,
        page: Option<TallyPage>,
        is_logged: impl Fn(Signature) -> bool,
    ) -> Vec<(Signature, Tally)> {
        let Some(TallyPage { tallies, next }) = page else {
            self.silences += 1;
            self.unread.take_if(|_| self.silences >= limits::UNANSWERED_TALLY_POLLS_MAX);
            return Vec::new();
        };
        (self.unread, self.silences) = (next, 0);
        self.add(at.started_us, &tallies, is_logged)
    }

    /// Notes these totals of one agent, and returns by how much each has risen.
    fn add(
        &mut self,
        agent: u64,
        tallies: &[(Signature, Tally)],
        is_logged: impl Fn(Signature) -> bool,
    ) -> Vec<(Signature, Tally)> {
        let tallies = &tallies[..tallies.len().min(Activity::RECENT_TALLIES_MAX)];
        let difference = |&(signature, now): &(Signature, Tally)| {
            let is_old = agent == self.first_agent
                && now.last_us < self.since_us
                && !self.known.contains_key(&(agent, signature));
            let before = self.known.entry((agent, signature)).or_default();
            let detections = now.detections.saturating_sub(before.detections);
            let blocks = now.blocks.saturating_sub(before.blocks);
            let unreproduced = now.unreproduced.saturating_sub(before.unreproduced);
            let observed = now.observed.saturating_sub(before.observed);
            before.observed += observed;
            before.detections += detections;
            before.blocks += blocks;
            before.unreproduced += unreproduced;
            (!is_old && (detections > 0 || blocks > 0 || unreproduced > 0 || observed > 0))
                .then_some((signature, Tally { detections, blocks, unreproduced, observed, ..now }))
        };
        let news = tallies.iter().filter_map(difference).collect();
        if self.unread.is_none() {
            self.since_us = 0;
        }
        let wanted = [Some(agent), Some(self.running_agent), self.unread.map(|it| it.started_us)];
        let is_crowded = self.known.len() > Activity::RECENT_TALLIES_MAX;
        if is_crowded || self.unread.is_none() {
            self.known.retain(|it, _| wanted.contains(&Some(it.0)));
        }
        // A lying host could otherwise fill this map with signatures that it has invented.
        let unlogged = self.known.keys().filter(|it| !is_logged(it.1));
        if is_crowded && unlogged.count() > 2 * Activity::RECENT_TALLIES_MAX {
            let listed = BTreeSet::from_iter(tallies.iter().map(|it| (agent, it.0)));
            self.known.retain(|it, _| listed.contains(it) || is_logged(it.1));
        }
        news
    }
}

/// The fault behind each signature. Each is found by replaying the evidence on this machine, since
/// a host could lie about it.
#[derive(Default)]
pub(crate) struct FaultCache {
    found: BTreeMap<Signature, Fault>,
    tried: BTreeMap<Signature, Instant>,
}

impl FaultCache {
    pub fn get(&self, signature: Signature) -> Option<&Fault> {
        self.found.get(&signature)
    }

    /// Whether the fault is unknown, and has not been looked for recently.
    pub fn is_wanted(&self, signature: Signature) -> bool {
        self.get(signature).is_none()
            && self.tried.get(&signature).is_none_or(|at| at.elapsed() > limits::FAULT_RETRY_AFTER)
    }

    /// Looks for the faults of `signatures`. They must be confirmed, because hosts give no evidence
    /// before that.
    pub fn find(&mut self, session: &mut Session, signatures: impl IntoIterator<Item = Signature>) {
        let wanted: BTreeSet<_> = signatures.into_iter().filter(|&it| self.is_wanted(it)).collect();
        self.tried.extend(wanted.iter().map(|&signature| (signature, Instant::now())));
        for build in wanted.iter().map(|signature| signature.build).collect::<BTreeSet<_>>() {
            let program =
                try_module_file(session, build).and_then(|_| load_program(session, build));
            let Ok(program) = program else { continue };
            let (services, next) = (session.chain().services(), session.chain().last().0.next());
            let entry = |&it: &Signature| (it, services.ordered_at(it).unwrap_or(next));
            let entries: Vec<_> = wanted.iter().filter(|it| it.build == build).map(entry).collect();
            sweep_for_candidates(session, entries, |candidate| {
                let fault = program.fault(&candidate.input, candidate.signature.bug);
                fault.map(|fault| self.found.insert(candidate.signature, fault)).is_some()
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use cordon_ledger::BuildId;

    use super::*;

    #[test]
    fn a_late_first_answer_has_only_what_is_new_however_many_bugs_that_is() {
        let tally = |bug| {
            (
                crate::testing::on(0, bug),
                Tally { blocks: 1, last_us: bug.into(), ..Tally::default() },
            )
        };
        let activity = Activity { started_us: 1, stops: 0, tallies: (0..100).map(tally).collect() };
        assert_eq!(ActivityTracker::since(30).update(HostId(0), &activity, |_| true).len(), 70);
    }

    #[test]
    fn old_counts_beyond_the_first_answer_are_read_once() {
        let tally = |bug, blocks, last_us| {
            (crate::testing::on(0, bug), Tally { blocks, last_us, ..Tally::default() })
        };
        let old = |bugs: std::ops::Range<u8>| bugs.map(|bug| tally(bug, 1, 5)).collect();
        let activity = |tallies| Activity { started_us: 1, stops: 0, tallies };
        for (since_us, expected) in [(0, 61), (6, 1)] {
            let (mut tracker, host) = (ActivityTracker::since(since_us), HostId(0));
            let mut news = tracker.update(host, &activity(old(20..60)), |_| false);
            let counts = tracker.hosts.get_mut(&host).unwrap();
            let page = TallyPage { tallies: old(0..40), next: None };
            news.extend(counts.on_page(counts.unread.unwrap(), Some(page), |_| false));
            news.extend(tracker.update(host, &activity(vec![tally(0, 2, 7)]), |_| false));
            assert_eq!(news.iter().map(|it| it.1.blocks).sum::<u64>(), expected);
        }
    }

    #[test]
    fn each_block_is_counted_once_through_late_answers_and_restarts() {
        let (mut tallies, signature) =
            (ActivityTracker::default(), Signature { build: BuildId(0), bug: [1; 16] });
        let mut new_blocks = |started_us, blocks| {
            let activity = Activity {
                started_us,
                stops: 0,
                tallies: vec![(signature, Tally { blocks, ..Tally::default() })],
            };
            tallies.update(HostId(0), &activity, |_| true).first().map(|(_, new)| new.blocks)
        };
        let answers =
            [(1, 5), (1, 5), (1, 4), (1, 7), (2, 3)].map(|(run, blocks)| new_blocks(run, blocks));
        assert_eq!(answers, [Some(5), None, None, Some(2), Some(3)]);
    }
}
