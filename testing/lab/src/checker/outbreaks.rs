//! The `deadline` and `log_deadline` promises: each outbreak's times to confirmation, to immunity and
//! to the log, which hosts were healthy, and whether the outbreak is excused.

use std::collections::{BTreeMap, BTreeSet};

use super::verdict::Verdict;
use crate::facts::{Event, Facts, Span};
use crate::history::{Call, FaultKind, HostId, Micros, Purpose, Record, Reply, SECOND, WantedId};
use crate::outcome::{self, Promise, SlowHost, Spread, millis};

const CONFIRM_WITHIN: Micros = SECOND;
pub const IMMUNE_WITHIN: Micros = 2 * SECOND;
/// A server may have to connect again, if its agent has just restarted.
pub const ARMED_WITHIN: Micros = SECOND;
/// The result describes this many of each outbreak's slowest hosts, and up to [`LATE_LISTED_MAX`] that were late.
pub const SLOWEST_LISTED: usize = 3;
pub const LATE_LISTED_MAX: usize = 50;

/// An outbreak of which at least one input was handed to a correct host.
pub struct Outbreak<'a> {
    pub id: u32,
    pub service: &'a str,
    pub bug: &'a str,
    /// When the first input was handed to a correct host. The outbreak's times count from here.
    pub start: Micros,
    /// How long a warm sandbox takes to replay one of its inputs.
    pub replay_us: Micros,
    detections: Vec<TimedDetection<'a>>,
    /// The signatures that the reporters' inputs need. An attack that the sandbox cannot see needs
    /// none, and is never stopped.
    signatures: Vec<WantedId>,
}

/// How long a healthy host took. A time is `None` if the thing never happened.
pub struct Finished {
    pub host: HostId,
    pub enforced: Option<Micros>,
    pub has_server: bool,
    /// Until it enforced the signatures, and its server had them.
    pub done: Option<Micros>,
}

struct TimedDetection<'a> {
    at: Micros,
    call: &'a Call,
    needs: &'a [String],
}

impl<'a> Outbreak<'a> {
    pub fn all(facts: &Facts<'a>) -> Vec<Self> {
        let mut detections = BTreeMap::<u32, Vec<TimedDetection>>::new();
        let (mut names, mut detected) = (BTreeMap::new(), BTreeSet::new());
        for line in facts.lines {
            match &line.record {
                Record::Outbreak { outbreak, service, bug, replay_us, .. } => {
                    names.insert(*outbreak, (service.as_str(), bug.as_str(), *replay_us));
                }
                Record::Detection { call, needs } if facts.faults.correct(call.host, line.t) => {
                    // A guard's or a server's own report counts only if it is the first. A later one
                    // is of a variant that was blocked, so immunity does not wait for its
                    // signature.
                    let by_guard = call.live || matches!(call.reply, Reply::Block { .. });
                    if let Purpose::Outbreak(id) = call.purpose {
                        detected.insert(id);
                    }
                    // The lab's test of a guard is a report too, if it comes before a detector's.
                    if let Purpose::Outbreak(id) | Purpose::Unseen(id) = call.purpose
                        && !(by_guard && detections.contains_key(&id))
                    {
                        detections.entry(id).or_default().push(TimedDetection {
                            at: line.t,
                            call,
                            needs,
                        });
                    }
                }
                _ => {}
            }
        }
        detections.retain(|id, _| detected.contains(id));
        let mut outbreaks = Vec::new();
        for (id, detections) in detections {
            let (service, bug, replay_us) = names.get(&id).copied().unwrap_or_default();
            let needs: BTreeSet<_> =
                detections.iter().flat_map(|detection| detection.needs).collect();
            let signatures = needs.iter().map(|need| facts.log.wanted_id(service, need));
            let signatures = signatures.collect::<Option<Vec<_>>>().unwrap_or_default();
            outbreaks.push(Self {
                id,
                service,
                bug,
                start: detections[0].at,
                replay_us,
                detections,
                signatures,
            });
        }
        outbreaks.sort_by_key(|outbreak| outbreak.start);
        outbreaks
    }

    /// When `host` enforced everything that the reporters' inputs need.
    pub fn immune_at(&self, facts: &Facts, host: HostId) -> Option<Micros> {
        self.done_at(facts, Event::Enforced, host)
    }

