//! Links the IR of the compiled files into one program, and drops whatever the harness cannot
//! reach.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::long_double;
use super::syntax::{Function, Global, Instruction, Origin};
use super::text::{self, bare, field, names, rename};
use crate::Error;

/// A translation unit: one C file, and the IR that clang printed for it.
pub struct Unit {
    pub file: String,
    pub origin: Origin,
    pub ir: String,
}

impl Unit {
    pub fn new(file: &str, origin: Origin, ir: &str) -> Unit {
        Unit { file: file.to_string(), origin, ir: long_double::lower(ir) }
    }
}

#[derive(Default)]
pub struct Linked {
    pub types: BTreeMap<String, String>,
    pub globals: BTreeMap<String, Global>,
    pub functions: BTreeMap<String, Function>,
    /// The intrinsics, and the functions that the host is expected to supply.
    pub declarations: BTreeMap<String, Function>,
    /// The priority and name of each constructor, in the order in which they run.
    pub constructors: Vec<(u32, String)>,
}

pub fn link(units: &[Unit]) -> Result<Linked, Error> {
    let scopes = resolve(units)?;
    let mut linked = Linked::default();
    for (index, (unit, scope)) in units.iter().zip(&scopes).enumerate() {
        let ir = unit.ir.replace("getelementptr inbounds", "getelementptr");
        let lines = ir.lines().map(|line| {
            rename(line, |name| match name.starts_with("%struct.") || name.starts_with("%union.") {
                true => Some(text::derived(name, &index.to_string())),
                false => scope.get(name).cloned(),
            })
        });
        Reader::new(unit, &ir).read(lines, index, &mut linked)?;
    }
    linked.constructors.sort_by_key(|(priority, _)| *priority);
    linked.prune();
    Ok(linked)
}

/// Returns the global name that a line defines or declares, and the keywords that give its linkage.
fn symbol(line: &str) -> Option<(&str, Vec<&str>)> {
    let is_function = line.starts_with("define ") || line.starts_with("declare ");
    if !is_function && !line.starts_with('@') {
        return None;
    }
    let (at, name) = names(line).find(|(_, name)| name.starts_with('@'))?;
    let words = if is_function { &line[..at] } else { &line[name.len()..] };
    Some((name, words.split(' ').take(7).collect()))
}

/// Returns the standard name of a function. glibc's headers redirect some calls to variants, such
/// as `fopen64`, that behave the same here.
fn public_name(name: &str) -> &str {
    let name = bare(name).trim_start_matches("__isoc99_").trim_start_matches("__isoc23_");
    const LARGE_FILE: &str = "fopen freopen tmpfile open stat fstat fseeko ftello lseek \
        lstat fcntl ftruncate mmap pread pwrite mkstemp fgetpos fsetpos \
        openat creat readdir glob globfree sendfile posix_fadvise getrlimit setrlimit";
    let plain = name.strip_suffix("64");
    plain.filter(|plain| LARGE_FILE.split(' ').any(|known| known == *plain)).unwrap_or(name)
}

/// Resolves each unit's global names. A definition is renamed `@"name:unit"`. A service's
/// definition overrides the C library's, and a strong definition overrides a weak one.
fn resolve(units: &[Unit]) -> Result<Vec<HashMap<&str, String>>, Error> {
    let any = |words: &[&str], these: &[&str]| words.iter().any(|word| these.contains(word));
    let mut scopes = vec![HashMap::new(); units.len()];
    let mut public: HashMap<&str, ((Origin, bool), usize, String)> = HashMap::new();
    for (index, unit) in units.iter().enumerate() {
        for line in unit.ir.lines() {
            let Some((name, words)) = symbol(line) else { continue };
            if any(&words, &["declare", "external", "extern_weak", "appending"]) {
                continue;
            }
            let aliased = names(line).last().filter(|_| words.contains(&"alias"));
            let defined = aliased.map_or(name, |(_, target)| target);
            let unique = match unit.origin == Origin::Runtime && name.starts_with("@cordon_") {
                true => name.to_string(),
                false => text::derived(defined, &index.to_string()),
            };
            if any(&words, &["internal", "private", "available_externally"]) {
                scopes[index].insert(name, unique);
                continue;
            }
            let rank = (unit.origin, !any(&words, &["weak", "weak_odr", "linkonce_odr", "common"]));
            match public.get(public_name(name)) {
                Some((other, at, _)) if *other == rank && rank.1 => {
                    let files = [units[*at].file.clone(), unit.file.clone()];
                    return Err(Error::DefinedTwice { name: bare(name).to_string(), files });
                }
                Some((other, ..)) if *other >= rank => {}
                _ => drop(public.insert(public_name(name), (rank, index, unique))),
            }
        }
    }
    for (unit, scope) in units.iter().zip(&mut scopes) {
        for (name, words) in unit.ir.lines().filter_map(symbol) {
            let found = public.get(public_name(name)).map(|(.., unique)| unique.clone());
            if let Some(unique) = found.or(words.contains(&"extern_weak").then(|| "null".into())) {
                scope.entry(name).or_insert(unique);
            }
        }
    }
    Ok(scopes)
}

struct Reader<'a> {
    unit: &'a Unit,
    /// The unit's metadata nodes and attribute groups, keyed by names such as `!1` and `#1`.
    nodes: HashMap<&'a str, &'a str>,
}

