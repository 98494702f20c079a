//! Tests that the checker notices each kind of breach, by spoiling a clean history in one way at a
//! time.
//!
//! The fleet has eight hosts, of which 0 to 3 are members. Host 4 detects an exploit at 1 s. Host n
//! enforces the signature 100 + 10n ms later, and logs it 200 ms after that.

use super::Promise::*;
use super::*;
use crate::breakdown::Breakdown;
use crate::history::{
    Call, Cause, Confirmation, CoreSample, Delivery, Entry, Line, Micros, Purpose, Reading, Reply,
    Run, Signature, View,
};

const MS: Micros = 1000;

struct TestHistory(Vec<Line>);

impl TestHistory {
    fn new() -> Self {
        let mut history = Self(Vec::new());
        let (service, bug) = (String::from("mail"), String::from("b1"));
        history.at(0, Record::Run(Run { hosts: 8, committee: 4, machines: 1, ..Run::default() }));
        history.at(0, Record::Wanted { signatures: vec![Signature::new(&service, &bug)] });
        history.at(0, Record::Began {});
        history.at(0, Record::View(View { committee: vec![0, 1, 2, 3], ..View::default() }));
        history.at(0, Record::Truth { service: service.clone(), bugs: vec![bug.clone()] });
        history
            .at(0, Record::Outbreak { outbreak: 0, service, bug, doubling_ms: None, replay_us: 0 });
        history.detect(1000, 4, Reply::Reported);
        history.at(1200, Record::Entry { host: 0, entry: entry("h1") });
        history
            .at(9000, Record::Page { id: "p1".into(), from: 1, entries: vec![(1, "h1".into())] });
        for host in 0..8 {
            let enforced = (1100 + 10 * Micros::from(host)) * MS;
            let times = vec![(0, enforced, Some(enforced + 200 * MS))];
            history.at(9000, Record::Reading(Reading { times, last: true, ..reading(host) }));
        }
        history.check(4000, 5, Purpose::Unseen(0), Reply::Block { entry: Some(1), held: false });
        history.check(4000, 5, Purpose::Legit, Reply::Allow);
        history.at(20_000, Record::Finished {});
        history
    }

    fn at(&mut self, ms: Micros, record: Record) -> &mut Self {
        self.0.push(Line { t: ms * MS, place: 0, record });
        self
    }

    fn detect(&mut self, ms: Micros, host: HostId, reply: Reply) -> &mut Self {
        let call = call(host, Purpose::Outbreak(0), reply);
        self.at(ms, Record::Detection { call, needs: vec!["b1".into()] })
    }

    fn check(&mut self, ms: Micros, host: HostId, purpose: Purpose, reply: Reply) -> &mut Self {
        self.at(ms, Record::Check { call: call(host, purpose, reply) })
    }

    fn fault(
        &mut self,
        from: Micros,
        to: Option<Micros>,
        kind: FaultKind,
        hosts: &[HostId],
    ) -> &mut Self {
        let cause = Cause::Step(self.0.len());
        if let Some(to) = to {
            self.at(to, Record::Healed { cause, hosts: hosts.into(), height: 1 });
        }
        self.at(from, Record::Fault { cause, kind, hosts: hosts.into() })
    }

    /// The lab still takes the log to be empty, so the host counts as caught up at once.
    fn returns_before_the_lab_has_heard(
        &mut self,
        from: Micros,
        to: Micros,
        kind: FaultKind,
        host: HostId,
    ) {
        self.fault(from, Some(to), kind, &[host]).at(to, Record::CaughtUp { host });
        self.edit(|record| {
            if let Record::Healed { height, .. } = record {
                *height = 0;
            }
        });
    }

    fn edit(&mut self, mut edit: impl FnMut(&mut Record)) -> &mut Self {
        self.0.iter_mut().for_each(|line| edit(&mut line.record));
        self
    }

    fn edit_entry(&mut self, edit: fn(&mut Entry)) -> &mut Self {
        self.edit(|record| {
            if let Record::Entry { entry, .. } = record {
                edit(entry);
            }
        })
    }