    pub fn first_reporter(&self) -> HostId {
        self.detections[0].call.host
    }

    /// Whether it began with an attack on a real server.
    pub fn is_real(&self) -> bool {
        self.detections[0].call.live
    }

    /// The healthy hosts, in the order in which they finished.
    pub fn finished(&self, facts: &Facts) -> Vec<Finished> {
        let covered = self.covered(facts);
        let finish = |(host, enforced): (HostId, Option<Micros>)| {
            // A server whose agent was harmed before it was armed has to wait for that agent.
            let is_spared = |at: &&Option<Micros>| {
                let deadline = self.start + IMMUNE_WITHIN;
                facts.faults.untouched(host, self.start, at.map_or(deadline, |at| at.min(deadline)))
            };
            let armed = facts.armed.get(&(self.id, host)).filter(is_spared).filter(|_| !covered);
            let done = armed.map_or(enforced, |at| Some(enforced?.max((*at)? - self.start)));
            Finished { host, enforced, has_server: armed.is_some(), done }
        };
        let hosts = self.at_healthy_hosts(facts, Event::Enforced, covered);
        let mut hosts = Vec::from_iter(hosts.into_iter().map(finish));
        hosts.sort_by_key(|it| it.done.unwrap_or(Micros::MAX));
        hosts
    }

    fn done_at(&self, facts: &Facts, event: Event, host: HostId) -> Option<Micros> {
        // A host on a machine that never came back may not have been asked for its times.
        let is_gone = |it: &Span| it.kind == FaultKind::Outside && it.to == Micros::MAX;
        let is_gone = facts.faults.spans(host).iter().any(is_gone);
        let observed = |id| facts.log.observed(event, host, id).filter(|_| is_gone);
        let time = |&id| facts.log.first(event, host, id).or_else(|| observed(id));
        let mut times = self.signatures.iter().map(time);
        let first = times.next()??;
        times.try_fold(first, |last, at| Some(last.max(at?)))
    }

