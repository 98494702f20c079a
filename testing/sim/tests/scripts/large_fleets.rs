//! Small instances of `cordon-sim fleet` and `cordon-sim globe`.

use cordon_liars::TraitorKind;
use cordon_sim::deadlines::Traitors;
use cordon_sim::globe::{Conditions, Globe, Trial};
use cordon_sim::{Verdict, large_fleet};

#[test]
fn the_deadlines_hold_with_ten_traitors_however_many_hosts_are_silent() -> Verdict {
    for silent in [0, 50, 90, 99] {
        let run = large_fleet::run(500, silent, Traitors::Lab(TraitorKind::Silent), 0)?;
        assert!(run.is_in_time(), "with {silent}% silent: {run:?}");
    }
    Ok(())
}

#[test]
fn the_targets_hold_around_the_world_even_if_half_the_hosts_fall_silent() -> Verdict {
    let (hosts, sites, round_trip, signatures) = (1500, 12, 340, 300);
    let conditions = Conditions {
        hosts,
        sites,
        round_trip,
        loss: 1,
        down: 5,
        silent: 50,
        signatures,
        build: 1,
        ring: false,
        seed: 0,
    };
    let trials = [Trial::One, Trial::Burst, Trial::Region, Trial::Silence];
    let mut globe = Globe::start(conditions, &trials, Box::new(|_, _| ()))?;
    for trial in trials {
        for figure in globe.run(trial)? {
            assert!(figure.took <= figure.target, "{figure:?}");
            assert!(figure.outbreak.is_none_or(|it| it.floor < figure.took), "{figure:?}");
        }
    }
    Ok(())
}
