//! Tests a bug that is reached only if the bytes of an earlier fault can be read back.

mod common;

const SOURCE: &str = include_str!("cases/read_back.c");
/// The index that overflows `second`.
const BUG: u8 = 4;

#[test]
fn no_way_of_reading_a_fault_back_lets_the_next_bug_through() {
    let program = common::load(common::folder(SOURCE, &[]).path());
    let signatures = Vec::from_iter(common::bugs(&program, &[0, BUG]));
    let is_stopped = |request: [u8; 2]| common::is_stopped(&program, &signatures, &request);
    assert!(!is_stopped([0, 0]));
    let cases = common::lines_with(SOURCE, "CASE(");
    assert_eq!(Vec::from_iter(cases.filter(|line| !is_stopped([*line, BUG]))), [0; 0]);
}
