//! Fleets of elections in virtual time. A message takes one step of 50 ms.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const STEP: Duration = Duration::from_millis(50);
/// The life of a beacon in a fleet with few builds.
const LIFE: Duration = Duration::from_secs(35);

struct Fleet {
    /// A dead host is `None`.
    hosts: Vec<Option<Election>>,
    in_flight: Vec<(usize, usize, Vec<Beacon>)>,
    now: Time,
    rng: StdRng,
    messages: usize,
}

impl Fleet {
    /// The first `running` hosts run the service.
    fn new(hosts: usize, running: usize, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let hosts = (0..hosts).map(|_| Some(Election::new(rng.random()))).collect();
        let mut fleet = Self { hosts, in_flight: Vec::new(), now: Time::ZERO, rng, messages: 0 };
        (0..running).for_each(|host| fleet.set_running(host, true));
        fleet
    }

    fn set_running(&mut self, host: usize, is_running: bool) {
        let services = is_running.then(|| "depot".to_owned()).into_iter().collect();
        self.hosts[host].as_mut().unwrap().stand(services);
    }

    fn run(&mut self, seconds: u64) {
        self.run_until(self.now + Duration::from_secs(seconds));
    }

    fn run_until(&mut self, end: Time) {
        let count = self.hosts.len();
        while self.now < end {
            self.now += STEP;
            for (from, to, beacons) in std::mem::take(&mut self.in_flight) {
                self.messages += 1;
                let Some(host) = &mut self.hosts[to] else { continue };
                let better = host.on_beacons(self.now, beacons.into_iter());
                self.in_flight.extend((!better.is_empty()).then_some((to, from, better)));
            }
            for (from, host) in self.hosts.iter_mut().enumerate() {
                let news = host.as_mut().map(|host| host.tick(self.now, self.now).1);
                let Some(news) = news.filter(|news| !news.is_empty()) else { continue };
                for to in
                    rand::seq::index::sample(&mut self.rng, count - 1, RECEIVERS.min(count - 1))
                {
                    self.in_flight.push((from, (from + 1 + to) % count, news.clone()));
                }
            }
        }
    }

    fn detectors(&self) -> Vec<usize> {
        let detects = |it: &Election| it.wanted.contains("depot") && it.is_chosen("depot");
        (0..self.hosts.len()).filter(|&at| self.hosts[at].as_ref().is_some_and(detects)).collect()
    }

    /// The detectors that are not among the one in [`SHARE`].
    fn volunteers(&self) -> usize {
        let ticket = |at: usize| self.hosts[at].as_ref().unwrap().ticket(self.now, "depot");
        self.detectors().into_iter().filter(|&at| ticket(at) > u64::MAX / SHARE).count()
    }
}

#[test]
fn the_only_host_that_runs_a_service_detects_from_the_start_and_after_a_restart() {
    for seed in 0..10 {
        let mut fleet = Fleet::new(50, 1, seed);
        for second in 0..60 {
            if second == 25 {
                fleet.hosts[0] = fleet.hosts[0].take().map(|old| Election::new(old.secret));
                fleet.set_running(0, true);
            }
            assert_eq!(fleet.detectors(), [0], "seed {seed}, second {second}");
            fleet.run(1);
        }
    }
}

#[test]
fn a_small_fleet_settles_on_one_volunteer_at_most_and_replaces_it() {
    for seed in 0..30 {
        let mut fleet = Fleet::new(8, 8, seed);
        fleet.run(2);
        assert!(!fleet.detectors().is_empty() && fleet.volunteers() <= 1, "seed {seed}");
        fleet.detectors().into_iter().for_each(|host| fleet.set_running(host, false));
        fleet.run(4);
        assert!(!fleet.detectors().is_empty() && fleet.volunteers() <= 1, "seed {seed}");
        fleet.detectors().into_iter().for_each(|host| fleet.hosts[host] = None);
        fleet.run(39);
        assert!(!fleet.detectors().is_empty() && fleet.volunteers() <= 1, "seed {seed}");
    }
}

#[test]
fn the_detector_changes_over_the_hours_and_there_is_always_one() {
    let (mut fleet, mut seen) = (Fleet::new(4, 4, 1), BTreeSet::new());
    fleet.run(2);
    for second in 0..6 * TERM.as_secs() {
        fleet.run(1);
        assert!(!fleet.detectors().is_empty(), "second {second}");
        seen.extend(fleet.detectors());
    }
    assert!(seen.len() > 1);
}

