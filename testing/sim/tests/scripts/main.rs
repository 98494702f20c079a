//! Scripts for the hard cases, and sweeps of random seeds. The checker sees every step of each.

mod abstentions;
mod anchors;
mod backlogs;
mod capture;
mod checkpoints;
mod confirmations;
mod contact;
mod crossings;
mod deadlines;
mod disks;
mod evidence;
mod fitness;
mod known_bugs;
mod large_fleets;
mod large_inputs;
mod leases;
mod lifts;
mod lookahead;
mod lost_data;
mod membership;
mod new_keys;
mod partitions;
mod planted;
mod rotation;
mod seeds;
mod small_fleets;
mod starved_cores;

use cordon_ledger::{BuildId, Height, HostId, Time};
use cordon_sim::{Broken, Plan, Tactics, Verdict, World, ms};

const PATIENCE: Time = Time::from_secs(30);
const EVERY_TACTIC: Tactics = Tactics {
    silence: 0.2,
    mutation: 0.3,
    echo: 0.5,
    revelation: 0.5,
    forgery: 0.2,
    rivalry: 0.0,
    late_proofs: 0,
    splits_rounds: false,
    hides_splits: false,
    false_unordered: 0,
    spends_preimages: 0.3,
};

/// A fleet whose hosts are all ready. Set `TRACE` to see what happens in it.
fn fleet(plan: Plan) -> Result<World, Broken> {
    let mut world = World::new(plan);
    if std::env::var_os("TRACE").is_some() {
        world.trace_to(Box::new(|line| println!("{line}")));
    }
    world.start_all()?;
    world.expect("every host is ready", PATIENCE, |world| world.all_have(Height(0)))?;
    Ok(world)
}

/// An ordinary host that is running.
fn detector(world: &World) -> HostId {
    world.ordinary().into_iter().find(|&host| world.is_ready(host)).expect("one is ready")
}

/// Runs one detection, which must be in the log within 1 s and on every running host within 2 s.
fn outbreak(world: &mut World, bug: u32) -> Verdict {
    let began = world.now();
    world.detect(detector(world), bug);
    world.expect("confirmed", ms(1000), |world| world.is_certified(bug))?;
    let height = world.chain().height();
    world.expect("installed", began + ms(2000) - world.now(), |world| world.all_have(height))
}

fn rotate(world: &mut World) -> Verdict {
    let epoch = world.chain().committee().epoch();
    world.command_rotation();
    world.expect("a handover", PATIENCE, |world| world.chain().committee().epoch() > epoch)
}

fn catch_up(world: &mut World, within: Time) -> Verdict {
    let height = world.chain().height();
    world.expect("every host catches up", within, |world| world.all_have(height))
}

fn waiting(world: &World, host: HostId) -> Option<cordon_host::Waiting> {
    world.host(host).and_then(|host| host.status().waiting)
}

/// Of two enrolled builds, the hosts with even ids run the newest.
fn detector_on_newest_build(world: &World) -> HostId {
    world.ordinary().into_iter().find(|host| host.0.is_multiple_of(2)).expect("one is even")
}
