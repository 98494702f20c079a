//! Finds the objects that are one buffer as the programmer sees it.
//!
//! `s = n < 16 ? local : malloc(n)` makes two objects, and so does a field that is allocated in one
//! function and replaced in another; but overrunning either is the same bug. Objects that are ever
//! assigned to one variable or field form a family. Parameters join nothing, or every buffer that
//! met a shared routine would be one. But a routine that decides when to replace its callers'
//! buffers, as `append(&buffer, &size, c)` does, is a growable type, and joins them.

use std::collections::{BTreeMap, HashMap};

use petgraph::unionfind::UnionFind;

use super::Context;
use super::frame::Frame;
use super::syntax::{Call, Function, Instruction, Op, Origin};
use super::text::{bare, names, rename};
use crate::sites::SiteTable;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Node {
    Object(u32),
    /// A variable, a field, a merge of two values, or what a function returns.
    Holder(String),
}

#[derive(Default)]
struct Graph {
    nodes: BTreeMap<Node, usize>,
    assignments: Vec<[usize; 2]>,
    /// What a function returns, and a call's result.
    returns: Vec<[usize; 2]>,
    /// What a parameter points to, and the caller's variable that it is.
    lent: Vec<[usize; 2]>,
    /// For a site, and whether it writes, the pointer through which it accesses bytes.
    buffers: BTreeMap<(u32, bool), usize>,
}

pub fn record(context: &Context, sites: &mut SiteTable) {
    let mut graph = Graph::default();
    for function in context.linked.functions.values().filter(|f| f.origin == Origin::Service) {
        let values = function.values();
        Walk { function, context, frame: Frame::new(function), values, graph: &mut graph, sites }
            .run();
    }
    let mut joined = UnionFind::new(graph.nodes.len());
    for &[to, from] in &graph.assignments {
        joined.union(to, from);
    }
    graph.follow(&graph.lent, &mut joined);
    let (families, heads) = (graph.relatives(&joined), graph.heads(&joined));
    for (&(site, write), &pointer) in &graph.buffers {
        if let Some(&head) = heads.get(&joined.find(pointer)) {
            sites.expect(site, write, head);
        }
    }
    // The nodes of a tree come from many constructors, and one early free can hit any of them.
    graph.follow(&graph.returns, &mut joined);
    sites.relate(families, graph.relatives(&joined));
}

impl Graph {
    fn node(&mut self, node: Node) -> usize {
        let next = self.nodes.len();
        *self.nodes.entry(node).or_insert(next)
    }

    fn objects(&self) -> impl DoubleEndedIterator<Item = (u32, usize)> {
        self.nodes.iter().filter_map(|(node, index)| match node {
            Node::Object(label) => Some((*label, *index)),
            Node::Holder(_) => None,
        })
    }

    /// Joins each pair whose first, in a callee, can hold an object, until there are no more.
    fn follow(&self, pairs: &[[usize; 2]], joined: &mut UnionFind<usize>) {
        let mut changed = true;
        while std::mem::take(&mut changed) {
            let heads = self.heads(joined);
            for &[inner, outer] in pairs {
                changed |= heads.contains_key(&joined.find(inner)) && joined.union(inner, outer);
            }
        }
    }

    /// The lowest label in each set that has one.
    fn heads(&self, joined: &UnionFind<usize>) -> HashMap<usize, u32> {
        self.objects().rev().map(|(label, index)| (joined.find(index), label)).collect()
    }

    /// Each object that is named after another, in order.
    fn relatives(&self, joined: &UnionFind<usize>) -> Vec<(u32, u32)> {
        let heads = self.heads(joined);
        let pairs = self.objects().map(|(label, index)| (label, heads[&joined.find(index)]));
        pairs.filter(|(label, head)| label != head).collect()
    }
}

