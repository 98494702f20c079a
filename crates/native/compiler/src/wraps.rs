//! Makes the linker's `--wrap` work for calls that compiled code makes through the undo log's stand-ins. The linker cannot
//! redirect a stand-in's own call if the runtime defines the function too, or if it is linking a library.

use std::collections::BTreeSet;
use std::ffi::OsString;

use crate::{Error, link, parts};

/// The linker's arguments that send those stand-ins' calls to the program's own wrappers, for the job `link`.
pub(crate) fn redirect(link: &[String], is_library: bool) -> Result<Vec<OsString>, Error> {
    let names = BTreeSet::from_iter(link::values_of("wrap", link));
    let mut arguments = Vec::new();
    if names.is_empty() {
        return Ok(arguments);
    }
    let defined = link::functions([parts::runtime()?])?;
    for name in names {
        if (is_library || defined.contains(name))
            && defined.contains(&format!("cordon_logged_{name}"))
        {
            arguments.push(format!("--wrap=cordon_logged_{name}").into());
            arguments.push(parts::detour(name)?.into());
        }
    }
    Ok(arguments)
}
