//! A large build for the crowd to fetch. All hosts that have it share one copy.

use bytes::Bytes;
use cordon_host::{CHUNK_BYTES, Message, Query, transfer};
use cordon_ledger::Digest;

pub(crate) struct Build {
    pub digest: Digest,
    pub file: Bytes,
    pub hashes: Vec<Digest>,
}

impl Build {
    /// Returns `None` if the query is for something else.
    pub fn serve(&self, query: &Query) -> Option<Message> {
        match *query {
            Query::ModuleHashes(digest) if digest == self.digest => {
                Some(transfer::Message::ModuleHashes(digest, self.hashes.clone()).into())
            }
            Query::Module { digest, offset } if digest == self.digest => {
                let chunk = self.file.get(offset as usize..)?.chunks(CHUNK_BYTES).next()?;
                Some(Message::Module { digest, offset, bytes: self.file.slice_ref(chunk) })
            }
            _ => None,
        }
    }
}
