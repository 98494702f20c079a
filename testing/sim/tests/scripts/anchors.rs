//! The anchors beside a host's keys, which say how far back it trusts a committee.

use std::sync::Arc;

use cordon_host::KeptCheckpoint;
use cordon_ledger::{Anchor, Retention, decode};
use cordon_sim::FakeDisk;
use cordon_store::{Disk, SideFile, Store};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;

#[test]
fn a_power_cut_after_a_checkpoint_leaves_an_anchor_whether_or_not_the_log_is_pruned() -> Verdict {
    for history_bytes in [0, 10 << 20] {
        let retention = Retention { checkpoint_every: 2, history_bytes };
        let mut world = fleet(Plan { retention, ..Plan::new(4, 0) })?;
        let genesis = world.chain().clone();
        (0..4).try_for_each(|_| rotate(&mut world))?;
        let (mut chain, mut last) = (genesis.clone(), None);
        for installed in world.log().iter().map(|logged| &logged.installed) {
            if installed.block.batch.checkpoint().is_some() {
                last = Some((chain.clone(), installed.excerpt()));
            }
            chain.install(chain.certify(std::slice::from_ref(&installed.block)).unwrap().remove(0));
        }
        for seed in 0..20 {
            let (disk, (state, excerpt)) = (Arc::new(FakeDisk::default()), last.clone().unwrap());
            let (mut store, _) = Store::recover(disk.clone(), [7; 32], genesis.clone()).unwrap();
            store.keep(Box::new(KeptCheckpoint { state, excerpt, skipped: false }));
            store.flush().run(true).unwrap();
            disk.cut_power(&mut StdRng::seed_from_u64(seed));
            let file = disk.load(SideFile::Anchors, 0, usize::MAX).unwrap();
            assert!(decode::<Vec<Anchor>>(&file).is_some(), "{history_bytes} bytes, seed {seed}");
        }
    }
    Ok(())
}
