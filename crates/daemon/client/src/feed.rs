//! `cordon watch`: submits the inputs that a fuzzer or Suricata has found to the agent, as
//! detections.
//!
//! A feed need not be trusted, since the agent replays each input. The agent answers `covered` for
//! an input that it has seen, so this command saves no position, and reads the whole feed at each
//! start.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use futures_util::stream::{FuturesUnordered, StreamExt};
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};
use tokio::time::{sleep, sleep_until};

use crate::client::{Client, ServiceName};
use crate::{limits, rotated};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("feed").required(true).args(["crashes", "eve"]))]
pub struct Watch {
    /// The enrolled service that the inputs are for
    service: ServiceName,
    /// libFuzzer's artifact folder, or AFL++'s output folder
    #[arg(long, value_name = "DIR")]
    crashes: Option<PathBuf>,
    /// Suricata's eve.json. Its alerts need `payload: yes`
    #[arg(long, value_name = "FILE")]
    eve: Option<PathBuf>,
    /// Take only alerts on traffic to this port
    #[arg(long, requires = "eve")]
    port: Option<u16>,
    #[command(flatten)]
    agent: Client,
}

/// A source of inputs that may be exploits.
trait Feed {
    /// Returns where the next input came from, and the input. `None` means that there is none for
    /// now.
    fn next(&mut self) -> io::Result<Option<(String, Vec<u8>)>>;
}

impl Watch {
    pub(crate) async fn run(self) -> Result<()> {
        let path = self.crashes.clone().or(self.eve).expect("one of them is required");
        let advice = || format!("cannot read {}; check the path and its owner", path.display());
        let mut feed: Box<dyn Feed> = match self.crashes {
            Some(folder) => Box::new(CrashFolder { folder, ..CrashFolder::default() }),
            None => Box::new(EveLog::open(&path, self.port).with_context(advice)?),
        };
        // The feed is read even while the agent is away, because a log may be rotated meanwhile.
        let (room, (queue, waiting)) =
            (Semaphore::new(limits::FEED_QUEUE_BYTES_MAX), mpsc::unbounded_channel());
        let reading = read(&mut *feed, advice(), &room, queue);
        Err(tokio::join!(reading, submit(&self.agent, &self.service, waiting)).0)
    }
}

/// An input that has been read, and that the agent has yet to take.
struct Waiting<'a> {
    source: String,
    input: Bytes,
    _room: SemaphorePermit<'a>,
}

/// Moves inputs from the feed to the queue, until the feed cannot be read and no input waits.
/// The agent may refuse an input for a long time, and the feed may come back meanwhile.
async fn read<'a>(
    feed: &mut dyn Feed,
    advice: String,
    room: &'a Semaphore,
    queue: mpsc::UnboundedSender<Waiting<'a>>,
) -> anyhow::Error {
    let (mut is_full, mut is_failing) = (false, false);
    loop {
        let next = feed.next();
        let was_failing = std::mem::replace(&mut is_failing, next.is_err());
        let (source, input) = match next {
            Ok(Some(found)) => found,
            Ok(None) => {
                is_full = false;
                sleep(limits::FEED_POLL_EVERY).await;
                continue;
            }
            Err(error) if room.available_permits() == limits::FEED_QUEUE_BYTES_MAX => {
                return anyhow::Error::new(error).context(advice);
            }
            Err(error) => {
                if !was_failing {
                    tracing::error!("{advice}: {error}; trying again while inputs wait");
                }
                sleep(limits::FEED_POLL_EVERY).await;
                continue;
            }
        };
        let bytes = input.len() + limits::FEED_INPUT_OVERHEAD_BYTES;
        if room.available_permits() < bytes && !std::mem::replace(&mut is_full, true) {
            tracing::warn!("too many inputs wait for the agent; a rotation may lose some");
        }
        let _room = room.acquire_many(bytes as u32).await.expect("it is never closed");
        queue.send(Waiting { source, input: input.into(), _room }).ok();
    }
}

