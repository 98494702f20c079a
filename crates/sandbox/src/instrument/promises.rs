//! Finds the parameters by which a caller promises that bytes can be read: `(data, length)` or
//! `(data, end)`. C has nothing but their names to go by. A wrong guess can only misname a bug.

use super::syntax::{Function, Operand, Origin};
use super::text::bare;

/// Each pointer, with the parameter that says how far it goes. A function that is also given some
/// other bound is expected to check for itself, and is promised nothing.
pub fn of(function: &Function) -> Vec<[&Operand; 2]> {
    let parameters = &function.parameters;
    let pairs = parameters.array_windows().map(|[pointer, bound]| [pointer, bound]);
    let pairs: Vec<_> = pairs
        .filter(|[pointer, bound]| pointer.ty == "ptr" && !is_bound(pointer) && is_bound(bound))
        .collect();
    let bounds = parameters.iter().filter(|parameter| is_bound(parameter)).count();
    if function.origin == Origin::Service && bounds == pairs.len() { pairs } else { Vec::new() }
}

fn is_bound(parameter: &Operand) -> bool {
    if parameter.value.is_empty() {
        return false;
    }
    let name = bare(&parameter.value).to_lowercase();
    let ends_in = |words: &str| words.split(' ').any(|word| name.ends_with(word));
    let is_capacity = ["max", "cap", "out", "dst", "dest"].iter().any(|word| name.contains(word));
    match parameter.ty.as_str() {
        _ if is_capacity => false,
        "ptr" => ends_in("end limit"),
        "i8" | "i16" | "i32" | "i64" => {
            ["n", "l"].contains(&name.as_str())
                || ends_in("len length size sz count bytes left remaining avail")
        }
        _ => false,
    }
}
