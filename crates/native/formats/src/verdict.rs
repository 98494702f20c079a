//! How a replay ends.

use crate::fault::Fault;

/// The result of replaying a transcript.
///
/// Only `Faulted` is a vote, and nothing is a vote against. Correct hosts can differ about one
/// transcript, because processors differ in speed and threads race.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The server took the whole transcript and fell idle. It tripped only tolerated faults, if any.
    Clean,
    /// These faults were not tolerated. There is at least one, and they are in the order in which they
    /// happened. A replay goes on after a faulting read, and after a harness's write that changes no
    /// other object. It ends before any other fault takes effect.
    Faulted(Vec<Fault>),
    /// This host cannot tell. It neither reports nor seals, and it does not blame the sender, who is
    /// only charged for the time.
    Abstained(Abstention),
}

/// Why a replay that found no fault cannot call its transcript clean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Abstention {
    /// The replay used up its processor time or its memory.
    OverBudget,
    /// The server ended, hung, or named a site that its build does not have.
    Inconclusive,
    /// This machine could not start or confine the sandbox.
    Unavailable,
}
