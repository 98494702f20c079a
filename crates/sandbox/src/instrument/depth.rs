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
    /// The bytes that each function keeps during every call that it makes.
    frames: HashMap<String, u64>,
}

impl CallCosts {
    /// Records one copy of a call. Inlining can make several.
    pub fn add(&mut self, place: CallPlace, callee: Option<&str>, bytes: u64) {
        let place = if place.column == 0 { CallPlace::default() } else { place };
        let least = self.bytes.entry((place, callee.map(String::from))).or_insert(bytes);
        *least = bytes.min(*least);
    }

    /// Records what a function keeps during some of its calls.
    pub fn add_frame(&mut self, function: &str, bytes: u64) {
        let least = self.frames.entry(function.to_string()).or_insert(bytes);
        *least = bytes.min(*least);
    }

    /// Records that a recursive call has become a loop.
    pub fn add_loop(&mut self, place: CallPlace) {
        self.loops.insert(place);
    }

    /// The optimizer may find out where a pointer leads, and call or inline that function by name.
    fn through_pointer(&self, place: CallPlace, is_recursive: impl Fn(&str) -> bool) -> u64 {
        let copies = self.bytes.iter().filter(|((at, _), _)| *at == place);
        let copies = copies.filter(|((_, callee), _)| callee.as_deref().is_none_or(&is_recursive));
        copies.map(|(_, bytes)| *bytes).min().unwrap_or(0)
    }

    fn by_name(&self, place: CallPlace, callee: &str) -> u64 {
        let at = |place| self.bytes.get(&(place, Some(callee.to_string()))).copied();
        at(place).or_else(|| at(CallPlace::default())).unwrap_or(0)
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
    pub fn bytes(
        &self,
        kinds: &FunctionKinds,
        caller: &str,
        place: CallPlace,
        callee: &str,
    ) -> u64 {
        let is_recursive = |name: &str| kinds.cycles.keys().any(|it| source_name(it) == name);
        match self.costs_of(caller).filter(|costs| !costs.loops.contains(&place)) {
            Some(costs) if callee.starts_with('@') => costs.by_name(place, source_name(callee)),
            Some(costs) => costs.through_pointer(place, is_recursive),
            None => 0,
        }
    }

    /// Returns the bytes that a function keeps during every call that it makes, unless it is inlined.
    pub fn frame(&self, function: &str) -> u64 {
        let frames = self.costs_of(function).map(|costs| &costs.frames);
        frames.and_then(|frames| frames.get(source_name(function))).copied().unwrap_or(0)
    }

    fn costs_of(&self, function: &str) -> Option<&CallCosts> {
        self.0.get(&unit_of(function)?)
    }
}

fn source_name(function: &str) -> &str {
    bare(function).split(':').next().unwrap_or_default()
}

fn unit_of(function: &str) -> Option<usize> {
    bare(function).split(':').nth(1)?.parse().ok()
}
