//! Works out what other names a bug's variants could go by. `suspects.rs` uses the answers.

use std::collections::{BTreeMap, BTreeSet};

use super::flows::{self, Flows, Node};
use super::frame::Frame;
use super::roles::has_loop;
use super::syntax::{Function, Op, Origin};
use super::text::bare;
use super::{Context, cursors, makers, promises};
use crate::sites::{Relation, Relative, SiteTable};

type Relatives = BTreeSet<Relative>;

pub fn record(context: &Context, sites: &mut SiteTable) {
    let flows = Flows::new(context, sites);
    let functions = context.linked.functions.values().filter(|f| f.origin == Origin::Service);
    let functions: Vec<_> = functions.collect();
    let mut found = Finder { context, flows: &flows, sites, all: BTreeMap::new() };
    found.pointers(&functions);
    found.carried(&functions);
    found.indexes();
    found.kin();
    found.unaware(&functions);
    found.helpers(&functions);
    found.owners(&functions);
    found.lenders(&functions);
    found.wrappers(&functions);
    for function in functions {
        found.routine(function);
    }
    let Finder { all, .. } = found;
    sites.list(all);
}

struct Finder<'a> {
    context: &'a Context<'a>,
    flows: &'a Flows,
    sites: &'a mut SiteTable,
    all: BTreeMap<(Relation, u32), Relatives>,
}

