//! Assigns bugs to the scenario's steps. Every machine computes the same plan for itself.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cordon_control_block::JunkKind;
use rayon::prelude::*;

use crate::history::{HostId, Signature, WantedId};
use crate::inputs::{Exploit, Fixture, Inputs};
use crate::scenario::{Action, Scenario, Step, event};

/// This is more than straddling traitors can use: they take about ten bugs for each height.
const STRADDLE_BUGS_PER_SECOND: f64 = 200.0;

#[derive(Default)]
pub struct Plan {
    /// One for each outbreak, by its number.
    pub exploits: Vec<Exploit>,
    /// By step: the numbers of its outbreaks.
    pub outbreaks: Vec<Range<u32>>,
    /// By step: the fresh bugs set aside for its backlog or its liars.
    pub spare: Vec<Range<u32>>,
    /// By step, and at place 0 only: the log's names for those bugs.
    pub spare_bugs: Vec<Vec<String>>,
    /// By step: the detectors that its outbreak may attack, if it is of a real server.
    pub attacked: Vec<Option<HashSet<HostId>>>,
    /// At place 0 only, for each outbreak: how long its input takes to replay.
    pub replay_times: Vec<Duration>,
    /// Every signature that an outbreak may need, in ascending order.
    pub wanted: Vec<Signature>,
    toys_used: u32,
    real_used: u32,
}

impl Plan {
    /// The services that the scenario's events use.
    pub fn services(scenario: &Scenario) -> BTreeSet<&str> {
        let mut names = BTreeSet::from_iter(scenario.copies.names.iter().map(String::as_str));
        for step in &scenario.steps {
            names.extend(match &step.action {
                Action::Outbreak(event::Outbreak { service, .. })
                | Action::Worm(event::Worm { service, .. }) => {
                    Some(service.as_deref().unwrap_or(Fixture::Toy.service()))
                }
                Action::Traffic(traffic) => Some(traffic.service.as_str()),
                Action::Backlog(_) | Action::Junk(_) => Some(Fixture::Toy.service()),
                action => action.straddles().then_some(Fixture::Toy.service()),
            });
            if let Action::Outbreak(event::Outbreak { real_every: Some(_), .. }) = step.action {
                names.insert(Fixture::Real.service());
            }
        }
        names
    }

    pub fn new(scenario: &Scenario, inputs: &Inputs) -> Result<Self> {
        let mut plan = Self::default();
        for step in &scenario.steps {
            let first = plan.exploits.len() as u32;
            let spare = plan.add(scenario, inputs, step).with_context(|| {
                format!("the `{}` at {}", step.action.name(), humantime::format_duration(step.at))
            })?;
            plan.outbreaks.push(first..plan.exploits.len() as u32);
            plan.spare.push(spare);
            plan.attacked.push(attacked(scenario, inputs, step));
        }
        plan.supply_straddlers(scenario);
        plan.merge_covered_bugs(scenario);
        let wanted: BTreeSet<_> = plan.exploits.iter().flat_map(Exploit::signatures).collect();
        plan.wanted = wanted.into_iter().collect();
        Ok(plan)
    }

    /// Has each outbreak wait for an earlier one's signature, if that covers its bug.
    fn merge_covered_bugs(&mut self, scenario: &Scenario) {
        let mut steps = Vec::from_iter(scenario.steps.iter().zip(self.outbreaks.clone()));
        steps.sort_by_key(|(step, _)| step.at);
        let mut names = BTreeMap::<String, Vec<String>>::new();
        for outbreak in steps.into_iter().flat_map(|it| it.1) {
            let exploit = &mut self.exploits[outbreak as usize];
            let earlier = names.entry(exploit.service.clone()).or_default();
            exploit.yield_to(earlier);
            earlier.extend(exploit.bugs.iter().cloned());
        }
    }

    pub fn wanted_id(&self, signature: &Signature) -> Option<WantedId> {
        self.wanted.binary_search(signature).ok()
    }

    /// Replays every spare bug now to learn its name, so that the scenario's clock never waits for
    /// that.
    pub fn name_spare_bugs(&mut self, inputs: &Inputs) -> Result<()> {
        let name = |number| Ok(inputs.fresh(Fixture::Toy, number)?.bugs);
        for spare in &self.spare {
            let names: Result<Vec<_>> = spare.clone().into_par_iter().map(name).collect();
            self.spare_bugs.push(names?.concat());
        }
        Ok(())
    }

