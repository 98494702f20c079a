//! A host that cannot do a job neither takes it nor keeps it, and says so.

use cordon_host::Waiting;
use cordon_ledger::Command;
use cordon_sim::DiskFault;

use crate::*;

fn impatient(seats: u8, seed: u64) -> Plan {
    let plan = Plan::new(seats, seed);
    Plan { replace_after: ms(6000), eligible: plan.eligible + 4, ..plan }
}

/// Whether any of three ordinary hosts to which `fault` is done gets a seat in six draws.
fn takes_a_seat(fault: impl Fn(&mut World, HostId)) -> Result<bool, Broken> {
    let mut world = fleet(Plan { eligible: 16, ..Plan::new(7, 0) })?;
    let (faulty, mut has_sat) = (world.ordinary()[..3].to_vec(), false);
    faulty.iter().for_each(|&host| fault(&mut world, host));
    for _ in 0..6 {
        if !has_sat {
            rotate(&mut world)?;
            has_sat = world.members().iter().any(|it| faulty.contains(it));
        }
    }
    Ok(has_sat)
}

#[test]
fn a_host_with_no_sandbox_takes_no_seat() -> Verdict {
    assert!(takes_a_seat(|_, _| {})?, "the control");
    assert!(!takes_a_seat(|world, host| world.set_has_sandbox(host, false))?);
    Ok(())
}

#[test]
fn a_host_whose_data_is_full_takes_no_seat() -> Verdict {
    assert!(!takes_a_seat(|world, host| world.set_disk(host, DiskFault::Full, ms(4)))?);
    Ok(())
}

#[test]
fn over_f_members_with_no_sandbox_say_so_and_are_replaced() -> Verdict {
    let mut world = fleet(impatient(4, 0))?;
    let unfit = world.members()[..2].to_vec();
    unfit.iter().for_each(|&host| world.set_has_sandbox(host, false));
    world.detect(detector(&world), 1);
    world.run_for(ms(3000))?;
    assert_eq!(
        (waiting(&world, unfit[0]), world.confirmed_at(1)),
        (Some(Waiting::NoSandbox), None)
    );
    world.expect("the kept bug is ordered", PATIENCE, |world| world.is_certified(1))?;
    world.expect("both are out", PATIENCE, |world| {
        !world.members().iter().any(|it| unfit.contains(it))
    })
}

#[test]
fn one_spare_host_is_enough_to_resume_with_f_plus_one_useless_members() -> Verdict {
    for (seats, dead) in [(4, 1), (4, 0), (7, 2)] {
        let useless = usize::from(seats / 3 + 1);
        let eligible = u32::from(seats + seats / 3 + 2);
        let mut world = fleet(Plan { eligible, others: 0, ..impatient(seats, 0) })?;
        let members = world.members();
        members[dead..useless].iter().for_each(|&host| world.set_has_sandbox(host, false));
        world.run_for(ms(3000))?;
        members[..dead].iter().for_each(|&host| world.crash(host));
        world.expect("one is replaced", PATIENCE, |world| world.members() != members)?;
        let running = world.ordinary().into_iter().find(|it| !members.contains(it));
        world.detect(running.unwrap(), 1);
        world.expect("a bug is ordered", PATIENCE, |world| world.is_certified(1))?;
    }
    Ok(())
}

#[test]
fn an_input_that_finds_no_witness_is_kept_and_is_no_stall_of_the_log() -> Verdict {
    let mut world = fleet(Plan::new(4, 0))?;
    let (members, ordinary) = (world.members(), world.ordinary());
    ordinary.iter().for_each(|&host| world.set_has_sandbox(host, false));
    for &member in &members {
        world.detect(member, 1);
    }
    world.run_for(ms(10_000))?;
    for &member in &members {
        let status = world.host(member).unwrap().status();
        assert_eq!((status.submitting, status.presence.stalled), (1, false));
    }
    ordinary.iter().for_each(|&host| world.set_has_sandbox(host, true));
    world.expect("it is ordered", PATIENCE, |world| world.is_certified(1))
}

