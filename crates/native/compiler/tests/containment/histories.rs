//! Attacks seeded servers beside another client. A plain build must explain what both were told, the memory and the files.
//!
//! `differential.rs` tries every combination of a few traits. This draws from many more: market.c has ten shapes, six ways
//! to lock, eight to store and five to reply, and six faults. `CORDON_HISTORIES=FIRST..END` chooses other seeds.

use std::net::Shutdown;
use std::ops::Range;
use std::path::Path;
use std::{env, fs, panic};

use cordon_compiler::Language;
use rand::prelude::*;
use rayon::prelude::*;

use crate::rig::{Client, Server, build, build_plain};

const SEEDS: Range<u64> = 0..1500;
/// These follow market.c's enums.
const SHAPES: [&str; 10] = [
    "polled", "selected", "edges", "gathered", "delayed", "hooked", "pooled", "threads", "streams",
    "forks",
];
const LOCKS: [&str; 6] = ["none", "mutex", "readers", "spinning", "semaphore", "file"];
const STORES: [&str; 8] =
    ["array", "boxed", "text", "deltas", "atomic", "journal", "written", "mapped"];
const OUTPUTS: [&str; 5] = ["write", "in-parts", "printed", "buffered", "when-writable"];
/// A request's points are before its lock, under it, between its stores, after it, and after its reply.
const UNLOCKED_POINTS: [usize; 3] = [0, 3, 4];
const LOOK: &str = "g 0 0 - 0";

#[derive(Debug)]
struct Case {
    server: [&'static str; 4],
    /// The attacker's packet holds these, and then the attack.
    ahead: Vec<String>,
    attack: String,
    fault: char,
    point: usize,
    /// The other client sends these in the same turn, or where clients run at once, just before the fault.
    others: Vec<String>,
    is_attacker_first: bool,
}

#[derive(Debug, PartialEq)]
struct History {
    attacker: Vec<String>,
    other: Vec<String>,
    /// None if the worker was ended.
    memory: Option<String>,
    files: [Vec<u8>; 2],
}

fn request(rng: &mut StdRng, verbs: &str) -> String {
    let verb = verbs.chars().choose(rng).unwrap();
    format!("{verb} {} {}", u8::from(rng.random_bool(0.2)), rng.random_range(1..1_000_000))
}

fn runs_at_once(shape: &str) -> bool {
    ["threads", "streams", "forks"].contains(&shape)
}

impl Case {
    /// Such a loop runs a request while another client also awaits its reply, or in a later turn. See contain-11.
    fn hides_its_client(&self) -> bool {
        matches!(
            self.server,
            ["gathered" | "delayed" | "hooked", ..] | ["selected", .., "when-writable"]
        )
    }

