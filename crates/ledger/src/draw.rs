//! Who gets a seat.
//!
//! A draw depends only on the operators' seed and on how many draws came before. Nothing that a
//! member or a host chooses (a batch, a key, a time) goes into it, so there is nothing to grind.

use std::collections::BTreeSet;

use crate::{Digest, Fleet, HostId};

/// Random tries in a datacenter before walking it. Only matters when few hosts are eligible.
const TRIES: u32 = 64;

/// A whole committee, or fewer hosts if too few are eligible.
pub(crate) fn committee(fleet: &Fleet, seed: Digest) -> Vec<HostId> {
    let mut taken = BTreeSet::new();
    let mut draw = || {
        let host = one(fleet, seed, &taken)?;
        taken.insert(host);
        Some(host)
    };
    (0..fleet.charter().committee).map_while(|_| draw()).collect()
}

/// An eligible host outside `taken`, from the datacenter that has the fewest in it.
///
/// Hosts that were passed over stay in `taken`, so a dead datacenter soon stops being tried.
pub(crate) fn one(fleet: &Fleet, seed: Digest, taken: &BTreeSet<HostId>) -> Option<HostId> {
    let seed = Digest::of("cordon seat", &(seed, taken.len() as u64));
    let mut load = vec![0; usize::from(fleet.datacenters())];
    for datacenter in taken.iter().filter_map(|&host| fleet.datacenter_of(host)) {
        load[usize::from(datacenter)] += 1;
    }
    let mut datacenters: Vec<u8> = (0..fleet.datacenters()).collect();
    datacenters
        .sort_by_cached_key(|&dc| (load[usize::from(dc)], Digest::of("cordon tie", &(seed, dc))));
    let free = |host: &HostId| {
        !taken.contains(host) && fleet.get(*host).is_some_and(|record| record.eligible())
    };
    datacenters.into_iter().find_map(|datacenter| {
        let positions = u64::from(fleet.positions(datacenter));
        let random = |attempt: u32| Digest::of("cordon try", &(seed, attempt)).word(0);
        let at = |position: u64| fleet.at(datacenter, (position % positions) as u32);
        if positions == 0 {
            return None;
        }
        (0..TRIES).map(|attempt| at(random(attempt))).find(free).or_else(|| {
            let all: Vec<HostId> = (0..positions).map(at).filter(free).collect();
            all.get(random(TRIES) as usize % all.len().max(1)).copied()
        })
    })
}

/// The chance that one draw seats more than f bad hosts, when `bad` of the eligible hosts in
/// every datacenter are.
pub fn chance_of_capture(seats: u8, bad: f64) -> f64 {
    let seats = i32::from(seats);
    let ways = |k: i32| (0..k).map(|i| f64::from(seats - i) / f64::from(i + 1)).product::<f64>();
    (seats / 3 + 1..=seats).map(|k| ways(k) * bad.powi(k) * (1.0 - bad).powi(seats - k)).sum()
}
