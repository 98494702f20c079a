//! Writes log lines without waiting for whatever reads them.
//!
//! The engine logs while it holds the protocol's lock, so a full pipe must not stop it. A line that
//! cannot be written at once waits in a bounded queue, for a thread that exists only meanwhile.
//!
//! A file always seems writable, and yet a write to it can wait for the disk. So if the log is a file, every
//! thread leaves its lines to that one, unless it [may wait](set_may_wait) or the system refuses a thread.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex};
use std::thread;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, fstat};

use crate::limits::LOG_BACKLOG_BYTES_MAX;
use crate::locks::lock_mutex;

/// A pipe or a socket that is writable takes this many bytes without blocking.
const PIPE_BUF: usize = 4096;

thread_local!(static MAY_WAIT_FOR_DISK: Cell<bool> = const { Cell::new(false) });

/// A thread that may wait writes its own lines to a file, and all earlier ones. So none is lost if the process then ends.
pub(crate) fn set_may_wait(may_wait: bool) {
    MAY_WAIT_FOR_DISK.set(may_wait);
}

/// Each call of `write` must be one whole line.
pub(crate) struct LogWriter<W>(Arc<Shared<W>>);

struct Shared<W> {
    output: W,
    is_file: bool,
    backlog: Mutex<Backlog>,
    /// Held by the thread that writes the backlog, so that lines keep their order.
    draining: Mutex<()>,
}

#[derive(Default)]
struct Backlog {
    lines: VecDeque<Vec<u8>>,
    bytes: usize,
    dropped: u64,
    is_draining: bool,
}

impl<W> Clone for LogWriter<W> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<W: AsFd> LogWriter<W> {
    pub fn new(output: W) -> Self {
        let is_file = fstat(&output).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_file());
        let (backlog, draining) = Default::default();
        Self(Arc::new(Shared { output, is_file, backlog, draining }))
    }
}

impl<W: AsFd> Shared<W> {
    fn is_writable(&self) -> bool {
        let now = Some(&Timespec::default());
        poll(&mut [PollFd::new(&self.output, PollFlags::OUT)], now).is_ok_and(|ready| ready > 0)
    }

    fn write(&self, mut line: &[u8]) {
        while !line.is_empty() {
            match rustix::io::retry_on_intr(|| rustix::io::write(&self.output, line)) {
                Ok(written @ 1..) => line = &line[written..],
                _ => return,
            }
        }
    }

    /// Writes the backlog, and then a line that says how many were dropped.
    fn drain(&self) {
        let _alone = lock_mutex(&self.draining);
        loop {
            let mut backlog = lock_mutex(&self.backlog);
            let line = match backlog.lines.pop_front() {
                Some(line) => {
                    backlog.bytes -= line.len();
                    line
                }
                None if backlog.dropped > 0 => {
                    let (message, count) =
                        ("log lines were dropped", std::mem::take(&mut backlog.dropped));
                    let line =
                        serde_json::json!({"level": "WARN", "message": message, "count": count});
                    format!("{line}\n").into_bytes()
                }
                None => return backlog.is_draining = false,
            };
            drop(backlog);
            self.write(&line);
        }
    }
}

impl<W: AsFd + Send + Sync + 'static> LogWriter<W> {
    fn write_with(&self, thread: thread::Builder, line: &[u8]) {
        let mut backlog = lock_mutex(&self.0.backlog);
        let may_be_taken = !self.0.is_file && !backlog.is_draining && line.len() <= PIPE_BUF;
        if may_be_taken && self.0.is_writable() {
            return self.0.write(line);
        }
        if backlog.bytes + line.len() > LOG_BACKLOG_BYTES_MAX {
            backlog.dropped += 1;
        } else {
            backlog.bytes += line.len();
            backlog.lines.push_back(line.to_vec());
        }
        let may_wait = self.0.is_file && MAY_WAIT_FOR_DISK.get();
        if !may_wait && !backlog.is_draining {
            let shared = self.0.clone();
            backlog.is_draining = thread.name("log".into()).spawn(move || shared.drain()).is_ok();
        }
        if may_wait || (self.0.is_file && !backlog.is_draining) {
            drop(backlog);
            self.0.drain();
        }
    }
}

impl<W: AsFd + Send + Sync + 'static> Write for LogWriter<W> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.write_with(thread::Builder::new(), line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn by_default_a_thread_leaves_a_file_to_another_and_lines_keep_their_order() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let written = || std::fs::read_to_string(file.path()).unwrap();
        let mut writer = LogWriter::new(file.reopen().unwrap());
        let shared = writer.0.clone();
        let stuck_write = lock_mutex(&shared.draining);
        writer.write_all(b"not ready\n").unwrap();
        assert_eq!(written(), "");
        drop(stuck_write);
        set_may_wait(true);
        writer.write_all(b"stopped\n").unwrap();
        assert_eq!(written(), "not ready\nstopped\n");
    }

    #[test]
    fn a_file_gets_its_line_although_the_system_refuses_a_thread() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let refused = thread::Builder::new().stack_size(1 << 60);
        LogWriter::new(file.reopen().unwrap()).write_with(refused, b"no threads\n");
        assert_eq!(std::fs::read_to_string(file.path()).unwrap(), "no threads\n");
    }

    #[test]
    fn lines_that_nobody_reads_hold_nobody_up_and_are_written_or_counted() {
        let (reader, output) = io::pipe().unwrap();
        let (mut writer, line) = (LogWriter::new(output), format!("{}\n", "x".repeat(999)));
        let sent = 4 * LOG_BACKLOG_BYTES_MAX / line.len();
        (0..sent).for_each(|_| writer.write_all(line.as_bytes()).unwrap());
        drop(writer);
        let lines: Vec<_> = BufReader::new(reader).lines().map(Result::unwrap).collect();
        let count = |line: &String| match serde_json::from_str::<serde_json::Value>(line) {
            Ok(notice) => notice["count"].as_u64().unwrap() as usize,
            Err(_) => 1,
        };
        assert!(lines.len() < sent / 2);
        assert_eq!(lines.iter().map(count).sum::<usize>(), sent);
    }
}
