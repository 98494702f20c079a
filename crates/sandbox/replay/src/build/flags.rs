//! Extracts each source's compiler flags from `compile_commands.json`.
//!
//! Only flags that change what the source means are taken: search paths, macros and the dialect.
//! The sandbox chooses its own optimization, warnings, sanitizers and target processor.

use std::collections::HashMap;
use std::path::{Component, Path, PathBuf};

use serde::Deserialize;

use crate::Error;

/// Flags whose value is a folder.
const FOLDER_FLAGS: [&str; 4] = ["-I", "-isystem", "-iquote", "-idirafter"];
/// Flags whose value is a header, which may also be found on the search path.
const HEADER_FLAGS: [&str; 2] = ["-include", "-imacros"];
const MACRO_FLAGS: [&str; 2] = ["-D", "-U"];
const DIALECT_FLAGS: &str = "-ansi -fcommon -fno-common -fsigned-char -funsigned-char \
    -fshort-enums -fshort-wchar -fgnu89-inline -fms-extensions -ftrigraphs -trigraphs";

#[derive(Deserialize)]
struct Entry {
    directory: PathBuf,
    file: PathBuf,
    arguments: Option<Vec<String>>,
    command: Option<String>,
}

#[derive(Clone, Default)]
pub struct Flags {
    pub words: Vec<String>,
    /// Whether the recorded command compiles the source as C++.
    pub is_cpp: bool,
}

impl Flags {
    /// The folders that these flags add to the search for headers.
    pub fn folders(&self) -> impl Iterator<Item = &str> {
        self.words.iter().enumerate().filter_map(|(at, word)| {
            let joined = FOLDER_FLAGS.iter().find_map(|flag| word.strip_prefix(flag))?;
            if joined.is_empty() {
                self.words.get(at + 1).map(String::as_str)
            } else {
                Some(joined)
            }
        })
    }
}

/// Returns the flags for each of the service's sources, in order. Paths are given for a compiler
/// that runs in the service's folder.
pub fn for_sources(
    service: &Path,
    sources: &[String],
    database: Option<&str>,
    include: &[String],
    defines: &[String],
) -> Result<Vec<Flags>, Error> {
    let mut flags = match database {
        Some(database) => recorded(service, &service.join(database), sources)?,
        None => vec![Flags::default(); sources.len()],
    };
    for flags in &mut flags {
        flags.words.extend(include.iter().map(|folder| format!("-I{folder}")));
        flags.words.extend(defines.iter().map(|define| format!("-D{define}")));
    }
    Ok(flags)
}

fn recorded(service: &Path, path: &Path, sources: &[String]) -> Result<Vec<Flags>, Error> {
    let bad = |problem: String| Error::service(path, problem);
    let text = std::fs::read(path).map_err(Error::file(path))?;
    let entries: Vec<Entry> = serde_json::from_slice(&text).map_err(|it| bad(it.to_string()))?;
    let service = service.canonicalize().map_err(Error::file(service))?;

    let mut found = find(&entries, sources, &service, path, None);
    // If the service has been copied or moved, the database still has the paths of its old folder.
    let old_folder =
        found.iter().all(Option::is_none).then(|| old_folder(&entries, sources)).flatten();
    if old_folder.is_some() {
        found = find(&entries, sources, &service, path, old_folder.as_deref());
    }
    if found.iter().all(Option::is_none) {
        return Err(bad("it has an entry for none of `sources`".to_string()));
    }
    let flags = sources.iter().zip(found).map(|(source, found)| {
        let Some((entry, directory)) = found else { return Ok(Flags::default()) };
        let words = entry.arguments.clone().or_else(|| shlex::split(entry.command.as_ref()?));
        let words = words.ok_or_else(|| bad(format!("the command for {source} is unreadable")))?;
        let is_cpp = is_cpp(&words);
        Ok(Flags { words: select(&words, &directory, &service, old_folder.as_deref()), is_cpp })
    });
    flags.collect()
}

