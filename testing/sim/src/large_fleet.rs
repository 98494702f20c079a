//! The promised deadlines in a fleet of any size, in which every host runs the shipping code.
//!
//! The committee and its traitors are those of `deadlines`. Ordinary hosts fall silent at the very moment of the
//! first outbreak, so the others have had no time to notice. The checker holds the run to the other promises.

use std::fmt;

use cordon_ledger::{Height, HostId, Time};
use rand::seq::{IndexedRandom, SliceRandom};

use crate::deadlines::{self, PATIENCE, Traitors};
use crate::{Broken, Plan, Verdict, World, ms};

/// This many hosts detect one bug within a second, or all that are left if those are fewer.
const STORM: usize = 5000;
/// One in this many of the running ordinary hosts is cut off during the storm.
const CUT_OFF_SHARE: usize = 10;
/// A look at every host is costly, so the run takes one only this often.
const LOOK_EVERY: Time = ms(10);

/// How long one outbreak took to each point, from its first detection.
#[derive(Clone, Copy, Debug)]
pub struct Outbreak {
    /// The first correct host has a certificate.
    pub confirmed: Time,
    /// Every correct host that can be reached enforces the signature.
    pub enforced: Time,
    /// All those have it in their logs.
    pub logged: Time,
}

#[derive(Clone, Copy, Debug)]
pub struct Run {
    /// Exactly f+1 correct hosts detect a bug.
    pub few: Outbreak,
    pub storm: Outbreak,
    /// From the end of the cut until every host that was cut off has the whole log, and is ready.
    pub caught_up: Time,
}

impl Run {
    pub fn is_in_time(&self) -> bool {
        let is_in_time = |it: Outbreak| it.confirmed <= ms(1000) && it.logged <= ms(2000);
        is_in_time(self.few) && is_in_time(self.storm) && self.caught_up <= ms(5000)
    }
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for it in [self.few, self.storm] {
            let times = [it.confirmed, it.enforced, it.logged].map(|it| it.as_millis().to_string());
            write!(f, "{} | ", times.join(", "))?;
        }
        write!(f, "{}", self.caught_up.as_millis())
    }
}

/// `silent_percent` of the ordinary hosts fall silent, but at least f+1 stay connected.
pub fn run(hosts: u32, silent_percent: u8, traitors: Traitors, seed: u64) -> Result<Run, Broken> {
    let plan = deadlines::plan(seed);
    let (eligible, reporters) = (plan.eligible.max(hosts / 100), plan.f() + 1);
    let plan = Plan { eligible, others: hosts.saturating_sub(eligible), ..plan };
    let mut world = deadlines::world(traitors, plan)?;
    world.run_for(ms(1000))?;

    let mut running = world.ordinary();
    running.shuffle(&mut world.rng);
    let silent = running.len() * usize::from(silent_percent) / 100;
    let silent = running.split_off((running.len() - silent).max(reporters + 1));
    silent.into_iter().for_each(|host| world.crash(host));
    let few = Vec::from_iter(running.sample(&mut world.rng, reporters).copied());
    let few = outbreak(&mut world, 1, (&few, Time::ZERO), &running)?;

    let (cut_off, connected) = running.split_at(running.len() / CUT_OFF_SHARE);
    world.isolate(cut_off);
    let many = &connected[..STORM.min(connected.len())];
    let storm = outbreak(&mut world, 2, (many, ms(1000)), connected)?;

    world.heal();
    let (healed, height) = (world.now(), world.chain().height());
    wait(&mut world, "all catch up", |world| world.all_have(height))?;
    Ok(Run { few, storm, caught_up: world.now() - healed })
}

/// The first f+1 `detectors` see the bug at once, and the rest `within` this long.
fn outbreak(
    world: &mut World,
    bug: u32,
    (detectors, within): (&[HostId], Time),
    connected: &[HostId],
) -> Result<Outbreak, Broken> {
    let began = world.now();
    let (first, rest) = detectors.split_at(world.plan.f() + 1);
    first.iter().for_each(|&host| world.detect(host, bug));
    let looks = (within.as_millis() / LOOK_EVERY.as_millis()).max(1) as usize;
    let mut waves = rest.chunks(rest.len().div_ceil(looks).max(1));

    let members = world.members().into_iter().filter(|&host| world.is_honest(host));
    let mut behind = Vec::from_iter(members.chain(connected.iter().copied()));
    let mut logged = Time::ZERO;
    while (!behind.is_empty() || waves.len() > 0) && logged < PATIENCE {
        waves.next().into_iter().flatten().for_each(|&host| world.detect(host, bug));
        world.run_for(LOOK_EVERY)?;
        logged += if behind.is_empty() { Time::ZERO } else { LOOK_EVERY };
        behind.retain(|&host| logged_at(world, host, bug).is_none());
    }
    world.expect("all have the bug in their logs", Time::ZERO, |_| behind.is_empty())?;
    let since = |at: Option<Time>| at.expect("a host enforces what its log has") - began;
    let (confirmed, enforced) = (world.confirmed_at(bug), world.last_enforced_at(bug));
    Ok(Outbreak { confirmed: since(confirmed), enforced: since(enforced), logged })
}

fn logged_at(world: &World, host: HostId, bug: u32) -> Option<Height> {
    world.host(host)?.chain().ordered_in(crate::sandbox::signature(bug))
}

fn wait(world: &mut World, what: &str, is_done: impl Fn(&World) -> bool) -> Verdict {
    let limit = world.now() + PATIENCE;
    while world.now() < limit && !is_done(world) {
        world.run_for(LOOK_EVERY)?;
    }
    world.expect(what, Time::ZERO, is_done)
}
