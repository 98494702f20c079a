//! Finds the loader and the shared libraries that a program needs.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;

use object::LittleEndian;
use object::elf::{self, FileHeader64};
use object::read::elf::{Dyn, FileHeader, ProgramHeader, SectionHeader};

use crate::Error;

type Header = FileHeader64<LittleEndian>;

/// Returns the loader that a dynamically linked x86-64 program names.
pub fn loader_of(program: &[u8]) -> Option<PathBuf> {
    let header =
        Header::parse(program).ok().filter(|it| it.e_machine(LittleEndian) == elf::EM_X86_64)?;
    let mut segments = header.program_headers(LittleEndian, program).ok()?.iter();
    let name = segments.find_map(|it| it.interpreter(LittleEndian, program).ok()?)?;
    Some(str::from_utf8(name).ok()?.into())
}

pub fn is_elf(bytes: &[u8]) -> bool {
    bytes.starts_with(&elf::ELFMAG)
}

pub fn is_library(bytes: &[u8]) -> bool {
    let is_shared = |it: &Header| {
        (it.e_type(LittleEndian), it.e_machine(LittleEndian)) == (elf::ET_DYN, elf::EM_X86_64)
    };
    Header::parse(bytes).is_ok_and(is_shared) && loader_of(bytes).is_none()
}

pub fn imports(bytes: &[u8], name: &str) -> bool {
    let sections = Header::parse(bytes).and_then(|it| it.sections(LittleEndian, bytes));
    sections.and_then(|it| it.symbols(LittleEndian, bytes, elf::SHT_DYNSYM)).is_ok_and(|symbols| {
        symbols.iter().any(|it| symbols.symbol_name(LittleEndian, it) == Ok(name.as_bytes()))
    })
}

/// Asks the loader where each library of `file` is, by name. That runs none of the file's code.
pub fn libraries(
    loader: &Path,
    file: &Path,
    folder: &Path,
) -> Result<BTreeMap<String, PathBuf>, Error> {
    let mut command = Command::new(loader);
    command.arg("--list").arg(file).current_dir(folder).env_remove("LD_PRELOAD");
    let output = command.output().map_err(Error::file(loader))?;
    if !output.status.success() {
        let why = String::from_utf8_lossy(&output.stderr);
        let advice = "Link it with -Wl,-rpath, or set LD_LIBRARY_PATH";
        return Err(Error::service(file, format!("it cannot be loaded: {}. {advice}", why.trim())));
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

/// Makes a file ask for each library by its bare name. One that was linked by its path would otherwise
/// be looked for at that path, outside the bundle.
pub fn forget_library_folders(bytes: &mut [u8]) {
    for (at, name) in needed_by_path(bytes).unwrap_or_default() {
        bytes[at..at + 8].copy_from_slice(&name.to_le_bytes());
    }
}

/// Lists where each such library's name is referred to, and the offset of the last part of that name.
fn needed_by_path(bytes: &[u8]) -> Option<Vec<(usize, u64)>> {
    let sections = Header::parse(bytes).ok()?.sections(LittleEndian, bytes).ok()?;
    let dynamic = sections.iter().find(|it| it.sh_type(LittleEndian) == elf::SHT_DYNAMIC)?;
    let (entries, names) = dynamic.dynamic(LittleEndian, bytes).ok()??;
    let names = sections.strings(LittleEndian, bytes, names).ok()?;
    let start = dynamic.sh_offset(LittleEndian) as usize;
    let needed =
        entries.iter().enumerate().filter(|(_, it)| it.d_tag(LittleEndian) == elf::DT_NEEDED);
    let shortened = needed.filter_map(|(index, entry)| {
        let slash = memchr::memrchr(b'/', entry.string(LittleEndian, names).ok()?)?;
        Some((start + index * 16 + 8, entry.d_val(LittleEndian) + slash as u64 + 1))
    });
    Some(shortened.collect())
}
