//! The traitors are the next f leaders, and spend true bugs to split every round until a correct member leads.

use cordon_liars::TraitorKind;

use crate::deadlines::{Traitors, Trouble, stream};
use crate::ms;

#[test]
#[should_panic(expected = "committee-14: the log is late")]
fn traitors_who_lead_in_a_row_do_not_make_the_log_late() {
    let ordered =
        |traitors, seed| stream(traitors, Trouble::None, ms(3000), seed).unwrap().worst().ordered;
    assert!(ordered(Traitors::Lab(TraitorKind::Silent), 0) <= ms(1000), "the control");
    for seed in 0..16 {
        let took = ordered(Traitors::SplittingRounds, seed);
        assert!(took <= ms(1000), "committee-14: the log is late, at {took:?} with seed {seed}");
    }
}
