//! Open bugs that take over f faults, or an operator's command at the wrong moment.

use cordon_ledger::Command;
use cordon_sim::Loss;

use crate::*;

#[test]
#[should_panic(expected = "K23: the member is copying for ever")]
fn a_member_that_cannot_reproduce_the_last_copy_of_some_evidence_stops_copying() {
    let mut world = fleet(Plan { is_native: true, ..Plan::new(4, 0) }).unwrap();
    let members = world.members();
    outbreak(&mut world, 1).unwrap();
    world.run_for(PATIENCE).unwrap();
    for host in world.hosts().into_iter().filter(|&it| it != members[0]) {
        world.lose_disk(host, Loss::Empty, true);
    }
    members[2..].iter().for_each(|&member| world.hide_bug(member, 1));
    world.start_all().unwrap();
    let is_copying = |world: &World, host| world.host(host).unwrap().status().presence.copying;
    world.run_for(8 * PATIENCE).unwrap();
    assert!(!is_copying(&world, members[2]), "two members have it, which is f+1");
    for host in world.hosts().into_iter().filter(|&it| it != members[0]) {
        world.lose_disk(host, Loss::Empty, true);
    }
    world.hide_bug(members[1], 1);
    world.start_all().unwrap();
    world.run_for(8 * PATIENCE).unwrap();
    assert!(!is_copying(&world, members[2]), "K23: the member is copying for ever");
}

#[test]
#[should_panic(expected = "K24: the detection has left with its host")]
fn a_detection_that_is_kept_just_before_its_host_leaves_reaches_the_log() {
    let is_ordered = |leaves: bool| -> Result<bool, Broken> {
        let mut world = fleet(Plan::new(4, 0))?;
        let host = detector(&world);
        world.isolate(&[host]);
        world.detect(host, 1);
        leaves.then(|| world.command(Command::Leave(host)));
        world.run_for(ms(5000))?;
        world.heal();
        world.run_until(PATIENCE, |world| world.is_certified(1))
    };
    assert!(is_ordered(false).unwrap());
    assert!(is_ordered(true).unwrap(), "K24: the detection has left with its host");
}

#[test]
#[should_panic(expected = "K31: the committee stays")]
fn the_committee_rotates_although_each_draw_has_its_nominees_cut_off() {
    let mut world = fleet(Plan { eligible: 40, ..Plan::new(4, 0) }).unwrap();
    rotate(&mut world).unwrap();
    let members = world.members();
    world.command_rotation();
    for _ in 0..30_000 {
        let nominees = Vec::from_iter(world.chain().nominees().iter().map(|it| it.host));
        nominees.into_iter().filter(|it| !members.contains(it)).for_each(|it| world.crash(it));
        world.run_for(ms(1)).unwrap();
    }
    assert!(world.members() != members, "K31: the committee stays");
}

#[test]
#[should_panic(expected = "K36: the signature is enforced, and never reaches the log")]
fn a_confirmed_signature_reaches_the_log_after_every_copy_of_its_candidate_is_lost() {
    let mut world = fleet(Plan::new(4, 0)).unwrap();
    let host = detector(&world);
    world.stop_ordering();
    world.detect(host, 1);
    world.expect("enforced", ms(1000), |world| world.all_enforce(1)).unwrap();
    for host in world.members().into_iter().chain([host]) {
        world.lose_disk(host, Loss::Empty, true);
    }
    world.set_network_conditions(Default::default());
    world.start_all().unwrap();
    world.run_for(PATIENCE).unwrap();
    assert!(world.enforces(world.ordinary()[1], 1));
    assert!(world.is_certified(1), "K36: the signature is enforced, and never reaches the log");
}

#[test]
#[should_panic(expected = "K37: the committee has stopped for good")]
fn a_committee_with_f_traitors_outlives_the_expulsion_of_a_correct_member() {
    let confirms = |silent: usize| -> Result<bool, Broken> {
        let mut world = fleet(Plan::new(4, 0))?;
        let members = world.members();
        world.command(Command::Expel(members[0]));
        world.expect("ordered", PATIENCE, |world| world.chain().height() > Height(0))?;
        members[1..][..silent].iter().for_each(|&traitor| world.crash(traitor));
        world.detect(detector(&world), 1);
        world.run_until(4 * PATIENCE, |world| world.is_certified(1))
    };
    assert!(confirms(0).unwrap());
    assert!(confirms(1).unwrap(), "K37: the committee has stopped for good");
}

#[test]
#[should_panic(expected = "K29: confirmation waits for the nominees")]
fn confirmation_goes_on_if_over_f_nominees_die_after_accepting() {
    let confirms = |dead: usize| -> Result<bool, Broken> {
        let mut world = fleet(Plan { eligible: 40, ..Plan::new(4, 0) })?;
        let members = world.members();
        world.command_rotation();
        world.expect("the handover", PATIENCE, |world| world.members() != members)?;
        let new = world.members().into_iter().filter(|it| !members.contains(it));
        Vec::from_iter(new.take(dead)).into_iter().for_each(|host| world.crash(host));
        world.detect(members[0], 1);
        world.run_until(ms(1000), |world| world.confirmed_at(1).is_some())
    };
    assert!(confirms(1).unwrap());
    assert!(confirms(2).unwrap(), "K29: confirmation waits for the nominees");
}
