//! Runs a program until it waits for a client, and freezes it there.

use std::collections::BTreeSet;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use super::lacks::{Lack, at_least, list_files};
use super::tasks::signal;
use super::watch::{Stop, Watch};
use super::wire::{WAKE_SIGNAL, Word};
use crate::Error;
use crate::bundle::EarlySnapshot;

/// How much virtual time start-up may sleep for.
const SLEEP_MAX_NS: u64 = 120_000_000_000;
/// A start-up whose processes run in another order may take a little longer.
const LISTENING_SLACK_NS: u64 = 10_000_000;
/// How long a survey lets start-up go on after it first waits for a client.
const SURVEY_NS: u64 = 3_000_000_000;

/// The processes that were running beside the one in the snapshot.
pub struct LeftOut {
    /// Whether any was not its ancestor. An ancestor usually only waits for its workers to end.
    pub has_helpers: bool,
    /// Where a snapshot would have to be taken for replays to have them all.
    pub remedy: EarlySnapshot,
}

/// Kills every process but the keeper and the one that it freezes.
pub fn run(watch: &mut Watch, keeper: i32) -> Result<Option<LeftOut>, Error> {
    run_until_waiting(watch).map_err(|stop| explain(watch, stop))?;
    if watch.heard.frozen {
        return Ok(None);
    }
    let server = watch.heard.waiting;
    let server = server.ok_or_else(|| failure(watch, "it waits for something else".into()))?;
    let left_out = left_out(watch, keeper, server)?;
    signal(server, WAKE_SIGNAL);
    watch.settle().map_err(|stop| explain(watch, stop))?;
    if !watch.heard.frozen {
        return Err(failure(watch, "one of its threads cannot be stopped for a snapshot".into()));
    }
    let others = watch.tasks.processes().into_iter().filter(|it| ![keeper, server].contains(it));
    others.for_each(|process| signal(process, libc::SIGKILL));
    Ok(left_out)
}

/// Lets start-up go on where [`run`] would freeze it. If it then serves further addresses, this says where a snapshot
/// must be taken, and how long each replay must go on starting.
pub fn survey(watch: &mut Watch, keeper: i32) -> Result<Option<LeftOut>, Error> {
    run_until_waiting(watch).map_err(|stop| explain(watch, stop))?;
    let server = watch.heard.waiting.unwrap_or_default();
    let addresses = |watch: &Watch, process: Option<i32>| {
        let awaited = watch.heard.awaited.iter().filter(|it| process.is_none_or(|own| own == it.1));
        BTreeSet::from_iter(awaited.map(|it| it.0))
    };
    let (mut known, mut complete_ns) = (addresses(watch, Some(server)), None);
    let limit_ns = watch.world.get(Word::UptimeNs)? + SURVEY_NS;
    loop {
        if known != addresses(watch, None) {
            (known, complete_ns) = (addresses(watch, None), Some(watch.world.get(Word::UptimeNs)?));
        }
        match watch.world.get(Word::EarliestNs)? {
            next if next < limit_ns => watch.advance_to(next).map_err(|it| explain(watch, it))?,
            _ => break,
        }
    }
    let Some(complete_ns) = complete_ns else { return Ok(None) };
    let others =
        left_out(watch, keeper, server)?.filter(|_| known != addresses(watch, Some(server)));
    let fork = others.map_or(0, |it| it.remedy.fork);
    let remedy = EarlySnapshot { fork, listening_ns: complete_ns + LISTENING_SLACK_NS };
    Ok(Some(LeftOut { has_helpers: true, remedy }))
}

fn run_until_waiting(watch: &mut Watch) -> Result<(), Stop> {
    if watch.harness.is_some() {
        watch.await_start_up()?;
    }
    if watch.heard.frozen {
        return Ok(());
    }
    watch.run_until(SLEEP_MAX_NS, |heard| heard.frozen || heard.waiting.is_some())
}

fn left_out(watch: &mut Watch, keeper: i32, server: i32) -> Result<Option<LeftOut>, Error> {
    let mut living = watch.tasks.living();
    living.retain(|(process, _)| *process != keeper);
    let parent = |child: &i32| living.iter().find(|it| it.0 == *child).map(|it| it.1);
    let lineage: Vec<_> = std::iter::successors(Some(server), parent).collect();
    let has_helpers = living.iter().any(|(process, _)| !lineage.contains(process));
    // The eldest process stays, so the snapshot can come just before the fork that made the next.
    let mut forks: Vec<_> = living.iter().map(|it| watch.heard.forks.get(&it.0).copied()).collect();
    forks.sort();
    let fork = forks.get(1).and_then(|fork| u16::try_from((*fork)?).ok());
    let listening_ns = watch.world.get(Word::UptimeNs)? + LISTENING_SLACK_NS;
    Ok(fork.map(|fork| LeftOut { has_helpers, remedy: EarlySnapshot { fork, listening_ns } }))
}

fn explain(watch: &Watch, stop: Stop) -> Error {
    let why = match (stop, watch.heard.exit_status) {
        (Stop::Failed(cause), _) => return cause.into(),
        (Stop::Faulted, _) => "it crashes as it starts".into(),
        (Stop::OverBudget, _) => "it needs over 60 s of processor time or 4 GiB to start".into(),
        (Stop::Hung, _) => "it hangs".into(),
        (Stop::Ended, Some(status)) => format!("it ends ({})", ExitStatus::from_raw(status)),
        (Stop::Ended, None) => "it ends".into(),
    };
    failure(watch, why)
}

fn failure(watch: &Watch, mut why: String) -> Error {
    if let missed @ [_, ..] = &at_least(&watch.heard.lacks, Lack::InStartUp)[..] {
        why += &format!(". It found nothing at {}, which `files` can add", list_files(missed));
    }
    Error::NeverListens(with_output(why, &watch.heard.output))
}

/// Adds what a program has printed to a sentence about it.
pub fn with_output(mut why: String, output: &[u8]) -> String {
    let output = String::from_utf8_lossy(output);
    if !output.trim().is_empty() {
        why += ". It printed:";
        let lines = output.trim().lines();
        why.extend(lines.map(|line| format!("\n  {}", line.replace(char::is_control, " "))));
    }
    why
}
