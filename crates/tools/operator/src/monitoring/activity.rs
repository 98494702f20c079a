//! What `events` and `dashboard` both track: hosts' counts of detections and blocked requests, and
//! the fault behind each signature.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use cordon_host::{Activity, Message, Tally};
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
    /// For each host, when its agent started, and its highest totals since then.
    hosts: BTreeMap<HostId, (u64, BTreeMap<Signature, Tally>)>,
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
        let mut news = Vec::new();
        for (host, activity) in answers {
            let next = AttackId { host, started_us: activity.started_us, number: activity.stops };
            self.next_attacks.insert(host, next);
            let new = self.update(host, &activity, is_logged);
            news.extend(new.into_iter().map(|(signature, tally)| (signature, host, tally)));
        }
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
        let since_us = if self.hosts.contains_key(&host) { 0 } else { self.since_us };
        let (started_us, known) = self.hosts.entry(host).or_default();
        if std::mem::replace(started_us, activity.started_us) != activity.started_us {
            known.clear();
        }
        let tallies = &activity.tallies[..activity.tallies.len().min(Activity::RECENT_TALLIES_MAX)];
        // A lying host could otherwise fill this map with signatures that it has invented.
        let listed = BTreeSet::from_iter(tallies.iter().map(|it| it.0));
        known.retain(|old, _| listed.contains(old) || is_logged(*old));
        let difference = |&(signature, now): &(Signature, Tally)| {
            let before = known.entry(signature).or_default();
            let detections = now.detections.saturating_sub(before.detections);
            let blocks = now.blocks.saturating_sub(before.blocks);
            let unreproduced = now.unreproduced.saturating_sub(before.unreproduced);
            let observed = now.observed.saturating_sub(before.observed);
            before.observed += observed;
            before.detections += detections;
            before.blocks += blocks;
            before.unreproduced += unreproduced;
            (detections > 0 || blocks > 0 || unreproduced > 0 || observed > 0)
                .then_some((signature, Tally { detections, blocks, unreproduced, observed, ..now }))
        };
        tallies.iter().filter_map(difference).filter(|it| it.1.last_us >= since_us).collect()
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
