//! Tells which build a server runs: by its executable, and by those of its libraries that have checks.
//!
//! Other libraries differ from host to host, and no fault is ever named after them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Seek};
use std::path::{Path, PathBuf};
use std::process::Command;

use object::elf::{self, FileHeader64};
use object::read::elf::{FileHeader, ProgramHeader};
use object::{LittleEndian, ReadCache};

use crate::sites::SITES_SECTION;

type Header = FileHeader64<LittleEndian>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Identity {
    /// The BLAKE3 hash of the executable.
    pub program: [u8; 32],
    /// From [`hash_libraries`]. Neither a sidecar nor a bundle of 0.2.0 has it.
    pub libraries: Option<[u8; 32]>,
}

impl Identity {
    /// The identity of a service with these programs, in any order. A change to any of them makes it another build.
    pub fn of_programs(programs: &[Self]) -> Self {
        if let [only] = programs {
            return *only;
        }
        let joined =
            |hashes: BTreeSet<[u8; 32]>| blake3::hash(Vec::from_iter(hashes).as_flattened()).into();
        Self {
            program: joined(programs.iter().map(|it| it.program).collect()),
            libraries: programs.iter().map(|it| it.libraries).collect::<Option<_>>().map(joined),
        }
    }

    /// The build that a server with this identity runs. `builds` begins with the newest, and the least key is that
    /// of the first to be enrolled.
    pub fn find<Key: Copy + Ord>(self, builds: &[(Key, Self)]) -> Option<Key> {
        let same = || builds.iter().filter(|it| it.1.program == self.program);
        // A server that does not name its libraries was started long ago, so it counts as not rolled out.
        let libraries = self.libraries.or_else(|| same().min_by_key(|it| it.0)?.1.libraries);
        let with = |libraries| same().find(|it| it.1.libraries == libraries);
        with(libraries).or_else(|| with(None)).map(|it| it.0)
    }
}

/// The hash of a program or a library, if it was built with `cordon cc`.
pub fn hash_if_checked(path: &Path) -> io::Result<Option<[u8; 32]>> {
    let cache = ReadCache::new(File::open(path)?);
    let sections = Header::parse(&cache).and_then(|it| it.sections(LittleEndian, &cache));
    if !sections
        .is_ok_and(|it| it.section_by_name(LittleEndian, SITES_SECTION.as_bytes()).is_some())
    {
        return Ok(None);
    }
    let mut file = cache.into_inner();
    file.rewind()?;
    Ok(Some(blake3::Hasher::new().update_reader(file)?.finalize().into()))
}

/// One hash for all the checked libraries that `program` needs at its start. See [`libraries`].
pub fn hash_libraries(loader: &Path, program: &Path, folder: &Path) -> io::Result<[u8; 32]> {
    let mut hashes = BTreeSet::new();
    // The kernel resolves links before the loader looks beside the program.
    for path in libraries(loader, &program.canonicalize()?, folder)?.values() {
        hashes.extend(hash_if_checked(path)?);
    }
    Ok(blake3::hash(Vec::from_iter(hashes).as_flattened()).into())
}

/// Returns the loader that a dynamically linked x86-64 program names.
pub fn loader_of(program: &[u8]) -> Option<PathBuf> {
    let header =
        Header::parse(program).ok().filter(|it| it.e_machine(LittleEndian) == elf::EM_X86_64)?;
    let mut segments = header.program_headers(LittleEndian, program).ok()?.iter();
    let name = segments.find_map(|it| it.interpreter(LittleEndian, program).ok()?)?;
    Some(str::from_utf8(name).ok()?.into())
}

/// Asks the loader where each library of `file` is, by name, if it starts in `folder`. That runs none of the file's code.
pub fn libraries(
    loader: &Path,
    file: &Path,
    folder: &Path,
) -> io::Result<BTreeMap<String, PathBuf>> {
    let mut command = Command::new(loader);
    let output =
        command.arg("--list").arg(file).current_dir(folder).env_remove("LD_PRELOAD").output()?;
    if !output.status.success() {
        return Err(io::Error::other(String::from_utf8_lossy(&output.stderr).trim()));
    }
    let library = |line: &str| {
        let (line, _address) = line.trim().rsplit_once(" (")?;
        let (name, path) = line.split_once(" => ").unwrap_or((line, line));
        let is_file = name != path || name.contains('/');
        let name = name.rsplit('/').next()?.to_string();
        (is_file && Path::new(line) != loader && !name.starts_with("ld-linux"))
            .then(|| (name, folder.join(path)))
    };
    Ok(String::from_utf8_lossy(&output.stdout).lines().filter_map(library).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_of_either_version_is_never_taken_for_a_build_with_other_libraries() {
        let with = |libraries: Option<u8>| Identity {
            program: [0; 32],
            libraries: libraries.map(|it| [it; 32]),
        };
        let builds =
            [(3, Some(2)), (2, Some(2)), (1, Some(1)), (0, None)].map(|it| (it.0, with(it.1)));
        let found = |builds| [Some(2), Some(1), Some(9), None].map(|it| with(it).find(builds));
        assert_eq!(found(&builds[..]), [3, 1, 0, 0].map(Some));
        assert_eq!(found(&builds[..3]), [Some(3), Some(1), None, Some(1)]);
    }
}
