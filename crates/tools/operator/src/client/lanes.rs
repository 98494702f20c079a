//! The sockets and the link keys of large surveys. A *lane* is one socket, with a thread while a survey runs.
//!
//! Deriving a host's key costs more than asking that host, so the keys are kept in the cache between runs.

use std::path::Path;
use std::sync::Arc;

use cordon_ledger::{Fleet, UnknownFormat};
use cordon_link::{DerivedKeys, EncryptedKeys, LinkSecret};

use crate::client::peer::Peer;
use crate::file::Format;
use crate::limits;

impl Format for EncryptedKeys {
    const FORMAT: cordon_ledger::Format = cordon_ledger::Format("links", 1);
    const IS_DURABLE: bool = false;
}

/// A lane for each core. Each derives for itself the keys of hosts that join later.
pub(super) fn open_lanes(fleet: &Fleet, secret: &LinkSecret, cache: &Path) -> Vec<Peer> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let keys = Arc::new(keys_of_all(fleet, secret, cache, cores));
    let lane = |_| {
        let mut peer = Peer::towards(fleet, secret.clone(), Vec::new()).ok()?;
        peer.derived = keys.clone();
        Some(peer)
    };
    (0..cores.min(limits::SURVEY_LANES_MAX)).map_while(lane).collect()
}

/// A cache that cannot be read or written only costs time.
fn keys_of_all(fleet: &Fleet, secret: &LinkSecret, cache: &Path, cores: usize) -> DerivedKeys {
    // Operators may share a cache.
    let path = cache.join(format!("links-{}", hex::encode(&secret.public()[..8])));
    let saved = EncryptedKeys::load(&path);
    let may_replace = !saved.as_ref().is_err_and(|error| error.is::<UnknownFormat>());
    let mut keys = saved.ok().and_then(|it| it.decrypt(secret)).unwrap_or_default();
    let hosts = fleet.hosts().filter_map(|host| Some((host, fleet.link_key(host)?)));
    let new = Vec::from_iter(hosts.filter(|&(host, key)| !keys.has(host, key)));
    if new.len() >= limits::CACHE_AFTER_KEYS {
        std::thread::scope(|scope| {
            let start = |share| scope.spawn(move || DerivedKeys::derive(secret, share));
            for thread in Vec::from_iter(new.chunks(new.len().div_ceil(cores)).map(start)) {
                keys.extend(thread.join().expect("a derivation does not panic"));
            }
        });
        if may_replace {
            keys.encrypt(secret).save(&path).ok();
        }
    }
    keys
}

#[cfg(test)]
mod tests {
    use std::fs;

    use cordon_agent::setup::{Secret, sign_roster};

    use super::*;
    use crate::client::history::History;
    use crate::testing::{OPERATOR, roster, toy};

    #[test]
    fn the_released_sample_of_the_cache_opens() {
        let folder =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../testing/samples/0.2.0/large");
        let secret = Secret::load(&folder.join("alice.key")).unwrap().link();
        let keys = EncryptedKeys::load(&folder.join("links-1054d769974faa62")).unwrap();
        assert!(keys.decrypt(&secret).is_some());
    }

    #[test]
    fn the_cache_is_reused_and_is_replaced_only_if_it_is_damaged() {
        let (folder, small) = (tempfile::tempdir().unwrap(), roster(toy(0)));
        let host = |id| small.hosts()[0].moved_to(([127, 0, 0, 1], id as u16).into());
        let hosts = Vec::from_iter((1..=limits::CACHE_AFTER_KEYS).map(host));
        let history =
            History::new(sign_roster(small.genesis().clone(), &hosts, &OPERATOR).unwrap());
        let fleet = history.chain.fleet();
        let run = || {
            let keys = keys_of_all(fleet, &OPERATOR.link(), folder.path(), 3);
            assert!(fleet.hosts().all(|it| keys.has(it, hosts[0].link())));
            let path = fs::read_dir(&folder).unwrap().next().unwrap().unwrap().path();
            (fs::read(&path).unwrap(), path)
        };
        let (first, path) = run();
        assert!(run().0 == first, "a table that was saved again would have another nonce");
        fs::write(&path, &first[..100]).unwrap();
        assert_eq!(run().0.len(), first.len());
        fs::write(&path, "cordon links 2\n").unwrap();
        assert_eq!(run().0, b"cordon links 2\n");
    }
}
