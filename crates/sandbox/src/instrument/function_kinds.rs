//! Classifies the service's functions, to decide which are responsible for their own faults and
//! which only act for their callers. `docs/signatures.md` gives the reasons. The rules are
//! heuristics. A wrong guess can merge or split the names of bugs, but can never make a clean
//! request look faulty.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use petgraph::algo::kosaraju_scc;
use petgraph::graphmap::DiGraphMap;
use petgraph::visit::{Dfs, Reversed, Walker};

use super::declared_bounds;
use super::link::Linked;
use super::syntax::{Call, Function, Op, Origin};
use super::text::{bare, names};
use crate::replay::is_math;

/// A node of the call graph. Indirect calls lead to it, and it leads to every function whose
/// address is taken.
const INDIRECT: &str = "*";

#[derive(Default)]
pub struct FunctionKinds<'a> {
    /// Routines such as `copy(to, from, n)`, whose arguments alone decide which bytes they touch.
    /// Their faults are attributed to their callers.
    pub helpers: BTreeSet<&'a str>,
    /// Routines such as `xmalloc(n)`, which return a new block of a size that they were passed.
    pub allocators: BTreeSet<&'a str>,
    /// Routines such as `remaining(reader)`, which load a bound for their caller.
    pub bound_getters: BTreeSet<&'a str>,
    /// Maps each recursive function to the first, by name, of the functions in its cycle.
    pub cycles: BTreeMap<&'a str, &'a str>,
    graph: DiGraphMap<&'a str, ()>,
    /// A number for each node's strongly connected component.
    components: HashMap<&'a str, usize>,
    jumping: BTreeSet<&'a str>,
}

impl<'a> FunctionKinds<'a> {
    pub fn new(linked: &'a Linked, declared_allocators: impl Iterator<Item = &'a str>) -> Self {
        let graph = call_graph(linked);
        let mut kinds =
            FunctionKinds { allocators: declared_allocators.collect(), ..FunctionKinds::default() };
        let service = |name: &&str| {
            linked.functions.get(*name).is_some_and(|function| function.origin == Origin::Service)
        };
        // The components come with callees before callers, which is the order needed: whether a
        // function is a helper or an allocator depends on what its callees are.
        for (number, component) in kosaraju_scc(&graph).into_iter().enumerate() {
            kinds.components.extend(component.iter().map(|name| (*name, number)));
            let recursive = component.len() > 1 || graph.contains_edge(component[0], component[0]);
            let first = component.iter().copied().filter(service).min().filter(|_| recursive);
            for function in component.iter().filter_map(|name| linked.functions.get(*name)) {
                let name = function.name.as_str();
                if function.origin != Origin::Service {
                    kinds.helpers.insert(name);
                    const ALLOCATORS: &str = "malloc calloc realloc reallocarray aligned_alloc \
                        memalign strdup strndup";
                    let known = ALLOCATORS.split_whitespace().any(|a| a == function.source_name);
                    kinds.allocators.extend(known.then_some(name));
                    continue;
                }
                kinds.cycles.extend(first.map(|first| (name, first)));
                let flow = Flow::new(function, &kinds.allocators);
                let callers = graph.neighbors_directed(name, petgraph::Incoming).count();
                if flow.is_helper(callers, &kinds.helpers) {
                    kinds.helpers.insert(name);
                }
                if declared_bounds::is_bound_getter(function, &linked.types) {
                    kinds.bound_getters.insert(name);
                }
                if flow.is_allocator() {
                    kinds.allocators.insert(name);
                }
            }
        }
        kinds.jumping = Dfs::new(&graph, "@cordon_longjmp").iter(Reversed(&graph)).collect();
        FunctionKinds { graph, ..kinds }
    }

    /// Returns the functions whose address is taken.
    pub fn indirect_callees(&self) -> impl Iterator<Item = &'a str> {
        self.graph.neighbors(INDIRECT)
    }

    pub fn allocates(&self, call: &Call) -> bool {
        allocates(call, &self.allocators)
    }

    /// Returns whether a call can lead back to its caller.
    pub fn may_recurse(&self, caller: &str, call: &Call) -> bool {
        self.components.get(caller) == self.components.get(target(call))
    }

    /// Returns whether a `longjmp` may be under way when this call returns.
    pub fn may_jump(&self, call: &Call) -> bool {
        self.jumping.contains(target(call))
    }
}

