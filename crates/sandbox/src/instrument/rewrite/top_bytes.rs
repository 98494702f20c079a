//! Keeps the marks that say which bytes are the top bytes of a pointer. See `runtime/checks/top_bytes.h`.
//!
//! An integer that is loaded has marks too, and keeps them through casts and local variables. Storing
//! it puts the marked bytes back, so a program can copy a pointer a byte at a time even in the replay
//! that reads those bytes as zeros.

use std::collections::BTreeSet;

use super::Rewriter;
use crate::instrument::frame::Frame;
use crate::instrument::syntax::Function;
use crate::instrument::text::{self, derived};

/// The start of the names of the runtime's functions for this.
pub const FUNCTIONS: &str = "@cordon_marks_";

/// Returns the size in bytes of an integer type that can have marks.
fn integer_bytes(ty: &str) -> Option<u32> {
    let bits: u32 = ty.strip_prefix('i')?.parse().ok()?;
    (bits.is_multiple_of(8) && bits <= 64).then_some(bits / 8)
}

/// Returns whether an address is that of a variadic argument. The compiler's back end stores those,
/// and leaves their marks as they were.
fn is_variadic_argument(address: &str) -> bool {
    address.starts_with("%argp.cur")
}

/// Returns the variables that are only loaded and stored whole. They have no marks in memory, since
/// that would keep them out of the registers. An integer has a companion, `NAME:marks`, instead.
pub fn plain_variables<'a>(function: &'a Function, frame: &Frame<'a>) -> BTreeSet<&'a str> {
    let types = ["ptr", "i8", "i16", "i32", "i64", "float", "double"];
    types.into_iter().flat_map(|ty| frame.whole(function, ty)).collect()
}

impl<'a> Rewriter<'a> {
    /// Runs `emit`, whose lines the quick copy drops.
    fn thorough_only<T>(&mut self, emit: impl FnOnce(&mut Self) -> T) -> T {
        let before = self.lines.len();
        let result = emit(self);
        self.trace_lines += self.lines.len() - before;
        result
    }

    fn resize(&mut self, value: &str, from: &str, to: &str) -> String {
        let cast = match integer_bytes(from).cmp(&integer_bytes(to)) {
            std::cmp::Ordering::Equal => return value.to_string(),
            std::cmp::Ordering::Less => "zext",
            std::cmp::Ordering::Greater => "trunc",
        };
        self.value(format!("{cast} {from} {value} to {to}"))
    }

    pub(super) fn declare_marks(&mut self) {
        let integers = self.plain.iter().copied();
        let integers = integers.filter(|name| integer_bytes(self.frame.variables[name]).is_some());
        for marks in integers.map(|name| derived(name, "marks")) {
            self.lines.push(format!("{marks} = alloca i64\nstore i64 0, ptr {marks}"));
            self.trace_lines += 1;
        }
    }

    /// Defines `name` as the result of `load`, which reads `address` at `checked`.
    pub(super) fn load_with_marks(
        &mut self,
        name: &'a str,
        load: String,
        ty: &str,
        [address, checked]: [&str; 2],
    ) {
        let Some(size) = integer_bytes(ty).filter(|_| !is_variadic_argument(address)) else {
            return self.lines.push(format!("{name} = {load}"));
        };
        let loaded = self.value(load);
        self.thorough_only(|this| {
            let (seen, marks) = if this.plain.contains(address) {
                (loaded, this.value(format!("load i64, ptr {}", derived(address, "marks"))))
            } else {
                let number = this.resize(&loaded, ty, "i64");
                let marks = format!("at(ptr {checked}, i64 {size}, i64 {number})");
                let marks = this.value(format!("call i64 {FUNCTIONS}{marks}"));
                let seen = format!("apply(i64 {number}, i64 {size}, i64 {marks})");
                let seen = this.value(format!("call i64 {FUNCTIONS}{seen}"));
                (this.resize(&seen, "i64", ty), marks)
            };
            this.lines.push(format!("{name} = bitcast {ty} {seen} to {ty}"));
            this.marks.insert(name, marks);
        });
    }

