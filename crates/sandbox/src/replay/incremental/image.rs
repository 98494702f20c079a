//! The data that all the sessions of a program share: the quick copy's code, and its memory after
//! start-up.

use super::listing::Listing;
use crate::replay::instance::Instance;

pub struct Image {
    pub(super) code: Listing,
    /// An instance that never runs, so its memory stays as start-up left it.
    instance: Instance,
    pub(super) request_address: usize,
}

impl Image {
    pub fn new(code: Listing, instance: Instance, request_address: usize) -> Image {
        Image { code, instance, request_address }
    }

    pub(super) fn memory(&self) -> &[u8] {
        self.instance.bytes()
    }
}
