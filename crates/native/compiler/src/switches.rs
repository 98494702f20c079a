//! The options of `cordon cc` itself. Each has a cost in protection or in safety, and so is off by default.

use std::ffi::OsString;

use crate::Error;

/// Each option, with the variable that tells the pass of it.
const SWITCHES: [(&str, (&str, &str)); 10] = [
    // `pass/endings.h` says why these three are off.
    ("-fcordon-aborts", ("CORDON_ABORTS", "")),
    ("-fcordon-library-crashes", ("CORDON_LIBRARY_CRASHES", "")),
    ("-fcordon-library-writes", ("CORDON_LIBRARY_WRITES", "")),
    // A copy that runs from a struct's array into its next field is a fault. This is off because some programs do that on
    // purpose, and a request that `benign/` lacks would then be blocked. Turn it on once `cordon service record` has run the
    // server's tests with it. See `journal/decisions/new-kinds-of-fault.md`.
    ("-fcordon-fields", ("CORDON_FIELDS", "")),
    // A reply that holds bytes which a block's owner never wrote gets a signature that clears such blocks. This is off because a
    // detector fills new blocks, which could crash a program that counts on fresh memory being zero, and because 0.3.0 does not
    // know the class. Turn it on if the server's tests pass under AddressSanitizer, and every host has 0.4.0. See the same entry.
    ("-fcordon-unwritten", ("CORDON_UNWRITTEN", "")),
    // A worker that was forked for one client gets SIGTERM if that client's attack cannot be undone, so PostgreSQL commits no such
    // statement. This is off because a handler that exits at once leaves the request half done, and loses what was buffered.
    // Turn it on if the server promises that a worker may be ended so at any moment. See `journal/decisions/requests-that-run-on.md`.
    ("-fcordon-end-workers", ("CORDON_END_WORKERS", "")),
    // A process with one client ends at once instead, so Postfix delivers no such message, and PHP finishes no such script. This is
    // off because it is as sudden as a crash. Turn it on if a master replaces workers, and they save before they acknowledge.
    ("-fcordon-end-workers=now", ("CORDON_END_WORKERS", "now")),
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
