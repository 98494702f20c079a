//! Every host of a fleet starts at once.

use cordon_ledger::*;

use crate::known_bugs::world::*;

fn time_until_all_are_ready(world: &mut World) -> Time {
    let took = world
        .wait(ms(20_000), |it| it.hosts.values().all(|host| host.not_ready_because().is_none()));
    println!("the last host of {} was ready after {took:?}", world.hosts.len());
    took
}

#[test]
fn a_whole_fleet_is_ready_within_half_of_the_deadline() {
    let mut world = World::switch_on(&genesis(10_000, HOUR), |_| true);
    assert!(time_until_all_are_ready(&mut world) <= ms(2500));
}

#[test]
fn so_is_one_whose_ordinary_hosts_have_all_lost_their_logs() {
    let mut world = World::start(&genesis(1200, HOUR), |_| true);
    for bug in 1..=10 {
        world.detect(world.ordinary()[0], input(bug, 1, 100));
        world.run(ms(700));
    }
    world.ordinary().into_iter().for_each(|host| world.start_host(host));
    assert!(time_until_all_are_ready(&mut world) <= ms(2500));
    assert!(world.hosts.keys().all(|&host| world.enforces(host, 10)));
}

/// Every member of a fleet of 2,000 loses its disk, and a bug is detected a second later. Returns the time to confirm it.
fn outbreak_after_the_committee_is_wiped(dead_hosts: usize) -> Time {
    let chain = genesis(2000, HOUR);
    let mut world = World::start(&chain, |_| true);
    let ordinary = world.ordinary();
    world.detect(ordinary[0], input(1, 1, 100));
    world.run(ms(2000));
    ordinary.iter().rev().take(dead_hosts).for_each(|host| drop(world.hosts.remove(host)));
    chain.committee().hosts().for_each(|member| world.wipe_host(member));
    world.run(ms(1000));
    world.detect(ordinary[0], input(2, 1, 100));
    let took = world.wait_until_confirmed(2, ms(10_000));
    println!("with {dead_hosts} dead, the bug was confirmed after {took:?}");
    assert!(chain.committee().hosts().all(|member| world.enforces(member, 1)));
    took
}

#[test]
fn an_outbreak_is_in_time_a_second_after_the_committee_is_wiped() {
    assert!(outbreak_after_the_committee_is_wiped(0) <= ms(1000));
}

/// A host that is silent may have the only copy of a block, so the members give it 3 s.
#[test]
fn dead_hosts_hold_up_a_wiped_committee_for_a_bounded_time() {
    assert!((ms(2000)..=ms(3000)).contains(&outbreak_after_the_committee_is_wiped(100)));
}
