//! The traitors are the next f leaders, and spend true bugs to split every round until a correct member leads.
//! Each shows every member some prevote until its own turn, so they cannot be found all at once.

use cordon_liars::TraitorKind;

use crate::deadlines::{Traitors, Trouble, stream};
use crate::ms;

#[test]
#[should_panic(expected = "committee-14: the log is late")]
fn traitors_who_hide_one_at_a_time_do_not_make_the_log_late() {
    let ordered =
        |traitors, seed| stream(traitors, Trouble::None, ms(3000), seed).unwrap().worst().ordered;
    assert!(ordered(Traitors::Lab(TraitorKind::Silent), 0) <= ms(1000), "the control");
    for seed in 0..64 {
        let took = ordered(Traitors::SplittingUnseen, seed);
        assert!(took <= ms(1000), "committee-14: the log is late, at {took:?} with seed {seed}");
    }
}

/// A censor becomes the steward, and leaves an entry out of two blocks. In a stream, a gap follows each.
#[test]
#[should_panic(expected = "committee-14: the log is late")]
fn a_censoring_steward_does_not_make_the_log_late() {
    let censors = Traitors::Lab(TraitorKind::Censor);
    let ordered =
        |seed| stream(censors, Trouble::Stream(100), ms(2000), seed).unwrap().worst().ordered;
    assert!(ordered(5001) <= ms(1000), "the control");
    let took = ordered(5002);
    assert!(took <= ms(1000), "committee-14: the log is late, at {took:?}");
}
