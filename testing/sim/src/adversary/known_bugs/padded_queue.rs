//! Inputs of more than 4 KiB are sealed no faster than they can be sent, so a genuine one waits behind the traitors'.

use crate::adversary::padded_few::outbreak;
use crate::ms;

#[test]
#[should_panic(expected = "committee-5: a long exploit waits")]
fn padded_bugs_do_not_delay_a_long_exploit() {
    assert!(outbreak(5, 64 << 10, 8 << 10).unwrap() < ms(1000), "the control");
    let took = outbreak(150, 64 << 10, 8 << 10).unwrap();
    assert!(took < ms(1000), "committee-5: a long exploit waits for {took:?}");
}
