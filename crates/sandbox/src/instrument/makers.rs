//! Finds how much say a function has in a block that it makes for its caller. The less it has, the
//! surer it is that two callers who overrun their blocks have two bugs.

use std::collections::{BTreeMap, BTreeSet};

use super::link::Linked;
use super::roles::{Roles, has_loop};
use super::syntax::{Call, Function, Instruction, Op, Origin};

/// Routines such as `new_line()` or `reserve(buffer, n)`, which make one block and have no say in
/// its size. Each has the line that allocates.
pub fn constructors<'a>(linked: &'a Linked, roles: &Roles) -> BTreeMap<&'a str, u32> {
    let others: BTreeSet<_> = roles.indirect_callees().chain(roles.allocators.clone()).collect();
    let functions = linked.functions.values().filter(|it| it.origin == Origin::Service);
    let functions = functions.filter(|function| !others.contains(&*function.name));
    functions.filter_map(|function| Some((&*function.name, constructs(function, roles)?))).collect()
}

/// The line that allocates, if it makes one block of a constant size, or of just the size that it
/// was told, and puts nothing in it.
fn constructs(function: &Function, roles: &Roles) -> Option<u32> {
    let calls = function.body.iter().filter_map(|it| Some((it.call()?, it.line)));
    let (allocations, others): (Vec<_>, Vec<_>) = calls.partition(|it| roles.allocates(it.0));
    let [(call, line)] = allocations[..] else { return None };
    let values = function.values();
    let is_told = |size: &str| match values.get(size).map(|value| &value.op) {
        Some(Op::Access { address, .. }) => {
            address.ends_with(".addr") && stored_in(function, address).count() == 1
        }
        _ => !size.starts_with('%'),
    };
    let sizes: Vec<_> = call.arguments.iter().filter(|it| it.ty != "ptr").collect();
    let told = !sizes.is_empty() && sizes.iter().all(|size| is_told(&size.value));
    let obeys =
        |call: &Call| call.callee.starts_with("@llvm.") || roles.obedient.contains(&*call.callee);
    let compares = |it: &Instruction| it.text.starts_with("icmp ") && !it.text.contains(" ptr ");
    let decides = function.body.iter().any(compares) || !others.iter().all(|it| obeys(it.0));
    (told && !decides && !fills(function, roles)).then_some(line)
}

/// Whether it copies something into its block, and so could leave out a terminator.
pub fn fills(function: &Function, roles: &Roles) -> bool {
    let pointers = |call: &Call| call.arguments.iter().filter(|it| it.ty == "ptr").count();
    has_loop(function) || function.calls().any(|call| !roles.allocates(call) && pointers(call) > 1)
}

/// Whether it works out a size in a way that can fall short: by dividing, or in too few bits.
pub fn computes_size(function: &Function, roles: &Roles) -> bool {
    let allocations = function.calls().filter(|call| roles.allocates(call));
    let sizes = allocations.flat_map(|call| &call.arguments).filter(|it| it.ty != "ptr");
    let mut queue: Vec<_> = sizes.map(|size| size.value.as_str()).collect();
    let (values, mut steps) = (function.values(), BTreeMap::new());
    while let Some(name) = queue.pop() {
        match values.get(name).filter(|it| steps.insert(name, it.text.as_str()).is_none()) {
            Some(Instruction { op: Op::Access { address, .. }, .. }) => {
                queue.extend(stored_in(function, address));
            }
            Some(Instruction { op: Op::Other, text, .. }) => {
                queue.extend(super::text::names(text).map(|(_, name)| name));
            }
            _ => {}
        }
    }
    let has = |test: &dyn Fn(&str) -> bool| steps.values().any(|text| test(text));
    let does = |all: &str| has(&|text| all.split(',').any(|opcode| text.starts_with(opcode)));
    does("udiv,sdiv,lshr,ashr,mul i32,shl i32")
        || has(&|text| text.starts_with("trunc") && !text.ends_with("i32"))
        || (does("trunc") && does("mul,shl"))
}

fn stored_in<'a>(function: &'a Function, variable: &'a str) -> impl Iterator<Item = &'a str> {
    function.body.iter().filter_map(move |instruction| match &instruction.op {
        Op::Access { address, stored, .. } if address == variable => stored.as_deref(),
        _ => None,
    })
}
