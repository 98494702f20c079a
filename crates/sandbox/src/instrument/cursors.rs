//! Finds a parser's cursors, and the buffers that a routine is given. As in `promises.rs`, there is
//! little but names to go by.

use std::collections::{HashMap, HashSet};

use super::promises::{LENGTHS, is_bound};
use super::syntax::{Call, Function, Instruction, Op, Operand, Origin};
use super::text::bare;

/// A buffer among a function's parameters.
pub struct Given<'a> {
    pub pointer: &'a str,
    /// Its length, capacity or end. Without one it is taken for a string.
    pub bound: Option<&'a Operand>,
    /// Unknown if it is only passed on.
    pub element: Option<&'a str>,
}

pub fn given(function: &Function) -> Vec<Given<'_>> {
    let values = function.values();
    let elements = function.body.iter().filter_map(|instruction| {
        let (Op::Offset { ty, base: pointer, .. } | Op::Access { ty, address: pointer, .. }) =
            &instruction.op
        else {
            return None;
        };
        Some((loaded_from(pointer, &values)?.strip_suffix(".addr")?, ty.as_str()))
    });
    let elements: HashMap<_, _> = elements.collect();
    let all = function.parameters.iter().enumerate().filter_map(|(index, pointer)| {
        let bound = function.parameters.get(index + 1).filter(|next| is_size(next));
        let element = elements.get(&*pointer.value).copied();
        let is_buffer = pointer.ty == "ptr" && !is_bound(pointer);
        let given = Given { pointer: &pointer.value, bound, element };
        (is_buffer && (bound.is_some() || element.is_none_or(|ty| ty == "i8"))).then_some(given)
    });
    all.filter(|_| function.origin == Origin::Service).collect()
}

fn is_size(parameter: &Operand) -> bool {
    let name = parameter.value.to_lowercase();
    let any = |words: &str| words.split(' ').any(|word| name.contains(word));
    match parameter.ty.as_str() {
        "ptr" => any("end limit"),
        ty => LENGTHS.contains(&ty) && (is_bound(parameter) || any("max cap room len size sz")),
    }
}

/// The structs in which this function finds a buffer's capacity.
pub fn sized_records(function: &Function) -> impl Iterator<Item = &str> {
    function.body.iter().filter_map(|Instruction { result, op, .. }| {
        let (Op::Offset { ty, .. }, name) = (op, result.as_ref()?.to_lowercase()) else {
            return None;
        };
        let sized =
            "cap max limit end room size avail left remain".split(' ').any(|it| name.contains(it));
        (sized && ty.starts_with('%')).then(|| bare(ty).split(':').next())?
    })
}

/// Whether an integer's name says that it is a position.
pub fn is_position(name: &str) -> bool {
    let name = name
        .trim_start_matches(['%', '@', '"'])
        .split([':', '.'])
        .next()
        .unwrap_or_default()
        .to_lowercase();
    let name = name.trim_end_matches(|letter: char| letter.is_ascii_digit());
    let ends_in = |words: &str| words.split(' ').any(|word| name.ends_with(word));
    name == "at" || ends_in("pos position off offset cursor cur idx index")
}

fn loaded_from<'a>(value: &str, values: &HashMap<&str, &'a Instruction>) -> Option<&'a str> {
    let Op::Access { address, .. } = &values.get(value)?.op else { return None };
    Some(address)
}

/// For each instruction, by its index, the cursors that it lets other functions see. For a call's
/// argument, `parameter` says whether it is to be a position, if it counts at all.
pub fn moves(
    function: &Function,
    parameter: impl Fn(&Call, usize) -> Option<bool>,
) -> Vec<Vec<Operand>> {
    let values = function.values();
    let is_step = |value: &str| {
        values
            .get(value)
            .is_some_and(|step| matches!(&step.op, Op::Offset { ty, .. } if ty == "i8"))
    };
    let stepped = function.body.iter().filter_map(|instruction| match &instruction.op {
        Op::Access { address, stored: Some(value), .. } if is_step(value) => Some(&**address),
        _ => None,
    });
    let is_local = |address: &str| {
        values.get(address).is_some_and(|variable| matches!(variable.op, Op::Alloca { .. }))
    };
    let stepped: HashSet<_> = stepped.filter(|address| is_local(address)).collect();
    // Whether a value is a cursor, given whether it goes where a position would.
    let cursor = |ty: &str, value: &str, position: bool| {
        let moved = match ty {
            "ptr" => {
                is_step(value) || loaded_from(value, &values).is_some_and(|it| stepped.contains(it))
            }
            _ => position && LENGTHS.contains(&ty),
        };
        let operand = || Operand { ty: ty.to_string(), value: value.to_string() };
        (moved && value.starts_with('%') && function.origin == Origin::Service).then(operand)
    };
    let takes_position = function.parameters.iter().any(|it| is_position(&it.value));
    let moves = function.body.iter().map(|Instruction { op, text, .. }| match op {
        Op::Access { ty, address, stored: Some(value), .. } if !is_local(address) => {
            let name = loaded_from(address, &values).unwrap_or(address);
            cursor(ty, value, is_position(name)).into_iter().collect()
        }
        Op::Return if let [_, ty, value] = text.split(' ').collect::<Vec<_>>()[..] => {
            cursor(ty, value, takes_position).into_iter().collect()
        }
        Op::Call(call) => (call.arguments.iter().enumerate())
            .filter_map(|(index, it)| cursor(&it.ty, &it.value, parameter(call, index)?))
            .collect(),
        _ => Vec::new(),
    });
    moves.collect()
}
