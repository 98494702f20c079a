//! Decides which of a host's sandboxes stay ready between replays, within one budget.
//!
//! A detector's sandbox always runs, since its host is the first to replay each exploit. The others take what is left, in
//! order of what a cold start would cost. A seat on the committee brings a larger budget, and no other rule.

use std::cmp::Reverse;

use cordon_host::Need;
use cordon_replay::{Cost, Keep, Kept};
use rustix::process::{Resource, getrlimit};

use crate::files::config::Config;
use crate::limits::{
    DESCRIPTORS_PER_BUILD, DESCRIPTORS_PER_NAMESPACES, DESCRIPTORS_PER_PROGRAM,
    DESCRIPTORS_PER_SEARCH, MEMBER_WARM_BYTES, MEMBER_WARM_THREADS, NAMESPACES_BYTES,
    SLOW_START_UP, WARM_BYTES, WARM_THREADS,
};

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Budget {
    pub bytes: u64,
    pub threads: u64,
    /// The limit for the whole process.
    pub descriptors: u64,
}

impl Budget {
    /// The budgets of an ordinary host and of a member.
    pub fn of(config: &Config) -> [Self; 2] {
        let machine = rustix::system::sysinfo();
        let memory = machine.totalram.saturating_mul(machine.mem_unit.into());
        let chosen_bytes = config.sandbox_memory_mb.map(|it| it.saturating_mul(1 << 20));
        let ordinary = Self {
            bytes: chosen_bytes.unwrap_or(WARM_BYTES.min(memory / 8)),
            threads: config.sandbox_threads.unwrap_or(WARM_THREADS),
            descriptors: getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX),
        };
        let chosen_bytes = config.member_sandbox_memory_mb.map(|it| it.saturating_mul(1 << 20));
        let member = Self {
            bytes: chosen_bytes.unwrap_or(MEMBER_WARM_BYTES.min(memory / 4).max(ordinary.bytes)),
            threads: ordinary.threads.max(MEMBER_WARM_THREADS),
            ..ordinary
        };
        [ordinary, member]
    }
}

/// One build's claim on the budget.
#[derive(Clone, Copy, Default)]
pub(crate) struct Claim {
    pub kept: Kept,
    pub need: Option<Need>,
    /// Whether this host has a detector of the build's service.
    pub is_detected: bool,
    /// This breaks ties. It differs between hosts, so that each build is warm on some.
    pub lot: u64,
}

impl Claim {
    /// A build that is only stored is not even unpacked.
    pub fn may_run(&self, is_member: bool) -> bool {
        is_member || self.is_detected || self.need > Some(Need::Reserve)
    }
}

