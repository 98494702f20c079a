//! Where each pointer can have come from. Unlike a family, a flow has a direction, so it can follow
//! parameters without joining all that meets in one routine. `relations.rs` asks the questions.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::Context;
use super::frame::Frame;
use super::syntax::{Call, Function, Global, Instruction, Op, Origin};
use super::text::{bare, names, split};
use crate::sites::SiteTable;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    Object(u32),
    /// A variable, a parameter or a merge, which only passes a pointer on.
    Local(String),
    /// A field, a global or a call's result, where a pointer may turn up null or stale.
    Source(String),
}

#[derive(Default)]
pub struct Flows {
    /// What is assigned to each node.
    from: BTreeMap<Node, BTreeSet<Node>>,
    /// For each site, the pointers that it follows.
    pub followed: BTreeMap<u32, BTreeSet<Node>>,
    /// For each variable or field that is used as an index, the sites and the arrays.
    pub indexed: BTreeMap<Node, BTreeSet<(u32, Node)>>,
}

impl Flows {
    pub fn new(context: &Context, sites: &mut SiteTable) -> Flows {
        let mut flows = Flows::default();
        for function in context.linked.functions.values().filter(|f| f.origin == Origin::Service) {
            let (frame, values) = (Frame::new(function), function.values());
            Walk { function, context, frame, values, flows: &mut flows, sites }.run();
        }
        // A struct whose fields are all constant starts as a copy of a global.
        for Global { ty, value, .. } in
            context.linked.globals.values().filter(|it| it.ty.starts_with('%'))
        {
            for (index, value) in split(value.trim_matches(['{', '}']), b',').iter().enumerate() {
                let object = names(value).find_map(|(_, name)| context.objects.get(name));
                let object = object.map(|object| Node::Object(object.label));
                flows.assign(field(ty, &format!(", i32 0, i32 {index}")), object);
            }
        }
        flows
    }

    /// The nodes that flow to this one, through those that `passes` allows.
    pub fn upstream<'a>(&'a self, node: &'a Node, passes: fn(&Node) -> bool) -> BTreeSet<&'a Node> {
        let (mut found, mut queue) = (BTreeSet::new(), vec![node]);
        while let Some(node) = queue.pop() {
            if found.insert(node) && passes(node) {
                queue.extend(self.from.get(node).into_iter().flatten());
            }
        }
        found
    }

    fn assign(&mut self, to: Option<Node>, from: Option<Node>) {
        if let (Some(to), Some(from)) = (to, from) {
            self.from.entry(to).or_default().insert(from);
        }
    }
}

pub fn local(function: &Function, name: &str) -> Node {
    Node::Local(format!("{}{name}", function.name))
}

fn field(ty: &str, indices: &str) -> Option<Node> {
    Some(Node::Source(bare(ty).split(':').next()?.to_string() + indices))
}

/// What the pointer in a variable or field points to.
fn pointee(holder: &Node) -> Option<Node> {
    let (Node::Local(name) | Node::Source(name)) = holder else { return None };
    Some(Node::Source(name.trim_end_matches(".addr").to_string() + "*"))
}

struct Walk<'a> {
    function: &'a Function,
    context: &'a Context<'a>,
    frame: Frame<'a>,
    values: HashMap<&'a str, &'a Instruction>,
    flows: &'a mut Flows,
    sites: &'a mut SiteTable,
}

impl<'a> Walk<'a> {
    fn run(&mut self) {
        for Instruction { result, op, text, line } in &self.function.body {
            let (holder, assigned) = match (op, result) {
                (Op::Access { ty, address, stored, .. }, _) => {
                    self.follow(address, *line);
                    self.index(address, ty, *line);
                    let Some(value) = stored.as_ref().filter(|_| ty == "ptr") else { continue };
                    (self.cell(address), value)
                }
                (Op::Call(call), _) => {
                    self.call(result, call, *line);
                    continue;
                }
                (Op::Return, _) if text.starts_with("ret ptr") => {
                    (Some(local(self.function, "")), text)
                }
                (Op::Other, Some(name)) if super::families::is_merge(text) => {
                    (Some(local(self.function, name)), text)
                }
                _ => continue,
            };
            for (_, value) in names(assigned) {
                let value = self.value(value);
                self.flows.assign(holder.clone(), value);
            }
            // A variable that is given null, or the address of another, is a source itself.
            if let Some(Node::Local(name)) = &holder
                && (assigned.contains("null")
                    || self.frame.variables.contains_key(self.frame.root(assigned)))
            {
                self.flows.assign(holder.clone(), Some(Node::Source(name.clone())));
            }
        }
    }