    fn edit_readings(&mut self, hosts: &[HostId], edit: impl Fn(&mut Reading)) -> &mut Self {
        self.edit(|record| match record {
            Record::Reading(reading) if hosts.contains(&reading.host) => edit(reading),
            _ => {}
        })
    }

    fn enforces(&mut self, hosts: &[HostId], ms: Option<Micros>) -> &mut Self {
        self.edit_readings(hosts, |r| {
            r.times = Vec::from_iter(ms.map(|ms| (0, ms * MS, Some(ms * MS))))
        })
    }

    fn logs(&mut self, hosts: &[HostId], ms: Micros) -> &mut Self {
        self.edit_readings(hosts, |reading| reading.times[0].2 = Some(ms * MS))
    }

    /// Every host enforces the signature, and the log stays empty. The lab has seen it confirmed.
    fn never_ordered(&mut self) -> &mut Self {
        self.0.retain(|line| !matches!(line.record, Record::Entry { .. } | Record::Page { .. }));
        self.edit_readings(EVERYONE, |reading| {
            (reading.height, reading.pages, reading.times[0].2) = (0, Vec::new(), None);
        });
        self.confirmed("b1", &[0, 1, 2])
    }

    fn confirmed(&mut self, bug: &str, signers: &[HostId]) -> &mut Self {
        let (signature, signers) = (Signature::new("mail", bug), signers.into());
        let confirmation = Confirmation { signature, signers, epoch: 0 };
        self.at(1150, Record::Confirmed { host: 0, confirmation })
    }

    #[track_caller]
    fn breaks(&mut self, promises: &[Promise]) -> Outcome {
        let outcome = check(&Facts::new(&mut self.0).unwrap());
        let broken = outcome.promises.iter().filter(|(_, held)| !**held).map(|(p, _)| *p);
        assert_eq!(broken.collect::<Vec<_>>(), promises, "{:#?}", outcome.breaches);
        outcome
    }
}

/// A host that enforces late in these histories also logs late.
const LATE: &[Promise] = &[Deadline, LogDeadline];
const EVERYONE: &[HostId] = &[0, 1, 2, 3, 4, 5, 6, 7];

fn entry(hash: &str) -> Entry {
    Entry {
        index: 1,
        hash: hash.into(),
        kind: "signature".into(),
        signers: vec![0, 1, 2],
        service: Some("mail".into()),
        bug: Some("b1".into()),
        reporters: Some(vec![4, 5]),
        epoch: Some(0),
        ..Entry::default()
    }
}

fn reading(host: HostId) -> Reading {
    Reading { host, height: 1, head: "h1".into(), pages: vec!["p1".into()], ..Reading::default() }
}

fn call(host: HostId, purpose: Purpose, reply: Reply) -> Call {
    Call {
        host,
        purpose,
        input: "mail/b1/0".into(),
        bytes: 9,
        took_us: MS,
        reply,
        live: false,
        ran_on: false,
    }
}

fn lying() -> FaultKind {
    FaultKind::Lying("traitor: fake".into())
}

#[test]
fn a_clean_history_holds_and_is_timed_from_the_first_detection() {
    let outcome = TestHistory::new().detect(1050, 5, Reply::Reported).breaks(&[]);
    let outbreak = &outcome.outbreaks[0];
    assert_eq!((outbreak.healthy, outbreak.installed, outbreak.reporters), (8, 8, 2));
    assert_eq!(outbreak.confirm_ms, Some(100.0));
    assert_eq!((outbreak.immunity_ms.p50, outbreak.immunity_ms.max), (Some(130.0), Some(170.0)));
    assert_eq!((outbreak.ordered_ms, outbreak.logged_ms.max), (Some(300.0), Some(370.0)));
    assert_eq!((outcome.attacks.sent, outcome.legit.sent, outcome.signatures), (1, 1, 1));
}

