//! The faults that a server tolerates.

use std::collections::BTreeSet;

use cordon_native::Tolerated;
use cordon_replay::Bundle;

/// Of these builds, the first that has a site decides what is tolerated there.
///
/// A server's own build comes first, so no other build's samples lift anything in it. The others matter
/// if its program is of no enrolled build, or has executed another version since it started.
pub(crate) fn tolerated(builds: &[&Bundle]) -> BTreeSet<Tolerated> {
    let of_build = |(nth, build): (usize, &&Bundle)| {
        let is_decided = |site| builds[..nth].iter().any(|it| it.sites().get(site).is_some());
        Vec::from_iter(build.tolerated().iter().copied().filter(|it| !is_decided(it.0.name.site)))
    };
    builds.iter().enumerate().flat_map(of_build).collect()
}