/// Submits each input until the agent has taken it, since a detection cannot be recomputed.
///
/// An input that is refused waits apart. A host that is not ready refuses every harmless or covered
/// input for as long as that lasts, but it still takes a new exploit.
async fn submit(
    agent: &Client,
    service: &ServiceName,
    mut new: mpsc::UnboundedReceiver<Waiting<'_>>,
) {
    let (mut refused, mut retry_at) = (VecDeque::new(), Instant::now());
    let mut calls = FuturesUnordered::new();
    loop {
        // Refused inputs get half of the calls at most, so that a new input never waits for them.
        let may_retry = !refused.is_empty() && calls.len() < limits::FEED_CALLS_MAX / 2;
        let next = tokio::select! {
            biased;
            Some((status, answered)) = calls.next() => {
                let Waiting { source, .. } = &answered;
                if let Some(status) = status {
                    tracing::info!(source, status, "submitted");
                } else {
                    refused.push_back(answered);
                    if retry_at <= Instant::now() {
                        retry_at = Instant::now() + limits::DETECTION_RETRY_AFTER;
                    }
                }
                continue;
            }
            () = sleep_until(retry_at.into()), if may_retry => {
                refused.pop_front().expect("it is not empty")
            }
            Some(next) = new.recv(), if calls.len() < limits::FEED_CALLS_MAX => next,
            else => return,
        };
        calls.push(async move { (agent.detect(service, next.input.clone()).await, next) });
    }
}

/// A fuzzer's output folder.
#[derive(Default)]
struct CrashFolder {
    folder: PathBuf,
    /// Each file's size and modification time at the last scan. A file that was half written is
    /// sent again.
    seen: BTreeMap<PathBuf, (u64, i64, i64)>,
    new: Vec<PathBuf>,
    /// The files and folders that could not be read. They are tried at each scan, and logged once.
    unreadable: BTreeSet<PathBuf>,
}

impl CrashFolder {
    /// Lists new and changed crashes. libFuzzer writes `crash-HASH` after any prefix, and AFL++
    /// `INSTANCE/crashes/id:NUMBER,...`. When AFL++ resumes, it renames that folder to `crashes.DATE`.
    fn scan(&mut self) -> io::Result<()> {
        let list =
            |folder: &Path| Ok::<_, io::Error>(fs::read_dir(folder)?.flatten().map(|e| e.path()));
        let mut files: Vec<PathBuf> = list(&self.folder)?.collect();
        let parents = files.iter().filter(|path| path.is_dir()).chain([&self.folder]);
        let is_renamed = |path: &PathBuf| {
            path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"crashes."))
        };
        let crash_folders = parents.flat_map(|parent| {
            let renamed = list(parent).into_iter().flatten().filter(is_renamed);
            renamed.filter(|path| path.is_dir()).chain([parent.join("crashes")])
        });
        for folder in crash_folders.collect::<Vec<_>>() {
            match list(&folder) {
                Ok(crashes) => files.extend(crashes),
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => self.on_unreadable(folder, &error),
            }
        }
        // The folder may have been given as `.`, or by a link.
        let is_crashes = self.folder.canonicalize().is_ok_and(|it| is_named_crashes(&it));
        let stamp = |path: PathBuf| {
            let folder = path.parent()?;
            let is_in_crashes = is_named_crashes(folder) || (is_crashes && folder == self.folder);
            let file = is_crash(&name_of(&path), is_in_crashes).then(|| fs::metadata(&path))?;
            let file = file.ok().filter(|it| it.is_file())?;
            Some((path, (file.len(), file.mtime(), file.mtime_nsec())))
        };
        let now: BTreeMap<_, _> = files.into_iter().filter_map(stamp).collect();
        let changed = now.iter().filter(|&(path, stamp)| self.seen.get(path) != Some(stamp));
        self.new = changed.map(|(path, _)| path.clone()).collect();
        self.seen = now;
        Ok(())
    }

    fn on_unreadable(&mut self, path: PathBuf, error: &io::Error) {
        self.seen.remove(&path);
        if !self.unreadable.contains(&path) {
            tracing::warn!(source = %path.display(), %error, "cannot read crashes; see to their owner and mode");
            self.unreadable.insert(path);
        }
    }
}

