//! Two aggregators say that they have adopted a bug whose input is slow to replay, and do nothing.

use super::world::ms;
use crate::admission::{DEADLINE, with_faulty_aggregators};

#[test]
#[should_panic(expected = "network-10: lying aggregators made a costly outbreak late")]
fn two_lying_aggregators_do_not_make_a_costly_outbreak_late() {
    assert!(with_faulty_aggregators(false, 11, 250) <= DEADLINE, "the control, with silent ones");
    let took = with_faulty_aggregators(true, 11, 250);
    assert!(took <= ms(2000), "the control");
    assert!(
        took <= DEADLINE,
        "network-10: lying aggregators made a costly outbreak late: {took:?}"
    );
}