    /// Sets the marks for a store to `address`, which will be made at `checked`. Returns the value to
    /// store.
    pub(super) fn mark_store(&mut self, value: &str, ty: &str, places: [&str; 2]) -> String {
        let ([address, checked], carried) = (places, self.marks.get(value).cloned());
        let (value, is_plain) = (self.context.tagged(value), self.plain.contains(address));
        let is_word = matches!(ty, "ptr" | "double") && !is_plain;
        let Some(size) = integer_bytes(ty).or(is_word.then_some(8)) else {
            if !is_plain {
                self.clear_marks(checked, &text::stored_size_of(ty));
            }
            return value;
        };
        self.thorough_only(|this| {
            let marks = carried.clone().unwrap_or_else(|| this.marks_for(&value, ty));
            if is_plain {
                this.lines.push(format!("store i64 {marks}, ptr {}", derived(address, "marks")));
                return value;
            }
            this.lines
                .push(format!("call void {FUNCTIONS}set(ptr {checked}, i64 {size}, i64 {marks})"));
            let Some(marks) = carried else { return value };
            let marks = this.resize(&marks, "i64", ty);
            this.value(format!("or {ty} {value}, {marks}"))
        })
    }

    /// Returns the marks of a value that has brought none with it.
    fn marks_for(&mut self, value: &str, ty: &str) -> String {
        let (number, function) = match ty {
            _ if value == "null" || value.parse::<i64>().is_ok() => return "0".to_string(),
            "ptr" => (self.value(format!("ptrtoint ptr {value} to i64")), "for_pointer"),
            "double" => (self.value(format!("bitcast double {value} to i64")), "for"),
            "i64" => (value.to_string(), "for"),
            _ => return "0".to_string(),
        };
        self.value(format!("call i64 {FUNCTIONS}{function}(i64 {number})"))
    }

    /// Sets the marks after an atomic update, from what it has left at `checked`.
    pub(super) fn mark_update(&mut self, ty: &str, checked: &str) {
        if !matches!(ty, "ptr" | "i64") {
            return self.clear_marks(checked, &text::stored_size_of(ty));
        }
        self.thorough_only(|this| {
            let value = this.value(format!("load {ty}, ptr {checked}, align 1"));
            let marks = this.marks_for(&value, ty);
            this.lines.push(format!("call void {FUNCTIONS}set(ptr {checked}, i64 8, i64 {marks})"));
        });
    }

    /// Passes an integer's marks on to `name`, if `text` is a cast of it to another width.
    pub(super) fn cast_marks(&mut self, name: &'a str, text: &str) {
        let words: Vec<_> = text.split(' ').collect();
        if let ["zext" | "sext" | "trunc", .., value, "to", ty] = words[..]
            && integer_bytes(ty).is_some()
            && let Some(marks) = self.marks.get(value).cloned()
        {
            let marks = self.thorough_only(|this| {
                let kept = this.resize(&marks, "i64", ty);
                this.resize(&kept, ty, "i64")
            });
            self.marks.insert(name, marks);
        }
    }

    pub(super) fn clear_marks(&mut self, checked: &str, size: &str) {
        self.lines.push(format!("call void {FUNCTIONS}clear(ptr {checked}, i64 {size})"));
        self.trace_lines += 1;
    }

    /// Follows a copy from `address`. It is made at `to` and `from`.
    pub(super) fn copy_marks(&mut self, address: &str, [to, from]: [&str; 2], size: &str) {
        if is_variadic_argument(address) {
            return self.clear_marks(to, size);
        }
        self.lines.push(format!("call void {FUNCTIONS}copy(ptr {to}, ptr {from}, i64 {size})"));
        self.trace_lines += 1;
    }
}
