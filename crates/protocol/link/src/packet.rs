//! [`Packet`], the only thing that Cordon's sockets send.

use std::ops::Deref;

use crate::limits::DATAGRAM_BYTES_MAX;

/// The bytes of one outgoing datagram, encrypted or not. Only this crate can make one, and none is
/// larger than [`DATAGRAM_BYTES_MAX`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packet(Vec<u8>);

impl Packet {
    /// Returns `None` if there are too many bytes.
    pub(crate) fn new(bytes: Vec<u8>) -> Option<Self> {
        (bytes.len() <= DATAGRAM_BYTES_MAX).then_some(Self(bytes))
    }
}

impl Deref for Packet {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}
