//! The cases that defeat a leaderless round, timed: 31 members in 12 datacenters, 80 ms between
//! the farthest, and traitors in the leader's seat and the nine that follow it.
//!
//! Time here is the network's, the disks' and the protocol's. Checking a seal takes none.

use cordon_ledger::{Height, Round, Time};
use cordon_liars::{Role, Treason};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::{Broken, Plan, Tactics, World, ms};

const PATIENCE: Time = Time::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub enum Traitors {
    Lab(Treason),
    /// They complete polkas at single members, and show them to others at random.
    HiddenPolkas,
}

pub const TRAITORS: [Traitors; 7] = [
    Traitors::Lab(Treason::Silent),
    Traitors::Lab(Treason::Stall),
    Traitors::Lab(Treason::Slow),
    Traitors::Lab(Treason::Censor),
    Traitors::Lab(Treason::Partial),
    Traitors::Lab(Treason::Equivocate),
    Traitors::HiddenPolkas,
];

/// The worst of a run.
#[derive(Clone, Copy, Debug, Default)]
pub struct Worst {
    pub confirmed: Time,
    pub round: Round,
    pub blocks: usize,
}

/// Nobody is replaced, so that the last outbreak is as hard as the first.
fn plan(seed: u64) -> Plan {
    Plan { datacenters: 12, replace_after: 60 * PATIENCE, ..Plan::new(31, seed) }
}

fn world(traitors: Traitors, plan: Plan) -> Result<World, Broken> {
    let mut world = World::new(plan);
    let first = cordon_host::committee::leader(world.chain().committee(), Height(1), Round(0));
    for host in world.members().into_iter().cycle().skip(first.index()).take(world.plan.f()) {
        match traitors {
            Traitors::Lab(treason) => world.cast(host, Role::Traitor(treason)),
            Traitors::HiddenPolkas => world.corrupt(host),
        }
    }
    if let Traitors::HiddenPolkas = traitors {
        let tactics =
            Tactics { silence: 1.0, flattery: 0.1, revelation: 0.5, ..Tactics::default() };
        world.set_tactics(tactics);
    }
    world.start_all()?;
    world.expect("the first start", PATIENCE, |world| world.all_have(Height(0)))?;
    Ok(world)
}

/// Bug `n + 1` was caught at `caught[n]`.
fn worst(mut world: World, caught: &[Time]) -> Result<Worst, Broken> {
    let bugs = || (1..).zip(caught);
    world.expect("all are certified", PATIENCE, |w| bugs().all(|(bug, _)| w.is_certified(bug)))?;
    let waits = bugs().filter_map(|(bug, &at)| Some(world.certified_at(bug)? - at));
    let rounds = world.log().iter().map(|logged| logged.installed.block.round);
    Ok(Worst {
        confirmed: waits.max().unwrap_or_default(),
        round: rounds.max().unwrap_or_default(),
        blocks: world.log().len(),
    })
}

fn catch(world: &mut World, caught: &mut Vec<Time>) {
    caught.push(world.now());
    let detector = *world.ordinary().choose(&mut world.dice).expect("f+1 are honest");
    world.catch(detector, caught.len() as u32);
}

/// Different true bugs, caught at one instant by different hosts.
pub fn bugs_at_once(traitors: Traitors, bugs: u32, seed: u64) -> Result<Worst, Broken> {
    let (mut world, mut caught) = (world(traitors, plan(seed))?, Vec::new());
    (0..bugs).for_each(|_| catch(&mut world, &mut caught));
    worst(world, &caught)
}

/// One catch, while traitors who are not due to lead bait the correct leaders: see `cabal/bait.rs`.
pub fn baited(baits: u32, seed: u64) -> Result<Worst, Broken> {
    let (mut world, mut caught) = (World::new(plan(seed)), Vec::new());
    let first = cordon_host::committee::leader(world.chain().committee(), Height(1), Round(0));
    let in_turn = world.members().into_iter().cycle().skip(first.index());
    in_turn.skip(2 * world.plan.f() + 1).take(world.plan.f()).for_each(|host| world.corrupt(host));
    world.set_tactics(Tactics { silence: 1.0, baits, ..Tactics::default() });
    world.start_all()?;
    world.expect("the first start", PATIENCE, |world| world.all_have(Height(0)))?;
    catch(&mut world, &mut caught);
    worst(world, &caught)
}

/// Traitors give true bugs to different members, while honest hosts catch two a second.
pub fn stream(traitors: Traitors, per_s: u32, lasts: Time, seed: u64) -> Result<Worst, Broken> {
    play_stream(world(traitors, plan(seed))?, per_s, lasts)
}

/// The same in a fleet so crowded that its blocks are spaced as far apart as they can be.
pub fn spaced_stream(
    traitors: Traitors,
    per_s: u32,
    lasts: Time,
    seed: u64,
) -> Result<Worst, Broken> {
    play_stream(world(traitors, Plan { push_time: ms(208), ..plan(seed) })?, per_s, lasts)
}

fn play_stream(mut world: World, per_s: u32, lasts: Time) -> Result<Worst, Broken> {
    let mut caught = Vec::new();
    let (end, gap) = (world.now() + lasts, ms(1000) / per_s);
    let (mut release_at, mut catch_at) = (world.now(), world.now());
    while world.now() < end {
        if release_at <= world.now() {
            let count = world.dice.random_range(1..=20);
            let some: Vec<_> = world.members().sample(&mut world.dice, count).copied().collect();
            world.release_bug(&some);
            release_at += gap;
        }
        if catch_at <= world.now() {
            catch(&mut world, &mut caught);
            catch_at += ms(world.dice.random_range(250..750));
        }
        world.run_for(release_at.min(catch_at) - world.now())?;
    }
    worst(world, &caught)
}
