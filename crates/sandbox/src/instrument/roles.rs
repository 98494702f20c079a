//! Works out which functions answer for their own faults, and which only act for their callers.
//! `docs/signatures.md` gives the reasons. A wrong guess can merge or split the names of bugs; it
//! can never make a fault out of a clean request.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use petgraph::algo::kosaraju_scc;
use petgraph::graphmap::DiGraphMap;
use petgraph::visit::{Dfs, Reversed, Walker};

use super::link::Linked;
use super::promises;
use super::syntax::{Call, Function, Op, Origin};
use super::text::{bare, names};
use crate::replay::is_math;

/// Stands for every function whose address is taken.
const INDIRECT: &str = "*";

#[derive(Default)]
pub struct Roles<'a> {
    /// Routines such as `copy(to, from, n)`, whose reach is set by their arguments alone.
    pub obedient: BTreeSet<&'a str>,
    /// Routines such as `xmalloc(n)`, which return a new block of a size that they were told.
    pub allocators: BTreeSet<&'a str>,
    /// Routines such as `remaining(reader)`, which consult a bound for their caller.
    pub consultants: BTreeSet<&'a str>,
    /// For a recursive function, the first of those that recurse with it.
    pub cycles: BTreeMap<&'a str, &'a str>,
    graph: DiGraphMap<&'a str, ()>,
    jumping: BTreeSet<&'a str>,
}

impl<'a> Roles<'a> {
    pub fn new(linked: &'a Linked, declared_allocators: impl Iterator<Item = &'a str>) -> Self {
        let graph = call_graph(linked);
        let mut roles = Roles { allocators: declared_allocators.collect(), ..Roles::default() };
        let service = |name: &&str| {
            linked.functions.get(*name).is_some_and(|function| function.origin == Origin::Service)
        };
        // Components come callees first, which is the order that both roles are built up in.
        for component in kosaraju_scc(&graph) {
            let recursive = component.len() > 1 || graph.contains_edge(component[0], component[0]);
            let first = component.iter().copied().filter(service).min().filter(|_| recursive);
            for function in component.iter().filter_map(|name| linked.functions.get(*name)) {
                let name = function.name.as_str();
                if function.origin != Origin::Service {
                    roles.obedient.insert(name);
                    const ALLOCATORS: &str = "malloc calloc realloc reallocarray aligned_alloc \
                        memalign strdup strndup";
                    let known = ALLOCATORS.split_whitespace().any(|a| a == function.source_name);
                    roles.allocators.extend(known.then_some(name));
                    continue;
                }
                roles.cycles.extend(first.map(|first| (name, first)));
                let flow = Flow::new(function, &roles.allocators);
                let callers = graph.neighbors_directed(name, petgraph::Incoming).count();
                if flow.is_obedient(callers, &roles.obedient) {
                    roles.obedient.insert(name);
                }
                if promises::only_consults(function, &linked.types) {
                    roles.consultants.insert(name);
                }
                if flow.is_allocator() {
                    roles.allocators.insert(name);
                }
            }
        }
        roles.jumping = Dfs::new(&graph, "@cordon_longjmp").iter(Reversed(&graph)).collect();
        Roles { graph, ..roles }
    }

    /// The functions whose address is taken.
    pub fn indirect_callees(&self) -> impl Iterator<Item = &'a str> {
        self.graph.neighbors(INDIRECT)
    }

    pub fn allocates(&self, call: &Call) -> bool {
        allocates(call, &self.allocators)
    }

    /// Whether a longjmp may be under way when this call returns.
    pub fn may_jump(&self, call: &Call) -> bool {
        self.jumping.contains(target(call))
    }
}

/// Libraries often take their allocator as a function pointer.
fn allocates(call: &Call, allocators: &BTreeSet<&str>) -> bool {
    let has_size = call.arguments.iter().any(|argument| argument.ty.starts_with('i'));
    allocators.contains(target(call)) || (target(call) == INDIRECT && call.ty == "ptr" && has_size)
}

fn target(call: &Call) -> &str {
    if call.callee.starts_with('@') { &call.callee } else { INDIRECT }
}

pub fn has_loop(function: &Function) -> bool {
    function.body.iter().any(|it| matches!(it.op, Op::Branch) && is_loop(&it.text))
}

fn is_loop(branch: &str) -> bool {
    ["%for.body", "%while.body"].iter().any(|body| branch.contains(body))
}

fn call_graph(linked: &Linked) -> DiGraphMap<&str, ()> {
    let mut graph = DiGraphMap::new();
    for name in linked.functions.keys().chain(linked.globals.keys()) {
        let mut uncalled: BTreeMap<&str, usize> = BTreeMap::new();
        for mentioned in linked.mentions(name).filter(|name| linked.functions.contains_key(*name)) {
            *uncalled.entry(mentioned).or_default() += 1;
        }
        graph.add_node(name.as_str());
        for call in linked.functions.get(name).into_iter().flat_map(Function::calls) {
            graph.add_edge(name, target(call), ());
            uncalled.entry(target(call)).and_modify(|count| *count -= 1);
        }
        for (taken, _) in uncalled.into_iter().filter(|(_, count)| *count > 0) {
            graph.add_edge(INDIRECT, taken, ());
        }
    }
    graph
}