    pub fn check(&self, facts: &Facts, verdict: &mut Verdict) -> outcome::Outbreak {
        let covered = self.covered(facts);
        let [confirm, ordered] = [Event::Enforced, Event::Logged]
            .map(|event| if covered { Some(0) } else { self.first_anywhere(facts, event) });
        let logged = self.at_healthy_hosts(facts, Event::Logged, covered);
        let logged: Vec<_> = logged.into_iter().map(|(_, took)| took).collect();
        let (healthy, times): (Vec<_>, Vec<_>) =
            self.at_healthy_hosts(facts, Event::Enforced, covered).into_iter().unzip();
        let late = times.iter().filter(|took| took.is_none_or(|us| us > IMMUNE_WITHIN)).count();
        let mut late_by_place = BTreeMap::new();
        for &host in healthy.iter().rev().take(late) {
            *late_by_place.entry(facts.place_of(host)).or_default() += 1;
        }
        let listed = late.clamp(SLOWEST_LISTED, LATE_LISTED_MAX);
        let slowest = healthy.iter().zip(&times).rev().take(listed);
        let worst = times.last().copied().unwrap_or(Some(0));
        let confirm_end = self.start + confirm.unwrap_or(Micros::MAX).min(CONFIRM_WITHIN);
        let faulty_members = facts.faults.most_faulty_members(self.start, confirm_end);
        let excuse = self.excuse(facts, faulty_members, confirm_end, confirm).filter(|_| !covered);
        let installed = times.iter().flatten().count();
        let complaint = lateness(confirm, &times, "confirmed");
        if let (Some(complaint), None) = (&complaint, &excuse) {
            verdict.breach(Promise::Deadline, self.describe(facts, complaint));
        }
        let finished = self.finished(facts);
        let is_late = |it: &&Finished| {
            let due = it.enforced.map(|us| IMMUNE_WITHIN.max(us + ARMED_WITHIN));
            due.is_some_and(|due| it.done.is_none_or(|us| us > due))
        };
        if let Some(Finished { host, .. }) = finished.iter().find(is_late) {
            let complaint =
                format!("was enforced by host {host}, whose server was not armed in time");
            verdict.breach(Promise::Deadline, self.describe(facts, &complaint));
        }
        // A quorum that is lost between confirmation and ordering excuses only the log.
        let order_end = self.start + ordered.unwrap_or(Micros::MAX).min(CONFIRM_WITHIN);
        let had_quorum =
            facts.faults.most_faulty_members(self.start, order_end) <= facts.faults.tolerated;
        if let Some(complaint) = lateness(ordered, &logged, "ordered")
            && excuse.is_none()
            && had_quorum
        {
            verdict.breach(Promise::LogDeadline, self.describe(facts, &complaint));
        }
        let entries = self.signatures.iter().map(|&id| facts.log.index_of_wanted(id));
        let entries: Vec<_> = entries.collect::<Option<_>>().unwrap_or_default();
        let rounds = entries.iter().filter_map(|index| facts.log.entries.get(index)?.1.round).max();
        let end = self.start + worst.unwrap_or(Micros::MAX).min(IMMUNE_WITHIN);
        // Collect in reverse, so that a reporter that had to retry keeps its first time.
        let reporters: BTreeMap<_, _> =
            self.detections.iter().rev().map(|c| (c.call.host, c.at)).collect();
        outcome::Outbreak {
            service: self.service.into(),
            bug: self.bug.into(),
            healthy: times.len(),
            installed,
            late,
            late_by_place,
            confirm_ms: confirm.map(millis),
            immunity_ms: Spread::of(&times),
            protected_ms: finished.last().map_or(Some(0), |it| it.done).map(millis),
            ordered_ms: ordered.map(millis),
            logged_ms: Spread::of(&logged),
            deadline_applies: excuse.is_none(),
            excuse,
            in_time: complaint.is_none(),
            covered,
            at_s: facts.seconds(self.start),
            reporters: reporters.len(),
            detected_over_ms: millis(reporters.values().max().map_or(0, |at| at - self.start)),
            input_bytes_max: self.detections.iter().map(|c| c.call.bytes).max().unwrap_or(0),
            rounds: rounds.filter(|_| !covered).map(|round| round + 1),
            faulty_members,
            stolen_percent: super::costs::stolen_percent(facts, self.start, end),
            faults: facts.faults.counts_by_kind(self.start, end),
            stages_ms: self.stages(facts, &entries),
            probed_ms: self.probed(facts).map(millis),
            entries,
            slowest: slowest.map(|(&host, &took)| self.explain(facts, host, took)).collect(),
            curve_ms: Spread::curve(&times),
        }
    }

    fn describe(&self, facts: &Facts, complaint: &str) -> String {
        let at = facts.seconds(self.start);
        format!("{}/{}, detected at {at:.1} s, {complaint}", self.service, self.bug)
    }

    /// Whether the outbreak was covered before it began: the first reporter replied so, and every
    /// signature that the reporters need was already enforced somewhere.
    fn covered(&self, facts: &Facts) -> bool {
        let known = |&id: &_| facts.log.hosts(Event::Enforced, id).any(|(_, at)| at <= self.start);
        matches!(self.detections[0].call.reply, Reply::Covered { .. })
            && !self.signatures.is_empty()
            && self.signatures.iter().all(known)
    }

    /// How long until correct hosts had certificates for all that the first input needs. Any kind
    /// of certificate lets a host enforce a signature, and only a block's lets it log one.
    fn first_anywhere(&self, facts: &Facts, event: Event) -> Option<Micros> {
        let certifies =
            |stage| stage == "certified" || (stage, event) == ("confirmed", Event::Enforced);
        let first_certificate = |need: &String| {
            let id = facts.log.wanted_id(self.service, need)?;
            let milestones =
                facts.log.index_of_wanted(id).into_iter().flat_map(|i| facts.milestones(i));
            let made = milestones.filter(|(_, stage, _)| certifies(*stage));
            let holders = made.map(|(host, _, at)| (host, at)).chain(facts.log.hosts(event, id));
            holders.filter(|(host, at)| facts.faults.correct(*host, *at)).map(|(_, at)| at).min()
        };
        let times: Option<Vec<_>> =
            self.detections[0].needs.iter().map(first_certificate).collect();
        Some((times?.into_iter().max()? - self.start).max(0))
    }

