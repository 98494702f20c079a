//! Open bugs. Each test passes only while its bug shows.

use cordon_native::Verdict;

use crate::common::*;

#[test]
#[should_panic(expected = "replay-2: a fault behind many silent waits is called clean")]
fn a_raw_request_that_faults_after_many_silent_waits_is_not_clean() {
    let server = Running::shaped("epoll");
    assert!(server.trips(&("sleep 3\n".repeat(12) + "boom")));
    let verdict = server.request(&("sleep 3\n".repeat(30) + "boom"));
    assert!(
        verdict != Verdict::Clean,
        "replay-2: a fault behind many silent waits is called clean"
    );
}
