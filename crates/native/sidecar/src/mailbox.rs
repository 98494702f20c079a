//! Reads what the server has put in its mailbox, and answers it.
//!
//! The server may have been taken over, so nothing here trusts a length, an index or a name.

use std::fs::File;
use std::io;
use std::mem::offset_of;
use std::net::{IpAddr, SocketAddr};
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, fence};
use std::time::Duration;

use bytes::Bytes;
use cordon_native::link::{COUNTS_MAX, Count, Crash, Outcome};
use cordon_native::{Fault, SiteKey, TRANSCRIPT_BYTES_MAX};
use rustix::fs::{FallocateFlags, MemfdFlags, SealFlags, fallocate, fcntl_add_seals, memfd_create};
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use rustix::thread::futex;
use rustix::time::{ClockId, clock_gettime};

use crate::layout::{
    CRASH_BYTES, CRASHED, CRASHING, FREE, MailboxFile, Mapped, PIDS, READY, REPORTS, Report, TAKEN,
    TALLIES, ToldFile,
};
use crate::{crashes, processes};

pub struct Mailbox {
    file: File,
    shared: Mapped<MailboxFile>,
    told: Mapped<ToldFile>,
    /// The process of `cordon run`, or the daemon that has left it behind.
    daemon: AtomicU32,
}

impl Mailbox {
    pub fn new(file: File) -> io::Result<Self> {
        let shared = Mapped::<MailboxFile>::new(&file)?;
        fcntl_add_seals(&file, SealFlags::SEAL)?;
        let told = Mapped::new(&memfd_create("cordon-told", MemfdFlags::ALLOW_SEALING)?.into())?;
        let daemon = shared.starter.load(SeqCst).into();
        Ok(Self { file, shared, told, daemon })
    }

    /// While the daemon has this table, it may be restarting through a shell, and must then find the lock free.
    fn may_be_restarting(&self) -> bool {
        processes::has_this_table(self.daemon.load(SeqCst))
    }

    /// Takes the main process for the daemon, unless it is only a job that has outlived its server.
    pub fn follow_daemon(&self, main: u32) {
        if main != self.daemon.load(SeqCst)
            && processes::has_this_mailbox(main)
            && !self.has_server_ended()
        {
            self.daemon.store(main, SeqCst);
        }
    }

    /// Waits until no process of the server is left. `cordon run` locked the server's own opening
    /// of the file, and the kernel keeps that lock until the last descriptor and mapping are gone.
    pub fn wait_for_server_to_end(&self) {
        loop {
            while self.may_be_restarting() {
                processes::await_end_briefly(self.daemon.load(SeqCst));
            }
            while self.file.lock().is_err_and(|error| error.kind() == io::ErrorKind::Interrupted) {}
            if !self.may_be_restarting() {
                return;
            }
            self.file.unlock().ok();
        }
    }

    pub fn has_server_ended(&self) -> bool {
        !self.may_be_restarting() && self.file.try_lock().is_ok()
    }

    pub fn rings(&self) -> u32 {
        self.shared.doorbell.load(SeqCst)
    }

    pub fn ring(&self) {
        wake(&self.shared.doorbell);
    }

    /// Waits until the doorbell has rung more than `rings` times, or for `timeout`.
    pub fn wait(&self, rings: u32, timeout: Duration) {
        let timeout = timeout.try_into().ok();
        futex::wait(&self.shared.doorbell, futex::Flags::empty(), rings, timeout.as_ref()).ok();
    }

    /// Has the threads that are held look at the table and their deadlines again.
    pub fn wake_held(&self) {
        wake(&self.shared.answers);
    }

    pub fn take_slowing_key(&self) -> Option<SiteKey> {
        SiteKey::new(self.shared.slowing_key.swap(0, SeqCst)).filter(|&it| it != SiteKey::NONE)
    }

    pub fn set_linked(&self, linked: bool) {
        self.shared.linked.store(linked.into(), SeqCst);
        self.wake_held();
    }

    pub fn starter(&self) -> u32 {
        self.shared.starter.load(SeqCst)
    }

    /// `pid` while it lives, and then the oldest living process of the server. A daemon leaves its
    /// first process behind.
    pub fn main_process(&self, pid: u32) -> u32 {
        let forks = self.shared.forks.load(SeqCst) as usize;
        let ring = (forks..forks + PIDS).map(|at| self.shared.pids[at % PIDS].load(SeqCst));
        let lives = |&pid: &i32| {
            Pid::from_raw(pid.max(0)).is_some_and(|pid| test_kill_process(pid) != Err(Errno::SRCH))
        };
        if lives(&(pid as i32)) {
            return pid;
        }
        // A master renews its place in the ring at each fork, so it may come after its workers.
        let master = |&pid: &u32| {
            processes::parent(pid).filter(|&it| ring.clone().any(|id| id > 0 && id as u32 == it))
        };
        // An older one may be a helper, such as a piped logger.
        let program = Some(self.shared.program_inode.load(SeqCst));
        let runs_program =
            |&pid: &i32| processes::program_inode(pid as u32).map(|it| it as u32) == program;
        let oldest = ring.clone().find(runs_program).or_else(|| ring.clone().find(lives));
        let oldest = oldest.map(|pid| pid as u32);
        std::iter::successors(oldest, master).take(PIDS).last().unwrap_or(pid)
    }

