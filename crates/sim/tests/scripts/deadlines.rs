//! In virtual time, so that a slow machine cannot fail them.

use cordon_sim::pressure::{TRAITORS, bugs_at_once, stream};
use rayon::prelude::*;

use super::*;

#[test]
fn twenty_bugs_at_once_are_confirmed_in_a_second_under_ten_bad_leaders() -> Verdict {
    TRAITORS.into_par_iter().try_for_each(|traitors| {
        let worst = bugs_at_once(traitors, 20, 1)?;
        assert!(worst.confirmed <= ms(1000), "{traitors:?}: {worst:?}");
        Ok(())
    })
}

#[test]
fn two_bugs_a_second_from_ten_bad_leaders_delay_no_catch_past_a_second() -> Verdict {
    TRAITORS.into_par_iter().try_for_each(|traitors| {
        let worst = stream(traitors, 2, ms(10_000), 1)?;
        assert!(worst.confirmed <= ms(1000), "{traitors:?}: {worst:?}");
        Ok(())
    })
}