/// Returns whether a call may allocate. An indirect call that takes an integer and returns a
/// pointer counts, because libraries often take their allocator as a function pointer.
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
/// The value was read from memory, or returned by a call.
const CONTENT: u8 = 2;
const NEW_BLOCK: u8 = 4;

/// A flow-insensitive analysis of what each value in a function may depend on: a [`PARAMETER`],
/// [`CONTENT`] or a [`NEW_BLOCK`].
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
                    Op::Call(call) if flow.allocates_given_size(call, allocators) => {
                        (instruction.result.as_ref(), NEW_BLOCK)
                    }
                    Op::Call(_) => (instruction.result.as_ref(), all | CONTENT),
                    // A pointer at a variable offset in a block, as an arena returns, is not a new
                    // block.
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

    fn allocates_given_size(&self, call: &Call, allocators: &BTreeSet<&str>) -> bool {
        let has_size = call.arguments.iter().any(|argument| argument.ty.starts_with('i'));
        let sizes = call.arguments.iter().filter(|argument| argument.ty != "ptr" || !has_size);
        let is_given = sizes.into_iter().any(|size| self.of(&size.value) & PARAMETER != 0);
        is_given && allocates(call, allocators)
    }

    fn branches(&self) -> impl Iterator<Item = &'a str> + use<'a> {
        let branches = self.function.body.iter().filter(|i| matches!(i.op, Op::Branch));
        branches.map(|branch| branch.text.as_str()).filter(|text| !text.starts_with("br label"))
    }

    /// Returns whether the function is a helper. A helper calls only other helpers, and does not
    /// branch on the data that it reads. If it has only one caller, its branches must also all be
    /// loops and it must take no offset or length from that data. Otherwise it is probably a
    /// request handler that merely looks simple.
    ///
    /// There are two exceptions for a function without a loop. It is not a helper if it is passed a
    /// bound, which it could have checked. It may branch on data if it cannot know where the data
    /// ends.
    fn is_helper(&self, callers: usize, helpers: &BTreeSet<&str>) -> bool {
        let computes = |callee: &str| callee.starts_with("@llvm.") || is_math(bare(callee));
        let mut calls = self.function.calls().filter(|call| !computes(&call.callee));
        let mut branches = self.branches().filter(|branch| !branch.contains("label %cond.true"));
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
        let ignores_content = (callers > 1
            || (self.branches().all(is_loop) && !reaches_by_content))
            && branches.all(|branch| self.of(branch) & CONTENT == 0);
        let is_helper = match has_loop(self.function) {
            true => ignores_content,
            false if !declared_bounds::parameters(self.function).is_empty() => false,
            false => ignores_content || self.cannot_know_the_end(),
        };
        is_helper && calls.all(|call| helpers.contains(target(call)))
    }

    /// Returns whether the function takes a single pointer and loads no other pointer. Only its
    /// caller can then check a length.
    fn cannot_know_the_end(&self) -> bool {
        let loads_pointer = |op: &Op| matches!(op, Op::Access { ty, address, .. } if ty == "ptr" && !address.ends_with(".addr"));
        matches!(&self.function.parameters[..], [only] if only.ty == "ptr")
            && !self.function.body.iter().any(|instruction| loads_pointer(&instruction.op))
    }

    /// Returns whether the function returns a new block of a size that it was passed. A function
    /// that also has a loop and branches on data is taken to be a decoder, and its blocks are named
    /// after it.
    fn is_allocator(&self) -> bool {
        let mut returns = self.function.body.iter().filter(|i| matches!(i.op, Op::Return));
        self.function.returns == "ptr"
            && returns.any(|returned| self.of(&returned.text) & NEW_BLOCK != 0)
            && (!self.branches().any(is_loop)
                || self.branches().all(|branch| self.of(branch) & CONTENT == 0))
    }
}
