//! Link keys that were derived ahead of their use, and can be kept between runs.

use cordon_ledger::{HostId, LinkKey};
use crypto_secretbox::{AeadInPlace, KeyInit, XChaCha20Poly1305};
use serde::{Deserialize, Serialize};

use crate::datagram::{LinkSecret, SharedKey};

/// A host's public key, and then the key that it shares with the owner of the table.
type Row = [u8; 64];

/// A row for each host's id. A row counts only for the public key that is in it, so none is ever stale.
#[derive(Clone, Default)]
pub struct DerivedKeys(Vec<u8>);

/// A table that only its owner's secret opens, so it gives away nothing that the secret does not.
#[derive(Serialize, Deserialize)]
pub struct EncryptedKeys {
    nonce: [u8; 24],
    tag: [u8; 16],
    rows: bytes::Bytes,
}

impl DerivedKeys {
    /// Derives the keys of these hosts. The result is for [`Self::extend`], so that threads can share the work.
    pub fn derive(secret: &LinkSecret, hosts: &[(HostId, LinkKey)]) -> Vec<(HostId, Row)> {
        let row = |key: LinkKey| zerocopy::transmute!([key, secret.shared_bytes(key)]);
        hosts.iter().map(|&(host, key)| (host, row(key))).collect()
    }

    pub fn extend(&mut self, rows: Vec<(HostId, Row)>) {
        for (HostId(host), row) in rows {
            self.0.resize(self.0.len().max((host as usize + 1) * size_of::<Row>()), 0);
            self.0.as_chunks_mut().0[host as usize] = row;
        }
    }

    pub fn has(&self, host: HostId, key: LinkKey) -> bool {
        self.get(host, key).is_some()
    }

    pub(crate) fn get(&self, host: HostId, key: LinkKey) -> Option<SharedKey> {
        let row: Row = *self.0.as_chunks().0.get(host.0 as usize)?;
        let [public, shared]: [[u8; 32]; 2] = zerocopy::transmute!(row);
        (public == key && shared != [0; 32]).then(|| SharedKey::new(shared))
    }

    pub fn encrypt(&self, secret: &LinkSecret) -> EncryptedKeys {
        let (nonce, mut rows) = (rand::random::<[u8; 24]>(), self.0.clone());
        let tag = cipher(secret).encrypt_in_place_detached(&nonce.into(), &[], &mut rows);
        let tag = tag.expect("a box without associated data cannot fail").into();
        EncryptedKeys { nonce, tag, rows: rows.into() }
    }
}

impl EncryptedKeys {
    /// Returns `None` if the table has been changed, or is another secret's.
    pub fn decrypt(self, secret: &LinkSecret) -> Option<DerivedKeys> {
        let (nonce, tag, mut rows) = (self.nonce.into(), self.tag.into(), Vec::from(self.rows));
        cipher(secret).decrypt_in_place_detached(&nonce, &[], &mut rows, &tag).ok()?;
        Some(DerivedKeys(rows))
    }
}

fn cipher(secret: &LinkSecret) -> XChaCha20Poly1305 {
    XChaCha20Poly1305::new(&secret.storage_key().into())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cordon_ledger::Time;

    use super::*;
    use crate::{Frame, Link};

    const HOST: HostId = HostId(3);

    fn table() -> (DerivedKeys, [LinkSecret; 3]) {
        let secrets = [1, 2, 3].map(|seed| LinkSecret::from_seed([seed; 32]));
        let mut keys = DerivedKeys::default();
        keys.extend(DerivedKeys::derive(&secrets[0], &[(HOST, secrets[1].public())]));
        (keys, secrets)
    }

    #[test]
    fn only_its_owner_opens_a_table_and_only_unchanged() {
        let (keys, [owner, host, other]) = table();
        let opened = keys.encrypt(&owner).decrypt(&owner).unwrap();
        assert!(opened.has(HOST, host.public()) && !opened.has(HostId(0), [0; 32]));
        assert!(keys.encrypt(&owner).decrypt(&other).is_none());

        let mut encrypted = keys.encrypt(&owner);
        assert!(!encrypted.rows.ends_with(&owner.shared_bytes(host.public())));
        encrypted.rows = encrypted.rows.iter().map(|byte| byte ^ 1).collect();
        assert!(encrypted.decrypt(&owner).is_none());
    }

    #[test]
    fn a_host_is_reached_under_its_kept_key_and_after_it_has_replaced_that() {
        let (keys, [owner, before, after]) = table();
        let mut link = Link::new(HostId(0), owner.clone(), 1, Time::ZERO);
        link.use_derived(Arc::new(keys));
        for host in [before, after] {
            let frame = &Frame::split(b"question")[0];
            let mut datagram = link.encrypt(Time::ZERO, HOST, host.public(), frame).to_vec();
            let opened =
                Link::new(HOST, host, 1, Time::ZERO).open(&mut datagram, |_| Some(owner.public()));
            assert_eq!(opened, Ok((HostId(0), Some(b"question".to_vec()))));
        }
    }
}
