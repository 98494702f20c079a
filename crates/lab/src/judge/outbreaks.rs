//! The `deadline` promise: each outbreak's two clocks, who was healthy, and the only excuses.

use std::collections::{BTreeMap, BTreeSet};

use cordon_board::wan;

use super::verdict::Verdict;
use crate::facts::Facts;
use crate::history::{Call, HostId, Micros, Purpose, Record, Reply, SECOND};
use crate::outcome::{self, Promise, SlowHost, Spread, millis};

const CONFIRM_WITHIN: Micros = SECOND;
pub const IMMUNE_WITHIN: Micros = 2 * SECOND;
/// The result describes this many of each outbreak's slowest hosts, and all that were late.
pub const SLOWEST_LISTED: usize = 3;

/// An outbreak of which at least one input was handed to a correct host.
pub struct Outbreak<'a> {
    pub id: u32,
    pub service: &'a str,
    pub bug: &'a str,
    /// When the first input was handed over. Both clocks start here.
    pub start: Micros,
    catches: Vec<Catch<'a>>,
    /// The entries that the reporters' inputs need, if the log has them all.
    pub indexes: Option<Vec<u64>>,
}

struct Catch<'a> {
    at: Micros,
    call: &'a Call,
    needs: &'a [String],
}

impl<'a> Outbreak<'a> {
    pub fn all(facts: &Facts<'a>) -> Vec<Self> {
        let mut catches = BTreeMap::<u32, Vec<Catch>>::new();
        let mut names = BTreeMap::new();
        for line in facts.lines {
            match &line.record {
                Record::Outbreak { outbreak, service, bug, .. } => {
                    names.insert(*outbreak, (service.as_str(), bug.as_str()));
                }
                Record::Detection { call, needs } if facts.faults.correct(call.host, line.t) => {
                    // A guard's own report can start the clocks. A later one is of a variant that
                    // was blocked, so the fleet's immunity does not wait for its signature.
                    let by_guard = matches!(call.reply, Reply::Block { .. });
                    if let Purpose::Outbreak(id) = call.purpose
                        && !(by_guard && catches.contains_key(&id))
                    {
                        catches.entry(id).or_default().push(Catch { at: line.t, call, needs });
                    }
                }
                _ => {}
            }
        }
        let mut outbreaks = Vec::new();
        for (id, catches) in catches {
            let (service, bug) = names.get(&id).copied().unwrap_or_default();
            let needs: BTreeSet<_> = catches.iter().flat_map(|catch| catch.needs).collect();
            let indexes = needs.iter().map(|need| facts.log.index_of(service, need));
            // An attack that the sandbox cannot see needs nothing, and is never stopped.
            let indexes = indexes.collect::<Option<Vec<_>>>().filter(|all| !all.is_empty());
            outbreaks.push(Self { id, service, bug, start: catches[0].at, catches, indexes });
        }
        outbreaks.sort_by_key(|outbreak| outbreak.start);
        outbreaks
    }

    /// When `host` enforced everything that the reporters' inputs need.
    pub fn immune_at(&self, facts: &Facts, host: HostId) -> Option<Micros> {
        facts.log.first_enforced(host, self.indexes.as_ref()?)
    }

    pub fn judge(&self, facts: &Facts, verdict: &mut Verdict) -> outcome::Outbreak {
        let covered = self.covered(facts);
        let confirm = if covered { Some(0) } else { self.confirmed(facts) };
        let (healthy, times): (Vec<_>, Vec<_>) =
            self.immunities(facts, covered).into_iter().unzip();
        let late = times.iter().filter(|took| took.is_none_or(|us| us > IMMUNE_WITHIN)).count();
        let slowest = healthy.iter().zip(&times).rev().take(late.max(SLOWEST_LISTED));
        let worst = times.last().copied().unwrap_or(Some(0));
        let confirm_end = self.start + confirm.unwrap_or(Micros::MAX).min(CONFIRM_WITHIN);
        let faulty_members = facts.faults.most_faulty_members(self.start, confirm_end);
        let excuse = self.excuse(facts, faulty_members, confirm_end, confirm).filter(|_| !covered);
        let installed = times.iter().flatten().count();
        let complaint = match (confirm, worst) {
            (None, _) => Some("was never confirmed".into()),
            (Some(us), _) if us > CONFIRM_WITHIN => {
                Some(format!("took {} ms to confirm", us / 1000))
            }
            (_, None) => Some(format!("never reached {} healthy hosts", times.len() - installed)),
            (_, Some(us)) if us > IMMUNE_WITHIN => {
                Some(format!("took {} ms to reach the last healthy host", us / 1000))
            }
            _ => None,
        };
        if let (Some(complaint), None) = (&complaint, &excuse) {
            let (name, at) = (format!("{}/{}", self.service, self.bug), facts.seconds(self.start));
            verdict.breach(Promise::Deadline, format!("{name}, caught at {at:.1} s, {complaint}"));
        }
        let entries = self.indexes.clone().unwrap_or_default();
        let rounds = entries.iter().filter_map(|index| facts.log.entries.get(index)?.1.round).max();
        let end = self.start + worst.unwrap_or(Micros::MAX).min(IMMUNE_WITHIN);
        // In reverse, so that a reporter which had to try again keeps its first time.
        let reporters: BTreeMap<_, _> =
            self.catches.iter().rev().map(|c| (c.call.host, c.at)).collect();
        outcome::Outbreak {
            service: self.service.into(),
            bug: self.bug.into(),
            healthy: times.len(),
            installed,
            late,
            confirm_ms: confirm.map(millis),
            immunity_ms: Spread::of(&times),
            deadline_applies: excuse.is_none(),
            excuse,
            in_time: complaint.is_none(),
            covered,
            at_s: facts.seconds(self.start),
            reporters: reporters.len(),
            caught_over_ms: millis(reporters.values().max().map_or(0, |at| at - self.start)),
            input_bytes_max: self.catches.iter().map(|c| c.call.bytes).max().unwrap_or(0),
            rounds: rounds.filter(|_| !covered).map(|round| round + 1),
            faulty_members,
            stolen_percent: super::costs::stolen_percent(facts, self.start, end),
            faults: facts.faults.census(self.start, end),
            stages_ms: self.stages(facts, &entries),
            probed_ms: self.probed(facts).map(millis),
            entries,
            slowest: slowest.map(|(&host, &took)| self.explain(facts, host, took)).collect(),
            curve_ms: Spread::curve(&times),
        }
    }

