//! Tests that the arithmetic which the host does for a program is paid for in steps.

mod common;

/// Repeats one calculation a thousand times. The first byte chooses it, and the second its operand.
const SOURCE: &str = r#"
#include <math.h>
int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    volatile double x = data[1] ? 1e308 : 1.5, y = data[1] ? 3e-308 : 0.7, sink;
    for (int turn = 0; turn < 1000; turn++)
        sink = *data == 'r' ? remainder(x, y) : *data == 'm' ? fmodl(x, y) : snprintf(0, 0, "%f", x);
    return 0;
}"#;

#[test]
fn costly_operands_use_up_the_budget_and_ordinary_ones_do_not() {
    let program = common::load(common::folder(SOURCE, &[]).path());
    for letter in *b"rmp" {
        let outcomes = [0, 1].map(|costly| common::outcome(&program, &[letter, costly]));
        assert_eq!(outcomes.map(|it| it.over_budget), [false, true], "{}", letter as char);
    }
}