    fn call(&mut self, result: &Option<String>, call: &'a Call, line: u32) {
        let (roles, functions) = (&self.context.roles, &self.context.linked.functions);
        let result = result.as_ref().map(|name| self.result(name));
        let pointers = || call.arguments.iter().enumerate().filter(|(_, given)| given.ty == "ptr");
        if roles.obedient.contains(&*call.callee) || call.callee.starts_with("@llvm.mem") {
            pointers().for_each(|(_, argument)| self.follow(&argument.value, line));
        }
        self.follow(&call.callee, line);
        for callee in roles.callees(call).filter_map(|name| functions.get(name)) {
            if callee.origin != Origin::Service {
                // Such as `strchr`.
                let searched = pointers().next().and_then(|(_, given)| self.value(&given.value));
                self.flows.assign(result.clone(), searched);
            } else if callee.parameters.len() == call.arguments.len() {
                self.flows.assign(result.clone(), Some(local(callee, "")));
                for (index, argument) in pointers() {
                    let parameter = local(callee, &callee.parameters[index].value);
                    let (inner, outer) = (pointee(&parameter), self.cell(&argument.value));
                    self.flows.assign(inner.clone(), outer.clone());
                    self.flows.assign(outer, inner);
                    let value = self.value(&argument.value);
                    self.flows.assign(Some(parameter), value);
                }
            }
        }
    }

    fn result(&self, name: &str) -> Node {
        Node::Source(format!("{}{name}", self.function.name))
    }

    fn follow(&mut self, pointer: &'a str, line: u32) {
        let root = self.values.get(self.frame.root(pointer));
        if root.is_some_and(|root| !matches!(root.op, Op::Alloca { .. }))
            && let Some(pointer) = self.value(pointer)
        {
            let site = self.sites.code(&self.function.name, line);
            self.flows.followed.entry(site).or_default().insert(pointer);
        }
    }

    /// Parameters and buffers of bytes are left out: unrelated ones are filled with the same index.
    fn index(&mut self, address: &'a str, ty: &str, line: u32) -> Option<()> {
        let Op::Offset { base, indices, .. } = &self.values.get(address)?.op else { return None };
        let Some((_, mut index)) = names(indices).last() else { return self.index(base, "", line) };
        while let Instruction { op: Op::Other, text, .. } = self.values.get(index)? {
            index = names(text).next().filter(|_| !text.starts_with("phi "))?.1;
        }
        let Op::Access { address: variable, .. } = &self.values.get(index)?.op else { return None };
        let (index, array) = (self.cell(variable)?, self.value(base)?);
        let table = self.context.objects.get(self.frame.root(base));
        let bytes = ty == "i8" && !table.is_some_and(|table| table.global.constant);
        let given = matches!(&array, Node::Local(name) if name.ends_with(".addr"));
        if !given && !bytes {
            let site = self.sites.code(&self.function.name, line);
            self.flows.indexed.entry(index).or_default().insert((site, array));
        }
        Some(())
    }

    /// The variable or field at an address. A field is known only by its type.
    fn cell(&mut self, address: &'a str) -> Option<Node> {
        if self.frame.variables.contains_key(address) {
            return Some(local(self.function, address));
        }
        match self.values.get(address).map(|value| &value.op) {
            None => (!address.starts_with('%')).then(|| Node::Source(address.to_string())),
            Some(Op::Offset { ty, indices, .. })
                if ty.starts_with('%') && !indices.contains('%') =>
            {
                field(ty, indices)
            }
            Some(Op::Offset { base, .. }) => self.cell(base),
            Some(_) => pointee(&self.value(address)?),
        }
    }

    fn value(&mut self, pointer: &'a str) -> Option<Node> {
        let (root, function) = (self.frame.root(pointer), self.function);
        if let Some(object) = self.context.objects.get(root) {
            return Some(Node::Object(object.label));
        }
        let Some(Instruction { op, line, .. }) = self.values.get(root).copied() else {
            return root.starts_with('%').then(|| local(function, root));
        };
        Some(match op {
            Op::Alloca { count, .. } => {
                let line = if count.is_some() { *line } else { function.line };
                Node::Object(self.sites.variable(&function.name, line, bare(root)))
            }
            Op::Access { address, .. } => self.cell(address)?,
            Op::Call(call) if self.context.roles.allocates(call) => {
                Node::Object(self.sites.code(&function.name, *line))
            }
            Op::Call(_) => self.result(root),
            _ => local(function, root),
        })
    }
}
