//! Several builds of one service share their signatures.

use cordon_ledger::{Lifted, Observers};

use super::*;

fn module(version: u8) -> Module {
    Module { name: "toy".into(), digest: Digest([version; 32]), bytes: 1 }
}

fn add(version: u8, moves: &[(u8, u8)]) -> Command {
    let moved = moves.iter().map(|&(from, to)| Moved { from: [from; 16], to: [to; 16] });
    Command::AddBuild { module: module(version), moved: moved.collect(), is_newest: true }
}

fn retire(builds: &[u32]) -> Command {
    Command::RetireBuilds(builds.iter().copied().map(BuildId).collect())
}

fn on(build: u32, bug: u8) -> Signature {
    Signature { build: BuildId(build), ..signature(bug) }
}

struct Log(Chain);

impl Log {
    /// The first entries are the signatures of these bugs on the first build.
    fn with(bugs: &[u8]) -> Self {
        let mut log = Self(chain(4, 1, 12, 0));
        bugs.iter().for_each(|&bug| _ = log.order(on(0, bug)));
        log
    }

    fn order(&mut self, signature: Signature) -> LogIndex {
        append(&mut self.0, &[Entry::Signature(signature)]);
        self.0.last().0
    }

    fn takes(&mut self, next: Command) -> bool {
        let entry = command(&self.0, OPERATOR, next);
        self.0.admits(&entry).map(|()| append(&mut self.0, &[entry])).is_ok()
    }

    /// The names that are in force on the newest build, and those that are revoked.
    fn names(&self) -> (Vec<u8>, Vec<u8>) {
        let rulings = self.0.services().rulings(BuildId(self.enrolled()[0]));
        assert!(rulings.keys().eq(&self.0.services().ruled_bugs(BuildId(self.enrolled()[0]))));
        let names = |wanted| rulings.iter().filter(move |it| it.1.is_revoked == wanted);
        [false, true].map(|wanted| names(wanted).map(|it| it.0[0]).collect()).into()
    }

    fn enrolled(&self) -> Vec<u32> {
        self.0.services().enrolled("toy").map(|it| it.0.0).collect()
    }
}

#[test]
fn a_signature_holds_for_every_build_and_outlives_its_own() {
    let mut log = Log::with(&[1]);
    assert!(log.takes(add(1, &[])));
    let later = [on(0, 2), on(1, 3)].map(|it| log.order(it));
    assert!(log.takes(retire(&[0])));
    assert_eq!(log.names(), (vec![1, 2, 3], vec![]));
    assert_eq!(log.0.blocks_in_force().len(), 3);
    assert!(log.0.is_open(on(0, 4)) && !log.0.takes_reports(on(0, 4)));
    assert_eq!(log.0.services().overtaken_by(on(0, 4)), Some(BuildId(1)));
    assert!(log.takes(Command::Revoke(later[0])));
    assert_eq!(log.names(), (vec![1, 3], vec![2]));
    assert!(log.takes(Command::Allow(later[0])));
    assert_eq!(log.names(), (vec![1, 3], vec![]));
}

#[test]
fn a_revocation_holds_under_every_name_and_on_every_build_until_it_is_undone() {
    let mut log = Log::with(&[1, 2]);
    assert!(log.takes(Command::Revoke(LogIndex(2))) && log.takes(add(1, &[(1, 11), (2, 12)])));
    assert_eq!(log.names(), (vec![1], vec![2, 12]));
    let [moved, _, revoked, _] = [on(1, 11), on(1, 1), on(1, 12), on(1, 2)].map(|it| log.order(it));
    assert_eq!(log.names(), (vec![1, 11], vec![2, 12]));
    assert!(log.takes(add(2, &[(11, 21)])) && log.takes(Command::Revoke(moved)));
    assert_eq!(log.names(), (vec![], vec![1, 2, 11, 12, 21]));
    assert_eq!(log.0.services().lineage(moved).len(), 3);
    assert!(log.takes(Command::Allow(revoked)));
    log.order(on(2, 12));
    assert_eq!(log.names(), (vec![12], vec![1, 11, 21]));
}

