//! Makes the linker's `--wrap` work for calls that compiled code makes through the undo log's stand-ins. The linker cannot
//! redirect a stand-in's own call if the runtime defines the function too, or if it is linking a library.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::Path;

use crate::{Error, link, namesakes, parts};

/// The linker's arguments that send those stand-ins' calls to the program's own wrappers, for the job `link`.
pub(crate) fn redirect(
    link: &[String],
    folder: &Path,
    is_library: bool,
) -> Result<Vec<OsString>, Error> {
    let names = BTreeSet::from_iter(link::values_of("wrap", link));
    let mut arguments = Vec::new();
    if names.is_empty() {
        return Ok(arguments);
    }
    let defined = link::functions([parts::runtime()?])?;
    let archived = namesakes::list_libraries(".a", &["-gPp", "--defined-only"], link, folder)?;
    let archived = link::names_in(&archived, &['T', 'W']);
    let is_lld =
        link.first().and_then(|it| it.rsplit('/').next()).is_some_and(|it| it.contains("lld"));
    for name in names {
        let has_detour = (is_library || defined.contains(name))
            && defined.contains(&format!("cordon_logged_{name}"));
        if has_detour {
            arguments.push(format!("--wrap=cordon_logged_{name}").into());
            arguments.push(parts::detour(name)?.into());
        }
        // A weak reference takes nothing from an archive. The detour's is weak, and lld makes a wrapper as weak as the
        // runtime's function.
        let is_weak = has_detour || (is_lld && !is_library && defined.contains(name));
        if is_weak && archived.contains(&format!("__wrap_{name}")) {
            arguments.push(format!("--undefined=__wrap_{name}").into());
        }
    }
    Ok(arguments)
}