    pub fn time_replays(&mut self, inputs: &Inputs) {
        self.replay_times =
            self.exploits.iter().map(|it| inputs.replay_time(&it.seen(0))).collect();
    }

    /// Whether the outbreak begins with an attack on a real server.
    pub fn is_real(&self, outbreak: u32) -> bool {
        let mut steps = self.outbreaks.iter().zip(&self.attacked);
        steps.any(|(outbreaks, attacked)| outbreaks.contains(&outbreak) && attacked.is_some())
    }

    /// Adds the step's outbreaks, and returns its spare bugs.
    fn add(&mut self, scenario: &Scenario, inputs: &Inputs, step: &Step) -> Result<Range<u32>> {
        let mut spare = 0;
        match &step.action {
            Action::Outbreak(event::Outbreak {
                service: Some(service), bug: Some(bug), ..
            })
            | Action::Worm(event::Worm { service: Some(service), bug: Some(bug), .. }) => {
                let exploit = inputs.planted(service, bug, &mut scenario.rng("variants", 0))?;
                ensure!(
                    exploit.suits_guards() || attacked(scenario, inputs, step).is_some(),
                    "`{bug}` takes more than one request's bytes, so only a real server can be \
                     attacked with it: make it an `outbreak`, and give the scenario `detectors`"
                );
                self.exploits.push(exploit);
            }
            Action::Outbreak(outbreak) => {
                let bugs = outbreak.bugs.unwrap_or(1);
                for number in step.repeat * bugs + 1..=(step.repeat + 1) * bugs {
                    let real = outbreak.real_every.is_some_and(|every| number % every == 0);
                    self.add_fresh(inputs, if real { Fixture::Real } else { Fixture::Toy })?;
                }
            }
            Action::Worm(_) => self.add_fresh(inputs, Fixture::Toy)?,
            Action::Traffic(event::Traffic { service, each_server, .. }) => {
                ensure!(
                    inputs.legit_count(service) > 0,
                    "`{service}` has no requests to send: put some in its legit/ folder"
                );
                ensure!(
                    !each_server || inputs.recipe(service).is_some(),
                    "`{service}` has no lab.toml, so no host runs its server"
                );
            }
            Action::Backlog(backlog) => spare = backlog.entries,
            Action::Junk(junk) if junk.kind == JunkKind::Split => {
                let seconds = (step.until.unwrap_or(scenario.duration) - step.at).as_secs_f64();
                let liars = scenario.count(junk.liars).max(1) as u32;
                let bugs = ((junk.rate * seconds).ceil() as u32).saturating_add(junk.pending);
                spare = bugs.div_ceil(liars).saturating_mul(liars);
            }
            Action::Junk(_) => spare = 1,
            _ => {}
        }
        let first = self.toys_used;
        self.toys_used = first.saturating_add(spare);
        if spare > 0 {
            inputs.fresh(Fixture::Toy, self.toys_used - 1)?;
        }
        Ok(first..self.toys_used)
    }

    /// Shares the bugs that no other step needs among the steps with straddling traitors.
    fn supply_straddlers(&mut self, scenario: &Scenario) {
        let steps = || scenario.steps.iter().enumerate().filter(|(_, it)| it.action.straddles());
        let share = (Fixture::Toy.bugs() - self.toys_used) / steps().count().max(1) as u32;
        for (number, step) in steps() {
            // A step with no end lasts until the last outbreak has had its two seconds.
            let end = step.until.unwrap_or(scenario.duration + Duration::from_secs(2));
            let wanted = (end - step.at).as_secs_f64() * STRADDLE_BUGS_PER_SECOND;
            let first = self.toys_used;
            self.toys_used += share.min(wanted as u32);
            self.spare[number] = first..self.toys_used;
        }
    }

    fn add_fresh(&mut self, inputs: &Inputs, fixture: Fixture) -> Result<()> {
        let used = match fixture {
            Fixture::Toy => &mut self.toys_used,
            Fixture::Real => &mut self.real_used,
        };
        self.exploits.push(inputs.fresh(fixture, *used)?);
        *used += 1;
        Ok(())
    }
}

fn attacked(scenario: &Scenario, inputs: &Inputs, step: &Step) -> Option<HashSet<HostId>> {
    let Action::Outbreak(event::Outbreak { service: Some(service), .. }) = &step.action else {
        return None;
    };
    inputs.recipe(service)?;
    Some(scenario.attacked_detectors(service)).filter(|it| !it.is_empty())
}