#[test]
fn a_signature_is_in_force_if_its_own_block_allows_its_bug() {
    let mut log = Log::with(&[1]);
    assert!(log.takes(Command::Revoke(LogIndex(1))) && log.takes(add(1, &[])));
    let allow = command(&log.0, OPERATOR, Command::Allow(LogIndex(1)));
    append(&mut log.0, &[Entry::Signature(on(1, 1)), allow]);
    assert_eq!(log.names(), (vec![1], vec![]));
}

#[test]
fn no_move_lifts_a_signature_or_undoes_a_revocation() {
    let mut log = Log::with(&[1, 2]);
    assert!(log.takes(Command::Revoke(LogIndex(2))));
    assert!(log.takes(add(1, &[(2, 1), (1, 2), (7, 8), (1, 3), (2, 3)])));
    log.order(on(1, 3));
    assert_eq!(log.names(), (vec![1, 3], vec![2]));
    assert!(!log.0.services().knows(on(1, 8)));
}

#[test]
fn a_bar_is_a_revocation_of_a_bug_that_has_no_entry() {
    let mut log = Log::with(&[1]);
    assert!(!log.takes(Command::Bar(on(0, 1))) && !log.takes(Command::Bar(on(1, 2))));
    assert!(log.takes(Command::Bar(on(0, 2))));
    log.order(on(0, 2));
    assert_eq!(log.names(), (vec![1], vec![2]));
    assert!(log.takes(Command::Allow(LogIndex(2))));
    log.order(on(0, 2));
    assert_eq!(log.names(), (vec![1, 2], vec![]));
}

#[test]
fn a_service_keeps_from_one_to_32_builds_and_can_go_back_to_any() {
    let mut log = Log::with(&[1]);
    assert!(!log.takes(retire(&[0])));
    assert!(log.takes(Command::AddBuild {
        module: module(1),
        moved: Vec::new(),
        is_newest: false
    }));
    assert_eq!(log.enrolled(), [0, 1]);
    assert!(log.takes(add(2, &[])) && log.takes(add(1, &[])));
    assert_eq!(log.enrolled(), [1, 2, 0]);
    for bad in [retire(&[]), retire(&[0, 3]), retire(&[0, 1, 2]), Command::Enrol(module(9))] {
        assert!(!log.takes(bad));
    }
    assert!(log.takes(retire(&[1])));
    assert_eq!(log.enrolled(), [2, 0]);
    assert_eq!((3..40).filter(|&version| log.takes(add(version, &[]))).count(), 30);
    assert!(log.takes(Command::Retire { service: "toy".into() }) && !log.takes(add(1, &[])));
    assert_eq!(log.0.signature_state(on(0, 1)), SignatureState::NoSuchBuild);
}

#[test]
fn observers_follow_a_bug_until_it_is_revoked_and_a_default_covers_only_later_bugs() {
    let abroad = Observers { datacenters: [0].into(), ..Observers::everyone() };
    let observe = |entry, observers| Command::ObserveEntry { entry: LogIndex(entry), observers };
    let observed_in = |log: &Log, datacenter| {
        let observers = |bug| log.0.services().observers(on(0, bug));
        let is_observed =
            |&bug: &u8| observers(bug).is_some_and(|it| it.include(HostId(0), datacenter));
        Vec::from_iter(log.names().0.into_iter().filter(is_observed))
    };
    let mut log = Log::with(&[1, 2]);
    let crowd = Observers { hosts: (0..101).map(HostId).collect(), ..Observers::default() };
    assert!(!log.takes(observe(1, crowd)) && !log.takes(observe(9, Observers::everyone())));
    assert!(log.takes(observe(1, Observers::everyone())));
    assert!(log.takes(Command::ObserveNew { service: "toy".into(), observers: abroad }));
    assert!(log.takes(add(1, &[(1, 11), (2, 12)])));
    let [_, _, new] = [11, 12, 3].map(|bug| log.order(on(1, bug)));
    assert_eq!((observed_in(&log, 0), observed_in(&log, 1)), (vec![1, 11], vec![1, 3, 11]));

    assert!(log.takes(observe(new.0, Observers::default())));
    assert!(log.takes(Command::Revoke(LogIndex(1))) && log.takes(Command::Allow(LogIndex(1))));
    log.order(on(1, 11));
    assert_eq!((observed_in(&log, 0), observed_in(&log, 1)), (vec![], vec![11]));
}

