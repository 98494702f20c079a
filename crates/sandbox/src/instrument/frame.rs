//! Analyses a function's local variables. An access that names a variable can be checked directly,
//! and only a variable whose address escapes needs an entry in the object table.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use super::syntax::{Call, Function, Instruction, Op};
use super::text::{self, names};

#[derive(Default)]
pub struct Frame<'a> {
    /// The types of the variables whose size is fixed.
    pub variables: HashMap<&'a str, &'a str>,
    pub escaping: BTreeSet<&'a str>,
    /// The pointer variables that are used only by loading and storing the whole value. Each gets a
    /// companion variable, `NAME:base`, that keeps the pointer it started from, so that advancing
    /// it needs no new look-up in the object table.
    pub cursors: BTreeSet<&'a str>,
    /// The escaping addresses that were computed with a variable or large offset, and so may be
    /// distant pointers.
    pub large_offsets: HashSet<&'a str>,
    pub has_dynamic: bool,
    /// The base of each `getelementptr`.
    bases: HashMap<&'a str, &'a str>,
}

impl<'a> Frame<'a> {
    pub fn new(function: &'a Function) -> Self {
        let mut frame = Frame::default();
        let mut indexed = HashSet::new();
        for instruction in &function.body {
            match (&instruction.result, &instruction.op) {
                (Some(name), Op::Alloca { ty, count: None, .. }) => {
                    _ = frame.variables.insert(name, ty)
                }
                (Some(name), Op::Offset { base, indices, .. }) => {
                    frame.bases.insert(name, base);
                    if indexed.contains(base.as_str()) || may_be_large(indices) {
                        indexed.insert(name.as_str());
                    }
                }
                (_, Op::Alloca { .. }) => frame.has_dynamic = true,
                _ => {}
            }
        }
        let escaping_operands = function.body.iter().flat_map(escaping_operands).flat_map(names);
        let escaping_operands: HashSet<_> = escaping_operands.map(|(_, name)| name).collect();
        let roots = escaping_operands.iter().map(|name| frame.root(name));
        frame.escaping = roots.filter(|root| frame.variables.contains_key(root)).collect();
        frame.large_offsets = &escaping_operands & &indexed;
        frame.cursors = frame.whole(function, "ptr");
        frame
    }

    /// Returns the variables of type `ty` that are used only by loading and storing that type.
    pub fn whole(&self, function: &'a Function, ty: &str) -> BTreeSet<&'a str> {
        let typed = self.variables.iter().filter(|(_, own)| **own == ty);
        let mut whole: BTreeSet<_> = typed.map(|(name, _)| *name).collect();
        for (_, name) in function.body.iter().flat_map(|it| other_uses(it, ty)).flat_map(names) {
            whole.remove(name);
        }
        whole
    }

    /// Follows an address back through its offsets, to the variable or pointer that it is based on.
    pub fn root(&self, mut address: &'a str) -> &'a str {
        while let Some(base) = self.bases.get(address) {
            address = base;
        }
        let global = names(address).find(|(_, name)| name.starts_with('@'));
        match global {
            Some((_, name)) if address.starts_with("getelementptr") => name,
            _ => address,
        }
    }

    /// Returns the IR value that holds the address's offset from its root.
    pub fn offset(&self, address: &'a str) -> String {
        if self.bases.contains_key(address) {
            return text::derived(address, "offset");
        }
        let root = self.root(address);
        text::rename(address, |name| (name == root).then(|| "null".to_string()))
    }

    /// Returns an expression that generously estimates the size of this frame in a native build
    /// with AddressSanitizer. It counts a return address, 8 bytes for each scalar, and each object with
    /// its redzone.
    pub fn native_bytes(&self) -> String {
        let in_memory = |(name, ty): &(&&str, &&str)| {
            self.escaping.contains(*name) || ty.starts_with(['[', '%', '{'])
        };
        let kept: BTreeMap<_, _> = self.variables.iter().filter(in_memory).collect();
        let scalars = (16 + 8 * (self.variables.len() - kept.len())).max(32);
        let overhead = scalars + if kept.is_empty() { 0 } else { 64 + 32 * kept.len() };
        let fields: String = kept.values().map(|ty| format!(", {ty}")).collect();
        text::size_of(&format!("{{ [{overhead} x i8]{fields} }}"))
    }
}

/// Returns the text of the operands that escape: their value is stored, passed or compared, and not
/// merely accessed through.
fn escaping_operands(instruction: &Instruction) -> Vec<&str> {
    match &instruction.op {
        Op::Access { before, after, .. } => vec![before, after],
        Op::Offset { .. } => Vec::new(),
        Op::Call(call) if call.callee.starts_with("@llvm.lifetime") => Vec::new(),
        Op::Call(call) if is_fixed_transfer(call) && instruction.result.is_none() => Vec::new(),
        _ => vec![&instruction.text],
    }
}

fn may_be_large(indices: &str) -> bool {
    let small = |index: &str| index.rsplit(' ').next().is_some_and(|it| it.parse::<i16>().is_ok());
    !text::split(indices, b',').into_iter().all(small)
}

fn other_uses<'a>(instruction: &'a Instruction, whole: &str) -> Option<&'a str> {
    match &instruction.op {
        Op::Access { ty, before, .. }
            if ty == whole && (before.starts_with("load ") || before.starts_with("store ")) =>
        {
            Some(before)
        }
        Op::Call(call) if call.callee.starts_with("@llvm.lifetime") => None,
        _ => Some(&instruction.text),
    }
}

/// Returns whether a call is a copy or fill of a constant size, such as the assignment of a struct.
pub fn is_fixed_transfer(call: &Call) -> bool {
    let size = call.arguments.get(2).map(|size| size.value.as_str()).unwrap_or_default();
    let fixed = size.starts_with("ptrtoint") || matches!(size.parse(), Ok(1..=256));
    call.callee.starts_with("@llvm.mem") && fixed
}
