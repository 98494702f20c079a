//! Inputs of more than 4 KiB are sealed no faster than they can be sent, so a genuine one waits behind those
//! of the traitors that are of about its size.

use crate::adversary::padded_few::outbreak;
use crate::ms;

#[test]
#[should_panic(expected = "committee-5: a long exploit waits")]
fn padded_bugs_do_not_delay_an_exploit_of_their_own_size() {
    assert!(outbreak(5, 20, 8, 300 << 10).unwrap() < ms(1000), "the control");
    let took = outbreak(5, 20, 1 << 20, 300 << 10).unwrap();
    assert!(took < ms(1000), "committee-5: a long exploit waits for {took:?}");
}
