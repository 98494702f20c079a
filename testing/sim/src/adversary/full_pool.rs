//! Liars submit true bugs faster than the log can order them, so that every member's pool stays full.

use cordon_host::committee::Limits;
use cordon_ledger::{BATCH_ENTRIES_MAX, Height};
use rayon::prelude::*;

use crate::adversary::FIRST_OWN_BUG;
use crate::{Broken, Plan, Verdict, World, ms};

const ENTRIES: usize = 2 * BATCH_ENTRIES_MAX;
/// It sorts after all the liars' bugs.
const GENUINE: u32 = FIRST_OWN_BUG + 100_000;

/// A fleet with two traitors, in which every vote is lost.
fn stopped_log(plan: Plan) -> Result<World, Broken> {
    let mut world = World::new(plan);
    world.start_all()?;
    world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
    world.members()[..2].iter().for_each(|&traitor| world.corrupt(traitor));
    world.stop_ordering();
    Ok(world)
}

/// Floods for this many steps of 10 ms, or until `is_done`.
fn flood(world: &mut World, steps: u32, is_done: impl Fn(&World) -> bool) -> Verdict {
    for _ in 0..steps {
        if is_done(world) {
            break;
        }
        (0..20).for_each(|_| _ = world.release_bug(&world.members()));
        world.run_for(ms(10))?;
    }
    Ok(())
}

/// The log stands still until the bug is enforced, so that it cannot win a free place by luck.
#[test]
fn a_full_pool_has_room_for_a_host_with_nothing_in_it_and_orders_that_in_its_turn() -> Verdict {
    (0..4).into_par_iter().try_for_each(|seed| {
        let limits = (Default::default(), Limits { entries: ENTRIES, ..Limits::default() });
        let mut world = stopped_log(Plan { limits, ..Plan::new(7, seed) })?;
        flood(&mut world, 150, |_| false)?;
        let pending = |world: &World| world.host(world.members()[2]).unwrap().status().pending;
        assert!((ENTRIES..=ENTRIES * 3 / 2).contains(&pending(&world)), "{}", pending(&world));

        world.detect(*world.ordinary().last().unwrap(), GENUINE);
        flood(&mut world, 100, |world| world.all_enforce(GENUINE))?;
        assert!(world.all_enforce(GENUINE), "committee-8: seed {seed} is late");

        let turn = pending(&world).div_ceil(BATCH_ENTRIES_MAX);
        world.set_network_conditions(Default::default());
        flood(&mut world, 500, |world| world.is_certified(GENUINE))?;
        assert!(world.is_certified(GENUINE) && world.log().len() <= turn + 1, "seed {seed}");
        Ok(())
    })
}

/// No member can tell such a bug from the liars' own, so all that it can have is its turn.
#[test]
fn a_bug_that_flooding_liars_send_first_waits_only_for_those_before_it() -> Verdict {
    (0..4).into_par_iter().try_for_each(|seed| {
        let mut world = stopped_log(Plan::new(7, seed))?;
        flood(&mut world, 50, |_| false)?;
        let (bug, ahead) = (world.release_bug(&world.members()), world.adversary.released);
        flood(&mut world, 20, |_| false)?;
        world.set_network_conditions(Default::default());
        flood(&mut world, 500, |world| world.is_certified(bug))?;
        let turn = (ahead as usize).div_ceil(BATCH_ENTRIES_MAX);
        assert!(world.is_certified(bug) && world.log().len() <= turn + 1, "seed {seed}");
        Ok(())
    })
}

mod known_bugs {
    use cordon_ledger::Time;

    use super::*;

    /// The time to confirm a correct host's bug, or 20 s. The pool is far smaller than an agent's.
    fn confirmation_among(liars: usize) -> Result<Time, Broken> {
        let limits = (Default::default(), Limits { entries: 8, ..Limits::default() });
        let mut world = World::new(Plan { limits, others: 60, ..Plan::new(4, 0) });
        world.start_all()?;
        world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
        let hosts = world.ordinary();
        let outsiders = hosts.iter().filter(|&&it| !world.is_eligible(it)).take(liars);
        Vec::from_iter(outsiders).into_iter().for_each(|&liar| world.corrupt(liar));
        flood(&mut world, 100, |_| false)?;
        let began = world.now();
        world.detect(*hosts.last().unwrap(), GENUINE);
        flood(&mut world, 2000, |world| world.confirmed_at(GENUINE).is_some())?;
        Ok(world.now() - began)
    }

    #[test]
    #[should_panic(expected = "K27: the bug waits behind the liars'")]
    fn a_bug_is_confirmed_in_time_while_many_liars_fill_the_reserve_too() {
        let [few, many] = [2, 58].map(|liars| confirmation_among(liars).unwrap());
        assert!(few <= ms(1000), "the control took {few:?}");
        assert!(many <= ms(1000), "K27: the bug waits behind the liars' for {many:?}");
    }
}
