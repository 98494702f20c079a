//! Which hosts sit on the committee, and how one committee becomes the next.

pub(crate) mod certifiers;
pub(crate) mod committee;
pub(crate) mod draw;
pub(crate) mod quorum;
pub(crate) mod rotation;
