//! The overlay's shape, at sizes from one host a datacenter to thousands.

use std::collections::BTreeSet;

use cordon_gossip::Overlay;
use cordon_ledger::HostId;

fn overlays(datacenters: u8, each: u32) -> Vec<Overlay> {
    let chain = crate::chain(datacenters, each);
    chain.fleet().hosts().map(|host| Overlay::derive(&chain, host)).collect()
}

#[test]
fn the_tree_is_seeded_and_evenly_spaced_and_neighbours_are_mutual() {
    for (datacenters, each) in [(8, 1), (4, 2), (2, 17), (3, 166), (2, 3333)] {
        let all = overlays(datacenters, each);
        let mut tree = Vec::new();
        let mut seeded: Vec<_> = all.iter().flat_map(|overlay| overlay.roots.clone()).collect();
        seeded.sort();
        let pulsed = BTreeSet::from_iter(all.iter().flat_map(|it| &it.pulse_roots));
        for (me, overlay) in (0..).map(HostId).zip(&all) {
            let of = |host: &HostId| &all[host.0 as usize];
            assert!(overlay.neighbours.iter().all(|other| of(other).neighbours.contains(&me)));
            let mut below = overlay.children.iter().chain(&overlay.leaves);
            assert!(below.all(|child| of(child).parent == Some(me)));
            let is_child = overlay.parent.is_some_and(|it| of(&it).children.contains(&me));
            let is_leaf = overlay.parent.is_some_and(|it| of(&it).leaves.contains(&me));
            let is_root = seeded.binary_search(&me).is_ok();
            assert_eq!(u8::from(is_child) + u8::from(is_leaf) + u8::from(is_root), 1);
            assert_eq!(pulsed.contains(&me), is_root);
            if !is_leaf {
                tree.push(me.0);
            }
            assert!(overlay.children.is_empty() || tree.last() == Some(&me.0));
            assert!(each < 166 || (overlay.far().len() >= 2 && overlay.near().len() == 16));
        }
        for datacenter in 0..u32::from(datacenters) {
            let here: Vec<_> = tree.iter().filter(|&host| host / each == datacenter).collect();
            assert!(here.len() as u32 >= each.div_ceil(16).max(each.min(16)));
            assert!(here.windows(2).all(|pair| pair[1] - pair[0] <= 16));
        }
    }
}

#[test]
fn the_tree_and_the_flood_reach_every_host() {
    for (datacenters, each) in [(8, 1), (4, 2), (2, 17), (3, 166), (2, 3333)] {
        let (all, mut reached) = (overlays(datacenters, each), BTreeSet::new());
        let mut next: Vec<_> = all.iter().flat_map(|overlay| overlay.roots.clone()).collect();
        while let Some(host) = next.pop() {
            if reached.insert(host) {
                let overlay = &all[host.0 as usize];
                next.extend(overlay.children.iter().chain(overlay.near()));
            }
        }
        assert_eq!(reached.len(), all.len());
    }
}