fn name_of(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

fn is_named_crashes(folder: &Path) -> bool {
    name_of(folder).split('.').next() == Some("crashes")
}

/// In a folder named `crashes`, any name will do but those that fuzzers give to their other files.
fn is_crash(name: &str, is_in_crashes: bool) -> bool {
    // libFuzzer ends each name with the input's SHA-1.
    let is_other_finding = name.rsplit_once('-').is_some_and(|(kind, hash)| {
        let is_hash = hash.len() == 40 && hash.bytes().all(|it| it.is_ascii_hexdigit());
        is_hash && ["timeout", "oom", "leak", "slow-unit"].iter().any(|it| kind.ends_with(it))
    });
    let is_other = is_other_finding || name.split('.').next() == Some("README");
    let is_named_so = name.contains("crash-") || name.starts_with("id:") || name.starts_with("id_");
    !name.starts_with('.') && (is_named_so || (is_in_crashes && !is_other))
}

impl Feed for CrashFolder {
    fn next(&mut self) -> io::Result<Option<(String, Vec<u8>)>> {
        if self.new.is_empty() {
            self.scan()?;
        }
        while let Some(path) = self.new.pop() {
            let (source, mut input) = (path.display().to_string(), Vec::new());
            match File::open(&path)
                .and_then(|file| file.take(limits::FEED_BYTES_MAX).read_to_end(&mut input))
            {
                Ok(_) => return Ok(Some((source, input))),
                Err(error) => self.on_unreadable(path, &error),
            }
        }
        Ok(None)
    }
}

/// Suricata's `eve.json`, which has a JSON event on each line.
struct EveLog {
    path: PathBuf,
    port: Option<u16>,
    current: Lines,
    /// The log from before the last rotation, and when it last had a line.
    rotated: Option<(Lines, Instant)>,
    /// What is left to read of the rotated logs that no longer grow.
    backlog: Vec<rotated::Text>,
}

/// The lines of one file, which may still be growing.
struct Lines {
    file: BufReader<File>,
    line: Vec<u8>,
    /// The file's first bytes. They change if it is emptied, however much it has grown since.
    start: Vec<u8>,
}

#[derive(Deserialize)]
struct EveAlert {
    payload: String,
    dest_port: Option<u16>,
    #[serde(default)]
    flow_id: u64,
}

impl EveAlert {
    /// A full disk or a power cut leaves half a line, or zeros, and the next event is appended to that.
    fn last_in(line: &[u8]) -> Option<Self> {
        let is_whole = |text| serde_json::from_slice::<IgnoredAny>(text).is_ok();
        if is_whole(line) || line.trim_ascii().is_empty() {
            return serde_json::from_slice(line).ok();
        }
        tracing::warn!("a line of the log is damaged, so an alert may be lost");
        let starts = (0..line.len()).map(|at| &line[at..]).filter(|it| it.starts_with(b"{\""));
        serde_json::from_slice(starts.take(limits::TORN_LINE_STARTS_MAX).find(|it| is_whole(it))?)
            .ok()
    }
}

impl Lines {
    fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { file: BufReader::new(File::open(path)?), line: Vec::new(), start: Vec::new() })
    }

    /// Whether this is no longer the text that has been read so far.
    fn was_truncated(&mut self) -> io::Result<bool> {
        let mut start = vec![0; limits::LOG_START_BYTES];
        let length = self.file.get_ref().read_at(&mut start, 0)?;
        start.truncate(length);
        let is_shorter = self.file.get_ref().metadata()?.len() < self.file.stream_position()?;
        if is_shorter || !start.starts_with(&self.start) {
            return Ok(true);
        }
        self.start = start;
        Ok(false)
    }

    /// Opens the copy that logrotate makes before it truncates, at the place that was reached here.
    fn rest_in_copy(mut self, log: &Path) -> Option<rotated::Text> {
        let rest = rotated::rest(log, &self.start, self.file.stream_position().ok()?)?;
        Some(Box::new(io::Cursor::new(self.line).chain(rest)))
    }

    /// Returns the next whole line. There is none if the file has been truncated.
    fn next(&mut self) -> io::Result<Option<Vec<u8>>> {
        if !self.file.buffer().contains(&b'\n') && self.was_truncated()? {
            return Ok(None);
        }
        let room = limits::FEED_BYTES_MAX - self.line.len() as u64;
        (&mut self.file).take(room).read_until(b'\n', &mut self.line)?;
        let is_whole =
            self.line.ends_with(b"\n") || self.line.len() as u64 == limits::FEED_BYTES_MAX;
        Ok(is_whole.then(|| std::mem::take(&mut self.line)))
    }
}

const UNREAD: &str = "cannot read a rotated log, so alerts may be lost";