struct Walk<'a> {
    function: &'a Function,
    context: &'a Context<'a>,
    frame: Frame<'a>,
    values: HashMap<&'a str, &'a Instruction>,
    graph: &'a mut Graph,
    sites: &'a mut SiteTable,
}

impl<'a> Walk<'a> {
    fn run(&mut self) {
        let roles = &self.context.roles;
        let manages = !self.context.constructors.contains_key(self.function.name.as_str())
            && self.function.calls().any(|call| roles.allocates(call));
        for Instruction { result, op, text, line } in &self.function.body {
            self.note_buffers(op, *line);
            if let Op::Call(call) = op {
                self.note_capacity(call);
                self.note_lent(call);
                self.note_made(call, *line);
            }
            let (holder, assigned) = match (op, result) {
                (Op::Access { ty, address, stored: Some(value), .. }, _) if ty == "ptr" => (
                    self.cell(address).or_else(|| self.pointee(address).filter(|_| manages)),
                    value,
                ),
                (Op::Return, _) if text.starts_with("ret ptr") => {
                    (Some(self.function.name.clone()), text)
                }
                (Op::Other, Some(name)) if is_merge(text) => (Some(self.local(name)), text),
                _ => continue,
            };
            let Some(holder) = holder.map(|holder| self.graph.node(Node::Holder(holder))) else {
                continue;
            };
            for (_, value) in names(assigned) {
                let source = self.source(value);
                self.graph.assignments.extend(source.map(|source| [holder, source]));
            }
        }
    }

    /// A buffer that was never allocated is one more member of its family: the empty one.
    fn note_buffers(&mut self, op: &'a Op, line: u32) {
        let pointers = match op {
            Op::Access { ty, address, stored, .. } if ty == "i8" => {
                vec![(address, stored.is_some())]
            }
            Op::Call(call) if call.callee.starts_with("@\"mem") && call.arguments.len() == 3 => {
                vec![(&call.arguments[0].value, true), (&call.arguments[1].value, false)]
            }
            _ => return,
        };
        for (pointer, write) in pointers {
            let loaded = self.values.get(self.frame.root(pointer));
            if loaded.is_some_and(|value| matches!(value.op, Op::Access { .. }))
                && let Some(source) = self.source(pointer)
            {
                let site = self.sites.code(&self.function.name, line);
                self.graph.buffers.entry((site, write)).or_insert(source);
            }
        }
    }

    /// Notes a call such as `read_word(word, sizeof word)`. If the callee overruns the buffer though
    /// it was told the size, the bug is its own, whichever buffer it was given.
    fn note_capacity(&mut self, call: &'a Call) {
        let sizes: Vec<_> = constants(call).collect();
        for argument in call.arguments.iter().filter(|_| !sizes.is_empty()) {
            if let Some((label, n)) = self.fixed_buffer(self.frame.root(&argument.value))
                && n >= 4
                && (sizes.contains(&n) || sizes.contains(&(n - 1)))
            {
                self.sites.entrust(&call.callee, label);
            }
        }
    }

    /// A constructor's blocks are labelled with its caller, and are still one family.
    fn note_made(&mut self, call: &Call, line: u32) {
        if let Some(&inner) = self.context.constructors.get(&*call.callee) {
            let outer = self.sites.made(&self.function.name, line, &call.callee);
            let labels = [outer, self.sites.code(&call.callee, inner)];
            let pair = labels.map(|label| self.graph.node(Node::Object(label)));
            self.graph.assignments.push(pair);
        }
    }

    fn note_lent(&mut self, call: &'a Call) {
        let Some(callee) = self.context.linked.functions.get(&call.callee) else { return };
        for (parameter, argument) in callee.parameters.iter().zip(&call.arguments) {
            if parameter.ty == "ptr"
                && let Some(outer) =
                    self.cell(&argument.value).or_else(|| self.pointee(&argument.value))
            {
                let inner = format!("{}{}*", callee.name, parameter.value);
                let pair = [inner, outer].map(|name| self.graph.node(Node::Holder(name)));
                self.graph.lent.push(pair);
            }
        }
    }