    /// Whether [`Self::new_counts`] would return any.
    pub fn has_new_counts(&self) -> bool {
        self.untold().next().is_some()
    }

    /// What has been counted since the last call. Whatever does not fit a message waits for the next.
    pub fn new_counts(&self) -> Vec<Count> {
        let tell = |(count, told): (Count, &AtomicU32)| {
            told.fetch_add(count.times, SeqCst);
            count
        };
        self.untold().take(COUNTS_MAX).map(tell).collect()
    }

    /// What [`Self::new_counts`] has yet to give.
    pub fn untold_counts(&self) -> Vec<Count> {
        self.untold().map(|it| it.0).collect()
    }

    fn untold(&self) -> impl Iterator<Item = (Count, &AtomicU32)> {
        let tallies = self.shared.tallies.iter().zip(&self.told.0).enumerate();
        let used = tallies.filter(|(_, (tally, _))| tally.has_fault.load(SeqCst) != 0);
        used.flat_map(move |(index, (tally, told))| {
            // The stops are read first, so that none is told before the news that its request ran on.
            let all = (0..).map_while(Outcome::from_repr);
            let (stops, others) =
                (all.clone().filter(|it| it.is_stop()), all.filter(|it| !it.is_stop()));
            stops.chain(others).flat_map(move |outcome| {
                let (count, told) =
                    (tally.counts[outcome as usize].load(SeqCst), &told[outcome as usize]);
                let shares =
                    self.clients(index, outcome, count, count.wrapping_sub(told.load(SeqCst)));
                shares.into_iter().filter_map(move |(client, times)| {
                    let fault = Fault::decode(&tally.fault.get())?;
                    Some((Count { fault, outcome, times, client }, told))
                })
            })
        })
    }

    /// Shares out the last `times` of a tally's `count` among their clients' addresses, the oldest first.
    fn clients(
        &self,
        tally: usize,
        outcome: Outcome,
        count: u32,
        times: u32,
    ) -> Vec<(Option<SocketAddr>, u32)> {
        let mut shares: Vec<(Option<SocketAddr>, u32)> = Vec::new();
        let mut unnamed = times;
        if outcome.is_stop() && times > 0 {
            let mut runs = self.runs((tally as u32 + 1) << 4 | outcome as u32);
            runs.extend(
                client(&self.shared.tallies[tally].client.get()).map(|it| (count, count, it)),
            );
            for (first, last, client) in runs {
                let offset =
                    |at: u32| (at.wrapping_sub(count.wrapping_sub(times)) as i32).max(0) as u32;
                let share = offset(last)
                    .min(times)
                    .saturating_sub(offset(first.wrapping_sub(1)))
                    .min(unnamed);
                match shares.iter_mut().find(|it| it.0.is_some_and(|it| it.ip() == client.ip())) {
                    Some(known) => known.1 += share,
                    None => shares.push((Some(client), share)),
                }
                unnamed -= share;
            }
        }
        shares.extend((unnamed > 0).then_some((None, unnamed)));
        shares.retain(|it| it.1 > 0);
        shares
    }

    /// The first and last count of each run with this stamp, and its client.
    fn runs(&self, stamp: u32) -> Vec<(u32, u32, SocketAddr)> {
        let stamped = self.shared.stops.iter().filter(|it| it.stamp.load(SeqCst) == stamp);
        let mut runs = Vec::from_iter(stamped.filter_map(|stop| {
            let run =
                (stop.first.load(SeqCst), stop.last.load(SeqCst), client(&stop.client.get())?);
            fence(SeqCst);
            (stop.stamp.load(SeqCst) == stamp && stop.first.load(SeqCst) == run.0).then_some(run)
        }));
        runs.sort_unstable();
        runs
    }

    /// The slots in which the server has begun a report and not finished it.
    pub fn unfinished(&self) -> [bool; REPORTS] {
        self.shared
            .reports
            .each_ref()
            .map(|it| ![FREE, READY, TAKEN, CRASHED].contains(&it.state.load(SeqCst)))
    }

    pub fn has_report(&self) -> bool {
        self.reports_after(0).next().is_some()
    }

    /// Takes each crash whose process has ended in its handler for certain. Returns whether any other is left.
    pub fn settle_crashes(&self) -> bool {
        let is_left = |report: &&Report| {
            processes::is_running(report.tally.load(SeqCst))
                || report.state.compare_exchange(CRASHING, CRASHED, SeqCst, SeqCst).is_err()
        };
        let noted = self.shared.reports.iter().filter(|it| it.state.load(SeqCst) == CRASHING);
        noted.filter(is_left).count() > 0
    }

