//! Compares an attacked bank with a plain build of it, which got only the acknowledged requests.
//!
//! Each shape of server gets a fault at each point of a request in turn, behind seeded requests in the same packet.
//! Where it can, another client works while the attack is just about to fault. Each attack then meets a quiet
//! server that has its signature, and must end the same way.

use std::net::Shutdown;
use std::path::Path;
use std::{fs, panic};

use cordon_compiler::Language;
use rand::prelude::*;
use rayon::prelude::*;

use crate::rig::{Server, build, build_plain};

const SHAPES: [&str; 5] = ["handler", "inlined", "split", "threads", "forks"];
const LOCKS: [&str; 4] = ["mutex", "writers-and-readers", "hand-over-hand", "recursive"];
const HABITS: [&str; 3] = ["careful", "ignores-failures", "long-replies"];
/// A request's points are before its lock, under it, between its stores, after it, and after its reply.
const UNLOCKED_POINTS: [usize; 3] = [0, 3, 4];
const AFTER_REPLY: usize = 4;

#[derive(Debug)]
struct Case {
    server: [&'static str; 3],
    /// The attacker's packet holds these, and then the attack.
    answered: Vec<String>,
    attack: String,
    /// An overrun, which may run on, or a null pointer, which only a rewind contains.
    fault: char,
    point: usize,
    meanwhile: Vec<String>,
}

/// The other client's replies, the last of which shows the memory, and the files.
#[derive(Debug, PartialEq)]
struct Outcome {
    replies: Vec<String>,
    files: [Vec<u8>; 2],
}

fn requests(rng: &mut StdRng, verbs: &str, count: usize) -> Vec<String> {
    let request = |_| {
        let verb = verbs.chars().choose(rng).unwrap();
        let account = usize::from(rng.random_bool(0.2));
        format!("{verb} {account} {} {}", 1 - account, rng.random_range(1..1_000_000))
    };
    (0..count).map(request).collect()
}

fn cases() -> Vec<Case> {
    let mut rng = StdRng::seed_from_u64(48);
    let case = |([shape, lock, habit], point, fault): ([_; 3], _, _)| {
        let is_concurrent = ["threads", "forks"].contains(&shape)
            && lock != "recursive"
            && UNLOCKED_POINTS.contains(&point);
        let count = rng.random_range(0..4);
        Case {
            server: [shape, lock, habit],
            answered: requests(&mut rng, "aazzmgtndd", count),
            attack: requests(&mut rng, "aaazmmn", 1).remove(0),
            fault,
            point,
            meanwhile: requests(&mut rng, "aammzg", if is_concurrent { 2 } else { 0 }),
        }
    };
    let servers = SHAPES.map(|shape| LOCKS.map(|lock| HABITS.map(|habit| [shape, lock, habit])));
    let faults =
        |server| (0..=AFTER_REPLY).flat_map(move |at| ['o', 'n'].map(|it| (server, at, it)));
    servers.into_iter().flatten().flatten().flat_map(faults).map(case).collect()
}

/// `variables` are for `rig_arm`.
fn start(program: &Path, variables: &[&str], case: &Case, folder: &Path) -> Server {
    let [program, folder] = [program, folder].map(|it| it.to_str().unwrap());
    Server::start(Path::new("env"), &[variables, &[program], &case.server, &[folder]].concat())
}

fn files(folder: &Path) -> [Vec<u8>; 2] {
    let read = |name| fs::read(folder.join(name)).unwrap();
    [read("journal"), read("bank")[..4 * size_of::<i64>()].to_vec()]
}

/// Also returns whether the worker was ended.
fn attacked(program: &Path, variables: &[&str], case: &Case) -> (Outcome, bool) {
    let folder = tempfile::tempdir().unwrap();
    let mut server = start(program, variables, case, folder.path());
    let (mut attacker, mut other) = (server.connect(), server.connect());
    let answered = case.answered.iter().map(|it| format!("{it} - 0\n")).collect::<String>();
    attacker.send(&format!("{answered}{} {} {}", case.attack, case.fault, case.point));
    attacker.0.get_ref().shutdown(Shutdown::Write).unwrap();
    assert_eq!(server.line(), "paused");
    let mut replies =
        case.meanwhile.iter().map(|it| other.ask(&format!("{it} - 0"))).collect::<Vec<_>>();
    server.resume();
    let mut lines = std::iter::repeat_with(|| server.line());
    let has_ended = lines.find(|it| it == "closed" || it == "4").unwrap() == "4";
    let reply_count = case.answered.len() + usize::from(case.point == AFTER_REPLY);
    // Nothing then says whose request it is, so an overrun that follows a write to the journal is served in its room.
    let is_served =
        case.server[0] == "split" && case.answered.is_empty() && case.attack.starts_with('n');
    let is_served = is_served && !has_ended && [2, 3].contains(&case.point);
    assert_eq!(attacker.rest().lines().count(), reply_count + usize::from(is_served));
    if !has_ended {
        replies.push(other.ask("g 0 0 0 - 0"));
    }
    (Outcome { replies, files: files(folder.path()) }, has_ended)
}

/// The attack runs up to `point`, either before the other client's requests or after them.
fn expected(program: &Path, case: &Case, point: usize, is_late: bool, has_ended: bool) -> Outcome {
    let folder = tempfile::tempdir().unwrap();
    let server = start(program, &[], case, folder.path());
    let mut lines = case
        .answered
        .iter()
        .chain(&case.meanwhile)
        .map(|it| format!("{it} - 0"))
        .collect::<Vec<_>>();
    let place = if is_late { lines.len() } else { case.answered.len() };
    lines.insert(place, format!("{} x {point}", case.attack));
    lines.extend((!has_ended).then(|| "g 0 0 0 - 0".into()));
    let mut client = server.connect();
    client.send(&lines.join("\n"));
    client.0.get_ref().shutdown(Shutdown::Write).unwrap();
    let replies = client.rest().lines().skip(case.answered.len()).map(Into::into).collect();
    Outcome { replies, files: files(folder.path()) }
}

/// Returns whether the worker was ended.
fn compare(checked: &Path, plain: &Path, case: &Case) -> bool {
    let faults = tempfile::NamedTempFile::new().unwrap();
    let faults = format!("RIG_FAULTS={}", faults.path().display());
    let (outcome, has_ended) = attacked(checked, &[&faults], case);
    let signed = |level| attacked(checked, &[&faults, &format!("RIG_LEVEL={level}")], case);
    let quiet = signed("quiet");
    assert!((&quiet.0, quiet.1) == (&outcome, has_ended) || quiet == signed("alert"), "quiet: {quiet:?}");
    // An attack that was not answered happens wholly or not at all, unless the worker ends as a crash would end it.
    let points = match (has_ended, case.point) {
        (true, point) | (false, point @ AFTER_REPLY) => vec![point.min(3)],
        (false, _) => vec![0, 3],
    };
    // One that paused before its lock takes effect after the other client's requests.
    let orders = |point| [(point, false), (point, case.point == 0)];
    let allowed = Vec::from_iter(points.into_iter().flat_map(orders));
    let explains =
        |&(point, is_late): &_| expected(plain, case, point, is_late, has_ended) == outcome;
    assert!(
        allowed.iter().any(explains),
        "no plain run explains {:?}",
        outcome.replies.iter().map(|it| it.trim()).collect::<Vec<_>>()
    );
    has_ended
}

#[test]
fn an_attack_changes_nothing_that_anyone_else_was_told() {
    let checked = build("bank", Language::C, &["bank.c", "-O2", "-Wno-unused-result"]);
    let plain = build_plain("bank");

    let cases = cases();
    let run = |case| (case, panic::catch_unwind(|| compare(&checked, &plain, case)).ok());
    let results: Vec<_> = cases.par_iter().map(run).collect();
    let with = |result| results.iter().filter(move |it| it.1 == result).map(|it| it.0);
    let (wrong, ended) = (with(None).collect::<Vec<_>>(), with(Some(true)).collect::<Vec<_>>());
    println!("{} cases, {} wrong, {} workers ended", cases.len(), wrong.len(), ended.len());
    ended.iter().for_each(|case| println!("ended: {case:?}"));
    assert!(
        wrong.is_empty(),
        "{}",
        wrong.iter().map(|case| format!("wrong: {case:?}")).collect::<Vec<_>>().join("\n")
    );
    assert!(ended.iter().all(|case| case.fault == 'n'), "an overrun that had room ended a worker");
    assert!(ended.len() <= 123, "more workers were ended than before");
}
