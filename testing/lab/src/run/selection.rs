//! Selects the hosts that a step applies to. They are drawn from the seed when the step starts.

use std::collections::HashSet;

use cordon_control_block::wan;
use rand::seq::SliceRandom;

use super::state::{Harm, RunState};
use crate::history::HostId;
use crate::scenario::{Action, Amount, Scenario, Who};

pub struct HostSelector<'a> {
    pub scenario: &'a Scenario,
    pub state: &'a RunState,
    pub step: usize,
}

impl HostSelector<'_> {
    pub fn select(&self) -> Vec<HostId> {
        let action = &self.scenario.steps[self.step].action;
        let mut hosts = match action {
            Action::Outbreak(outbreak) => {
                let wanted = self.scenario.count(outbreak.reporters);
                return self.reporters(wanted * outbreak.bugs.unwrap_or(1) as usize);
            }
            Action::Worm(worm) => {
                let detectors = self.scenario.detectors(self.step);
                let mut hosts = self.pool(Who::Ordinary);
                hosts.sort_by_key(|host| detectors.contains(host));
                hosts.truncate(self.scenario.count(worm.infected));
                hosts
            }
            Action::Junk(junk) => self.choose(Who::Ordinary, Some(junk.liars)),
            Action::BadRelays(relays) => self.choose(Who::Ordinary, Some(relays.count)),
            Action::Traitors(traitors) => self.choose(traitors.who, traitors.count),
            Action::Crash(crash) => self.choose(crash.who, crash.count),
            Action::Pause(pause) => self.choose(pause.who, pause.count),
            Action::Starve(starve) => self.choose(starve.who, starve.count),
            Action::Cut(cut) => self.choose(cut.who, cut.count),
            Action::Traffic(_) | Action::Backlog(_) | Action::Rotate(_) | Action::Deploy(_) => {
                Vec::new()
            }
        };
        match action {
            Action::Crash(_) => hosts.retain(|&host| !self.state.has(host, Harm::Crashed)),
            Action::Pause(_) => hosts.retain(|&host| self.state.answers(host)),
            _ => {}
        }
        hosts
    }

    /// The reporters of an outbreak that attacks some of these `detectors`.
    pub fn among(&self, detectors: &HashSet<HostId>, wanted: Amount) -> Vec<HostId> {
        let hosts = self.reporters(usize::MAX).into_iter().filter(|it| detectors.contains(it));
        hosts.take(self.scenario.count(wanted)).collect()
    }

    /// Up to `wanted` correct hosts, ordinary ones first. Among those, a host that is cut off is
    /// drawn only when the healthy ones have run out, so that an outbreak is not excused by luck.
    pub fn reporters(&self, wanted: usize) -> Vec<HostId> {
        let state = self.state;
        let mut hosts = self.shuffled(0..self.scenario.hosts);
        hosts.retain(|&host| state.correct(host) && !state.has(host, Harm::Lost));
        hosts.sort_by_cached_key(|&host| (state.member(host), !state.healthy(host)));
        hosts.truncate(wanted);
        hosts
    }

    fn choose(&self, who: Who, count: Option<Amount>) -> Vec<HostId> {
        let Scenario { hosts, datacenters, .. } = *self.scenario;
        if who == Who::Datacenter {
            let count = count.map_or(usize::MAX, |c| c.of(datacenters, self.scenario.tolerated()));
            let chosen = self.shuffled(0..datacenters).into_iter().take(count);
            return chosen.flat_map(|center| wan::hosts_of(center, hosts, datacenters)).collect();
        }
        let mut pool = self.pool(who);
        match (who, count) {
            // A count of "f" brings the faulty members up to exactly f, counting earlier faults.
            (Who::Committee | Who::NextLeaders, Some(Amount::Tolerated)) => {
                let tolerated = self.scenario.tolerated() as usize;
                pool.retain(|&host| self.state.healthy(host));
                pool.truncate(tolerated.saturating_sub(self.state.faulty_members()));
            }
            (_, Some(count)) => pool.truncate(self.scenario.count(count)),
            (_, None) => {}
        }
        pool
    }

    /// Every host that `who` names, in the order in which to take them. Unharmed hosts come first,
    /// so that "10% crashed and a further 20% swallowing" are different hosts. New liars are the
    /// hosts that have been honest longest, so that earlier bans do not make later outbreaks easy.
    fn pool(&self, who: Who) -> Vec<HostId> {
        let (scenario, state) = (self.scenario, self.state);
        let everyone = 0..scenario.hosts;
        let limited = scenario.count(scenario.eligible) < scenario.hosts as usize;
        let mut pool = match who {
            Who::Leader => return self.leaders().into_iter().take(1).collect(),
            Who::NextLeaders => return self.leaders(),
            Who::Committee => self.shuffled(state.view.committee.iter().copied()),
            Who::Ordinary if limited => {
                self.shuffled(everyone.filter(|&h| !scenario.is_eligible(h)))
            }
            Who::Ordinary => self.shuffled(everyone.filter(|&host| !state.member(host))),
            Who::All | Who::Datacenter => self.shuffled(everyone),
        };
        let lying = Harm::of(&scenario.steps[self.step].action) == Some(Harm::Lying);
        pool.sort_by_key(|&h| (!state.healthy(h), state.last_lied[h as usize].filter(|_| lying)));
        pool
    }

    fn leaders(&self) -> Vec<HostId> {
        let view = &self.state.view;
        if view.leaders.is_empty() { view.committee.clone() } else { view.leaders.clone() }
    }

    fn shuffled(&self, items: impl Iterator<Item = u32>) -> Vec<u32> {
        let mut items: Vec<_> = items.collect();
        // The label is part of the seed: changing it would select other hosts in every scenario.
        items.shuffle(&mut self.scenario.rng("cast", self.step as u64));
        items
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::history::View;
    use crate::run::state::RunEvent;
    use crate::scenario::Overrides;

    /// Applies a scenario to 100 hosts, of which 0 to 6 are members. Returns the hosts of each
    /// step.
    fn selections(events: &str) -> Vec<BTreeSet<HostId>> {
        let text = format!("hosts = 100\ncommittee = 7\nduration = \"9s\"\nevent = [{events}]");
        let scenario = Scenario::parse("test", &text, Overrides::default()).unwrap();
        let mut state = RunState::new(100);
        let (committee, leaders) = ((0..7).collect(), (0..7).rev().collect());
        state.view = View { committee, leaders, ..View::default() };
        let mut selections = Vec::new();
        for transition in scenario.transitions() {
            let (step, mut event) =
                (transition.step, RunEvent::End { step: transition.step, at: 0 });
            if transition.starts {
                let hosts = HostSelector { scenario: &scenario, state: &state, step }.select();
                selections.push(hosts.iter().copied().collect());
                event = RunEvent::Start { step, at: 0, hosts };
            }
            state.apply(&event, &scenario);
        }
        selections
    }

    #[test]
    fn faults_and_reporters_fall_on_different_ordinary_hosts() {
        let selections = selections(
            r#"{ at = "1s", do = "crash", who = "ordinary", count = "10%" },
               { at = "1s", do = "bad-relays", count = "20%", behaviour = "swallow" },
               { at = "2s", do = "outbreak", reporters = 63 }"#,
        );
        assert_eq!(selections.iter().map(BTreeSet::len).collect::<Vec<_>>(), [10, 20, 63]);
        assert!(
            selections.iter().flatten().copied().collect::<BTreeSet<_>>().into_iter().eq(7..100)
        );
    }

    #[test]
    fn each_flood_comes_from_hosts_that_were_honest_until_then() {
        let selections = selections(
            r#"{ at = "1s", until = "2s", every = "1s", times = 3, do = "junk", liars = 30, rate = 1, kind = "solo" }"#,
        );
        assert_eq!(selections.iter().flatten().collect::<BTreeSet<_>>().len(), 90);
    }

    #[test]
    fn f_tops_the_faulty_members_up_in_the_order_of_leading() {
        let selections = selections(
            r#"{ at = "1s", do = "crash", who = "leader" },
               { at = "2s", do = "traitors", who = "next-leaders", count = "f", behaviour = "stall" }"#,
        );
        assert_eq!(selections, [[6].into(), [5].into()]);
    }
}
