//! A host calls itself ready only while it has word from the committee, which costs the committee little.

use cordon_host::NotReady;
use cordon_sim::NetworkConditions;

use super::*;

fn large_fleet(seed: u64) -> Result<World, Broken> {
    fleet(Plan { others: 40, datacenters: 4, replace_after: PATIENCE * 100, ..Plan::new(13, seed) })
}

/// Whether each of these hosts gives this reason for not being ready.
fn all_say(world: &World, hosts: &[HostId], because: Option<NotReady>) -> bool {
    hosts.iter().all(|&host| world.host(host).unwrap().not_ready_because() == because)
}

/// Runs for 20 s, during which none of these hosts may give this reason, or a worse one.
fn none_says(world: &mut World, hosts: &[HostId], reasons: &[NotReady]) -> Verdict {
    for _ in 0..200 {
        world.run_for(ms(100))?;
        for &host in hosts {
            let because = world.host(host).unwrap().not_ready_because();
            assert!(because.is_none_or(|it| !reasons.contains(&it)), "h{host} says {because:?}");
        }
    }
    Ok(())
}

#[test]
fn hosts_that_are_cut_off_together_are_isolated_even_with_f_members_among_them() -> Verdict {
    for members in [0, 1, 4] {
        let mut world = large_fleet(members as u64)?;
        let island = [&world.members()[..members], &world.ordinary()[..12]].concat();
        let rest = Vec::from_iter(world.hosts().into_iter().filter(|it| !island.contains(it)));
        world.isolate(&island);
        world.detect(*world.ordinary().last().unwrap(), 1);
        world.expect("isolated", ms(5100), |it| all_say(it, &island, Some(NotReady::Isolated)))?;
        none_says(&mut world, &rest, &[NotReady::Isolated, NotReady::NoQuorum])?;

        world.heal();
        let is_wrong = |world: &World, &host: &HostId| {
            all_say(world, &[host], None) && !world.enforces(host, 1)
        };
        world.expect("ready again", ms(3000), |world| {
            assert!(!island.iter().any(|host| is_wrong(world, host)), "it is ready too early");
            all_say(world, &island, None)
        })?;
    }
    Ok(())
}

#[test]
fn most_of_the_fleet_is_isolated_if_it_is_cut_off_from_the_committee() -> Verdict {
    let mut world = large_fleet(5)?;
    let ordinary = world.ordinary();
    let (near, far) = ordinary.split_at(6);
    world.isolate(far);
    world.detect(near[0], 1);
    world.expect("isolated", ms(5100), |it| all_say(it, far, Some(NotReady::Isolated)))
}

#[test]
fn a_committee_that_has_lost_its_quorum_isolates_no_host() -> Verdict {
    let mut world = large_fleet(1)?;
    let (members, ordinary) = (world.members(), world.ordinary());
    members[..8].iter().for_each(|&host| world.crash(host));
    let running = [&members[8..], &ordinary].concat();
    none_says(&mut world, &running, &[NotReady::Isolated])?;
    assert!(all_say(&world, &running, Some(NotReady::NoQuorum)));
    world.start_all()?;
    world.expect("ready again", ms(2000), |world| all_say(world, &running, None))
}

#[test]
fn a_committee_that_is_wholly_down_isolates_every_host_until_it_is_back() -> Verdict {
    let mut world = large_fleet(2)?;
    let (members, ordinary) = (world.members(), world.ordinary());
    members.iter().chain(&ordinary[..5]).for_each(|&host| world.crash(host));
    world.run_for(ms(20_000))?;
    assert!(all_say(&world, &ordinary[5..], Some(NotReady::Isolated)));
    world.start_all()?;
    world.expect("ready again", ms(5000), |world| all_say(world, &ordinary, None))
}

#[test]
fn a_rolling_restart_of_the_committee_leaves_every_ordinary_host_ready() -> Verdict {
    let mut world = large_fleet(3)?;
    let ordinary = world.ordinary();
    for members in world.members().chunks(4) {
        members.iter().for_each(|&host| world.crash(host));
        none_says(&mut world, &ordinary, &[NotReady::Isolated, NotReady::NoQuorum])?;
        world.start_all()?;
        catch_up(&mut world, PATIENCE)?;
    }
    Ok(())
}

/// A fleet whose members have precommitted a handover, and cannot hear each other's precommits.
fn locked_on_a_handover() -> Result<World, Broken> {
    let mut world = fleet(Plan { eligible: 60, replace_after: PATIENCE * 100, ..Plan::new(7, 1) })?;
    world.command_rotation();
    world.expect("a draw", ms(2000), |world| world.all_have(Height(1)))?;
    world.set_network_conditions(NetworkConditions {
        loses_precommits: true,
        ..NetworkConditions::default()
    });
    world.run_for(ms(300))?;
    Ok(world)
}

/// No host lies. The members on the island help to certify a handover, and never hear of it.
#[test]
fn members_that_may_have_handed_over_keep_no_host_ready() -> Verdict {
    let mut world = locked_on_a_handover()?;
    let is_nominee = |host: &HostId| world.chain().is_nominee(*host);
    let members = world.members().into_iter().filter(|it| !is_nominee(it)).take(3);
    let ordinary = world.ordinary().into_iter().filter(|it| !is_nominee(it)).take(5);
    let island = Vec::from_iter(members.chain(ordinary));
    assert_eq!(island.len(), 8);
    let rest = Vec::from_iter(world.hosts().into_iter().filter(|it| !island.contains(it)));
    world.cut(&rest, &island);
    world.set_network_conditions(NetworkConditions::default());
    world.expect("a handover", ms(3000), |world| world.chain().committee().epoch().0 == 1)?;
    world.isolate(&island);
    world.run_for(ms(1000))?;

    let detector = world.ordinary().into_iter().find(|it| rest.contains(it)).unwrap();
    world.detect(detector, 1);
    world.expect("enforced", ms(5000), |world| world.enforces(detector, 1))?;
    assert!(!island.iter().any(|&host| world.enforces(host, 1)));
    world.expect("isolated", ms(5000), |it| all_say(it, &island, Some(NotReady::Isolated)))
}

#[test]
fn a_committee_that_is_stuck_on_a_handover_isolates_every_host_until_it_is_over() -> Verdict {
    let mut world = locked_on_a_handover()?;
    let hosts = world.hosts();
    world.run_for(ms(20_000))?;
    assert!(all_say(&world, &hosts, Some(NotReady::Isolated)));
    world.set_network_conditions(NetworkConditions::default());
    world.expect("ready again", PATIENCE, |world| all_say(world, &hosts, None))
}
