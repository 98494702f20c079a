//! Works out what other names a bug's variants could go by. `suspects.rs` uses the answers.

use std::collections::{BTreeMap, BTreeSet};

use super::flows::{self, Flows, Node};
use super::syntax::{Function, Origin};
use super::text::bare;
use super::{Context, cursors, promises};
use crate::sites::{Relation, Relative, SiteTable};

type Relatives = BTreeSet<Relative>;

pub fn record(context: &Context, sites: &mut SiteTable) {
    let flows = Flows::new(context, sites);
    let functions = context.linked.functions.values().filter(|f| f.origin == Origin::Service);
    let functions: Vec<_> = functions.collect();
    let mut found = Finder { context, flows: &flows, sites, all: BTreeMap::new() };
    found.pointers();
    found.indexes();
    found.helpers(&functions);
    found.owners(&functions);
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
    fn pointers(&mut self) {
        let (flows, sites) = (self.flows, self.sites.sites());
        let (mut sources, mut users) = (BTreeMap::new(), BTreeMap::<_, Relatives>::new());
        for (&site, pointers) in &flows.followed {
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
        for (&site, pointers) in &flows.followed {
            let all = pointers.iter().flat_map(|pointer| &gathered[pointer]);
            self.add(Relation::Pointer, site, all.copied());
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
                for call in
                    caller.body.iter().filter(|i| i.call().is_some_and(|c| c.callee == name))
                {
                    let site = self.sites.code(&caller.name, call.line);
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
                if let Some(&line) = self.context.roles.constructors.get(&*call.callee) {
                    let block = self.sites.code(&call.callee, line);
                    let owner = self.sites.function_id(&function.name).map(Relative::Function);
                    owners.entry(self.sites.sites().family(block)).or_default().extend(owner);
                }
            }
        }
        for (family, owners) in owners.into_iter().filter(|(_, owners)| owners.len() > 1) {
            self.add(Relation::Owners, family, owners);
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
