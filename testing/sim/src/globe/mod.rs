//! Times a fleet of up to a million hosts, spread over the world, through one [`Trial`] after another.
//!
//! Hosts that can be seated run in full, each on a core of its own. The rest are a crowd. Work takes the times
//! in `daemon/cores.rs`, so a member that is asked too much falls behind and drops packets.

mod changes;
mod history;
mod trials;

use std::sync::Arc;

use clap::value_parser;
use cordon_host::{Detection, Host, Input, RequestId};
use cordon_ledger::{BuildId, HostId, Time};
use rand::RngExt;
use rayon::prelude::*;

use crate::crowd::Resident;
use crate::deadlines::{self, PATIENCE};
use crate::{Broken, NetworkConditions, Plan, Promise, Verdict, Work, World, ms, sandbox};
pub use trials::Trial;

const LOOK_EVERY: Time = ms(10);
/// The first start is no faster than the members can serve, since their work does not run in parallel.
const STARTS_PER_LOOK: usize = 1200;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Conditions {
    #[arg(long, default_value_t = 500_000, value_parser = value_parser!(u32).range(1000..=1_000_000))]
    pub hosts: u32,
    /// They stand in a line.
    #[arg(long, default_value_t = 48, value_parser = value_parser!(u8).range(2..=64))]
    pub sites: u8,
    /// Put the sites in a ring, which makes the mean round trip half of the longest in place of a third.
    #[arg(long)]
    pub ring: bool,
    /// Between the farthest sites, in ms.
    #[arg(long, default_value_t = 340, value_parser = value_parser!(u64).range(..=10_000))]
    pub round_trip: u64,
    /// The percentage of messages that are lost.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(..=50))]
    pub loss: u8,
    /// The percentage of the crowd that is down.
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u8).range(..=50))]
    pub down: u8,
    /// The percentage of the rest that falls silent in the trial `silence`.
    #[arg(long, default_value_t = 50, value_parser = value_parser!(u8).range(..100))]
    pub silent: u8,
    /// How many the log has at the start.
    #[arg(long, default_value_t = 10_000, value_parser = value_parser!(u32).range(..=30_000))]
    pub signatures: u32,
    /// The size of the build in the trial `build`, in MB.
    #[arg(long, default_value_t = 50, value_parser = value_parser!(u8).range(1..=64))]
    pub build: u8,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// How long something took, until the last healthy host.
#[derive(Clone, Debug)]
pub struct Figure {
    pub what: String,
    pub took: Time,
    pub target: Time,
    pub outbreak: Option<Outbreak>,
}

/// The times of one bug, from its detection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Outbreak {
    pub last: (Time, HostId),
    pub confirmed: Time,
    pub median: Time,
    /// All but one host in a thousand.
    pub nearly_all: Time,
    /// Light's three trips: to the members, among a quorum of them, and to the farthest site.
    pub floor: Time,
}

pub struct Globe {
    world: World,
    /// Is told each second what the eligible hosts have done in it.
    on_second: Box<dyn FnMut(Time, Work)>,
    conditions: Conditions,
    /// The crowd's correct hosts that are running, in random order.
    up: Vec<HostId>,
    /// Those that are running, and will lie in the trial `attack`.
    liars: Vec<HostId>,
    down: Vec<HostId>,
    /// When each bug was detected, and by whom. They are numbered from 1.
    detected: Vec<(Time, HostId)>,
}

impl Globe {
    /// Founds the fleet, and runs it until it is at rest.
    pub fn start(
        conditions: Conditions,
        trials: &[Trial],
        on_second: Box<dyn FnMut(Time, Work)>,
    ) -> Result<Self, Broken> {
        let Conditions { hosts, sites, round_trip, loss, down, signatures, seed, .. } = conditions;
        let plan = deadlines::plan(seed);
        let eligible = plan.eligible.max(hosts / 1000);
        let (others, round_trip) = (hosts - eligible, ms(round_trip));
        let plan =
            Plan { eligible, others, datacenters: sites, round_trip, has_crowd: true, ..plan };
        let mut world = World::new(plan);
        world.network.is_ring = conditions.ring;
        world.write_history(signatures);
        let mut up = world.hosts();
        up.retain(|&host| !world.is_eligible(host));
        rand::seq::SliceRandom::shuffle(&mut up[..], &mut world.rng);
        let down = up.split_off(up.len() - up.len() * usize::from(down) / 100);
        let mut globe =
            Self { world, on_second, conditions, up, liars: vec![], down, detected: vec![] };
        if trials.contains(&Trial::Attack) {
            globe.recruit_liars();
        }
        globe.world.start_eligible()?;
        globe.run_for(ms(1000))?;
        for some in [&globe.up[..], &globe.liars].concat().chunks(STARTS_PER_LOOK) {
            globe.restart(some);
            globe.run_for(LOOK_EVERY)?;
        }
        globe.catch_up()?;
        globe.run_for(ms(1500))?;
        let loss = f64::from(loss) / 100.0;
        globe.world.set_network_conditions(NetworkConditions { loss, ..Default::default() });
        globe.world.share_cores(2 * eligible as usize);
        Ok(globe)
    }

    fn run_for(&mut self, time: Time) -> Verdict {
        let limit = self.now() + time;
        while self.now() < limit {
            self.world.run_window()?;
            if self.now().subsec_nanos() == 0 {
                let work = self.world.cores.is_some().then(|| self.world.take_work());
                let work =
                    Work { crowd: self.world.crowd().take_sent(), ..work.unwrap_or_default() };
                (self.on_second)(self.world.now(), work);
            }
        }
        Ok(())
    }

