//! Follows a pointer that has been turned into a number, as far as its function's variables.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::link::Linked;
use super::syntax::{Function, Instruction, Op};
use super::text::{names, split};

/// The pointer, in `ptrtoint ptr P to i64` or the constant `ptrtoint (ptr P to i64)`.
pub fn pointer_in(cast: &str) -> Option<&str> {
    let operand = cast.strip_prefix("ptrtoint ")?;
    let operand = operand.strip_prefix('(').unwrap_or(operand);
    Some(operand.strip_prefix("ptr ")?.rsplit_once(" to ")?.0)
}

/// The two operands of an instruction that begins with `head`.
pub fn operands<'a>(text: &'a str, head: &str) -> Option<[&'a str; 2]> {
    split(text.strip_prefix(head)?, b',').try_into().ok()
}

/// The operands that an instruction only moves a little or a lot, so that an address stays one.
pub fn carried(text: &str) -> Option<[&str; 2]> {
    let aligned = || operands(text, "and i64 ").filter(|[_, mask]| mask.starts_with('-'));
    operands(text, "add i64 ").or_else(|| operands(text, "sub i64 ")).or_else(aligned)
}

pub struct Addresses<'a> {
    /// For each number that is a pointer and nothing more, that pointer.
    casts: HashMap<&'a str, &'a str>,
    /// Casts that tell the program where an object is. `end - p` and `p % 8` do not.
    pub revealing: HashSet<&'a str>,
    /// Variables that may hold an address. Each gets a twin, for the pointer that it came from.
    pub holders: BTreeSet<&'a str>,
}

impl<'a> Addresses<'a> {
    /// `whole` are the 64-bit variables that are only ever loaded and stored as such.
    pub fn new(function: &'a Function, whole: &BTreeSet<&'a str>) -> Self {
        let casts = function.body.iter();
        let casts = casts.filter_map(|it| Some((it.result.as_deref()?, pointer_in(&it.text)?)));
        let mut this =
            Self { casts: casts.collect(), revealing: HashSet::new(), holders: BTreeSet::new() };
        let used = function.body.iter().filter(|it| this.may_reveal(&it.text));
        let used = used.flat_map(|it| names(&it.text)).map(|(_, name)| name);
        this.revealing = used.filter(|name| this.casts.contains_key(name)).collect();

        let mut derived: HashSet<&str> = this.casts.keys().copied().collect();
        let mut count = None;
        while count.replace(derived.len()) != Some(derived.len()) {
            for Instruction { result, op, text, .. } in &function.body {
                let is_address = |value| derived.contains(value) || pointer_in(value).is_some();
                let next = match op {
                    Op::Access { address, stored: Some(value), .. } => {
                        whole.get(address.as_str()).copied().filter(|_| is_address(value))
                    }
                    Op::Access { address, .. } => result.as_deref().filter(|_| is_address(address)),
                    _ => carried(text)
                        .filter(|[a, b]| is_address(a) != is_address(b))
                        .and(result.as_deref()),
                };
                derived.extend(next);
            }
        }
        this.holders = whole.iter().copied().filter(|name| derived.contains(name)).collect();
        this
    }

    pub fn cast(&self, number: &'a str) -> Option<&'a str> {
        self.casts.get(number).copied().or_else(|| pointer_in(number))
    }

    /// The two pointers, if this instruction subtracts one from the other.
    pub fn difference(&self, text: &'a str) -> Option<[&'a str; 2]> {
        let [a, b] = operands(text, "sub i64 ")?;
        Some([self.cast(a)?, self.cast(b)?])
    }

    fn may_reveal(&self, text: &'a str) -> bool {
        let low_bits = operands(text, "and i64 ").is_some_and(|[_, m]| m.parse::<u32>().is_ok());
        let harmless = ["urem ", "trunc "].iter().any(|head| text.starts_with(head));
        !(low_bits || harmless || self.difference(text).is_some())
    }
}

/// The globals that a constant expression reveals.
pub fn revealed_globals(linked: &Linked) -> BTreeSet<&str> {
    let in_code = linked.functions.values().flat_map(|function| {
        let addresses = Addresses::new(function, &BTreeSet::new());
        function.body.iter().map(|it| it.text.as_str()).filter(move |it| addresses.may_reveal(it))
    });
    let texts = in_code.chain(linked.globals.values().map(|global| global.value.as_str()));
    let casts = texts.filter(|text| text.contains("ptrtoint ("));
    casts.flat_map(names).map(|(_, name)| name).filter(|name| name.starts_with('@')).collect()
}
