//! Finds the functions that make a block for their caller and have no say in it. Such a block is
//! named after that caller, since two callers who overrun their blocks have two bugs.

use std::collections::BTreeSet;

use super::link::Linked;
use super::roles::{Roles, has_loop};
use super::syntax::{Call, Function, Instruction, Op, Origin};

/// Routines such as `new_line()` or `reserve(buffer, n)`, which make one block and have no say in
/// its size.
pub fn constructors<'a>(linked: &'a Linked, roles: &Roles) -> BTreeSet<&'a str> {
    let others: BTreeSet<_> = roles.indirect_callees().chain(roles.allocators.clone()).collect();
    let functions = linked.functions.values().filter(|it| it.origin == Origin::Service);
    let functions = functions.filter(|function| !others.contains(&*function.name));
    functions.filter(|it| constructs(it, roles)).map(|function| &*function.name).collect()
}

/// Whether it makes one block of a constant size, or of just the size that it
/// was told, and puts nothing in it.
fn constructs(function: &Function, roles: &Roles) -> bool {
    let (allocations, others): (Vec<_>, Vec<_>) =
        function.calls().partition(|it| roles.allocates(it));
    let [call] = allocations[..] else { return false };
    let values = function.values();
    let is_told = |size: &str| match values.get(size).map(|value| &value.op) {
        Some(Op::Access { address, .. }) => {
            address.ends_with(".addr") && stored_in(function, address).count() == 1
        }
        _ => !size.starts_with('%'),
    };
    let sizes: Vec<_> = call.arguments.iter().filter(|it| it.ty != "ptr").collect();
    let told = !sizes.is_empty() && sizes.iter().all(|size| is_told(&size.value));
    let is_plain = |call: &Call| {
        let copies = call.arguments.iter().filter(|it| it.ty == "ptr").count() > 1;
        !copies && (call.callee.starts_with("@llvm.") || roles.obedient.contains(&*call.callee))
    };
    let compares = |it: &Instruction| it.text.starts_with("icmp ") && !it.text.contains(" ptr ");
    told && !has_loop(function)
        && !function.body.iter().any(compares)
        && others.into_iter().all(is_plain)
}

fn stored_in<'a>(function: &'a Function, variable: &'a str) -> impl Iterator<Item = &'a str> {
    function.body.iter().filter_map(move |instruction| match &instruction.op {
        Op::Access { address, stored, .. } if address == variable => stored.as_deref(),
        _ => None,
    })
}