#[test]
fn a_bug_that_is_in_force_under_a_later_name_alone_is_not_new() {
    let mut log = Log::with(&[1]);
    assert!(log.takes(add(1, &[(1, 11)])));
    assert!(log.takes(Command::Revoke(LogIndex(1))) && log.takes(Command::Allow(LogIndex(1))));
    log.order(on(1, 11));
    let observers = Observers::everyone();
    assert!(log.takes(Command::ObserveNew { service: "toy".into(), observers }));
    for next in [on(1, 2), on(0, 1)] {
        log.order(next);
        let mut observed = log.names().0;
        observed.retain(|&bug| log.0.services().observers(on(1, bug)).is_some());
        assert_eq!(observed, [2]);
    }
}

/// Any host with the exploit could otherwise switch its signature off.
#[test]
fn a_second_entry_on_an_older_build_does_not_make_a_bug_new() {
    let mut log = Log::with(&[]);
    assert!(log.takes(add(1, &[])));
    log.order(on(1, 1));
    let observers = Observers::everyone();
    assert!(log.takes(Command::ObserveNew { service: "toy".into(), observers }));
    log.order(on(0, 1));
    assert_eq!(log.0.services().observers(on(1, 1)), None);
}

#[test]
fn a_variant_that_an_enforced_signature_covers_is_observed_only_if_an_operator_names_it() {
    let observed = |log: &Log| {
        let covers = |signature: BugId, fault: BugId| signature[0] % 10 == fault[0] % 10;
        let (services, mut bugs) = (log.0.services(), log.names().0);
        bugs.retain(|&it| services.observing_groups(on(0, it), covers).is_some());
        bugs
    };
    let (mut log, observers) = (Log::with(&[1]), Observers::everyone);
    assert!(log.takes(Command::ObserveNew { service: "toy".into(), observers: observers() }));
    let [entry, ..] = [11, 2, 12].map(|bug| log.order(on(0, bug)));
    assert_eq!(observed(&log), [2, 12]);
    assert!(log.takes(Command::ObserveEntry { entry, observers: observers() }));
    assert_eq!(observed(&log), [2, 11, 12]);
}

#[test]
fn a_second_enrolment_revokes_at_once_and_leaves_each_bug_a_bar_of_its_own() {
    let mut log = Log::with(&[]);
    let lifted = Lifted { revoked: [[1; 16], [2; 16]].into(), ..Lifted::default() };
    let again = Command::Reenrol { module: module(1), lifted };
    assert!(!log.takes(again.clone()));
    assert!(log.takes(Command::Retire { service: "toy".into() }) && log.takes(again));
    assert_eq!(log.names(), (vec![], vec![1, 2]));
    assert!(!log.takes(Command::Allow(log.0.last().0)));
    assert!(log.takes(Command::Bar(on(1, 2))) && log.takes(Command::Allow(log.0.last().0)));
    [1, 2].into_iter().for_each(|bug| _ = log.order(on(1, bug)));
    assert_eq!(log.names(), (vec![2], vec![1]));
}

#[test]
fn a_bug_is_observed_by_name_before_it_has_an_entry() {
    let (mut log, observers) = (Log::with(&[]), Observers::everyone);
    assert!(!log.takes(Command::ObserveBug { signature: on(1, 1), observers: observers() }));
    assert!(log.takes(Command::ObserveBug { signature: on(0, 1), observers: observers() }));
    [1, 2].into_iter().for_each(|bug| _ = log.order(on(0, bug)));
    assert_eq!([1, 2].map(|bug| log.0.services().observers(on(0, bug)).is_some()), [true, false]);
}
