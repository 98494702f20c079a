//! Adds the numbers on which the program's behaviour depends to a hash, the *trace*. They are the
//! operands of comparisons and of `switch`, indices, divisors, shift counts, and sums and products
//! of `int`s, whose carries can pick out one value as a comparison does.
//!
//! The guard replays a request with several values for the bytes that it reads outside an object.
//! If the traces differ, those bytes were not discarded, even if all these replays took one path.
//! See `guesses.rs`. Only the thorough copy keeps a trace.

use std::collections::BTreeSet;

use super::Rewriter;
use crate::instrument::syntax::Function;
use crate::instrument::text::split;

pub const FUNCTION: &str = "@cordon_trace";

/// Returns the values that are the result of an `and`.
pub fn masked_values(function: &Function) -> BTreeSet<&str> {
    let masks = function.body.iter().filter(|it| it.text.starts_with("and "));
    masks.filter_map(|it| it.result.as_deref()).collect()
}

impl Rewriter<'_> {
    /// Traces an integer or a pointer, unless it is a constant.
    pub(super) fn trace(&mut self, ty: &str, value: &str) {
        let cast = match ty.strip_prefix('i').map(str::parse::<u32>) {
            _ if !value.starts_with('%') => return,
            Some(Ok(..64)) => "zext",
            Some(Ok(64)) => "bitcast",
            Some(Ok(_)) => "trunc",
            _ if ty == "ptr" => "ptrtoint",
            _ => return,
        };
        let number = self.value(format!("{cast} {ty} {value} to i64"));
        self.lines.push(format!("call void {FUNCTION}(i64 {number})"));
        self.trace_lines += 2;
    }

    /// A routine that scans a word at a time tests the whole word, or some of its bits, against
    /// zero. The word includes bytes after the string's end, so only the result of such a test is traced.
    pub(super) fn trace_comparison(&mut self, result: &str, text: &str) {
        let Some((opcode @ ("icmp" | "fcmp"), rest)) = text.split_once(' ') else { return };
        let [left, right] = split(rest, b',')[..] else { return };
        let [predicate, ty, left, ..] = split(left, b' ')[..] else { return };
        let tests_bits = matches!((predicate, right), ("eq" | "ne", "0" | "null"))
            && (matches!(ty, "i64" | "ptr") || self.masked.contains(left));
        if (opcode == "fcmp" || tests_bits) && !ty.starts_with('<') {
            self.trace("i1", result);
        } else {
            self.trace(ty, left);
            self.trace(ty, right);
        }
    }

    /// Wider sums are left out because a routine that scans a word at a time makes them, and `++` and
    /// `--` because they are so many.
    pub(super) fn trace_sum(&mut self, result: &str, text: &str) {
        let carries = ["add i32 ", "sub i32 ", "mul i32 "].iter().any(|it| text.starts_with(it));
        if carries && !result.starts_with("%inc") && !result.starts_with("%dec") {
            self.trace("i32", result);
        }
    }

    pub(super) fn trace_indices(&mut self, indices: &str) {
        for (ty, index) in split(indices, b',').into_iter().filter_map(|it| it.split_once(' ')) {
            self.trace(ty, index);
        }
    }

    pub(super) fn trace_switch(&mut self, branch: &str) {
        if let Some((operand, _)) = branch.strip_prefix("switch ").and_then(|it| it.split_once(','))
        {
            self.trace_indices(operand);
        }
    }
}
