//! Finds the arrays that have other fields after them, and the addresses in those: see `spills.h`.

use std::collections::HashMap;

use super::exposed::{constant_offset, field_of, fields};
use super::link::Linked;
use super::syntax::{Function, Instruction, Op};

pub struct Array<'a> {
    pub start: &'a str,
    pub ty: String,
}

pub struct Arrays<'a> {
    linked: &'a Linked,
    values: HashMap<&'a str, &'a Instruction>,
}

impl<'a> Arrays<'a> {
    pub fn new(function: &'a Function, linked: &'a Linked) -> Self {
        Arrays { linked, values: function.values() }
    }

    /// The innermost one that an address was worked out from.
    pub fn around(&self, start: &'a str) -> Option<Array<'a>> {
        let own = |ty| Array { start, ty };
        match self.values.get(start).map(|value| &value.op) {
            Some(op @ Op::Offset { base, .. }) => {
                self.picked(op).map(own).or_else(|| self.around(base))
            }
            Some(_) => None,
            None => match self.linked.globals.get(start) {
                Some(global) => self.field(&global.ty, 0).map(own),
                None => self.picked(&constant_offset(start)?.op).map(own),
            },
        }
    }

    /// Whether an address names a field of a struct, and so is meant for that field.
    pub fn names_a_field(&self, address: &str) -> bool {
        let op = self.values.get(address).map(|value| &value.op);
        matches!(op, Some(Op::Offset { ty, base, .. }) if ty.starts_with('%') || self.names_a_field(base))
    }

    fn picked(&self, offset: &Op) -> Option<String> {
        let Op::Offset { ty, indices, .. } = offset else { return None };
        self.field(ty, field_of(indices)?)
    }

    fn field(&self, record: &str, index: usize) -> Option<String> {
        let fields = fields(record, &self.linked.types);
        let ty = fields.split_last()?.1.get(index)?;
        // What follows a union's member, or an array that stands for a longer one, is padding.
        let length: u64 = ty.strip_prefix('[')?.split(' ').next()?.parse().ok()?;
        (length > 1 && record.starts_with("%\"struct.")).then(|| ty.to_string())
    }
}
