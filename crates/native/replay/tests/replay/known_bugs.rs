//! Open bugs. Each test passes only while its bug shows.

use cordon_native::Verdict;

use crate::common::*;

#[test]
#[should_panic(expected = "replay-1: a fault behind a long wait is called clean")]
fn a_raw_request_that_faults_after_a_long_wait_is_not_clean() {
    let server = Running::shaped("epoll");
    assert!(server.trips("wait 300\nboom"));
    let verdict = server.request("wait 30000\nboom");
    assert!(verdict != Verdict::Clean, "replay-1: a fault behind a long wait is called clean");
}
