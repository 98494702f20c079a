//! A host that cannot do a job neither takes it nor keeps it, and says so.

use cordon_host::Waiting;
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

/// Whether some datacenter has over f seats, 15 s after the last of so many outages in one term.
fn is_crowded_after(outages: u8, seats: u8, seed: u64) -> Result<bool, Broken> {
    let eligible = 8 * (u32::from(seats) / 3 + 1);
    let mut world = fleet(Plan { datacenters: 4, eligible, ..impatient(seats, seed) })?;
    let is_crowded =
        |world: &World| world.chain().crowded_datacenter(world.members().into_iter()).is_some();
    for datacenter in 0..outages {
        let mut down = world.hosts();
        down.retain(|&host| world.chain().fleet().datacenter_of(host) == Some(datacenter));
        down.iter().for_each(|&host| world.crash(host));
        world.run_for(PATIENCE)?;
        assert!(is_crowded(&world), "three datacenters cannot do better");
        world.start_all()?;
        world.run_for(ms(15_000))?;
    }
    Ok(is_crowded(&world))
}

#[test]
fn a_datacenter_that_returns_gets_its_seats_back() -> Verdict {
    for (seats, seed) in [(4, 0), (4, 1), (4, 2), (7, 0), (7, 1), (31, 0)] {
        assert!(!is_crowded_after(1, seats, seed)?, "{seats} seats, seed {seed}");
    }
    Ok(())
}

/// Whether four members in turn are replaced in one term. Each returns before the next dies.
fn replaces_four_members(datacenters: u8) -> Result<bool, Broken> {
    let mut world = fleet(Plan { datacenters, eligible: 16, ..impatient(4, 0) })?;
    for seat in (0..4).rev() {
        let member = world.members()[seat];
        world.crash(member);
        world.run_for(ms(15_000))?;
        if world.members().contains(&member) {
            return Ok(false);
        }
        world.start_all()?;
        world.run_for(ms(15_000))?;
    }
    Ok(true)
}

mod known_bugs {
    #[test]
    #[should_panic(expected = "core-31: balancing has used up the substitutes")]
    fn balancing_leaves_a_term_its_replacements() {
        assert!(super::replaces_four_members(1).unwrap(), "the control");
        let replaces = super::replaces_four_members(4).unwrap();
        assert!(replaces, "core-31: balancing has used up the substitutes");
    }

    #[test]
    #[should_panic(expected = "core-3: the second outage of a term leaves a datacenter crowded")]
    fn a_second_datacenter_that_returns_gets_its_seats_back() {
        let is_crowded = super::is_crowded_after(2, 4, 0).unwrap();
        assert!(!is_crowded, "core-3: the second outage of a term leaves a datacenter crowded");
    }
}
