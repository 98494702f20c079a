//! Tests the time that a replay sees.

mod common;

use std::sync::{Arc, LazyLock};
use std::time::UNIX_EPOCH;

use cordon_sandbox::Program;

/// A request is a time and a name. It is refused unless its time is within a day of the present,
/// or is 0. Each message of a session costs enough for the interpreter to be used.
const SOURCE: &str = r#"
#include <time.h>
int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    char name[8];
    long sent;
    static unsigned work = 1;
    for (int turn = 0; turn < 100000; turn++) work = work * 31 ^ work >> 7;
    if (!work) return 0;
    if (size < 8) return 0;
    memcpy(&sent, data, 8);
    if (labs(sent - time(0)) > 86400 && sent) return 0;
    for (size_t at = 8; at < size; at++) name[at < 500 ? 0 : 8] = data[at];
    return 0;
}"#;

static PROGRAM: LazyLock<Arc<Program>> =
    LazyLock::new(|| Arc::new(common::load(common::folder(SOURCE, &[]).path())));

fn attack(time: u64) -> Vec<u8> {
    [&time.to_le_bytes()[..], &[b'x'; 500]].concat()
}

fn present() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs()
}

#[test]
fn the_guard_blocks_a_variant_that_carries_the_present_time() {
    assert!(common::blocks(&PROGRAM, &attack(0), &attack(present())));
    assert!(!common::blocks(&PROGRAM, &attack(0), &attack(1_700_000_000)));

    let (mut session, attack) = (PROGRAM.session(), attack(present()));
    let outcomes: Vec<_> = attack.iter().map(|byte| session.feed(&[*byte]).unwrap()).collect();
    assert_eq!(outcomes.iter().position(|it| !it.bugs.is_empty()), Some(500));
    assert!(session.whole_replays() < 400, "the interpreter must be used");
}

#[test]
fn a_fault_that_other_hosts_would_not_find_is_unchecked_and_not_reported() {
    assert_eq!(PROGRAM.screen(&attack(0)).unwrap().reportable.len(), 1);
    let outcome = PROGRAM.screen(&attack(present())).unwrap();
    assert!(outcome.reportable.is_empty() && outcome.unreported_read(|_| false).is_some());
}

mod known_bugs {
    use super::*;

    #[test]
    #[should_panic(expected = "sandbox-4: an exploit that needs the present time")]
    fn an_exploit_that_needs_the_present_time_can_be_confirmed() {
        let bug = PROGRAM.screen(&attack(present())).unwrap().bugs[0];
        assert!(PROGRAM.proves(&attack(0), bug).unwrap());
        let is_proved = PROGRAM.proves(&attack(present()), bug).unwrap();
        assert!(is_proved, "sandbox-4: an exploit that needs the present time is not confirmed");
    }
}
