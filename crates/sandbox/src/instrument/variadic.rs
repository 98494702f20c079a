//! Tells a variadic function what kind of value each of its arguments is, so that the replay can end
//! if it reads one as another kind. See `runtime/libc/arguments.c`.
//!
//! Before each group of arguments comes a hidden one, which has four bits for each of them.

use super::syntax::{Call, Function, Op};
use crate::layout::argument::{
    INTEGER_KIND, KIND_BITS, LONG_REAL_KIND, MORE_KINDS, REAL_KIND, STRUCT_KIND,
};

/// The last four bits of a hidden argument say whether another follows the group.
const GROUP: usize = 64 / KIND_BITS as usize - 1;

/// Returns the number of a variadic function type's fixed parameters.
pub fn fixed_parameters(ty: &str) -> Option<usize> {
    Some(ty.strip_suffix("...)")?.matches(',').count())
}

/// Returns the kinds as which each variadic argument of a call in `caller` may be read.
pub fn kinds(caller: &Function, call: &Call) -> Vec<u32> {
    let Some(fixed) = fixed_parameters(&call.ty) else { return Vec::new() };
    // clang passes a struct that has a single field as that field.
    let is_whole_struct = |value: &str| {
        caller.body.iter().any(|it| {
            matches!(&it.op, Op::Access { address, .. } if address.starts_with("%coerce.dive"))
                && it.result.as_deref() == Some(value)
        })
    };
    let kinds = call.arguments.iter().enumerate().skip(fixed).map(|(index, argument)| {
        let kind = match argument.ty.as_str() {
            _ if call.structs.has(index) => return STRUCT_KIND,
            "float" | "double" => REAL_KIND,
            "fp128" => LONG_REAL_KIND,
            ty if ty.starts_with('<') => STRUCT_KIND,
            _ => INTEGER_KIND,
        };
        // A long double passes through a cast, which hides whether it came from a struct.
        let may_be_struct = kind == LONG_REAL_KIND || is_whole_struct(&argument.value);
        if may_be_struct { kind | STRUCT_KIND } else { kind }
    });
    kinds.collect()
}

/// Inserts the hidden arguments into those of a call of type `ty`. `hidden` makes one from its bits.
pub fn insert_kinds<T>(ty: &str, arguments: &mut Vec<T>, kinds: &[u32], hidden: impl Fn(i64) -> T) {
    let Some(fixed) = fixed_parameters(ty) else { return };
    for first in (0..kinds.len().max(1)).step_by(GROUP).rev() {
        let group = kinds[first..].iter().copied().take(GROUP);
        let more = (kinds.len() > first + GROUP).then_some(MORE_KINDS);
        let bits = group.chain(more).rev().fold(0, |all, kind| all << KIND_BITS | i64::from(kind));
        arguments.insert(fixed + first, hidden(bits));
    }
}