#[test]
fn a_real_server_must_drop_every_attack_after_the_deadline_and_serve_every_other_request() {
    let served = |ms, purpose, reply, broken: &[Promise]| {
        let call = Call { live: true, ..call(5, purpose, reply) };
        TestHistory::new().at(ms, Record::Check { call }).breaks(broken);
    };
    for attack in [Purpose::Unseen(0), Purpose::Outbreak(0)] {
        served(2999, attack, Reply::Allow, &[]);
        served(3000, attack, Reply::Allow, &[Deadline]);
    }
    let (call, armed) =
        (call(5, Purpose::Unseen(0), Reply::Allow), Record::Armed { outbreak: 0, host: 5 });
    TestHistory::new()
        .at(1200, armed)
        .at(1201, Record::Check { call: Call { live: true, ..call } })
        .breaks(&[Deadline]);
    served(4000, Purpose::Legit, Reply::Block { entry: None, held: false }, &[NoFalseBlock]);
}

#[test]
fn an_attack_that_ran_on_is_not_counted_as_stopped() {
    let call = call(5, Purpose::Unseen(0), Reply::Block { entry: None, held: false });
    let served = |ran_on| Record::Check { call: Call { live: true, ran_on, ..call.clone() } };
    let outcome = TestHistory::new().at(3000, served(true)).at(3001, served(false)).breaks(&[]);
    assert_eq!(outcome.servers.attacks_ran_on, 1);
    assert!(outcome.to_string().contains("stopped 1 of 2 attacks"), "{outcome}");
}

#[test]
fn an_outbreak_ends_when_the_last_real_server_is_armed() {
    let armed = |ms, broken: &[Promise]| {
        let record = Record::Armed { outbreak: 0, host: 5 };
        TestHistory::new().at(ms, record).breaks(broken).outbreaks[0].protected_ms
    };
    assert_eq!(armed(1160, &[]), Some(170.0));
    assert_eq!(armed(3000, &[]), Some(2000.0));
    assert_eq!(armed(3001, &[Deadline]), Some(2001.0));
    let never =
        TestHistory::new().at(9000, Record::Unarmed { outbreak: 0, host: 5 }).breaks(&[Deadline]);
    assert_eq!(never.outbreaks[0].protected_ms, None);
}

#[test]
fn the_breakdown_has_each_phase_its_limit_and_the_cause_of_the_last() {
    let mut history = TestHistory::new();
    history.edit(|record| match record {
        Record::Run(run) => (run.machines, run.datacenters, run.wan_rtt_ms) = (2, 2, 80),
        Record::Outbreak { replay_us, .. } => *replay_us = 2 * MS,
        Record::Detection { call, .. } => call.live = true,
        _ => {}
    });
    history.at(1003, Record::Report { outbreak: 0, host: 4, recorded: 1005 * MS });
    history.at(1141, Record::Armed { outbreak: 0, host: 4 });
    history.at(1300, Record::Armed { outbreak: 0, host: 5 });
    history.at(0, Record::Ready { cores: 1 });
    // The first machine is idle. The second runs programs until 1.1 s, and then loses its time to its hypervisor.
    for (place, before, after) in [(0, 4, 4), (1, 0, 5)] {
        let sample = |tenth: Micros| {
            let ticks = std::array::from_fn(|it| {
                10 * u32::from(it == if tenth <= 11 { before } else { after })
            });
            CoreSample(tenth * 100 * MS, ticks, 1)
        };
        let cores = Record::Cores { samples: (0..20).map(sample).collect() };
        history.0.extend([cores, Record::Finished {}].map(|record| Line {
            t: 2000 * MS,
            place,
            record,
        }));
    }
    let facts = Facts::new(&mut history.0).unwrap();
    let breakdown = serde_json::json!(Breakdown::new(&facts, &check(&facts)));
    let outbreak = &breakdown["outbreaks"][0];
    let phase =
        |name: &str| ["ms", "limit_ms"].map(|it| outbreak["phases"][name][it].as_f64().unwrap());
    assert_eq!([phase("reported"), phase("recorded")], [[3.0, 0.0], [5.0, 0.0]]);
    // The members are 40 ms from the reporter, and eight hosts need 1.1 ms of the one core.
    assert_eq!(phase("first_host"), [100.0, 6.0 + 40.0]);
    assert_eq!([phase("last_host"), phase("all")], [[170.0, 87.1], [300.0, 87.1]]);
    assert_eq!([phase("half_of_servers")[0], phase("half_of_machines")[0]], [141.0, 130.0]);
    let load = ["programs", "idle", "stolen"].map(|it| &outbreak["load"]["percent"][it]);
    assert_eq!(load, [29.4, 50.0, 20.6]);
    assert_eq!(outbreak["last"]["host"], 5);
    assert_eq!(outbreak["last"]["because"], "its machine's time was stolen");
    assert_eq!(phase("last_host_not_robbed")[0], 130.0);
    assert_eq!(outbreak["slow_machines"]["1"]["stolen_percent"], 66.7);
}

