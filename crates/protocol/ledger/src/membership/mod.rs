//! Which hosts and operators belong to the fleet, from its founding roster onwards.

pub(crate) mod admission;
pub(crate) mod fleet;
mod founder_names;
pub(crate) mod genesis;
mod index;
pub(crate) mod join;
pub(crate) mod naming;
pub(crate) mod operators;
pub(crate) mod positions;
pub(crate) mod records;
pub(crate) mod retired;
pub(crate) mod roster;
pub(crate) mod tokens;