    /// How long each healthy host took to reach `event`, in ascending order, with those that never
    /// did last.
    ///
    /// A host is healthy if it had no fault between the outbreak's start and the earlier of `event`
    /// and the deadline. Faults before or after that interval excuse nothing.
    fn at_healthy_hosts(
        &self,
        facts: &Facts,
        event: Event,
        covered: bool,
    ) -> Vec<(HostId, Option<Micros>)> {
        let mut times = Vec::new();
        for host in 0..facts.run.hosts {
            let took = self.done_at(facts, event, host).map(|at| (at - self.start).max(0));
            let took = took.map(|took| if covered { 0 } else { took });
            let end = self.start + took.unwrap_or(Micros::MAX).min(IMMUNE_WITHIN);
            if facts.faults.untouched(host, self.start, end) {
                times.push((host, took));
            }
        }
        times.sort_unstable_by_key(|(_, took)| took.unwrap_or(Micros::MAX));
        times
    }

    pub fn explain(&self, facts: &Facts, host: HostId, took: Option<Micros>) -> SlowHost {
        let delivery = facts.deliveries.get(&(self.id, host));
        let since_start = |at: Micros| millis(at - self.start);
        SlowHost {
            host,
            place: facts.place_of(host),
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
        // One reporter that could reach the committee is enough, whatever it replied. If the
        // detection was confirmed in time, a later fault of that reporter excuses nothing.
        let in_time = confirm.is_some_and(|us| us <= CONFIRM_WITHIN);
        let mut early = self.detections.iter().filter(|detection| detection.at <= end);
        let heard = early.any(|detection| {
            facts.faults.untouched(
                detection.call.host,
                detection.at,
                if in_time { detection.at } else { end },
            )
        });
        (!heard).then(|| "the reporters were cut off from the committee".into())
    }

    /// When each stage was reached, as the hosts report it. A stage of agreement is reached when
    /// f+1 correct members have passed it, which is the fewest that a quorum needs. Any other stage
    /// is reached when the first host has.
    fn stages(&self, facts: &Facts, indexes: &[u64]) -> BTreeMap<String, f64> {
        let mut reached = BTreeMap::<_, Vec<_>>::new();
        for (host, stage, at) in indexes.first().into_iter().flat_map(|i| facts.milestones(*i)) {
            if facts.faults.correct(host, at) {
                reached.entry(stage).or_default().push(millis((at - self.start).max(0)));
            }
        }
        let report = facts.reports.get(&(self.id, self.first_reporter())).into_iter().flatten();
        for (stage, &at) in ["reported", "recorded"].into_iter().zip(report) {
            reached.insert(stage, vec![millis((at - self.start).max(0))]);
        }
        let deciding = |(stage, times): (&str, Vec<f64>)| {
            let by_quorum = ["admitted", "prevoted", "precommitted"].contains(&stage);
            let rank = if by_quorum { facts.faults.tolerated } else { 0 };
            (stage.to_string(), times[rank.min(times.len() - 1)])
        };
        reached.into_iter().map(deciding).collect()
    }

    /// The last time that the lab saw a healthy host allow a variant. Unlike the other times, this
    /// one does not rely on what the hosts report.
    fn probed(&self, facts: &Facts) -> Option<Micros> {
        let allowed = facts.checks().filter(|(at, call)| {
            call.purpose == Purpose::Unseen(self.id)
                && call.reply.may_pass()
                && facts.faults.untouched(call.host, self.start, *at)
        });
        allowed.map(|(at, _)| (at - self.start).max(0)).max()
    }
}

/// How a stage missed its deadlines, if it did. `first` is its time at the first host, and `times`
/// are those at the healthy hosts, sorted with `None` last.
fn lateness(first: Option<Micros>, times: &[Option<Micros>], stage: &str) -> Option<String> {
    match (first, times.last().copied().unwrap_or(Some(0))) {
        (None, _) => Some(format!("was never {stage}")),
        (Some(us), _) if us > CONFIRM_WITHIN => Some(format!("was {stage} after {} ms", us / 1000)),
        (_, None) => {
            let missing = times.iter().filter(|took| took.is_none()).count();
            Some(format!("never reached {missing} healthy hosts"))
        }
        (_, Some(us)) if us > IMMUNE_WITHIN => {
            Some(format!("took {} ms to reach the last healthy host", us / 1000))
        }
        _ => None,
    }
}
