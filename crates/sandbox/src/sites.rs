//! Sites: the numbered places in a service's source that faults and objects refer to.
//!
//! They are stored as fixed-size records and a pool of strings, so a host reads the few that it
//! needs straight from the mapped module.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::CStr;

use serde::{Deserialize, Serialize};

use crate::layout::label;

const RECORD_BYTES: usize = 20;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Sites<'a> {
    records: &'a [u8],
    strings: &'a [u8],
    /// Pairs of a function and an array that it was told the size of.
    entrusted: &'a [u8],
    /// Sorted pairs of an object and the one that its overruns are named after: see `families.rs`.
    families: &'a [u8],
    /// The same, for its uses after being freed.
    kin: &'a [u8],
    /// Sorted pairs of a site (doubled, plus one for a write) and the family that it accesses.
    expected: &'a [u8],
    /// Sorted pairs of a relation with its site, and where in `lists` its relatives are.
    relations: &'a [u8],
    /// Words: a count, and then that many relatives.
    lists: &'a [u8],
    functions: u32,
}

/// A way in which one bug can get several names: see `relations.rs`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Relation {
    /// For a line, the other users of its pointers.
    Pointer,
    /// For a line, the other arrays of its indexes, and the other callers of its helpers.
    Line,
    /// For a line, what can be in the buffers that it finds in structs.
    Carried,
    /// For a parameter, what can be passed as it, and who answers for that.
    Given,
    /// For a function, those that rely on the same caller to check the request's length.
    Unaware,
    /// For the head of a kin, its families.
    Kin,
    /// For site 0, the functions that move a cursor.
    Movers,
    /// For a family, the functions that have a constructor make one, if there are several.
    Owners,
    /// The same, for those that make one themselves and lend it to be grown.
    Lenders,
    /// For a block, the others from a wrapper that works out their size,
    Sized,
    /// or that fills them.
    Filled,
}

impl Relation {
    fn key(self, site: u32) -> u32 {
        (self as u32) << label::SITE_MASK.count_ones() | site
    }
}

/// What a bug can be named after.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Relative {
    Function(u32),
    Family(u32),
}

#[derive(Default)]
pub struct Site<'a> {
    /// The same for all the sites of one function.
    pub function_id: u32,
    pub function: &'a str,
    pub file: &'a str,
    pub line: u32,
    /// Empty unless the site stands for a variable.
    pub variable: &'a str,
}

fn pair(first: u32, second: u32) -> [u8; 8] {
    (u64::from(first) << 32 | u64::from(second)).to_be_bytes()
}

fn look_up(pairs: &[u8], first: u32) -> Option<u32> {
    let (pairs, _) = pairs.as_chunks();
    let found = pairs.binary_search_by_key(&first.into(), |pair| u64::from_be_bytes(*pair) >> 32);
    found.ok().map(|index| u64::from_be_bytes(pairs[index]) as u32)
}

impl<'a> Sites<'a> {
    pub fn is_entrusted(&self, function_id: u32, array: u32) -> bool {
        self.entrusted.as_chunks().0.contains(&pair(function_id, array))
    }

    pub fn family(&self, object: u32) -> u32 {
        look_up(self.families, object).unwrap_or(object)
    }

    pub fn kin(&self, object: u32) -> u32 {
        look_up(self.kin, object).unwrap_or(object)
    }

    /// The objects that are named after another when they are freed.
    pub fn with_kin(&self) -> impl Iterator<Item = u32> {
        self.kin.as_chunks().0.iter().map(|pair| (u64::from_be_bytes(*pair) >> 32) as u32)
    }

    pub fn expected_family(&self, site: u32, write: bool) -> Option<u32> {
        look_up(self.expected, site << 1 | u32::from(write))
    }

    pub fn relatives(&self, relation: Relation, site: u32) -> impl Iterator<Item = Relative> {
        let at = look_up(self.relations, relation.key(site));
        let list =
            at.and_then(|at| self.lists.as_chunks().0.get(at as usize..)).unwrap_or_default();
        let mut words = list.iter().map(|word| u32::from_le_bytes(*word));
        let count = words.next().unwrap_or(0) as usize;
        let kinds = [Relative::Function, Relative::Family];
        words.take(count).map(move |word| kinds[word as usize % 2](word / 2))
    }

    pub fn functions(&self, relation: Relation, site: u32) -> impl Iterator<Item = u32> {
        let function = |it| if let Relative::Function(id) = it { Some(id) } else { None };
        self.relatives(relation, site).filter_map(function)
    }

    pub fn families(&self, relation: Relation, site: u32) -> impl Iterator<Item = u32> {
        let family = |it| if let Relative::Family(label) = it { Some(label) } else { None };
        self.relatives(relation, site).filter_map(family)
    }

    pub fn function_ids(&self) -> impl Iterator<Item = u32> {
        // Each has a name, so a module cannot claim more of them than it has bytes.
        (1..=self.functions).take(self.strings.len())
    }

    pub fn is_field(&self, site: u32) -> bool {
        site != 0 && self.get(site).file.is_empty()
    }

