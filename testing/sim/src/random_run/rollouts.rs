//! Adds and retires builds that share their signatures, so that the next outbreaks race those commands.

use cordon_ledger::{BuildId, Command, Moved};
use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::network::up_to;
use crate::{SimRng, Verdict, World, ms, sandbox};

/// The outbreaks so far have used the bugs up to `bugs`. The next may be the new name of one, or be barred.
pub(super) fn roll(world: &mut World, bugs: u32, rng: &mut SimRng) -> Verdict {
    if world.has_commands() {
        return Ok(());
    }
    let next = sandbox::active_signature(world.chain(), bugs + 1);
    let (from, to) = (sandbox::signature(rng.random_range(0..=bugs)).bug, next.bug);
    let module = world.plan.module(BuildId(world.chain().services().history("toy").count() as u32));
    world.command(match rng.random_ratio(1, 8) {
        true => Command::Bar(next),
        false => {
            Command::AddBuild { module, moved: vec![Moved { from, to }], is_newest: rng.random() }
        }
    });
    world.run_until(up_to(ms(1000), rng), |world| !world.has_commands())?;
    let enrolled = Vec::from_iter(world.chain().services().enrolled("toy").map(|it| it.0));
    if enrolled.len() > 1 && rng.random() {
        world
            .command(Command::RetireBuilds(enrolled.into_iter().choose(rng).into_iter().collect()));
        // The votes are lost for a while, so that signatures are confirmed during the height.
        if rng.random() {
            world.stop_ordering();
        }
    }
    world.run_for(up_to(world.plan.round_trip, rng))
}
