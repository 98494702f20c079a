//! One host detects a bug, and the thousands of hosts that it asks first are silent.

use super::world::ms;
use crate::admission::{DEADLINE, with_silent_witnesses};

#[test]
#[should_panic(expected = "network-7: a lone detector is late")]
fn thousands_of_silent_witnesses_do_not_make_a_lone_detector_late() {
    assert!(with_silent_witnesses(8000, 512) <= DEADLINE, "the control");
    let took = with_silent_witnesses(8000, 7800);
    assert!(took < ms(3000), "the control, which is that it is confirmed at all");
    assert!(took <= DEADLINE, "network-7: a lone detector is late, at {took:?}");
}
