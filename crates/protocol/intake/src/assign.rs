//! Which witnesses the roster assigns to a submitter, and which aggregators to a bug.
//!
//! Any host can compute these lists, so the receiver of a request can tell whether it was assigned. Only the
//! order of a search is private.

use cordon_ledger::{BuildId, Chain, Digest, HostId, Shuffle, Signature, Witnesses};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::config::{AGGREGATORS, NEAR_WITNESSES, wave_size};

/// All hosts but `submitter` and the members, as its list of witnesses. It asks the first of them for
/// reports, and those are in its own datacenter.
///
/// The order depends on the submitter and not on the bug. A liar could invent a million bugs in search
/// of a list that starts with its accomplices, but it has only one identity. A draw does not reshuffle
/// the list either, because every candidate that was then on its way would be doubted.
pub fn witnesses(chain: &Chain, submitter: HostId) -> impl Iterator<Item = HostId> {
    witnesses_among(chain, submitter, Witnesses::EVERY_HOST)
}

/// The same list, of only the hosts that witness for the service of `build`. That is all of them in most fleets.
pub fn witnesses_for(
    chain: &Chain,
    submitter: HostId,
    build: BuildId,
) -> impl Iterator<Item = HostId> {
    witnesses_among(chain, submitter, chain.witnesses_of(build))
}

pub fn witnesses_among(
    chain: &Chain,
    submitter: HostId,
    among: Witnesses,
) -> impl Iterator<Item = HostId> {
    let fleet = chain.fleet();
    let seed = Digest::of("cordon witnesses", &(fleet.id(), submitter));
    let near = in_datacenter(chain, submitter, seed).filter(|&it| among.include(it));
    let near = near.take(NEAR_WITNESSES).collect::<Vec<_>>();
    let far = Shuffle::new(seed, fleet.count() as u32).iter().map(|position| fleet.nth(position));
    let listed = near.clone();
    let far = far.filter(move |host| {
        among.include(*host) && !listed.contains(host) && is_other_ordinary(chain, submitter, *host)
    });
    near.into_iter().chain(far)
}

/// The hosts that are sent the input first.
pub fn first_wave(chain: &Chain, submitter: HostId, build: BuildId) -> Vec<HostId> {
    witnesses_for(chain, submitter, build)
        .take(wave_size(chain.committee().weak_quorum()))
        .collect()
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
    let among = chain.witnesses_of(signature.build);
    in_datacenter(chain, submitter, seed)
        .filter(|&it| among.include(it))
        .take(AGGREGATORS)
        .collect()
}

/// The other hosts of `host`'s datacenter that are outside the committee, shuffled by `seed`.
fn in_datacenter(chain: &Chain, host: HostId, seed: Digest) -> impl Iterator<Item = HostId> {
    let fleet = chain.fleet();
    let walk = move |datacenter| {
        let positions = Shuffle::new(seed, fleet.positions(datacenter)).iter();
        positions.map(move |position| fleet.at(datacenter, position))
    };
    let hosts = fleet.datacenter_of(host).into_iter().flat_map(walk);
    hosts.filter(move |&other| is_other_ordinary(chain, host, other))
}

fn is_other_ordinary(chain: &Chain, host: HostId, other: HostId) -> bool {
    other != host && chain.fleet().has(other) && !chain.committee().has(other)
}
