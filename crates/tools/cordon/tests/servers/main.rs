//! A real server on a real fleet: from a live attack to protection inside every other copy.
#![cfg(feature = "lab")]

#[path = "../common/mod.rs"]
mod common;
mod fleet;
mod observing;
mod reboots;
mod recording;
mod upgrades;
mod versions;

use std::fs;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use cordon_native::link::{self, Count, Detect, Hello, Outcome, ToAgent, ToSidecar};
use cordon_native::{
    BugName, Class, Event, Fault, Sides, SiteKey, Sites, Table, Transcript, Verdict,
};
use cordon_sandbox::Program;
use fleet::{Depot, Fleet, eventually, inputs};
use serde_json::{Value, json};

const DETECTOR: &str = "--detect always -- depot/depot 0";
const ORDINARY: &str = "--detect never -- depot/depot 0";

/// Attacks the detector once, and waits until the log has the signature, as its entry number `entry`.
fn outbreak(fleet: &Fleet, detector: &mut Depot, bug: &str, entry: usize) {
    detector.carries_on();
    detector.answers(&inputs(&format!("attack/{bug}"))[0]);
    detector.carries_on();
    fleet.operate(&format!("status --wait {entry}"));
}

#[test]
fn an_attack_on_one_server_is_stopped_in_all_the_others_until_it_is_revoked() {
    let fleet = Fleet::up();
    let mut detector = fleet.run(0, DETECTOR);
    let mut others = [1, 4, 7].map(|host| fleet.run(host, ORDINARY));
    fleet.wait_until_armed(&others[0], 0);
    let (view, status) = (fleet.view(&others[0]), fleet.status(1));
    let expected = json!({"service": "depot", "pid": view["pid"], "build": 0, "detector": false, "signatures": 0});
    assert_eq!((view, &status["version"]), (expected, &json!(env!("CARGO_PKG_VERSION"))));

    for (earlier, bug) in ["high-shelf", "long-value", "long-name"].into_iter().enumerate() {
        outbreak(&fleet, &mut detector, bug, earlier + 1);
        for depot in &mut others {
            fleet.wait_until_armed(depot, earlier + 1);
            for variant in &inputs(&format!("attack/{bug}"))[1..] {
                assert!(!depot.answers(variant), "{}", String::from_utf8_lossy(variant));
                depot.carries_on();
            }
        }
    }
    eventually(|| fleet.faults(4, "blocked") >= 7);
    let blocked_in =
        |function| fleet.events(4, "block").iter().any(|it| it["function"] == function);
    eventually(|| blocked_in("greet") && blocked_in("add"));

    // A freed block is kept out of use, so the read may go ahead harmlessly.
    outbreak(&fleet, &mut detector, "stale-watch", 4);
    fleet.wait_until_armed(&others[1], 4);
    assert_eq!(fleet.faults(4, "blocked"), 7, "each attack counts once, and no other request does");
    others[1].answers(&inputs("attack/stale-watch")[1]);
    eventually(|| fleet.events(4, "block").iter().any(|it| it["fault"] == "heap-use-after-free"));
    others[1].carries_on();

    // The bystander's requests were in the detector's record, and must not have left its host.
    fleet.operate("audit");
    let data = fleet.home(0).parent().unwrap().to_owned();
    let is_stored =
        |text| Command::new("grep").args(["-rq", text]).arg(&data).status().unwrap().success();
    assert!(is_stored("NAME eeee") && !is_stored("private-"));

    let shelf = &inputs("attack/high-shelf")[1];
    assert!(
        !fleet.run(2, ORDINARY).answers(shelf),
        "a new server is armed before its first request"
    );
    fleet.operate("revoke 1");
    for depot in others.iter_mut().chain([&mut detector]) {
        fleet.wait_until_armed(depot, 3);
        assert!(depot.answers(shelf) && !depot.answers(&inputs("attack/long-name")[1]));
        depot.carries_on();
    }

    let config = fleet.home(1).join("agent.toml");
    assert!(
        fleet
            .lab
            .run(&format!("override --entry 2 --config {}", config.display()))
            .status
            .success()
    );
    fleet.wait_until_armed(&others[0], 2);
}