impl EveLog {
    fn open(path: &Path, port: Option<u16>) -> io::Result<Self> {
        let (current, mut backlog) = (Lines::open(path)?, Vec::new());
        // Their alerts may have come while no watcher ran, or may have waited in one that was stopped.
        for copy in rotated::copies(path).iter().take(limits::ROTATED_LOGS_MAX) {
            match rotated::open(copy) {
                Ok(text) => backlog.push(text),
                Err(error) => tracing::warn!(source = %copy.display(), %error, "{UNREAD}"),
            }
        }
        Ok(Self { path: path.into(), port, current, rotated: None, backlog })
    }

    /// Turns to a new log if logrotate has moved this one aside or emptied it. Returns whether so.
    fn follow_rotation(&mut self) -> io::Result<bool> {
        let open = self.current.file.get_ref().metadata()?;
        let was_moved = fs::metadata(&self.path).is_ok_and(|now| now.ino() != open.ino());
        if !was_moved && !self.current.was_truncated()? {
            return Ok(false);
        }
        let old = std::mem::replace(&mut self.current, Lines::open(&self.path)?);
        if was_moved {
            self.rotated = Some((old, Instant::now()));
        } else if let Some(rest) = old.rest_in_copy(&self.path) {
            self.backlog.push(rest);
        } else {
            tracing::warn!("the log was emptied and has no copy beside it, so alerts may be lost");
        }
        Ok(true)
    }

    fn next_of_backlog(&mut self) -> Option<Vec<u8>> {
        loop {
            let mut line = Vec::new();
            match self.backlog.last_mut()?.take(limits::FEED_BYTES_MAX).read_until(b'\n', &mut line)
            {
                Ok(0) => {}
                Ok(_) => return Some(line),
                Err(error) => tracing::warn!(%error, "{UNREAD}"),
            }
            self.backlog.pop();
        }
    }

    fn next_line(&mut self) -> io::Result<Option<Vec<u8>>> {
        loop {
            if let Some((old, heard)) = &mut self.rotated
                && let Some(line) = old.next()?
            {
                *heard = Instant::now();
                return Ok(Some(line));
            }
            self.rotated.take_if(|(_, heard)| heard.elapsed() > limits::ROTATED_LOG_QUIET);
            let line = self.current.next()?;
            if line.is_some() || !self.follow_rotation()? {
                return Ok(line.or_else(|| self.next_of_backlog()));
            }
        }
    }
}

