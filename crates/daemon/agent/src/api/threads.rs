//! Spreads the API's connections over threads, so that reading requests can use several cores.
//!
//! Another thread is started only when every existing thread has several connections, so a lightly
//! loaded host has one. Threads never end, because a thread with no connections may still be trying
//! a sampled request as a detection.

use std::io;
use std::sync::Arc;

use tokio::runtime::{Builder, Handle, Runtime};

use crate::limits::{API_THREADS_MAX_DEFAULT, CONNECTIONS_PER_API_THREAD};
use crate::niceness::stay_alert;

pub(crate) struct ApiThreads {
    /// Each connection holds a clone of its thread's handle, so the reference count is the load.
    threads: Vec<Arc<Handle>>,
    threads_max: Option<usize>,
}

/// Builds the Tokio runtime of one API thread. Jobs that may block go to [`crate::workers`].
pub(crate) fn runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_all().max_io_events_per_tick(64).build()
}

pub(crate) fn run_on_a_thread(
    runtime: Runtime,
    work: impl Future<Output = ()> + Send + 'static,
) -> io::Result<()> {
    run_on(std::thread::Builder::new().name("api".into()), runtime, work)
}

fn run_on(
    thread: std::thread::Builder,
    runtime: Runtime,
    work: impl Future<Output = ()> + Send + 'static,
) -> io::Result<()> {
    // The runtime is handed over only once the thread runs. To drop it in the usual way would panic on an API thread.
    let (sender, receiver) = std::sync::mpsc::channel::<Runtime>();
    let serve = move || {
        stay_alert();
        receiver.recv().map(|runtime| runtime.block_on(work))
    };
    if let Err(error) = thread.spawn(serve) {
        runtime.shutdown_background();
        return Err(error);
    }
    sender.send(runtime).expect("the thread waits for it");
    Ok(())
}

/// How many threads serve connections, and how many replay small checks, unless `api_threads` is set.
pub(crate) fn default_count() -> usize {
    API_THREADS_MAX_DEFAULT.min(std::thread::available_parallelism().map_or(1, usize::from) / 2)
}

impl ApiThreads {
    /// Starts with the calling thread as the only API thread.
    pub fn new(threads_max: Option<usize>) -> Self {
        Self { threads: vec![Arc::new(Handle::current())], threads_max }
    }

    /// Chooses the thread for a new connection. The connection must keep the returned handle for as
    /// long as it is open.
    pub fn least_busy(&mut self) -> Arc<Handle> {
        let connections = |thread: &Arc<Handle>| Arc::strong_count(thread) - 1;
        if self.threads.iter().all(|thread| connections(thread) >= CONNECTIONS_PER_API_THREAD)
            && let Err(error) = self.grow()
        {
            tracing::warn!(%error, "cannot start another thread for the guard");
        }
        let least = self.threads.iter().min_by_key(|thread| connections(thread));
        least.expect("there is always the first").clone()
    }

    fn grow(&mut self) -> io::Result<()> {
        if self.threads.len() < *self.threads_max.get_or_insert_with(default_count) {
            let runtime = runtime()?;
            let handle = Arc::new(runtime.handle().clone());
            run_on_a_thread(runtime, std::future::pending())?;
            self.threads.push(handle);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_thread_that_cannot_start_is_an_error_and_no_panic() {
        let impossible = std::thread::Builder::new().stack_size(1 << 60);
        assert!(run_on(impossible, runtime().unwrap(), async {}).is_err());
    }

    #[tokio::test]
    async fn threads_are_added_only_under_load_and_share_it_evenly() {
        let mut threads = ApiThreads::new(Some(3));
        (0..100).for_each(|_| drop(threads.least_busy()));
        assert_eq!(threads.threads.len(), 1);
        let _open: Vec<_> = (0..60).map(|_| threads.least_busy()).collect();
        assert_eq!(threads.threads.iter().map(Arc::strong_count).collect::<Vec<_>>(), [21; 3]);
    }
}