    fn now(&self) -> Time {
        self.world.now()
    }

    /// Starts these hosts of the crowd anew, with the whole log.
    fn restart(&mut self, hosts: &[HostId]) {
        let (now, log) = (self.now(), Arc::new(self.world.chain().clone()));
        self.stop(hosts);
        hosts.iter().for_each(|&host| self.world.crowd().start(now, host, log.clone()));
    }

    fn stop(&mut self, hosts: &[HostId]) {
        hosts.iter().for_each(|&host| *self.world.crowd().resident(host) = Resident::default());
    }

    /// How long it takes until every correct host that is running is ready, and has the log as it is now.
    fn catch_up(&mut self) -> Result<Time, Broken> {
        let height = self.world.chain().height();
        let has_log = |it: &Host| it.not_ready_because().is_none() && it.chain().height() >= height;
        Ok(self.wait_for_each("all catch up", has_log)?
            + self.wait("all catch up", |it| it.all_have(height))?)
    }

    fn wait_for_each(
        &mut self,
        what: &str,
        is_done: impl Fn(&Host) -> bool,
    ) -> Result<Time, Broken> {
        let mut left = self.up.clone();
        self.wait(what, |world| {
            let mut is_done = |&mut host: &mut HostId| {
                world.crowd().resident(host).process.as_ref().is_some_and(|it| is_done(it.host()))
            };
            while left.pop_if(&mut is_done).is_some() {}
            left.is_empty()
        })
    }

    fn wait(
        &mut self,
        what: &str,
        mut is_done: impl FnMut(&mut World) -> bool,
    ) -> Result<Time, Broken> {
        let began = self.now();
        while !is_done(&mut self.world) {
            Promise::Progress.holds(self.now() < began + PATIENCE, || format!("not {what}"))?;
            self.run_for(LOOK_EVERY)?;
        }
        Ok(self.now() - began)
    }

    /// Each of `detectors` sees a new bug, evenly `within` this long. Returns the slowest to reach all of `timed`.
    fn outbreaks(
        &mut self,
        detectors: &[HostId],
        within: Time,
        timed: &[HostId],
    ) -> Result<Outbreak, Broken> {
        self.world.crowd().residents().for_each(|it| it.is_timed = false);
        timed.iter().for_each(|&host| self.world.crowd().resident(host).is_timed = true);
        let first = self.detected.len() as u32 + 1;
        for &host in detectors {
            self.detect(host);
            self.run_for(within / detectors.len() as u32)?;
        }
        let bugs = first..=self.detected.len() as u32;
        self.wait("all enforce", |world| {
            let mut reached = |bug| world.crowd().enforced(bug).map(<[_]>::len).sum::<usize>();
            bugs.clone().all(|bug| reached(bug) == timed.len())
        })?;
        Ok(bugs.map(|bug| self.times_of(bug)).max().expect("there is a detector"))
    }

    fn detect(&mut self, host: HostId) {
        let (now, bug) = (self.now(), self.detected.len() as u32 + 1);
        assert!(bug < crate::crowd::TIMED_BUGS, "each trial runs once");
        self.detected.push((now, host));
        let input = sandbox::input(bug, self.world.rng.random());
        let (build, bugs) = (BuildId(0), sandbox::replay(&input));
        let detection = Detection { build, bugs, input, has_reads: false };
        let request_id = RequestId(bug.into());
        let detected = Input::Detected { request_id, detection, trimmed: None, took: Time::ZERO };
        self.world.crowd().post(now, host, detected);
    }

    fn times_of(&mut self, bug: u32) -> Outbreak {
        let (began, detector) = self.detected[bug as usize - 1];
        let mut times = Vec::from_iter(self.world.crowd().enforced(bug).flatten().copied());
        times.par_sort_unstable();
        let (last, host) = times[times.len() - 1];
        Outbreak {
            last: (last.max(self.world.last_enforced_at(bug).unwrap_or(last)) - began, host),
            confirmed: self.world.confirmed_at(bug).unwrap_or(times[0].0) - began,
            median: times[times.len() / 2].0 - began,
            nearly_all: times[times.len() * 999 / 1000].0 - began,
            floor: self.floor(detector),
        }
    }

    fn floor(&self, detector: HostId) -> Time {
        let (world, quorum) = (&self.world, self.world.chain().committee().quorum());
        let site = |host| world.chain().fleet().datacenter_of(host).expect("it is enrolled");
        let way = |from, to| world.network.way(from, to);
        let helps = |&host: &HostId| world.is_honest(host) || world.adversary.roles.are_held();
        let members = Vec::from_iter(world.members().into_iter().filter(helps).map(site));
        let certified = |at| {
            let seals = members.iter().map(|&from| way(site(detector), from) + way(from, at));
            *Vec::from_iter(seals).select_nth_unstable(quorum - 1).1
        };
        let reached = |to| members.iter().map(|&from| certified(from) + way(from, to)).min();
        (0..self.conditions.sites).filter_map(reached).max().unwrap_or_default()
    }
}

impl World {
    fn start_eligible(&mut self) -> Verdict {
        (0..self.machines.len()).try_for_each(|machine| self.boot(machine))
    }
}
