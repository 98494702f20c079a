//! Finds the parameters by which a caller promises that bytes can be read: `(data, length)` or
//! `(data, end)`, and the fields of a reader's struct that do the same. C has nothing but their
//! names to go by. A wrong guess can only misname a bug.

use std::collections::{BTreeMap, HashMap};

use super::syntax::{Function, Op, Operand, Origin};
use super::text::{bare, split};

type Types = BTreeMap<String, String>;

pub const LENGTHS: [&str; 4] = ["i8", "i16", "i32", "i64"];

/// A field that says where the bytes end.
pub struct Bound<'a> {
    /// The same wherever this field is used.
    pub name: String,
    /// The struct's type.
    pub record: &'a str,
    pub field: usize,
    /// For a length, the field that it counts from.
    pub start: Option<usize>,
}

/// The bounds that a function loads, by their addresses.
pub fn bounds<'a>(function: &'a Function, types: &Types) -> HashMap<&'a str, Bound<'a>> {
    let found = function.body.iter().filter_map(|instruction| {
        let Op::Offset { ty, indices, .. } = &instruction.op else { return None };
        let index: usize = indices.strip_prefix(", i32 0, i32 ")?.parse().ok()?;
        let (address, all) = (instruction.result.as_ref()?, fields(ty, types));
        let value = address.trim_end_matches(|letter: char| letter.is_ascii_digit()).to_string();
        if !is_bound(&Operand { ty: all.get(index)?.to_string(), value }) {
            return None;
        }
        let pointers: Vec<_> = (0..all.len()).filter(|field| all[*field] == "ptr").collect();
        let start = match (&pointers[..], pointers.partition_point(|field| *field < index)) {
            _ if all[index] == "ptr" => None,
            ([only], _) | ([only, ..], 1) => Some(*only),
            _ => return None,
        };
        let name = format!("{}.{index}", bare(ty).split(':').next()?);
        Some((address.as_str(), Bound { name, record: ty, field: index, start }))
    });
    found.filter(|_| function.origin == Origin::Service).collect()
}

fn fields<'a>(ty: &str, types: &'a Types) -> Vec<&'a str> {
    let body = types.get(ty).map_or("", |body| body.trim_matches(['<', '>']));
    split(body.strip_prefix('{').and_then(|body| body.strip_suffix('}')).unwrap_or(""), b',')
}

/// A function such as `remaining(reader)` only consults a bound. It is its caller that reads.
pub fn only_consults(function: &Function, types: &Types) -> bool {
    let reads = |op: &Op| match op {
        Op::Access { ty, .. } => ty == "i8",
        Op::Call(call) => !call.callee.starts_with("@llvm.lifetime"),
        _ => false,
    };
    function.returns != "void"
        && !function.body.iter().any(|instruction| reads(&instruction.op))
        && !bounds(function, types).is_empty()
}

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
        ty if LENGTHS.contains(&ty) => {
            ["n", "l"].contains(&name.as_str())
                || ends_in("len length size sz count bytes left remaining avail")
        }
        _ => false,
    }
}
