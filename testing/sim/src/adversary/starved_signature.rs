//! Traitors keep more true bugs waiting than a block can hold, all of which sort before a genuine one.

use cordon_ledger::{Height, Time};

use crate::adversary::FIRST_OWN_BUG;
use crate::{Broken, Plan, Tactics, World, ms};

const LIMIT: Time = ms(2000);

/// How long a detection of `bug` takes to reach the log, or [`LIMIT`]. It must be enforced by then.
pub(super) fn ordered_behind_a_backlog(backlog: usize, bug: u32) -> Result<Time, Broken> {
    ordered_if_detected_after(ms(1000), backlog, bug)
}

/// The same, if the bug is detected this long after the backlog began.
pub(super) fn ordered_if_detected_after(
    after: Time,
    backlog: usize,
    bug: u32,
) -> Result<Time, Broken> {
    let mut world = World::new(Plan::new(7, 0));
    world.start_all()?;
    world.expect("every host is ready", ms(30_000), |world| world.all_have(Height(0)))?;
    let (members, detector) = (world.members(), *world.ordinary().last().unwrap());
    members[..2].iter().for_each(|&traitor| world.corrupt(traitor));
    world.set_tactics(Tactics { splits_rounds: true, ..Tactics::default() });
    let began = world.now() + after;
    while !world.is_certified(bug) && world.now() < began + LIMIT {
        if world.host(members[2]).unwrap().status().pending < backlog {
            (0..20).for_each(|_| _ = world.release_bug(&members));
        }
        world.run_for(ms(10))?;
        if world.now() == began {
            world.detect(detector, bug);
        }
    }
    assert!(world.is_certified(bug) || world.all_enforce(bug), "it is enforced meanwhile");
    Ok(world.now() - began)
}

#[test]
fn a_backlog_of_lower_signatures_does_not_keep_a_higher_one_out_of_the_log() {
    let lowest = ordered_behind_a_backlog(600, 1).unwrap();
    assert!(lowest <= ms(1000), "the control, whose signature sorts first: {lowest:?}");
    let took = ordered_behind_a_backlog(600, FIRST_OWN_BUG + 100_000).unwrap();
    assert!(took <= ms(1000), "committee-8: a high signature waits for {took:?}");
}

#[test]
fn a_long_backlog_does_not_make_the_log_late() {
    let bug = FIRST_OWN_BUG + 100_000;
    let took = |after, backlog| ordered_if_detected_after(ms(after), backlog, bug).unwrap();
    assert!(took(1000, 600) <= ms(1000), "the control, with a shorter backlog");
    // The wait depends on how full the pool is at that moment, and the bug must be in time at any.
    for after in [1000, 1500, 2000] {
        let took = took(after, 3000);
        assert!(took <= ms(1000), "committee-8: the log is late, at {took:?}");
    }
}

#[test]
fn a_full_pool_does_not_make_the_log_late() {
    let took = ordered_if_detected_after(ms(6000), 6000, FIRST_OWN_BUG + 100_000).unwrap();
    assert!(took <= ms(1000), "committee-8: the log is late, at {took:?}");
}
