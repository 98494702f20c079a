//! Makes the linker's `--wrap` work for the functions that the runtime itself defines. Compiled code calls the undo log's
//! stand-in for such a function, and the linker does not redirect the stand-in's call, which stays within one file.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::Path;

use crate::{Error, link, parts};

/// The linker's arguments that send those stand-ins' calls to the program's own wrappers, for the job `link`.
pub(crate) fn redirect(runtime: &Path, link: &[String]) -> Result<Vec<OsString>, Error> {
    let names = BTreeSet::from_iter(link::values_of("wrap", link));
    let mut arguments = Vec::new();
    if names.is_empty() {
        return Ok(arguments);
    }
    let defined = link::functions([runtime])?;
    for name in names {
        if defined.contains(name) && defined.contains(&format!("cordon_logged_{name}")) {
            arguments.push(format!("--wrap=cordon_logged_{name}").into());
            // The wrapper may be in an archive, and nothing else need refer to it.
            arguments.push(format!("--undefined=__wrap_{name}").into());
            arguments.push(parts::detour(name)?.into());
        }
    }
    Ok(arguments)
}
