//! The cases that defeat a leaderless round, timed: 31 members in 12 datacenters, 80 ms between
//! the farthest, and traitors in the ten seats whose turn to lead comes first.
//!
//! Time here is the network's, the disks' and the protocol's. Checking a seal takes none.

use cordon_host::committee::leader_by_turn;
use cordon_ledger::{Height, HostId, Round, Time};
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
    /// See `cabal/straddle.rs`. These can break the deadline, and so are timed apart.
    Straddling,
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

/// A fleet so crowded that its blocks are spaced as far apart as they can be.
fn spaced_plan(seed: u64) -> Plan {
    Plan { push_time: ms(208), ..plan(seed) }
}

fn in_turn(world: &World) -> impl Iterator<Item = HostId> + use<> {
    let first = leader_by_turn(world.chain().committee(), Height(1), Round(0));
    world.members().into_iter().cycle().skip(first.index())
}

fn world(traitors: Traitors, plan: Plan) -> Result<World, Broken> {
    let mut world = World::new(plan);
    for host in in_turn(&world).take(world.plan.f()) {
        match traitors {
            Traitors::Lab(treason) => world.cast(host, Role::Traitor(treason)),
            Traitors::HiddenPolkas | Traitors::Straddling => world.corrupt(host),
        }
    }
    let none = Tactics::default();
    match traitors {
        Traitors::Lab(_) => {}
        Traitors::HiddenPolkas => {
            world.set_tactics(Tactics { silence: 1.0, flattery: 0.1, revelation: 0.5, ..none })
        }
        Traitors::Straddling => world.set_tactics(Tactics { straddles: true, ..none }),
    }
    world.start_all()?;
    world.expect("the first start", PATIENCE, |world| world.all_have(Height(0)))?;
    Ok(world)
}

/// Bug `n + 1` was caught at `caught[n]`.
fn waits(world: &mut World, caught: &[Time]) -> Result<Vec<Time>, Broken> {
    let bugs = || (1..).zip(caught);
    world.expect("all are certified", PATIENCE, |w| bugs().all(|(bug, _)| w.is_certified(bug)))?;
    Ok(bugs().filter_map(|(bug, &at)| Some(world.certified_at(bug)? - at)).collect())
}

fn worst(mut world: World, caught: &[Time]) -> Result<Worst, Broken> {
    let confirmed = waits(&mut world, caught)?.into_iter().max().unwrap_or_default();
    let rounds = world.log().iter().map(|logged| logged.installed.block.round);
    Ok(Worst { confirmed, round: rounds.max().unwrap_or_default(), blocks: world.log().len() })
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
    let last = in_turn(&world).skip(2 * world.plan.f() + 1).take(world.plan.f());
    last.for_each(|host| world.corrupt(host));
    world.set_tactics(Tactics { silence: 1.0, baits, ..Tactics::default() });
    world.start_all()?;
    world.expect("the first start", PATIENCE, |world| world.all_have(Height(0)))?;
    catch(&mut world, &mut caught);
    worst(world, &caught)
}

/// How long each of six catches waited. With each, half the members get a bug of the traitors' own,
/// which splits the first round.
pub fn straddled(spaced: bool, seed: u64) -> Result<Vec<Time>, Broken> {
    let plan = if spaced { spaced_plan(seed) } else { plan(seed) };
    let (mut world, mut caught) = (world(Traitors::Straddling, plan)?, Vec::new());
    for _ in 0..6 {
        catch(&mut world, &mut caught);
        let half: Vec<_> = world.members().sample(&mut world.dice, 15).copied().collect();
        let lead = ms(world.dice.random_range(0..30));
        world.run_for(lead)?;
        world.release_bug(&half);
        let pause = ms(world.dice.random_range(250..750));
        world.run_for(pause)?;
    }
    waits(&mut world, &caught)
}

/// Traitors give true bugs to different members, while honest hosts catch two a second.
pub fn stream(traitors: Traitors, per_s: u32, lasts: Time, seed: u64) -> Result<Worst, Broken> {
    play_stream(world(traitors, plan(seed))?, per_s, lasts)
}

/// The same with blocks spaced.
pub fn spaced_stream(
    traitors: Traitors,
    per_s: u32,
    lasts: Time,
    seed: u64,
) -> Result<Worst, Broken> {
    play_stream(world(traitors, spaced_plan(seed))?, per_s, lasts)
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