impl Finder<'_> {
    fn add(&mut self, relation: Relation, site: u32, more: impl IntoIterator<Item = Relative>) {
        self.all.entry((relation, site)).or_default().extend(more);
    }

    /// The families of the objects that can reach a node.
    fn families(&self, node: &Node) -> Relatives {
        let family = |node: &Node| match node {
            Node::Object(label) => Some(Relative::Family(self.sites.sites().family(*label))),
            _ => None,
        };
        self.flows.upstream(node, |_| true).into_iter().filter_map(family).collect()
    }

    /// The functions that answer for what this one does.
    fn answerable(&self, function: &Function) -> Relatives {
        let names = self.context.roles.answerable(&function.name);
        names.filter_map(|name| self.sites.function_id(name)).map(Relative::Function).collect()
    }

    /// A null or stale pointer is one bug in all the functions that get it from the same place.
    fn pointers(&mut self, functions: &[&Function]) {
        let (flows, sites) = (self.flows, self.sites.sites());
        let answering =
            functions.iter().filter(|it| !self.context.roles.obedient.contains(&*it.name));
        let answering: BTreeSet<_> =
            answering.flat_map(|it| self.sites.function_id(&it.name)).collect();
        let followed =
            flows.followed.iter().filter(|it| answering.contains(&sites.get(*it.0).function_id));
        let followed: Vec<_> = followed.collect();
        let (mut sources, mut users) = (BTreeMap::new(), BTreeMap::<_, Relatives>::new());
        for &(&site, pointers) in &followed {
            let expected = [false, true].map(|write| sites.expected_family(site, write));
            let names = expected.into_iter().flatten().map(Relative::Family);
            let names = names.chain([Relative::Function(sites.get(site).function_id)]);
            for pointer in pointers {
                let sources = sources.entry(pointer).or_insert_with(|| {
                    let mut all = flows.upstream(pointer, |node| matches!(node, Node::Local(_)));
                    all.retain(|node| matches!(node, Node::Source(_)));
                    all
                });
                sources.iter().for_each(|it| users.entry(*it).or_default().extend(names.clone()));
            }
        }
        let gathered = sources.iter().map(|(pointer, sources)| {
            (*pointer, sources.iter().flat_map(|source| users[source].iter().copied()).collect())
        });
        let gathered: BTreeMap<_, Relatives> = gathered.collect();
        for (&site, pointers) in followed {
            let all = pointers.iter().flat_map(|pointer| &gathered[pointer]);
            self.add(Relation::Pointer, site, all.copied());
        }
    }

    /// A routine that finds a buffer in a struct, beside its capacity, could tell where it ends.
    fn carried(&mut self, functions: &[&Function]) {
        let records: BTreeSet<_> =
            functions.iter().flat_map(|it| cursors::sized_records(it)).collect();
        let is_variable =
            |node: &Node| matches!(node, Node::Local(name) if !name.ends_with(".addr"));
        let mut families = BTreeMap::new();
        for (&site, pointers) in &self.flows.followed {
            for node in pointers.iter().flat_map(|it| self.flows.upstream(it, is_variable)) {
                if let Node::Source(name) = node
                    && name.split_once(", ").is_some_and(|(record, _)| records.contains(record))
                {
                    let all = families.entry(node).or_insert_with(|| self.families(node)).clone();
                    // Or a line that uses two fields would relate them for nothing.
                    if all.len() > 1 {
                        self.add(Relation::Carried, site, all);
                    }
                }
            }
        }
    }

    /// A bad index is one bug in all the arrays that it is used for.
    fn indexes(&mut self) {
        for uses in self.flows.indexed.values() {
            let arrays: BTreeSet<_> = uses.iter().map(|(_, array)| array).collect();
            if arrays.len() > 1 {
                let all: Relatives = arrays.iter().flat_map(|array| self.families(array)).collect();
                uses.iter().for_each(|(site, _)| self.add(Relation::Line, *site, all.clone()));
            }
        }
    }

    /// One variable can hold the blocks of several constructors, and one bug overrun any of them.
    fn kin(&mut self) {
        let (sites, mut kin) = (self.sites.sites(), BTreeMap::<_, Relatives>::new());
        for object in sites.with_kin() {
            let families = [object, sites.kin(object)].map(|it| Relative::Family(sites.family(it)));
            kin.entry(sites.kin(object)).or_default().extend(families);
        }
        self.add_several(Relation::Kin, kin);
    }

    /// Handlers that read a header and are not told its size all rely on one check, in their caller.
    fn unaware(&mut self, functions: &[&Function]) {
        let Context { linked, roles, .. } = self.context;
        let is_untold = |function: &&Function| {
            !roles.obedient.contains(&*function.name)
                && !has_loop(function)
                && function.parameters.iter().all(|it| it.ty == "ptr" && !promises::is_bound(it))
                && promises::bounds(function, &linked.types).is_empty()
        };
        let untold = functions.iter().copied().filter(is_untold).map(|it| (&*it.name, it));
        let untold: BTreeMap<_, _> = untold.collect();
        let reads_bytes =
            |it: &Function| cursors::given(it).iter().any(|it| it.element == Some("i8"));
        let readers: BTreeSet<_> =
            untold.keys().copied().filter(|it| reads_bytes(untold[it])).collect();
        for caller in functions {
            // A handler may leave the reading to another that is told no more than it was.
            let (mut reached, mut queue) = (BTreeSet::new(), vec![*caller]);
            while let Some(function) = queue.pop() {
                let handlers = function.calls().filter_map(|call| untold.get(&*call.callee));
                queue.extend(handlers.filter(|handler| reached.insert(&*handler.name)));
            }
            let handlers = reached.intersection(&readers).copied();
            let all = handlers.chain([&*caller.name]).flat_map(|name| self.sites.function_id(name));
            let all: BTreeSet<_> = all.collect();
            for &function in all.iter().filter(|_| all.len() > 1) {
                self.add(Relation::Unaware, function, all.iter().copied().map(Relative::Function));
            }
        }
    }

    /// A helper such as `next_word(reader)` lacks a check of its own if most of its callers make
    /// none for it. That is one bug in all of them.
    fn helpers(&mut self, functions: &[&Function]) {
        let Context { linked, roles, .. } = self.context;
        let bounds = functions.iter().map(|f| (&*f.name, promises::bounds(f, &linked.types)));
        let bounds: BTreeMap<_, _> = bounds.filter(|(_, bounds)| !bounds.is_empty()).collect();
        let readers = bounds.values().flat_map(|all| all.values().map(|bound| bound.record));
        let readers: BTreeSet<_> = readers.filter_map(|ty| bare(ty).split(':').next()).collect();
        let moving =
            functions.iter().filter(|f| self.context.moves(f).iter().any(|m| !m.is_empty()));
        let moving: BTreeMap<_, _> = moving.map(|f| (&*f.name, *f)).collect();
        let checks = |function: &Function| {
            let consults = |name: &str| bounds.contains_key(name) && !moving.contains_key(name);
            bounds.contains_key(&*function.name) || function.calls().any(|it| consults(&it.callee))
        };
        for (&name, helper) in &moving {
            let movers = self.answerable(helper);
            self.add(Relation::Movers, 0, movers.iter().copied());
            if !roles.obedient.contains(name) || !helper.records().any(|ty| readers.contains(ty)) {
                continue;
            }
            let callers = functions.iter().filter(|f| f.calls().any(|call| call.callee == name));
            let checking = callers.clone().filter(|caller| checks(caller)).count();
            if !bounds.contains_key(name) && 2 * checking >= callers.clone().count() {
                continue;
            }
            for caller in callers {
                for line in caller.lines_calling(name) {
                    let site = self.sites.code(&caller.name, line);
                    self.add(Relation::Line, site, movers.iter().copied());
                }
            }
        }
    }

    /// Two functions that each have a block made, and each overrun their own, have two bugs.
    fn owners(&mut self, functions: &[&Function]) {
        let mut owners = BTreeMap::<_, Relatives>::new();
        for function in functions {
            for call in function.calls() {
                if let Some(&line) = self.context.constructors.get(&*call.callee) {
                    let block = self.sites.code(&call.callee, line);
                    let owner = self.sites.function_id(&function.name).map(Relative::Function);
                    owners.entry(self.sites.sites().family(block)).or_default().extend(owner);
                }
            }
        }
        self.add_several(Relation::Owners, owners);
    }

    /// So, most likely, have two that each keep a buffer in a variable and have one routine grow it.
    fn lenders(&mut self, functions: &[&Function]) {
        let mut lenders = BTreeMap::<_, Relatives>::new();
        for function in functions {
            let (frame, values) = (Frame::new(function), function.values());
            for instruction in &function.body {
                if let Op::Access { address, stored: Some(value), .. } = &instruction.op
                    && frame.escaping.contains(frame.root(address))
                    && let Some(block) = values.get(&**value)
                    && block.call().is_some_and(|call| self.context.roles.allocates(call))
                {
                    let block = self.sites.code(&function.name, block.line);
                    let lender = self.sites.function_id(&function.name).map(Relative::Function);
                    lenders.entry(self.sites.sites().family(block)).or_default().extend(lender);
                }
            }
        }
        self.add_several(Relation::Lenders, lenders);
    }

    fn add_several(&mut self, relation: Relation, functions: BTreeMap<u32, Relatives>) {
        for (family, functions) in functions.into_iter().filter(|(_, all)| all.len() > 1) {
            self.add(relation, family, functions);
        }
    }

    /// A wrapper's blocks are named after its callers, but the bug may be its own.
    fn wrappers(&mut self, functions: &[&Function]) {
        let roles = &self.context.roles;
        let is_wrapper = |function: &Function| roles.allocators.contains(&*function.name);
        for wrapper in functions.iter().filter(|function| is_wrapper(function)) {
            let relation = match makers::computes_size(wrapper, roles) {
                true => Relation::Sized,
                false if makers::fills(wrapper, roles) => Relation::Filled,
                false => continue,
            };
            let (mut blocks, mut queue) = (BTreeSet::new(), vec![*wrapper]);
            while let Some(wrapper) = queue.pop() {
                for caller in functions {
                    for line in caller.lines_calling(&wrapper.name) {
                        let new = blocks.insert(self.sites.code(&caller.name, line));
                        queue.extend((new && is_wrapper(caller)).then_some(*caller));
                    }
                }
            }
            let family = |block: &u32| Relative::Family(self.sites.sites().family(*block));
            let families: Relatives = blocks.iter().map(family).collect();
            blocks.into_iter().for_each(|block| self.add(relation, block, families.clone()));
        }
    }

    /// A routine that overruns a buffer whose end it knew has one bug, whoever gave it the buffer.
    fn routine(&mut self, function: &Function) {
        let answerable = self.answerable(function);
        for given in cursors::given(function) {
            let site = self.sites.variable(&function.name, function.line, bare(given.pointer));
            let families = self.families(&flows::local(function, given.pointer));
            self.add(Relation::Given, site, families.into_iter().chain(answerable.clone()));
        }
    }
}
