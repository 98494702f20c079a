//! Notices a program that stores a pointer and then tests its top bytes, which on a server are zeros.
//! See `cordon_watch_store` in `runtime/checks/addresses.h`.

use std::collections::BTreeSet;

use super::{REDIRECTED, Rewriter};
use crate::instrument::syntax::{Function, Op, Origin};
use crate::instrument::text::{names, split};

/// The start of the names of the runtime's functions for this.
pub const FUNCTIONS: &str = "@cordon_watch_";

/// Returns the values that a function compares with a constant or switches on, perhaps after a cast,
/// a mask or a shift, or after keeping them in a variable.
pub fn tested_values(function: &Function) -> BTreeSet<&str> {
    let first_name = |text| names(text).map(|(_, name)| name).next();
    let is_constant = |it: &&str| it.parse::<i64>().is_ok();
    let is_test = |text: &&str| {
        text.starts_with("switch ")
            || (text.starts_with("icmp ") && split(text, b',').last().is_some_and(is_constant))
    };
    let texts = function.body.iter().map(|it| it.text.as_str());
    let mut tested: BTreeSet<_> = texts.filter(is_test).filter_map(first_name).collect();
    let variables = function.body.iter().filter(|it| matches!(it.op, Op::Alloca { .. }));
    let variables: BTreeSet<_> = variables.filter_map(|it| it.result.as_deref()).collect();
    let mut count = None;
    while count.replace(tested.len()) != Some(tested.len()) {
        for instruction in function.body.iter().rev() {
            let is_tested = instruction.result.as_deref().is_some_and(|it| tested.contains(it));
            let source = match (&instruction.op, instruction.text.split(' ').next()) {
                (Op::Access { address, stored: Some(value), .. }, _) => {
                    Some(value.as_str()).filter(|_| tested.contains(address.as_str()))
                }
                _ if !is_tested => None,
                (Op::Access { address, .. }, _) => variables.get(address.as_str()).copied(),
                (_, Some("zext" | "sext" | "trunc" | "and" | "lshr" | "ashr")) => {
                    first_name(&instruction.text)
                }
                _ => None,
            };
            tested.extend(source);
        }
    }
    tested
}

impl<'a> Rewriter<'a> {
    /// Follows a load or a store that was made at `checked`.
    pub(super) fn watch_access(&mut self, result: &Option<String>, op: &'a Op, checked: &str) {
        let Op::Access { ty, address, stored, .. } = op else { return };
        let is_plain = self.frame.cursors.contains(address.as_str())
            || (ty != "ptr" && self.frame.variables.get(address.as_str()) == Some(&ty.as_str()));
        if is_plain || self.function.origin != Origin::Service {
            return;
        }
        let before = self.lines.len();
        match (stored, ty.as_str()) {
            (Some(value), "ptr") if result.is_none() && value != "null" => {
                let (place, value) = (self.place(address), self.context.tagged(value));
                self.lines.push(format!("call void @cordon_watch_store(i64 {place}, ptr {value})"));
            }
            (None, "i8" | "i16")
                if result.as_deref().is_some_and(|it| self.tested.contains(it))
                    && let Some(record) = self.record(address) =>
            {
                let (record, place) = (self.place(record), self.place(address));
                self.lines.push(format!(
                    "call void @cordon_watch_test(i64 {record}, i64 {place}, ptr {checked}, \
                     ptr {REDIRECTED})"
                ));
            }
            _ => {}
        }
        self.trace_lines += self.lines.len() - before;
    }

    /// Follows the copy of a union that holds a pointer, or of a struct of two words.
    pub(super) fn watch_copy(&mut self, to: &'a str, from: &'a str, size: &str) {
        if matches!(size, "8" | "16") && self.function.origin == Origin::Service {
            let before = self.lines.len();
            let arguments = format!("i64 {}, i64 {}, i64 {size}", self.place(to), self.place(from));
            self.lines.push(format!("call void @cordon_watch_copy({arguments})"));
            self.trace_lines += self.lines.len() - before;
        }
    }

    /// If an address is that of a field, returns the address of the record that has it.
    fn record(&self, address: &'a str) -> Option<&'a str> {
        let global = address.starts_with("getelementptr").then(|| self.frame.root(address));
        self.frame.records.get(address).copied().or(global)
    }

    /// Returns a number that stands for an address in one object. A variable that has no slot is known by
    /// its label, because taking its address would keep it out of the registers.
    fn place(&mut self, address: &'a str) -> String {
        let root = self.frame.root(address);
        if !self.frame.variables.contains_key(root) || self.frame.escaping.contains(root) {
            return self.value(format!("ptrtoint ptr {} to i64", self.sum(address)));
        }
        let offset = self.value(format!("ptrtoint ptr {} to i64", self.frame.offset(address)));
        let start = i64::MIN | i64::from(self.label(root)) << 32;
        self.value(format!("add i64 {offset}, {start}"))
    }
}
