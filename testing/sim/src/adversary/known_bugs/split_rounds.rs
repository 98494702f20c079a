//! The traitors are the next f leaders, and spend true bugs to split every round until a correct member leads.

use cordon_liars::TraitorKind;

use crate::deadlines::{Traitors, Trouble, stream};
use crate::ms;

#[test]
#[should_panic(expected = "committee-14: the log is late")]
fn traitors_who_lead_in_a_row_do_not_make_the_log_late() {
    let ordered = |traitors| stream(traitors, Trouble::None, ms(1000), 0).unwrap().worst().ordered;
    assert!(ordered(Traitors::Lab(TraitorKind::Silent)) <= ms(1000), "the control");
    let took = ordered(Traitors::SplittingRounds);
    assert!(took <= ms(1000), "committee-14: the log is late, at {took:?}");
}
