//! The programs that the fleet protects, and the signatures of their bugs.

pub(crate) mod bug_table;
pub(crate) mod builds;
pub(crate) mod chunks;
pub(crate) mod family;
pub(crate) mod holders;
pub(crate) mod lifted;
pub(crate) mod module;
pub(crate) mod observation;
