//! An overflow that stays inside its struct is no fault, but the fault that it causes is the same bug.

mod common;

use common::{blocks, bugs, lines_with};

const SOURCE: &str = include_str!("cases/spills.c");

fn request(line: u8, key_bytes: usize) -> Vec<u8> {
    [vec![line], vec![b'k'; key_bytes]].concat()
}

#[test]
fn a_spoiled_length_and_an_overrun_of_its_struct_block_each_other() {
    let program = common::load(common::folder(SOURCE, &[]).path());
    let lines = ["HEAP(", "LOCAL(", "BUG("].into_iter().flat_map(|kind| lines_with(SOURCE, kind));
    let missed = lines.filter(|line| {
        let [inside, outside] = [17, 100].map(|bytes| request(*line, bytes));
        let signatures = bugs(&program, &inside);
        let all = !signatures.is_empty() && signatures.is_superset(&bugs(&program, &outside));
        !(all && blocks(&program, &outside, &inside))
    });
    assert_eq!(missed.collect::<Vec<_>>(), [0; 0]);
}

#[test]
fn a_spill_that_leads_to_no_fault_is_clean() {
    let program = common::load(common::folder(SOURCE, &[]).path());
    let zeros = [&request(lines_with(SOURCE, "HEAP(").next().unwrap(), 12)[..], &[0; 40]].concat();
    assert!(program.explain(&zeros).unwrap().is_empty() && bugs(&program, &zeros).is_empty());
}

/// The last of them really does spill, as a benign request shows.
#[test]
fn a_write_that_is_meant_for_the_rest_of_the_struct_gets_no_signature() {
    let benign = request(lines_with(SOURCE, "IDIOM(").last().unwrap(), 4);
    let program = common::load(common::folder(SOURCE, &[&benign]).path());
    program.check_tolerance().unwrap();
    for line in lines_with(SOURCE, "IDIOM(") {
        assert_eq!(bugs(&program, &request(line, 5)).len(), 1, "line {line}");
    }
}
