//! Rewrites pointer arithmetic, comparisons and casts, so that they give the same results as on a
//! server however large the offset is. See `runtime/checks/distant.h`.

use super::Rewriter;
use crate::instrument::addresses::{self, operands};
use crate::instrument::syntax::Op;
use crate::instrument::text::{derived, names};

/// For each unsigned comparison, a mask of the orderings for which it is true. Bit 0 is below, bit
/// 1 is equal, and bit 2 is above.
const PREDICATES: [(&str, u32); 6] =
    [("ult", 0b001), ("eq", 0b010), ("ule", 0b011), ("ugt", 0b100), ("ne", 0b101), ("uge", 0b110)];

impl<'a> Rewriter<'a> {
    /// Rewrites a `getelementptr`. Only a result that escapes may need to become a distant pointer.
    /// An access can use the plain sum, because its check is also given the pointer that was
    /// indexed.
    pub(super) fn offset(&mut self, name: &'a str, ty: &str, base: &'a str, indices: &str) {
        self.trace_indices(indices);
        // `va_arg` must advance by at least 8 bytes. See `callees::passed_as`.
        let is_short_step = name.starts_with("%argp.next") && indices == ", i64 4";
        let indices = self.context.tagged(if is_short_step { ", i64 8" } else { indices });
        let (root, from) = (self.frame.root(base), self.sum(base));
        let sum = if self.frame.large_offsets.contains(name) {
            derived(name, "sum")
        } else {
            name.into()
        };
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
        match self.frame.large_offsets.contains(pointer) {
            true => derived(pointer, "sum"),
            false => self.context.tagged(pointer),
        }
    }

    /// Returns the value to store in a cursor's base variable when the cursor is assigned this
    /// pointer.
    pub(super) fn cursor_base(&mut self, pointer: &'a str) -> String {
        let (base, root) = (self.base(pointer), self.context.tagged(self.frame.root(pointer)));
        match self.frame.large_offsets.contains(pointer) {
            true => self.value(format!(
                "call ptr @cordon_cursor_base(ptr {base}, ptr {root}, ptr {pointer})"
            )),
            false => base,
        }
    }

