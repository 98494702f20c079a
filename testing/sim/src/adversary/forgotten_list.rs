//! A member that has lost its disk is given a new bug before it has copied a confirmed one again.

use cordon_ledger::Height;

use crate::adversary::padded_leaders::pool;
use crate::{Loss, Plan, Verdict, World, ms, sandbox};

/// Its seal on a shorter list would outlast its recovery. The seals of members that lost their disks
/// one after another could then make a certificate without the confirmed signature.
#[test]
fn a_wiped_member_seals_no_list_that_lacks_a_confirmed_signature() -> Verdict {
    let mut world = World::new(Plan::new(4, 0));
    world.start_all()?;
    world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
    world.stop_ordering();
    world.detect(world.ordinary()[0], 1);
    world.expect("enforced", ms(1000), |world| world.all_enforce(1))?;
    world.run_for(ms(1000))?;

    let wiped = world.members()[1];
    world.lose_disk(wiped, Loss::Empty, true);
    world.start(wiped)?;
    world.expect("it votes", ms(5000), |world| {
        world.enforces(wiped, 1) && world.host(wiped).is_some_and(|it| it.status().round.is_some())
    })?;
    world.isolate(&[wiped]);
    pool(&mut world, wiped, 2);
    world.run_for(ms(500))?;
    assert!(world.has_a_candidate(wiped, 2) && !world.has_a_candidate(wiped, 1), "the set-up");

    world.heal();
    world.stop_ordering();
    world.expect("the new bug is enforced", ms(2000), |world| world.all_enforce(2))?;
    for proposed in world.checker.confirmations.proposed.values() {
        assert!(proposed.list.contains(sandbox::signature(1)), "{:?}", proposed.list);
    }
    Ok(())
}