#[test]
fn a_server_stays_armed_while_its_agent_is_stuck_dead_or_catching_up() {
    let fleet = Fleet::up();
    let (host, attack) = (fleet.ordinary[0], &inputs("attack/long-name")[1]);
    let (mut detector, mut depot) =
        (fleet.run(fleet.ordinary[1], DETECTOR), fleet.run(host, ORDINARY));
    outbreak(&fleet, &mut detector, "long-name", 1);
    fleet.wait_until_armed(&depot, 1);
    let tables = link::tables_path(&fleet.lab.api(host));
    let saved = || Table::decode(&fs::read(tables.join("depot")).ok()?);
    eventually(|| saved().is_some_and(|table| table.enforced().count() == 1));

    for signal in ["STOP", "KILL"] {
        fleet.signal(signal, [host]);
        assert!(!depot.answers(attack) && !fleet.run(host, ORDINARY).answers(attack));
        depot.carries_on();
    }

    // The agent comes back with nothing, and cannot catch up while the rest of the fleet is paused.
    let rest = || (0..8).filter(|&other| other != host);
    fleet.signal("STOP", rest());
    fs::remove_dir_all(tables).unwrap();
    fs::remove_dir_all(fleet.home(host).join("data")).unwrap();
    let mut agent = fleet.lab.command(host).stderr(Stdio::null()).spawn().unwrap();
    eventually(|| fleet.view(&depot) != Value::Null);
    assert_eq!(
        (&fleet.status(host)["ready"], &fleet.view(&depot)["signatures"]),
        (&json!(false), &json!(1))
    );
    assert!(!depot.answers(attack));

    fleet.signal("CONT", rest());
    outbreak(&fleet, &mut detector, "long-value", 2);
    fleet.wait_until_armed(&depot, 2);
    assert!(!depot.answers(attack) && !depot.answers(&inputs("attack/long-value")[1]));
    depot.carries_on();
    agent.kill().unwrap();
    agent.wait().unwrap();
}

#[test]
fn a_fleet_detects_with_no_setting_and_shows_what_it_cannot_reproduce() {
    let fleet = Fleet::up();
    let mut first = fleet.run(0, "-- depot/depot 0 a-banner-that-is-too-long");
    eventually(|| fleet.view(&first)["detector"] == true);
    assert!(!first.answers(b"BANNER\n"));
    eventually(|| fleet.faults(0, "unreproduced") == 1);
    eventually(|| fleet.events(0, "unreproduced").iter().any(|it| it["function"] == "show_banner"));
    let bug = fleet.events(0, "unreproduced")[0]["bug"].take();
    eventually(|| !fleet.events(0, "block").is_empty());
    assert_eq!(fleet.events(0, "block")[0]["bug"], bug);
    assert_eq!(fleet.status(0)["height"], 0);

    // Two servers on each host. Only one on a host is ever chosen, and most hosts choose none.
    let mut depots: Vec<_> = (1..16).map(|at| fleet.run(at / 2, "-- depot/depot 0")).collect();
    first = fleet.run(0, "-- depot/depot 0");
    depots.push(first);
    let detectors = || depots.iter().filter(|it| fleet.view(it)["detector"] == true).count();
    eventually(|| (1..=5).contains(&detectors()));
    // Those that are not armed let this read go ahead.
    eventually(|| {
        depots.iter().for_each(|depot| _ = depot.answers(&inputs("attack/high-shelf")[0]));
        fleet.status(0)["height"] == 1
    });
    depots.iter().for_each(|depot| fleet.wait_until_armed(depot, 1));
}

fn sites(fleet: &Fleet) -> Sites {
    sites_in(fleet, "depot")
}

fn sites_in(fleet: &Fleet, folder: &str) -> Sites {
    Sites::read(&fs::read(fleet.lab.dir().join(folder).join("depot")).unwrap()).unwrap()
}

/// Every name in the program, but for those with a site in `function`.
fn names_outside(sites: &Sites, function: &str) -> impl Iterator<Item = BugName> {
    let keys =
        sites.iter().filter(move |(_, site)| *site.function != *function).map(|(key, _)| key);
    let classes = || (1..).map_while(Class::from_repr);
    keys.flat_map(move |key| classes().map(move |class| BugName { class, site: key, object: key }))
}

