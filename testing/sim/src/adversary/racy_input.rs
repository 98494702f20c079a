//! Traitors keep an input staged that only some members can reproduce, so that those seem to need no other.

use cordon_host::{Input, Message, intake};
use cordon_ledger::{Candidate, Digest, Height, Report, Statement, Time};
use rayon::prelude::*;

use crate::adversary::padded_leaders::show_candidate;
use crate::seals::{KeyName, key};
use crate::{Broken, Plan, Tactics, World, ms, sandbox};

/// A fleet with two silent traitors.
pub(super) fn fleet() -> Result<World, Broken> {
    let mut world = World::new(Plan { is_native: true, others: 20, ..Plan::new(7, 0) });
    world.start_all()?;
    world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
    world.members()[..2].iter().for_each(|&traitor| world.corrupt(traitor));
    world.set_tactics(Tactics { silence: 1.0, ..Tactics::default() });
    Ok(world)
}

/// One host detects bug 1. Its aggregators do not hear it, and may say that others are submitting the bug. Calls
/// `is_done` every 20 ms, and returns how long that took to be true, up to 30 s.
pub(super) fn lone_detection(
    world: &mut World,
    aggregators_lie: bool,
    mut is_done: impl FnMut(&mut World) -> bool,
) -> Result<Time, Broken> {
    let (ordinary, began) = (world.ordinary(), world.now());
    world.cut(&ordinary[..1], &ordinary);
    world.detect(ordinary[0], 1);
    for &from in ordinary[1..].iter().filter(|_| aggregators_lie) {
        let message = Message::Intake(intake::Message::Adopted(sandbox::signature(1)));
        world.post(world.home(ordinary[0]), ms(1), Input::Message { from, message });
    }
    while !is_done(world) && world.now() < began + ms(30_000) {
        if world.now() == began + ms(100) {
            world.heal();
        }
        world.run_for(ms(20))?;
    }
    Ok(world.now() - began)
}

/// How long a sound input for the same bug takes to be confirmed, if it is detected `after` the traitors began.
pub(super) fn outbreak(staged: usize, after: Time, aggregators_lie: bool) -> Result<Time, Broken> {
    let mut world = fleet()?;
    let (members, racy, detected) = (world.members(), sandbox::input(1, 0), world.now() + after);
    for &member in &members[2 + staged..] {
        let home = world.home(member);
        world.machines[home].programs.unseen_inputs.insert(racy.clone());
    }
    let stage = |world: &mut World| {
        members[2..].iter().for_each(|&it| show_candidate(world, it, Time::ZERO, 1, racy.to_vec()))
    };
    while world.now() < detected {
        stage(&mut world);
        world.run_for(ms(20))?;
    }
    lone_detection(&mut world, aggregators_lie, |world| {
        stage(world);
        world.confirmed_at(1).is_some()
    })
}

#[test]
fn an_input_that_gets_no_voucher_does_not_keep_out_another_for_the_same_bug() {
    let cases = (0..5).flat_map(|staged| [0, 200, 2000, 10_000].map(|after| (staged, ms(after))));
    Vec::from_iter(cases).into_par_iter().for_each(|(staged, after)| {
        for (aggregators_lie, limit) in [(false, ms(1000)), (true, ms(3000))] {
            let took = outbreak(staged, after, aggregators_lie).unwrap();
            assert!(took < limit, "{staged} members staged it {after:?} before: {took:?}");
        }
    });
}

#[test]
fn an_input_that_no_witness_reproduces_gives_way_to_a_later_one_of_the_same_host() -> crate::Verdict
{
    let mut world = fleet()?;
    let (host, [racy, sound]) = (world.ordinary()[0], [0, 1].map(|it| sandbox::input(1, it)));
    world.machines.iter_mut().for_each(|it| _ = it.programs.unseen_inputs.insert(racy.clone()));
    world.hand_in(host, 1, |_| racy.clone());
    world.run_for(ms(10_000))?;
    assert_eq!(world.confirmed_at(1), None);
    world.hand_in(host, 1, |_| sound.clone());
    world.expect("confirmed", ms(1000), |world| world.confirmed_at(1).is_some())
}

/// The others hear its seal, fetch the input from it, and replay that without a fault.
#[test]
fn the_one_member_on_which_an_input_faults_keeps_its_seat() -> crate::Verdict {
    let mut world = World::new(Plan { is_native: true, ..Plan::new(4, 0) });
    world.start_all()?;
    world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
    let (members, liars) = (world.members(), world.ordinary());
    let (signature, input) = (sandbox::signature(1), sandbox::input(1, 0));
    for home in Vec::from_iter(members[1..].iter().map(|&it| world.home(it))) {
        world.machines[home].programs.clean_inputs.insert(input.clone());
    }
    let statement = Statement::Report { signature, input: Digest::of_bytes(&input) };
    let seal = |host| key(KeyName::Identity(host, 0)).seal(world.chain().fleet().id(), &statement);
    let reports = liars[..2].iter().map(|&host| Report { host, seal: seal(host) }).collect();
    let message =
        Message::Intake(intake::Message::Candidate(Candidate { signature, input, reports }));
    world.post(world.home(members[0]), Time::ZERO, Input::Message { from: liars[0], message });
    world.run_for(ms(30_000))?;
    assert!(members.iter().all(|&it| world.host(it).unwrap().status().counts.replays > 0));
    assert_eq!(world.members(), members);
    Ok(())
}
