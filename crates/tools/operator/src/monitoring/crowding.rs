//! Finds a datacenter that holds so many seats, after an outage of another, that its loss would stop the committee.

use std::fmt;

use cordon_ledger::{Chain, HostId};
use serde::Serialize;

#[derive(Debug, Serialize)]
pub struct Crowded {
    pub datacenter: String,
    /// Whether the members are about to draw again. Otherwise it lasts until the term ends, or `cordon rotate`.
    pub mends_itself: bool,
}

/// A fleet in which no draw can do better, as with three datacenters, has none.
pub(crate) fn find_crowded(chain: &Chain, is_fit: impl Fn(HostId) -> bool) -> Option<Crowded> {
    let number = chain.crowded_datacenter(chain.committee().hosts())?;
    let helps =
        |hosts: Vec<HostId>| chain.would_be_even(hosts.into_iter().filter(|&it| is_fit(it)));
    chain.would_be_even(chain.next_draw().into_iter()).then_some(Crowded {
        datacenter: chain.fleet().datacenter_names().nth(number.into())?.to_owned(),
        mends_itself: chain.lists_in_reach().any(|it| helps(it.1)),
    })
}

impl fmt::Display for Crowded {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let remedy = match self.mends_itself {
            true => "the members are about to draw again",
            false => "run `cordon rotate` once every datacenter is up",
        };
        write!(f, "the loss of {} would stop the committee; {remedy}", self.datacenter)
    }
}