const PARAMETER: u8 = 1;
/// Read from memory, or returned by a call.
const CONTENT: u8 = 2;
const NEW_BLOCK: u8 = 4;

/// What each value in a function may depend on, whatever the order of its statements.
struct Flow<'a> {
    function: &'a Function,
    sources: HashMap<&'a str, u8>,
}

impl<'a> Flow<'a> {
    fn new(function: &'a Function, allocators: &BTreeSet<&str>) -> Self {
        let given = function.parameters.iter().map(|given| (given.value.as_str(), PARAMETER));
        let mut flow = Flow { function, sources: given.collect() };
        let allocas = function.body.iter().filter(|i| matches!(i.op, Op::Alloca { .. }));
        let locals: BTreeSet<_> = allocas.filter_map(|i| i.result.as_ref()).collect();
        let mut changed = true;
        while std::mem::take(&mut changed) {
            for instruction in &function.body {
                let all = flow.of(&instruction.text);
                let (result, sources) = match &instruction.op {
                    Op::Access { address, stored: Some(_), .. } if locals.contains(address) => {
                        (Some(address), all)
                    }
                    Op::Access { address, .. } if !locals.contains(address) => {
                        (instruction.result.as_ref(), all & PARAMETER | CONTENT)
                    }
                    Op::Call(call) if flow.allocates_as_told(call, allocators) => {
                        (instruction.result.as_ref(), NEW_BLOCK)
                    }
                    Op::Call(_) => (instruction.result.as_ref(), all | CONTENT),
                    // A piece cut out of a block, as by an arena, is not a new block.
                    Op::Offset { indices, .. } if indices.contains('%') => {
                        (instruction.result.as_ref(), all & !NEW_BLOCK)
                    }
                    _ => (instruction.result.as_ref(), all),
                };
                if let Some(result) = result {
                    let known = flow.sources.entry(result).or_default();
                    changed |= sources & !*known != 0;
                    *known |= sources;
                }
            }
        }
        flow
    }

    fn of(&self, text: &str) -> u8 {
        names(text).filter_map(|(_, name)| self.sources.get(name)).fold(0, |all, one| all | one)
    }

    fn allocates_as_told(&self, call: &Call, allocators: &BTreeSet<&str>) -> bool {
        let has_size = call.arguments.iter().any(|argument| argument.ty.starts_with('i'));
        let sizes = call.arguments.iter().filter(|argument| argument.ty != "ptr" || !has_size);
        let told = sizes.into_iter().any(|size| self.of(&size.value) & PARAMETER != 0);
        told && allocates(call, allocators)
    }

    fn branches(&self) -> impl Iterator<Item = &'a str> + use<'a> {
        let branches = self.function.body.iter().filter(|i| matches!(i.op, Op::Branch));
        branches.map(|branch| branch.text.as_str()).filter(|text| !text.starts_with("br label"))
    }

    /// It steers by nothing that it reads. Unless it is shared it must also check nothing, and take
    /// no offset or length from what it reads: otherwise it is a handler that merely looks simple.
    /// One without a loop answers for itself if it is told where the bytes end, and never if it cannot know.
    fn is_obedient(&self, callers: usize, obedient: &BTreeSet<&str>) -> bool {
        let computes = |callee: &str| callee.starts_with("@llvm.") || is_math(bare(callee));
        let mut calls = self.function.calls().filter(|call| !computes(&call.callee));
        let mut steering = self.branches().filter(|branch| !branch.contains("label %cond.true"));
        let reaches_by_content =
            self.function.body.iter().any(|instruction| match &instruction.op {
                Op::Offset { base, indices, .. } => {
                    self.of(base) & PARAMETER != 0 && self.of(indices) & CONTENT != 0
                }
                Op::Call(call) if !call.callee.starts_with("@llvm.lifetime") => {
                    call.arguments.iter().any(|argument| self.of(&argument.value) & CONTENT != 0)
                }
                _ => false,
            });
        let does_as_told = (callers > 1 || (self.branches().all(is_loop) && !reaches_by_content))
            && steering.all(|branch| self.of(branch) & CONTENT == 0);
        let obeys = match has_loop(self.function) {
            true => does_as_told,
            false if !promises::of(self.function).is_empty() => false,
            false => does_as_told || self.cannot_know_the_end(),
        };
        obeys && calls.all(|call| obedient.contains(target(call)))
    }

    /// It is given one pointer, and finds no other behind that, so only its caller can check a length.
    fn cannot_know_the_end(&self) -> bool {
        let loads_pointer = |op: &Op| matches!(op, Op::Access { ty, address, .. } if ty == "ptr" && !address.ends_with(".addr"));
        matches!(&self.function.parameters[..], [only] if only.ty == "ptr")
            && !self.function.body.iter().any(|instruction| loads_pointer(&instruction.op))
    }

    /// One that also fills the block in a steered loop is a decoder, and owns what it allocates.
    fn is_allocator(&self) -> bool {
        let mut returns = self.function.body.iter().filter(|i| matches!(i.op, Op::Return));
        self.function.returns == "ptr"
            && returns.any(|returned| self.of(&returned.text) & NEW_BLOCK != 0)
            && (!self.branches().any(is_loop)
                || self.branches().all(|branch| self.of(branch) & CONTENT == 0))
    }
}