#[test]
fn a_member_keeps_its_seat_through_a_short_failure_or_a_long_partition() -> Verdict {
    let mut world = fleet(impatient(4, 0))?;
    let members = world.members();
    world.set_has_sandbox(members[0], false);
    world.run_for(ms(5000))?;
    world.set_has_sandbox(members[0], true);
    members.iter().for_each(|&member| world.isolate(&[member]));
    world.run_for(PATIENCE)?;
    world.heal();
    world.run_for(PATIENCE)?;
    assert_eq!(world.chain().height(), Height(0));
    Ok(())
}

#[test]
fn a_member_that_hears_nobody_is_replaced() -> Verdict {
    let mut world = fleet(impatient(4, 0))?;
    let deaf = world.members()[0];
    world.cut(&world.hosts(), &[deaf]);
    world.expect("it is out", ms(10_000), |world| !world.members().contains(&deaf))
}

#[test]
fn a_member_whose_sync_hangs_does_not_say_that_it_votes() -> Verdict {
    let mut world = fleet(Plan::new(4, 0))?;
    let member = world.members()[0];
    world.set_disk(member, DiskFault::None, 10_000 * PATIENCE);
    world.detect(detector(&world), 1);
    world.run_for(ms(4000))?;
    assert_eq!(waiting(&world, member), None, "the disk may only be slow");
    world.run_for(ms(2000))?;
    assert_eq!(waiting(&world, member), Some(Waiting::DiskFailing));
    Ok(())
}

#[test]
fn hosts_with_no_sandbox_delay_a_large_exploit_no_more_than_dead_ones() -> Verdict {
    for seed in 0..4 {
        let mut world = fleet(Plan { others: 28, ..Plan::new(7, seed) })?;
        let ordinary = world.ordinary();
        ordinary[4..].iter().for_each(|&host| world.set_has_sandbox(host, false));
        world.detect_padded(ordinary[0], 1, 100_000);
        world.expect("confirmed", ms(1500), |world| world.confirmed_at(1).is_some())?;
    }
    Ok(())
}

fn in_four_datacenters(seats: u8, seed: u64, allows_redraws: bool) -> Result<World, Broken> {
    let eligible = 8 * (u32::from(seats) / 3 + 1);
    fleet(Plan { datacenters: 4, eligible, allows_redraws, ..impatient(seats, seed) })
}

fn is_crowded(world: &World) -> bool {
    world.chain().crowded_datacenter(world.members().into_iter()).is_some()
}

/// Whether some datacenter has over f seats, 15 s after the last of so many outages in one term.
fn is_crowded_after(outages: u8, world: &mut World) -> Result<bool, Broken> {
    for datacenter in 0..outages {
        let mut down = world.hosts();
        down.retain(|&host| world.chain().fleet().datacenter_of(host) == Some(datacenter));
        down.iter().for_each(|&host| world.crash(host));
        world.run_for(PATIENCE)?;
        assert!(is_crowded(world), "three datacenters cannot do better");
        world.start_all()?;
        world.run_for(ms(15_000))?;
    }
    Ok(is_crowded(world))
}

const FLEETS: [(u8, u64); 6] = [(4, 0), (4, 1), (4, 2), (7, 0), (7, 1), (31, 0)];

#[test]
fn a_datacenter_that_returns_gets_its_seats_back() -> Verdict {
    for (seats, seed) in FLEETS {
        let mut world = in_four_datacenters(seats, seed, false)?;
        assert!(!is_crowded_after(1, &mut world)?, "{seats} seats, seed {seed}");
    }
    Ok(())
}

#[test]
fn a_second_datacenter_that_returns_gets_its_seats_back() -> Verdict {
    for (seats, seed) in FLEETS {
        for outages in [2, 4] {
            let mut world = in_four_datacenters(seats, seed, true)?;
            assert!(!is_crowded_after(outages, &mut world)?, "{seats} seats, seed {seed}");
        }
    }
    Ok(())
}

