//! Small general types that know nothing of the protocol.

pub(crate) mod copy_on_write;
pub(crate) mod encoding;
pub(crate) mod format;
pub(crate) mod ids;
pub(crate) mod rate_limiter;
pub(crate) mod rejection;
pub(crate) mod shuffle;