#[test]
fn a_machine_that_was_left_out_is_named_and_its_hosts_are_late() {
    let mut history = TestHistory::new();
    history.0.retain(|line| !matches!(&line.record, Record::Reading(it) if it.host >= 6));
    history.edit(|record| {
        if let Record::Run(run) = record {
            run.machines = 2;
        }
    });
    assert!(Facts::new(&mut history.0).is_err(), "the second machine has not finished");
    history.at(9000, Record::LeftOut { place: 1, why: "it is slow".into() });
    history
        .at(9000, Record::Unread { outbreak: 0, enforced: vec![(6, 1500 * MS), (7, 4000 * MS)] });
    let outcome = history.breaks(LATE);
    assert_eq!(outcome.outbreaks[0].late_by_place, [(1, 2)].into());
    let breakdown = Breakdown::new(&Facts::new(&mut history.0).unwrap(), &outcome);
    assert!(breakdown.to_string().contains("Up to 2 hosts did not answer"), "{breakdown}");
    let outbreak = &serde_json::json!(breakdown)["outbreaks"][0];
    let phases = ["last_host", "last_host_not_left_out"].map(|it| &outbreak["phases"][it]["ms"]);
    assert_eq!(phases, [3000.0, 130.0]);
    assert_eq!(outbreak["slow_machines"]["1"]["late_hosts"], 1);
}

#[test]
fn a_variant_that_a_guard_was_too_busy_to_check_fails_the_run() {
    let mut history = TestHistory::new();
    let outcome =
        history.check(4000, 5, Purpose::Unseen(0), Reply::NotReplayed).breaks(&[Deadline]);
    assert_eq!((outcome.attacks.allowed, outcome.attacks.unchecked), (1, 1));
}

#[test]
fn a_history_with_a_machine_missing_is_not_judged() {
    let mut history = TestHistory::new();
    history.0.pop();
    assert!(Facts::new(&mut history.0).is_err());
}

#[test]
fn certified_needs_a_quorum_of_members_enough_reporters_and_a_real_bug() {
    let spoilers: [fn(&mut Entry); 5] = [
        |entry| entry.signers = vec![0, 1],
        |entry| entry.signers = vec![0, 1, 1],
        |entry| entry.signers = vec![0, 1, 7],
        |entry| entry.reporters = Some(vec![4, 4]),
        |entry| entry.reporters = None,
    ];
    for spoil in spoilers {
        TestHistory::new().edit_entry(spoil).breaks(&[Certified]);
    }
    let fake = Entry { index: 2, bug: Some("invented".into()), ..entry("h2") };
    TestHistory::new().at(9500, Record::Entry { host: 1, entry: fake }).breaks(&[Certified]);
    TestHistory::new()
        .at(9500, Record::Audit { problems: vec!["forged".into()] })
        .breaks(&[Certified]);
}