impl<'a> Reader<'a> {
    fn new(unit: &'a Unit, ir: &'a str) -> Self {
        let lines = ir.lines().map(|line| line.trim_start_matches("attributes "));
        let nodes = lines.filter(|line| line.starts_with(['!', '#']));
        Reader { unit, nodes: nodes.filter_map(|line| line.split_once(" = ")).collect() }
    }

    fn read(
        &self,
        mut lines: impl Iterator<Item = String>,
        index: usize,
        linked: &mut Linked,
    ) -> Result<(), Error> {
        let Unit { file, origin, .. } = self.unit;
        let ours =
            |name: &str| name.ends_with(&format!(":{index}\"")) || *origin == Origin::Runtime;
        while let Some(line) = lines.next() {
            if let (true, Some((name, ty))) = (line.starts_with('%'), line.split_once(" = type ")) {
                linked.types.insert(name.to_string(), ty.to_string());
            }
            let Some((name, words)) = symbol(&line) else { continue };
            if words[0] == "define" {
                let function = self.function(&line, &mut lines)?;
                if ours(name) {
                    linked.functions.insert(name.to_string(), function);
                }
            } else if words[0] == "declare" {
                let header = Function::parse_header(&line, *origin);
                let header = header.ok_or_else(|| self.unreadable(&line))?;
                linked.declarations.insert(name.to_string(), header);
            } else if name == "@llvm.global_ctors" {
                let entries = line.split("{ i32 ").filter_map(|entry| {
                    Some((entry.split(',').next()?.parse().ok()?, names(entry).next()?.1.into()))
                });
                linked.constructors.extend(entries);
            } else if ours(name) && !words.contains(&"external") && !words.contains(&"alias") {
                let global = Global::parse(&line, file, *origin);
                linked.globals.insert(name.into(), global.ok_or_else(|| self.unreadable(&line))?);
            }
        }
        Ok(())
    }

    fn function(
        &self,
        header: &str,
        lines: &mut impl Iterator<Item = String>,
    ) -> Result<Function, Error> {
        let parsed = Function::parse_header(header.trim_end_matches(" {"), self.unit.origin);
        let mut function = parsed.ok_or_else(|| self.unreadable(header))?;
        let group = header.split(' ').find(|word| word.starts_with('#'));
        let group = group.and_then(|group| self.nodes.get(group));
        let is_given = |attribute: &&str| group.is_some_and(|group| group.contains(attribute));
        function.inlining = ["alwaysinline", "noinline"].into_iter().find(is_given).unwrap_or("");
        function.exempt = !group.is_some_and(|group| group.contains(" sanitize_address"));
        let file = self.debug(header, "file").and_then(|file| self.nodes.get(file));
        let file = file.and_then(|file| field(file, "filename")).unwrap_or(&self.unit.file);
        function.file = file.trim_start_matches("./").to_string();
        function.line = self.line(header).unwrap_or(0);
        let mut pending = String::new();
        for line in lines.take_while(|line| line != "}").skip(1) {
            pending += line.split(" ; preds").next().unwrap_or_default();
            let text = pending.trim();
            // A switch spans several lines, which are joined into one instruction.
            if text.is_empty() || (text.starts_with("switch ") && !line.starts_with("  ]")) {
                continue;
            }
            let line = self.line(text).unwrap_or(function.line);
            let instruction = Instruction::parse(text.split(", !").next().unwrap_or(text), line);
            let instruction = instruction.ok_or_else(|| self.unreadable(text))?;
            let column = self.debug(text, "column").and_then(|it| it.parse().ok()).unwrap_or(0);
            function.body.push(Instruction { column, ..instruction });
            pending.clear();
        }
        Ok(function)
    }

    fn debug(&self, text: &str, key: &str) -> Option<&'a str> {
        field(self.nodes.get(text.split_once("!dbg ")?.1.split([',', ' ']).next()?)?, key)
    }

    fn line(&self, text: &str) -> Option<u32> {
        self.debug(text, "line")?.parse().ok().filter(|line| *line != 0)
    }

    fn unreadable(&self, text: &str) -> Error {
        let construct = text.chars().take(200).collect();
        Error::UnsupportedConstruct { file: self.unit.file.clone(), construct }
    }
}

impl Linked {
    /// Returns the global names that a function's body or a global's value mentions.
    pub fn mentions<'a>(&'a self, name: &str) -> impl Iterator<Item = &'a str> + use<'a> {
        let body = self.functions.get(name).into_iter().flat_map(|function| &function.body);
        let value = self.globals.get(name).map(|global| &global.value);
        let texts = body.map(|instruction| &instruction.text).chain(value);
        texts.flat_map(|text| names(text)).map(|(_, name)| name).filter(|n| n.starts_with('@'))
    }

    /// Drops everything that the runtime and the constructors cannot reach. Libraries often use
    /// unsupported calls in parts that the harness never runs.
    fn prune(&mut self) {
        let roots = self.functions.values().filter(|f| f.source_name.starts_with("cordon_"));
        let mut queue: Vec<&str> = roots.map(|function| function.name.as_str()).collect();
        queue.extend(self.constructors.iter().map(|(_, name)| name.as_str()));
        let mut reached = BTreeSet::new();
        while let Some(name) = queue.pop() {
            if reached.insert(name.to_string()) {
                queue.extend(self.mentions(name));
            }
        }
        self.globals.retain(|name, _| reached.contains(name));
        self.functions.retain(|name, _| reached.contains(name));
        self.declarations.retain(|n, _| reached.contains(n) && !self.functions.contains_key(n));
    }
}
