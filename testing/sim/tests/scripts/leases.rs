//! A host that calls itself ready enforces all that was confirmed 5 s ago, even if no host lies.

use cordon_host::NotReady;
use cordon_sim::{DiskFault, Loss};

use crate::*;

fn not_ready(world: &World, host: HostId) -> Option<NotReady> {
    world.host(host).expect("it runs").not_ready_because()
}

/// Watches the hosts from 5 s after bug 1 was `confirmed`.
fn none_is_ready_without_it(world: &mut World, confirmed: Time) -> Verdict {
    world.run_for((confirmed + ms(5000)).saturating_sub(world.now()))?;
    for _ in 0..100 {
        for host in world.hosts() {
            assert!(world.enforces(host, 1) || not_ready(world, host).is_some(), "h{host}");
        }
        world.run_for(ms(100))?;
    }
    Ok(())
}

#[test]
fn members_that_restart_behind_a_slow_link_do_not_stretch_a_lease() -> Verdict {
    let mut world = fleet(Plan { replace_after: 100 * PATIENCE, ..Plan::new(4, 0) })?;
    let (members, ordinary) = (world.members(), world.ordinary());
    let site = [members[0], members[1], ordinary[0]];
    let rest = [&members[2..], &ordinary[1..]].concat();
    world.slow_down(&rest, &site, ms(5000));
    for &member in &site[..2] {
        world.crash(member);
        world.start(member)?;
        world.run_for(PATIENCE)?;
        assert!(world.is_ready(member));
    }
    world.heal();
    world.isolate(&site[1..]);
    world.detect(ordinary[1], 1);
    world.expect("confirmed", PATIENCE, |world| world.confirmed_at(1).is_some())?;
    let confirmed = world.now();
    none_is_ready_without_it(&mut world, confirmed)
}

#[test]
fn members_vouch_for_nobody_while_one_that_is_cut_off_may_have_their_certificate() -> Verdict {
    for seed in 0..5 {
        let mut world = fleet(Plan::new(4, seed))?;
        world.run_for(ms(2000 + 100 * seed))?;
        let (members, ordinary) = (world.members(), world.ordinary());
        world.lose_vouchers();
        world.set_disk(members[1], DiskFault::Full, ms(4));
        world.slow_down(&members[2..], &members[..1], ms(600));
        world.detect(ordinary[0], 1);
        world.run_for(ms(500))?;
        world.isolate(&[members[0], ordinary[0]]);
        let has_certificate =
            |it: &World| it.host(members[0]).unwrap().context().sequence().number > 0;
        world.expect("confirmed", ms(2000), has_certificate)?;
        let confirmed = world.now();
        world.run_for(ms(3000))?;
        world.lose_disk(ordinary[1], Loss::Empty, false);
        world.start(ordinary[1])?;
        none_is_ready_without_it(&mut world, confirmed)?;
        assert_eq!(
            not_ready(&world, ordinary[2]),
            Some(NotReady::NoQuorum),
            "harmless requests pass"
        );
        world.heal();
        let is_back =
            |world: &World, host| world.enforces(host, 1) && not_ready(world, host).is_none();
        world.expect("all are back", ms(5000), |world| {
            ordinary.iter().all(|&it| is_back(world, it))
        })?;
    }
    Ok(())
}