#[test]
fn one_log_breaks_on_a_fork_or_a_gap() {
    let page = |entries: &[(u64, &str)]| {
        let entries = entries.iter().map(|(index, hash)| (*index, hash.to_string())).collect();
        Record::Page { id: "p2".into(), from: 1, entries }
    };
    for spoiled in [page(&[(1, "other")]), page(&[(1, "h1"), (3, "h3")]), page(&[])] {
        let mut history = TestHistory::new();
        history.at(9000, spoiled).edit_readings(&[6], |r| r.pages = vec!["p2".into()]);
        history.breaks(&[OneLog]);
    }
    TestHistory::new()
        .edit_readings(&[6], |reading| reading.head = "other".into())
        .breaks(&[OneLog]);
}

#[test]
fn durable_breaks_when_an_entry_changes_or_vanishes() {
    let changed = Reading { head: "other".into(), pages: vec![], ..reading(6) };
    TestHistory::new().at(9500, Record::Reading(changed)).breaks(&[OneLog, Durable]);
    let vanished = Reading { height: 0, pages: vec![], ..reading(6) };
    TestHistory::new().at(9500, Record::Reading(vanished)).breaks(&[Durable]);
    let lost_everywhere = Entry { index: 2, kind: "rotation".into(), ..entry("h2") };
    TestHistory::new()
        .at(2000, Record::Entry { host: 0, entry: lost_everywhere })
        .breaks(&[Durable]);
}

#[test]
fn the_deadline_is_one_second_to_confirm_and_two_to_the_last_host() {
    TestHistory::new().enforces(EVERYONE, Some(2000)).enforces(&[7], Some(3000)).breaks(&[]);
    TestHistory::new().enforces(EVERYONE, Some(2001)).breaks(LATE);
    TestHistory::new().enforces(&[7], Some(3001)).breaks(LATE);
    let outcome = TestHistory::new().enforces(&[7], None).breaks(LATE);
    let outbreak = &outcome.outbreaks[0];
    assert_eq!((outbreak.healthy, outbreak.installed, outbreak.immunity_ms.max), (8, 7, None));
}

#[test]
fn a_wait_for_a_core_explains_a_late_host_and_does_not_excuse_it() {
    let (received, read, core_wait_us) = (Some(1150 * MS), Some(3400 * MS), Some(2_240_000));
    let delivery =
        Record::Delivery(Delivery { outbreak: 0, host: 7, received, read, core_wait_us });
    let mut history = TestHistory::new();
    history.enforces(&[4, 5, 6], Some(3100)).enforces(&[7], Some(3500)).at(3500, delivery);
    let outbreak = &history.breaks(LATE).outbreaks[0];
    assert_eq!((outbreak.late, outbreak.slowest.len()), (4, 4));
    let last = &outbreak.slowest[0];
    assert_eq!((last.host, last.received_ms, last.core_wait_ms), (7, Some(150.0), Some(2240.0)));
}

#[test]
fn a_time_lost_in_a_power_cut_is_taken_from_when_the_lab_saw_the_guard_enforce() {
    let refetched = |shown_ms, seen_ms, hosts: &[HostId], height| {
        let mut history = TestHistory::new();
        let seen = Record::Installed { hosts: hosts.into(), height };
        history.enforces(&[7], shown_ms).at(seen_ms, seen);
        history
    };
    let outcome = refetched(Some(8000), 1300, &[7], 1).breaks(&[]);
    assert_eq!(outcome.outbreaks[0].immunity_ms.max, Some(300.0));
    refetched(Some(8000), 3001, &[7], 1).breaks(LATE);
    refetched(Some(8000), 1300, &[6], 1).breaks(LATE);
    refetched(Some(8000), 1300, &[7], 0).breaks(LATE);
    refetched(None, 1300, &[7], 1).breaks(LATE);
}

#[test]
fn only_a_host_whose_machine_is_gone_is_timed_by_what_the_lab_saw_alone() {
    for (back, seen, broken) in
        [(None, 2900, &[][..]), (None, 3100, LATE), (Some(4000), 2900, LATE)]
    {
        let mut history = TestHistory::new();
        history.enforces(&[7], None).fault(3500, back, FaultKind::Outside, &[7]);
        history.at(seen, Record::Installed { hosts: vec![7], height: 1 });
        history.at(4100, Record::CaughtUp { host: 7 }).breaks(broken);
    }
}

