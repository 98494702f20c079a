//! Sweeps of random seeds in each of the ranges.

use std::cell::RefCell;
use std::rc::Rc;

use cordon_sim::random_run::{
    FIRST_CHECKPOINT_SEED, FIRST_CROWDED_SEED, FIRST_HARSH_SEED, FIRST_NATIVE_SEED,
    FIRST_REDRAW_SEED, FIRST_ROLLOUT_SEED, FIRST_UPGRADE_SEED, RandomRun,
};
use cordon_sim::sweep::sweep;

/// The first seeds, as many as suit the machine: 6,400 + 1,280 + 64 on 32 cores.
#[test]
fn no_seed_breaks_a_promise() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from).clamp(8, 32) as u64;
    for (seats, per_core) in [(4, 200), (7, 40), (31, 2)] {
        let totals = sweep(seats, 0..per_core * cores);
        assert!(totals.failures.is_empty(), "cargo run --profile sim -p cordon-sim --\n{totals}");
        assert!(seats > 4 || totals.covered > 0, "{totals}");
    }
}

#[test]
fn no_seed_breaks_a_promise_where_every_queue_fills() {
    for (seats, seeds) in [(4, 800), (7, 160), (31, 8)] {
        let totals = sweep(seats, FIRST_CROWDED_SEED..FIRST_CROWDED_SEED + seeds);
        assert!(totals.failures.is_empty(), "cargo run --profile sim -p cordon-sim --\n{totals}");
        assert!(seats > 4 || totals.covered > 0, "{totals}");
    }
}

#[test]
fn no_seed_breaks_a_promise_where_checkpoints_are_frequent() {
    for (seats, seeds) in [(4, 500), (7, 100), (31, 4)] {
        let totals = sweep(seats, FIRST_CHECKPOINT_SEED..FIRST_CHECKPOINT_SEED + seeds);
        assert!(totals.failures.is_empty(), "cargo run --profile sim -p cordon-sim --\n{totals}");
        assert!(totals.transfers >= seeds / 2, "{totals}");
        assert!(seats > 4 || totals.covered > 0, "{totals}");
    }
}

#[test]
fn no_seed_breaks_a_promise_where_upgrades_race_the_outbreaks() {
    for (range, seats, seeds) in [(0, 4, 300), (0, 7, 40), (FIRST_CROWDED_SEED, 4, 60)] {
        let first = FIRST_UPGRADE_SEED + range;
        let totals = sweep(seats, first..first + seeds);
        assert!(totals.failures.is_empty(), "cargo run --profile sim -p cordon-sim --\n{totals}");
    }
}

#[test]
fn no_seed_breaks_a_promise_under_hardships() {
    for range in (0..FIRST_HARSH_SEED).step_by(FIRST_CROWDED_SEED as usize) {
        for (seats, seeds) in [(4, 40), (7, 4)] {
            let first = FIRST_HARSH_SEED + range;
            let totals = sweep(seats, first..first + seeds);
            assert!(
                totals.failures.is_empty(),
                "cargo run --profile sim -p cordon-sim --\n{totals}"
            );
        }
    }
}

#[test]
fn no_seed_breaks_a_promise_where_members_redraw() {
    for range in (0..FIRST_REDRAW_SEED).step_by(FIRST_CROWDED_SEED as usize) {
        let first = FIRST_REDRAW_SEED + range;
        let totals = sweep(4, first..first + 10);
        assert!(totals.failures.is_empty(), "cargo run --profile sim -p cordon-sim --\n{totals}");
    }
}

#[test]
fn no_seed_breaks_a_promise_where_replays_differ() {
    for range in (0..FIRST_NATIVE_SEED).step_by(FIRST_CROWDED_SEED as usize) {
        let first = FIRST_NATIVE_SEED + range;
        let totals = sweep(4, first..first + 20);
        assert!(totals.failures.is_empty(), "cargo run --profile sim -p cordon-sim --\n{totals}");
    }
}

#[test]
fn no_seed_breaks_a_promise_where_several_builds_are_enrolled() {
    for range in (0..FIRST_ROLLOUT_SEED).step_by(FIRST_CROWDED_SEED as usize) {
        let first = FIRST_ROLLOUT_SEED + range;
        let totals = sweep(4, first..first + 6);
        assert!(totals.failures.is_empty(), "cargo run --profile sim -p cordon-sim --\n{totals}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    let trace = |seed| {
        let (mut random_run, lines) = (RandomRun::new(4, seed), Rc::new(RefCell::new(Vec::new())));
        let kept = lines.clone();
        random_run.world.trace_to(Box::new(move |line| kept.borrow_mut().push(line.to_string())));
        random_run.run().unwrap();
        lines.take()
    };
    for seed in (0..20).chain(FIRST_HARSH_SEED..FIRST_HARSH_SEED + 5) {
        assert!(trace(seed) == trace(seed) && trace(seed) != trace(seed + 1), "seed {seed}");
    }
}

/// In these runs an archivist leaves or is replaced after it has agreed to a pruning.
#[test]
fn a_former_archivists_consent_to_prune_does_not_count() {
    for seed in [5_072_000_312, 5_072_000_321, 5_072_001_451] {
        RandomRun::new(4, seed).run().unwrap();
    }
}

/// In these runs most hosts lie, and the same few are always the first to volunteer as witnesses.
#[test]
fn liars_who_volunteer_again_and_again_do_not_make_an_outbreak_late() {
    for seed in [9_000_002_302, 21_000_000_824, 21_000_001_367] {
        RandomRun::new(4, seed).run().unwrap();
    }
}

/// A host whose clock is slow drops a pulse as too new, is cut off, and later gets the same pulse again.
#[test]
fn a_second_copy_of_a_pulse_does_not_renew_a_lease() {
    RandomRun::new(4, 9_000_002_392).run().unwrap();
}

/// The members' clocks gain seconds while a host is cut off. The host's `health.rs` has a script of that too.
#[test]
fn a_host_that_has_seen_its_clock_to_be_wrong_renews_no_lease_by_it() {
    RandomRun::new(4, 23_000_000_104).run().unwrap();
}

/// Half of a new committee inherits a signature for which it cannot vouch again, and then every member restarts.
#[test]
fn members_that_have_restarted_still_tell_the_others_what_they_inherited() {
    RandomRun::new(4, 542_801_133).run().unwrap();
}

/// A host loses its blocks just after a checkpoint, and the members that attest its freshness are one block short of that.
#[test]
fn blocks_that_are_held_back_below_the_anchor_earn_no_lease() {
    RandomRun::new(4, 23_077_000_352).run().unwrap();
}

/// An input trips two bugs on a build that has just been retired, and only the first has a signature.
#[test]
fn a_detection_is_covered_only_if_all_its_bugs_are() {
    for seed in [9_700_000_401, 21_700_000_778] {
        RandomRun::new(4, seed).run().unwrap();
    }
}

/// A host restarts with a certificate for a bug that its log has revoked on another build.
#[test]
fn a_certificate_on_another_build_does_not_undo_a_revocation() {
    RandomRun::new(4, 45_700_000_466).run().unwrap();
}

/// The detector was told to send it again.
#[test]
fn a_host_that_leaves_owes_no_detection_that_it_only_kept() {
    RandomRun::new(4, 33_700_000_667).run().unwrap();
}

/// A host loses a revocation's block to a power cut, and is ready again before a quorum has installed that block.
#[test]
fn a_quorum_that_is_one_block_behind_does_not_undo_a_revocation() {
    RandomRun::new(4, 9_772_000_313).run().unwrap();
}
