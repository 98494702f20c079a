//! The draw, which chooses the hosts that may get a seat.
//!
//! A draw depends only on the operators' seed, on how many draws came before, and on which hosts
//! are eligible. Nothing that a member chooses, such as a batch, a key or a time, goes into it. A
//! draw yields a fixed list of hosts, and every member and substitute of the new committee comes
//! from that list. An attacker who can make hosts lose their seats therefore gains at most the bad
//! hosts that the list already holds.

use std::collections::BinaryHeap;

use crate::membership::fleet::EligibleHost;
use crate::{Digest, Fleet, HostId};

/// How many hosts a draw chooses: one for each seat, and f+1 substitutes.
///
/// With f+1 substitutes, traitors who never accept a seat cannot use up the substitutes unless
/// there are enough traitors to capture the committee anyway.
pub fn hosts_per_draw(seats: u8) -> usize {
    usize::from(seats) + usize::from(seats / 3) + 1
}

/// The hosts that the draw with this seed chooses, in order. The list is short if too few hosts are
/// eligible.
///
/// Each host is ranked by a hash of the seed and its own number, as in rendezvous hashing (Thaler
/// and Ravishankar, 1998). The datacenters then take turns to supply their best-ranked host. A host
/// that joins or leaves changes no other host's rank, so an attacker cannot reshuffle a draw by
/// delaying joins or departures.
pub(crate) fn drawn_hosts(fleet: &Fleet, seed: Digest) -> Vec<HostId> {
    let wanted = hosts_per_draw(fleet.genesis().committee);
    let mut ranked = vec![BinaryHeap::new(); usize::from(fleet.datacenters())];
    fleet.eligible().for_each(|EligibleHost { host, datacenter, draw_number }| {
        let (best, next) = (&mut ranked[usize::from(datacenter)], (rank(seed, draw_number), host));
        if best.len() < wanted {
            best.push(next);
        } else if let Some(mut worst) = best.peek_mut().filter(|worst| next < **worst) {
            *worst = next;
        }
    });
    let mut turns = Vec::new();
    for (datacenter, best) in (0..=u8::MAX).zip(ranked) {
        let hosts = best.into_sorted_vec();
        let tie = Digest::of("cordon tie", &(seed, datacenter));
        turns.extend(hosts.into_iter().enumerate().map(|(turn, (_, host))| (turn, tie, host)));
    }
    turns.sort_unstable();
    turns.into_iter().take(wanted).map(|(_, _, host)| host).collect()
}

/// Hashes `number` with two keyed rounds of SplitMix64's finalizer. Every host ranks the whole
/// fleet at each draw, and BLAKE3 would cost a hundred times as much. No attacker chooses the
/// input, so the hash need not be one-way.
pub(crate) fn rank(seed: Digest, number: u64) -> u64 {
    let mix = |mut x: u64| {
        x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        x ^ (x >> 31)
    };
    mix(mix(number ^ seed.word(0)) ^ seed.word(1))
}

/// The chance that one draw chooses more than f bad hosts, if the share `bad` of the eligible hosts
/// in every datacenter are bad. This is the tail of a binomial distribution, and it bounds the
/// chance that the draw ever seats more than f bad hosts.
pub fn chance_of_capture(seats: u8, bad: f64) -> f64 {
    let (f, n) = (i32::from(seats / 3), hosts_per_draw(seats) as i32);
    let ways = |k: i32| (0..k).map(|i| f64::from(n - i) / f64::from(i + 1)).product::<f64>();
    (f + 1..=n).map(|k| ways(k) * bad.powi(k) * (1.0 - bad).powi(n - k)).sum()
}