#[test]
fn an_older_fleet_has_no_redraw_until_operators_allow_them() -> Verdict {
    let mut world = in_four_datacenters(4, 0, false)?;
    assert!(is_crowded_after(2, &mut world)?);
    world.command(Command::AllowRedraws);
    world.expect("the seats are even", PATIENCE, |world| !is_crowded(world))
}

#[test]
fn redraws_do_not_put_the_end_of_a_term_off() -> Verdict {
    let plan = Plan { datacenters: 4, eligible: 16, allows_redraws: true, ..impatient(4, 0) };
    let mut world = fleet(Plan { rotate_every: ms(100_000), ..plan })?;
    assert_eq!(replaced(&mut world, 3, true)?, 3);
    assert!(world.chain().redraws_in_term() >= 2 && world.chain().terms() == 0);
    world.expect("the next term", ms(12_000), |world| world.chain().terms() == 1)
}

/// How many of so many members that die in turn are replaced. With `returns`, each is back before the next dies.
fn replaced(world: &mut World, deaths: usize, returns: bool) -> Result<usize, Broken> {
    for death in 0..deaths {
        let member = world.members()[3 - death % 4];
        world.crash(member);
        world.run_for(ms(if returns { 15_000 } else { 60_000 }))?;
        if world.members().contains(&member) {
            return Ok(death);
        }
        if returns {
            world.start_all()?;
            world.run_for(ms(15_000))?;
        }
    }
    Ok(deaths)
}

#[test]
fn balancing_leaves_a_term_its_replacements() -> Verdict {
    let world = |datacenters, eligible, allows_redraws, seed| {
        fleet(Plan { datacenters, eligible, allows_redraws, ..impatient(4, seed) })
    };
    assert_eq!(replaced(&mut world(1, 16, false, 0)?, 4, true)?, 4, "the control");
    assert_eq!(replaced(&mut world(4, 16, true, 0)?, 4, true)?, 4);
    for seed in 0..4 {
        let mut world = world(4, 40, true, seed)?;
        assert!(replaced(&mut world, 6, false)? < 6);
        for (_, list) in world.chain().lists_in_reach() {
            let running = list.iter().filter(|&&host| world.host(host).is_some()).count();
            assert!(
                running < 4,
                "seed {seed}: a dead member stays, though {list:?} could fill the seats"
            );
        }
    }
    Ok(())
}

#[test]
fn a_member_with_no_sandbox_is_replaced_as_often_as_a_dead_one() -> Verdict {
    let mut world = fleet(Plan { allows_redraws: true, ..impatient(4, 0) })?;
    for turn in 0..8 {
        let member = world.members()[turn % 4];
        world.set_has_sandbox(member, false);
        world.expect("core-280", ms(60_000), |world| !world.members().contains(&member))?;
        world.set_has_sandbox(member, true);
        world.run_for(ms(3000))?;
    }
    Ok(())
}

#[test]
fn members_do_not_redraw_for_hosts_whose_disks_are_full() -> Verdict {
    let mut world = in_four_datacenters(4, 0, true)?;
    let mut full = world.hosts();
    full.retain(|&host| world.chain().fleet().datacenter_of(host) == Some(0));
    full.iter().for_each(|&host| world.set_disk(host, DiskFault::Full, ms(4)));
    world.detect(*world.ordinary().last().unwrap(), 1);
    world.run_for(ms(30_000))?;
    let draws = world.chain().draws();
    world.run_for(ms(90_000))?;
    assert!(is_crowded(&world), "three datacenters cannot do better");
    assert_eq!(world.chain().draws(), draws, "core-281");
    full.iter().for_each(|&host| world.set_disk(host, DiskFault::None, ms(4)));
    world.expect("the seats are even", ms(60_000), |world| !is_crowded(world))
}