#[test]
fn a_large_fleet_has_a_small_share_of_detectors_and_no_more_load_for_each_host() {
    for hosts in [20, 1000] {
        let mut fleet = Fleet::new(hosts, hosts, 1);
        fleet.run(20);
        assert!((1..=2 + hosts / 20).contains(&fleet.detectors().len()));
        fleet.messages = 0;
        fleet.run(60);
        let each_second = fleet.messages as f64 / hosts as f64 / 60.0;
        println!("{hosts} hosts: {} detectors, {each_second} messages", fleet.detectors().len());
        assert!(each_second < 0.6, "{hosts} hosts: {each_second}");
    }
}

#[test]
fn a_liar_neither_silences_the_share_nor_makes_a_host_send_much() {
    let mut fleet = Fleet::new(300, 300, 1);
    fleet.run(10);
    fleet.messages = 0;
    for stamp in 0..60 * 20 {
        let lie = Beacon { service: "depot".into(), ticket: 0, stamp, life: Duration::MAX };
        fleet.in_flight.push((0, stamp as usize % 300, vec![lie]));
        fleet.run_until(fleet.now + STEP);
    }
    assert!(fleet.detectors().len() >= 3);
    assert!(fleet.messages < 300 * 60 * 3 * RECEIVERS);
}

impl Fleet {
    fn set_fit(&mut self, hosts: impl IntoIterator<Item = usize>, is_fit: bool) {
        hosts.into_iter().for_each(|host| self.hosts[host].as_mut().unwrap().is_fit = is_fit);
    }

    /// The fewest and the most detectors at any step of the next seconds.
    fn range_of_detectors(&mut self, seconds: u32) -> (usize, usize) {
        let step = |_| {
            self.run_until(self.now + STEP);
            self.detectors().len()
        };
        let counts = Vec::from_iter((0..20 * seconds).map(step));
        (*counts.iter().min().unwrap(), *counts.iter().max().unwrap())
    }
}

#[test]
fn a_fit_host_replaces_a_detector_that_is_unfit() {
    for seed in 0..30 {
        let mut fleet = Fleet::new(8, 1, seed);
        fleet.set_fit([0], false);
        fleet.run(5);
        (1..8).for_each(|host| fleet.set_running(host, true));
        fleet.run(4);
        let first = fleet.detectors();
        assert!(first.iter().any(|&host| host != 0), "seed {seed}");
        fleet.set_fit(first.clone(), false);
        fleet.run(8);
        assert!(fleet.detectors().iter().any(|it| *it != 0 && !first.contains(it)), "seed {seed}");
    }
}

#[test]
fn a_host_gives_up_the_post_of_a_build_that_it_cannot_replay() {
    for seed in 0..10 {
        let mut fleet = Fleet::new(8, 1, seed);
        fleet.run(5);
        fleet.set_running(1, true);
        fleet.hosts[0].as_mut().unwrap().cannot_replay.insert("depot".into());
        fleet.run(8);
        assert!(fleet.detectors().contains(&1), "seed {seed}");
    }
}

#[test]
fn a_fleet_that_loses_its_committee_and_regains_it_keeps_few_detectors_and_never_none() {
    for seed in 0..30 {
        let mut fleet = Fleet::new(40, 40, seed);
        fleet.run(5);
        for is_fit in [false, true, false, true] {
            fleet.set_fit(0..40, is_fit);
            let (fewest, most) = fleet.range_of_detectors(50);
            assert!(fewest >= 1 && most <= 10, "seed {seed}: {fewest} to {most}");
            assert!(fleet.volunteers() <= 1, "seed {seed}");
        }
    }
}

#[test]
fn a_host_that_was_paused_does_not_bring_a_dead_detectors_beacon_back() {
    for seed in 0..30 {
        let mut fleet = Fleet::new(8, 7, seed);
        fleet.run(9);
        let paused = fleet.hosts[7].take();
        fleet.run(2);
        let last = fleet.hosts[0].as_ref().unwrap().heard["depot"].beacon(fleet.now, "depot");
        fleet.detectors().into_iter().for_each(|host| fleet.hosts[host] = None);
        fleet.run(36);
        fleet.hosts[7] = paused;
        fleet.in_flight.push((0, 7, vec![last]));
        fleet.run(4);
        assert!(fleet.range_of_detectors(10).0 >= 1, "seed {seed}");
    }
}

