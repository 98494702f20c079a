//! The options of `cordon cc` itself. Each has a cost in protection, in safety or in speed, and so is off by default.

use std::ffi::OsString;

use crate::Error;

/// Each option, with the variable that tells the pass of it.
const SWITCHES: [(&str, (&str, &str)); 5] = [
    // A failed assertion ends the server, and gets no signature. This is off because any client could then end it again and again.
    // Turn it on if the assertions guard data in memory against damage. See `journal/decisions/aborts-and-library-crashes.md`.
    ("-fcordon-no-aborts", ("CORDON_NO_ABORTS", "")),
    // A detector leaves new blocks as they are, so it finds no unwritten bytes in replies. This is off because such bytes leak. Turn
    // it on for a program that counts on fresh memory being zero. See `journal/decisions/new-kinds-of-fault.md`.
    ("-fcordon-no-unwritten", ("CORDON_NO_UNWRITTEN", "")),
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