/// Finds each source's entry, and the folder in which its command would run now.
fn find<'a>(
    entries: &'a [Entry],
    sources: &[String],
    service: &Path,
    database: &Path,
    old_folder: Option<&Path>,
) -> Vec<Option<(&'a Entry, PathBuf)>> {
    // A file that is compiled twice, as for a static and a shared library, keeps its first entry.
    let mut by_file = HashMap::new();
    for entry in entries {
        // The format requires an absolute directory, but a handwritten database may have a relative
        // one.
        let bases = [service, database.parent().unwrap_or(service)];
        let located = bases.iter().find_map(|base| {
            let directory = base.join(moved(&entry.directory, old_folder, service));
            let file = directory.join(moved(&entry.file, old_folder, service));
            Some((file.canonicalize().ok()?, directory))
        });
        if let Some((file, directory)) = located {
            by_file.entry(file).or_insert((entry, directory));
        }
    }
    let entry = |source| by_file.get(&service.join(source).canonicalize().ok()?).cloned();
    sources.iter().map(entry).collect()
}

/// Guesses where the service's folder was when the database was recorded, by finding a recorded
/// path that ends in one of `sources`. The longest source is used, as it is the least likely to
/// match by chance.
fn old_folder(entries: &[Entry], sources: &[String]) -> Option<PathBuf> {
    let files = entries.iter().map(|entry| without_dots(&entry.directory.join(&entry.file)));
    let files: Vec<_> = files.collect();
    let folders = sources.iter().filter_map(|source| {
        let source = without_dots(Path::new(source));
        let (file, depth) = (files.iter().find(|it| it.ends_with(&source))?, source.iter().count());
        Some((depth, file.ancestors().nth(depth)?))
    });
    folders.max().map(|(_, folder)| folder.to_path_buf())
}

fn without_dots(path: &Path) -> PathBuf {
    let mut plain = PathBuf::new();
    for component in path.components().filter(|it| *it != Component::CurDir) {
        if component != Component::ParentDir || !plain.pop() {
            plain.push(component);
        }
    }
    plain
}

fn moved(path: &Path, old_folder: Option<&Path>, service: &Path) -> PathBuf {
    let inside = old_folder.and_then(|old_folder| path.strip_prefix(old_folder).ok());
    inside.map_or(path.to_path_buf(), |inside| service.join(inside))
}

fn is_cpp(words: &[String]) -> bool {
    words.first().is_some_and(|compiler| compiler.contains("++"))
        || words.iter().any(|word| word == "-xc++")
        || words.windows(2).any(|pair| pair == ["-x", "c++"])
}

/// Selects the flags to keep from a command that ran in `directory`.
fn select(
    words: &[String],
    directory: &Path,
    service: &Path,
    old_folder: Option<&Path>,
) -> Vec<String> {
    // Paths inside the service become relative, so that the module is the same in any folder.
    let locate = |path: &str| {
        let path =
            directory.join(moved(Path::new(path), old_folder, service)).canonicalize().ok()?;
        Some(Path::new(".").join(path.strip_prefix(service).unwrap_or(&path)).display().to_string())
    };
    let (mut words, mut kept) =
        (words.iter().skip(1).filter(|word| *word != "-Xclang"), Vec::new());
    while let Some(word) = words.next() {
        let mut with_value = FOLDER_FLAGS.iter().chain(&HEADER_FLAGS).chain(&MACRO_FLAGS);
        if word == "-include-pch" {
            words.next();
        } else if let Some(flag) = with_value.find(|flag| word.starts_with(**flag)) {
            let joined = Some(&word[flag.len()..]).filter(|value| !value.is_empty());
            let Some(value) = joined.or_else(|| words.next().map(String::as_str)) else { break };
            let value = match flag {
                _ if FOLDER_FLAGS.contains(flag) => locate(value),
                _ if HEADER_FLAGS.contains(flag) => locate(value).or(Some(value.to_string())),
                _ => Some(value.to_string()),
            };
            kept.extend(value.into_iter().flat_map(|value| [flag.to_string(), value]));
        } else if word.starts_with("-std=") || DIALECT_FLAGS.split_whitespace().any(|it| it == word)
        {
            kept.push(word.clone());
        } else if word == "-pthread" {
            kept.push("-D_REENTRANT".to_string());
        }
    }
    kept
}
