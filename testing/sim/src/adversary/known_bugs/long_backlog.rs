//! Liars keep so many true bugs waiting that the log takes over a second to order those ahead of a new one.

use crate::adversary::FIRST_OWN_BUG;
use crate::adversary::starved_signature::ordered_if_detected_after;
use crate::ms;

#[test]
#[should_panic(expected = "committee-8: the log is late")]
fn a_full_pool_does_not_make_the_log_late() {
    let bug = FIRST_OWN_BUG + 100_000;
    let took = |after, backlog| ordered_if_detected_after(ms(after), backlog, bug).unwrap();
    assert!(took(1000, 600) <= ms(1000), "the control, with a shorter backlog");
    let took = took(6000, 6000);
    assert!(took <= ms(1000), "committee-8: the log is late, at {took:?}");
}
