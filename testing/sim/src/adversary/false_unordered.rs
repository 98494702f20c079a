//! Traitors answer a restarted member's recovery query with signatures that they never prove.

use cordon_ledger::{Height, Time};

use crate::adversary::padded_leaders::feed;
use crate::{Broken, NetworkConditions, Plan, Tactics, World, ms};

/// A member restarts while the others wait for its seal, and at first gets no copy of the candidate. Each of
/// f traitors names this many `fakes` in each answer. Returns how long the certificate takes once copies get through.
fn restart_among_traitors(seats: u8, fakes: u32) -> Result<Time, Broken> {
    let mut world = World::new(Plan::new(seats, 0));
    world.start_all()?;
    world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
    let members = world.members();
    let (traitors, correct) = members.split_at(members.len() / 3);
    let (&restarted, others) = correct.split_first().expect("2f+1");
    traitors.iter().for_each(|&traitor| world.corrupt(traitor));
    world.set_tactics(Tactics { false_unordered: fakes, ..Tactics::default() });
    world.lose_vouchers();
    world.crash(restarted);
    traitors
        .iter()
        .chain(others)
        .for_each(|&member| _ = feed(&mut world, member, Time::ZERO, 1, 8));
    world.run_for(ms(200))?;

    let lossy = NetworkConditions { loses_candidate: Some(1), ..NetworkConditions::default() };
    world.set_network_conditions(lossy);
    world.start(restarted)?;
    world.run_for(ms(3000))?;
    let is_confirmed = |world: &World| {
        let has_it = |host: &cordon_host::Host| {
            host.context().sequence().number > 0 || host.chain().height() > Height(0)
        };
        others.iter().filter_map(|&it| world.host(it)).any(has_it)
    };
    assert!(!is_confirmed(&world) && !world.is_whole_member(restarted), "the set-up");

    world.set_network_conditions(NetworkConditions::default());
    let began = world.now();
    world.expect("confirmed", ms(10_000), is_confirmed)?;
    let took = world.now() - began;
    world.expect("it is whole", ms(10_000), |world| world.is_whole_member(restarted))?;
    Ok(took)
}

#[test]
fn false_lists_do_not_keep_a_restarted_member_from_sealing() -> Result<(), Broken> {
    // The longer list nearly fills a message. Hosts drop one that is too long, which would test nothing.
    for (seats, fakes) in [(4, 1), (4, 15_000), (31, 15_000)] {
        let took = restart_among_traitors(seats, fakes)?;
        assert!(took < ms(1000), "{took:?} with {seats} seats and {fakes} fakes");
    }
    Ok(())
}
