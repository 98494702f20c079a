//! Liars keep so many true bugs waiting that the log takes over a second to order those ahead of a new one.

use crate::adversary::FIRST_OWN_BUG;
use crate::adversary::starved_signature::ordered_behind_a_backlog;
use crate::ms;

#[test]
#[should_panic(expected = "committee-8: the log is late")]
fn a_long_backlog_does_not_make_the_log_late() {
    let took = |backlog| ordered_behind_a_backlog(backlog, FIRST_OWN_BUG + 100_000).unwrap();
    assert!(took(600) <= ms(1000), "the control, with a shorter backlog");
    let took = took(3000);
    assert!(took <= ms(1000), "committee-8: the log is late, at {took:?}");
}
