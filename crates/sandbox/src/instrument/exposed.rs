//! Finds the fields that come after an array in their struct. An overflow of the array can spoil
//! them without leaving the struct, which is no fault in itself.

use std::collections::{BTreeMap, HashSet};

use super::syntax::{Function, Instruction, Op};
use super::text::split;

pub type Types = BTreeMap<String, String>;

/// The addresses in a function that lie in such a field.
pub fn addresses<'a>(function: &'a Function, types: &Types) -> HashSet<&'a str> {
    let mut exposed = HashSet::new();
    for Instruction { result, op, .. } in &function.body {
        match (result, op) {
            (Some(name), Op::Offset { base, .. })
                if exposed.contains(base.as_str()) || follows_array(op, types) =>
            {
                exposed.insert(name.as_str());
            }
            (_, Op::Access { address, .. })
                if constant_offset(address).is_some_and(|it| follows_array(&it.op, types)) =>
            {
                exposed.insert(address.as_str());
            }
            _ => {}
        }
    }
    exposed
}

/// A global's field is a constant expression. This is the same as an instruction.
pub fn constant_offset(address: &str) -> Option<Instruction> {
    let operands = address.strip_prefix("getelementptr (")?.strip_suffix(')')?;
    Instruction::parse(&format!("getelementptr {operands}"), 0)
}

fn follows_array(offset: &Op, types: &Types) -> bool {
    let Op::Offset { ty, indices, .. } = offset else { return false };
    let earlier = field_of(indices).unwrap_or(0);
    fields(ty, types).iter().take(earlier).any(|field| holds_array(field, types))
}

/// Which field of a struct the indices of a `getelementptr` pick.
pub fn field_of(indices: &str) -> Option<usize> {
    indices.strip_prefix(", i32 0, i32 ")?.parse().ok()
}

fn holds_array(ty: &str, types: &Types) -> bool {
    ty.starts_with('[') || fields(ty, types).iter().any(|field| holds_array(field, types))
}

pub fn fields<'a>(ty: &str, types: &'a Types) -> Vec<&'a str> {
    let body = types.get(ty).map_or("", |body| body.trim_matches(['<', '>']));
    split(body.strip_prefix('{').and_then(|body| body.strip_suffix('}')).unwrap_or(""), b',')
}
