//! An exploit of 4 MiB that cannot be trimmed: 31 members in 12 datacenters, ten of them dead, and
//! 1 Gbit/s out of each host. `journal/bugs/large-exploit-is-late.md` states these bounds.

use cordon_ledger::{Height, Time};
use cordon_sim::{Broken, Plan, SandboxConditions, Verdict, World, ms};

/// Returns the time until every host enforces the signature.
fn outbreak(detectors: usize, replay_takes: Time) -> Result<Time, Broken> {
    Ok(outbreak_on_links(125_000_000, detectors, replay_takes)?.0)
}

/// Also returns how many copies of the input the hosts have tried to send by then.
fn outbreak_on_links(
    rate: u32,
    detectors: usize,
    replay_takes: Time,
) -> Result<(Time, usize), Broken> {
    let mut world = World::new(Plan { datacenters: 12, others: 11, ..Plan::new(31, 0) });
    for host in world.hosts() {
        world.set_link(host, Some(rate));
        world.set_sandbox(host, SandboxConditions { replay_takes, ..Default::default() });
    }
    world.start_all()?;
    world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
    world.members().into_iter().step_by(3).take(10).for_each(|host| world.crash(host));
    let began = world.now();
    for host in world.ordinary().into_iter().step_by(3).take(detectors) {
        world.detect_padded(host, 1, (4 << 20) - 8);
    }
    world.expect("enforced", ms(30_000), |world| world.all_enforce(1))?;
    Ok((world.now() - began, world.bytes_sent() >> 22))
}

#[test]
fn with_eleven_detectors_it_takes_a_second_and_a_replay_at_most() -> Verdict {
    for replay in [ms(2), ms(500)] {
        let took = outbreak(11, replay)?;
        assert!(took <= ms(1000) + replay, "outside-20: {took:?} with replays of {replay:?}");
    }
    Ok(())
}

#[test]
fn with_one_detector_it_takes_twice_that_at_most() -> Verdict {
    for replay in [ms(2), ms(500)] {
        let took = outbreak(1, replay)?;
        assert!(took <= 2 * (ms(1000) + replay), "outside-20: {took:?} with replays of {replay:?}");
    }
    Ok(())
}

#[test]
fn eleven_detectors_cause_few_copies_even_if_links_or_replays_are_slow() -> Verdict {
    for (rate, replay) in [(125_000_000, ms(2)), (125_000_000, ms(500)), (25_000_000, ms(2))] {
        let (_, copies) = outbreak_on_links(rate, 11, replay)?;
        assert!(copies <= 2 * 21, "outside-20: {copies} at {rate} B/s with replays of {replay:?}");
    }
    Ok(())
}
