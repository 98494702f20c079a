//! Measures how much of a server's stack each call keeps, by compiling a source file as the native
//! program with AddressSanitizer is compiled. See `instrument/depth.rs`.
//!
//! The assembly says which calls are left after optimization and in which function they ended up.
//! The compiler's remarks give each function's frame, and the calls that it removed.

use std::collections::HashMap;

use crate::instrument::{CallCosts, CallPlace};

/// The frames are those that AddressSanitizer uses once its "fake stack" is full.
pub const FLAGS: &str = "--target=x86_64-linux-gnu -S -o - -O1 -gline-tables-only \
    -fsanitize=address -fsanitize-address-use-after-return=never -fno-sanitize-ignorelist \
    -Rpass=inline|tailcallelim -Rpass-analysis=prologepilog -fno-caret-diagnostics";

const RETURN_ADDRESS_BYTES: u64 = 8;

pub fn call_costs(assembly: &str, remarks: &str) -> CallCosts {
    let (mut costs, mut frames) = (CallCosts::default(), HashMap::new());
    for (place, remark) in remarks.lines().filter_map(|line| line.split_once(": remark: ")) {
        let mut numbers = place.rsplit(':').map(|number| number.parse().unwrap_or(0));
        let (column, line) = (numbers.next().unwrap_or(0), numbers.next().unwrap_or(0));
        let name = remark.split('\'').nth(1).unwrap_or_default();
        if let Some((bytes, _)) = remark.split_once(" stack bytes in function ") {
            frames.insert(name, bytes.parse::<u64>().unwrap_or(0));
        } else if remark.contains("' inlined into '") {
            costs.add(CallPlace { line, column }, Some(name), 0);
        } else if remark.contains("tail recursion into loop") {
            costs.add_loop(CallPlace { line, column });
        }
    }
    let (mut function, mut frame, mut place) = ("", 0, CallPlace::default());
    for text in assembly.lines() {
        let words: Vec<_> = text.split_whitespace().collect();
        match words[..] {
            [".loc", _, line, column, ..] => {
                let [line, column] = [line, column].map(|number| number.parse().unwrap_or(0));
                place = CallPlace { line, column };
            }
            [_, "#", name] if let Some(name) = name.strip_prefix('@') => {
                frame = frames.get(name).copied().unwrap_or(0);
                function = callee(name).unwrap_or_default();
                if frames.contains_key(name) {
                    costs.add_frame(function, frame + RETURN_ADDRESS_BYTES);
                }
            }
            [_, target, .., "TAILCALL"] => {
                costs.add(place, callee(target), 0);
                costs.add_frame(function, 0);
            }
            ["callq", target, ..] => costs.add(place, callee(target), frame + RETURN_ADDRESS_BYTES),
            _ => {}
        }
    }
    costs
}

/// Returns the source name of a call's target, or `None` if the call is through a pointer.
fn callee(target: &str) -> Option<&str> {
    target.split(['@', '.']).next().filter(|name| !name.starts_with('*'))
}