#[test]
fn a_certificate_at_a_traitor_does_not_stop_the_clock() {
    let mut history = TestHistory::new();
    history.enforces(&EVERYONE[1..], Some(2500)).fault(0, None, lying(), &[0]).breaks(LATE);
}

#[test]
fn only_harm_during_the_outbreak_makes_a_host_unhealthy() {
    let late = |from, to, promises| {
        let mut history = TestHistory::new();
        history.enforces(&[7], Some(3500)).fault(from, to, FaultKind::Cut, &[7]);
        history.at(3500, Record::CaughtUp { host: 7 }).breaks(promises).outbreaks[0].healthy
    };
    assert_eq!(late(500, Some(1001), &[]), 7);
    assert_eq!(late(2900, None, &[]), 7);
    assert_eq!(late(500, Some(1000), LATE), 8);
    assert_eq!(late(3001, None, LATE), 8);
}

#[test]
fn the_only_excuses_are_more_than_f_members_or_reporters_cut_off() {
    let late = || {
        let mut history = TestHistory::new();
        history.enforces(EVERYONE, Some(3500));
        history
    };
    late().fault(500, None, FaultKind::Crashed, &[3]).breaks(LATE);
    late().fault(2001, None, FaultKind::Crashed, &[2, 3]).breaks(LATE);
    let mut both = late();
    both.fault(500, None, FaultKind::Crashed, &[3]).fault(1500, None, lying(), &[2]);
    assert!(both.breaks(&[]).outbreaks[0].excuse.as_ref().unwrap().starts_with("2 members"));
    let mut in_turn = late();
    in_turn.fault(500, Some(1400), lying(), &[3]).fault(1500, None, lying(), &[2]);
    in_turn.breaks(LATE);

    let mut cut = late();
    assert!(!cut.fault(500, None, FaultKind::Cut, &[4]).breaks(&[]).outbreaks[0].deadline_applies);
    cut.detect(1000, 5, Reply::Busy { retry_after_s: Some(1) }).breaks(LATE);

    let mut heard = TestHistory::new();
    heard.fault(1050, None, FaultKind::Cut, &[4]).enforces(&[7], Some(3500)).breaks(LATE);
}

#[test]
fn only_an_outbreak_that_was_covered_before_it_began_has_times_of_zero() {
    let mut history = TestHistory::new();
    history.edit(|record| {
        if let Record::Detection { call, .. } = record {
            call.reply = Reply::Covered { entry: Some(1) };
        }
    });
    assert_eq!(history.breaks(&[]).outbreaks[0].immunity_ms.max, Some(170.0));
    let outcome = history.enforces(&[4], Some(900)).breaks(&[]);
    let outbreak = &outcome.outbreaks[0];
    assert_eq!((outbreak.confirm_ms, outbreak.immunity_ms.max), (Some(0.0), Some(0.0)));
    assert_eq!(history.enforces(&[7], None).breaks(LATE).outbreaks[0].installed, 7);
}

#[test]
fn a_guard_that_reports_a_variant_before_any_detector_starts_the_clock() {
    let immunity = |ms| {
        let call = call(5, Purpose::Unseen(0), Reply::Block { entry: None, held: true });
        let mut history = TestHistory::new();
        history.at(ms, Record::Detection { call, needs: vec!["b1".into()] });
        history.breaks(&[]).outbreaks[0].immunity_ms.max
    };
    assert_eq!([900, 1050].map(immunity), [Some(270.0), Some(170.0)]);
}

