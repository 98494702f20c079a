//! What a recursion keeps on a server's stack.
//!
//! The source alone cannot tell. An optimizer keeps variables in registers, merges the frames of
//! several functions, and turns some calls into jumps. So `build` asks the compiler, and each call
//! within a cycle of functions is charged the least that it keeps anywhere in the native code. Only
//! the sum of those charges can make a stack overflow. See `runtime/checks/depth.h`.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::function_kinds::FunctionKinds;
use super::text::bare;

/// Where a call is in its source file. The compiler gives column 0 to calls that it has merged.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct CallPlace {
    pub line: u32,
    pub column: u32,
}

/// The bytes that each call of one source file keeps on the stack until it returns. All the calls
/// of a macro have one place, so a call is known by its callee too: `None` for a function pointer.
#[derive(Default)]
pub struct CallCosts {
    bytes: HashMap<(CallPlace, Option<String>), u64>,
    loops: HashSet<CallPlace>,
}

impl CallCosts {
    /// Records one copy of a call. Inlining can make several.
    pub fn add(&mut self, place: CallPlace, callee: Option<&str>, bytes: u64) {
        let place = if place.column == 0 { CallPlace::default() } else { place };
        let least = self.bytes.entry((place, callee.map(String::from))).or_insert(bytes);
        *least = bytes.min(*least);
    }

    /// Records that a recursive call has become a loop.
    pub fn add_loop(&mut self, place: CallPlace) {
        self.loops.insert(place);
    }

    fn of(&self, place: CallPlace, callee: Option<&str>) -> u64 {
        let at = |place| self.bytes.get(&(place, callee.map(String::from))).copied();
        let merged = || at(CallPlace::default()).filter(|_| callee.is_some());
        if self.loops.contains(&place) { 0 } else { at(place).or_else(merged).unwrap_or(0) }
    }
}

/// The [`CallCosts`] of each unit that has a recursive function, by the unit's number.
pub struct NativeCalls(pub HashMap<usize, CallCosts>);

impl NativeCalls {
    pub fn units_to_measure(kinds: &FunctionKinds) -> Vec<usize> {
        let units = kinds.cycles.keys().filter_map(|function| unit_of(function));
        units.collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Returns the bytes that a call keeps on the stack. Both names are as `link.rs` made them.
    pub fn bytes(&self, caller: &str, place: CallPlace, callee: &str) -> u64 {
        let name = callee.starts_with('@').then(|| bare(callee).split(':').next()).flatten();
        let costs = unit_of(caller).and_then(|unit| self.0.get(&unit));
        costs.map_or(0, |costs| costs.of(place, name))
    }
}

fn unit_of(function: &str) -> Option<usize> {
    bare(function).split(':').nth(1)?.parse().ok()
}
