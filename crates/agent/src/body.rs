//! What a client sent to be checked or reported.

use bytes::Bytes;

/// The API keeps only as much of a body as the service's sandbox takes.
#[derive(Clone)]
pub(crate) enum Body {
    Whole(Bytes),
    Dropped { bytes: usize },
}

/// Why a body cannot be replayed.
pub(crate) enum Unusable {
    TooLarge,
    /// It would fit, but the host did not yet have the service when the body began to arrive.
    SendAgain,
}

impl Body {
    pub fn within(&self, bytes_max: usize) -> Result<&Bytes, Unusable> {
        match self {
            Self::Whole(body) if body.len() <= bytes_max => Ok(body),
            Self::Dropped { bytes } if *bytes <= bytes_max => Err(Unusable::SendAgain),
            _ => Err(Unusable::TooLarge),
        }
    }
}
