//! Hosts that lose a revocation which they have obeyed, and then meet only a peer that never had it.

use cordon_ledger::{Command, LogIndex};
use cordon_sim::{DiskFault, Loss};

use super::*;

/// A fleet that has just revoked its one signature. Returns a host whose syncs take up to `sync_takes`, and
/// a member that was cut off before the revocation.
fn revoked(seed: u64, sync_takes: Time) -> Result<(World, HostId, HostId), Broken> {
    let mut world = fleet(Plan::new(7, seed))?;
    outbreak(&mut world, 1)?;
    world.run_for(ms(10_000))?;
    let (host, stale) = (world.members()[0], world.members()[1]);
    world.isolate(&[stale]);
    world.set_disk(host, DiskFault::None, sync_takes);
    world.command(Command::Revoke(LogIndex(1)));
    world.expect("the revocation", PATIENCE, |world| height(world, host) == Height(2))?;
    Ok((world, host, stale))
}

fn height(world: &World, host: HostId) -> Height {
    world.host(host).unwrap().chain().height()
}

#[test]
fn a_host_allows_nothing_on_a_revocation_that_a_power_cut_can_undo() -> Verdict {
    let (mut world, host, _) = revoked(0, ms(300))?;
    world.cut_power(host);
    world.start(host)?;
    assert_eq!(height(&world, host), Height(1), "the control");
    Ok(())
}

/// With the shorter wait, a power cut comes after the block's sync and before the note's.
#[test]
fn a_revocation_outlasts_a_power_cut_and_then_the_loss_of_the_data() -> Verdict {
    for (seed, wait) in (0..4).flat_map(|seed| [(seed, 295), (seed, 400)]) {
        let (mut world, host, stale) = revoked(seed, ms(300))?;
        world.run_for(ms(wait))?;
        world.cut_power(host);
        world.start(host)?;
        world.expect("it is ready", PATIENCE, |world| world.is_ready(host))?;
        world.run_for(ms(400))?;
        world.lose_disk(host, Loss::Empty, false);
        world.heal();
        world.isolate(&[host, stale]);
        world.run_for(ms(200))?;
        world.start(host)?;
        world.expect("the old log", PATIENCE, |world| height(world, host) == Height(1))?;
        world.heal();
        catch_up(&mut world, ms(5000))?;
    }
    Ok(())
}