    pub fn has_crash(&self) -> bool {
        self.shared.reports.iter().any(|it| [CRASHING, CRASHED].contains(&it.state.load(SeqCst)))
    }

    /// Frees the slots of those that it returns.
    pub fn take_crashes(&self) -> Vec<Crash> {
        let take = |slot| {
            let mut record = [0; CRASH_BYTES];
            let read = self.file.read_exact_at(&mut record, transcript_offset(slot));
            self.free(slot);
            read.ok().map(|()| crashes::describe(&record))
        };
        let has_crash = |&slot: &usize| self.shared.reports[slot].state.load(SeqCst) == CRASHED;
        (0..REPORTS).filter(has_crash).filter_map(take).collect()
    }

    /// The finished reports, starting after the slot `last`, so that every slot has its turn.
    pub fn reports_after(&self, last: usize) -> impl Iterator<Item = (usize, Fault)> {
        (1..=REPORTS).map(move |step| (last + step) % REPORTS).filter_map(|slot| {
            let report = Some(&self.shared.reports[slot]);
            let report =
                report.filter(|report| [READY, TAKEN].contains(&report.state.load(SeqCst)))?;
            let fault = Fault::decode(&report.fault.get());
            if fault.is_none() {
                self.free(slot);
            }
            Some((slot, fault?))
        })
    }

    /// It is empty if it cannot be read. The agent then shows the fault as one that it cannot reproduce.
    pub fn transcript(&self, slot: usize) -> Bytes {
        let length = self.shared.reports[slot].length.load(SeqCst);
        let mut transcript = vec![0; length.min(TRANSCRIPT_BYTES_MAX as u64) as usize];
        let read = self.file.read_exact_at(&mut transcript, transcript_offset(slot));
        read.map_or_else(|_| Bytes::new(), |()| transcript.into())
    }

    /// Lets the server report the same fault again, while this report keeps its slot.
    pub fn mark_taken(&self, slot: usize) {
        self.shared.reports[slot].state.store(TAKEN, SeqCst);
    }

    /// Ends the hold of the fault that is reported in `slot`, and has its next report wait for `pause`.
    pub fn release(&self, slot: usize, pause: Duration) {
        let index = self.shared.reports[slot].tally.load(SeqCst) as usize;
        let tally = &self.shared.tallies[index % TALLIES];
        let now = Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default();
        tally.report_after_ns.fetch_max((now + pause).as_nanos() as u64, SeqCst);
        tally.hold_until_ns.store(1, SeqCst);
        self.wake_held();
    }

    /// Erases the transcript, which gives its memory back, and lets the server use the slot again.
    pub fn free(&self, slot: usize) {
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        fallocate(&self.file, punch, transcript_offset(slot), TRANSCRIPT_BYTES_MAX as u64).ok();
        self.shared.reports[slot].state.store(FREE, SeqCst);
    }
}

fn transcript_offset(slot: usize) -> u64 {
    (offset_of!(MailboxFile, transcripts) + slot * TRANSCRIPT_BYTES_MAX) as u64
}

fn wake(word: &AtomicU32) {
    word.fetch_add(1, SeqCst);
    futex::wake(word, futex::Flags::empty(), i32::MAX as u32).ok();
}

/// Reads a `struct sockaddr_in` or a `struct sockaddr_in6`.
fn client(bytes: &[u8]) -> Option<SocketAddr> {
    let address: IpAddr = match u16::from_le_bytes([bytes[0], bytes[1]]).into() {
        libc::AF_INET => (*bytes[4..].first_chunk::<4>()?).into(),
        libc::AF_INET6 => (*bytes[8..].first_chunk::<16>()?).into(),
        _ => return None,
    };
    Some((address, u16::from_be_bytes([bytes[2], bytes[3]])).into())
}

#[cfg(test)]
mod known_bugs {
    use cordon_native::{BugName, Class, Sides, SiteKey};

    use super::*;

    #[test]
    #[should_panic(expected = "clients-67: an attack has no client")]
    fn each_attack_on_a_server_of_the_last_release_names_its_client() {
        let mailbox =
            Mailbox::new(memfd_create("mailbox", MemfdFlags::ALLOW_SEALING).unwrap().into())
                .unwrap();
        let name =
            BugName { class: Class::Bounds, site: SiteKey::new(1).unwrap(), object: SiteKey::NONE };
        let fault =
            Fault { name, write: true, extent: 1, far: false, sides: Sides::from_repr(0).unwrap() };
        let tally = &mailbox.shared.tallies[0];
        tally.fault.set(&fault.encode());
        tally.has_fault.store(1, SeqCst);
        tally.client.0[0].store(libc::AF_INET as u8, SeqCst);
        let named_of = |attacks| -> u32 {
            tally.counts[Outcome::Blocked as usize].fetch_add(attacks, SeqCst);
            mailbox.new_counts().iter().filter(|it| it.client.is_some()).map(|it| it.times).sum()
        };
        assert_eq!(named_of(1), 1, "the control");
        assert_eq!(named_of(2), 2, "clients-67: an attack has no client");
    }
}
