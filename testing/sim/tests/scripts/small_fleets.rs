//! Fleets with fewer than 5f+2 hosts, in which f dead members leave few running hosts to spare.

use cordon_ledger::Epoch;
use cordon_sim::NetworkConditions;
use rayon::prelude::*;

use super::*;

/// The sizes of the committee and of the fleet.
const SIZES: [(u8, u32); 3] = [(4, 6), (7, 11), (31, 48)];

fn with_f_members_down(seats: u8, hosts: u32, seed: u64) -> Result<World, Broken> {
    let mut world = fleet(Plan { eligible: hosts, ..Plan::new(seats, seed) })?;
    world.members()[..usize::from(seats / 3)].iter().for_each(|&member| world.crash(member));
    Ok(world)
}

fn confirms(world: &mut World, bug: u32) -> Verdict {
    world.detect(detector(world), bug);
    world.expect("it is in the log", ms(2000), |world| world.is_certified(bug))
}

/// Whether every running host has recent word from the committee.
fn all_are_current(world: &World) -> bool {
    let mut running = world.hosts().into_iter().filter_map(|host| world.host(host));
    running.all(|host| host.not_ready_because().is_none())
}

#[test]
fn replacing_dead_members_does_not_use_up_the_witnesses() -> Verdict {
    SIZES.into_par_iter().try_for_each(|(seats, hosts)| {
        let mut world = with_f_members_down(seats, hosts, 0)?;
        world.run_for(ms(60_000))?;
        assert_eq!(world.chain().height(), Height(0), "a hopeless try wastes the substitutes");
        confirms(&mut world, 1)
    })
}

/// The fleet has 5f+2 hosts, and the members do not know that two ordinary hosts are down too.
#[test]
fn a_substitute_does_not_take_a_seat_if_it_is_one_of_the_last_witnesses() -> Verdict {
    let mut world = with_f_members_down(7, 12, 0)?;
    world.ordinary()[..2].iter().for_each(|&host| world.crash(host));
    world.run_for(ms(60_000))?;
    confirms(&mut world, 1)
}

#[test]
fn a_rotation_does_not_use_up_the_witnesses_and_succeeds_once_the_dead_are_back() -> Verdict {
    SIZES.into_par_iter().try_for_each(|(seats, hosts)| {
        let mut world = with_f_members_down(seats, hosts, 1)?;
        world.command_rotation();
        world.run_for(ms(25_000))?;
        confirms(&mut world, 1)?;
        assert!(all_are_current(&world), "{seats} seats");
        world.start_all()?;
        catch_up(&mut world, ms(5000))?;
        rotate(&mut world)
    })
}

#[test]
fn dead_members_are_replaced_if_exactly_f_plus_one_witnesses_remain() -> Verdict {
    let mut world = with_f_members_down(7, 12, 0)?;
    let is_whole = |world: &World| world.members().into_iter().all(|it| world.is_ready(it));
    world.expect("both are replaced", ms(60_000), is_whole)?;
    confirms(&mut world, 1)
}

/// The handover seats some of the reporters, and every host that it does not seat then fails.
#[test]
fn a_new_committee_needs_no_witness_for_what_it_has_inherited() -> Verdict {
    (0..12).into_par_iter().try_for_each(|seed| {
        let mut world = fleet(Plan { eligible: 11, ..Plan::new(7, seed) })?;
        world.command_rotation();
        world.expect("a draw", ms(2000), |world| world.all_have(Height(1)))?;
        let stuck = NetworkConditions { loses_precommits: true, ..NetworkConditions::default() };
        world.set_network_conditions(stuck);
        world.run_for(ms(500))?;
        world.detect(detector(&world), 1);
        world.expect("enforced", ms(1000), |world| world.all_enforce(1))?;
        world.set_network_conditions(NetworkConditions::default());
        world.expect("a handover", PATIENCE, |it| it.chain().committee().epoch() > Epoch(0))?;
        assert!(!world.is_certified(1), "seed {seed}: the handover's block has the signature");
        let (height, others) = (world.chain().height(), world.ordinary());
        world.expect("installed", ms(1000), |world| world.all_have(height))?;
        others.iter().for_each(|&host| world.crash(host));
        world.run_for(ms(8000))?;
        assert!(all_are_current(&world) && world.is_certified(1), "seed {seed}");
        world.start_all()?;
        world.expect_evidence(PATIENCE)
    })
}
