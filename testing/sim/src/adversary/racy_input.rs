//! Traitors keep an input staged that only some members can reproduce, so that those seem to need no other.

use cordon_ledger::{Height, Time};
use rayon::prelude::*;

use crate::adversary::padded_leaders::show_candidate;
use crate::{Broken, Plan, Tactics, World, ms, sandbox};

/// How long a lone detector's sound input for the same bug takes to be confirmed, up to 30 s. It is detected `after`
/// the traitors began, and its aggregators do not hear it.
fn outbreak(staged: usize, after: Time) -> Result<Time, Broken> {
    let mut world = World::new(Plan { is_native: true, others: 20, ..Plan::new(7, 0) });
    world.start_all()?;
    world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
    let (members, ordinary) = (world.members(), world.ordinary());
    members[..2].iter().for_each(|&traitor| world.corrupt(traitor));
    world.set_tactics(Tactics { silence: 1.0, ..Tactics::default() });
    for &member in &members[2 + staged..] {
        let home = world.home(member);
        world.machines[home].programs.unseen_inputs.insert(sandbox::input(1, 0));
    }
    let detected = world.now() + after;
    while world.confirmed_at(1).is_none() && world.now() < detected + ms(30_000) {
        for &member in &members[2..] {
            show_candidate(&mut world, member, Time::ZERO, 1, sandbox::input(1, 0).to_vec());
        }
        if world.now() == detected {
            world.cut(&ordinary[..1], &ordinary);
            world.detect(ordinary[0], 1);
        } else if world.now() == detected + ms(100) {
            world.heal();
        }
        world.run_for(ms(20))?;
    }
    Ok(world.now() - detected)
}

#[test]
fn an_input_that_gets_no_voucher_does_not_keep_out_another_for_the_same_bug() {
    let cases = (0..5).flat_map(|staged| [0, 200, 2000, 10_000].map(|after| (staged, ms(after))));
    Vec::from_iter(cases).into_par_iter().for_each(|(staged, after)| {
        let took = outbreak(staged, after).unwrap();
        eprintln!("{staged} {after:?} {took:?}");
        assert!(took < ms(1000), "{staged} members staged it {after:?} before: {took:?}");
    });
}
