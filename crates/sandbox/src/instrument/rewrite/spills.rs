//! Tells the runtime of the arrays inside structs, and of what is written near them: see `spills.h`.

use super::Rewriter;
use crate::instrument::syntax::{Call, Origin};
use crate::instrument::text::size_of;
use crate::layout::access;

impl<'a> Rewriter<'a> {
    pub(super) fn watch_store(&mut self, address: &'a str, size: &str) {
        let (access, sum) = (self.access(access::WRITE), self.sum(address));
        let root = self.frame.root(address);
        let label = self.known(root).map_or(0, |(.., label)| label);
        let call = match self.arrays.around(address) {
            Some(array) if self.function.origin == Origin::Service && address.starts_with('%') => {
                let (start, room) = (self.sum(array.start), size_of(&array.ty));
                format!("indexed(ptr {start}, i64 {room}, ptr {sum}, i32 {label}")
            }
            _ if label != 0 || self.arrays.names_a_field(address) => return,
            _ => format!("written(ptr {}, ptr {sum}, i64 {size}", self.sum(root)),
        };
        self.lines.push(format!("call void @cordon_{call}, i32 {access})"));
    }

    /// Returns the array's start, if the pointer is into one.
    /// A global's own name stands for the whole of it, except to the C library.
    pub(super) fn lend(&mut self, pointer: &'a str, to_library: bool) -> Option<String> {
        let meant =
            self.function.origin == Origin::Service && (to_library || !pointer.starts_with('@'));
        let array = self.arrays.around(pointer).filter(|_| meant)?;
        let (start, room, at) = (self.sum(array.start), size_of(&array.ty), self.sum(pointer));
        self.lines.push(format!("call void @cordon_lend(ptr {start}, i64 {room}, ptr {at})"));
        Some(start)
    }

    /// Returns what must follow the call. The first argument, where results usually go, is lent last.
    pub(super) fn lend_arguments(&mut self, call: &'a Call) -> Vec<String> {
        let callee = self.context.linked.functions.get(&call.callee);
        let to_library = callee.is_some_and(|callee| callee.origin == Origin::Library);
        let take_back = |start: &String| format!("call void @cordon_take_back(ptr {start})");
        // `memset(&record, 0, sizeof record)` overflows nothing.
        if let [to, _, size] = &call.arguments[..]
            && to_library
            && to.ty == "ptr"
            && call.callee.starts_with("@\"mem")
            && size.value.parse::<u64>().is_ok()
            && !self.frame.leaps.contains(&*to.value)
        {
            self.lines.push(take_back(&self.context.tagged(&to.value)));
            return Vec::new();
        }
        let lent = call.arguments.iter().rev().filter_map(|it| self.lend(&it.value, to_library));
        lent.map(|start| take_back(&start)).collect()
    }
}
