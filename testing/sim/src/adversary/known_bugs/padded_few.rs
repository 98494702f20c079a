//! The f+1 correct members that hold the traitors' padded bugs seal no list without them, and the other f
//! have yet to fetch them.

use crate::adversary::padded_few::outbreak;
use crate::ms;

#[test]
#[should_panic(expected = "committee-5: another signature waits")]
fn large_bugs_that_few_members_hold_do_not_delay_another_signature() {
    assert!(outbreak(3, 20, 8, 0).unwrap() < ms(1000), "the control");
    let took = outbreak(3, 20, 4 << 20, 0).unwrap();
    assert!(took < ms(1000), "committee-5: another signature waits for {took:?}");
}

#[test]
#[should_panic(expected = "committee-5: another signature waits")]
fn nor_do_hundreds_of_the_largest_inputs_that_a_service_takes_by_default() {
    let took = outbreak(3, 300, 64 << 10, 0).unwrap();
    assert!(took < ms(1000), "committee-5: another signature waits for {took:?}");
}
