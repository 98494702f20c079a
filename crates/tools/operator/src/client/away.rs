//! The addresses at which hosts are said to be, other than the log's.
//!
//! Any host may give such a hint, and may lie. So a hinted address gets only messages of one datagram, until the
//! host's key has answered from there. The log's address is always sent to as well.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use cordon_ledger::{Fleet, HostId};

/// A host has this many hinted addresses at most. A further one replaces a random one.
const HINTS_PER_HOST_MAX: usize = 4;

#[derive(Clone, Default)]
struct Addresses {
    hinted: Vec<SocketAddr>,
    answered: Option<SocketAddr>,
}

/// There is at most one item for each enrolled host.
#[derive(Clone, Default)]
pub(crate) struct Away(BTreeMap<HostId, Addresses>);

impl Away {
    pub fn on_hint(&mut self, fleet: &Fleet, host: HostId, address: SocketAddr) {
        if fleet.get(host).is_some_and(|it| it.address() != address) && !self.has(host, address) {
            let hinted = &mut self.0.entry(host).or_default().hinted;
            if hinted.len() == HINTS_PER_HOST_MAX {
                hinted.swap_remove(rand::random_range(..HINTS_PER_HOST_MAX));
            }
            hinted.push(address);
        }
    }

    pub fn has(&self, host: HostId, address: SocketAddr) -> bool {
        self.addresses(host, true).any(|it| it == address)
    }

    /// An authentic datagram has come from `source`.
    pub fn on_datagram(&mut self, host: HostId, source: SocketAddr) {
        if let Some(addresses) = self.0.get_mut(&host).filter(|it| it.hinted.contains(&source)) {
            *addresses = Addresses { hinted: Vec::new(), answered: Some(source) };
        }
    }

    /// Where else to send a message for `host`.
    pub fn addresses(
        &self,
        host: HostId,
        is_one_datagram: bool,
    ) -> impl Iterator<Item = SocketAddr> {
        self.0.get(&host).into_iter().flat_map(move |it| {
            it.hinted.iter().copied().filter(move |_| is_one_datagram).chain(it.answered)
        })
    }
}
