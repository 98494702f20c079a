//! The files that a service may read. They are compiled into the module, as constants of its C library.

use std::fmt::Write;
use std::path::Path;

use super::Config;
use crate::Error;
use crate::limits::FILES_BYTES_MAX;

/// `NAME_MAX` on Linux.
const NAME_BYTES_MAX: usize = 255;

/// Returns the C source that defines `__cordon_listed` and `__cordon_unlisted`, which `cordon_files.h` declares.
pub fn table(service: &Path, config: &Config) -> Result<String, Error> {
    let refuse = |problem| Error::Config { path: service.join("service.toml"), problem };
    let mut files = Vec::new();
    for (name, source) in &config.files {
        let path = absolute(name)
            .ok_or_else(|| refuse(format!("{name:?} in `files` is not a plain path to a file")))?;
        let source = service.join(source);
        files.push((path, std::fs::read(&source).map_err(Error::file(&source))?));
    }
    if files.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() > FILES_BYTES_MAX {
        return Err(refuse(format!("`files` may hold {FILES_BYTES_MAX} bytes in all")));
    }
    files.sort();
    let rows = files.iter().map(|(path, bytes)| {
        format!("{{{}, {}, {}}},\n", literal(path.as_bytes()), literal(bytes), bytes.len())
    });
    let rows: String = rows.collect();
    let mut unlisted = String::new();
    for name in config.unlisted.iter().flatten() {
        let path = absolute(name)
            .ok_or_else(|| refuse(format!("{name:?} in `unlisted` is not a plain path")))?;
        unlisted += &(literal(path.as_bytes()) + ", ");
    }
    Ok(format!(
        "#include <cordon_files.h>\nconst struct listed __cordon_listed[] = {{\n{rows}{{0}}}};\n\
         const char *const __cordon_unlisted[] = {{{unlisted}0}};\n\
         const int __cordon_has_unlisted = {};\n",
        u8::from(config.unlisted.is_some())
    ))
}

/// Returns the absolute form of a plain path. The program starts in the root folder.
fn absolute(name: &str) -> Option<String> {
    let parts: Vec<_> = name.split('/').filter(|part| !["", "."].contains(part)).collect();
    let is_plain = |part: &&str| *part != ".." && part.len() <= NAME_BYTES_MAX;
    (!parts.is_empty() && parts.iter().all(is_plain)).then(|| format!("/{}", parts.join("/")))
}

fn literal(bytes: &[u8]) -> String {
    let mut text = String::new();
    bytes.iter().for_each(|byte| _ = write!(text, "\\{byte:o}"));
    format!("\"{text}\"")
}