    /// What `*parameter` is called, if this address is a parameter's value.
    fn pointee(&self, address: &str) -> Option<String> {
        let Op::Access { address: variable, .. } = &self.values.get(address)?.op else {
            return None;
        };
        Some(self.local(variable.strip_suffix(".addr")?) + "*")
    }

    /// The label and length of an array, or of the one block that a variable is ever given.
    fn fixed_buffer(&mut self, root: &'a str) -> Option<(u32, u64)> {
        let length = |ty: &str| ty.strip_prefix('[')?.split(' ').next()?.parse().ok();
        let function = self.function;
        if let Some(object) = self.context.objects.get(root) {
            return Some((object.label, length(&object.global.ty)?));
        }
        if let Some(length) = self.frame.variables.get(root).and_then(|ty| length(ty)) {
            return Some((self.sites.variable(&function.name, function.line, bare(root)), length));
        }
        let Op::Access { address: variable, .. } = &self.values.get(root)?.op else { return None };
        let mut assigned = function.body.iter().filter_map(|instruction| match &instruction.op {
            Op::Access { address, stored, .. } if address == variable => stored.as_deref(),
            _ => None,
        });
        let block = self.values.get(assigned.next()?).filter(|_| assigned.next().is_none())?;
        let call = block.call().filter(|call| self.context.roles.allocates(call))?;
        let size = constants(call).try_fold(1, u64::checked_mul)?;
        Some((self.sites.code(&function.name, block.line), size))
    }

    fn local(&self, name: &str) -> String {
        format!("{}{name}", self.function.name)
    }

    /// The variable or field at an address. A field behind a pointer is known only by its type.
    fn cell(&self, address: &'a str) -> Option<String> {
        let root = self.frame.root(address);
        let named = root.starts_with('@') || self.frame.variables.contains_key(root);
        let Some(Op::Offset { ty, base, indices }) =
            self.values.get(address).map(|value| &value.op)
        else {
            return named.then(|| {
                if root.starts_with('@') { address.to_string() } else { self.local(address) }
            });
        };
        let within = match bare(ty).split_once(':') {
            Some((record, _unit)) if !named && ty.starts_with('%') => record.to_string(),
            _ => self.cell(base)?,
        };
        Some(within + &rename(indices, |_| Some("any".to_string())))
    }

    /// Where a pointer comes from, if that is known.
    fn source(&mut self, pointer: &'a str) -> Option<usize> {
        let (root, function) = (self.frame.root(pointer), self.function);
        if let Some(object) = self.context.objects.get(root) {
            return (!object.global.constant).then(|| self.graph.node(Node::Object(object.label)));
        }
        let Instruction { op, text, line, .. } = *self.values.get(root)?;
        let node = match op {
            Op::Alloca { count, .. } => {
                let line = if count.is_some() { *line } else { function.line };
                Node::Object(self.sites.variable(&function.name, line, bare(root)))
            }
            Op::Access { address, .. } => Node::Holder(self.cell(address)?),
            Op::Call(call) if self.context.roles.allocates(call) => {
                Node::Object(self.sites.code(&function.name, *line))
            }
            Op::Call(call) if call.callee.starts_with('@') => {
                let pair = [call.callee.clone(), self.local(root)]
                    .map(|name| self.graph.node(Node::Holder(name)));
                self.graph.returns.push(pair);
                return Some(pair[1]);
            }
            Op::Other if is_merge(text) => Node::Holder(self.local(root)),
            _ => return None,
        };
        Some(self.graph.node(node))
    }
}

fn constants(call: &Call) -> impl Iterator<Item = u64> {
    call.arguments.iter().filter_map(|argument| argument.value.parse().ok())
}

pub fn is_merge(text: &str) -> bool {
    text.starts_with("phi ptr") || (text.starts_with("select ") && text.contains(", ptr "))
}
