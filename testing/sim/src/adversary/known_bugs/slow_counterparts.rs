//! While an activation is being decided, traitors give the members true bugs that run for long on the staged build.

use cordon_ledger::Time;

use crate::adversary::padded_leaders::feed_input;
use crate::adversary::renamed_bugs::activating;
use crate::sandbox::{self, SLOW_ON_LATER_BUILDS};
use crate::{Broken, ms};

/// How long a genuine attack takes to be confirmed, behind twenty bugs whose inputs have this variant.
fn outbreak(variant: u32) -> Result<Time, Broken> {
    let mut world = activating(7, 0, true)?;
    for bug in 100..120 {
        for &member in &world.members()[2..] {
            feed_input(&mut world, member, Time::ZERO, bug, sandbox::input(bug, variant).to_vec());
        }
        world.run_for(ms(5))?;
    }
    let began = world.now();
    world.detect(world.ordinary()[3], 1);
    world.expect("confirmed", ms(30_000), |world| world.confirmed_at(1).is_some())?;
    Ok(world.now() - began)
}

#[test]
#[should_panic(expected = "committee-22: another signature waits")]
fn bugs_that_are_slow_on_the_staged_build_do_not_delay_another_signature() {
    assert!(outbreak(0).unwrap() < ms(1000), "the control");
    let took = outbreak(SLOW_ON_LATER_BUILDS).unwrap();
    assert!(took < ms(1000), "committee-22: another signature waits for {took:?}");
}