    fn draw(seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (shape, point) = (*SHAPES.choose(rng).unwrap(), rng.random_range(0..5));
        let locks = if runs_at_once(shape) {
            &LOCKS[1..]
        } else {
            &["none", "none", "none", "mutex", "readers", "semaphore"]
        };
        let stores = if shape == "forks" { &STORES[6..] } else { &STORES };
        let [lock, store, output] = [locks, stores, &OUTPUTS].map(|it| *it.choose(rng).unwrap());
        let can_work = !runs_at_once(shape) || UNLOCKED_POINTS.contains(&point);
        let counts = [rng.random_range(0..4), if can_work { rng.random_range(1..3) } else { 0 }];
        let [ahead, others] =
            counts.map(|count| (0..count).map(|_| request(rng, "aaeemmgd") + " - 0").collect());
        Self {
            server: [shape, lock, store, output],
            ahead,
            attack: request(rng, "aaeemmgd"),
            fault: "shogfn".chars().choose(rng).unwrap(),
            point,
            others,
            is_attacker_first: rng.random(),
        }
    }
}

fn start(program: &Path, traits: [&str; 4], folder: &Path) -> Server {
    let lists: [&[&str]; 4] = [&SHAPES, &LOCKS, &STORES, &OUTPUTS];
    let number =
        |(list, name): (&&[&str], _)| list.iter().position(|it| *it == name).unwrap().to_string();
    let numbers = Vec::from_iter(lists.iter().zip(traits).map(number));
    Server::start(
        program,
        &Vec::from_iter(numbers.iter().map(String::as_str).chain(folder.to_str())),
    )
}

fn files(folder: &Path) -> [Vec<u8>; 2] {
    ["journal", "data"].map(|name| fs::read(folder.join(name)).unwrap())
}

fn send_last(client: &mut Client, requests: &[String]) {
    if !requests.is_empty() {
        client.send(&requests.join("\n"));
    }
    // The server may have ended already.
    client.0.get_ref().shutdown(Shutdown::Write).ok();
}

fn whole_lines(client: &mut Client) -> Vec<String> {
    client
        .rest()
        .split_inclusive('\n')
        .filter_map(|it| it.strip_suffix('\n'))
        .map(Into::into)
        .collect()
}

fn attacked(program: &Path, case: &Case) -> History {
    let folder = tempfile::tempdir().unwrap();
    let mut server = start(program, case.server, folder.path());
    let [mut attacker, mut other] = [server.connect(), server.connect()];
    if !case.is_attacker_first {
        (attacker, other) = (other, attacker);
    }
    let attack = format!("{} {} {}", case.attack, case.fault, case.point);
    send_last(&mut attacker, &[&case.ahead[..], &[attack]].concat());
    let is_meanwhile = runs_at_once(case.server[0]);
    if !is_meanwhile {
        send_last(&mut other, &case.others);
    }
    server.resume();
    let (mut closed, mut stops, mut has_ended, mut told) = (0, 0, false, None);
    while closed < 2 && !has_ended {
        match server.line().as_str() {
            "paused" if is_meanwhile => {
                send_last(&mut other, &case.others);
                told = Some(whole_lines(&mut other));
                server.resume();
            }
            "paused" => server.resume(),
            "closed" => closed += 1,
            "4" => has_ended = true,
            _ => stops += 1,
        }
    }
    assert!(has_ended || stops > 0, "the fault was not stopped");
    History {
        attacker: whole_lines(&mut attacker),
        other: told.unwrap_or_else(|| whole_lines(&mut other)),
        memory: (!has_ended).then(|| server.connect().ask(LOOK)),
        files: files(folder.path()),
    }
}

/// Whether it is what a plain build gives if the other client's requests come at `place` among the attacker's.
fn explains(
    program: &Path,
    case: &Case,
    history: &History,
    own: &[String],
    others: &[String],
    place: usize,
) -> bool {
    let folder = tempfile::tempdir().unwrap();
    let server = start(program, ["polled", "none", case.server[2], "write"], folder.path());
    let [mut client, _idle] = [server.connect(), server.connect()];
    let requests = [&own[..place], others, &own[place..], &[LOOK.into()]].concat();
    client.send(&requests.join("\n"));
    server.resume();
    let reply_count = |requests: &[String]| requests.iter().filter(|it| !it.contains('x')).count();
    let mut replies = Vec::from_iter((0..reply_count(&requests)).map(|_| client.line()));
    let memory = replies.pop();
    drop(server);
    let place = reply_count(&own[..place]);
    let other = Vec::from_iter(replies.drain(place..place + others.len()));
    replies.starts_with(&history.attacker)
        && other.starts_with(&history.other)
        && (history.memory.is_none() || history.memory == memory)
        && history.files == files(folder.path())
}

/// A request that was not answered happens wholly or not at all, unless the worker ends as a crash at the fault would end it.
fn is_explained(plain: &Path, case: &Case, history: &History) -> bool {
    let whole = [&case.ahead[..], &[format!("{} - 0", case.attack)]].concat();
    let cut = |count: usize, point| {
        let last = whole[count - 1].replace("- 0", &format!("x {point}"));
        [&whole[..count - 1], &[last]].concat()
    };
    let counts = history.attacker.len()..=whole.len();
    let mut owns = Vec::from_iter(counts.clone().map(|count| whole[..count].to_vec()));
    // A reply that fails skips the work after it.
    owns.extend(counts.skip(1).map(|count| cut(count, 3)));
    owns.extend(history.memory.is_none().then(|| cut(whole.len(), case.point.min(3))));
    (history.other.len()..=case.others.len()).rev().any(|count| {
        let others = &case.others[..count];
        owns.iter().any(|own| {
            (0..=own.len()).rev().any(|place| explains(plain, case, history, own, others, place))
        })
    })
}

/// Returns whether the worker was ended.
fn judge(checked: &Path, plain: &Path, case: &Case) -> bool {
    let history = attacked(checked, case);
    let has_ended = history.memory.is_none();
    assert!(is_explained(plain, case, &history), "no plain run explains {history:?}");
    assert!(
        has_ended || history.other.len() == case.others.len(),
        "the other client was dropped: {history:?}"
    );
    let is_answered = case.point < 4 && history.attacker.len() > case.ahead.len();
    assert!(!is_answered || case.hides_its_client(), "the attack was answered");
    // The hook is asked before a write may end in a global's padding, and it refuses what was not undone.
    let can_run_on = if case.server[0] == "hooked" { "sf" } else { "sfg" }.contains(case.fault);
    assert!(!has_ended || !can_run_on, "a fault that could run on ended the worker");
    has_ended
}

#[test]
fn a_plain_run_explains_every_history() {
    let checked = build("market", Language::C, &["market.c", "-O2", "-w"]);
    let plain = build_plain("market");
    let seeds = env::var("CORDON_HISTORIES").map_or(SEEDS, |range| {
        let (first, end) = range.split_once("..").unwrap();
        first.parse().unwrap()..end.parse().unwrap()
    });
    let run = |seed| {
        let case = Case::draw(seed);
        panic::catch_unwind(|| judge(&checked, &plain, &case)).map_err(|cause| {
            let cause = cause
                .downcast_ref::<String>()
                .map(String::as_str)
                .or(cause.downcast_ref::<&str>().copied());
            format!("\nseed {seed}: {case:?}: {}", cause.unwrap())
        })
    };
    let results: Vec<_> = seeds.into_par_iter().map(run).collect();
    let ended = results.iter().filter(|it| **it == Ok(true)).count();
    let failures = Vec::from_iter(results.iter().filter_map(|it| it.clone().err()));
    println!("{} cases, {} wrong, {ended} workers ended", results.len(), failures.len());
    assert!(failures.is_empty(), "{}", failures.concat());
    assert!(ended * 6 < results.len(), "more workers were ended than before");
}