    /// Rewrites an instruction that neither accesses memory nor makes a call.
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
        if let Some([a, b]) = addresses::address_operands(text)
            && let Some(origin) = self.origin(a).xor(self.origin(b))
        {
            self.origins.insert(name, origin);
        }
        self.check_added_bits(text);
        let changed = self.cast(name, text).or_else(|| self.compare(text));
        let changed = changed.or_else(|| self.distance(text)).or_else(|| self.top_bits(name, text));
        self.define(result, self.context.tagged(changed.as_deref().unwrap_or(text)));
        self.cast_marks(name, text);
        self.trace_comparison(name, text);
        self.trace_sum(name, text);
        if addresses::drops_top_bits(text) {
            self.lines.push(format!("call void @cordon_check_top_bits(i64 {name})"));
        }
    }

    /// Emits the check for an `or` that may put a tag in the top bits of an address.
    fn check_added_bits(&mut self, text: &'a str) {
        let Some([a, b]) = operands(text, "or i64 ") else { return };
        for [address, bits] in [[a, b], [b, a]] {
            if let Some(origin) = self.origin(address) {
                let arguments = format!("ptr {origin}, i64 {address}, i64 {bits}");
                let call = format!("call void @cordon_add_bits({arguments})");
                self.lines.push(self.context.tagged(&call));
            }
        }
    }

    /// Rewrites a test of an address's top bits, which on a server are zeros. Bits that the program
    /// mixes into a hash or stores in a struct stay as they are, since it may make a pointer of them
    /// again. Any other use ends the replay.
    fn top_bits(&mut self, name: &str, text: &'a str) -> Option<String> {
        let number = addresses::tests_top_bits(text)?;
        let is_compared = |text| addresses::compared_with_a_constant(text) == Some(name);
        let is_test = text.starts_with("icmp ");
        if self.origin(number).is_none()
            || !(is_test || self.function.body.iter().any(|it| is_compared(&it.text)))
        {
            if addresses::may_mean_an_address(text) && (is_test || self.is_used_alone(name)) {
                let call = format!("call void @cordon_look_at_top_bits(i64 {number})");
                self.lines.push(self.context.tagged(&call));
            }
            return None;
        }
        let call = format!("call i64 @cordon_native_bits(i64 {number})");
        Some(text.replacen(number, &self.value(self.context.tagged(&call)), 1))
    }

    /// Returns whether a value is put to any use but arithmetic with another, or a store into a field
    /// or an element.
    fn is_used_alone(&self, value: &str) -> bool {
        let mut users =
            self.function.body.iter().filter(|it| {
                it.text.contains(value) && names(&it.text).any(|(_, name)| name == value)
            });
        users.any(|user| match (&user.op, user.text.split(' ').next().unwrap_or_default()) {
            (Op::Access { address, .. }, _) => self.frame.root(address) == address,
            (_, "xor" | "or" | "add" | "sub" | "mul") => false,
            (_, "trunc" | "zext" | "sext" | "and") => {
                user.result.as_deref().is_some_and(|result| self.is_used_alone(result))
            }
            _ => true,
        })
    }

    /// Rewrites a subtraction of addresses, with which a program may measure its stack.
    fn distance(&mut self, text: &'a str) -> Option<String> {
        let [a, b] = operands(text, "sub i64 ")?;
        self.origin(a).or_else(|| self.origin(b))?;
        let plain = self.value(self.context.tagged(text));
        // A distant pointer's sum could pass for an address on the stack, so its own bits are used.
        let [a, b] = [a, b].map(|number| match self.addresses.cast(number) {
            Some(pointer) => {
                self.value(self.context.tagged(&format!("ptrtoint ptr {pointer} to i64")))
            }
            None => number.to_string(),
        });
        Some(format!("call i64 @cordon_distance(i64 {a}, i64 {b}, i64 {plain})"))
    }

    fn cast(&mut self, name: &str, text: &'a str) -> Option<String> {
        if let Some(pointer) = addresses::pointer_in(text) {
            let pointer = self.context.tagged(pointer);
            if self.addresses.exposing.contains(name) {
                self.lines.push(format!("call void @cordon_expose(ptr {pointer})"));
            }
            let sum = self.value(format!("call ptr @cordon_number(ptr {pointer})"));
            return Some(format!("ptrtoint ptr {sum} to {}", text.rsplit_once(" to ")?.1));
        }
        let number = text.strip_prefix("inttoptr i64 ")?.strip_suffix(" to ptr")?;
        let origin = self.origin(number);
        let arguments = format!("ptr {}, i64 {number}", origin.as_deref().unwrap_or("null"));
        Some(format!("call ptr @cordon_pointer({arguments})"))
    }

    fn compare(&mut self, text: &'a str) -> Option<String> {
        let (predicate, rest) = text.strip_prefix("icmp ")?.split_once(' ')?;
        let (_, holds) = PREDICATES.iter().find(|(name, _)| *name == predicate)?;
        let [a, b] = operands(rest, "ptr ").filter(|pair| !pair.contains(&"null"))?;
        let plain = self.value(self.context.tagged(text));
        if predicate.starts_with('u') {
            self.lines
                .push(self.context.tagged(&format!("call void @cordon_order(ptr {a}, ptr {b})")));
        }
        Some(format!("call i1 @cordon_compare(i1 {plain}, i32 {holds}, ptr {a}, ptr {b})"))
    }

    /// Returns the pointer from which an integer was derived, if that is known. A global's address
    /// is returned without its slot.
    fn origin(&self, number: &'a str) -> Option<String> {
        self.addresses.cast(number).map(String::from).or_else(|| self.origins.get(number).cloned())
    }

    pub(super) fn follow_address(
        &mut self,
        variable: &str,
        loaded: &'a Option<String>,
        stored: &'a Option<String>,
    ) {
        let base_variable = derived(variable, "base");
        if let Some(stored) = stored {
            let origin = self.context.tagged(self.origin(stored).as_deref().unwrap_or("null"));
            self.lines.push(format!("store ptr {origin}, ptr {base_variable}"));
        } else if let Some(loaded) = loaded {
            let origin = self.value(format!("load ptr, ptr {base_variable}"));
            self.origins.insert(loaded, origin);
        }
    }
}
