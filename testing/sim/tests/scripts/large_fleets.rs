//! A small instance of `cordon-sim fleet`.

use cordon_liars::TraitorKind;
use cordon_sim::deadlines::Traitors;
use cordon_sim::{Verdict, large_fleet};

#[test]
fn the_deadlines_hold_with_ten_traitors_however_many_hosts_are_silent() -> Verdict {
    for silent in [0, 50, 90, 99] {
        let run = large_fleet::run(500, silent, Traitors::Lab(TraitorKind::Silent), 0)?;
        assert!(run.is_in_time(), "with {silent}% silent: {run:?}");
    }
    Ok(())
}