/// A replay that an input takes over can claim any name in the build. This arms nearly all of them.
#[test]
fn forged_names_block_nothing_in_a_server_with_a_harmless_over_read_elsewhere() {
    let (fleet, host) = (Fleet::up(), 0);
    let file = link::tables_path(&fleet.lab.api(host)).join("depot");
    eventually(|| file.exists());
    fleet.signal("KILL", [host]);
    let table = Table::decode(&fs::read(&file).unwrap()).unwrap();
    assert!(table.tolerated.as_ref().is_some_and(|tolerated| !tolerated.is_empty()));

    let certified = names_outside(&sites(&fleet), "sum").collect();
    fs::write(&file, Table { certified, ..table.clone() }.encode()).unwrap();
    let mut depot = fleet.run(host, DETECTOR);
    depot.carries_on();
    assert!(!depot.answers(&inputs("attack/high-shelf")[0]), "the names are armed");

    // The over-read is real: its own name does block it.
    let certified = names_outside(&sites(&fleet), "").collect();
    fs::write(&file, Table { certified, ..table }.encode()).unwrap();
    assert!(!fleet.run(host, DETECTOR).answers(b"SUM a\n"));
}

/// Connects as a sidecar would.
fn impostor(fleet: &Fleet, host: usize) -> UnixStream {
    impostor_of("depot", fleet, host)
}

fn impostor_of(service: &str, fleet: &Fleet, host: usize) -> UnixStream {
    let mut stream = UnixStream::connect(link::socket_path(&fleet.lab.api(host))).unwrap();
    let hello = Hello::V1 { service: service.into(), program: [0; 32], detect: Detect::IfChosen };
    stream.write_all(&link::frame(&hello)).ok();
    stream
}

fn is_submitted(stream: &mut UnixStream, fault: Fault, transcript: Vec<u8>) -> bool {
    stream.write_all(&link::frame(&ToAgent::Report(fault))).unwrap();
    let transcript = link::frame(&ToAgent::Transcript(transcript.into()));
    loop {
        let mut length = [0; 4];
        stream.read_exact(&mut length).unwrap();
        let mut body = vec![0; u32::from_le_bytes(length) as usize];
        stream.read_exact(&mut body).unwrap();
        match link::parse(&body).unwrap() {
            ToSidecar::Table { .. } | ToSidecar::Searching => {}
            ToSidecar::WantTranscript => stream.write_all(&transcript).unwrap(),
            ToSidecar::Answer { submitted: false } => panic!("its search held up other reports"),
            ToSidecar::Answer { submitted } | ToSidecar::Searched { submitted, .. } => {
                return submitted;
            }
        }
    }
}

fn faults_of(fleet: &Fleet, transcript: &Transcript) -> Vec<Fault> {
    let mut built =
        fs::read_dir(fleet.lab.dir().join("depot/build")).unwrap().map(|it| it.unwrap().path());
    let module = built.find(|it| it.extension() == Some("module".as_ref())).unwrap();
    let program = Program::load(&module, fleet.lab.dir()).unwrap();
    let verdict = program.native().unwrap().replay(transcript, Duration::from_secs(60));
    let Verdict::Faulted(faults) = verdict else { panic!("{verdict:?}") };
    faults
}

/// A search would fail here, since the first client's attack ends a replay of the whole recording.
#[test]
fn a_fault_that_a_replay_names_otherwise_is_submitted_with_no_search() {
    let fleet = Fleet::up();
    let attack = |bug| inputs(bug).remove(0).into();
    let mut fault = faults_of(&fleet, &Transcript::of_connection(attack("attack/long-value")))[0];
    fault.name.object = SiteKey::NONE;
    let mut recording = Transcript::of_connection(attack("attack/long-name"));
    recording.events.extend([
        Event::Open { connection: 1, listener: 0, tls: false },
        Event::Data { connection: 1, bytes: attack("attack/long-value") },
    ]);
    fleet.wait_until_armed(&fleet.run(0, ORDINARY), 0);
    assert!(is_submitted(&mut impostor(&fleet, 0), fault, recording.encode()));
    fleet.operate("status --wait 1");
}

