//! Certificates of confirmation, which let hosts enforce a signature before the log has ordered it.
//!
//! Establishing that a bug is real takes 2f+1 replays but no consensus, just as a payment takes
//! none in FastPay (Baudet, Danezis and Sonnino, 2020). Two certificates can never conflict,
//! because each only adds signatures. Two with the same number may list different signatures, but
//! all of those are real bugs, and the next certificate includes both lists.
//! `docs/safety.md` has the argument.

pub(crate) mod abstentions;
pub(crate) mod candidate;
pub(crate) mod certificate;
pub(crate) mod confirmed;
pub(crate) mod list;
pub(crate) mod voucher;