    /// Whether the first reporter knew the bug, and the log had all that the others would need.
    fn covered(&self, facts: &Facts) -> bool {
        let known = |index: &u64| facts.log.enforcers(*index).any(|(_, at)| at <= self.start);
        matches!(self.catches[0].call.reply, Reply::Covered { .. })
            && self.indexes.as_ref().is_some_and(|indexes| indexes.iter().all(known))
    }

    /// How long until a correct host had certificates for all that the first input needs.
    fn confirmed(&self, facts: &Facts) -> Option<Micros> {
        let first_certificate = |need: &String| {
            let index = facts.log.index_of(self.service, need)?;
            let certified = facts.milestones(index).filter(|(_, stage, _)| *stage == "certified");
            let holders =
                certified.map(|(host, _, at)| (host, at)).chain(facts.log.enforcers(index));
            holders.filter(|(host, at)| facts.faults.correct(*host, *at)).map(|(_, at)| at).min()
        };
        let times: Option<Vec<_>> = self.catches[0].needs.iter().map(first_certificate).collect();
        Some((times?.into_iter().max()? - self.start).max(0))
    }

    /// Each healthy host's time to immunity, in order, with those that never got there last.
    ///
    /// For a host the outbreak lasts until it is immune or the deadline passes. Harm that comes
    /// later excuses nothing, and nor does harm that was over before the start.
    fn immunities(&self, facts: &Facts, covered: bool) -> Vec<(HostId, Option<Micros>)> {
        let mut times = Vec::new();
        for host in 0..facts.run.hosts {
            let took = self.immune_at(facts, host).map(|at| (at - self.start).max(0));
            let took = took.map(|took| if covered { 0 } else { took });
            let end = self.start + took.unwrap_or(Micros::MAX).min(IMMUNE_WITHIN);
            if facts.faults.untouched(host, self.start, end) {
                times.push((host, took));
            }
        }
        times.sort_unstable_by_key(|(_, took)| took.unwrap_or(Micros::MAX));
        times
    }

    fn explain(&self, facts: &Facts, host: HostId, took: Option<Micros>) -> SlowHost {
        let delivery = facts.deliveries.get(&(self.id, host));
        let since_start = |at: Micros| millis(at - self.start);
        SlowHost {
            host,
            place: wan::part_of(host, facts.run.hosts, facts.run.machines),
            immunity_ms: took.map(millis),
            received_ms: delivery.and_then(|it| it.received).map(since_start),
            read_ms: delivery.and_then(|it| it.read).map(since_start),
            core_wait_ms: delivery.and_then(|it| it.core_wait_us).map(|us| millis(us as Micros)),
        }
    }

    fn excuse(
        &self,
        facts: &Facts,
        faulty_members: usize,
        end: Micros,
        confirm: Option<Micros>,
    ) -> Option<String> {
        if faulty_members > facts.faults.tolerated {
            return Some(format!("{faulty_members} members were faulty, down or unreachable"));
        }
        // One reporter that could reach the committee is enough, whatever it replied. If it got
        // the catch confirmed in time, what became of it meanwhile excuses nothing.
        let in_time = confirm.is_some_and(|us| us <= CONFIRM_WITHIN);
        let mut early = self.catches.iter().filter(|catch| catch.at <= end);
        let heard = early.any(|catch| {
            facts.faults.untouched(catch.call.host, catch.at, if in_time { catch.at } else { end })
        });
        (!heard).then(|| "the reporters were cut off from the committee".into())
    }

    /// When each stage was reached, by the hosts' own account: by f+1 correct members, which
    /// is the least that a quorum needs, and otherwise by the first host.
    fn stages(&self, facts: &Facts, indexes: &[u64]) -> BTreeMap<String, f64> {
        let mut reached = BTreeMap::<_, Vec<_>>::new();
        for (host, stage, at) in indexes.first().into_iter().flat_map(|i| facts.milestones(*i)) {
            if facts.faults.correct(host, at) {
                reached.entry(stage).or_default().push(millis((at - self.start).max(0)));
            }
        }
        let deciding = |(stage, times): (&str, Vec<f64>)| {
            let by_quorum = ["admitted", "prevoted", "precommitted"].contains(&stage);
            let rank = if by_quorum { facts.faults.tolerated } else { 0 };
            (stage.to_string(), times[rank.min(times.len() - 1)])
        };
        reached.into_iter().map(deciding).collect()
    }

    /// The lab's own view, which takes no host's word: the last time that a healthy host was
    /// seen to let a variant in.
    fn probed(&self, facts: &Facts) -> Option<Micros> {
        let allowed = facts.checks().filter(|(at, call)| {
            (call.purpose, &call.reply) == (Purpose::Unseen(self.id), &Reply::Allow)
                && facts.faults.untouched(call.host, self.start, *at)
        });
        allowed.map(|(at, _)| (at - self.start).max(0)).max()
    }
}
