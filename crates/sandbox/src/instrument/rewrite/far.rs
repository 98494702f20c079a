//! Sums and comparisons of pointers, which must come out as on a server however large the offset:
//! see `runtime/checks/far.h`.

use super::Rewriter;
use crate::instrument::addresses::{self, operands};
use crate::instrument::text::derived;

/// For each unsigned comparison, a bit for each of below, equal and above in which it is true.
const PREDICATES: [(&str, u32); 6] =
    [("ult", 0b001), ("eq", 0b010), ("ule", 0b011), ("ugt", 0b100), ("ne", 0b101), ("uge", 0b110)];

impl<'a> Rewriter<'a> {
    /// A `getelementptr`. An access needs only the plain sum, since it knows the pointer that was indexed.
    pub(super) fn offset(&mut self, name: &'a str, ty: &str, base: &'a str, indices: &str) {
        // `va_arg` steps over 8 bytes at least: see `callees::is_widened`.
        let is_short_step = name.starts_with("%argp.next") && indices == ", i64 4";
        let indices = self.context.tagged(if is_short_step { ", i64 8" } else { indices });
        let (root, from) = (self.frame.root(base), self.sum(base));
        let sum = if self.frame.leaps.contains(name) { derived(name, "sum") } else { name.into() };
        self.lines.push(format!("{sum} = getelementptr {ty}, ptr {from}{indices}"));
        if sum != name {
            let root = self.context.tagged(root);
            self.lines.push(format!("{name} = call ptr @cordon_offset(ptr {root}, ptr {sum})"));
        }
        if self.known(root).is_some() {
            let (offset, base) = (derived(name, "offset"), self.frame.offset(base));
            self.lines.push(format!("{offset} = getelementptr {ty}, ptr {base}{indices}"));
        }
    }

    pub(super) fn sum(&self, pointer: &str) -> String {
        match self.frame.leaps.contains(pointer) {
            true => derived(pointer, "sum"),
            false => self.context.tagged(pointer),
        }
    }

    /// The base for a cursor that has been given this pointer.
    pub(super) fn anchor(&mut self, pointer: &'a str) -> String {
        let (base, root) = (self.base(pointer), self.context.tagged(self.frame.root(pointer)));
        match self.frame.leaps.contains(pointer) {
            true => self
                .value(format!("call ptr @cordon_anchor(ptr {base}, ptr {root}, ptr {pointer})")),
            false => base,
        }
    }

    /// Any instruction that neither accesses memory nor calls.
    pub(super) fn compute(&mut self, result: &'a Option<String>, text: &'a str) {
        let Some(name) = result else { return self.define(result, self.context.tagged(text)) };
        if let Some([a, b]) = self.addresses.difference(text) {
            let call = format!("call void @cordon_subtract(ptr {a}, ptr {b})");
            self.lines.push(self.context.tagged(&call));
        } else if let Some([a, b]) = operands(text, "sub i64 ")
            && b.starts_with('%')
            && (a.starts_with('%') || a == "0")
        {
            self.lines.push(format!("call void @cordon_subtract_numbers(i64 {a}, i64 {b})"));
        }
        if let Some([a, b]) = addresses::carried(text)
            && let Some(origin) = self.origin(a).xor(self.origin(b))
        {
            self.origins.insert(name, origin);
        }
        let changed = self.cast(name, text).or_else(|| self.compare(text));
        self.define(result, self.context.tagged(changed.as_deref().unwrap_or(text)));
    }

    fn cast(&mut self, name: &str, text: &'a str) -> Option<String> {
        if let Some(pointer) = addresses::pointer_in(text) {
            let pointer = self.context.tagged(pointer);
            if self.addresses.revealing.contains(name) {
                self.lines.push(format!("call void @cordon_reveal(ptr {pointer})"));
            }
            let sum = self.value(format!("call ptr @cordon_number(ptr {pointer})"));
            return Some(format!("ptrtoint ptr {sum} to {}", text.rsplit_once(" to ")?.1));
        }
        let number = text.strip_prefix("inttoptr i64 ")?.strip_suffix(" to ptr")?;
        Some(format!("call ptr @cordon_pointer(ptr {}, i64 {number})", self.origin(number)?))
    }

    fn compare(&mut self, text: &'a str) -> Option<String> {
        let (predicate, rest) = text.strip_prefix("icmp ")?.split_once(' ')?;
        let (_, holds) = PREDICATES.iter().find(|(name, _)| *name == predicate)?;
        let [a, b] = operands(rest, "ptr ").filter(|pair| !pair.contains(&"null"))?;
        let plain = self.value(self.context.tagged(text));
        Some(format!("call i1 @cordon_compare(i1 {plain}, i32 {holds}, ptr {a}, ptr {b})"))
    }

    /// The pointer that a number was worked out from, with no tag yet if it is a global.
    fn origin(&self, number: &'a str) -> Option<String> {
        self.addresses.cast(number).map(String::from).or_else(|| self.origins.get(number).cloned())
    }

    pub(super) fn follow_address(
        &mut self,
        holder: &str,
        loaded: &'a Option<String>,
        stored: &'a Option<String>,
    ) {
        let twin = derived(holder, "base");
        if let Some(stored) = stored {
            let origin = self.context.tagged(self.origin(stored).as_deref().unwrap_or("null"));
            self.lines.push(format!("store ptr {origin}, ptr {twin}"));
        } else if let Some(loaded) = loaded {
            let origin = self.value(format!("load ptr, ptr {twin}"));
            self.origins.insert(loaded, origin);
        }
    }
}
