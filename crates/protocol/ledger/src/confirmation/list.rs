//! The numbered list of signatures that members seal to confirm them.

use std::sync::Arc;

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::limits::CONFIRMATION_SIGNATURES_MAX;
use crate::{Epoch, Height, Signature};

/// A certificate's place in the sequence that one committee makes, counted from 1.
///
/// A host checks only the first certificate that it gets with each number. That bounds its work
/// however many different certificates traitors can put together.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display,
)]
#[display("{epoch}.{number}")]
pub struct Sequence {
    pub epoch: Epoch,
    pub number: u64,
}

impl Sequence {
    #[must_use]
    pub fn next(self) -> Self {
        Self { number: self.number.saturating_add(1), ..self }
    }
}

/// What a member seals to say that it has checked the reports for each of `signatures`, replayed
/// the input and synced it, and that none of them was in its log of `height` blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    pub sequence: Sequence,
    pub height: Height,
    /// The signatures, in ascending order. Twenty of them fit one datagram together with 21 aggregated seals.
    pub signatures: Arc<[Signature]>,
}

impl Confirmation {
    pub fn is_well_formed(&self) -> bool {
        (1..=CONFIRMATION_SIGNATURES_MAX).contains(&self.signatures.len())
            && self.signatures.is_sorted_by(|a, b| a < b)
    }

    pub fn contains(&self, signature: Signature) -> bool {
        self.signatures.binary_search(&signature).is_ok()
    }

    /// The approximate size of the encoded confirmation.
    pub fn bytes(&self) -> usize {
        16 + 17 * self.signatures.len()
    }
}
