//! Keys, seals, and the statements that seals are over.

pub(crate) mod aggregate;
pub(crate) mod keys;
pub(crate) mod statement;
pub(crate) mod vrf;
