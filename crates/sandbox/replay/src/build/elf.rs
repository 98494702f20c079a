//! Finds the loader and the shared libraries that a program needs.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use cordon_native::identity;
pub use cordon_native::identity::loader_of;
use object::LittleEndian;
use object::elf::{self, FileHeader64};
use object::read::elf::{Dyn, FileHeader, SectionHeader};

use crate::Error;

type Header = FileHeader64<LittleEndian>;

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

/// The name and version in the note that a linker writes for `--package-metadata`.
pub fn package_of(bytes: &[u8]) -> Option<String> {
    let sections = Header::parse(bytes).ok()?.sections(LittleEndian, bytes).ok()?;
    let section = sections.section_by_name(LittleEndian, b".note.package")?.1;
    let note = section.notes(LittleEndian, bytes).ok()??.next().ok()??;
    let text = note.desc().split(|it| *it == 0).next()?;
    let about: serde_json::Value = serde_json::from_slice(text).ok()?;
    Some(format!("{} {}", about["name"].as_str()?, about["version"].as_str()?))
}

pub fn libraries(
    loader: &Path,
    file: &Path,
    folder: &Path,
) -> Result<BTreeMap<String, PathBuf>, Error> {
    identity::libraries(loader, file, folder).map_err(|why| {
        let advice = "Link it with -Wl,-rpath, or set LD_LIBRARY_PATH";
        Error::service(file, format!("it cannot be loaded: {why}. {advice}"))
    })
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
