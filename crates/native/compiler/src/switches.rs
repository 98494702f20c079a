//! The options of `cordon cc` itself. Each has a cost in protection or in safety, and so is off by default.

use std::ffi::OsString;

use crate::Error;

/// Each option, with the variable that tells the pass of it.
const SWITCHES: [(&str, (&str, &str)); 6] = [
    // A failed assertion is signed and undone. This is off because an assertion about the server's state then drops every later
    // request, where a crash and a restart would have healed it. Turn it on if the assertions check only the present request. See
    // `journal/decisions/new-kinds-of-fault.md` for this and the next two.
    ("-fcordon-aborts", ("CORDON_ABORTS", "")),
    // A copy that runs from a struct's array into its next field is a fault. This is off because some programs do that on
    // purpose, and a request that `benign/` lacks would then be blocked. Turn it on once `cordon service record` has run the
    // server's tests with it.
    ("-fcordon-fields", ("CORDON_FIELDS", "")),
    // A reply that holds bytes which a block's owner never wrote gets a signature that clears such blocks. This is off because a
    // detector fills new blocks, and a program that counts on fresh memory being zero then gives wrong answers. Turn it on if the
    // server's tests pass under MemorySanitizer or Valgrind.
    ("-fcordon-unwritten", ("CORDON_UNWRITTEN", "")),
    // A worker that was forked for one client gets SIGTERM if that client's attack cannot be undone, so PostgreSQL commits no such
    // statement. This is off because a handler that exits at once leaves the request half done, and loses what was buffered.
    // Turn it on if the server promises that a worker may be ended so at any moment. See `journal/decisions/requests-that-run-on.md`.
    ("-fcordon-end-workers", ("CORDON_END_WORKERS", "")),
    // A process with one client ends at once instead, so Postfix delivers no such message, and PHP finishes no such script. This is
    // off because it is as sudden as a crash. Turn it on if a master replaces workers, and they save before they acknowledge.
    // The same journal entry has its results.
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
