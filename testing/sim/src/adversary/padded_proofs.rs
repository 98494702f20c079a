//! Traitors spend true bugs to fill a member's memory, by a way that the limits on submitters do not cover.

use cordon_host::committee::Limits;
use cordon_ledger::{Height, Time};

use crate::adversary::padded_leaders::feed;
use crate::{Broken, Plan, World, ms};

const INPUT_BYTES: usize = 100_000;
const LIMIT: usize = 4 * INPUT_BYTES;

/// How many bytes of inputs a member holds after a traitor has proved this many bugs to it.
fn held(bugs: u32) -> Result<usize, Broken> {
    let limits = (Default::default(), Limits { bytes: LIMIT, ..Limits::default() });
    let mut world = World::new(Plan { limits, ..Plan::new(4, 0) });
    world.start_all()?;
    world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
    let members = world.members();
    world.corrupt(members[0]);
    world.stop_ordering();
    for bug in 0..bugs {
        feed(&mut world, members[1], Time::ZERO, 1000 + bug, INPUT_BYTES);
        world.run_for(ms(10))?;
    }
    world.run_for(ms(100))?;
    Ok(world.host(members[1]).unwrap().status().input_bytes)
}

#[test]
fn proofs_take_bounded_room_in_the_pool() {
    assert_eq!(held(2).unwrap(), 2 * INPUT_BYTES, "the control");
    for bugs in [40, 400] {
        assert!(held(bugs).unwrap() <= 4 * LIMIT, "committee-3: the pool has no bound");
    }
}
