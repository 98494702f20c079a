//! What befalls a host during a replay may cost time, but never changes a verdict.

use std::fs;

use cordon_native::{Abstention, Verdict};
use rustix::process::{Pid, Signal, kill_process};

use crate::common::*;

/// A stopped process is looked at this many times before it is signalled, so that the supervisor sees it too.
const LOOKS: usize = 1000;

fn is_stopped(process: &Pid) -> bool {
    let status = fs::read_to_string(format!("/proc/{}/status", process.as_raw_pid()));
    status.is_ok_and(|it| it.contains("\nState:\tT"))
}

/// Replays an exploit that first stops its process. Each process that does so gets the next of these signals.
fn verdict_with(server: &Running, signals: &[Signal]) -> Verdict {
    let (exploit, mut signals) = (transcript(&[open(0), data(0, "stop\nboom")]), signals.iter());
    std::thread::scope(|scope| {
        let replay = scope.spawn(|| server.sandbox.replay(&exploit, CPU));
        while !replay.is_finished() {
            let mut processes = ids_in(server.cache.path()).into_iter();
            if let Some(process) = processes.find(|it| (0..LOOKS).all(|_| is_stopped(it))) {
                kill_process(process, *signals.next().unwrap()).unwrap();
            }
        }
        replay.join().unwrap()
    })
}

#[test]
fn a_paused_replay_is_waited_for() {
    for server in ["epoll", "forks"].map(Running::shaped) {
        assert!(server.is_overflow(verdict_with(&server, &[Signal::CONT])));
    }
}

#[test]
fn a_killed_replay_is_repeated_once_and_is_never_clean() {
    for (shape, why) in [("epoll", Abstention::Unavailable), ("forks", Abstention::Inconclusive)] {
        let server = Running::shaped(shape);
        assert!(server.is_overflow(verdict_with(&server, &[Signal::KILL, Signal::CONT])));
        assert_eq!(verdict_with(&server, &[Signal::KILL; 2]), Verdict::Abstained(why));
        assert_eq!(server.request("abort"), Verdict::Abstained(Abstention::Inconclusive));
    }
}

#[test]
fn deleting_the_cache_or_any_part_of_it_changes_no_verdict() {
    let server = Running::shaped("epoll");
    assert!(server.trips("exists page"));
    for part in ["root/service/page", "root/dev/urandom", "root", "jail", ""] {
        let copy = fs::read_dir(server.cache.path()).unwrap().next().unwrap().unwrap().path();
        fs::remove_file(copy.join(part)).or_else(|_| fs::remove_dir_all(copy.join(part))).unwrap();
        assert!(server.trips("exists page") && server.trips("exists /dev/urandom"), "{part}");
    }
}

/// Whoever is writing a copy, or starting from one, may have a low priority and be without a core for seconds.
#[test]
fn a_start_from_a_whole_copy_waits_for_no_lock_and_writes_nothing() {
    let server = Running::shaped("epoll");
    server.sandbox.keep(cordon_replay::Keep::Program).unwrap();
    let copy = fs::read_dir(server.cache.path()).unwrap().next().unwrap().unwrap().path();
    let locked = [server.cache.path(), &copy.join("writing")].map(|it| fs::File::open(it).unwrap());
    locked.iter().for_each(|it| it.lock().unwrap());
    let notes = ["cost", "checked", "hash"].map(|it| fs::File::open(copy.join(it)).unwrap());
    let earlier = std::time::SystemTime::now() - std::time::Duration::from_secs(60);
    notes.iter().for_each(|it| it.set_modified(earlier).unwrap());
    let dates = || notes.each_ref().map(|it| it.metadata().unwrap().modified().unwrap());
    let before = dates();
    let other = cordon_replay::Sandbox::new(server.sandbox.bundle().clone(), server.cache.path());
    other.keep(cordon_replay::Keep::Program).unwrap();
    assert_eq!(dates(), before);
}

#[test]
fn a_replay_raises_the_thread_that_is_still_unpacking_its_sandbox() {
    use rustix::process::{getpriority_process, setpriority_process};
    let server = Running::shaped("epoll");
    server.sandbox.start().unwrap();
    let copy = fs::read_dir(server.cache.path()).unwrap().next().unwrap().unwrap().path();
    fs::remove_file(copy.join("hash")).unwrap();
    let writer = fs::File::open(copy.join("writing")).unwrap();
    writer.lock().unwrap();
    let cold = cordon_replay::Sandbox::new(server.sandbox.bundle().clone(), server.cache.path());
    let (usual, (tell, told)) = (getpriority_process(None).unwrap(), std::sync::mpsc::channel());
    let comes_true = |condition: &dyn Fn() -> bool| {
        let began = std::time::Instant::now();
        while !condition() && began.elapsed().as_secs() < 30 {
            std::thread::yield_now();
        }
        condition()
    };
    std::thread::scope(|threads| {
        threads.spawn(|| {
            setpriority_process(None, 19).unwrap();
            // Where no priority may rise, an agent lowers none.
            let may_rise = setpriority_process(None, usual).is_ok();
            setpriority_process(None, 19).unwrap();
            tell.send((rustix::thread::gettid(), if may_rise { usual } else { 19 })).unwrap();
            cold.prepare().unwrap();
        });
        let (unpacker, expected) = told.recv().unwrap();
        let has_begun = comes_true(&|| cold.kept().is_running);
        threads.spawn(|| cold.start().unwrap());
        let has_risen = comes_true(&|| getpriority_process(Some(unpacker)) == Ok(expected));
        writer.unlock().unwrap();
        assert!(has_begun && has_risen);
    });
}