#[test]
fn a_liar_cannot_withdraw_other_hosts_tickets() {
    let mut fleet = Fleet::new(8, 8, 1);
    fleet.run(5);
    assert!(fleet.volunteers() <= 1);
    for _ in 0..8 {
        let heard = fleet.hosts.iter().flatten().filter_map(|it| it.heard.get("depot"));
        let end = |it: &Heard| Heard { stamp: u64::MAX, ..*it }.beacon(it.until, "depot");
        let lies = Vec::from_iter(heard.map(end));
        fleet.in_flight.extend((0..8).map(|to| (0, to, lies.clone())));
        fleet.run(4);
    }
    assert!(
        fleet.volunteers() <= 1,
        "liars-5: a liar makes every server of its election a detector"
    );
    let (fewest, most) = fleet.range_of_detectors(100);
    assert!(fewest >= 1 && most == fewest, "its beacons count afterwards too");
}

mod known_bugs {
    use super::*;

    #[test]
    #[should_panic(expected = "K1: a forged beacon leaves an election with no detector")]
    fn a_liar_cannot_silence_the_hosts_of_its_own_election() {
        let mut fleet = Fleet::new(8, 3, 1);
        fleet.run(5);
        assert_eq!((fleet.detectors().len(), fleet.volunteers()), (1, 1));
        let lie = Beacon { service: "depot".into(), ticket: 0, stamp: 1, life: LIFE };
        fleet.in_flight.extend((0..7).map(|to| (7, to, vec![lie.clone()])));
        fleet.run(5);
        assert!(
            !fleet.detectors().is_empty(),
            "K1: a forged beacon leaves an election with no detector"
        );
    }

    #[test]
    #[should_panic(expected = "liars-5: a liar makes every server of its election a detector")]
    fn a_liar_cannot_withdraw_each_ticket_as_it_appears() {
        let mut fleet = Fleet::new(8, 8, 1);
        fleet.run(5);
        assert!(fleet.volunteers() <= 1);
        for _ in 0..1200 {
            let heard = fleet.hosts.iter().flatten().filter_map(|it| it.heard.get("depot"));
            let end = |it: &Heard| Heard { stamp: u64::MAX, ..*it }.beacon(it.until, "depot");
            let lies = Vec::from_iter(heard.map(end));
            fleet.in_flight.splice(..0, (0..8).map(|to| (0, to, lies.clone())));
            fleet.run_until(fleet.now + STEP);
        }
        assert!(
            fleet.volunteers() <= 1,
            "liars-5: a liar makes every server of its election a detector"
        );
    }
}

#[test]
fn among_six_hundred_builds_each_still_has_few_detectors() {
    let mut fleet = Fleet::new(20, 0, 1);
    let posts =
        |host: usize| (0..600).filter(move |it| it % 2 == host % 2).map(|it| format!("s{it:03}"));
    for (at, host) in fleet.hosts.iter_mut().flatten().enumerate() {
        host.stand(posts(at).collect());
    }
    for step in 1..=480 {
        fleet.now = step * MESSAGE_COST - STEP;
        fleet.run_until(step * MESSAGE_COST);
    }
    let mut detectors = BTreeMap::<_, usize>::new();
    for host in fleet.hosts.iter().flatten() {
        for post in host.wanted.iter().filter(|it| host.is_chosen(it)) {
            *detectors.entry(post).or_default() += 1;
        }
    }
    assert_eq!(detectors.len(), 600);
    let of_last_fifth: usize = detectors.values().skip(480).sum();
    assert!(of_last_fifth < 2 * 120, "{of_last_fifth} of 1,200 servers detect");
}

#[test]
fn however_many_servers_crash_at_once_one_more_detects_in_each_half() {
    let post = after_crash("depot");
    for (hosts, seed) in [1, 8, 200].into_iter().flat_map(|it| (0..5).map(move |seed| (it, seed))) {
        let mut fleet = Fleet::new(hosts.max(2), 0, seed);
        for host in fleet.hosts.iter_mut().flatten().take(hosts) {
            host.stand([post.clone()].into());
        }
        for step in 1..400 {
            fleet.run_until(STEP * step);
            let chosen = fleet.hosts.iter().flatten().filter(|it| it.is_chosen(&post)).count();
            let least = usize::from(fleet.now >= Duration::from_secs(1));
            assert!(
                (least..=1).contains(&chosen),
                "{chosen} of {hosts} at step {step}, seed {seed}"
            );
        }
    }
}
