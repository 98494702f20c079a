//! The options of `cordon cc` itself. Each has a cost in protection or in safety, and so is off by default.

use std::ffi::OsString;

use crate::Error;

/// Each option, with the variable that tells the pass of it.
const SWITCHES: [(&str, (&str, &str)); 5] = [
    // `pass/endings.h` says why these two are off.
    ("-fcordon-aborts", ("CORDON_ABORTS", "")),
    ("-fcordon-library-crashes", ("CORDON_LIBRARY_CRASHES", "")),
    // Functions get no quiet copies, so the program is smaller, and any signature makes it check everywhere. This is off because
    // that halves a server's speed. Turn it on where size matters more, or to compare the two levels. See
    // `journal/decisions/quiet-level.md`.
    ("-fcordon-always-alert", ("CORDON_ALWAYS_ALERT", "")),
    // Plain code gives a pool's blocks no stand-ins, which are two thirds of what a dormant nginx pays. This is off because
    // a block that is older than its signature then has no bounds, and no pool block of plain code has margins for a short
    // read. Turn it on if pools last for one request. See `journal/decisions/dormant-cost.md`.
    ("-fcordon-bare-pools", ("CORDON_BARE_POOLS", "")),
    // Only a function that is seen to wait for input can go on checked after arming, which makes a program a third smaller.
    // This is off because a caller in another file then stays unchecked until it returns. Turn it on for an event loop
    // whose handlers never block. See the same entry.
    ("-fcordon-few-resumes", ("CORDON_FEW_RESUMES", "")),
];

/// Takes these options out of a command line, and returns the value or the absence of each variable. A later entry
/// outranks an earlier one.
pub(crate) fn take(
    arguments: &mut Vec<OsString>,
) -> Result<Vec<(&'static str, Option<&'static str>)>, Error> {
    let mut variables = Vec::from_iter(SWITCHES.map(|(_, (name, _))| (name, None)));
    for option in arguments.extract_if(.., |it| it.as_encoded_bytes().starts_with(b"-fcordon-")) {
        let known = SWITCHES.iter().find(|(name, _)| option == *name);
        let &(_, (name, value)) = known.ok_or_else(|| Error::Switch {
            given: option.display().to_string(),
            known: SWITCHES.map(|(name, _)| name).join(", "),
        })?;
        variables.push((name, Some(value)));
    }
    Ok(variables)
}
