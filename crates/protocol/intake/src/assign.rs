//! Which witnesses the roster assigns to a submitter, and which aggregators to a bug.
//!
//! Any host can compute these lists, so the receiver of a request can tell whether it was assigned. Only the
//! order of a search is private.

use cordon_ledger::{BuildId, Chain, Digest, HostId, Shuffle, Signature, Witnesses};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::config::{AGGREGATORS, NEAR_WITNESSES, wave_size};

/// The witnesses of `build` but `submitter` and the members, in the order in which it asks them for reports. The warm ones
/// come first, and the first of those are in its own datacenter.
///
/// The order depends on the submitter and the service, and not on the bug. A liar could invent a million bugs in search
/// of a list that starts with its accomplices, but it has only one identity. A draw does not reshuffle
/// the list either, because every candidate that was then on its way would be doubted.
pub fn witnesses(chain: &Chain, submitter: HostId, build: BuildId) -> impl Iterator<Item = HostId> {
    witnesses_among(chain, submitter, chain.witnesses_of(build))
}

pub fn witnesses_among(
    chain: &Chain,
    submitter: HostId,
    among: Witnesses,
) -> impl Iterator<Item = HostId> {
    let fleet = chain.fleet();
    let seed = Digest::of("cordon witnesses", &(fleet.id(), submitter));
    let near = Vec::from_iter(warm_near(chain, submitter, among, seed).take(NEAR_WITNESSES));
    let far = [true, false].into_iter().flat_map(move |is_warm| {
        fleet
            .shuffled(seed)
            .filter(move |&it| among.include(it) && among.is_warm(fleet, it) == is_warm)
    });
    let listed = near.clone();
    let far =
        far.filter(move |it| !listed.contains(it) && is_other_ordinary(chain, submitter, *it));
    near.into_iter().chain(far)
}

/// The hosts that are sent the input first.
pub fn first_wave(chain: &Chain, submitter: HostId, build: BuildId) -> Vec<HostId> {
    witnesses(chain, submitter, build).take(wave_size(chain.committee().weak_quorum())).collect()
}

/// All hosts that must hold `build`, in the order in which `submitter` searches them. The first waves, and the places that count
/// towards trust, come first. The order of the rest is its `secret`, so that an attacker cannot
/// silence the hosts that come next.
pub(crate) fn search_order(
    chain: &Chain,
    submitter: HostId,
    build: BuildId,
    secret: Digest,
) -> impl Iterator<Item = HostId> {
    let fleet = chain.fleet();
    let first_waves = 2 * wave_size(chain.committee().weak_quorum());
    let among = chain.witnesses_of(build);
    let ranked = Vec::from_iter(
        witnesses_among(chain, submitter, among).take(NEAR_WITNESSES.max(first_waves)),
    );
    // Two hosts could work out a `Shuffle` from their places in it, so each is drawn in turn.
    let (mut left, mut rng) =
        (Vec::from_iter(0..fleet.count() as u32), StdRng::from_seed(secret.0));
    let draw =
        move || (!left.is_empty()).then(|| left.swap_remove(rng.random_range(0..left.len())));
    let rest = std::iter::from_fn(draw).map(|position| fleet.nth(position));
    ranked.clone().into_iter().chain(rest.filter(move |host| {
        (among.include(*host) || chain.holds_every_build(*host))
            && !ranked.contains(host)
            && is_other_ordinary(chain, submitter, *host)
    }))
}

/// The hosts that `submitter` contacts first. All the submitters of one bug in one datacenter get the
/// same aggregators, except that no submitter is its own.
pub fn aggregators(chain: &Chain, submitter: HostId, signature: Signature) -> Vec<HostId> {
    // The label keeps an earlier name for aggregators. Changing it would assign different hosts.
    let seed = Digest::of("cordon marshals", &(chain.fleet().id(), signature));
    warm_near(chain, submitter, chain.witnesses_of(signature.build), seed)
        .take(AGGREGATORS)
        .collect()
}

/// The other warm witnesses of `host`'s datacenter that are outside the committee, shuffled by `seed`.
fn warm_near(
    chain: &Chain,
    host: HostId,
    among: Witnesses,
    seed: Digest,
) -> impl Iterator<Item = HostId> {
    let fleet = chain.fleet();
    let warm = fleet.datacenter_of(host).map(|it| among.warm_in(fleet, it)).unwrap_or_default();
    let places = Shuffle::new(seed, warm.len() as u32).iter();
    let hosts = places.filter_map(move |place| warm.get(place as usize).copied());
    hosts.filter(move |&other| is_other_ordinary(chain, host, other))
}

fn is_other_ordinary(chain: &Chain, host: HostId, other: HostId) -> bool {
    other != host && chain.fleet().has(other) && !chain.committee().has(other)
}
