//! A traitor and one correct member are cut off with an ordinary host, and go on sealing pulses after their term.

use cordon_ledger::{Epoch, Height, HostId};

use crate::{Broken, Plan, Verdict, World, ms};

/// Returns that host, 20 s after the next committee has confirmed bug 1. The traitor votes for the handover.
/// If it `lies`, it also runs a twin on the island, which goes on beating.
fn stranded(lies: bool) -> Result<(World, HostId), Broken> {
    let mut world = World::new(Plan { eligible: 60, ..Plan::new(4, 0) });
    let (members, host) = (world.members(), *world.ordinary().last().unwrap());
    world.corrupt(members[0]);
    world.twin(members[0]);
    let twin = world.machines.len() - 1;
    let island = [twin, world.home(members[1]), world.home(host)];
    let rest = Vec::from_iter((0..twin).filter(|it| !island.contains(it)));
    world.adversary.apart.clear();
    world.start_all()?;
    world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
    world.run_for(ms(3000))?;
    for (inside, &outside) in island.into_iter().flat_map(|it| rest.iter().map(move |of| (it, of)))
    {
        world.adversary.apart.insert((inside.min(outside), inside.max(outside)));
    }
    world.adversary.apart.extend(island.map(|it| (it, twin)).into_iter().filter(|_| !lies));
    world.command_rotation();
    world
        .expect("a handover", ms(10_000), |world| world.chain().committee().epoch() >= Epoch(1))?;
    let detector = world.ordinary().into_iter().find(|it| !members.contains(it)).unwrap();
    world.detect(detector, 1);
    world.expect("enforced", ms(5000), |world| world.enforces(detector, 1))?;
    world.run_for(ms(20_000))?;
    Ok((world, host))
}

#[test]
fn a_retired_committee_keeps_no_host_ready() {
    let is_wrong = |lies| {
        let (world, host) = stranded(lies).unwrap();
        world.host(host).unwrap().not_ready_because().is_none() && !world.enforces(host, 1)
    };
    assert!(!is_wrong(false), "the control, with no traitor on the island");
    assert!(!is_wrong(true), "network-43: a ready host lacks the signature");
}

#[test]
fn such_a_host_has_the_signature_within_two_seconds_of_the_end_of_the_cut() -> Verdict {
    let (mut world, host) = stranded(true)?;
    let twin = world.machines.len() - 1;
    world.adversary.apart.retain(|pair| pair.1 == twin);
    world.expect("enforced", ms(2000), |world| world.enforces(host, 1))
}
