//! Keeps a program's version script from hiding the runtime. Its libraries would go unchecked, and the C library would
//! use another heap than the program.

use std::ffi::OsString;
use std::fs;
use std::path::Path;

use crate::{Error, cache, link};

const SCRIPT: &str = "exports.map";

/// The script without its comments.
fn uncommented(mut script: &str) -> String {
    let mut kept = String::new();
    while let Some(start) = [script.find("/*"), script.find('#')].into_iter().flatten().min() {
        kept.extend([&script[..start], " "]);
        let end = if script[start..].starts_with('#') { "\n" } else { "*/" };
        script = script[start..].split_once(end).map_or("", |(_, rest)| rest);
    }
    kept + script
}

/// A `*` hides the runtime's functions even in a list of globals, since the C library asks for them under its own version.
fn hides_all_else(script: &str) -> bool {
    let script: String = script.split_whitespace().collect();
    script.replace("global:", ";").replace("local:", ";").split([';', '{']).any(|it| it == "*")
}

/// Only a script with no version's name can take the runtime's symbols, since `malloc` must have none.
fn with_globals(script: &str, names: &str) -> Option<String> {
    let body = script.trim_start().strip_prefix('{')?.trim_start();
    let listed = body.strip_prefix("global").and_then(|rest| rest.trim_start().strip_prefix(':'));
    Some(format!("{{ global: {names} {}", listed.unwrap_or(body)))
}

/// Replaces, in `arguments`, each script of the job `link` that would hide the runtime's symbols. Returns more arguments,
/// which export them. GNU ld does not do that by itself for a function of the C library that a script lists.
pub(crate) fn keep_visible(
    runtime: &Path,
    link: &[String],
    folder: &Path,
    arguments: &mut [OsString],
) -> Result<Vec<String>, Error> {
    let mut exports = Vec::new();
    for path in link::values_of("version-script", link) {
        // The linker says best what is wrong with a script that cannot be read.
        let script =
            uncommented(&String::from_utf8_lossy(&fs::read(folder.join(path)).unwrap_or_default()));
        if !hides_all_else(&script) {
            continue;
        }
        let refusal = || Error::VersionScript(path.into());
        let mut functions = link::functions([runtime])?;
        functions.retain(|name| !name.starts_with("cordon_"));
        exports.extend(functions.iter().map(|name| format!("-Wl,--export-dynamic-symbol={name}")));
        let names: String = functions.into_iter().map(|name| name + "; ").collect();
        let script = with_globals(&script, &(names + "cordon_*;")).ok_or_else(refusal)?;
        let copy =
            cache::get_or_build_briefly(SCRIPT, blake3::hash(script.as_bytes()), |scratch| {
                fs::write(scratch.join(SCRIPT), &script).map_err(Error::file(scratch))
            })?;
        let mut is_replaced = false;
        for argument in &mut *arguments {
            if let Some(replaced) = argument.to_str().and_then(|it| replace_path(it, path, &copy)) {
                (*argument, is_replaced) = (replaced, true);
            }
        }
        is_replaced.then_some(()).ok_or_else(refusal)?;
    }
    Ok(exports)
}

fn replace_path(argument: &str, path: &str, copy: &Path) -> Option<OsString> {
    let mut places =
        argument.match_indices(path).map(|(at, _)| (&argument[..at], &argument[at + path.len()..]));
    let (before, after) = places.find(|(before, after)| {
        (before.is_empty() || before.ends_with([',', '=']))
            && (after.is_empty() || after.starts_with(','))
    })?;
    Some([before.as_ref(), copy.as_os_str(), after.as_ref()].into_iter().collect())
}