#[test]
fn catch_up_takes_five_seconds_at_most_given_a_quorum() {
    let back = |caught_up: Option<Micros>| {
        let mut history = TestHistory::new();
        history.fault(5000, Some(6000), FaultKind::Crashed, &[7]);
        caught_up.map(|ms| history.at(ms, Record::CaughtUp { host: 7 }));
        history
    };
    assert_eq!(back(Some(11_000)).breaks(&[]).catch_up_ms.max, Some(5000.0));
    back(Some(11_001)).breaks(&[CatchUp]);
    back(Some(4000)).breaks(&[CatchUp]);
    back(None).breaks(&[CatchUp]);
    back(None).fault(7000, None, FaultKind::Paused, &[7]).breaks(&[]);
    back(None).fault(11_500, None, FaultKind::Paused, &[7]).breaks(&[CatchUp]);
    back(Some(12_000)).fault(5000, Some(8000), lying(), &[2, 3]).breaks(&[]);
    back(Some(13_001)).fault(5000, Some(8000), lying(), &[2, 3]).breaks(&[CatchUp]);
}

#[test]
fn catching_up_includes_a_signature_that_the_lab_had_not_heard_of_yet() {
    let mut history = TestHistory::new();
    history.returns_before_the_lab_has_heard(500, 1500, FaultKind::Cut, 7);
    history.enforces(&[7], Some(6500)).breaks(&[]);
    history.enforces(&[7], Some(6501)).breaks(&[CatchUp]);
}

#[test]
fn one_legitimate_request_blocked_is_a_breach() {
    let mut history = TestHistory::new();
    let outcome = history
        .check(5000, 6, Purpose::Legit, Reply::Block { entry: Some(1), held: false })
        .breaks(&[NoFalseBlock]);
    assert_eq!((outcome.legit.sent, outcome.legit.blocked), (2, 1));
}

#[test]
fn one_variant_allowed_after_a_host_claims_immunity_is_a_breach() {
    TestHistory::new().check(1159, 6, Purpose::Unseen(0), Reply::Allow).breaks(&[]);
    TestHistory::new().check(1160, 6, Purpose::Unseen(0), Reply::Allow).breaks(&[VariantsBlocked]);
    TestHistory::new()
        .check(1160, 6, Purpose::Unseen(0), Reply::Unchecked { reason: "over_budget".into() })
        .breaks(&[VariantsBlocked]);
    TestHistory::new().check(5000, 6, Purpose::Unseen(0), Reply::CatchingUp).breaks(&[]);
}

#[test]
fn a_refusal_must_be_explicit() {
    let silence = || Reply::Silence { error: "timed out".into() };
    let busy =
        TestHistory::new().detect(1010, 5, Reply::Busy { retry_after_s: Some(1) }).breaks(&[]);
    assert_eq!(busy.busy_replies, 1);
    TestHistory::new().detect(1010, 5, Reply::Busy { retry_after_s: None }).breaks(&[ExplicitBusy]);
    TestHistory::new().detect(1010, 5, silence()).breaks(&[ExplicitBusy]);
    TestHistory::new()
        .detect(1010, 5, silence())
        .fault(1010, None, FaultKind::Paused, &[5])
        .breaks(&[]);
    TestHistory::new()
        .at(5000, Record::Died { host: 5, how: "abort".into() })
        .breaks(&[ExplicitBusy]);
}

#[test]
fn a_report_that_was_taken_must_not_be_lost() {
    let taken = || {
        let mut history = TestHistory::new();
        let call = call(6, Purpose::Backlog, Reply::Reported);
        history.at(5000, Record::Detection { call, needs: vec!["b2".into()] });
        history
    };
    taken().breaks(&[ExplicitBusy]);
    taken().fault(4000, None, FaultKind::Crashed, &[2, 3]).breaks(&[]);
}

#[test]
fn a_host_that_lost_the_newest_signature_must_fetch_it_again_within_five_seconds() {
    let mut history = TestHistory::new();
    history.returns_before_the_lab_has_heard(1500, 2500, FaultKind::Crashed, 7);
    history.enforces(&[7], Some(8500)).breaks(&[CatchUp]);
    history.at(1300, Record::Installed { hosts: vec![7], height: 1 }).breaks(&[CatchUp]);
}

