//! Pools of threads for jobs that may block.
//!
//! Tokio's pool panics if it is empty and the system refuses a thread. These give the job to a spare thread instead.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex, mpsc};
use std::{io, thread};

use crate::limits::WORKER_KEEP_ALIVE;
use crate::locks::lock_mutex;
use crate::niceness::{leave_real_time, stay_alert};

type Job = Box<dyn FnOnce() + Send>;

/// The spare thread's queue. Like a pool's, it is bounded by those who give the jobs.
static SPARE: Mutex<Option<mpsc::Sender<Job>>> = Mutex::new(None);

/// Starts the process's spare thread, unless it runs. It never ends, and takes the jobs of all pools in turn.
pub(crate) fn start_spare() -> io::Result<()> {
    let mut spare = lock_mutex(&SPARE);
    if spare.is_none() {
        let (sender, jobs) = mpsc::channel();
        thread::Builder::new().name("spare".into()).spawn(move || {
            stay_alert();
            jobs.into_iter().for_each(run)
        })?;
        *spare = Some(sender);
    }
    Ok(())
}

/// Runs a short job on the spare thread, which costs less than starting a worker.
pub(crate) async fn run_on_spare(job: impl FnOnce() + Send + 'static) {
    let (is_running, has_ended) = tokio::sync::oneshot::channel::<()>();
    give_to_spare(Box::new(move || {
        job();
        drop(is_running);
    }));
    _ = has_ended.await;
}

fn give_to_spare(job: Job) {
    let sent = lock_mutex(&SPARE).as_ref().and_then(|it| it.send(job).ok());
    sent.expect("an agent starts the spare thread first, and that never ends");
}

/// A build that unwinds loses the job, and keeps the thread.
fn run(job: Job) {
    _ = catch_unwind(AssertUnwindSafe(job));
}

/// Starts threads as jobs need them, and ends those that have been idle for a moment.
#[derive(Clone)]
pub(crate) struct Workers(Arc<Pool>);

struct Pool {
    name: &'static str,
    threads_max: usize,
    state: Mutex<State>,
    has_job: Condvar,
}

/// Jobs wait here only while the pool has a thread.
#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    threads: usize,
    idle: usize,
}

impl Workers {
    pub fn new(name: &'static str, threads_max: usize) -> Self {
        Self(Arc::new(Pool { name, threads_max, state: Mutex::default(), has_job: Condvar::new() }))
    }

    /// Queues `job`, and drops its result.
    pub fn spawn<T>(&self, job: impl FnOnce() -> T + Send + 'static) {
        self.spawn_with(thread::Builder::new(), Box::new(move || drop(job())));
    }

    /// Returns `None` if `job` panicked. It runs to its end even if this future is dropped.
    pub async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, result) = tokio::sync::oneshot::channel();
        self.spawn(move || sender.send(job()));
        result.await.ok()
    }

    fn spawn_with(&self, thread: thread::Builder, job: Job) {
        let mut state = lock_mutex(&self.0.state);
        if state.idle <= state.jobs.len() && state.threads < self.0.threads_max {
            let pool = self.0.clone();
            let started = thread.name(pool.name.into()).spawn(move || pool.work());
            state.threads += usize::from(started.is_ok());
        }
        if state.threads > 0 {
            state.jobs.push_back(job);
            drop(state);
            self.0.has_job.notify_one();
        } else {
            give_to_spare(job);
        }
    }
}

impl Pool {
    fn work(&self) {
        leave_real_time();
        while let Some(job) = self.next_job() {
            run(job);
        }
    }

    /// If there is none, the thread must end.
    fn next_job(&self) -> Option<Job> {
        let mut state = lock_mutex(&self.state);
        state.idle += 1;
        let woken =
            self.has_job.wait_timeout_while(state, WORKER_KEEP_ALIVE, |it| it.jobs.is_empty());
        let (mut state, _) = woken.expect("a panic aborts");
        state.idle -= 1;
        state.threads -= usize::from(state.jobs.is_empty());
        state.jobs.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    fn name_of_thread(workers: &Workers, thread: thread::Builder) -> mpsc::Receiver<String> {
        let (sender, name) = mpsc::channel();
        let job = move || sender.send(thread::current().name().unwrap().to_owned()).unwrap();
        workers.spawn_with(thread, Box::new(job));
        name
    }

    #[test]
    fn a_job_runs_although_no_thread_can_start() {
        start_spare().unwrap();
        let workers = Workers::new("test", 4);
        let impossible = || thread::Builder::new().stack_size(1 << 60);
        assert_eq!(name_of_thread(&workers, impossible()).recv().unwrap(), "spare");
        let (release, released) = mpsc::channel::<()>();
        workers.spawn(move || released.recv());
        let queued = name_of_thread(&workers, impossible());
        drop(release);
        assert_eq!(queued.recv().unwrap(), "test");
    }

    #[tokio::test]
    async fn jobs_run_side_by_side_up_to_the_limit() {
        let (workers, all) = (Workers::new("test", 4), Arc::new(Barrier::new(4)));
        for all in vec![all; 400] {
            workers.spawn(move || all.wait());
        }
        assert!(lock_mutex(&workers.0.state).threads <= 4);
        assert_eq!(workers.run(|| 7).await, Some(7));
    }

    /// Where the class is forbidden, there is none to inherit.
    #[tokio::test]
    async fn a_worker_does_not_inherit_the_real_time_class() {
        let policy = || {
            let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
            stat.rsplit_once(") ").unwrap().1.split(' ').nth(38).unwrap().to_owned()
        };
        let (workers, round_robin) = (Workers::new("test", 1), "2");
        crate::niceness::serve_fleet(usize::MAX);
        let inherited = workers.run(policy).await.unwrap();
        crate::niceness::serve_fleet(0);
        assert_ne!(inherited, round_robin);
    }
}
