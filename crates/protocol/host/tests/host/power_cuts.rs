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
