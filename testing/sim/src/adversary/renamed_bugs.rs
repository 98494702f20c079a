//! A bug is confirmed while its build is being retired for one that renames it, fixes it or is slow to replay it.

use cordon_ledger::{BuildId, Height, Time};

use super::padded_leaders::feed_input;
use crate::sandbox::{self, FIRST_FAKE, FIRST_RENAMED, SLOW_ON_LATER_BUILDS};
use crate::{Broken, NetworkConditions, Plan, Tactics, Verdict, World, ms};

/// A fleet whose first f members are silent traitors. The others have voted to retire the first of two builds,
/// and are kept from finishing that height.
fn retiring(seats: u8, seed: u64, is_locked: bool) -> Result<World, Broken> {
    let mut world = World::new(Plan::new(seats, seed));
    world.start_all()?;
    world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
    let module = sandbox::module(BuildId(1));
    world.command(sandbox::addition(module));
    world.expect("added", ms(5000), |world| world.all_have(Height(1)))?;
    world.run_for(ms(500))?;
    world.members()[..world.plan.f()].iter().for_each(|&traitor| world.corrupt(traitor));
    world.set_tactics(Tactics { silence: 1.0, ..Tactics::default() });
    if is_locked {
        let conditions = NetworkConditions { loses_precommits: true, ..Default::default() };
        world.set_network_conditions(conditions);
    } else {
        world.stop_ordering();
    }
    world.command(sandbox::retirement(BuildId(0)));
    world.run_for(ms(300))?;
    Ok(world)
}

#[test]
fn a_bug_that_the_new_build_renames_or_fixes_is_confirmed_during_the_retirement() -> Verdict {
    for (seed, renamed) in (0..12).zip([7, 7, FIRST_FAKE].into_iter().cycle()) {
        let mut world = retiring(7, seed, seed % 2 == 0)?;
        let (input, member) = (sandbox::input(FIRST_RENAMED, renamed), world.members()[6]);
        feed_input(&mut world, member, Time::ZERO, FIRST_RENAMED, input.to_vec());
        world.expect("enforced", ms(1000), |world| world.all_enforce(FIRST_RENAMED))?;

        world.set_network_conditions(NetworkConditions::default());
        world.expect("ordered", ms(3000), |world| {
            assert!(world.all_enforce(FIRST_RENAMED), "seed {seed}");
            !world.has_commands() && world.is_certified(FIRST_RENAMED)
        })?;
    }
    Ok(())
}

/// The correct members' inputs for one bug trip nothing, 7 and `other` on the new build. The first member
/// requires that bug. The others begin with another.
#[test]
fn members_whose_inputs_trip_different_bugs_on_the_new_build_still_confirm() -> Verdict {
    // The first value is the control.
    for (other, seed) in [7, 8].into_iter().flat_map(|other| (0..8).map(move |seed| (other, seed)))
    {
        let mut world = retiring(4, seed, true)?;
        for (&member, renamed) in world.members()[1..].iter().zip([FIRST_FAKE, 7, other]) {
            let mut feed = |bug, renamed| {
                feed_input(
                    &mut world,
                    member,
                    Time::ZERO,
                    bug,
                    sandbox::input(bug, renamed).to_vec(),
                )
            };
            feed(FIRST_RENAMED, renamed);
            if renamed != FIRST_FAKE {
                feed(FIRST_RENAMED + 1, FIRST_FAKE);
            }
        }
        world.run_for(ms(50 * seed))?;
        world.detect(world.ordinary()[0], 1);
        let what = format!("enforced, where the inputs trip 7 and {other}, with seed {seed}");
        world.expect(&what, ms(1000), |world| world.all_enforce(1))?;
    }
    Ok(())
}

#[test]
fn bugs_that_are_slow_on_the_new_build_do_not_delay_another_signature() -> Verdict {
    let mut world = retiring(7, 0, true)?;
    for bug in 100..120 {
        let input = sandbox::input(bug, SLOW_ON_LATER_BUILDS);
        for &member in &world.members()[2..] {
            feed_input(&mut world, member, Time::ZERO, bug, input.to_vec());
        }
        world.run_for(ms(5))?;
    }
    world.detect(world.ordinary()[3], 1);
    world.expect("committee-22: confirmed", ms(1000), |world| world.confirmed_at(1).is_some())
}
