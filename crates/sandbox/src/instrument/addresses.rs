//! Tracks pointers that are cast to integers, through the local variables of one function. A
//! pointer that is cast back can then keep its provenance. See `runtime/checks/distant.h`.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::link::Linked;
use super::syntax::{Function, Instruction, Op};
use super::text::{names, split};
use crate::layout::NATIVE_ADDRESS_BITS;

/// Returns `P`, given `ptrtoint ptr P to i64` or the constant `ptrtoint (ptr P to i64)`.
pub fn pointer_in(cast: &str) -> Option<&str> {
    let operand = cast.strip_prefix("ptrtoint ")?;
    let operand = operand.strip_prefix('(').unwrap_or(operand);
    Some(operand.strip_prefix("ptr ")?.rsplit_once(" to ")?.0)
}

/// Returns the two operands of an instruction that begins with `head`.
pub fn operands<'a>(text: &'a str, head: &str) -> Option<[&'a str; 2]> {
    split(text.strip_prefix(head)?, b',').try_into().ok()
}

/// Returns the operands of an addition, a subtraction or an alignment mask. These are the
/// operations whose result is still an address if one operand was.
pub fn address_operands(text: &str) -> Option<[&str; 2]> {
    let aligned = || operands(text, "and i64 ").filter(|[_, mask]| mask.starts_with('-'));
    operands(text, "add i64 ").or_else(|| operands(text, "sub i64 ")).or_else(aligned)
}

/// Returns whether an instruction keeps as many bits of a number as a server's addresses have, and
/// drops some above them.
pub fn drops_top_bits(text: &str) -> bool {
    let mask = operands(text, "and i64 ").and_then(|[_, mask]| mask.parse::<u64>().ok());
    mask.map(|mask| (mask | 15).wrapping_add(1))
        .is_some_and(|limit| limit.is_power_of_two() && limit >> NATIVE_ADDRESS_BITS != 0)
}

/// If an instruction looks only at the bits above those that a server's addresses have, or compares
/// a number with their limit, returns that number.
pub fn tests_top_bits(text: &str) -> Option<&str> {
    let (operation, rest) = text.split_once(" i64 ")?;
    let [number, constant] = operands(rest, "")?;
    let constant = constant.parse::<i64>().ok()?;
    let tests = match operation {
        "lshr" | "ashr" => constant >= NATIVE_ADDRESS_BITS as i64,
        "and" => constant.trailing_zeros() >= NATIVE_ADDRESS_BITS as u32,
        _ => operation.starts_with("icmp") && constant >= (1 << NATIVE_ADDRESS_BITS) - 1,
    };
    tests.then_some(number)
}

/// Returns whether an instruction that [`tests_top_bits`] may be meant for an address. Tests of the
/// sign, and comparisons with the limits of a type, are not.
pub fn may_mean_an_address(text: &str) -> bool {
    let constant = text.rsplit(' ').next().and_then(|it| it.parse::<i64>().ok());
    constant
        .is_some_and(|it| it != 63 && it != i64::MIN && (it <= 1 << 57 || text.starts_with("and ")))
}

/// If an instruction compares a 64-bit number with a constant, returns that number.
pub fn compared_with_a_constant(text: &str) -> Option<&str> {
    let [number, constant] = operands(text.strip_prefix("icmp ")?.split_once(' ')?.1, "i64 ")?;
    constant.parse::<i64>().is_ok().then_some(number)
}

pub struct Addresses<'a> {
    /// Maps each direct result of a cast to the pointer that was cast.
    casts: HashMap<&'a str, &'a str>,
    /// The casts that expose an object's address to the program. `end - p` and `p % 8` do not.
    pub exposing: HashSet<&'a str>,
    /// The integer variables that may hold an address. Each gets a companion variable, `NAME:base`,
    /// that holds the pointer from which the address was derived.
    pub address_variables: BTreeSet<&'a str>,
}

impl<'a> Addresses<'a> {
    /// `whole` has the `i64` variables that are used only by loading and storing the whole value.
    pub fn new(function: &'a Function, whole: &BTreeSet<&'a str>) -> Self {
        let casts = function.body.iter();
        let casts = casts.filter_map(|it| Some((it.result.as_deref()?, pointer_in(&it.text)?)));
        let mut casts: HashMap<_, _> = casts.collect();
        for Instruction { result, text, .. } in &function.body {
            let cut = text.strip_prefix("trunc i64 ").and_then(|it| it.strip_suffix(" to i32"));
            casts.extend(result.as_deref().zip(cut.and_then(|number| casts.get(number).copied())));
        }
        let mut this = Self { casts, exposing: HashSet::new(), address_variables: BTreeSet::new() };
        let used = function.body.iter().filter(|it| this.may_expose(&it.text));
        let used = used.flat_map(|it| names(&it.text)).map(|(_, name)| name);
        this.exposing = used.filter(|name| this.casts.contains_key(name)).collect();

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
                    _ => address_operands(text)
                        .filter(|[a, b]| is_address(a) != is_address(b))
                        .and(result.as_deref()),
                };
                derived.extend(next);
            }
        }
        this.address_variables =
            whole.iter().copied().filter(|name| derived.contains(name)).collect();
        this
    }

    pub fn cast(&self, number: &'a str) -> Option<&'a str> {
        self.casts.get(number).copied().or_else(|| pointer_in(number))
    }

    /// Returns the two pointers, if this instruction subtracts one pointer from another.
    pub fn difference(&self, text: &'a str) -> Option<[&'a str; 2]> {
        let [a, b] = operands(text, "sub i64 ").or_else(|| operands(text, "sub i32 "))?;
        Some([self.cast(a)?, self.cast(b)?])
    }

    fn may_expose(&self, text: &'a str) -> bool {
        let low_bits = operands(text, "and i64 ").is_some_and(|[_, m]| m.parse::<u32>().is_ok());
        let harmless = ["urem ", "trunc "].iter().any(|head| text.starts_with(head));
        !(low_bits || harmless || self.difference(text).is_some())
    }
}

/// Returns the globals whose addresses a constant expression exposes, and those among them whose
/// distance from something it takes.
pub fn constant_addresses(linked: &Linked) -> (BTreeSet<&str>, BTreeSet<&str>) {
    let in_code = linked.functions.values().flat_map(|function| {
        let addresses = Addresses::new(function, &BTreeSet::new());
        function.body.iter().map(|it| it.text.as_str()).filter(move |it| addresses.may_expose(it))
    });
    let texts = in_code.chain(linked.globals.values().map(|global| global.value.as_str()));
    let casts: Vec<_> = texts.filter(|text| text.contains("ptrtoint (")).collect();
    let globals = |operation: &str| {
        let names = casts.iter().filter(|text| text.contains(operation)).flat_map(|it| names(it));
        names.map(|(_, name)| name).filter(|name| name.starts_with('@')).collect()
    };
    (globals("ptrtoint ("), globals("sub ("))
}
