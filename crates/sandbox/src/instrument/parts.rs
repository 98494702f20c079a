//! Divides a large instrumented program into parts that can be optimized on separate cores.
//!
//! A part holds the definitions from some consecutive source files. It also gets a copy, for inlining
//! only, of the checks and of the other small definitions that it uses. The division depends on the
//! program alone, so a module is the same however many cores built it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rayon::prelude::*;

use super::text::{bare, names, split};

/// A program with less IR than this is optimized whole, which takes a few seconds.
const WHOLE_BYTES_MAX: usize = 4 << 20;
/// A part takes in further files until it has this much.
const PART_BYTES: usize = 1 << 20;
/// The optimizer would not inline a function that is longer than this.
const COPIED_BYTES_MAX: usize = 6 << 10;

/// A type, a global, a function or a declaration.
struct Item<'a> {
    text: &'a str,
    name: &'a str,
    /// The part that defines it. Types and declarations go wherever they are needed.
    part: Option<usize>,
}

impl Item<'_> {
    /// Whether the other parts that use it get its definition.
    fn is_copied(&self) -> bool {
        let header = self.text.lines().next().unwrap_or_default();
        let is_fixed = header.starts_with("define ") || header.contains(" = internal constant ");
        let is_small = self.text.len() <= COPIED_BYTES_MAX || header.contains(" alwaysinline ");
        // A label's address means nothing outside the one true copy of its function.
        let has_labels =
            || self.text.contains("blockaddress(") || self.text.contains("indirectbr ");
        self.part.is_none() || (is_fixed && is_small && !has_labels())
    }

    /// What another part is told of it.
    fn imported(&self) -> String {
        if self.is_copied() {
            return self.with_linkage("available_externally hidden");
        }
        let header = self.text.lines().next().unwrap_or_default();
        if let Some(rest) = header.strip_prefix("define ") {
            let rest = rest.trim_start_matches("internal").trim_end_matches('{');
            return format!("declare hidden {rest}");
        }
        let pieces = split(self.text, b',');
        let words = split(pieces[0], b' ');
        let kind = words.iter().position(|word| ["global", "constant"].contains(word));
        let kind_and_type = words[kind.expect("it defines a global")..][..2].join(" ");
        let align = pieces.get(1).map(|align| format!(", {align}")).unwrap_or_default();
        format!("{} = external hidden {kind_and_type}{align}", self.name)
    }

    fn with_linkage(&self, linkage: &str) -> String {
        let prefix =
            if self.text.starts_with('@') { &format!("{} = ", self.name) } else { "define " };
        match self.text.strip_prefix(prefix) {
            Some(rest) => format!("{prefix}{linkage} {}", rest.trim_start_matches("internal")),
            None => self.text.to_string(),
        }
    }
}

/// The IR of each part, less the preamble. Whatever belongs to no file is in the first, in order.
pub fn divide(texts: &[String]) -> Vec<String> {
    if texts.iter().map(String::len).sum::<usize>() <= WHOLE_BYTES_MAX {
        return vec![texts.join("\n")];
    }
    let items = assign(texts);
    let by_name: HashMap<_, _> = items.iter().zip(0..).map(|(item, at)| (item.name, at)).collect();
    let mentions = |text: &str| -> BTreeSet<usize> {
        names(text).filter_map(|(_, name)| by_name.get(name).copied()).collect()
    };
    let imported: Vec<_> = items.par_iter().map(Item::imported).collect();
    let count = items.iter().filter_map(|item| item.part).max().map_or(0, |last| last + 1);
    let needs = (0..count).into_par_iter().map(|part| {
        let own = |at: &usize| items[*at].part == Some(part);
        let (mut needed, mut queue) =
            (BTreeSet::new(), Vec::from_iter((0..items.len()).filter(own)));
        while let Some(at) = queue.pop() {
            if needed.insert(at) {
                queue.extend(mentions(if own(&at) { items[at].text } else { &imported[at] }));
            }
        }
        needed
    });
    let needs: Vec<_> = needs.collect();
    let mut shared = BTreeSet::<usize>::new();
    for (part, needed) in needs.iter().enumerate() {
        shared.extend(needed.iter().filter(|at| items[**at].part != Some(part)));
    }
    let parts = needs.par_iter().enumerate().map(|(part, needed)| {
        let texts = needed.iter().map(|at| match &items[*at] {
            item if item.part != Some(part) => imported[*at].clone(),
            item if shared.contains(at) => item.with_linkage("hidden"),
            item => item.text.to_string(),
        });
        texts.collect::<Vec<_>>().join("\n")
    });
    parts.collect()
}

fn assign(texts: &[String]) -> Vec<Item<'_>> {
    // For now, an item's part is the number of its file, which `link.rs` put in its name.
    let items = texts.iter().map(|text| {
        let is_type = text.starts_with('%');
        let name = names(text).find(|(_, name)| is_type || name.starts_with('@'));
        let name = name.map_or("@", |(_, name)| name);
        let file = bare(name).split(':').nth(1).and_then(|number| number.parse().ok());
        let is_definition = !is_type && !text.starts_with("declare ");
        Item { text, name, part: is_definition.then(|| file.unwrap_or(0)) }
    });
    let mut items: Vec<_> = items.collect();
    let mut file_bytes = BTreeMap::<_, usize>::new();
    for item in items.iter().filter(|item| item.part.is_some()) {
        *file_bytes.entry(item.part).or_default() += item.text.len();
    }
    let (mut parts, mut part, mut filled) = (HashMap::new(), 0, 0);
    for (file, bytes) in file_bytes {
        if filled > 0 && filled + bytes > PART_BYTES {
            (part, filled) = (part + 1, 0);
        }
        filled += bytes;
        parts.insert(file, part);
    }
    items.iter_mut().for_each(|item| item.part = parts.get(&item.part).copied());
    items
}