#[test]
fn a_report_gives_up_its_turn_before_it_is_confirmed() {
    let fleet = Fleet::up();
    let transcript = Transcript::of_connection(inputs("attack/long-value").remove(0).into());
    let faults = faults_of(&fleet, &transcript);
    fleet.wait_until_armed(&fleet.run(0, ORDINARY), 0);
    let server = impostor(&fleet, 0);
    let ask = |message| {
        (&server).write_all(&link::frame(&message)).unwrap();
        let mut replies = std::iter::repeat_with(|| link::read::<ToSidecar>(&server).unwrap());
        replies.find(|it| !matches!(it, ToSidecar::Table { .. })).unwrap()
    };
    assert_eq!(ask(ToAgent::Report(faults[0])), ToSidecar::WantTranscript);
    assert_eq!(ask(ToAgent::Transcript(transcript.encode().into())), ToSidecar::Searching);
    fleet.operate("status --wait 1");
}

#[test]
fn a_server_that_lies_to_its_agent_gets_no_signature_and_does_not_hinder_the_others() {
    let fleet = Fleet::up();
    let mut detector = fleet.run(0, DETECTOR);
    let (sites, mut liar) = (sites(&fleet), impostor(&fleet, 0));
    let harmless = Transcript::of_connection("SUM a\n".into()).encode();
    let mut hoarder = impostor(&fleet, 1);
    hoarder.write_all(&link::frame(&ToAgent::Transcript("unasked".into()))).unwrap();
    hoarder.read_to_end(&mut Vec::new()).ok();
    for (site, _) in sites.iter().filter(|(_, site)| &*site.function == "sum") {
        let name = BugName { class: Class::Bounds, site, object: SiteKey::NONE };
        let fault = Fault { name, write: true, extent: 100, far: false, sides: Sides::Unknown };
        assert!(!is_submitted(&mut liar, fault, harmless.clone()));
        assert!(!is_submitted(&mut liar, fault, vec![7; 100_000]));
    }
    for garbage in
        [u32::MAX.to_le_bytes().into(), (1u32 << 20).to_le_bytes().into(), link::frame(&[9u8; 9])]
    {
        let mut liar = impostor(&fleet, 0);
        liar.write_all(&garbage).unwrap();
        liar.read_to_end(&mut Vec::new()).ok();
    }
    let crowd: Vec<_> = (0..200).map(|_| impostor(&fleet, 0)).collect();
    eventually(|| !fleet.get(0, "/metrics").contains("cordon_servers_refused_total 0"));

    outbreak(&fleet, &mut detector, "long-value", 1);
    fleet.wait_until_armed(&detector, 1);
    detector.carries_on();
    drop(crowd);
}

#[test]
fn a_flood_of_attacks_does_not_keep_an_ended_worker_out_of_the_log() {
    let (fleet, site) = (Fleet::up(), SiteKey::new(1).unwrap());
    let name = BugName { class: Class::Bounds, site, object: site };
    let fault = Fault { name, write: true, extent: 100, far: false, sides: Sides::Unknown };
    let mut counts = vec![Count { fault, outcome: Outcome::Blocked, times: 1, client: None }; 100];
    let mut server = impostor(&fleet, 0);
    server.write_all(&link::frame(&ToAgent::Counts(counts.clone()))).unwrap();
    counts[99].outcome = Outcome::WorkerEnded;
    server.write_all(&link::frame(&ToAgent::Counts(counts))).unwrap();
    eventually(|| !fleet.events(0, "worker_ended").is_empty());
}

#[test]
fn invented_services_get_no_more_of_the_agents_memory_or_log() {
    let fleet = Fleet::up();
    let site = SiteKey::new(1).unwrap();
    let name = BugName { class: Class::Bounds, site, object: site };
    let fault = Fault { name, write: true, extent: 100, far: false, sides: Sides::Unknown };
    let count = Count { fault, outcome: Outcome::WorkerEnded, times: 1, client: None };
    let began = Instant::now();
    for number in 0..50 {
        let mut liar = impostor_of(&format!("invented{number}"), &fleet, 0);
        for message in [ToAgent::Counts(vec![count; 100]), ToAgent::Report(fault)] {
            liar.write_all(&link::frame(&message)).unwrap();
        }
        let mut replies = std::iter::repeat_with(|| link::read::<ToSidecar>(&liar).unwrap());
        let reply = replies.find(|it| !matches!(it, ToSidecar::Table { .. }));
        assert_eq!(reply, Some(ToSidecar::Answer { submitted: false }), "no transcript is taken");
    }
    let lines = fleet.events(0, "worker_ended").len() as u64;
    assert!(lines <= 111 + 10 * began.elapsed().as_secs(), "{lines} lines");
}