#[test]
fn a_promise_that_had_no_chance_to_break_is_not_said_to_have_held() {
    let mut history = TestHistory::new();
    assert_eq!(history.breaks(&[]).untested, [Durable, CatchUp]);
    let outcome = history.fault(0, None, FaultKind::Infected, &[0, 1]).breaks(&[]);
    assert_eq!(outcome.untested, [Durable, Deadline, LogDeadline, CatchUp]);
    let summary = outcome.to_string();
    assert!(summary.contains("NOT TESTED: Deadline") && !summary.contains("every promise held"));
}

#[test]
fn the_deadline_ends_at_enforcement_however_long_the_log_takes() {
    let outbreak = &TestHistory::new().logs(EVERYONE, 8000).breaks(&[LogDeadline]).outbreaks[0];
    assert_eq!((outbreak.confirm_ms, outbreak.ordered_ms), (Some(100.0), Some(7000.0)));
}

#[test]
fn the_log_has_one_second_at_the_first_host_and_two_at_the_last_given_a_quorum() {
    TestHistory::new().logs(EVERYONE, 2000).logs(&[7], 3000).breaks(&[]);
    TestHistory::new().logs(&[7], 3001).breaks(&[LogDeadline]);
    let mut late = TestHistory::new();
    late.logs(EVERYONE, 2001).fault(2100, None, lying(), &[2, 3]).breaks(&[LogDeadline]);
    late.fault(1500, Some(1600), lying(), &[2, 3]).breaks(&[]);
}

#[test]
fn a_confirmation_needs_a_quorum_of_members_and_a_real_bug() {
    TestHistory::new().confirmed("b1", &[0, 1, 2]).breaks(&[]);
    for signers in [&[0, 1][..], &[0, 1, 1], &[0, 1, 7]] {
        TestHistory::new().confirmed("b1", signers).breaks(&[Certified]);
    }
    TestHistory::new().confirmed("invented", &[0, 1, 2]).breaks(&[Certified, Durable]);
}

#[test]
fn a_confirmed_signature_must_reach_the_log_if_there_is_a_quorum() {
    TestHistory::new().never_ordered().breaks(&[Durable, LogDeadline, ExplicitBusy]);
    let outcome =
        TestHistory::new().never_ordered().fault(1300, None, lying(), &[2, 3]).breaks(&[]);
    let outbreak = &outcome.outbreaks[0];
    assert_eq!((outbreak.immunity_ms.max, outbreak.ordered_ms), (Some(170.0), None));
}

#[test]
fn a_confirmed_signature_never_vanishes_from_a_ready_host() {
    let shows = |times| Record::Reading(Reading { host: 6, times, ..Reading::default() });
    let mut history = TestHistory::new();
    history.at(1200, shows(vec![(0, 1160 * MS, None)])).breaks(&[]);
    history.at(1250, shows(Vec::new())).breaks(&[Durable]);
}

#[test]
fn catching_up_includes_what_is_confirmed_while_ordering_stands_still() {
    let back = |enforced_ms| {
        let mut history = TestHistory::new();
        history.returns_before_the_lab_has_heard(500, 1500, FaultKind::Cut, 7);
        history.enforces(&[7], Some(enforced_ms)).logs(EVERYONE, 8000);
        history
    };
    back(6500).breaks(&[LogDeadline]);
    back(6501).breaks(&[LogDeadline, CatchUp]);
    back(1600).logs(&[0], 1400).breaks(&[LogDeadline, CatchUp]);
}

#[test]
fn a_confirmation_lost_in_a_power_cut_is_timed_from_when_the_lab_saw_it_enforced() {
    let refetched = |shown_ms, seen_ms| {
        let mut history = TestHistory::new();
        let seen = Record::Enforcing { hosts: vec![7], signature: 0 };
        history.enforces(&[7], shown_ms).at(seen_ms, seen);
        history
    };
    let outbreak = &refetched(Some(8000), 1300).breaks(&[LogDeadline]).outbreaks[0];
    assert_eq!((outbreak.immunity_ms.max, outbreak.logged_ms.max), (Some(300.0), Some(7000.0)));
    refetched(Some(8000), 3001).breaks(LATE);
    refetched(None, 1300).breaks(LATE);
}