impl Feed for EveLog {
    fn next(&mut self) -> io::Result<Option<(String, Vec<u8>)>> {
        while let Some(line) = self.next_line()? {
            if let Some(event) = EveAlert::last_in(&line)
                && self.port.is_none_or(|port| event.dest_port == Some(port))
                && let Ok(payload) = BASE64_STANDARD.decode(event.payload)
            {
                return Ok(Some((format!("flow {}", event.flow_id), payload)));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn drain(feed: &mut impl Feed) -> Vec<String> {
        let inputs = std::iter::from_fn(|| feed.next().unwrap());
        let mut inputs: Vec<_> =
            inputs.map(|(_, input)| String::from_utf8(input).unwrap()).collect();
        inputs.sort();
        inputs
    }

    #[test]
    fn crashes_are_taken_once_and_again_if_they_grow() {
        let folder = tempfile::tempdir().unwrap();
        let write = |name: &str, text: &str| {
            let path = folder.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        };
        write("crash-da39a3ee", "libfuzzer");
        write("timeout-da39a3ee", "no");
        write("default/crashes/id:000000,sig:06,src:000001", "afl");
        write("default/crashes/README.txt", "no");
        write("default/queue/id:000000,orig:seed", "no");
        let mut feed = CrashFolder { folder: folder.path().into(), ..CrashFolder::default() };
        assert_eq!(drain(&mut feed), ["afl", "libfuzzer"]);
        write("crash-da39a3ee", "libfuzzer, whole");
        assert_eq!(drain(&mut feed), ["libfuzzer, whole"]);
    }

    #[test]
    fn a_crash_may_have_a_prefix_or_in_a_folder_of_crashes_any_name() {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join("crashes")).unwrap();
        let names = [
            "crashes/by-hand",
            "depot-crash-da39",
            "crashes/room-booking",
            "crashes/info-leak-2",
            "crashes/get-README",
            "crashes/depot-oom-da39a3ee5e6b4b0d3255bfef95601890afd80709",
            "crashes/.half",
            "notes",
        ];
        names.iter().for_each(|name| fs::write(folder.path().join(name), name).unwrap());
        let mut feed = CrashFolder { folder: folder.path().into(), ..CrashFolder::default() };
        let mut crashes = names[..5].to_vec();
        crashes.sort_unstable();
        assert_eq!(drain(&mut feed), crashes);
    }

    #[test]
    fn an_alert_is_taken_whatever_is_left_of_the_line_before_it() {
        let alert = r#"{"timestamp":"now","alert":{"gid":1},"payload":"b25l","flow":{"bytes":3}}"#;
        let torn = (0..=alert.len()).map(|length| &alert[..length]).chain(["\0\0\0", "\u{feff}"]);
        let mut log = tempfile::NamedTempFile::new().unwrap();
        torn.clone().for_each(|before| write!(log, "{before}{alert}\r\n").unwrap());
        assert_eq!(drain(&mut EveLog::open(log.path(), None).unwrap()), vec!["one"; torn.count()]);
    }

    #[test]
    fn crashes_are_still_taken_after_afl_has_resumed_and_renamed_their_folder() {
        let folder = tempfile::tempdir().unwrap();
        let crashes = folder.path().join("default/crashes");
        fs::create_dir_all(&crashes).unwrap();
        fs::write(crashes.join("id:000000"), "one").unwrap();
        fs::write(crashes.join("id:000001"), "two").unwrap();
        let mut feed = CrashFolder { folder: folder.path().into(), ..CrashFolder::default() };
        feed.next().unwrap().unwrap();
        fs::rename(&crashes, crashes.with_extension("2027-01-02-08:00:00")).unwrap();
        assert_eq!([drain(&mut feed), drain(&mut feed)].concat(), ["one", "two"]);
    }

    #[test]
    fn a_dated_or_compressed_copy_is_read_after_a_rotation_and_at_a_start() {
        let [one, two] = ["b25l", "dHdv"].map(|it| format!("{{\"payload\":\"{it}\"}}\n"));
        let found = ["eve.json.1", "eve.json-20270102", "eve.json.1.gz"].map(|name| {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join("eve.json");
            fs::write(&path, &one).unwrap();
            let mut feed = EveLog::open(&path, None).unwrap();
            assert_eq!(drain(&mut feed), ["one"]);
            let mut copy: Box<dyn Write> =
                Box::new(File::create(folder.path().join(name)).unwrap());
            if name.ends_with(".gz") {
                copy = Box::new(flate2::write::GzEncoder::new(copy, Default::default()));
            }
            write!(copy, "{one}{two}").unwrap();
            drop(copy);
            fs::write(&path, "").unwrap();
            [drain(&mut feed), drain(&mut EveLog::open(&path, None).unwrap())]
                .map(|it| it.join(" "))
        });
        assert_eq!(found, [["two", "one two"]; 3]);
    }

    #[test]
    fn the_eve_log_is_followed_through_half_lines_and_rotation() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("eve.json");
        let alert = |port: u16, text: &str| {
            let payload = BASE64_STANDARD.encode(text);
            format!("{{\"event_type\":\"alert\",\"dest_port\":{port},\"payload\":\"{payload}\"}}\n")
        };
        let (mut file, second) = (File::create(&path).unwrap(), alert(80, "second"));
        write!(file, "{}not json\n{{}}\n{}{}", alert(80, "first"), alert(25, "no"), &second[..9])
            .unwrap();
        let mut feed = EveLog::open(&path, Some(80)).unwrap();
        assert_eq!(drain(&mut feed), ["first"]);
        write!(file, "{}", &second[9..]).unwrap();
        fs::rename(&path, folder.path().join("eve.json.1")).unwrap();
        fs::write(&path, alert(80, "third")).unwrap();
        assert_eq!(drain(&mut feed), ["second", "third"]);
        write!(file, "{}", alert(80, "late")).unwrap();
        assert_eq!(drain(&mut feed), ["late"]);

        fs::write(folder.path().join("eve.json.1"), alert(80, "third") + &alert(80, "copied"))
            .unwrap();
        fs::write(&path, alert(80, "fourth") + &alert(80, "fifth")).unwrap();
        assert_eq!(drain(&mut feed), ["copied", "fifth", "fourth"]);
    }
}
