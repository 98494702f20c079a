//! Members that start while nearly every ordinary host is down.

use cordon_host::Host;
use cordon_ledger::*;

use crate::known_bugs::world::*;

const DEADLINE: Time = ms(5000);

/// The members and the first `up` ordinary hosts of a fleet of 400.
fn is_up(chain: &Chain, host: HostId, up: usize) -> bool {
    let ordinary = chain.fleet().hosts().filter(|&host| !chain.committee().has(host));
    chain.committee().has(host) || ordinary.take(up).any(|it| it == host)
}

/// How long `count` members that restart together take to be ready, once only `up` ordinary hosts are left.
fn restart(count: usize, up: usize) -> Time {
    let chain = genesis(400, HOUR);
    let mut world = World::start(&chain, |host| is_up(&chain, host, 11));
    world.hosts.retain(|&host, _| is_up(&chain, host, up));
    chain.committee().hosts().take(count).for_each(|member| world.start_host(member));
    world.wait(2 * DEADLINE, |world| world.hosts.values().all(Host::is_ready))
}

#[test]
fn members_restart_in_time_however_many_ordinary_hosts_are_down() {
    assert!(restart(1, 8) <= DEADLINE, "the control");
    for (count, up) in [(1, 1), (1, 0), (20, 0)] {
        assert!(restart(count, up) <= DEADLINE, "network-31: {count} members, {up} others");
    }
}

/// A committee that restarts cannot tell that it was not rolled back, so it must find ordinary hosts. That takes
/// a second, and 0.75 ms for each host that may have to be asked.
#[test]
fn a_whole_committee_finds_the_only_eight_ordinary_hosts_in_a_bounded_time() {
    let chain = genesis(8000, HOUR);
    let mut world = World::switch_on(&chain, |host| is_up(&chain, host, 8));
    let is_ready =
        |it: &World| chain.committee().hosts().all(|member| it.hosts[&member].is_ready());
    let took = world.wait(ms(20_000), is_ready);
    println!("the last host found them after {took:?}");
    assert!(took <= ms(1000 + 8000 * 3 / 4), "{took:?}");
}

/// An open bug: see `testing/known-bugs/README.md`.
mod known_bugs {
    use super::*;

    #[test]
    #[should_panic(expected = "network-31: the committee stays paused")]
    fn a_whole_committee_restarts_however_many_ordinary_hosts_are_down() {
        assert!(restart(31, 8) <= DEADLINE, "the control");
        assert!(restart(31, 7) <= DEADLINE, "network-31: the committee stays paused");
    }
}