    /// Site 0, like any unknown number, is nowhere.
    pub fn get(&self, site: u32) -> Site<'a> {
        let record = self.records.chunks_exact(RECORD_BYTES).nth((site as usize).wrapping_sub(1));
        let Some((fields, _)) = record.map(<[u8]>::as_chunks) else { return Site::default() };
        let [function_id, function, file, line, variable] =
            std::array::from_fn(|index| u32::from_le_bytes(fields[index]));
        let string = |at: u32| {
            let rest = self.strings.get(at as usize..).unwrap_or_default();
            CStr::from_bytes_until_nul(rest).unwrap_or_default().to_str().unwrap_or_default()
        };
        Site {
            function_id,
            function: string(function),
            file: string(file),
            line,
            variable: string(variable),
        }
    }
}

/// Numbers the sites while a service is built.
#[derive(Default)]
pub struct SiteTable {
    records: Vec<u8>,
    strings: String,
    entrusted: Vec<u8>,
    families: Vec<u8>,
    kin: Vec<u8>,
    expected: Vec<u8>,
    relations: Vec<u8>,
    lists: Vec<u8>,
    interned: HashMap<String, u32>,
    functions: HashMap<String, [u32; 4]>,
    numbers: HashMap<[u32; 5], u32>,
}

impl SiteTable {
    pub fn sites(&self) -> Sites<'_> {
        Sites {
            records: &self.records,
            strings: self.strings.as_bytes(),
            entrusted: &self.entrusted,
            families: &self.families,
            kin: &self.kin,
            expected: &self.expected,
            relations: &self.relations,
            lists: &self.lists,
            functions: self.functions.len() as u32,
        }
    }

    pub fn declare(&mut self, symbol: &str, name: &str, file: &str, line: u32) {
        let record = [self.functions.len() as u32 + 1, self.intern(name), self.intern(file), line];
        self.functions.insert(symbol.to_string(), record);
    }

    /// One site stands for a whole line of a function.
    pub fn code(&mut self, symbol: &str, line: u32) -> u32 {
        self.variable(symbol, line, "")
    }

    pub fn function_id(&self, symbol: &str) -> Option<u32> {
        self.functions.get(symbol).map(|[id, ..]| *id)
    }

    pub fn entrance(&mut self, symbol: &str) -> u32 {
        self.code(symbol, self.functions[symbol][3])
    }

    pub fn variable(&mut self, symbol: &str, line: u32, name: &str) -> u32 {
        let ([id, function, file, _], name) = (self.functions[symbol], self.intern(name));
        let record = [id, function, file, line, name];
        let site = self.numbers.get(&record).copied().unwrap_or_else(|| self.add(record));
        self.numbers.insert(record, site);
        site
    }

    /// Stands for the blocks that a line has this constructor make.
    pub fn made(&mut self, symbol: &str, line: u32, constructor: &str) -> u32 {
        let ([id, function, file, _], [maker, ..]) =
            (self.functions[symbol], self.functions[constructor]);
        let (key, record) =
            ([id, function, file, line, !maker], [id, function, file, line, self.intern("")]);
        let site = self.numbers.get(&key).copied().unwrap_or_else(|| self.add(record));
        self.numbers.insert(key, site);
        site
    }

    /// A field can be blamed as a function can. Unlike a function, it is in no file.
    pub fn field(&mut self, name: &str) -> u32 {
        if !self.functions.contains_key(name) {
            self.declare(name, name, "", 0);
        }
        self.entrance(name)
    }

    pub fn entrust(&mut self, symbol: &str, array: u32) {
        self.entrusted
            .extend(self.functions.get(symbol).iter().flat_map(|[id, ..]| pair(*id, array)));
    }

    /// To be called in order.
    pub fn expect(&mut self, site: u32, write: bool, family: u32) {
        self.expected.extend(pair(site << 1 | u32::from(write), family));
    }

    pub fn relate(&mut self, families: Vec<(u32, u32)>, kin: Vec<(u32, u32)>) {
        [self.families, self.kin] = [families, kin]
            .map(|pairs| pairs.into_iter().flat_map(|(object, head)| pair(object, head)).collect());
    }

    /// Many sites have the same relatives, so each list is kept once.
    pub fn list(&mut self, all: BTreeMap<(Relation, u32), BTreeSet<Relative>>) {
        let mut kept = HashMap::new();
        for ((relation, site), relatives) in all.iter().filter(|(_, it)| !it.is_empty()) {
            let words = relatives.iter().map(|relative| match relative {
                Relative::Function(id) => 2 * id,
                Relative::Family(label) => 2 * label + 1,
            });
            let words = [relatives.len() as u32].into_iter().chain(words);
            let list: Vec<_> = words.flat_map(u32::to_le_bytes).collect();
            let at = *kept.entry(list).or_insert_with_key(|list| {
                self.lists.extend(list);
                (self.lists.len() - list.len()) as u32 / 4
            });
            self.relations.extend(pair(relation.key(*site), at));
        }
    }

    pub fn global(&mut self, file: &str, name: &str) -> u32 {
        let record = [0, self.intern(""), self.intern(file), 0, self.intern(name)];
        self.add(record)
    }

    fn add(&mut self, record: [u32; 5]) -> u32 {
        self.records.extend(record.into_iter().flat_map(u32::to_le_bytes));
        (self.records.len() / RECORD_BYTES) as u32
    }

    fn intern(&mut self, string: &str) -> u32 {
        *self.interned.entry(string.to_string()).or_insert_with(|| {
            let at = self.strings.len() as u32;
            self.strings.extend([string, "\0"]);
            at
        })
    }
}
