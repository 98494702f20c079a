//! Fewer cores make a burst of outbreaks take longer, but hardly add to its work.

use cordon_sim::Work;
use rayon::prelude::*;

use super::*;

const BUGS: u32 = 30;

/// A burst of `testing/scenarios/thirty-bugs.toml` among 450 hosts, a tenth of which are down. 27 bugs have one
/// detector, three have 56, and a quarter have inputs of 30 KB. As in the lab, 64 more hosts meet each bug two
/// seconds later, and report it if they have no signature. Returns the time until every log has all, and the work.
fn burst(cores: usize) -> Result<(Time, Work), Broken> {
    let plan = Plan::new(31, 0);
    let mut world = fleet(Plan { others: 450 - plan.eligible, datacenters: 12, ..plan })?;
    world.run_for(ms(1000))?;
    world.ordinary().into_iter().step_by(10).for_each(|host| world.crash(host));
    world.share_cores(cores);
    let hosts = Vec::from_iter(world.ordinary().into_iter().filter(|&it| world.is_ready(it)));
    let mut detections = Vec::new();
    for bug in 1..=BUGS {
        let (first, detectors) = if bug <= 27 { (55 * bug, 1) } else { (500 * (bug - 28), 56) };
        let times = (0..detectors).map(|nth| first + 1000 * nth / detectors);
        detections.extend(times.chain([first + 2000; 64]).zip(0..).map(|(at, nth)| (at, bug, nth)));
    }
    detections.sort_unstable();
    let began = world.now();
    for (at, bug, nth) in detections {
        world.run_for(began + ms(at.into()) - world.now())?;
        let host = hosts[(101 * bug as usize + 157 * nth) % hosts.len()];
        world.detect_padded(host, bug, if bug % 4 == 0 { 30_000 } else { 500 });
    }
    world
        .expect("all are ordered", 4 * PATIENCE, |it| (1..=BUGS).all(|bug| it.is_certified(bug)))?;
    catch_up(&mut world, 4 * PATIENCE)?;
    let took = world.now() - began;
    world.run_for(ms(1000))?;
    Ok((took, world.take_work()))
}

/// The 32 cores confirm each bug before its 64 later detectors come, and so have fewer submitters.
#[test]
fn a_burst_on_one_core_costs_under_two_and_a_half_times_as_much_as_on_32() -> Verdict {
    let (ample, starved) = rayon::join(|| burst(32), || burst(1));
    let ((ample_took, ample), (_, starved)) = (ample?, starved?);
    assert!(ample_took <= ms(4000), "the control: {ample_took:?}");
    assert!(starved.time * 2 <= ample.time * 5, "{ample:?}, {starved:?}");
    Ok(())
}

/// Twenty hosts detect a bug each, while the hosts that `sleep` get no core for `delay`. Returns the work.
fn after_delay(sleeps: fn(&World, HostId) -> bool, delay: Time) -> Result<Work, Broken> {
    let mut world = fleet(Plan { others: 200, datacenters: 4, ..Plan::new(7, 0) })?;
    world.share_cores(32);
    let detectors = Vec::from_iter(world.ordinary().into_iter().step_by(10).take(20));
    for host in world.hosts() {
        if sleeps(&world, host) && !detectors.contains(&host) {
            world.pause(host, delay);
        }
    }
    (1..).zip(detectors).for_each(|(bug, host)| world.detect(host, bug));
    world.run_for(delay)?;
    world.expect("all are ordered", ms(2000), |it| (1..=20).all(|bug| it.is_certified(bug)))?;
    Ok(world.take_work())
}

#[test]
fn eight_times_the_delay_does_not_double_intakes_work() -> Verdict {
    let members = |world: &World, host| world.chain().committee().has(host);
    let witnesses = |world: &World, host| !world.chain().committee().has(host);
    [members, witnesses].into_par_iter().try_for_each(|sleeps| {
        let (short, long) = (after_delay(sleeps, ms(3000))?, after_delay(sleeps, ms(24_000))?);
        for kind in ["Claim", "Ask", "Check", "Candidate"] {
            let sent = |work: &Work| work.datagrams.get(kind).copied().unwrap_or(0);
            assert!(sent(&long) <= 2 * sent(&short), "{kind}: {short:?}, {long:?}");
        }
        Ok(())
    })
}

#[test]
fn a_detector_that_was_cut_off_for_minutes_does_not_sit_out_its_pause() -> Verdict {
    (0..4).into_par_iter().try_for_each(|seed| {
        let mut world = fleet(Plan::new(7, seed))?;
        let host = detector(&world);
        world.isolate(&[host]);
        world.detect(host, 1);
        world.run_for(4 * PATIENCE)?;
        world.heal();
        world.expect("confirmed", ms(2000), |world| world.confirmed_at(1).is_some())
    })
}