/// Returns each claim's position and what its sandbox should keep, with the most important first.
///
/// The last program to get room may overdraw the memory and the threads. A fleet's only server then stays warm
/// however large it is.
pub(crate) fn share(budget: Budget, is_member: bool, claims: &[Claim]) -> Vec<(usize, Keep)> {
    let mut order = Vec::from_iter(claims.iter().enumerate());
    order.sort_by_key(|(_, it)| {
        let is_slow = it.kept.cost.is_some_and(|it| it.start_up > SLOW_START_UP);
        Reverse((it.is_detected, is_slow, it.kept.last_used, it.need, it.lot))
    });
    // The other half is for replays and for the API's clients.
    let free = budget.descriptors.saturating_sub(DESCRIPTORS_PER_BUILD * claims.len() as u64) / 2;
    let mut left = Budget { descriptors: free, ..budget };
    let level = |(position, claim): (usize, &Claim)| {
        let has_room = left.bytes > 0 && left.threads > 0;
        let running = DESCRIPTORS_PER_NAMESPACES + DESCRIPTORS_PER_PROGRAM;
        let cost = claim.kept.cost.unwrap_or_default();
        let forked = Cost { threads: cost.threads + 1, ..cost };
        let (level, cost, descriptors) = match has_room && left.descriptors >= running {
            _ if !claim.may_run(is_member) => (Keep::Nothing, Cost::default(), 0),
            true if claim.is_detected && left.descriptors >= running + DESCRIPTORS_PER_SEARCH => {
                (Keep::Search, forked.with_rewinders(), running + DESCRIPTORS_PER_SEARCH)
            }
            fits if claim.is_detected || (fits && is_member) => (Keep::Fork, forked, running),
            true => (Keep::Program, cost, running),
            false if left.bytes > 0 && left.descriptors >= DESCRIPTORS_PER_NAMESPACES => {
                let cost = Cost { bytes: NAMESPACES_BYTES, ..Cost::default() };
                (Keep::Namespaces, cost, DESCRIPTORS_PER_NAMESPACES)
            }
            false => (Keep::Nothing, Cost::default(), 0),
        };
        left = Budget {
            bytes: left.bytes.saturating_sub(cost.bytes),
            threads: left.threads.saturating_sub(cost.threads),
            descriptors: left.descriptors.saturating_sub(descriptors),
        };
        (position, level)
    };
    order.into_iter().map(level).collect()
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    const AMPLE: Budget = Budget { bytes: 1 << 40, threads: 1 << 20, descriptors: 1 << 20 };

    fn claims(count: u64, megabytes: u64) -> Vec<Claim> {
        let cost = Some(Cost { bytes: megabytes << 20, threads: 2, start_up: Duration::ZERO });
        let kept = Kept { cost, ..Kept::default() };
        Vec::from_iter((0..count).map(|lot| Claim {
            kept,
            lot,
            need: Some(Need::Witness),
            is_detected: false,
        }))
    }

    fn running(budget: Budget, is_member: bool, claims: &[Claim]) -> Vec<usize> {
        let shares = share(budget, is_member, claims).into_iter();
        shares.filter(|it| it.1 >= Keep::Program).map(|it| it.0).collect()
    }

    #[test]
    fn each_of_memory_threads_and_descriptors_bounds_the_running_programs() {
        let claims = claims(600, 64);
        assert_eq!(running(AMPLE, false, &claims).len(), 600);
        assert_eq!(running(Budget { bytes: 384 << 20, ..AMPLE }, false, &claims).len(), 6);
        assert_eq!(running(Budget { threads: 12, ..AMPLE }, false, &claims).len(), 6);
        assert_eq!(running(Budget { threads: 12, ..AMPLE }, true, &claims).len(), 4);
        assert_eq!(running(Budget { threads: 0, ..AMPLE }, false, &claims).len(), 0);
        let shares = share(Budget { descriptors: 2048, ..AMPLE }, true, &claims[..200]);
        let descriptors = shares.iter().map(|it| match it.1 {
            Keep::Nothing => 0,
            Keep::Namespaces => DESCRIPTORS_PER_NAMESPACES,
            Keep::Search => unreachable!("none has a detector"),
            Keep::Program | Keep::Fork => DESCRIPTORS_PER_NAMESPACES + DESCRIPTORS_PER_PROGRAM,
        });
        let left = 2048 - descriptors.sum::<u64>() - 200 * DESCRIPTORS_PER_BUILD;
        assert!(left > 580, "a replay may need more than {left}");
    }

    #[test]
    fn a_fleets_only_server_runs_although_it_is_over_the_budget() {
        let budget = Budget { bytes: 384 << 20, ..AMPLE };
        assert_eq!(running(budget, false, &claims(1, 2048)), [0]);
        assert_eq!(running(budget, false, &claims(2, 2048)), [1]);
    }

    #[test]
    fn detectors_come_first_then_slow_starters_and_then_the_last_used() {
        let mut claims = claims(9, 1);
        claims[3].is_detected = true;
        claims[1].kept.cost.as_mut().unwrap().start_up = Duration::from_secs(2);
        claims[2].kept.last_used = Some(Instant::now());
        let threads = 9 + Cost::default().with_rewinders().threads;
        assert_eq!(running(Budget { threads, ..AMPLE }, false, &claims), [3, 1, 2, 8]);
        assert_eq!(running(Budget::default(), false, &claims), [3]);
    }
}
