//! The options of `cordon cc` itself. Each trades some protection for speed, and so is off by default.

use std::ffi::OsString;

use crate::Error;

/// Each option, with the variable that tells the pass of it.
const SWITCHES: [(&str, (&str, &str)); 4] = [
    // QUIET-COMMENT
    ("--cordon-quiet", ("CORDON_QUIET", "callers")),
    ("--cordon-quiet=sites", ("CORDON_QUIET", "sites")),
    // POOLS-COMMENT
    ("--cordon-bare-pools", ("CORDON_BARE_POOLS", "")),
    // RESUMES-COMMENT
    ("--cordon-few-resumes", ("CORDON_FEW_RESUMES", "")),
];

/// Takes these options out of a command line, and returns the value or the absence of each variable. A later entry
/// outranks an earlier one.
pub(crate) fn take(
    arguments: &mut Vec<OsString>,
) -> Result<Vec<(&'static str, Option<&'static str>)>, Error> {
    let mut variables = Vec::from_iter(SWITCHES.map(|(_, (name, _))| (name, None)));
    for option in arguments.extract_if(.., |it| it.as_encoded_bytes().starts_with(b"--cordon-")) {
        let known = SWITCHES.iter().find(|(name, _)| option == *name);
        let &(_, (name, value)) = known.ok_or_else(|| Error::Switch {
            given: option.display().to_string(),
            known: SWITCHES.map(|(name, _)| name).join(", "),
        })?;
        variables.push((name, Some(value)));
    }
    Ok(variables)
}
